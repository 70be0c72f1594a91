"""Builders and checks that test_simultaneous_sources.py shares with other modules."""

import math

import numpy as np

from tests.engine.synthetic import START_S, SyntheticSite

ONSET_S = START_S + 200


def draw_points(site, count, min_distance_m):
    """Return `count` positions between the detectors, `min_distance_m` or more apart."""
    points = []
    while len(points) < count:
        point = site.generator.uniform(40, 350, 2)
        is_separate = all(math.dist(point, other) > min_distance_m for other in points)
        if is_separate and np.linalg.norm(site.points - point, axis=1).min() > 15:
            points.append(point)
    return points


def assert_each_is_listed(decision, points):
    assert len(decision.sources) == len(points)
    for point in points:
        assert min(math.dist(point, (s.x_m, s.y_m)) for s in decision.sources) < 25


def assert_a_pair_is_listed(strength_cps):
    site, points = SyntheticSite(660), [(145, 195), (245, 195)]
    for point in points:
        site.add_source(point, strength_cps, START_S + 60)
    assert_each_is_listed(site.replay()[1][-1], points)
