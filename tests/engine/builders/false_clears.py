"""Builders and checks that test_false_clears.py shares with other modules."""

import math


def assert_located(decision, point):
    circles = [(c.x_m, c.y_m, c.radius_m) for c in (*decision.sources, *decision.unverified)]
    circles += [(*decision.suspect_m, 0)] if decision.suspect_m else []
    assert any(math.dist((x_m, y_m), point) < max(r_m, 39) for x_m, y_m, r_m in circles)
