"""A source is found, or `clear` is withheld, whatever hid its arrival."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.model.decision import Acceptance, Cause, Reason, Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.builders.verified_history import assert_never_clear
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    find_first_alarm,
    get_standing_decision,
    list_incidents,
)

POINT, ONSET_S = (195.0, 234.0), START_S + 300


def compute_shadow(site, point, fraction):
    return 1 - fraction * np.exp(-((site.points - point) ** 2).sum(axis=1) / (2 * 45**2))


@pytest.mark.parametrize("gap_s", [960, 7200])
def test_a_source_that_arrives_in_a_long_gap_is_found_after_it(gap_s):
    site = SyntheticSite(gap_s + 600)
    site.add_source(POINT, 3.5, ONSET_S + 100)
    counts = site.draw_counts()
    counts[ONSET_S : ONSET_S + gap_s] = NO_READING
    _, decisions = site.replay(counts)
    assert find_first_alarm(decisions).time_s < ONSET_S + gap_s + 180
    assert_never_clear(decisions, ONSET_S + 100)


@pytest.mark.parametrize("is_compact", [False, True])
def test_a_source_that_a_shower_hides_stays_unverified_after_a_restart(is_compact):
    site = SyntheticSite(2400, 1)
    site.add_shower(START_S + 200)
    site.add_source(POINT, 3.5, START_S + 280)
    counts, restart_s = site.draw_counts(), START_S + 1000
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:restart_s])
    decisions = monitor.advance(restart_s - 1)
    state = monitor.export_compact_state() if is_compact else monitor.export_state()
    restarted = RegionMonitor(site.layout, CONFIG, state)
    restarted.apply_decision(decisions[-1])
    restarted.add_counts(restarted.resume_s, counts[restarted.resume_s :])
    decisions += restarted.advance(site.end_s - 1)
    assert_never_clear(decisions, START_S + 280 + 90)


@pytest.mark.parametrize("late_s", [700, 6000])
def test_a_source_in_late_readings_is_reported_before_clear(late_s):
    site = SyntheticSite(late_s + 700)
    site.add_source(POINT, 20, ONSET_S + 60, ONSET_S + 160)
    counts, healed_s = site.draw_counts(), ONSET_S + late_s
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:ONSET_S])
    monitor.add_counts(ONSET_S + 600, counts[ONSET_S + 600 :])
    earlier = monitor.advance(healed_s)
    monitor.add_counts(ONSET_S, counts[ONSET_S : ONSET_S + 600])
    monitor, previous = RegionMonitor(site.layout, CONFIG, monitor.export_state()), earlier[-1]
    monitor.apply_decision(previous)
    decisions = monitor.advance(site.end_s - 1)
    alarm = find_first_alarm(decisions)
    assert alarm.reason is Reason.PAST_SOURCE
    assert math.dist((alarm.sources[0].x_m, alarm.sources[0].y_m), POINT) < 25
    assert Verdict.CLEAR not in {d.verdict for d in decisions[: decisions.index(alarm)]}
    assert len(list_incidents(decisions)) == 1
    assert decisions[-1].verdict is Verdict.CLEAR


def test_a_stack_withholds_clear_until_it_leaves_and_raises_no_alarm():
    site = SyntheticSite(4500)
    site.rates[ONSET_S : ONSET_S + 3000] *= compute_shadow(site, site.points[44], 0.25)
    _, decisions = site.replay()
    standing = get_standing_decision(decisions, ONSET_S + 2900)
    assert (standing.reason, standing.cause) == (Reason.UNVERIFIED, Cause.OBSTRUCTION)
    assert standing.excluded_strength_cps > CONFIG.target_strength_cps
    item = standing.unverified[0]
    assert math.dist((item.x_m, item.y_m), site.points[44]) < item.radius_m
    assert list_incidents(decisions) == []
    assert decisions[-1].verdict is Verdict.CLEAR


def test_an_accepted_source_is_background_until_another_arrives():
    site = SyntheticSite(2400)
    site.add_source(POINT, 5, ONSET_S)
    site.add_source((205, 240), 5, ONSET_S + 1500)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    (source,) = monitor.advance(ONSET_S + 300)[-1].sources
    acceptance = Acceptance(
        key=7, x_m=source.x_m, y_m=source.y_m, radius_m=25, time_s=ONSET_S + 300
    )
    logged = monitor.accept_background(acceptance)
    assert (logged.acceptance, logged.sources) == (acceptance, ())
    assert monitor.accept_background(acceptance) is None
    quiet = monitor.advance(ONSET_S + 1499)
    assert list_incidents(quiet) == []
    assert quiet[-1].verdict is Verdict.CLEAR

    revoked = RegionMonitor(site.layout, CONFIG, monitor.export_state())
    revoked.apply_decision(quiet[-1])
    revocation = revoked.accept_background(replace(acceptance, is_revoked=True))
    assert revocation.verdict is Verdict.ALARM
    assert [item.incident for item in revocation.sources] == [source.incident]

    (further,) = monitor.advance(site.end_s - 1)[-1].sources
    assert further.incident != source.incident


def test_a_source_that_follows_another_is_a_new_incident():
    site = SyntheticSite(900)
    site.add_source((120, 200), 4, ONSET_S, ONSET_S + 300)
    site.add_source((225, 200), 4, ONSET_S + 295)
    _, decisions = site.replay()
    (second,) = decisions[-1].sources
    assert second.incident != find_first_alarm(decisions).sources[0].incident
    assert math.dist((second.x_m, second.y_m), (225, 200)) < 25


def test_a_target_that_no_cell_can_reach_is_never_clear_and_hides_no_source():
    site = SyntheticSite(600)
    site.add_source(POINT, 10, ONSET_S)
    _, decisions = site.replay(config=replace(CONFIG, target_strength_cps=0.03))
    assert Verdict.CLEAR not in {decision.verdict for decision in decisions}
    assert decisions[-1].verdict is Verdict.ALARM


def test_every_undecided_has_a_cause_and_rain_has_a_limit():
    site = SyntheticSite(1500)
    site.add_shower(START_S + 200, 0.5)
    _, decisions = site.replay()
    assert all((d.cause is not None) == (d.verdict is Verdict.UNDECIDED) for d in decisions)
    assert decisions[-1].cause is Cause.RAIN
    assert decisions[-1].excluded_strength_cps > CONFIG.target_strength_cps


def test_a_gap_of_decades_is_skipped():
    site = SyntheticSite(900)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(1_800_000_000, counts[START_S:])
    decisions = monitor.advance(1_800_000_899)
    assert list_incidents(decisions) == []
    assert monitor.time_s == 1_800_000_899
