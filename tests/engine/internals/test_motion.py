"""A straight path is a hypothesis: it finds passing sources, and keeps each one incident."""

import math

import numpy as np
import pytest

from gammamesh.engine.detection.motion import fit_separable_excess
from gammamesh.engine.tracking.source_meter import SourceMeter
from gammamesh.model.decision import Verdict
from tests.engine.builders.motion import ONSET_S, add_journey, build_line
from tests.engine.synthetic import START_S, SyntheticSite, find_first_alarm, list_incidents


def build_turn(speed_m_s):
    return [(60 + min(d, 250), 60 + max(d - 250, 0)) for d in np.arange(0, 500, speed_m_s)]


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


def test_the_separable_excess_explains_bursts_but_not_a_passage():
    generator = np.random.default_rng(0)
    noise = generator.standard_normal((32, 48))
    bursts = np.outer(np.isin(np.arange(32), [5, 6, 20]), 6.0 * (np.arange(48) < 4))
    passage = np.zeros((32, 48))
    passage[np.arange(12), np.arange(12)] = 6
    assert fit_separable_excess(noise + bursts) > 0.8 * (bursts**2).sum() / 2
    assert fit_separable_excess(noise + passage) < 0.25 * (passage**2).sum() / 2


def test_a_strong_fit_corrects_a_course_that_only_its_fringe_sustains():
    site, point = SyntheticSite(200), (200.0, 190.0)
    site.add_source(point, 1100, ONSET_S)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(ONSET_S + 1)
    (track,) = monitor._state.tracks
    track.estimate = track.estimate._replace(point=(135.0, 215.0), strength_cps=8, radius_m=5)
    monitor._review.reviewer._tracker.start_motion(track, (0.0, 0.0))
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
