"""A leader dies soon after a follower has returned."""

import pytest

from gammamesh.evaluation.simulation.measurements import (
    find_commit_delay_s,
    get_committed_term,
    start_cluster,
)

LAG_MARK = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-lagging-follower-delays-failover.md"
)


@pytest.mark.parametrize("uptime_s", [60, pytest.param(12, marks=LAG_MARK)])
def test_commits_resume_within_8_s(uptime_s):
    cluster = start_cluster(seed=0, loss_fraction=0)
    leader = cluster.find_leader(0)
    follower = next(node for node in cluster.nodes[0] if node is not leader)
    follower.kill()
    cluster.run_for(40)
    follower.start()
    cluster.run_for(uptime_s)
    fault_s, term = cluster.time_s, get_committed_term(cluster)
    leader.kill()
    cluster.run_for(10)
    assert find_commit_delay_s(cluster, 0, fault_s, term) <= 8
