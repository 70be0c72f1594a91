"""A replica that has just installed a snapshot holds none of the readings before it."""

from gammamesh.evaluation.simulation.measurements import list_alarms, start_cluster
from gammamesh.model.decision import Reason, Verdict
from gammamesh.region.log.repair import ArchiveRepair
from gammamesh.simulator.ground_truth.scenario import SourceTruth

BUILD_REQUEST = ArchiveRepair._build_request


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


def deliver_backfill_to_restored_leader():
    """Return the cluster and its leader, whose archive lacks the time of a late source."""
    cluster = start_cluster(seed=5, detector_count=36)
    leader = cluster.find_leader(0)
    restored, other = (node for node in cluster.nodes[0] if node is not leader)
    restored.kill()
    plans = cluster.detectors.plans
    address, detector = next(iter(plans)), cluster.layouts[0].detectors[0]
    cuts = cluster.cut_links([address], cluster.list_addresses())
    onset_s = int(cluster.time_s) + 30
    position = {"x_m": detector.x_m + 6, "y_m": detector.y_m + 6}
    cluster.world.add_source(SourceTruth(**position, start_s=onset_s, end_s=onset_s + 90))
    cluster.run_for(330)
    assert not list_alarms(cluster)
    restored.replace_disk(None)
    restored.start()
    assert cluster.run_until(lambda: restored.replica.is_caught_up, 60)
    cluster.cut_links([leader.address], [other.address])  # Only `restored` can win the election.
    cluster.run_for(4)
    leader.kill()
    assert cluster.run_until(lambda: cluster.find_leader(0) is restored, 15)
    cluster.environment.cut_links -= cuts
    return cluster, restored


def test_a_leader_restored_from_a_snapshot_scores_late_readings_after_its_repair(monkeypatch):
    monkeypatch.setattr(ArchiveRepair, "_build_request", lambda *_: None)
    monkeypatch.setattr("gammamesh.region.replica.Replica._list_successor_ranks", lambda _: [])
    cluster, restored = deliver_backfill_to_restored_leader()
    cluster.run_for(180)
    assert cluster.desks[0].read_status(0).verdict is Verdict.UNDECIDED
    monkeypatch.setattr(ArchiveRepair, "_build_request", BUILD_REQUEST)
    assert cluster.run_until(lambda: list_alarms(cluster), 400, 1)
    assert list_alarms(cluster)[0][1].reason is Reason.PAST_SOURCE
    assert cluster.find_leader(0) is restored


def test_a_leader_that_awaits_its_repair_hands_over_to_a_follower_with_the_archive():
    cluster, restored = deliver_backfill_to_restored_leader()
    assert cluster.run_until(lambda: list_alarms(cluster), 90, 1)
    assert list_alarms(cluster)[0][1].reason is Reason.PAST_SOURCE
    assert restored.get_archive_gaps().log_indexes
