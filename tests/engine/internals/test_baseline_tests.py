"""What a shower has left open is verified against the rates before it."""

import numpy as np
import pytest

from gammamesh.engine.background.baselines import MAX_WETNESS, compare_baseline, find_baseline
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.detection.change_detector import ChangeDetector
from gammamesh.engine.state.structures import OpenCell
from gammamesh.model.decision import Cause, Verdict
from tests.engine.synthetic import START_S, SyntheticSite

POINT, SHOWER_S = (195.0, 234.0), START_S + 600
WET_S = SHOWER_S + 2400


def run_shower(seed, edit_state, strength_cps=0.0):
    """Return the monitor and last decision 4 hours after a shower in which `edit_state` ran."""
    site = SyntheticSite(15_000, seed)
    site.add_shower(SHOWER_S)
    site.add_source(POINT, strength_cps, SHOWER_S + 100)
    monitor = site.create_monitor(counts := site.draw_counts())
    monitor.add_counts(START_S, counts[START_S:])
    decisions = monitor.advance(WET_S)
    edit_state(site, monitor)
    return monitor, [*decisions, *monitor.advance(site.end_s - 1)][-1]


def add_open_cell(site, monitor):
    monitor._state.open_cells.append(OpenCell(*POINT, SHOWER_S + 100, 20.0, Cause.RAIN, -1))


@pytest.mark.parametrize("seed", range(2))
def test_a_cell_behind_the_verified_time_closes_in_dry_weather(seed):
    monitor, last = run_shower(seed, add_open_cell)
    assert monitor._state.open_cells == []
    assert last.verdict is Verdict.CLEAR


def test_a_cell_that_holds_a_source_does_not_close():
    _, last = run_shower(0, add_open_cell, 2.5)
    assert last.verdict is not Verdict.CLEAR


def test_an_obstruction_that_only_the_rain_showed_ends():
    def add_obstruction(site, monitor):
        footprint = np.exp(-((site.points - POINT) ** 2).sum(axis=1) / (2 * 40**2))
        start = WET_S - 600, WET_S - 500
        monitor._state.add_change(
            Change(
                kind=ChangeKind.OBSTRUCTION,
                point=POINT,
                excess=-footprint,
                variance=(4 * footprint) ** 2,
                start=start,
            )
        )
        monitor._review.history.reopen(start)

    monitor, last = run_shower(0, add_obstruction)
    assert all(change.end is not None for change in monitor._state.changes.values())
    assert last.verdict is Verdict.CLEAR


@pytest.mark.parametrize(("strength_cps", "is_open"), [(0, False), (3.5, True)])
def test_a_cell_closes_while_it_is_still_wet_unless_it_holds_a_source(
    strength_cps, is_open, monkeypatch
):
    monkeypatch.setattr(ChangeDetector, "_accept_rise", lambda *_: False)
    site = SyntheticSite(4800)
    site.add_shower(SHOWER_S)
    site.add_source(POINT, strength_cps, SHOWER_S + 100)
    monitor = site.create_monitor(counts := site.draw_counts())
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(SHOWER_S)
    state = monitor._state
    baseline = find_baseline(state, monitor._review.history.fit_bins(), SHOWER_S)
    monitor.advance(site.end_s - 700)
    state.baselines = [baseline]
    add_open_cell(site, monitor)
    monitor.advance(site.end_s - 1)
    assert monitor._review.fit.get_wetness() > MAX_WETNESS
    assert bool(state.open_cells) is is_open


def test_common_drift_at_a_sheltered_detector_is_within_the_error_of_the_comparison():
    site = SyntheticSite(1200)
    site.rates[START_S:] *= 1.05
    monitor, _ = site.replay()
    fit = monitor._review.history.fit_bins()
    baseline = find_baseline(monitor._state, fit, START_S)
    baseline.time_s -= 12 * 3600
    baseline.rows[4, 44] *= 0.1  # its response to rain
    comparison = compare_baseline({}, fit, baseline, fit.find_bin(START_S + 300))
    expected_cps = 0.9 * 0.05 * site.background_cps[44]
    assert comparison.steps[44] == pytest.approx(expected_cps, abs=0.6)
    assert comparison.variances[44] > expected_cps**2
