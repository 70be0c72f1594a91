"""Sources that grow without a step beside each other, or under a stack."""

import math

import numpy as np
import pytest

from tests.engine.builders.gradual_mixtures import (
    assert_ring_resolved,
    build_ring,
    compute_gaussian,
    replay_growth_under_stack,
)
from tests.engine.builders.gradual_sources import HOUR_S, ONSET_S, POINT, build_site
from tests.engine.synthetic import SyntheticSite, build_layout, list_incidents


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
