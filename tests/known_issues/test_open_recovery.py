"""Regions that stop although a majority of their nodes runs, because the radios are full."""

from random import Random

import numpy as np
import pytest

from gammamesh.evaluation.simulation.measurements import (
    plant_source,
    start_cluster,
    wait_for_leader,
)
from gammamesh.simulator.ground_truth.scenario import Shower
from tests.region.test_returning_nodes import (
    sample_unconfirmed_statuses,
    stop_nodes,
)

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="journal/radio-overload.md")


def measure_unconfirmed_fraction(seed):
    cluster, random = start_cluster(seed, detector_count=200, loss_fraction=0.1), Random(seed)
    cluster.world.add_shower(Shower(x_m=0, y_m=0, start_s=cluster.time_s, rise_s=60))
    for strength_cps in 3000, 30, 30:
        plant_source(cluster, random, strength_cps=strength_cps)
    stop_nodes(cluster, [wait_for_leader(cluster, region) for region in range(2)], 35)
    return np.mean(sample_unconfirmed_statuses(cluster, 90))


def test_a_region_stays_confirmed_in_a_storm_after_a_node_was_down_for_35_s():
    """A single seed passes about as often as it fails."""
    for seed in range(10):
        assert measure_unconfirmed_fraction(seed) <= 0.05
