"""The checker accepts the documented losses, and catches each fault planted in a history."""

from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gammamesh.consensus.limits import LOG_GAP_TERM_JUMP, WITNESS_TERM_JUMP
from gammamesh.consensus.types import Entry
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.invariants import InvariantChecker
from gammamesh.evaluation.simulation.liveness import check_archives
from gammamesh.evaluation.simulation.records import InvariantError, LoggedReading
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import BatchReference, Verdict
from gammamesh.model.reading import LOG_START, LogPosition

RECOVERED = WITNESS_TERM_JUMP + 1
RESUMED = LOG_GAP_TERM_JUMP + 1
RESUME, ROLLBACK, EXPOSE = "resume", "hidden rollback", "expose the log"


class AppliedReplica:
    """A replica in `term` that has applied `entries`."""

    def __init__(self, entries, term):
        self.raft = SimpleNamespace(log=self, term=term)
        self.entries, self.term, self.base = entries, term, LOG_START
        self.applied_index = len(entries)

    def read_entries(self, log_index, byte_limit):
        return [self.entries[log_index - 1]]

    def get_position(self, log_index):
        return LogPosition(self.entries[log_index - 1].term, log_index) if log_index else LOG_START


def check_history(steps, delayed_frame_count=0):
    """Return the checker's record. A list in `steps` is the terms of one replica's entries."""
    environment = SimpleNamespace(time_s=0.0, delayed_frame_count=delayed_frame_count)
    checker = InvariantChecker([SimpleNamespace(region=0)], environment)
    (record,) = checker.regions
    for step in steps:
        if step == RESUME:
            checker.handle_resume(0)
        elif step == ROLLBACK:
            checker.handle_disk_loss(0, is_detected=False)
        elif step == EXPOSE:
            record.exposed_index = len(record.entries)
        elif callable(step):
            step(record)
        else:
            entries = [Entry(index, term, b"") for index, term in enumerate(step, 1)]
            checker.check_replica(0, AppliedReplica(entries, step[-1]))
    return record


@pytest.mark.parametrize(
    "steps",
    [
        [[1, 1], [1], [1, 1, 2]],
        [[1, 1], EXPOSE, RESUME, [1, RESUMED]],
        [[1, 1], ROLLBACK, [1, RECOVERED]],
        [[1, 3], ROLLBACK, [1, RECOVERED]],
        [[1, 1], RESUME, [1, RESUMED], [1, 1, 1], [1, RESUMED, RESUMED]],
        [[1, 1], RESUME, [1, RESUMED], RESUME, [1, 1, 2 * RESUMED]],
    ],
)
def test_documented_loss_leaves_the_newest_branch(steps):
    assert [entry.term for entry in check_history(steps).entries] == steps[-1]


@pytest.mark.parametrize(
    "steps",
    [
        [[1, 1], [1, 2]],
        [[1, 2], [1, 1]],
        [[1, 1], [1, RECOVERED]],
        [[1, 1], [1, RESUMED]],
        [[1, 1], [1, 1, RESUMED]],
        [[1, 1], RESUME, [1, 2]],
        [[1, 1], RESUME, [1, RECOVERED]],
        [[1, 1], ROLLBACK, [1, 2]],
        [[1, 1], EXPOSE, ROLLBACK, [1, RECOVERED]],
        [[1, 1], ROLLBACK, [1, RECOVERED], [1, RECOVERED + 1]],
        [[1, 1], RESUME, [1, RESUMED], [1, RESUMED + 1]],
        [[1, 1], RESUME, [1, RESUMED], [1, 1, RESUMED + 1]],
        [[1, 1], RESUME, [1, RESUMED], [1, 2 * RESUMED]],
        [[1, 1], RESUME, [1, RESUMED], [1, 1, RESUMED]],
        [[1, 1], RESUME, [1, RESUMED, RESUMED], [1, 1, RESUMED]],
        [[1, 1], RESUME, [1, RESUMED], [1, 2]],
        [[1, 1], ROLLBACK, [1, RECOVERED], [1, 2]],
    ],
)
def test_any_other_loss_is_caught(steps):
    check_history(steps[:-1])
    with pytest.raises(InvariantError, match="P1"):
        check_history(steps)


