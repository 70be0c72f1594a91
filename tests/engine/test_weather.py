"""The rain field across gaps and beside sources, and what the detectors learn from it."""

import numpy as np
import pytest

from gammamesh.model.reading import NO_READING
from tests.engine.builders.weather import POINT, add_uniform_shower
from tests.engine.synthetic import (
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    list_incidents,
)


@pytest.mark.parametrize("seed", range(3))
def test_a_source_keeps_its_strength_when_rain_rises_in_a_gap(seed):
    site = SyntheticSite(1500, seed)
    site.add_source(POINT, 4.0, START_S + 60)
    add_uniform_shower(site, START_S + 240, site.generator.lognormal(0, 0.18, 100))
    counts = site.draw_counts()
    counts[START_S + 200 : START_S + 620] = NO_READING
    _, decisions = site.replay(counts)
    later = decisions[decisions.index(find_first_alarm(decisions)) :]
    assert len(list_incidents(decisions)) == 1
    assert all(decision.sources for decision in later)
    assert max(decision.sources[0].strength_cps for decision in later) < 8


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("point", [(78.0, 39.0), (92.0, 39.0)])
def test_a_source_that_arrives_in_a_gap_of_a_small_site_is_not_taken_for_rain(seed, point):
    site = SyntheticSite(400, seed, build_layout(3, seed=seed))
    site.add_source(point, 30.0, START_S + 205)
    counts = site.draw_counts()
    counts[START_S + 200 : START_S + 250] = NO_READING
    assert len(list_incidents(site.replay(counts)[1])) == 1


@pytest.mark.parametrize("seed", range(4))
def test_the_side_of_a_shower_raises_no_alarm(seed):
    site = SyntheticSite(2400, seed)
    ages_s = np.arange(site.end_s)[:, None] - START_S - 200
    exposure = np.clip((site.points.sum(axis=1) - 620) / 150, 0, 1)
    responses = exposure * site.generator.lognormal(0, 0.2, 100)
    site.rates += site.background_cps * 0.4 * np.clip(ages_s / 240, 0, 1) * responses
    assert not list_incidents(site.replay()[1])


def test_sources_that_arrive_as_a_first_shower_rises_are_found_by_its_end():
    delays_s = []
    for seed in range(6):
        site, onset_s = SyntheticSite(14_400, seed), START_S + 300
        add_uniform_shower(site, onset_s - 60, site.generator.lognormal(0, 0.2, 100), 0.5)
        site.add_source(site.generator.uniform(100, 290, 2), 3.0, onset_s)
        counts = site.draw_counts()
        monitor = site.create_monitor(counts)
        monitor.add_counts(START_S, counts[START_S:])
        times_s = range(onset_s + 90, site.end_s, 300)
        delays_s.append(next(s for s in times_s if list_incidents(monitor.advance(s))) - onset_s)
        assert monitor.get_health().quarantined_slots == ()
    assert max(delays_s) > 900, "no trial needed the rain to decay"
