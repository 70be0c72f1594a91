"""A source's end is tested on the whole time course, and withdrawn if later counts refute it."""

import numpy as np
import pytest

from gammamesh.model.decision import Verdict
from tests.engine.builders.absence import ONSET_S, POINT, REMOVAL_S, add_first_shower, build_site
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision, list_incidents


@pytest.mark.parametrize("seed", [4, 5, 9, 11, 14])
def test_a_source_removed_in_the_rise_of_a_first_shower_is_not_in_alarm_after_20_minutes(seed):
    _, decisions = build_site(seed, REMOVAL_S).replay()
    assert get_standing_decision(decisions, REMOVAL_S).verdict is Verdict.ALARM
    assert not get_standing_decision(decisions, REMOVAL_S + 1200).sources
    assert not decisions[-1].sources


def test_a_removal_that_leaves_even_odds_ends_as_the_rain_decays():
    """After 20 minutes its odds are those of the standing source of seed 36 below."""
    _, decisions = build_site(6, REMOVAL_S, duration_s=3200).replay()
    assert get_standing_decision(decisions, REMOVAL_S).verdict is Verdict.ALARM
    assert not decisions[-1].sources


@pytest.mark.parametrize("seed", [6, 7, 36, 38])
def test_even_odds_do_not_end_a_young_source_in_a_first_shower(seed):
    _, decisions = build_site(seed, None, duration_s=2400).replay()
    assert get_standing_decision(decisions, REMOVAL_S).sources
    assert all(d.sources for d in decisions if d.time_s > REMOVAL_S)
    assert len(list_incidents(decisions)) == 1


@pytest.mark.parametrize("seed", range(3))
def test_four_sheltered_detectors_do_not_end_a_young_source_in_a_first_shower(seed):
    site = SyntheticSite(1400, seed)
    site.add_source(POINT, 3.2, ONSET_S)
    responses = site.generator.lognormal(0, 0.18, len(site.points))
    responses[np.hypot(*(site.points - POINT).T).argsort()[:4]] *= 0.3
    add_first_shower(site, REMOVAL_S - 120, responses)
    assert all(d.sources for d in site.replay()[1] if d.time_s > ONSET_S + 100)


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
