"""A straight path is a hypothesis: it finds passing sources, and keeps each one incident."""

import math

import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.model.reading import NO_READING
from tests.engine.builders.motion import ONSET_S, add_journey, build_line
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    find_first_alarm,
    get_standing_decision,
    list_incidents,
)


@pytest.mark.parametrize("seed", range(4))
def test_a_parked_source_that_drives_off_and_parks_again_stays_one_incident(seed):
    site, points = SyntheticSite(700, seed), build_line(3 + 2 * seed)
    add_journey(site, [points[0]] * 200 + points + [points[-1]] * 500, 7)
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    (source,) = decisions[-1].sources
    assert not source.is_moving
    assert math.dist((source.x_m, source.y_m), points[-1]) < 20


def test_a_restart_keeps_the_course_of_a_moving_source():
    site, points = SyntheticSite(160), build_line(6)
    end_s = add_journey(site, points, 8)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S : ONSET_S + 26])
    decisions = monitor.advance(ONSET_S + 25)
    restarted = RegionMonitor(site.layout, CONFIG, monitor.export_state())
    restarted.apply_decision(decisions[-1])
    restarted.add_counts(START_S, counts[START_S:])
    decisions += restarted.advance(end_s - 1)
    assert len(list_incidents(decisions)) == 1
    (source,) = decisions[-1].sources
    assert math.dist((source.x_m, source.y_m), points[source.last_s - ONSET_S]) < 30
    assert source.last_s > end_s - 15


@pytest.mark.parametrize("seed", range(4))
def test_a_source_that_appears_as_another_leaves_is_not_its_move(seed):
    site, change_s = SyntheticSite(500, seed), ONSET_S + 250
    site.add_source((120, 200), 12, ONSET_S, change_s)
    site.add_source((240, 200), 8, change_s + 4 * seed)
    _, decisions = site.replay()
    assert decisions[-1].sources[0].incident != find_first_alarm(decisions).sources[0].incident


def test_a_gap_in_the_readings_does_not_end_a_moving_source():
    site, points = SyntheticSite(400), build_line(4)[:40]
    gap_s = add_journey(site, points, 20)
    site.add_source(points[-1], 20, gap_s)
    counts = site.draw_counts()
    counts[gap_s : gap_s + 150] = NO_READING
    _, decisions = site.replay(counts)
    assert len(list_incidents(decisions)) == 1
    assert all(decision.sources for decision in decisions if decision.time_s >= gap_s)


@pytest.mark.parametrize(
    ("seed", "speed_m_s", "strength_cps"), [(20, 4, 4), (21, 0.9, 4), (28, 1.5, 4)]
)
def test_a_source_that_is_found_as_standing_is_followed_as_it_drifts(seed, speed_m_s, strength_cps):
    site, points = SyntheticSite(330, seed), build_line(speed_m_s, y_m=150 + 7 * (seed % 13))[:200]
    end_s = add_journey(site, points, strength_cps)
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    for time_s in range(find_first_alarm(decisions).time_s, end_s):
        for source in get_standing_decision(decisions, time_s).sources:
            assert math.dist((source.x_m, source.y_m), points[time_s - ONSET_S]) < 70
