"""The yard margin applies per detector, and only until the open-ground level is known."""

import numpy as np
import pytest

from gammamesh.engine import Geometry
from gammamesh.engine.arrays import NEVER_S
from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.detection.yards import MARGIN_NATS, OPEN_GROUND_NATS, Yards
from gammamesh.engine.state.structures import Quarantine, build_empty_state
from gammamesh.model.status import DetectorFault
from tests.engine.builders.gradual_mixtures import compute_gaussian
from tests.engine.builders.yards import DAY_S, HOUR_S, declare_yard
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout


def test_a_stack_that_grows_too_slowly_to_be_accepted_is_seen_by_its_level():
    site = SyntheticSite(20_000)
    shadow = 0.12 * (np.arange(100) == 44)
    site.rates[START_S:] *= 1 - np.linspace(0, 1, 20_000)[:, None] * shadow
    monitor, _ = site.replay()
    is_yard = Yards(Geometry(site.layout, CONFIG), monitor._state).find_slots()
    assert is_yard[44]
    assert not is_yard[np.hypot(*(site.points - site.points[44]).T) > 120].any()


def test_one_wide_stack_is_one_site():
    site = SyntheticSite(1700)
    site.rates[1500:] *= 1 - 0.25 * compute_gaussian(site, (195, 195), 35)
    assert len(site.replay()[0]._state.site_memory.obstruction_sites) == 1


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
    assert is_yard[distances_m < 75].all()
    assert not is_yard[distances_m > 80].any()
    assert not clock.find_slots(known_s + 60).any()
    assert clock.state.site_memory.obstruction_sites == []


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
