"""Builders and checks that test_staggered_arrivals.py shares with other modules."""

import math

import numpy as np

from tests.engine.builders.companions import compute_excess
from tests.engine.builders.simultaneous_sources import ONSET_S


def add_staggered_sources(site):
    """Add 3 to 8 sources, 85 m or more apart, that arrive within 1 to 60 s. Return the points."""
    generator, points = site.generator, []
    count = generator.integers(3, 9)
    range_cps = [(50, 3000), (50, 3000), (10, 300), (500, 3000)][generator.integers(4)]
    max_lag_s, has_buildup = [1, 4, 9, 9, 20, 60][generator.integers(6)], generator.integers(2)
    while len(points) < count:
        point = generator.uniform(20, 370, 2)
        if all(math.dist(point, other) > 85 for other in points):
            points.append(point)
    for point in points:
        strength_cps = np.exp(generator.uniform(*np.log(range_cps)))
        excess_cps = compute_excess(site, point, strength_cps, scatter_sd=0.15, path_m=100)
        if has_buildup:
            excess_cps *= (100 + np.hypot(*(site.points - point).T)) / 125
        site.rates[ONSET_S + generator.integers(max_lag_s) :] += excess_cps
    return points
