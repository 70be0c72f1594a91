"""The error of a slot's first level does not turn open ground into a yard."""

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.smoother import LEVEL, REFERENCE
from gammamesh.engine.state.codec import decode_state, encode_state, select_slots
from gammamesh.engine.state.site_memory import ObstructionSite
from gammamesh.engine.state.structures import build_empty_state
from tests.engine.builders.first_levels import JOIN_S, RESTART_S, build_site, list_nearest_slots
from tests.engine.synthetic import CONFIG, SyntheticSite


def add_passing_source(site, point, strength_cps, closest_s):
    for time_s in range(max(closest_s - 50, 0), closest_s + 50):
        offset_m = (time_s - closest_s) * np.array([3.0, 1.0])
        site.add_source(point + offset_m, strength_cps, time_s, time_s + 1)


def assert_open_ground(site, joining_slots=None):
    """Score `site`, with a restart. Without `joining_slots`, it has no calibration."""
    counts = site.draw_counts()
    if joining_slots is None:
        monitor = RegionMonitor(site.layout, CONFIG, None)
    else:
        counts[:JOIN_S, joining_slots] = -1
        monitor = site.create_monitor(counts)
    monitor.add_counts(monitor.time_s + 1, counts[monitor.time_s + 1 : RESTART_S])
    monitor.advance(RESTART_S - 1)
    monitor = RegionMonitor(site.layout, CONFIG, monitor.export_state())
    monitor.add_counts(RESTART_S, counts[RESTART_S:])
    assert not monitor.advance(site.end_s - 91)[-1].sources
    state = decode_state(monitor.export_state())
    assert state.site_memory.obstruction_sites == []
    assert state.prior[REFERENCE] == pytest.approx(site.background_cps, rel=0.05)
    assert any(decision.sources for decision in monitor.advance(site.end_s - 1))


@pytest.mark.parametrize("seed", range(3))
def test_a_region_without_a_calibration_is_open_ground(seed):
    assert_open_ground(build_site(seed)[0])


@pytest.mark.parametrize("seed", range(3))
def test_detectors_that_join_late_are_on_open_ground(seed):
    assert_open_ground(build_site(seed)[0], np.arange(0, 100, 3))


@pytest.mark.parametrize("seed", range(2))
def test_detectors_that_join_in_rain_are_on_open_ground(seed):
    site, _ = build_site(seed, 14_000)
    site.add_shower(JOIN_S - 300)
    assert_open_ground(site, np.arange(0, 100, 3))


@pytest.mark.parametrize(("slot_count", "strength_cps"), [(4, 20), (9, 1000), (16, 100)])
def test_a_source_that_passes_joining_detectors_is_not_in_their_levels(slot_count, strength_cps):
    site, point = build_site(slot_count)
    add_passing_source(site, point, strength_cps, JOIN_S + 30)
    assert_open_ground(site, list_nearest_slots(site, point, slot_count))


def test_a_provisional_reference_stays_provisional_in_another_slot():
    state = build_empty_state(3)
    state.pending_exposures_s = {2: 600}
    select_slots(state, np.array([2, -1]))
    assert state.pending_exposures_s == {0: 600}


@pytest.mark.parametrize("strength_cps", [20, 100, 1000])
def test_a_source_that_passes_a_calibrating_region_is_not_in_its_levels(strength_cps):
    site, point = build_site(strength_cps)
    add_passing_source(site, point, strength_cps, 40)
    assert_open_ground(site)


def test_an_undetected_source_that_outlasts_the_first_minute_is_not_in_the_levels():
    site, point = build_site(0)
    site.add_source(point, 30, JOIN_S, JOIN_S + 150)
    assert_open_ground(site, list_nearest_slots(site, point, 30))


@pytest.mark.parametrize(
    ("reference_m", "has_obstruction", "is_lowered"),
    [(0.0, False, True), (0.0, True, False), (25.0, False, False)],
)
def test_only_an_earlier_release_has_its_inflated_references_lowered(
    reference_m, has_obstruction, is_lowered
):
    state, zeros = build_empty_state(3, 4000), np.zeros(3)
    state.prior[LEVEL], state.prior[REFERENCE], state.reference_m = 30, (30, 30, 34), reference_m
    sites = [ObstructionSite(0, 0, 86_400), ObstructionSite(200, 0, 4 * 86_400)]
    state.site_memory.obstruction_sites = sites
    if has_obstruction:
        kind = ChangeKind.OBSTRUCTION
        state.add_change(
            Change(kind=kind, point=(0, 0), excess=zeros, variance=zeros, start=(0, 1))
        )
    decoded = decode_state(encode_state(state))
    assert decoded.prior[REFERENCE] == pytest.approx([30, 30, 30 if is_lowered else 34])
    assert decoded.site_memory.obstruction_sites == sites[is_lowered:]
    assert decoded.find_provisional_slots().all() == is_lowered


def test_a_region_that_calibrates_in_a_shower_is_open_ground():
    site = SyntheticSite(13_100, 3530009)
    site.add_shower(-200)
    monitor = RegionMonitor(site.layout, CONFIG, None)
    monitor.add_counts(0, site.draw_counts())
    monitor.advance(site.end_s - 1)
    assert decode_state(monitor.export_state()).site_memory.obstruction_sites == []
