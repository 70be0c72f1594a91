"""The yard margin applies per detector, and only until the open-ground level is known."""

import math

import numpy as np
import pytest

from gammamesh.engine import CellClass, compute_coverage
from gammamesh.model.decision import Verdict
from tests.engine.builders.yards import ONSET_S, YARD_END_M, add_stack, declare_yard
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    list_incidents,
)


def count_departure_alarms(build_site):
    """Return how many of 8 stacks that stood during the calibration alarm as they leave."""
    count = 0
    for seed in range(8):
        site = build_site(seed)
        add_stack(site, site.points[34] + (10, 8), 0, site.end_s - 600)
        count += len(list_incidents(site.replay()[1]))
    return count


def test_unseen_stacks_leave_a_declared_yard_without_an_alarm():
    def build_site(seed):
        return SyntheticSite(900, seed, declare_yard(build_layout(seed=seed)))

    assert count_departure_alarms(build_site) == 0
    assert count_departure_alarms(lambda seed: SyntheticSite(900, seed)) > 0, "they can alarm"


@pytest.mark.parametrize("radius_m", range(45, 105, 10))
def test_a_deep_and_wide_obstruction_leaves_a_yard_without_an_alarm(radius_m):
    site = SyntheticSite(900, radius_m, declare_yard(build_layout(seed=radius_m)))
    squares = ((site.points - (110, 190)) ** 2).sum(axis=1) / radius_m**2
    site.rates[: START_S + 300] *= 1 - 0.38 * np.maximum(1 - squares, 0)
    assert list_incidents(site.replay()[1]) == []


def test_a_stack_that_is_seen_applies_the_margin_around_it():
    def build_site(seed):
        site = SyntheticSite(2100, seed)
        add_stack(site, site.points[35] + (3, 6), START_S + 300, START_S + 900)
        return site

    assert count_departure_alarms(build_site) == 0


@pytest.mark.parametrize("seed", range(3))
def test_a_source_outside_the_yard_is_found_as_fast_as_without_one(seed):
    alarm_times_s = []
    for layout in (build_layout(seed=seed), declare_yard(build_layout(seed=seed))):
        site = SyntheticSite(800, seed, layout)
        site.add_source((300, 200), 3.5, ONSET_S)
        alarm_times_s.append(find_first_alarm(site.replay()[1]).time_s)
    assert alarm_times_s[0] == alarm_times_s[1] < ONSET_S + 90


@pytest.mark.parametrize("seed", range(6))
def test_a_source_that_resembles_a_departure_alarms_on_open_ground(seed):
    site = SyntheticSite(1500, seed)
    site.rates[:, 44] = 0.85 * np.median(site.background_cps)  # low, as if under a stack
    point = site.points[44] + (12, 9)
    site.add_source(point, 2.0, ONSET_S)
    (source,) = site.replay()[1][-1].sources
    assert math.dist((source.x_m, source.y_m), point) < 25


@pytest.mark.parametrize("seed", range(4))
def test_a_target_source_in_a_yard_is_never_under_clear(seed):
    site = SyntheticSite(3000, seed, declare_yard(build_layout(seed=seed)))
    site.add_source(site.points[34] + (10, 8), 3.5, ONSET_S)
    _, decisions = site.replay()
    assert decisions[-1].sources or decisions[-1].unverified
    assert Verdict.CLEAR not in {d.verdict for d in decisions if d.time_s > ONSET_S + 90}


def test_yard_cells_are_slow_in_the_plan_and_in_the_region():
    layout = declare_yard(build_layout())
    monitor, decisions = SyntheticSite(600, layout=layout).replay()
    for coverage in (compute_coverage(layout, CONFIG), monitor.get_coverage()):
        is_covered = coverage.classes == CellClass.COVERED
        is_inside, is_outside = coverage.x_m < YARD_END_M - 20, coverage.x_m > YARD_END_M + 20
        assert is_covered[:, is_inside].mean() < 0.4 < coverage.is_covered_in_open.mean()
        assert (is_covered == coverage.is_covered_in_open)[:, is_outside].all()
        assert ((coverage.weakest_strength_cps <= 3.5) == is_covered).all()
        assert (coverage.classes[coverage.is_covered_in_open] != CellClass.BLIND).all()
    assert decisions[-1].verdict is Verdict.CLEAR
    assert decisions[-1].covered_fraction == pytest.approx(is_covered.mean(), abs=0.05)


def test_most_target_sources_in_a_declared_yard_alarm_within_90_s():
    """With the whole margin from the first second on, half of these do."""
    alarm_count = 0
    for seed in range(24):
        site = SyntheticSite(190, seed, declare_yard(build_layout(seed=seed)))
        site.add_source(site.generator.uniform(40, 150, 2), 3.5, START_S + 100)
        alarm_count += bool(list_incidents(site.replay()[1]))
    assert alarm_count >= 15
