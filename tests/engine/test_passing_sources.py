"""A source that passes a standing one neither displaces nor ends its incident."""

import math

import numpy as np
import pytest

from tests.engine.synthetic import (
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    restart_monitor,
)

OUTAGE_S, RESUMED_S = START_S + 170, START_S + 200


def build_site(seed, lead_s):
    """Return a site, and its standing source, which another passes `lead_s` before OUTAGE_S."""
    site = SyntheticSite(320, seed, build_layout(7, seed=seed))
    point = site.points[24] + (10, 8)
    site.add_source(point, 5.0, START_S + 20)
    for offset_s in range(-20, 20):
        time_s = OUTAGE_S - lead_s + offset_s
        site.add_source(np.add(point, (8 * offset_s, 8)), 35.0, time_s, time_s + 1)
    return site, point


def assert_incident_stands(decisions, point):
    alarm = find_first_alarm(decisions)
    for decision in decisions[decisions.index(alarm) :]:
        sources = [s for s in decision.sources if s.incident == alarm.sources[0].incident]
        assert [source.is_moving for source in sources] == [False]
        assert math.dist(point, (sources[0].x_m, sources[0].y_m)) < 25


def test_a_passing_source_does_not_take_a_standing_incident():
    site, point = build_site(1, 4)
    assert_incident_stands(site.replay()[1], point)


@pytest.mark.parametrize(("seed", "lead_s"), [(58, 8), (12, 3), (20, 5)])
def test_a_restart_just_after_a_moving_source_passed_keeps_the_standing_estimate(seed, lead_s):
    site, point = build_site(seed, lead_s)
    counts = site.draw_counts()
    leader, restarted = site.create_monitor(counts), site.create_monitor(counts)
    for monitor in (leader, restarted):
        monitor.add_counts(START_S, counts[START_S:OUTAGE_S])
    decisions = leader.advance(OUTAGE_S - 1)
    for decision in decisions:
        restarted.advance_as_follower(decision.time_s)
        restarted.apply_decision(decision)
    restarted.advance_as_follower(OUTAGE_S - 1)
    restarted.declare_gap(OUTAGE_S, RESUMED_S - 1)
    restarted.advance_as_follower(RESUMED_S - 1)
    for time_s in range(RESUMED_S, site.end_s):
        restarted.add_counts(time_s, counts[time_s : time_s + 1])
        if time_s == RESUMED_S + 3:
            restarted.add_counts(OUTAGE_S, counts[OUTAGE_S:RESUMED_S])
        decisions += restarted.advance(time_s)
    assert_incident_stands(decisions, point)


@pytest.mark.parametrize(("seed", "lead_s"), [(1, 4), (9, 3), (14, 1), (21, 2), (35, 1)])
def test_a_source_that_was_passing_when_an_outage_began_absorbs_no_standing_one(seed, lead_s):
    site, point = build_site(seed, lead_s)
    counts, resumed_s = site.draw_counts(), OUTAGE_S + 55
    monitor, decisions = restart_monitor(site, counts, OUTAGE_S)
    monitor.declare_gap(OUTAGE_S, resumed_s - 1)
    for time_s in range(resumed_s, site.end_s):
        monitor.add_counts(time_s, counts[time_s : time_s + 1])
        if time_s == resumed_s + 30:
            monitor.add_counts(OUTAGE_S, counts[OUTAGE_S:resumed_s])
        decisions += monitor.advance(time_s)
    assert_incident_stands(decisions, point)
    assert len(decisions[-1].sources) == 1


def test_a_moving_incident_is_updated_while_the_newest_second_has_no_readings():
    site, first_s = SyntheticSite(90), START_S + 10
    for time_s in range(first_s, site.end_s):
        site.add_source((30 + 4 * (time_s - first_s), 195), 2000.0, time_s, time_s + 1)
    counts = site.draw_counts()
    monitor, decisions = site.create_monitor(counts), []
    for time_s in range(START_S, site.end_s):
        monitor.add_counts(time_s, counts[time_s : time_s + 1])
        decisions += monitor.advance(time_s + 1)
        if time_s > first_s + 30:
            assert max(source.last_s for source in decisions[-1].sources) > time_s - 12


@pytest.mark.parametrize("seed", range(3))
def test_a_source_that_parks_beside_a_standing_one_and_leaves_ends_only_its_own_incident(seed):
    site, parked_s = SyntheticSite(600, seed, build_layout(7, seed=seed)), START_S + 200
    point = site.points[24] + (10, 8)
    site.add_source(point, 5.0, START_S + 20)
    for offset_s in range(-24, 0):
        time_s = parked_s + offset_s
        site.add_source(np.add(point, (5 * offset_s, 12)), 35.0, time_s, time_s + 1)
    site.add_source(np.add(point, (0, 12)), 35.0, parked_s, parked_s + 250)
    decisions = site.replay()[1]
    assert_incident_stands(decisions, point)
    assert len(decisions[-1].sources) == 1
