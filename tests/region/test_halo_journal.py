"""A restarted replica replays its log with the halo readings that it had scored."""

from unittest.mock import Mock

import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.packed import pack_readings, unpack_readings
from gammamesh.region.halo.journal import HaloJournal
from gammamesh.region.log.store import SEGMENT_ENTRY_COUNT, Checkpoint, RegionWrite
from gammamesh.region.scoring.scorer import Scorer
from gammamesh.simulator.ground_truth.scenario import SourceTruth
from tests.region.test_region_time import TWO_REGIONS


def test_a_restart_keeps_the_halo_readings_since_the_checkpoint(monkeypatch):
    cluster = Cluster(TWO_REGIONS, 0, RadioConfig(loss_fraction=0))
    entries, node = cluster.checker.regions[0].entries, cluster.nodes[0][0]
    assert cluster.run_until(lambda: len(entries) > SEGMENT_ENTRY_COUNT + 3, 300)
    assert node.database.get_store(0).read_halo_blocks() == []
    first_s, add_readings, actual = int(cluster.time_s), RegionMonitor.add_readings, set()
    cluster.run_for(200)
    old_monitors = [
        item.replica._scorer._scorer._monitor for nodes in cluster.nodes for item in nodes
    ]

    def record_readings(monitor, slots, times_s, counts):
        if monitor not in old_monitors:
            actual.update(zip(slots.tolist(), times_s.tolist(), strict=True))
        add_readings(monitor, slots, times_s, counts)

    monkeypatch.setattr(RegionMonitor, "add_readings", record_readings)
    node.kill()
    cluster.run_for(20)
    node.start()
    cluster.run_for(60)
    slots = cluster.layouts[0].list_owned_slots(1)
    expected = {(slot, time_s) for slot in slots for time_s in range(first_s, first_s + 240)}
    assert expected
    assert not expected - actual


def start_source(duration_s):
    """Return a cluster with a source in region 1."""
    cluster = Cluster(TWO_REGIONS, 0, RadioConfig(loss_fraction=0))
    cluster.run_for(20)
    layout, start_s = cluster.layouts[1], int(cluster.time_s) + 1
    spec = layout.detectors[layout.list_owned_slots(1)[-1]]
    cluster.world.add_source(
        SourceTruth(
            x_m=spec.x_m, y_m=spec.y_m, strength_cps=20, start_s=start_s, end_s=start_s + duration_s
        )
    )
    return cluster


@pytest.mark.parametrize("restart_s", [None, 150, 290], ids=["follower", "restart", "checkpoint"])
def test_each_replica_meets_a_neighbors_incidents_in_the_same_second(monkeypatch, restart_s):
    observe_neighbor, reports = RegionMonitor.observe_neighbor, {}

    def record_report(monitor, region, sources, time_s=0):
        reports.setdefault(monitor, {}).setdefault(sources, max(time_s, monitor.time_s))
        return observe_neighbor(monitor, region, sources, time_s)

    monkeypatch.setattr(RegionMonitor, "observe_neighbor", record_report)
    cluster = start_source(1000)
    cluster.run_for(restart_s or 150)
    leader = cluster.find_leader(0)
    follower = next(node for node in cluster.nodes[0] if node is not leader)
    if restart_s:
        follower.kill()
        follower.start()
    expected, actual = (
        reports.get(node.replica._scorer._scorer._monitor, {}) for node in (leader, follower)
    )
    first_s = follower.replica._scorer._scorer._checkpoint.time_s
    listed = [sources for sources in expected if sources]
    assert listed[-1] in actual
    for sources in listed:
        assert expected[sources] < first_s or abs(actual[sources] - expected[sources]) <= 2


def test_a_stored_incident_of_a_silent_neighbor_expires():
    cluster = start_source(1000)
    cluster.run_for(150)
    node = cluster.nodes[0][0]
    for item in (node, *cluster.nodes[1]):
        item.kill()
    node.start()
    assert node.replica._scorer.reports[-1].sources
    cluster.run_for(30)
    assert not node.replica._scorer.reports[-1].sources


def test_a_neighbors_incident_is_stored_at_once():
    cluster = start_source(1000)
    node = cluster.nodes[0][0]
    assert cluster.run_until(lambda: node.replica._scorer.reports, 60)
    cluster.run_for(2)
    node.kill()
    node.start()
    assert node.replica._scorer.reports[0].sources


@pytest.mark.parametrize("checkpoint_count", [1, 2])
def test_a_checkpoint_with_an_older_engine_state_keeps_the_halo_readings(
    monkeypatch, checkpoint_count
):
    def keep_engine_state(scorer, log_index, time_s, sequence):
        return scorer._extend_checkpoint(sequence)

    cluster = Cluster(TWO_REGIONS, 0, RadioConfig(loss_fraction=0))
    entries, node = cluster.checker.regions[0].entries, cluster.nodes[0][0]
    assert cluster.run_until(lambda: len(entries) > SEGMENT_ENTRY_COUNT + 3, 300)
    monkeypatch.setattr(Scorer, "export_checkpoint", keep_engine_state)
    first_s, entry_count = int(cluster.time_s), (1 + checkpoint_count) * SEGMENT_ENTRY_COUNT + 3
    assert cluster.run_until(lambda: len(entries) > entry_count, 600)
    actual = set()
    monkeypatch.setattr(
        Scorer,
        "add_halo_readings",
        lambda _, readings: actual.update(item[:2] for item in unpack_readings(readings)),
    )
    node.kill()
    node.start()
    slots, times_s = (
        cluster.layouts[0].list_owned_slots(1),
        range(first_s, int(cluster.time_s) - 20),
    )
    expected = {(slot, time_s) for slot in slots for time_s in times_s}
    assert expected
    assert not expected - actual


def open_journal(halo_blocks):
    """Return a journal on a disk that holds `halo_blocks`, and its scorer at index 0."""
    store, scorer = Mock(), Mock()
    store.read_halo_blocks.side_effect = lambda: list(halo_blocks)
    return HaloJournal(store, scorer), scorer


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_the_halo_readings_of_a_queued_write_are_kept(has_checkpoint):
    (journal, scorer), readings = open_journal([]), [(9, 3700, 31), (9, 3701, 28)]
    journal.add_readings(pack_readings(readings[:1]))
    queued = RegionWrite(0)
    journal.fill_write(queued, SEGMENT_ENTRY_COUNT - 1, 0)
    assert queued.halo_block
    journal.add_readings(pack_readings(readings[1:]))
    if has_checkpoint:
        checkpoint = Checkpoint(LogPosition(1, SEGMENT_ENTRY_COUNT), b"", b"", None)
        write = RegionWrite(0, checkpoint=checkpoint)
        journal.fill_write(write, SEGMENT_ENTRY_COUNT, 0)
        _, scorer = open_journal([write.halo_block])
    else:
        journal.replay_readings()
    assert unpack_readings(scorer.add_halo_readings.call_args.args[0]) == readings
