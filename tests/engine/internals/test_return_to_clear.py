"""A source-free region is `clear` despite a dead detector, a disturbance or hours of drift."""

import numpy as np
import pytest

from gammamesh.engine.background.baselines import build_baseline
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.long_term_baseline import LongTermBaseline
from gammamesh.engine.verdict.coverage import CellTable
from gammamesh.engine.verdict.excesses import ExcessTest
from gammamesh.model.decision import Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.builders.return_to_clear import ONSET_S, POINT, build_site_with_outer_pair
from tests.engine.synthetic import START_S, SyntheticSite


def run_wide_disturbance(site, counts):
    """Return the last decision after a disturbance of mean 0 over the whole region."""
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    decisions = monitor.advance(ONSET_S + 100)
    variance = np.full(len(site.points), 25.0)
    variance[0] *= 2  # its center, which has no readings, so that nothing ends the disturbance
    start = ONSET_S, ONSET_S + 32
    monitor._state.add_change(
        Change(
            kind=ChangeKind.DISTURBANCE,
            point=POINT,
            excess=0 * variance,
            variance=variance,
            start=start,
        )
    )
    monitor._review.history.reopen(start)
    return [*decisions, *monitor.advance(site.end_s - 1)][-1]


@pytest.mark.parametrize(("strength_cps", "is_expected"), [(0, True), (3.5, False)])
def test_an_unexplained_rise_keeps_only_a_source_unverified(strength_cps, is_expected):
    site = SyntheticSite(3000)
    site.add_source(POINT, strength_cps, ONSET_S + 10)
    counts = site.draw_counts()
    counts[ONSET_S:, 0] = NO_READING
    assert (run_wide_disturbance(site, counts).verdict is Verdict.CLEAR) is is_expected


def test_a_comparison_with_an_old_baseline_begins_no_excess():
    """A baseline that an open cell keeps for hours differs from the counts by drift alone."""
    site = SyntheticSite(5000)
    monitor = site.create_monitor(counts := site.draw_counts())
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(START_S + 4000)
    state, fit = monitor._state, monitor._review.history.fit_bins()
    baseline = build_baseline(state, fit, 0)
    baseline.time_s = START_S
    baseline.rows[[0, 2]] -= 2.5 * 625 / (((site.points - POINT) ** 2).sum(axis=1) + 16)
    state.baselines = [baseline]
    table = monitor._review.tables
    test = ExcessTest(
        table.geometry,
        table.field,
        table.cells,
        state,
        LongTermBaseline(table.geometry, state, monitor._review.history),
    )
    test.update(fit, monitor._review.verifier.classes, is_excluded=True)
    assert state.site_memory.excess_items == []


def test_a_cell_that_clear_does_not_need_holds_the_verified_time_for_an_hour_at_most(monkeypatch):
    """Over a longer history, a detector's drift would pass for a step."""
    site = build_site_with_outer_pair(7200)
    monitor = site.create_monitor(counts := site.draw_counts())
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(ONSET_S)
    state, classes = monitor._state, monitor._review.verifier.classes
    cell = np.flatnonzero((classes.predicted > 0) & ~classes.is_required)[0]
    lower_limits = CellTable.lower_limits

    def lower_other_limits(table, marginal, limits, shares):
        lower_limits(table, marginal, limits, shares)
        limits[cell] = 20

    monkeypatch.setattr(CellTable, "lower_limits", lower_other_limits)
    monitor.advance(site.end_s - 1)
    assert site.end_s - 1.5 * 3600 < state.edges_s[0] <= site.end_s - 3600
    assert len(state.open_cells) == 1
