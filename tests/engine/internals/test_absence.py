"""A source's end is tested on the whole time course, and withdrawn if later counts refute it."""

import pytest

from gammamesh.engine.detection.change_detector import ChangeDetector
from gammamesh.engine.tracking import absence
from gammamesh.engine.tracking.track_reviewer import TrackReviewer
from tests.engine.builders.absence import ONSET_S, POINT, REMOVAL_S
from tests.engine.synthetic import SyntheticSite


def test_the_odds_peak_at_the_time_of_a_removal(monkeypatch):
    monkeypatch.setattr(TrackReviewer, "accept_change", lambda *_: False)
    monkeypatch.setattr(ChangeDetector, "_accept_drop", lambda *_: False)
    site = SyntheticSite(600)
    site.add_source(POINT, 5, ONSET_S, REMOVAL_S)
    monitor, _ = site.replay()
    (change,) = monitor._state.changes.values()
    fit = monitor._review.history.fit(site.end_s, is_fine=True)
    result = absence.compute_absence(change, [change], fit, (0, site.end_s))
    assert result.span[0] <= REMOVAL_S <= result.span[1] <= result.span[0] + 100
    # The ratio of a step between two unknown Poisson rates.
    excess_cps = site.rates[REMOVAL_S - 1] - site.background_cps
    exposure_s = 1 / (1 / (REMOVAL_S - ONSET_S) + 1 / (site.end_s - REMOVAL_S))
    expected = exposure_s * (excess_cps**2 / site.rates[REMOVAL_S - 1]).sum() / 2
    assert result.odds == pytest.approx(expected, rel=0.3)
