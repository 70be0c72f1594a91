"""Misreported seconds are named and masked before the statistics, and sources are not."""

import math
import zlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from gammamesh.engine import Geometry, RegionMonitor
from gammamesh.engine.counters.codes import mask_faults
from gammamesh.engine.counters.stage import find_faults
from gammamesh.engine.fit import Locator, Measurement
from gammamesh.model.decision import Verdict
from gammamesh.model.reading import MAX_COUNT
from gammamesh.model.status import DetectorFault
from tests.engine.misreporting import MISREPORTS, OVERLOADS, add_noise, find_nearest
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    list_incidents,
)

ONSET_S = START_S + 210
CENTER = (180, 200)
SPANS_S = {"calibration": (250, 550), "both": (700, ONSET_S), "after": (ONSET_S, ONSET_S + 250)}


def score_in_steps(site, counts, step_s):
    """Return the decisions and all (slot, fault) that the health listed."""
    monitor, decisions, faults = site.create_monitor(counts), [], set()
    for first_s in range(START_S, site.end_s, step_s):
        monitor.add_counts(first_s, counts[first_s : first_s + step_s])
        decisions += monitor.advance(min(first_s + step_s, site.end_s) - 1)
        if (first_s - START_S) % 32 == 0:
            faults.update(monitor.get_health().detector_faults)
    return decisions, faults


def draw_misreported_counts(site, name, slots, span_s):
    counts, rows = site.draw_counts(), slice(*span_s)
    counts[rows, slots] = MISREPORTS[name][1](counts[rows, slots], 1, site.generator)
    return counts


def mask_counts(site, counts, interval_s=1):
    positions = Geometry(site.layout, CONFIG).positions
    levels, known_codes = interval_s * site.background_cps, np.zeros(len(positions), np.uint8)
    return mask_faults(
        counts, find_faults(counts, levels, known_codes, positions, interval_s, 1, False)
    )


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


@pytest.mark.parametrize("background_cps", [0.5, 30, 2000])
def test_healthy_counters_in_a_shower_keep_their_readings_and_get_no_fault(background_cps):
    site = SyntheticSite(3000, background_cps=background_cps)
    site.add_shower(ONSET_S)
    counts = site.draw_counts()
    assert (mask_counts(site, counts) != counts).mean() < 0.001
    assert site.replay(counts)[0].get_health().detector_faults == ()


@pytest.mark.parametrize("interval_s", [1, 10, 60])
@pytest.mark.parametrize(("strength_cps", "stay_s"), [(35, 10), (350, 3), (35, 300), (5000, 300)])
def test_short_and_strong_sources_keep_their_counts(strength_cps, stay_s, interval_s):
    for seed in range(5):
        site = SyntheticSite(900, seed=seed)
        site.add_source(CENTER, strength_cps, 1200, 1200 + stay_s)
        sums = site.draw_counts().reshape(-1, interval_s, 100).sum(axis=1, dtype=np.int32)
        rows = slice(1200 // interval_s, math.ceil((1200 + stay_s) / interval_s))
        slots = find_nearest(site, CENTER, 4)
        assert (mask_counts(site, sums, interval_s) == sums)[rows, slots].mean() > 0.99


@pytest.mark.parametrize("speed_m_s", [2, 14])
def test_a_passing_source_keeps_its_counts(speed_m_s):
    site = SyntheticSite(300)
    for index, x_m in enumerate(range(0, 390, speed_m_s)):
        site.add_source((x_m, 200), 200, START_S + index, START_S + index + 1)
    counts = site.draw_counts()
    is_lifted = site.rates > 2 * site.background_cps
    assert (mask_counts(site, counts) == counts)[is_lifted].mean() > 0.99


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


def test_a_withdrawn_quarantine_restores_its_readings():
    site = SyntheticSite(400)
    monitor = site.replay()[0]
    state, history, quarantines = (
        monitor._state,
        monitor._review.history,
        monitor._review.quarantines,
    )
    expected_sums = state.sums[:, :, 44].sum(axis=1)
    quarantines.add(44, DetectorFault.HIGH, ONSET_S)
    assert state.sums[1, :, 44].sum() < expected_sums[1] - 150
    quarantines.withdraw(44)
    history.update_bins()
    assert state.quarantines == {}
    assert state.sums[:, :, 44].sum(axis=1) == pytest.approx(expected_sums, rel=0.001)


@settings(max_examples=200, deadline=None, derandomize=True)
@given(
    arrays(
        np.int32,
        st.tuples(st.integers(0, 60), st.just(4)),
        elements=st.sampled_from([-1, 0, 1, 29, 30, 60, 90, 1800, 65_535, MAX_COUNT]),
    ),
    st.sampled_from([1, 10, 60]),
)
def test_arbitrary_readings_are_kept_or_masked_but_never_changed(values, interval_s):
    kept = mask_counts(SyntheticSite(0, layout=build_layout(2)), values, interval_s)
    assert ((kept == values) | (kept == -1)).all()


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


@pytest.mark.parametrize("seed", range(8))
def test_a_source_that_wraps_every_counter_is_located_within_its_radius(seed):
    site = SyntheticSite(0, seed=seed)
    site.add_source(CENTER, 200_000, 0)
    means_cps, ones = (site.draw_counts()[:10] % 256).mean(axis=0), np.ones(100)
    window = Measurement(means_cps - site.background_cps, 3 * ones, 10 * ones, site.background_cps)
    locator = Locator(Geometry(site.layout, CONFIG), CONFIG)
    estimate = locator.locate(window, tuple(site.points[means_cps.argmax()]))
    assert math.dist(estimate.point, CENTER) < estimate.radius_m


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


def test_a_rising_shower_rarely_confirms_a_corrupt_row():
    site = SyntheticSite(900, seed=1)
    site.add_shower(START_S, edge_m=1e6)
    sums, is_kept = site.draw_counts().reshape(-1, 60, 100).sum(axis=1, dtype=np.int32), []
    for slot in range(100):
        for row in (15, 16, 17):
            corrupt = sums.copy()
            corrupt[row, slot] += 1 << 15
            is_kept.append(mask_counts(site, corrupt, 60)[row, slot] >= 0)
    assert np.mean(is_kept) < 0.03


@pytest.mark.parametrize(("seed", "strength_cps"), [(3_360_019, 300), (3_360_067, 20)])
def test_chance_rises_beside_a_standing_source_are_no_running_total(seed, strength_cps):
    site = SyntheticSite(3600, seed=seed)
    site.add_source(site.generator.uniform(60, 330, 2), strength_cps, 1200, 4000)
    counts = site.draw_counts()
    counts[site.generator.random(counts.shape) < 0.05] = -1
    assert score_in_steps(site, counts, 256)[1] == set()
