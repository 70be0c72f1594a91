"""A replica of every region returns at once, while each region commits on one lossy link."""

import pytest

from gammamesh.evaluation.simulation.measurements import start_cluster, wait_for_leader
from gammamesh.model.decision import Reason


@pytest.mark.xfail(raises=AssertionError, reason="journal/raft-on-one-transmitter.md")
def test_returning_nodes_cost_no_confirmed_status_at_10_percent_loss():
    cluster = start_cluster(seed=0, detector_count=400, loss_fraction=0.1)
    cluster.run_for(40)
    regions = range(len(cluster.nodes))
    followers = [
        next(node for node in cluster.nodes[region] if node is not wait_for_leader(cluster, region))
        for region in regions
    ]
    for node in followers:
        node.kill()
        cluster.schedule(35, node.start)
    cluster.run_for(35)

    def has_unconfirmed_status():
        statuses = map(cluster.desks[0].read_status, regions)
        return any(status.reason is Reason.NO_QUORUM for status in statuses)

    assert not cluster.run_until(has_unconfirmed_status, 120, interval_s=1)
