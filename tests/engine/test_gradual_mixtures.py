"""Sources that grow without a step beside each other, or under a stack."""

import math

import numpy as np
import pytest

from tests.engine.synthetic import SyntheticSite, build_layout, list_incidents
from tests.engine.test_gradual_sources import HOUR_S, ONSET_S, POINT, add_course, build_site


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


@pytest.mark.parametrize("seed", range(2))
def test_two_sources_that_grow_together_each_get_an_estimate(seed):
    assert_ring_resolved(build_site(3, seed), build_ring(2, 30, seed))


@pytest.mark.parametrize("seed", range(2))
def test_three_sources_that_grow_together_each_get_an_estimate(seed):
    site = SyntheticSite(600 + 3 * HOUR_S, seed, build_layout(12, seed=seed))
    assert_ring_resolved(site, build_ring(3, 65, seed))


@pytest.mark.parametrize("seed", [3410001, 3410004, 3410025])
def test_a_source_that_grows_under_a_stack_alarms_at_its_strength_and_stays_in_alarm(seed):
    point = POINT + np.random.default_rng(seed).uniform(-20, 20, 2)
    decisions = replay_growth_under_stack(point, seed)
    (source,) = decisions[-1].sources
    assert not any(decision.ended for decision in decisions)
    assert math.dist((source.x_m, source.y_m), point) < 25
    assert 7 < source.strength_cps < 28


def test_two_slow_rises_of_the_ground_raise_no_alarm():
    site = build_site(18)
    course = np.interp(np.arange(site.end_s), (ONSET_S, ONSET_S + 16 * HOUR_S), (0, 0.15))
    rises = sum(compute_gaussian(site, point, 35) for point in build_ring(2, 55, 0))
    site.rates *= 1 + np.outer(course, rises)
    assert list_incidents(site.replay()[1]) == []
