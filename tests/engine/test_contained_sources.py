"""No `clear` over the excess that a container leaves of a source."""

import numpy as np
import pytest

from gammamesh.engine import CellClass
from gammamesh.model.decision import Verdict
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision
from tests.engine.test_verified_history import assert_never_clear

ONSET_S = START_S + 400
BELOW_THRESHOLD = pytest.mark.xfail(
    reason="journal/bug-container-cancels-nearest-detectors.md", raises=AssertionError, strict=False
)


@pytest.mark.parametrize(
    "seed",
    [0, 1, 6, 10, pytest.param(5, marks=BELOW_THRESHOLD), pytest.param(11, marks=BELOW_THRESHOLD)],
)
def test_a_source_that_is_cancelled_at_its_nearest_detector_is_never_cleared(seed):
    site = SyntheticSite(1300, seed)
    site.add_source(site.points[44] + (7, 7), 3.5, ONSET_S)
    site.rates[:, 44] = site.background_cps[44]
    _, decisions = site.replay()
    assert get_standing_decision(decisions, ONSET_S).verdict is Verdict.CLEAR
    assert_never_clear(decisions, ONSET_S + 180)


def test_a_cell_that_is_covered_in_dry_weather_is_not_waived_in_rain():
    site = SyntheticSite(900)
    site.add_shower(ONSET_S, 0.5, edge_m=1e9)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(ONSET_S)
    classes = monitor._review.verifier.classes
    was_covered = monitor.get_coverage().weakest_strength_cps.ravel() < 3.3
    monitor.advance(site.end_s - 1)
    assert (classes.predicted[was_covered] == CellClass.SLOW).any()
    classes.demote(*np.ones((2, len(was_covered)), bool))
    assert classes.is_required[was_covered].all()


def test_a_tide_along_the_edge_rarely_withholds_clear():
    site = SyntheticSite(5400)
    phases = 2 * np.pi * np.arange(site.end_s)[:, None] / 44_700
    site.rates *= 1 + 0.1 * np.exp((20 - site.points[:, 1]) / 40) * np.sin(phases)
    _, decisions = site.replay()
    times_s = range(ONSET_S, site.end_s, 10)
    verdicts = [get_standing_decision(decisions, time_s).verdict for time_s in times_s]
    assert verdicts.count(Verdict.CLEAR) >= 0.9 * len(verdicts)
