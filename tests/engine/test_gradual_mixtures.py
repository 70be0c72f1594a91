"""Sources that grow without a step beside each other, under a stack, or during rain."""

import math

import numpy as np
import pytest

from gammamesh.model.decision import Acceptance, Verdict
from tests.engine.synthetic import list_incidents
from tests.engine.test_gradual_sources import (
    HOUR_S,
    ONSET_S,
    POINT,
    add_course,
    assert_estimate,
    build_site,
    run_until,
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


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize(("point_count", "radius_m"), [(2, 30), (3, 65)])
def test_sources_that_grow_together_each_get_an_estimate(point_count, radius_m, seed):
    assert_ring_resolved(point_count, radius_m, seed)


@pytest.mark.parametrize("seed", range(8))
def test_a_source_that_grows_under_a_stack_alarms_at_its_strength(seed):
    assert_estimate(replay_growth_under_stack(2.5, 14, seed)[-1], 14)


def test_two_slow_rises_of_the_ground_raise_no_alarm():
    site = build_site(18)
    course = np.interp(np.arange(site.end_s), (ONSET_S, ONSET_S + 16 * HOUR_S), (0, 0.15))
    rises = sum(compute_gaussian(site, point, 35) for point in build_ring(2, 55, 0))
    site.rates *= 1 + np.outer(course, rises)
    assert list_incidents(site.replay()[1]) == []


@pytest.mark.parametrize("final_cps", [3.5, 8])
def test_an_acceptance_in_rain_covers_no_later_growth(final_cps):
    site = build_site(32)
    add_course(site, (0, 18, 20, 26), (0, 3.5, 3.5, final_cps))
    for start_s in range(19 * HOUR_S, 26 * HOUR_S, 1800):
        site.add_shower(ONSET_S + start_s, peak_fraction=0.15, edge_m=1e9)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    (item,) = run_until(monitor, counts, ONSET_S + 19 * HOUR_S)[-1].unverified
    run_until(monitor, counts, ONSET_S + 19 * HOUR_S + 600)
    acceptance = Acceptance(
        key=1,
        x_m=item.x_m,
        y_m=item.y_m,
        radius_m=item.radius_m,
        time_s=monitor.time_s,
        max_strength_cps=0,
    )
    decisions = [monitor.accept_background(acceptance), *run_until(monitor, counts, site.end_s)]
    assert (decisions[-1].verdict is Verdict.CLEAR) == (final_cps == 3.5)
