"""A busy region on slow nodes. The simulation charges a fixed CPU time for each engine step."""

import pytest

from gammamesh.evaluation.simulation.measurements import start_cluster
from gammamesh.simulator.ground_truth.scenario import Shower, SourceTruth

CORE_SHARE, MAX_AGE_S, DURATION_S = 0.125, 10, 150
SOURCES = (
    (0.2, 0.25, 2000),
    (0.15, 0.15, 20),
    (0.15, 0.5, 8),
    (0.15, 0.85, 50),
    (0.5, 0.15, 10),
    (0.5, 0.5, 30),
    (0.5, 0.85, 6),
)
"""x and y as fractions of the region's bounds, and strength_cps."""


@pytest.mark.xfail(raises=AssertionError, reason="journal/scoring-backlog.md")
def test_the_evidence_stays_fresh_beside_a_hotspot_and_six_sources_in_rain():
    cluster = start_cluster(5600400)
    start_s = int(cluster.time_s) + 1
    min_x_m, min_y_m, max_x_m, max_y_m = cluster.layouts[0].bounds_m
    for node in cluster.nodes[0]:
        node.scheduler.set_core_share(CORE_SHARE)
    front = {"kind": "front", "speed_m_s": 20.0, "width_m": 1e6, "peak_fraction": 0.6}
    cluster.world.add_shower(Shower(x_m=min_x_m, y_m=min_y_m, start_s=start_s, **front))
    for index, (x, y, strength_cps) in enumerate(SOURCES):
        x_m, y_m = min_x_m + x * (max_x_m - min_x_m), min_y_m + y * (max_y_m - min_y_m)
        source = SourceTruth(
            x_m=x_m, y_m=y_m, strength_cps=strength_cps, start_s=start_s + 10 + 5 * index
        )
        cluster.world.add_source(source)
    for _ in range(DURATION_S):
        cluster.run_for(1)
        assert cluster.desks[0].read_status(0).evidence_age_s < MAX_AGE_S
