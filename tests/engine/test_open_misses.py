"""Known issues: sources that are not listed, and changes that alarm without a source."""

import numpy as np
import pytest

from tests.engine.builders.changed_sources import AttenuatedSite, list_sources_beside_strong_one
from tests.engine.builders.simultaneous_sources import assert_each_is_listed
from tests.engine.builders.staggered_arrivals import add_staggered_sources
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents

ONSET_S = START_S + 200


@pytest.mark.xfail(reason="rising rain hides that its ring is quiet", raises=AssertionError)
def test_one_detector_that_steps_up_in_rising_rain_raises_no_alarm():
    site = SyntheticSite(300, 3430014)
    site.add_shower(ONSET_S - 100)
    site.rates[ONSET_S:, find_nearest(site, site.generator.uniform(70, 320, 2), 1)] *= 1.3
    assert list_incidents(site.replay()[1]) == []


def test_a_weak_one_of_eight_sources_that_arrive_together_is_listed():
    site = SyntheticSite(400, 3570072)
    points = add_staggered_sources(site)
    assert_each_is_listed(site.replay()[1][-1], points)


def test_a_counter_that_steps_up_just_after_an_arrival_is_no_second_incident():
    for seed in range(8):
        site = SyntheticSite(500, seed)
        site.add_source((120, 120), 80.0, ONSET_S)
        site.rates[ONSET_S + 5 :, find_nearest(site, (280, 280), 1)] *= 1.3
        assert len(list_incidents(site.replay()[1])) == 1


def test_a_source_that_weakens_beside_a_later_strong_one_stays_listed():
    for seed in range(2):
        assert len(list_sources_beside_strong_one(seed, 15, strong_first_s=2200)[1]) == 2


def test_a_source_stays_listed_when_an_unevenly_shielded_one_arrives_65_m_away():
    for seed in 26, 64:
        site, point = AttenuatedSite(seed, 2200), (196, 219)
        site.add_source((173, 159), 30, 1850)
        earlier_cps = site.rates[2100].copy()
        site.add_source(point, 180, 2100)
        bearings = np.angle((site.points - point) @ (1, 1j))
        factors = (1 + 0.5 * np.cos(bearings - seed)) * site.generator.lognormal(0, 0.15, 100)
        site.rates[2100:] = earlier_cps + factors * (site.rates[2100] - earlier_cps)
        assert len(site.score_counts()[-1].sources) == 2


@pytest.mark.xfail(reason="journal/bug-close-sources-share-incident.md", raises=AssertionError)
@pytest.mark.parametrize("seed", [2, 4])
def test_a_faint_source_that_arrives_78_m_from_a_stronger_one_is_listed(seed):
    site, points = SyntheticSite(400, seed), [(156, 195), (234, 195)]
    for point, strength_cps in zip(points, (35.0, 4.0), strict=True):
        site.add_source(point, strength_cps, ONSET_S)
    assert_each_is_listed(site.replay()[1][-1], points)
