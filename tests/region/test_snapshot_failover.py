"""A replica that has just installed a snapshot holds none of the readings before it."""

from gammamesh.evaluation.simulation.measurements import list_alarms, start_cluster
from gammamesh.simulator.ground_truth.scenario import SourceTruth


def test_a_leader_restored_from_a_snapshot_finds_a_source_that_appeared_meanwhile():
    cluster = start_cluster(seed=5)
    cluster.run_for(330)
    leader = cluster.find_leader(0)
    restored, other = (node for node in cluster.nodes[0] if node is not leader)
    min_x_m, min_y_m, max_x_m, max_y_m = cluster.layouts[0].bounds_m
    x_m, y_m = (min_x_m + max_x_m) / 2, (min_y_m + max_y_m) / 2
    restored.replace_disk(None)
    restored.start()
    assert cluster.run_until(lambda: restored.replica.is_caught_up, 60)
    onset_s = int(cluster.time_s)
    cluster.world.add_source(SourceTruth(x_m=x_m, y_m=y_m, strength_cps=3.5, start_s=onset_s))
    assert restored.get_archive_gaps().log_indexes
    cluster.run_for(2)
    cluster.cut_links([leader.address], [other.address])  # Only `restored` can win the election.
    cluster.run_for(4)
    leader.kill()
    assert cluster.run_until(lambda: cluster.find_leader(0) is restored, 15)
    assert not list_alarms(cluster)
    assert cluster.run_until(lambda: list_alarms(cluster), onset_s + 90 - cluster.time_s)
