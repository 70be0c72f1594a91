"""Misreported seconds are named and masked before the statistics, and sources are not."""

import math
import zlib

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.model.decision import Verdict
from gammamesh.model.status import DetectorFault
from tests.engine.builders.cleaning_stage import CENTER, ONSET_S, score_in_steps
from tests.engine.misreporting import MISREPORTS, OVERLOADS, add_noise, find_nearest
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    list_incidents,
)

SPANS_S = {"calibration": (250, 550), "both": (700, ONSET_S), "after": (ONSET_S, ONSET_S + 250)}


def draw_misreported_counts(site, name, slots, span_s):
    counts, rows = site.draw_counts(), slice(*span_s)
    counts[rows, slots] = MISREPORTS[name][1](counts[rows, slots], 1, site.generator)
    return counts


@pytest.mark.parametrize("period", SPANS_S)
@pytest.mark.parametrize("name", [name for name in MISREPORTS if name != "moving_average"])
def test_a_gateway_that_misreports_is_named_and_raises_no_alarm(name, period):
    site = SyntheticSite(600, seed=zlib.crc32(f"{name} {period}".encode()))
    slots = find_nearest(site, CENTER, 5)
    counts = draw_misreported_counts(site, name, slots, SPANS_S[period])
    decisions, faults = score_in_steps(site, counts, 1 if period == "after" else 32)
    assert list_incidents(decisions) == []
    assert {slot for slot, fault in faults if fault is MISREPORTS[name][0]} == set(slots)
    assert {slot for slot, _ in faults} == set(slots)


@pytest.mark.parametrize("name", ["frozen", "zero_stalls", "last_minute", "running_total"])
def test_a_gateway_of_20_counters_raises_no_alarm_in_its_first_seconds(name):
    site = SyntheticSite(400)
    slots = find_nearest(site, CENTER, 20)
    counts = draw_misreported_counts(site, name, slots, (ONSET_S, site.end_s))
    assert list_incidents(score_in_steps(site, counts, 1)[0]) == []


@pytest.mark.parametrize("name", ["zeros", "frozen", "times_60", "running_total", "noisy"])
def test_a_source_among_dead_counters_is_not_cleared(name):
    site = SyntheticSite(900)
    site.add_source(CENTER, 4, ONSET_S + 100)
    slots = find_nearest(site, CENTER, 20)
    decisions = site.replay(draw_misreported_counts(site, name, slots, (ONSET_S, site.end_s)))[1]
    assert [d for d in decisions if d.time_s < ONSET_S][-1].verdict is Verdict.CLEAR
    assert [d for d in decisions if d.time_s < ONSET_S + 100][-1].verdict is Verdict.UNDECIDED
    assert all(d.verdict is not Verdict.CLEAR for d in decisions if d.time_s >= ONSET_S + 100)


@pytest.mark.parametrize("name", ["zeros", "frozen"])
def test_counters_that_resume_see_a_source_at_once(name):
    site = SyntheticSite(500)
    site.add_source(CENTER, 35, ONSET_S + 140)
    slots = find_nearest(site, CENTER, 40)
    counts = draw_misreported_counts(site, name, slots, (ONSET_S, ONSET_S + 140))
    monitor, decisions = site.replay(counts)
    assert find_first_alarm(decisions).time_s <= ONSET_S + 150
    assert monitor.get_health().quarantined_slots == ()


@pytest.mark.parametrize("factor", [0.2, 0.7, 3])
def test_a_step_within_the_calibration_is_not_learned(factor):
    site = SyntheticSite(600)
    slots = find_nearest(site, CENTER, 4)
    site.rates[250:600, slots] *= factor
    monitor = site.create_monitor(counts := site.draw_counts())
    expected_fault = {0.2: DetectorFault.LOW, 3: DetectorFault.HIGH}.get(factor)
    assert dict(monitor.get_health().detector_faults) == (
        dict.fromkeys(slots, expected_fault) if expected_fault else {}
    )
    decisions = site.replay(counts)[1]
    assert {decision.verdict for decision in decisions[1:]} == {Verdict.CLEAR}


@pytest.mark.parametrize("count", [9, 20, 100])
@pytest.mark.parametrize(
    "distort",
    [lambda c: 0 * c + 255, lambda c: 0 * c + 65_535, 2, 100],
    ids=["255", "65535", "x2", "x100"],
)
def test_many_detectors_that_double_or_saturate_together_alarm(distort, count):
    site = SyntheticSite(300)
    slots = find_nearest(site, CENTER, count)
    site.rates[ONSET_S:, slots] *= 1 if callable(distort) else distort
    counts = site.draw_counts()
    if callable(distort):
        counts[ONSET_S:, slots] = distort(counts[ONSET_S:, slots])
    assert ONSET_S <= find_first_alarm(site.replay(counts)[1]).time_s <= ONSET_S + 30


@pytest.mark.parametrize("count", [9, 20, 40])
def test_many_doubled_detectors_are_not_quarantined_as_a_group_before_they_alarm(count):
    for seed in range(4):
        site = SyntheticSite(ONSET_S + 30 - START_S, seed)
        site.rates[ONSET_S:, find_nearest(site, CENTER, count)] *= 2
        assert any(decision.sources for decision in site.replay()[1]), f"seed {seed}"


