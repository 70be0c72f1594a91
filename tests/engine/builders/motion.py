"""Builders and checks that test_motion.py shares with other modules."""

import numpy as np

from tests.engine.synthetic import START_S

ONSET_S = START_S + 70


def add_journey(site, points, strength_cps, first_s=ONSET_S):
    """The source is at `points[i]` in the second `first_s + i`."""
    for time_s, point in enumerate(points, first_s):
        site.add_source(point, strength_cps, time_s, time_s + 1)
    return first_s + len(points)


def build_line(speed_m_s, y_m=190):
    return [(x_m, y_m) for x_m in np.arange(40, 350, speed_m_s)]
