"""A node that has missed a plan revision, in whole simulated clusters."""

import pytest
from msgspec.structs import replace

from gammamesh.desk.api.health import build_region_health
from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.site import SiteSpec
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Verdict
from tests.region.test_log_gap import start_cluster
from tests.region.test_scoring_fault import wait_for_verdict


def restart_with(cluster, node, **fields):
    node.plan = replace(node.plan, **fields)
    node.start()
    assert cluster.run_until(lambda: node.replica.is_caught_up, 90)


@pytest.mark.parametrize("offset", [1, 2])
def test_outdated_nodes_hand_over_to_a_revised_one_and_are_flagged(offset):
    cluster = start_cluster()
    revised = cluster.nodes[0][(cluster.find_leader(0).plan.rank + offset) % 3]
    restart_with(cluster, revised, revision=1)
    cluster.run_for(30)
    assert cluster.find_leader(0) is revised
    term, desk = revised.replica.raft.term, cluster.desks[0]
    cluster.run_for(90)
    assert revised.replica.raft.term == term
    nodes = build_region_health(desk.plan, 0, desk.read_status(0)).nodes
    assert [node.has_outdated_plan for node in nodes] == [
        node is not revised for node in cluster.nodes[0]
    ]
    revised.kill()
    assert cluster.run_until(lambda: cluster.find_leader(0), 30)
    leader = cluster.find_leader(0)
    term = leader.replica.raft.term
    cluster.run_for(90)
    assert (cluster.find_leader(0), leader.replica.raft.term) == (leader, term)


def test_a_leader_whose_plan_lacks_a_slot_of_the_log_is_never_clear():
    cluster = Cluster(SiteSpec(25, seed=103), 3, RadioConfig())
    assert wait_for_verdict(cluster, Verdict.CLEAR, 300)
    node = cluster.nodes[0][0]
    layout = node.plan.layout
    # The higher revision makes it the leader.
    restart_with(cluster, node, revision=1, layout=replace(layout, detectors=layout.detectors[:-1]))
    assert cluster.run_until(lambda: cluster.find_leader(0) is node, 60)
    cluster.run_for(10)
    assert not wait_for_verdict(cluster, Verdict.CLEAR, 200)
    assert cluster.find_leader(0) is node
