"""The error of a slot's first level does not turn open ground into a yard."""

import numpy as np
import pytest

from gammamesh.engine.monitor import RegionMonitor
from gammamesh.engine.smoother import REFERENCE
from gammamesh.engine.state import build_empty_state
from gammamesh.engine.state_codec import decode_state, select_slots
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite

JOIN_S, RESTART_S, ONSET_S = 1500, 2400, 6000


def build_site(seed, onset_s=ONSET_S):
    """Return a site, and the position at which a target source arrives 90 s before its end."""
    site = SyntheticSite(onset_s + 90 - START_S, seed)
    point = site.points[44] + (8, 8)
    site.add_source(point, 3.5, onset_s)
    return site, point


def add_passing_source(site, point, strength_cps, closest_s):
    for time_s in range(max(closest_s - 50, 0), closest_s + 50):
        offset_m = (time_s - closest_s) * np.array([3.0, 1.0])
        site.add_source(point + offset_m, strength_cps, time_s, time_s + 1)


def list_nearest_slots(site, point, slot_count):
    return np.argsort(np.hypot(*(site.points - point).T))[:slot_count]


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
