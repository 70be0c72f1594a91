"""One node whose disk hangs or is slow, in whole simulated clusters."""

import pytest

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.protocol.link.host import TICKS_PER_S


def start_cluster():
    cluster = Cluster(SiteSpec(12, 12, node_link_count=2, seed=1), 0, RadioConfig(loss_fraction=0))
    cluster.run_for(20)
    return cluster


def measure_acknowledgement_lag_s(cluster):
    records = cluster.detectors.records.values()
    stamps_s = [time_s for record in records for time_s in record.unacknowledged.values()]
    return cluster.time_s - min(stamps_s, default=cluster.time_s)


@pytest.mark.parametrize("rank", range(3))
def test_detectors_leave_a_node_whose_disk_hangs(rank):
    cluster = start_cluster()
    cluster.nodes[0][rank].fsync_ticks = 10**9
    cluster.run_for(150)
    assert measure_acknowledgement_lag_s(cluster) < 30


@pytest.mark.parametrize("fsync_s", [4, 9])
def test_a_leader_whose_disk_is_slower_than_its_followers_resigns(fsync_s):
    cluster = start_cluster()
    slow_node = cluster.find_leader(0)
    slow_node.fsync_ticks = fsync_s * TICKS_PER_S
    cluster.run_for(30)
    leader = cluster.find_leader(0)
    assert leader not in (None, slow_node)
    term = leader.replica.raft.term
    cluster.run_for(60)
    assert cluster.find_leader(0).replica.raft.term == term


@pytest.mark.parametrize("is_follower_dead", [False, True])
def test_a_slow_leader_stays_if_no_quorum_is_faster(is_follower_dead):
    cluster = start_cluster()
    leader = cluster.find_leader(0)
    term = leader.replica.raft.term
    for node in [leader] if is_follower_dead else cluster.nodes[0]:
        node.fsync_ticks = 4 * TICKS_PER_S
    if is_follower_dead:
        next(node for node in cluster.nodes[0] if node is not leader).kill()
    cluster.run_for(60)
    assert cluster.find_leader(0) is leader
    assert leader.replica.raft.term == term
