"""Rises whose time course is not a source's: a counter that settles, and the end of a drop."""

import numpy as np
import pytest

from gammamesh.model.reading import NO_READING
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import START_S, SyntheticSite, find_first_alarm, list_incidents

ONSET_S, OUTAGE_S = START_S + 200, 120


def replay_restart(site, slots):
    counts = site.draw_counts()
    counts[ONSET_S - OUTAGE_S : ONSET_S, slots] = NO_READING
    return site.replay(counts)[1]


@pytest.mark.parametrize(
    ("count", "settling_s", "ratios", "seed"),
    [
        (3, 40, (0.3, 1), 3430004),
        (6, 40, (0.5, 2), 3430001),
        (6, 40, (0.5, 2), 3430005),
        (4, 90, (0.2, 1), 3430000),
        (4, 90, (0.2, 1), 3430001),
    ],
)
def test_adjacent_counters_that_restart_high_raise_no_alarm(count, settling_s, ratios, seed):
    site = SyntheticSite(500, seed)
    slots = find_nearest(site, site.generator.uniform(70, 320, 2), count)
    decay = np.exp(-np.arange(site.end_s - ONSET_S)[:, None] / settling_s)
    site.rates[ONSET_S:, slots] *= 1 + site.generator.uniform(*ratios, count) * decay
    assert list_incidents(replay_restart(site, slots)) == []


@pytest.mark.parametrize(
    ("count", "strength_cps", "deadline_s"), [(4, 3.5, 180), (4, 20, 30), (100, 3.5, 90)]
)
def test_a_source_among_restarted_counters_alarms(count, strength_cps, deadline_s):
    site, point = SyntheticSite(400), (180, 200)
    site.add_source(point, strength_cps, ONSET_S - 1)
    decisions = replay_restart(site, find_nearest(site, point, count))
    assert find_first_alarm(decisions).time_s < ONSET_S + deadline_s


@pytest.mark.parametrize("seed", range(6))
def test_a_source_that_leaves_soon_after_its_counters_restart_alarms(seed):
    site, point = SyntheticSite(400, seed), (180, 200)
    site.add_source(point, 10.0, ONSET_S - 1, ONSET_S + 25)
    assert list_incidents(replay_restart(site, find_nearest(site, point, 9)))


def build_shaded_site(seed):
    """Return a site with a 25% shadow of 200 s that begins in rising rain, its center and end."""
    site = SyntheticSite(700, seed)
    slot = find_nearest(site, site.generator.uniform(70, 320, 2), 1)[0]
    point = site.points[slot] + site.generator.normal(0, 10, 2)
    site.add_shower(ONSET_S - 50, 0.4, 3000)
    first_s = ONSET_S + int(site.generator.integers(-30, 40))
    site.rates[first_s : first_s + 200] *= 1 - 0.25 / (
        1 + ((site.points - point) ** 2).sum(1) / 400
    )
    return site, point, first_s + 200


HIDDEN_DROP = pytest.mark.xfail(reason="the field absorbs the drop", raises=AssertionError)


@pytest.mark.parametrize(
    "seed",
    [
        3430002,
        3430004,
        3430005,
        3430006,
        5120005,
        5120006,
        pytest.param(3430015, marks=HIDDEN_DROP),
    ],
)
def test_an_obstruction_that_arrives_in_rising_rain_raises_no_alarm_as_it_leaves(seed):
    assert list_incidents(build_shaded_site(seed)[0].replay()[1]) == []


@pytest.mark.parametrize("seed", [3430002, 3430004])
def test_a_source_that_such_an_obstruction_leaves_behind_alarms(seed):
    site, point, end_s = build_shaded_site(seed)
    site.add_source(point, 7.0, end_s)
    assert end_s < find_first_alarm(site.replay()[1]).time_s < end_s + 180
