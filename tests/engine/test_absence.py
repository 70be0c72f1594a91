"""A source's end is tested on the whole time course, and withdrawn if later counts refute it."""

import math

import numpy as np
import pytest

from gammamesh.engine import absence
from gammamesh.engine.reviewer import Reviewer
from gammamesh.engine.track_reviewer import TrackReviewer
from gammamesh.model.decision import Reason, Verdict
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision, list_incidents

POINT, ONSET_S = (195.0, 195.0), START_S + 60
REMOVAL_S = ONSET_S + 300


def add_first_shower(site, first_s, responses):
    """Add 9 cps times `responses` in 200 s, which then decays."""
    ages_s = np.arange(site.end_s)[:, None] - first_s - site.points[:, 0] / 10
    rise = np.sin(np.pi / 2 * np.clip(ages_s / 200, 0, 1)) ** 2
    site.rates += 9 * responses * rise * np.exp(-np.maximum(ages_s - 200, 0) / 2800)


def build_site(seed, end_s, duration_s=2000):
    site = SyntheticSite(duration_s, seed)
    site.add_source(POINT, 3.2, ONSET_S, end_s)
    responses = site.generator.lognormal(0, 0.18, len(site.points))
    add_first_shower(site, REMOVAL_S - 120, responses)
    return site


@pytest.mark.parametrize("seed", [4, 5, 6, 9, 11, 14])
def test_a_source_removed_in_the_rise_of_a_first_shower_is_not_in_alarm_after_20_minutes(seed):
    _, decisions = build_site(seed, REMOVAL_S).replay()
    assert get_standing_decision(decisions, REMOVAL_S).verdict is Verdict.ALARM
    assert not get_standing_decision(decisions, REMOVAL_S + 1200).sources
    assert not decisions[-1].sources


@pytest.mark.parametrize("seed", [6, 7])
def test_even_odds_do_not_end_a_young_source_in_a_first_shower(seed):
    _, decisions = build_site(seed, None, duration_s=2400).replay()
    assert get_standing_decision(decisions, REMOVAL_S).sources
    assert all(d.sources for d in decisions if d.time_s > REMOVAL_S)
    assert len(list_incidents(decisions)) == 1


@pytest.mark.parametrize("seed", [36, 38])
def test_a_source_whose_end_the_rain_feigns_is_undecided_and_regains_its_incident(seed):
    """On these seeds the odds favor an end for some minutes."""
    _, decisions = build_site(seed, None, duration_s=2400).replay()
    later = [d for d in decisions if d.time_s > REMOVAL_S and not d.sources]
    assert later[0].reason is Reason.SIGNAL_LOST
    for decision in later[1:]:
        assert decision.verdict is Verdict.UNDECIDED
        points = [(item.x_m, item.y_m) for item in decision.unverified]
        points += filter(None, [decision.suspect_m])
        assert min(math.dist(point, POINT) for point in points) < 30
    assert decisions[-1].verdict is Verdict.ALARM
    assert len(list_incidents(decisions)) == 1


@pytest.mark.parametrize("seed", range(3))
def test_sheltered_detectors_do_not_end_an_old_source_in_a_first_shower(seed):
    site = SyntheticSite(5200, seed)
    site.add_source(POINT, 3.5, ONSET_S)
    responses = site.generator.lognormal(0, 0.18, len(site.points))
    responses[np.hypot(*(site.points - POINT).T).argsort()[:2]] = 0.1
    add_first_shower(site, START_S + 4000, 0.6 * responses)
    _, decisions = site.replay()
    assert all(d.sources for d in decisions if d.time_s > ONSET_S + 300)
    assert len(list_incidents(decisions)) == 1


def test_the_odds_peak_at_the_time_of_a_removal(monkeypatch):
    monkeypatch.setattr(TrackReviewer, "accept_change", lambda *_: False)
    monkeypatch.setattr(Reviewer, "_accept_drop", lambda *_: False)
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
