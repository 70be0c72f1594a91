"""Regions that commit on one lossy link, while a replica returns or beside a hotspot."""

from random import Random

import numpy as np
import pytest

from gammamesh.evaluation.simulation.measurements import (
    list_reading_delays_s,
    plant_source,
    start_cluster,
    wait_for_leader,
)
from gammamesh.model.decision import Reason


@pytest.mark.xfail(raises=AssertionError, reason="journal/radio-overload.md")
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


@pytest.mark.xfail(raises=AssertionError, reason="journal/radio-overload.md")
def test_counts_beside_a_hotspot_commit_within_15_s_on_two_nodes_at_10_percent_loss():
    cluster = start_cluster(seed=0, loss_fraction=0.1)
    plant_source(cluster, Random(0), strength_cps=100_000)
    wait_for_leader(cluster).kill()
    start_s = cluster.time_s
    cluster.run_for(80)
    delays_s = list_reading_delays_s(cluster, cluster.detectors.plans, start_s + 20, start_s + 60)
    assert np.quantile(delays_s, 0.99, method="higher") < 15
