"""A replaced node and its successor in whole simulated clusters, whose checker finds any fork."""

import pytest

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.liveness import wait_for_recovery
from gammamesh.evaluation.simulation.replacement import NodeReplacement
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig


def replace_follower(can_reload=False):
    """Pause the rank before the leader's and replace it. Return the leader and the third node."""
    cluster = Cluster(SiteSpec(9, 9, node_link_count=1), 0, RadioConfig(loss_fraction=0))
    cluster.run_for(20)
    leader = cluster.find_leader(0)
    third, replaced = (cluster.nodes[0][(leader.plan.rank + offset) % 3] for offset in (1, 2))
    replaced.pause()
    return cluster, NodeReplacement(cluster, replaced, can_reload), leader, third


def admit_successor(cluster, replacement, leader):
    replacement.revise_process(leader)
    assert cluster.run_until(lambda: cluster.find_leader(0) is leader, 90)
    replacement.successor.start()
    assert cluster.run_until(lambda: replacement.successor.replica.is_caught_up, 90)


def count_commits_during_partition(cluster, replacement):
    replacement.replaced.resume()
    links = replacement.partition_peers()
    entry_count = len(cluster.checker.regions[0].entries)
    cluster.run_for(60)
    commit_count = len(cluster.checker.regions[0].entries) - entry_count
    cluster.environment.cut_links -= links
    replacement.complete_rollout()
    wait_for_recovery(cluster, has_source=False)
    assert cluster.checker.discarded_entry_count == 0
    return commit_count


@pytest.mark.parametrize("can_reload", [False, True])
def test_a_peer_with_the_old_plan_forms_no_majority_with_the_replaced_node(can_reload):
    cluster, replacement, leader, _ = replace_follower(can_reload)
    admit_successor(cluster, replacement, leader)
    assert count_commits_during_partition(cluster, replacement) > 50


@pytest.mark.parametrize("had_revised_plan", [False, True])
def test_a_restart_with_the_old_plan_does_not_readmit_the_replaced_node(had_revised_plan):
    cluster, replacement, leader, third = replace_follower()
    admit_successor(cluster, replacement, leader)
    if had_revised_plan:
        replacement.revise_process(third)
        cluster.run_for(10)
        replacement.revert_node(third)
    links = cluster.cut_links([third.address], [leader.address])
    third.start()
    assert third.replica.raft.membership.is_replaced(replacement.replaced.plan.rank)
    cluster.environment.cut_links -= links
    replacement.replaced.resume()
    cluster.run_for(10)
    assert count_commits_during_partition(cluster, replacement) > 50


@pytest.mark.parametrize("can_reload", [False, True])
def test_a_successor_with_a_copy_of_the_old_disk_forms_no_majority_with_one_revised_peer(
    can_reload,
):
    cluster, replacement, leader, _ = replace_follower(can_reload)
    cluster.run_for(5)
    replacement.replaced.resume()
    cluster.run_for(5)
    replacement.successor.replace_disk(replacement.replaced.database.export_image())
    peer_addresses = [peer.address for peer in replacement.peers]
    cluster.cut_links(peer_addresses, peer_addresses)
    for process in (leader, *cluster.desks):
        replacement.revise_process(process)
    replacement.successor.start()
    cluster.run_for(90)
    assert not replacement.successor.replica.raft.recovery.is_voter
    cluster.environment.cut_links.clear()
    replacement.complete_rollout()
    wait_for_recovery(cluster, has_source=False)
    assert cluster.checker.discarded_entry_count == 0


@pytest.mark.parametrize("is_leader_first", [False, True])
def test_a_region_keeps_its_majority_while_its_peers_reload_for_a_replacement(is_leader_first):
    cluster, replacement, leader, third = replace_follower(can_reload=True)
    replacement.successor.start()

    def is_unconfirmed():
        return cluster.desks[0].read_status(0).leader_rank is None

    for peer in (leader, third) if is_leader_first else (third, leader):
        replacement.revise_process(peer)
        assert not cluster.run_until(is_unconfirmed, 30)
    assert replacement.successor.replica.is_caught_up
    third.kill()
    assert not cluster.run_until(is_unconfirmed, 15)
    assert cluster.find_leader(0) is leader


@pytest.mark.xfail(
    raises=AssertionError,
    reason="a peer that restarts before the successor votes ends the majority",
)
def test_a_region_keeps_its_majority_while_a_peer_restarts_for_a_replacement():
    cluster, replacement, _, third = replace_follower()
    replacement.successor.start()
    cluster.run_for(20)
    third.kill()
    cluster.run_for(15)
    assert cluster.find_leader(0) is not None
