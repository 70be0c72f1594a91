"""What the counts cannot exclude has a position in the decision, under any verdict."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Verdict
from tests.engine.builders.suspicions import ONSET_S, build_site_with_lone_detector
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision

ALARM_POINT = 300.0, 300.0


def replay_until(site, last_s):
    monitor = site.create_monitor(counts := site.draw_counts())
    monitor.add_counts(START_S, counts[START_S:])
    return monitor.advance(last_s)


def list_circles(decision, point):
    return [i for i in decision.unverified if math.dist((i.x_m, i.y_m), point) <= i.radius_m]


@pytest.mark.parametrize("seed", range(3))
def test_a_suspicion_is_located_beside_an_alarm(seed):
    """Only one detector sees the second source, so it cannot alarm."""
    site, point = build_site_with_lone_detector(seed)
    site.add_source(ALARM_POINT, 10.0, START_S + 100)
    site.add_source(point, 5.0, ONSET_S)
    decisions = replay_until(site, ONSET_S + 700)
    later = [decision for decision in decisions if decision.time_s >= ONSET_S]
    assert {decision.verdict for decision in later} == {Verdict.ALARM}
    early = get_standing_decision(decisions, ONSET_S + 120)
    assert list_circles(early, point) or math.dist(early.suspect_m, point) < 60
    assert len(list_circles(decisions[-1], point)) == 1
    assert len(later) <= 6


@pytest.mark.parametrize("seed", range(3))
def test_each_of_two_suspicions_is_located(seed):
    site, point = build_site_with_lone_detector(seed)
    *others, last = site.layout.detectors
    specs = *others, replace(last, x_m=480.0, y_m=195.0)
    layout = replace(site.layout, detectors=specs, bounds_m=(-130.0, 0.0, 520.0, 390.0))
    site, points = SyntheticSite(1000, seed, layout), (point, (480.0, 222.0))
    site.add_source(points[0], 6.0, ONSET_S)
    site.add_source(points[1], 6.0, ONSET_S + 200)
    decision = replay_until(site, ONSET_S + 500)[-1]
    for point in points:
        assert list_circles(decision, point) or math.dist(decision.suspect_m, point) < 60


@pytest.mark.parametrize("seed", range(3))
def test_a_lone_alarm_gets_no_circle_and_no_suspect(seed):
    site = SyntheticSite(900, seed)
    site.add_source(ALARM_POINT, 10.0, START_S + 100)
    alarms = [decision for decision in site.replay()[1] if decision.sources]
    assert alarms
    assert not any(decision.unverified or decision.suspect_m for decision in alarms)
