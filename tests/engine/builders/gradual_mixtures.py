"""Builders and checks that test_gradual_mixtures.py shares with other modules."""

import math

import numpy as np

from tests.engine.builders.gradual_sources import ONSET_S, POINT, add_course, build_site


def build_ring(point_count, radius_m, angle):
    angles = angle + 2 * np.pi * np.arange(point_count) / point_count
    return POINT + radius_m * np.column_stack([np.cos(angles), np.sin(angles)])


def compute_gaussian(site, point, radius_m):
    return np.exp(-0.5 * ((site.points - point) ** 2).sum(axis=1) / radius_m**2)


def replay_growth_under_stack(point, seed):
    site = build_site(3.4, seed)
    site.rates[ONSET_S:] *= 1 - 0.25 * compute_gaussian(site, point, 35)
    add_course(site, (0.2, 2.7), (0, 14), point)
    return site.replay()[1]


def assert_ring_resolved(site, points):
    for point in points:
        add_course(site, (0, 2.1), (0, 15), point)
    sources = site.replay()[1][-1].sources
    assert len(sources) == len(points)
    for point in points:
        (source,) = (item for item in sources if math.dist((item.x_m, item.y_m), point) < 25)
        assert 7.5 < source.strength_cps < 30