@pytest.mark.parametrize(
    ("step", "delayed_frame_count", "count", "is_caught"),
    [(RESUME, 1, 32, False), (RESUME, 0, 32, True), (RESUME, 1, 33, True), (ROLLBACK, 1, 32, True)],
)
def test_only_a_frame_in_flight_may_acknowledge_an_abandoned_reading(
    step, delayed_frame_count, count, is_caught
):
    def log_reading(record):
        record.readings[1, 5] = LoggedReading(32, 2)

    steps = [[1, 1], log_reading, step, [1, RESUMED if step == RESUME else RECOVERED]]
    record = check_history(steps, delayed_frame_count)
    with pytest.raises(InvariantError, match="was acknowledged") if is_caught else nullcontext():
        record.check_acknowledgement(1, 5, count)


@pytest.fixture(scope="module")
def cluster():
    cluster = Cluster(
        SiteSpec(16, 8, 3, node_link_count=1, seed=3), 0, RadioConfig(loss_fraction=0)
    )
    cluster.run_for(30)
    return cluster


@pytest.mark.parametrize(
    ("is_halo", "is_abandoned", "is_caught"),
    [(False, False, True), (False, True, True), (True, False, True), (True, True, False)],
)
def test_only_a_neighbors_abandoned_reading_may_be_cited(
    cluster, monkeypatch, is_halo, is_abandoned, is_caught
):
    owner, record = int(is_halo), cluster.checker.regions[0]
    slot = cluster.layouts[0].list_owned_slots(owner)[0]
    owner_slot = cluster.layouts[owner].detectors.index(cluster.layouts[0].detectors[slot])
    decision = replace(record.decisions[0], batches=(BatchReference(slot, 5, 5),))
    monkeypatch.setattr(record, "decisions", [decision])
    abandoned_keys = {(owner_slot, 5 if is_abandoned else 6)}
    monkeypatch.setattr(cluster.checker.regions[owner], "abandoned_keys", abandoned_keys)
    if is_caught:
        with pytest.raises(InvariantError, match="which no log holds"):
            cluster.checker.check_published_decision(decision, 0)
    else:
        cluster.checker.check_published_decision(decision, 0)


def test_archived_decision_that_the_log_lacks_is_caught(cluster, monkeypatch):
    check_archives(cluster)
    record = cluster.checker.regions[0]
    monkeypatch.setattr(record, "decisions", [replace(d, time_s=0) for d in record.decisions])
    with pytest.raises(InvariantError, match="archives decisions that the log lacks"):
        check_archives(cluster)


@pytest.mark.parametrize(
    ("verdict", "sequence", "since_s", "violation"),
    [
        (Verdict.CLEAR, 1, -1.0, "P3"),
        (Verdict.CLEAR, 1, 1.0, "P3"),
        (Verdict.CLEAR, 2, -1.0, "P3"),
        (Verdict.ALARM, 1, -1.0, "P3"),
    ],
)
def test_a_status_may_not_rest_on_a_lost_log(verdict, sequence, since_s, violation):
    environment = SimpleNamespace(time_s=0.0, delayed_frame_count=0)
    checker = InvariantChecker([SimpleNamespace(region=0)], environment)
    checker.check_replica(0, AppliedReplica([Entry(1, 1, b"")], 1))
    checker.regions[0].decisions.append(SimpleNamespace(verdict=Verdict.CLEAR))
    checker.regions[0].decision_indexes.append(1)
    checker.handle_resume(0)
    environment.time_s = 2.0
    checker.check_replica(0, AppliedReplica([Entry(1, RESUMED, b"")], RESUMED))
    status = SimpleNamespace(verdict=verdict, sequence=sequence)
    with pytest.raises(InvariantError, match=violation):
        checker.check_confirmed_status(0, status, since_s)
