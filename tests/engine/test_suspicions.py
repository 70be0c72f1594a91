"""A suspicion lasts until the counts exclude a source, explain it, or raise the alarm."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.model.decision import Acceptance, Cause, Reason, Verdict
from tests.engine.builders.suspicions import (
    ONSET_S,
    POINT,
    build_site_with_lone_detector,
    list_reasons,
)
from tests.engine.builders.walls import assert_located_and_never_clear
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, list_incidents


def find_first_suspicion(decisions):
    return next(decision for decision in decisions if decision.reason is Reason.SUSPECT)


@pytest.mark.parametrize("seed", [1, 2, 4, 8, 11, 22])
def test_a_suspected_source_is_not_clear_before_its_alarm(seed):
    site = SyntheticSite(700, seed)
    site.add_source(POINT, 3.5, ONSET_S)
    _, decisions = site.replay()
    assert Reason.SOURCE_EXCLUDED not in list_reasons(decisions)
    assert decisions[-1].verdict is Verdict.ALARM


@pytest.mark.parametrize("successor", ["full state", "compact state", "log alone"])
def test_a_suspicion_outlasts_a_restart_and_a_leader_change(successor):
    site = SyntheticSite(900)
    site.add_source(POINT, 3.5, ONSET_S)
    counts = site.draw_counts()
    suspect = find_first_suspicion(site.replay(counts)[1])
    source_free = SyntheticSite(900).draw_counts()
    counts[suspect.time_s + 1 :] = source_free[suspect.time_s + 1 :]
    if successor == "log alone":
        counts = source_free
        monitor = site.create_monitor(counts)
    else:
        leader = site.create_monitor(counts)
        leader.add_counts(START_S, counts[START_S : suspect.time_s + 1])
        leader.advance(suspect.time_s)
        is_full = successor == "full state"
        state = leader.export_state() if is_full else leader.export_compact_state()
        monitor = RegionMonitor(site.layout, CONFIG, state)
    monitor.add_counts(monitor.resume_s, counts[monitor.resume_s :])
    monitor.advance_as_follower(suspect.time_s)
    monitor.apply_decision(suspect)
    decisions = monitor.advance(site.end_s - 1)
    cleared = next(decision for decision in decisions if decision.verdict is Verdict.CLEAR)
    assert suspect.time_s + 60 <= cleared.time_s < suspect.time_s + 300
    assert {d.reason for d in decisions if d.time_s < cleared.time_s} <= {Reason.SUSPECT}


def test_a_faint_source_is_one_suspicion_until_its_alarm():
    """A source just strong enough to be suspected crosses that threshold again and again."""
    for seed in (2, 12, 16, 22, 29):
        site = SyntheticSite(700, seed)
        site.add_source(POINT, 2.5, ONSET_S)
        _, decisions = site.replay()
        reasons = list_reasons(decisions)
        assert set(reasons[: reasons.index(Reason.THRESHOLD_CROSSED)]) == {Reason.SUSPECT}
        causes = [decision.cause for decision in decisions if decision.suspect_m]
        assert len(causes) == len(set(causes))


def test_the_neighbors_of_a_quarantined_detector_end_its_suspicion():
    site = SyntheticSite(900)
    site.rates[ONSET_S:, 44] += 20
    monitor, decisions = site.replay()
    suspect = find_first_suspicion(decisions)
    assert math.dist(suspect.suspect_m, site.points[44]) < 30
    assert (monitor.get_health().quarantined_slots, list_incidents(decisions)) == ((44,), [])
    assert (decisions[-1].reason, decisions[-1].suspect_m) == (Reason.UNVERIFIED, None)


@pytest.mark.parametrize("step_cps", [20, 100])
def test_the_circle_of_a_high_detector_lasts_until_it_is_accepted(step_cps):
    """A source of 2 or 10 cps in a garage has the same counts."""
    site = SyntheticSite(1100)
    site.rates[ONSET_S:, 44] += step_cps
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    decisions = monitor.advance(START_S + 899)
    suspect = find_first_suspicion(decisions)
    assert math.dist(suspect.suspect_m, site.points[44]) < 30
    assert (monitor.get_health().quarantined_slots, list_incidents(decisions)) == ((44,), [])
    assert_located_and_never_clear(decisions, site.points[44], suspect.time_s)
    (item,) = decisions[-1].unverified
    monitor.accept_background(
        Acceptance(key=1, x_m=item.x_m, y_m=item.y_m, radius_m=item.radius_m, time_s=monitor.time_s)
    )
    assert monitor.advance(site.end_s - 1)[-1].verdict is Verdict.CLEAR


@pytest.mark.parametrize("seed", range(3))
def test_a_suspected_source_in_a_blind_cell_is_not_cleared_as_a_disturbance(seed):
    site, point = build_site_with_lone_detector(seed)
    site.add_source(point, 3.5, ONSET_S)
    assert Reason.SOURCE_EXCLUDED not in list_reasons(site.replay()[1])


def test_a_new_leader_keeps_the_suspicion_of_the_log_that_it_had_excluded_as_a_follower():
    site = SyntheticSite(1200)
    _, (*_, clear) = site.replay(counts := site.draw_counts())
    suspect = replace(
        clear,
        sequence=clear.sequence + 1,
        time_s=ONSET_S,
        verdict=Verdict.UNDECIDED,
        reason=Reason.SUSPECT,
        cause=Cause.POSSIBLE_SOURCE,
        suspect_m=POINT,
    )
    monitor, takeover_s = site.create_monitor(counts), ONSET_S + 520
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance_as_follower(ONSET_S)
    monitor.apply_decision(suspect)
    monitor.advance_as_follower(takeover_s)
    assert monitor.advance(takeover_s + 10) == []
    assert monitor.advance(site.end_s - 1)[-1].verdict is Verdict.CLEAR


def test_a_suspicion_beside_a_source_ends_after_that_source_has_left():
    site, end_s = SyntheticSite(1500), ONSET_S + 120
    site.add_source(POINT, 30, ONSET_S, end_s)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    alarm = monitor.advance(ONSET_S + 30)[-1]
    monitor.apply_decision(replace(alarm, suspect_m=(POINT[0] + 10, POINT[1])))
    last = monitor.advance(site.end_s - 1)[-1]
    assert last.verdict is Verdict.CLEAR
    assert last.time_s < end_s + 700
