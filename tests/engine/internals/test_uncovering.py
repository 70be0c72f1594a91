"""The Bayes factors of an obstruction's departure, and the open-ground level behind them."""

import numpy as np
import pytest

from gammamesh.engine.background import smoother
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE
from gammamesh.engine.detection.obstruction_removal import (
    Levels,
    ObstructionRemovalTest,
    find_open_levels,
)
from tests.engine.builders.uncovering import GEOMETRY, OPEN_CPS, SLOT, compute_shadow

SLOTS = GEOMETRY.nearest_slots[SLOT, :32]


def compute_nats(steps, dry_cps, open_cps, duration_s=90, is_seen=False):
    """Return both Bayes factors of noise-free `steps`, less the highest that any model can have."""
    uncovering, information = ObstructionRemovalTest(GEOMETRY), np.eye(len(SLOTS)) * duration_s / 30
    scores, levels = information @ steps[SLOTS], Levels(dry_cps, 0 * dry_cps, open_cps)
    shadows = uncovering.build_shadows(SLOT, SLOTS)
    nats = uncovering.integrate_departures(
        (scores, information), steps[SLOTS], levels, shadows, SLOT, SLOTS, [-steps[SLOTS]] * is_seen
    )
    return np.array([nats[0], np.logaddexp(*nats[1:])]) - scores @ steps[SLOTS] / 2


def test_a_return_to_the_remembered_level_needs_few_parameters():
    shadow, open_cps = compute_shadow(), np.random.default_rng(0).lognormal(np.log(30), 0.12, 100)
    remembered, unknown = compute_nats(shadow, open_cps - shadow, open_cps)
    assert remembered > max(unknown, -7)
    assert compute_nats(shadow, open_cps, open_cps)[0] < IMPOSSIBLE / 2


def test_a_seen_shadow_is_remembered_although_another_departure_has_restored_the_level():
    assert compute_nats(compute_shadow(), OPEN_CPS, OPEN_CPS, is_seen=True)[0] > -5


def test_a_level_below_the_neighbors_favors_an_unknown_obstruction():
    shadow = compute_shadow()
    covered = compute_nats(shadow, OPEN_CPS - shadow, OPEN_CPS - shadow)[1]
    assert covered > compute_nats(shadow, OPEN_CPS, OPEN_CPS)[1] + 5


def test_a_step_beyond_any_depth_is_no_departure():
    steps = compute_shadow(depth=1.5)
    dry_cps = OPEN_CPS * np.random.default_rng(0).lognormal(0, 0.12, 100)
    assert compute_nats(steps, dry_cps, dry_cps)[1] < -25
    assert compute_nats(steps / 6, dry_cps, dry_cps)[1] > -12


def test_another_deficit_in_the_patch_takes_no_shape_below_its_prior():
    dry_cps = OPEN_CPS * np.random.default_rng(0).lognormal(0, 0.08, 100)
    other_cps = dry_cps - compute_shadow(SLOT + 2, 0.6)
    alone, beside = (compute_nats(compute_shadow(), cps, cps)[1] for cps in (dry_cps, other_cps))
    assert beside > alone - 3


def test_a_departure_far_from_the_peak_is_as_likely_as_one_at_it():
    near, far = (
        compute_nats(shadow, OPEN_CPS - shadow, OPEN_CPS - shadow, 600)[1]
        for shadow in (compute_shadow(), compute_shadow(SLOT + 21))
    )
    assert far == pytest.approx(near, abs=2.5)


def find_levels(levels_cps, changes=(), wetness=0.0, sd_cps=0.0):
    """Return the open-ground levels after an edge at OPEN_CPS, and one at `levels_cps`."""
    states = np.zeros((2, smoother.ROW_COUNT, 100))
    states[:, smoother.REFERENCE], states[:, smoother.LEVEL] = OPEN_CPS, (OPEN_CPS, levels_cps)
    weathers = np.zeros((2, smoother.WEATHER_COUNT))
    weathers[1, smoother.PEAK] = wetness
    states[1, smoother.P_LL], is_provisional = sd_cps**2, np.zeros(100, bool)
    return find_open_levels(list(changes), np.array([0, 600]), states, weathers, is_provisional)


def test_only_a_dry_local_rise_without_a_source_is_a_new_open_level():
    rise = 6.0 * (np.arange(100) == SLOT)
    source = Change(
        kind=ChangeKind.SOURCE, point=(0, 0), excess=rise, variance=rise, start=(100, 200)
    )
    assert find_levels(OPEN_CPS + rise) == pytest.approx(OPEN_CPS + rise)
    assert find_levels(OPEN_CPS + rise, [source]) == pytest.approx(OPEN_CPS)
    assert find_levels(OPEN_CPS + rise, wetness=0.1) == pytest.approx(OPEN_CPS)
    assert find_levels(OPEN_CPS - rise) == pytest.approx(OPEN_CPS)
    assert find_levels(1.06 * OPEN_CPS) == pytest.approx(OPEN_CPS), "a common drift"
    assert find_levels(OPEN_CPS + rise, sd_cps=3.0) == pytest.approx(OPEN_CPS), "within its error"
