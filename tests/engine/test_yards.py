"""The yard margin applies per detector, and only until the open-ground level is known."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import CellClass, Geometry, compute_coverage, smoother
from gammamesh.engine.arrays import NEVER_S
from gammamesh.engine.changes import Change, ChangeKind
from gammamesh.engine.state import Quarantine, build_empty_state
from gammamesh.engine.yards import MARGIN_NATS, OPEN_GROUND_NATS, Yards
from gammamesh.model.decision import Verdict
from gammamesh.model.status import DetectorFault
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    list_incidents,
)

ONSET_S, HOUR_S, DAY_S = START_S + 600, 3600, 86_400
YARD_END_M = 195


def declare_yard(layout):
    """Return `layout` with a yard in its western half."""
    specs = tuple(replace(spec, is_yard=spec.x_m < YARD_END_M) for spec in layout.detectors)
    return replace(layout, detectors=specs)


def add_stack(site, point, first_s, end_s, depth=0.3):
    site.rates[first_s:end_s] *= 1 - depth / (1 + ((site.points - point) ** 2).sum(axis=1) / 14**2)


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


def test_a_stack_that_grows_too_slowly_to_be_accepted_is_seen_by_its_level():
    site = SyntheticSite(20_000)
    shadow = 0.12 * (np.arange(100) == 44)
    site.rates[START_S:] *= 1 - np.linspace(0, 1, 20_000)[:, None] * shadow
    monitor, _ = site.replay()
    is_yard = Yards(Geometry(site.layout, CONFIG), monitor._state).find_slots()
    assert is_yard[44]
    assert not is_yard[np.hypot(*(site.points - site.points[44]).T) > 120].any()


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


class YardClock:
    """Drives `Yards` through days, without counts."""

    def __init__(self, layout):
        self.geometry = Geometry(layout, CONFIG)
        self.state = build_empty_state(self.geometry.slot_count, 1)
        self.yards = Yards(self.geometry, self.state)
        self.yards.update()

    def find_slots(self, time_s):
        self.state.time_s = time_s
        self.yards.update()
        return self.yards.find_slots()

    def observe_stack(self, slot, first_s, end_s):
        zeros, point = np.zeros(self.geometry.slot_count), self.geometry.get_point(slot)
        start = first_s, first_s + 1
        key = self.state.add_change(
            Change(
                kind=ChangeKind.OBSTRUCTION, point=point, excess=zeros, variance=zeros, start=start
            )
        )
        assert self.find_slots(end_s)[slot]
        del self.state.changes[key]


@pytest.mark.parametrize(
    ("first_s", "end_s", "known_s"),
    [
        (HOUR_S, 2 * HOUR_S, DAY_S),
        (HOUR_S, HOUR_S + DAY_S, 4 * DAY_S),
        (5 * DAY_S, 5 * DAY_S + HOUR_S, 5 * DAY_S + HOUR_S + 900),
    ],
)
def test_the_margin_ends_once_the_counts_have_outlasted_the_stacks(first_s, end_s, known_s):
    clock = YardClock(build_layout())
    assert not clock.find_slots(first_s).any()
    clock.observe_stack(44, first_s, end_s)
    distances_m = clock.geometry.compute_distances_m(clock.geometry.get_point(44))
    is_yard = clock.find_slots(known_s - 60)
    assert (clock.yards.compute_margins()[distances_m < 75] == MARGIN_NATS).all()
    assert is_yard[distances_m < 115].all()
    assert not is_yard[distances_m > 120].any()
    assert not clock.find_slots(known_s + 60).any()
    assert clock.state.site_memory.obstruction_sites == []


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-loosened-tests.md")
def test_one_stack_slows_no_alarm_beyond_80_m():
    clock = YardClock(build_layout())
    clock.observe_stack(44, HOUR_S, 2 * HOUR_S)
    distances_m = clock.geometry.compute_distances_m(clock.geometry.get_point(44))
    assert not clock.find_slots(DAY_S - 60)[distances_m > 80].any()


def test_several_stacks_mark_the_ground_between_them():
    clock = YardClock(build_layout())
    for slot in (22, 26, 62):
        clock.observe_stack(slot, 100, HOUR_S)
    clock.find_slots(2 * HOUR_S)
    margins = clock.yards.compute_margins()
    assert margins[44] == MARGIN_NATS
    assert margins[99] < 2


def test_each_site_raises_the_margin_in_the_whole_region_until_six_show_a_yard():
    clock, margins = YardClock(build_layout()), []
    for slot in (0, 2, 4, 20, 22, 40):
        margins.append(clock.yards.compute_margins()[99])
        clock.observe_stack(slot, 100, HOUR_S)
    assert margins == pytest.approx(np.linspace(OPEN_GROUND_NATS, MARGIN_NATS, 7)[:6], abs=0.2)
    assert (clock.yards.compute_margins() == MARGIN_NATS).all()


@pytest.mark.parametrize(("step_cps", "expected_count"), [(8.0, 2), (40.0, 0)])
def test_high_detectors_that_may_be_departures_count_as_up_to_two_sites(step_cps, expected_count):
    clock = YardClock(build_layout())
    clock.state.prior[smoother.REFERENCE] = 30.0
    for slot in range(5):
        clock.state.quarantines[slot] = Quarantine(
            fault=DetectorFault.HIGH, first_s=600 * slot, end_s=NEVER_S, step_cps=step_cps
        )
    assert not clock.find_slots(HOUR_S).any()
    expected = OPEN_GROUND_NATS + expected_count / 6 * (MARGIN_NATS - OPEN_GROUND_NATS)
    assert clock.yards.compute_margins() == pytest.approx(expected)
    clock.find_slots(DAY_S + 60)
    assert clock.yards.compute_margins() == pytest.approx(OPEN_GROUND_NATS)


def test_a_declared_yard_is_known_after_16_days_except_at_its_new_detectors():
    clock = YardClock(declare_yard(build_layout()))
    assert (clock.find_slots(15 * DAY_S) == clock.geometry.is_yard).all()
    clock.yards.record_new_slots(np.isin(np.arange(100), [11, 88]))
    is_yard = clock.find_slots(17 * DAY_S)
    assert is_yard[11]
    assert not is_yard[[48, 88]].any()
