"""Sources that grow without a step beside each other, or under a stack."""

import math

import numpy as np
import pytest

from tests.engine.test_gradual_sources import (
    ONSET_S,
    POINT,
    add_course,
    assert_estimate,
    build_site,
)

pytestmark = pytest.mark.xfail(
    raises=(AssertionError, ValueError), reason="journal/bug-gradual-mixtures.md"
)


def build_ring(point_count, radius_m, angle):
    angles = angle + 2 * np.pi * np.arange(point_count) / point_count
    return POINT + radius_m * np.column_stack([np.cos(angles), np.sin(angles)])


def compute_gaussian(site, point, radius_m):
    return np.exp(-0.5 * ((site.points - point) ** 2).sum(axis=1) / radius_m**2)


def replay_growth_under_stack(growth_h, strength_cps, seed):
    site = build_site(growth_h + 0.9, seed)
    site.rates[ONSET_S:] *= 1 - 0.25 * compute_gaussian(site, POINT, 35)
    add_course(site, (0.2, growth_h + 0.2), (0, strength_cps))
    return site.replay()[1]


def assert_ring_resolved(point_count, radius_m, seed):
    site, points = build_site(3, seed), build_ring(point_count, radius_m, seed)
    for point in points:
        add_course(site, (0, 2.1), (0, 15), point)
    sources = site.replay()[1][-1].sources
    assert len(sources) == point_count
    for point in points:
        (source,) = (item for item in sources if math.dist((item.x_m, item.y_m), point) < 25)
        assert 7.5 < source.strength_cps < 30


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("point_count", "radius_m"), [(2, 30), (3, 65)])
def test_sources_that_grow_together_each_get_an_estimate(point_count, radius_m, seed):
    assert_ring_resolved(point_count, radius_m, seed)


@pytest.mark.parametrize("seed", range(2))
def test_a_source_that_grows_under_a_stack_alarms_at_its_strength(seed):
    assert_estimate(replay_growth_under_stack(2.5, 14, seed)[-1], 14)
