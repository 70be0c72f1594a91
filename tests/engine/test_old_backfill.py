"""A backfill is older than the tracks of the sources that alarmed during its outage."""

import math

import numpy as np
import pytest

from tests.engine.builders.backfill import add_passing_source
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, list_incidents

CUT_S, RECONNECTED_S = START_S + 50, START_S + 2700
POINTS = [(70, 70), (200, 70), (70, 200), (175, 175), (135, 120), (60, 135)]
CORNER = (250, 250)


def create_site(seed):
    return SyntheticSite(3000, seed, build_layout(7, seed=seed))


def replay_with_cut(site, center, cut_count):
    """Return the decisions before and after the backfill of the detectors nearest to `center`."""
    counts = site.draw_counts()
    slots = np.hypot(*(site.points - center).T).argsort()[:cut_count]
    added = counts.copy()
    added[CUT_S:RECONNECTED_S, slots] = -1

    def read_readings(first_s, last_s):
        rows, columns = np.nonzero(added[first_s : last_s + 1] >= 0)
        return columns, rows + first_s, added[rows + first_s, columns].astype(int)

    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, added[START_S:RECONNECTED_S])
    before, after = monitor.advance(RECONNECTED_S - 1), []
    for time_s in range(RECONNECTED_S, site.end_s):
        monitor.add_counts(time_s, counts[time_s : time_s + 1])
        times_s = np.arange(CUT_S, RECONNECTED_S)[48 * (time_s - RECONNECTED_S) :][:48]
        for slot in slots:
            added[times_s, slot] = counts[times_s, slot]
            monitor.add_readings(
                np.full(len(times_s), slot), times_s, counts[times_s, slot].astype(int)
            )
        monitor.restore_context(read_readings)
        after += monitor.advance(time_s)
    return before, after


@pytest.mark.parametrize("seed", range(2))
def test_a_distant_detectors_backfill_repeats_no_alarm(seed):
    site = create_site(seed)
    for index, point in enumerate(POINTS):
        site.add_source(point, 15.0, CUT_S + 50 + 100 * index, CUT_S + 110 + 100 * index)
    before, after = replay_with_cut(site, CORNER, 1)
    assert len(list_incidents(before)) == len(POINTS)
    assert not list_incidents(after)


def test_a_distant_detectors_backfill_repeats_no_alarm_of_a_passage():
    site = create_site(0)
    add_passing_source(site, (0, 70), (5, 0), 20.0, CUT_S + 100, 55)
    before, after = replay_with_cut(site, CORNER, 1)
    assert list_incidents(before)
    assert not list_incidents(after)


@pytest.mark.parametrize("strength_cps", [7.0, 15.0])
@pytest.mark.parametrize("seed", range(3))
def test_a_source_that_only_the_old_backfill_shows_alarms(seed, strength_cps):
    site, point = create_site(seed), (230, 230)
    site.add_source(point, strength_cps, CUT_S + 100, CUT_S + 160)
    site.add_source(POINTS[0], 15.0, CUT_S + 120, CUT_S + 300)
    before, after = replay_with_cut(site, point, 6)
    assert len(list_incidents(before)) == 1
    sources = [source for decision in after for source in decision.sources]
    assert any(math.dist(point, (source.x_m, source.y_m)) < 25 for source in sources)


def test_the_nearest_detectors_backfill_repeats_no_alarm():
    site = create_site(0)
    site.add_source(POINTS[0], 30.0, CUT_S + 50, CUT_S + 110)
    assert not list_incidents(replay_with_cut(site, POINTS[0], 1)[1])
