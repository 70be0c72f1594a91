"""Nodes that stand where release 0.4.0 placed them, on lossy links."""

import numpy as np
import pytest

from gammamesh.evaluation.simulation.measurements import list_reading_delays_s, start_cluster


@pytest.mark.xfail(
    raises=AssertionError, reason="every count crosses the leader's full transmitter"
)
def test_spread_nodes_commit_most_counts_within_5_s_at_10_percent_loss():
    """Some seeds pass."""
    for seed in range(10):
        cluster = start_cluster(seed, loss_fraction=0.1, spread_nodes=True)
        cluster.run_for(150)
        end_s = cluster.time_s - 30
        delays_s = list_reading_delays_s(cluster, cluster.detectors.plans, end_s - 60, end_s)
        assert np.quantile(delays_s, 0.5, method="higher") < 5
