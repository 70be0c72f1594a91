"""Known issues: sources that are not listed, and changes that alarm without a source."""

import math

import pytest

from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents
from tests.engine.test_simultaneous_sources import assert_simultaneous_rises_are_published

ONSET_S = START_S + 200


def count_unlisted(site, points):
    sources = site.replay()[1][-1].sources
    return sum(all(math.dist(point, (s.x_m, s.y_m)) > 25 for s in sources) for point in points)


@pytest.mark.xfail(
    raises=AssertionError, reason="the stronger source's prior absorbs the other's step"
)
def test_a_faint_source_that_arrives_with_a_stronger_one_nearby_is_listed():
    site, points = SyntheticSite(400), [(156, 195), (234, 195)]
    for point, strength_cps in zip(points, (35.0, 4.0), strict=True):
        site.add_source(point, strength_cps, ONSET_S)
    assert count_unlisted(site, points) == 0


@pytest.mark.xfail(
    raises=AssertionError, reason="the sum of its pulses is only an `unverified` item"
)
def test_a_source_that_is_on_for_ten_seconds_of_each_minute_alarms():
    for seed in range(6):
        site = SyntheticSite(1400, seed)
        point = site.generator.uniform(100, 290, 2)
        for first_s in range(ONSET_S, site.end_s, 60):
            site.add_source(point, 5.0, first_s, first_s + 10)
        assert list_incidents(site.replay()[1])


@pytest.mark.xfail(
    raises=AssertionError, reason="a source among them alarms before the ring refutes it"
)
def test_five_adjacent_counters_that_step_up_by_15_percent_raise_no_alarm():
    for seed in range(12):
        site = SyntheticSite(400, seed)
        site.rates[ONSET_S:, find_nearest(site, (180, 200), 5)] *= 1.15
        assert list_incidents(site.replay()[1]) == []


@pytest.mark.xfail(reason="rising rain hides that its ring is quiet", raises=AssertionError)
def test_one_detector_that_steps_up_in_rising_rain_raises_no_alarm():
    site = SyntheticSite(300, 3430014)
    site.add_shower(ONSET_S - 100)
    site.rates[ONSET_S:, find_nearest(site, site.generator.uniform(70, 320, 2), 1)] *= 1.3
    assert list_incidents(site.replay()[1]) == []


@pytest.mark.xfail(reason="journal/bug-simultaneous-rises-missed.md", raises=AssertionError)
def test_four_known_sources_that_rise_together_by_30_percent_are_updated():
    assert_simultaneous_rises_are_published(9, 600, 0.3)
