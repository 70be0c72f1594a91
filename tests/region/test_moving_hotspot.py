"""A source whose changing counts exceed the replication link, in a whole simulated cluster."""

import math

from gammamesh.evaluation.simulation.measurements import start_cluster
from gammamesh.simulator.ground_truth.scenario import SourceTruth

SPEED_M_S = 4.0
MAX_ERROR_M = 25 + 20 * SPEED_M_S


def test_the_incident_follows_a_source_that_overloads_the_link():
    cluster = start_cluster(0)
    min_x_m, min_y_m, max_x_m, max_y_m = cluster.layouts[0].bounds_m
    source = SourceTruth(
        x_m=min_x_m,
        y_m=(min_y_m + max_y_m) / 2,
        strength_cps=100_000,
        start_s=math.ceil(cluster.time_s),
        velocity_m_s=(SPEED_M_S, 0),
    )
    cluster.world.add_source(source)
    cluster.run_for(15)
    while (point := source.get_position(cluster.time_s))[0] < max_x_m:
        listed = cluster.desks[0].decisions[0][-1][1].sources
        assert min(math.dist((item.x_m, item.y_m), point) for item in listed) < MAX_ERROR_M
        assert cluster.desks[0].read_status(0).evidence_age_s < 10
        cluster.run_for(5)
