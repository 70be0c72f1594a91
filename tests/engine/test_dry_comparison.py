"""Sources that the rain field absorbs, and the rain that must not pass for them."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.model.reading import NO_READING
from tests.engine.builders.weather import add_uniform_shower
from tests.engine.synthetic import (
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    list_incidents,
)

GAP_END_S = START_S + 800


def build_small_site(seed):
    layout = replace(build_layout(3, seed=seed), budget_share=1.0)
    return SyntheticSite(1100, seed, layout)


def replay_with_gap(site):
    counts = site.draw_counts()
    counts[START_S + 100 : GAP_END_S] = NO_READING
    return site.replay(counts)[1]


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("point", [(78.0, 39.0), (39.0, 78.0)])
def test_a_source_that_lifts_a_whole_site_in_a_long_gap_alarms(seed, point):
    site = build_small_site(seed)
    site.add_source(point, 30.0, START_S + 400)
    decisions = replay_with_gap(site)
    assert len(list_incidents(decisions)) == 1
    assert find_first_alarm(decisions).time_s < GAP_END_S + 90
    (source,) = decisions[-1].sources
    assert math.dist((source.x_m, source.y_m), point) < 5
    assert source.strength_cps == pytest.approx(30, rel=0.25)


@pytest.mark.parametrize("seed", range(20))
def test_rain_that_rises_in_a_long_gap_of_a_small_site_raises_no_alarm(seed):
    site = build_small_site(seed)
    add_uniform_shower(site, START_S + 400, site.generator.lognormal(0, 0.25, 9))
    assert not list_incidents(replay_with_gap(site))


def build_first_shower(seed):
    site = SyntheticSite(15_000, seed)
    add_uniform_shower(site, START_S + 200, site.generator.lognormal(0, 0.2, 100), 0.5)
    return site


@pytest.mark.parametrize("seed", [3, 4])
def test_a_weak_source_from_a_first_shower_alarms_once_the_rain_has_decayed(seed):
    site = build_first_shower(seed)
    point = site.points[44] + (12, 9)
    site.add_source(point, 1.8, START_S + 300)
    monitor, decisions = site.replay()
    (source,) = decisions[-1].sources
    assert math.dist((source.x_m, source.y_m), point) < 15
    assert monitor.get_health().quarantined_slots == ()


def test_a_detector_that_steps_up_in_a_first_shower_is_quarantined_without_an_alarm():
    site = build_first_shower(0)
    site.rates[START_S + 300 :, 44] += 5
    monitor, decisions = site.replay()
    assert not list_incidents(decisions)
    assert monitor.get_health().quarantined_slots == (44,)


@pytest.mark.parametrize("seed", range(2))
def test_a_source_at_a_detector_in_rain_does_not_get_it_quarantined_as_low(seed):
    site = build_first_shower(seed)
    site.add_source(site.points[44] + (1, 0), 3.5, START_S + 340)
    monitor, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    assert monitor.get_health().quarantined_slots == ()
