"""Cited readings outlast the retention period on every replica, in whole simulated clusters."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.config.storage import StorageConfig
from gammamesh.protocol.codec.halo_messages import PinCursor, PinUpdate
from gammamesh.region.clock.timeline import Correction, Timeline
from gammamesh.region.log.pins import MAX_DECISION_COUNT, PinTracker, build_pin_update
from gammamesh.region.log.store import Keyframe, RegionWrite
from gammamesh.simulator.ground_truth.scenario import SourceTruth
from tests.region.test_region_time import TWO_REGIONS
from tests.storage.test_archive import create_history

RETENTION_S = 60


def start_cluster():
    cluster = Cluster(TWO_REGIONS, 0, RadioConfig(loss_fraction=0))
    storage = StorageConfig(retention_days=RETENTION_S / 86_400)
    cluster.environment.config = replace(cluster.environment.config, storage=storage)
    for node in [*cluster.nodes[0], *cluster.nodes[1]]:
        node.kill()
        node.start()
    cluster.run_for(20)
    return cluster


def fill_write(tracker):
    write = RegionWrite(0, keyframes=[Keyframe(0, 0, b"", None)])
    tracker.fill_write(write)
    return write


@pytest.mark.parametrize(
    ("fault", "strength_cps", "slot_index"),
    [("one node down", 10, 0), ("regions cut apart", 10, 0), ("regions cut apart", 20, 1)],
)
def test_a_neighbor_keeps_the_readings_of_an_alarm_that_it_missed(fault, strength_cps, slot_index):
    """At 20 cps, only an alarm near the border cites the neighbor's readings."""
    cluster = start_cluster()
    layout, owners = cluster.layouts[0], cluster.nodes[1]
    spec = layout.detectors[layout.list_owned_slots(0)[slot_index]]
    start_s = math.ceil(cluster.time_s)
    cluster.world.add_source(
        SourceTruth(
            x_m=spec.x_m + 5,
            y_m=spec.y_m + 5,
            strength_cps=strength_cps,
            start_s=start_s,
            end_s=start_s + 40,
        )
    )
    addresses = [[node.address for node in nodes] for nodes in cluster.nodes]
    decisions = cluster.checker.regions[0].decisions
    if fault == "one node down":
        owners[0].kill()
    assert cluster.run_until(lambda: decisions and decisions[-1].sources, 60)
    if fault == "regions cut apart":
        cluster.cut_links(*addresses)
    cluster.run_for(100 if fault == "one node down" else 600)
    cluster.environment.cut_links.clear()
    if fault == "one node down":
        owners[0].start()
    cluster.run_for(start_s + 1000 - cluster.time_s)
    halo = {slot: layout.detectors[slot] for slot in layout.list_owned_slots(1)}
    cited = {
        (cluster.layouts[1].detectors.index(halo[batch.slot]), time_s)
        for decision in decisions
        for batch in decision.batches
        if batch.slot in halo
        for time_s in range(batch.first_s, batch.last_s + 1)
    }
    assert cited
    for node in owners:
        assert cited <= {reading[:2] for reading in node.replica.read_readings(0, 2**31)}
        assert node.database.get_store(1).find_last_expired_index() is not None


def test_pins_are_known_only_once_the_whole_log_has_been_read():
    history, _, store = create_history()
    for sequence in range(MAX_DECISION_COUNT + 1):
        last = history.append_decision(cited_s=(5000, 5010) if sequence == 3 else None)
    first = build_pin_update(store, last, PinCursor(), {0})
    assert first == (PinCursor(), MAX_DECISION_COUNT, False, ((5000, 5010),))
    second = build_pin_update(store, last, PinCursor(0, first.sequence), {0})
    assert build_pin_update(store, last, PinCursor(), {1}).intervals == ()
    assert build_pin_update(store, replace(last, epoch=1), PinCursor(0, 9), {0}).after == (1, 0)
    layout = Cluster(TWO_REGIONS, 0).layouts[0]
    tracker = PinTracker(layout, store)
    tracker.apply_update(0, PinUpdate(PinCursor(), 0, True, []), 9000, Timeline())
    for update, known_s in ((second, -math.inf), (first, -math.inf), (second, 8000)):
        tracker.apply_update(1, update, 8000, Timeline(((Correction(0, 7, 7)),)))
        assert fill_write(tracker).retention.known_s == known_s
    assert fill_write(tracker).retention.pins == [(5007, 5017)]


@pytest.mark.parametrize("damage", ["first_s = 10000", "first_s = x'00'", "first_s = 1.5"])
def test_a_damaged_pin_loses_no_cited_reading(damage, monkeypatch):
    history, database, store = create_history(retention_s=50)
    layout = Cluster(TWO_REGIONS, 0).layouts[0]
    tracker, commit = PinTracker(replace(layout, neighbors=()), store), database.commit

    def commit_with_pins(writes):
        last = history.decisions[-1] if history.decisions else None
        tracker.read_own_decisions(last, history.log_index, Timeline())
        tracker.fill_write(writes[0])
        commit(writes)

    monkeypatch.setattr(database, "commit", commit_with_pins)
    history.append_seconds(32)
    history.append_decision(cited_s=(10, 20))
    history.append_seconds(16)
    database.file.writer.execute(f"UPDATE pins SET {damage}")
    history.append_seconds(160)
    assert [segment.last_index for segment in store.read_segments(1, 100)] == [16, 32]
    history.append_decision(cited_s=(15, 20))
    assert store.list_pins(1, 20) in ([(10, 20)], [(15, 20)])
