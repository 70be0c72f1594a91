"""A restarted replica replays its log with the halo readings that it had scored."""

from gammamesh.engine.monitor import RegionMonitor
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.model.config.radio import RadioConfig
from gammamesh.region.store import SEGMENT_ENTRY_COUNT
from tests.region.test_region_time import TWO_REGIONS


def test_a_restart_keeps_the_halo_readings_since_the_checkpoint(monkeypatch):
    cluster = Cluster(TWO_REGIONS, 0, RadioConfig(loss_fraction=0))
    entries, node = cluster.checker.regions[0].entries, cluster.nodes[0][0]
    assert cluster.run_until(lambda: len(entries) > SEGMENT_ENTRY_COUNT + 3, 300)
    assert node.database.get_store(0).read_halo_blocks() == []
    first_s, add_readings, actual = int(cluster.time_s), RegionMonitor.add_readings, set()
    cluster.run_for(200)
    old_monitors = [item.replica._scorer._monitor for nodes in cluster.nodes for item in nodes]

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
