"""A straight path is a hypothesis: it finds passing sources, and keeps each one incident."""

import math

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.engine.motion import fit_separable_excess
from gammamesh.engine.source_meter import SourceMeter
from gammamesh.model.decision import Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    find_first_alarm,
    get_standing_decision,
    list_incidents,
)

ONSET_S = START_S + 70


def add_journey(site, points, strength_cps, first_s=ONSET_S):
    """The source is at `points[i]` in the second `first_s + i`."""
    for time_s, point in enumerate(points, first_s):
        site.add_source(point, strength_cps, time_s, time_s + 1)
    return first_s + len(points)


def build_turn(speed_m_s):
    return [(60 + min(d, 250), 60 + max(d - 250, 0)) for d in np.arange(0, 500, speed_m_s)]


def build_line(speed_m_s, y_m=190):
    return [(x_m, y_m) for x_m in np.arange(40, 350, speed_m_s)]


@pytest.mark.parametrize(("strength_cps", "speed_m_s"), [(7, 2), (20, 8), (2000, 8)])
def test_a_source_is_followed_through_a_turn_and_its_end_is_noticed(strength_cps, speed_m_s):
    site, points = SyntheticSite(420), build_turn(speed_m_s)
    end_s = add_journey(site, points, strength_cps)
    counts = site.draw_counts()
    monitor, decisions, errors_m = site.create_monitor(counts), [], []
    monitor.add_counts(START_S, counts[START_S:])
    for time_s in range(START_S, end_s + 30):
        decisions += monitor.advance(time_s)
        courses = [track.course for track in monitor._state.tracks if track.course]
        if courses and time_s < end_s:
            errors_m.append(math.dist(courses[0].get_point(time_s), points[time_s - ONSET_S]))
    assert len(errors_m) > 0.8 * len(points)
    assert np.median(errors_m) < 12
    assert errors_m[-1] < 30
    assert not any(track.course for track in monitor._state.tracks)
    decisions += monitor.advance(site.end_s - 1)
    assert len(list_incidents(decisions)) == 1
    assert decisions[-1].verdict is not Verdict.ALARM


@pytest.mark.parametrize("seed", range(6))
def test_a_passing_source_alarms_in_seconds_and_gets_no_detector_quarantined(seed):
    site = SyntheticSite(300, seed)
    add_journey(site, build_line(10, y_m=100 + 33 * seed), 12)
    monitor, decisions = site.replay()
    assert find_first_alarm(decisions).time_s <= ONSET_S + 12
    assert len(list_incidents(decisions)) == 1
    assert not monitor._state.quarantines
    assert 7 < [s for d in decisions for s in d.sources][-1].velocity_m_s[0] < 13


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


def test_the_separable_excess_explains_bursts_but_not_a_passage():
    generator = np.random.default_rng(0)
    noise = generator.standard_normal((32, 48))
    bursts = np.outer(np.isin(np.arange(32), [5, 6, 20]), 6.0 * (np.arange(48) < 4))
    passage = np.zeros((32, 48))
    passage[np.arange(12), np.arange(12)] = 6
    assert fit_separable_excess(noise + bursts) > 0.8 * (bursts**2).sum() / 2
    assert fit_separable_excess(noise + passage) < 0.25 * (passage**2).sum() / 2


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


def test_a_strong_fit_corrects_a_course_that_only_its_fringe_sustains():
    site, point = SyntheticSite(200), (200.0, 190.0)
    site.add_source(point, 1100, ONSET_S)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(ONSET_S + 1)
    (track,) = monitor._state.tracks
    track.estimate = track.estimate._replace(point=(135.0, 215.0), strength_cps=8, radius_m=5)
    monitor._review._reviewer._tracker.start_motion(track, (0.0, 0.0))
    (source,) = monitor.advance(ONSET_S + 12)[-1].sources
    assert math.dist((source.x_m, source.y_m), point) < 15
    assert source.strength_cps == pytest.approx(1100, rel=0.4)


def test_a_course_replaces_an_estimate_that_no_fit_can_renew(monkeypatch):
    site, points = SyntheticSite(200), build_line(4)
    add_journey(site, points, 300)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(ONSET_S + 20)
    monkeypatch.setattr(SourceMeter, "locate_source", lambda *_: None)
    monitor.advance(ONSET_S + 60)
    (track,) = monitor._state.tracks
    assert math.dist(track.estimate.point, points[60]) < 50