def test_detectors_that_saturate_together_alarm_when_scored_second_by_second():
    site = SyntheticSite(ONSET_S + 30 - START_S)
    counts, decisions = site.draw_counts(), []
    counts[ONSET_S:, find_nearest(site, CENTER, 9)] = 65_535
    monitor = site.create_monitor(counts)
    for time_s in range(START_S, site.end_s):
        monitor.add_counts(time_s, counts[time_s : time_s + 1])
        decisions += monitor.advance(time_s)
    assert decisions[-1].sources


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize("name", OVERLOADS)
def test_a_source_that_overloads_its_counters_is_one_incident_at_its_position(name, seed):
    site = SyntheticSite(330, seed=seed, layout=build_layout(12, seed=seed))
    point = site.generator.uniform(150, 320, 2)
    offsets_m = np.hypot(np.linalg.norm(site.points - point, axis=1), 3)
    site.rates[ONSET_S:] += 70_000 * (25 / offsets_m) ** 2 * np.exp((25 - offsets_m) / 200)
    monitor, decisions = site.replay(OVERLOADS[name](site.rates, site.generator).astype(np.int32))
    assert len(list_incidents(decisions)) == 1
    assert find_first_alarm(decisions).time_s <= ONSET_S + 10
    for source in (*find_first_alarm(decisions).sources, *decisions[-1].sources):
        assert math.dist((source.x_m, source.y_m), point) < 25
    faults = dict(monitor.get_health().detector_faults)
    assert faults[offsets_m.argmin()] is DetectorFault.OVERLOADED
    assert set(faults.values()) == {DetectorFault.OVERLOADED}


def test_an_alarm_on_a_site_that_is_wholly_saturated_ends_with_its_source():
    site = SyntheticSite(900, layout=build_layout(4))
    counts = site.draw_counts()
    counts[ONSET_S : ONSET_S + 200] = 4095
    monitor, decisions = site.replay(counts)
    assert [d for d in decisions if d.time_s < ONSET_S + 200][-1].verdict is Verdict.ALARM
    assert decisions[-1].verdict is not Verdict.ALARM
    assert monitor.get_health().quarantined_slots == ()


def test_a_checkpoint_keeps_the_faults_and_the_progress_of_a_recovery():
    site = SyntheticSite(700)
    counts = draw_misreported_counts(site, "times_60", [22], (ONSET_S, ONSET_S + 100))
    counts[ONSET_S, 55], counts[ONSET_S:, 77] = 32_000, 31
    leader = site.create_monitor(counts)
    leader.add_counts(START_S, counts[START_S : ONSET_S + 190])
    leader.advance(ONSET_S + 189)
    follower = RegionMonitor(site.layout, CONFIG, leader.export_state())
    quarantined = []
    for time_s in range(ONSET_S + 190, site.end_s - 16, 16):
        for monitor, score in ((leader, leader.advance), (follower, follower.advance_as_follower)):
            monitor.add_counts(time_s, counts[time_s : time_s + 16])
            score(time_s + 15)
        assert follower.get_health().detector_faults == leader.get_health().detector_faults
        assert follower.get_health().quarantined_slots == leader.get_health().quarantined_slots
        quarantined.append(leader.get_health().quarantined_slots)
    assert (quarantined[0], quarantined[-1]) == ((22, 77), (77,))
    assert dict(follower.get_health().detector_faults)[55] is DetectorFault.CORRUPT_READINGS


def test_counters_with_three_times_the_dispersion_are_named():
    site = SyntheticSite(700, seed=1)
    counts, slots = site.draw_counts(), find_nearest(site, CENTER, 5)
    counts[ONSET_S:, slots] = add_noise(counts[ONSET_S:, slots], site.generator, 3)
    decisions, faults = score_in_steps(site, counts, 32)
    assert list_incidents(decisions) == []
    assert {slot for slot, fault in faults if fault is DetectorFault.NOISY} == set(slots)


@pytest.mark.parametrize("seed", [1, 2])
def test_most_counters_with_three_times_the_dispersion_are_named_in_4_minutes(seed):
    site = SyntheticSite(450, seed=seed)
    counts, slots = site.draw_counts(), find_nearest(site, CENTER, 20)
    counts[ONSET_S:, slots] = add_noise(counts[ONSET_S:, slots], site.generator, 3)
    monitor, decisions = site.replay(counts)
    health = monitor.get_health()
    assert list_incidents(decisions) == []
    assert set(health.quarantined_slots) <= set(slots)
    noisy = [slot for slot, fault in health.detector_faults if fault is DetectorFault.NOISY]
    assert len(noisy) >= 0.75 * len(slots)


@pytest.mark.parametrize("seed", [*range(8), 12])
def test_a_source_that_wraps_every_counter_alarms(seed):
    site = SyntheticSite(330, seed=seed)
    site.add_source(CENTER, 70_000, ONSET_S)
    _, decisions = site.replay(site.draw_counts() % 256)
    assert find_first_alarm(decisions).time_s <= ONSET_S + 30
    for source in (source for decision in decisions for source in decision.sources):
        assert math.dist((source.x_m, source.y_m), CENTER) < source.radius_m


@pytest.mark.parametrize("seed", [4, 8, 11, 12])
def test_a_source_that_wraps_every_counter_is_reported_as_standing(seed):
    site = SyntheticSite(330, seed=seed)
    site.add_source(CENTER, 70_000, ONSET_S)
    _, decisions = site.replay(site.draw_counts() % 256)
    assert {source.is_moving for decision in decisions for source in decision.sources} == {False}


@pytest.mark.parametrize(("seed", "strength_cps"), [(3_360_019, 300), (3_360_067, 20)])
def test_chance_rises_beside_a_standing_source_are_no_running_total(seed, strength_cps):
    site = SyntheticSite(3600, seed=seed)
    site.add_source(site.generator.uniform(60, 330, 2), strength_cps, 1200, 4000)
    counts = site.draw_counts()
    counts[site.generator.random(counts.shape) < 0.05] = -1
    assert score_in_steps(site, counts, 256)[1] == set()
