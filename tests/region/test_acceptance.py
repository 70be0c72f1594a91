"""Acceptances from simulated desks to a region's log, and the restore of its engine."""

import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.evaluation.simulation.measurements import start_cluster
from gammamesh.model.decision import Acceptance
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT

ACCEPTANCE = Acceptance(key=2**32 - 1, x_m=50.25, y_m=60.5, radius_m=25.0, time_s=3610)
REVOCATION = replace(ACCEPTANCE, is_revoked=True)


@pytest.fixture
def cluster():
    return start_cluster(seed=2, detector_count=25, loss_fraction=0.1)


def request_acceptance(desk, acceptance):
    """Return a list that gets one item for each call of the callback."""
    completions = []
    desk.link.request_acceptance(0, acceptance, desk.now, lambda: completions.append(True))
    desk.host.wake(desk.link, desk.now)
    desk.wake()
    return completions


def log_acceptance(cluster, acceptance):
    completions = [request_acceptance(desk, acceptance) for desk in cluster.desks]
    assert cluster.run_until(lambda: all(completions), 60)
    cluster.run_for(10)
    assert completions == [[True], [True]]


def list_logged(cluster):
    return [item.acceptance for item in cluster.checker.regions[0].decisions if item.acceptance]


def run_past_checkpoint(cluster):
    entries = cluster.checker.regions[0].entries
    cluster.run_for(SEGMENT_ENTRY_COUNT - len(entries) % SEGMENT_ENTRY_COUNT + 10)


def test_each_state_is_logged_once_across_checkpoints_and_snapshots(cluster):
    log_acceptance(cluster, ACCEPTANCE)
    log_acceptance(cluster, ACCEPTANCE)
    log_acceptance(cluster, REVOCATION)
    run_past_checkpoint(cluster)
    run_past_checkpoint(cluster)
    for node in cluster.nodes[0]:
        node.replace_disk(None)
        node.start()
        assert cluster.run_until(lambda node=node: node.replica.is_caught_up, 200)
        cluster.run_for(10)
    for process in [*cluster.nodes[0], *cluster.desks]:
        process.kill()
        process.start()
    log_acceptance(cluster, ACCEPTANCE)
    log_acceptance(cluster, REVOCATION)
    assert list_logged(cluster) == [ACCEPTANCE, REVOCATION]


def test_an_acceptance_that_arrives_after_its_revocation_is_never_logged(cluster):
    log_acceptance(cluster, REVOCATION)
    log_acceptance(cluster, ACCEPTANCE)
    assert list_logged(cluster) == [REVOCATION]


@pytest.mark.parametrize("delay_s", [0.0, 0.5, 1.0, 1.5])
def test_an_acceptance_survives_a_leader_change_and_a_partition(cluster, delay_s):
    desk, leader = cluster.desks[0], cluster.find_leader(0)
    addresses = [node.address for node in cluster.nodes[0]]
    links = cluster.cut_links([leader.address], addresses)
    completions = request_acceptance(desk, ACCEPTANCE)
    cluster.run_for(delay_s)
    links |= cluster.cut_links([desk.address], addresses)
    cluster.run_for(40)
    assert not completions
    cluster.environment.cut_links -= links
    assert cluster.run_until(lambda: completions, 60)
    cluster.run_for(20)
    assert list_logged(cluster) == [ACCEPTANCE]


def test_followers_relay_an_acceptance_to_the_leader(cluster):
    desk = cluster.desks[0]
    cluster.cut_links([desk.address], [cluster.find_leader(0).address])
    completions = request_acceptance(desk, ACCEPTANCE)
    assert cluster.run_until(lambda: completions, 20)
    assert list_logged(cluster) == [ACCEPTANCE]


def test_an_acceptance_that_only_the_engine_knows_is_still_logged(cluster, monkeypatch):
    monkeypatch.setattr(RegionMonitor, "accept_background", lambda *_: None)
    log_acceptance(cluster, ACCEPTANCE)
    assert list_logged(cluster) == [ACCEPTANCE]


@pytest.mark.parametrize("field", [{"key": 2**32}, {"radius_m": 0.0}, {"x_m": float("nan")}])
def test_an_invalid_acceptance_is_refused(cluster, field):
    with pytest.raises(ValueError, match="out of range"):
        request_acceptance(cluster.desks[0], replace(ACCEPTANCE, **field))


def test_a_restored_engine_adopts_every_decision_that_its_state_lacks(cluster, monkeypatch):
    """The first acceptance precedes the checkpoint by less than a follower's lag."""
    record = cluster.checker.regions[0]
    cluster.run_until(lambda: len(record.entries) >= SEGMENT_ENTRY_COUNT - 11, 300)
    acceptances = [replace(ACCEPTANCE, key=key) for key in range(3)]
    for acceptance in acceptances:
        log_acceptance(cluster, acceptance)
    first = next(item for item in record.decisions if item.acceptance)
    assert first.log_index < SEGMENT_ENTRY_COUNT
    follower = next(node for node in cluster.nodes[0] if node is not cluster.find_leader(0))
    cluster.run_for(30)
    for node in cluster.nodes[0]:
        node.kill()
    adopt, adopted = RegionMonitor.apply_decision, []

    def record_adoption(monitor, decision):
        adopted.append(decision)
        adopt(monitor, decision)

    monkeypatch.setattr(RegionMonitor, "apply_decision", record_adoption)
    follower.start()
    cluster.run_for(1)
    adopted.clear()
    follower.replica.state.restore_engine()
    assert [item.acceptance for item in adopted if item.acceptance] == acceptances
    assert adopted == record.decisions[adopted[0].sequence - 1 : adopted[-1].sequence]
