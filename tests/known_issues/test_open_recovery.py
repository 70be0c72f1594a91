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
    list_followers,
    sample_unconfirmed_statuses,
    stop_nodes,
)

pytestmark = pytest.mark.xfail(raises=AssertionError, reason="journal/radio-overload.md")


def test_a_region_does_not_stop_again_after_its_followers_have_returned():
    cluster, random = start_cluster(seed=0), Random(0)
    for _ in range(3):
        plant_source(cluster, random, strength_cps=20)
        cluster.run_for(10)
    stop_nodes(cluster, list_followers(cluster), 70)
    restart_s = cluster.time_s
    cluster.run_for(50)
    times_s = [time_s for time_s in cluster.checker.regions[0].commit_times_s if time_s > restart_s]
    assert np.diff(times_s).max() < 5


def test_a_region_stays_confirmed_in_a_storm_after_a_node_was_down_for_35_s():
    cluster, random = start_cluster(seed=0, detector_count=200, loss_fraction=0.1), Random(0)
    cluster.world.add_shower(Shower(x_m=0, y_m=0, start_s=cluster.time_s, rise_s=60))
    for strength_cps in 3000, 30, 30:
        plant_source(cluster, random, strength_cps=strength_cps)
    stop_nodes(cluster, [wait_for_leader(cluster, region) for region in range(2)], 35)
    assert np.mean(sample_unconfirmed_statuses(cluster, 90)) <= 0.05
