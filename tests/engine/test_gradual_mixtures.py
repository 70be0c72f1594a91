"""Sources that grow without a step beside each other, or under a stack."""

import math

import numpy as np
import pytest

from gammamesh.model.decision import Verdict
from tests.engine.builders.gradual_mixtures import (
    assert_ring_resolved,
    build_ring,
    compute_gaussian,
    replay_growth_under_stack,
)
from tests.engine.builders.gradual_sources import HOUR_S, ONSET_S, POINT, add_course, build_site
from tests.engine.builders.verified_history import assert_never_clear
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


@pytest.mark.parametrize("seed", range(2))
def test_a_source_that_grows_while_a_stack_cancels_it_is_a_located_item(seed):
    site = build_site(1.9, seed)
    site.rates[ONSET_S:] *= 1 - 0.25 * compute_gaussian(site, POINT, 35)
    add_course(site, (0.2, 2.7), (0, 14))
    decisions = site.replay()[1]
    assert_never_clear(decisions, ONSET_S + round(0.825 * HOUR_S))  # from 3.5 cps on
    assert any(math.dist((item.x_m, item.y_m), POINT) < 25 for item in decisions[-1].unverified)


@pytest.mark.parametrize("ramp_s", [30, 1200])
def test_a_stack_that_leaves_within_20_minutes_leaves_no_item(ramp_s):
    site = build_site(1.7)
    presence = np.interp(np.arange(site.end_s), (ONSET_S, 3000, 3000 + ramp_s), (1, 1, 0), left=0)
    site.rates *= 1 - 0.25 * np.outer(presence, compute_gaussian(site, POINT, 35))
    assert site.replay()[1][-1].verdict is Verdict.CLEAR


def test_two_slow_rises_of_the_ground_raise_no_alarm():
    site = build_site(18)
    course = np.interp(np.arange(site.end_s), (ONSET_S, ONSET_S + 16 * HOUR_S), (0, 0.15))
    rises = sum(compute_gaussian(site, point, 35) for point in build_ring(2, 55, 0))
    site.rates *= 1 + np.outer(course, rises)
    assert list_incidents(site.replay()[1]) == []
