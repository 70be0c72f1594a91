"""The test that ends a suspicion: is a target source near a point excluded for a span of onsets?"""

import pytest

from gammamesh.engine.state.structures import OpenCell
from gammamesh.model.decision import Cause
from tests.engine.synthetic import START_S, SyntheticSite

POINT, ONSET_S = (195.0, 234.0), START_S + 300


def check_exclusion(site, point, span):
    monitor, _ = site.replay()
    fit = monitor._review.history.fit(site.end_s, is_fine=True)
    return monitor._review.verifier.is_excluded(fit, point, span)


@pytest.mark.parametrize(("age_s", "is_expected"), [(12, False), (300, True)])
def test_an_onset_is_excluded_once_enough_counts_follow_it(age_s, is_expected):
    site = SyntheticSite(600)
    span = site.end_s - age_s - 10, site.end_s - age_s
    assert check_exclusion(site, POINT, span) is is_expected


@pytest.mark.parametrize("seed", range(3))
def test_a_source_that_rain_hides_is_not_excluded_from_the_nearest_detector(seed):
    site = SyntheticSite(420, seed)
    site.add_shower(START_S + 200)
    site.add_source(POINT, 3.5, ONSET_S)
    nearest = tuple(site.points[((site.points - POINT) ** 2).sum(axis=1).argmin()])
    assert not check_exclusion(site, nearest, (ONSET_S - 20, ONSET_S + 20))


def test_an_open_cell_behind_the_verified_time_holds_no_suspicion_that_the_counts_refute():
    """A marginal cell may stay open for days, because drift grows faster than its information."""
    monitor, _ = SyntheticSite(600).replay()
    monitor._state.open_cells.append(OpenCell(*POINT, START_S - 300, 20.0, Cause.RAIN, -1))
    fit = monitor._review.history.fit_bins()
    assert monitor._review.verifier.is_excluded(fit, POINT, (START_S - 300, START_S - 200))
