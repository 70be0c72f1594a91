"""The monitor as a replica uses it: readings in any order, restarts, failover and gaps."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor, calibrate_region
from gammamesh.model.decision import Reason, Verdict
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    find_first_alarm,
    list_incidents,
)

POINT, ONSET_S = (180.0, 200.0), START_S + 300


@pytest.fixture(scope="module")
def site():
    site = SyntheticSite(1500)
    site.add_source(POINT, 3.5, ONSET_S)
    return site


@pytest.fixture(scope="module")
def counts(site):
    return site.draw_counts()


def test_delayed_and_duplicated_readings_give_the_alarm_of_a_replay(site, counts):
    monitor, decisions = site.create_monitor(counts), []
    delays_s = np.random.default_rng(0).choice(4, counts.shape, p=[0.9, 0.05, 0.03, 0.02])
    delays_s[:START_S] = -START_S
    arrivals_s = delays_s + np.arange(len(counts))[:, None]
    arrivals_s[:START_S] = -1
    for time_s in range(START_S, ONSET_S + 100):
        times_s, slots = np.nonzero((arrivals_s == time_s) | (arrivals_s == time_s - 2))
        monitor.add_readings(slots, times_s, counts[times_s, slots].astype(np.int64))
        decisions += monitor.advance(time_s)
    expected = find_first_alarm(site.replay(counts)[1])
    assert abs(find_first_alarm(decisions).time_s - expected.time_s) <= 3
    assert len(list_incidents(decisions)) == 1


@pytest.mark.parametrize("restart_s", [ONSET_S + 8, ONSET_S + 900])
def test_a_restart_neither_loses_nor_duplicates_a_source(site, counts, restart_s):
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:restart_s])
    decisions = monitor.advance(restart_s - 1)
    restarted = RegionMonitor(site.layout, CONFIG, monitor.export_state())
    restarted.apply_decision(decisions[-1])
    restarted.add_counts(restarted.resume_s, counts[restarted.resume_s :])
    restarted.advance_as_follower(restart_s - 1)
    decisions += restarted.advance(site.end_s - 1)
    assert [decision.sequence for decision in decisions] == list(range(1, len(decisions) + 1))
    assert len(list_incidents(decisions)) == 1
    assert decisions[-1].verdict is Verdict.ALARM


def test_a_follower_alarms_at_once_on_what_the_old_leader_did_not_publish(site, counts):
    follower = site.create_monitor(counts)
    follower.add_counts(START_S, counts[START_S:])
    for time_s in range(START_S, ONSET_S + 101, 10):
        follower.advance_as_follower(time_s)
    assert follower.advance(ONSET_S + 101)[-1].verdict is Verdict.ALARM


@pytest.mark.parametrize("gap_s", [100, 600, 20_000])
def test_an_alarm_stands_through_a_gap(site, counts, gap_s):
    monitor, end_s = site.create_monitor(counts), ONSET_S + 200
    monitor.add_counts(START_S, counts[START_S:end_s])
    decisions = monitor.advance(end_s - 1)
    gap = monitor.declare_gap(end_s, end_s + gap_s - 1)
    assert (gap.verdict, gap.reason) == (Verdict.ALARM, Reason.EVIDENCE_GAP)
    monitor.add_counts(end_s + gap_s, counts[end_s : end_s + 600])
    decisions += [gap, *monitor.advance(end_s + gap_s + 599)]
    assert len(list_incidents(decisions)) == 1
    assert decisions[-1].verdict is Verdict.ALARM


def test_a_source_that_arrives_during_a_gap_is_found(site, counts):
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S : ONSET_S - 50])
    monitor.advance(ONSET_S - 51)
    monitor.add_counts(ONSET_S + 250, counts[ONSET_S + 250 :])
    decisions = monitor.advance(ONSET_S + 500)
    assert Verdict.CLEAR not in {d.verdict for d in decisions if d.time_s > ONSET_S}
    assert decisions[-1].verdict is Verdict.ALARM


def test_slots_that_a_plan_revision_added_calibrate_themselves(site, counts):
    earlier_layout = replace(site.layout, detectors=site.layout.detectors[:90])
    state = calibrate_region(earlier_layout, CONFIG, counts[:300, :90])
    monitor = RegionMonitor(site.layout, CONFIG, state)
    monitor.add_counts(300, counts[300:ONSET_S])
    decisions = monitor.advance(ONSET_S - 1)
    assert list_incidents(decisions) == []
    assert decisions[-1].verdict is Verdict.CLEAR
    assert len(monitor.export_compact_state()) < 2000
