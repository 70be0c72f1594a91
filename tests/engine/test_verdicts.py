"""What a region decides about sources, weather and faulty detectors."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import CALIBRATION_S, RegionMonitor
from gammamesh.model.checksum import compute_evidence_checksum
from gammamesh.model.decision import Reason, Verdict
from gammamesh.model.reading import MAX_COUNT, NO_READING
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    get_standing_decision,
    list_incidents,
)

POINT, ONSET_S = (180.0, 200.0), START_S + 300


@pytest.mark.parametrize("background_cps", [5, 30])
def test_a_quiet_region_becomes_clear_and_stays_clear(background_cps):
    _, decisions = SyntheticSite(3600, background_cps=background_cps).replay()
    assert [decision.sequence for decision in decisions] == list(range(1, len(decisions) + 1))
    assert decisions[0].verdict is Verdict.UNDECIDED
    assert {decision.verdict for decision in decisions[1:]} == {Verdict.CLEAR}
    last = decisions[-1]
    assert last.covered_fraction + last.slow_fraction + last.blind_fraction == pytest.approx(
        1, 0.01
    )


@pytest.mark.parametrize("seed", range(4))
def test_a_target_source_is_one_located_incident_within_90_s(seed):
    site = SyntheticSite(600, seed)
    site.add_source(POINT, 3.5, ONSET_S)
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    assert 0 <= find_first_alarm(decisions).time_s - ONSET_S < 90
    (source,) = decisions[-1].sources
    assert math.dist((source.x_m, source.y_m), POINT) < 25
    assert source.strength_cps == pytest.approx(3.5, rel=0.45)


def test_a_source_from_the_first_second_after_the_calibration_is_found():
    site = SyntheticSite(200)
    site.add_source(POINT, 3.5, START_S)
    _, decisions = site.replay()
    assert decisions[-1].verdict is Verdict.ALARM
    assert Verdict.CLEAR not in {decision.verdict for decision in decisions}


def test_batches_list_exactly_the_readings_behind_the_checksum():
    site = SyntheticSite(400)
    site.add_source(POINT, 5, ONSET_S)
    counts = site.draw_counts()
    counts[site.generator.random(counts.shape) < 0.05] = NO_READING
    alarm = find_first_alarm(site.replay(counts)[1])
    cited = [(b.slot, t) for b in alarm.batches for t in range(b.first_s, b.last_s + 1)]
    slots, times_s = np.array(cited).T
    assert len(set(cited)) == len(cited)
    assert counts[times_s, slots].min() >= 0
    assert (times_s.min(), times_s.max()) == (alarm.sources[0].first_s, alarm.time_s)
    assert len(cited) == (counts[times_s.min() : alarm.time_s + 1, np.unique(slots)] >= 0).sum()
    assert alarm.evidence_checksum == compute_evidence_checksum(
        slots, times_s, counts[times_s, slots]
    )


@pytest.mark.parametrize("strength_cps", [5, 200])
def test_a_removed_source_is_signal_lost_before_clear(strength_cps):
    site = SyntheticSite(900)
    site.add_source(POINT, strength_cps, ONSET_S, ONSET_S + 200)
    _, decisions = site.replay()
    following = decisions[max(d.sequence for d in decisions if d.sources) :]
    assert following[0].reason is Reason.SIGNAL_LOST
    assert get_standing_decision(decisions, ONSET_S + 480).verdict is Verdict.CLEAR


@pytest.mark.parametrize("edge_m", [150, 300])
@pytest.mark.parametrize("seed", range(3))
def test_a_first_shower_raises_no_alarm(seed, edge_m):
    site = SyntheticSite(1800, seed)
    site.add_shower(START_S + 200, 0.5, edge_m)
    monitor, decisions = site.replay()
    assert list_incidents(decisions) == []
    assert monitor.get_health().rain_fraction > 0.1


def test_a_source_that_arrives_as_the_rain_rises_is_found():
    site = SyntheticSite(900)
    site.add_shower(START_S + 200)
    site.add_source(POINT, 10, ONSET_S)
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    assert decisions[-1].verdict is Verdict.ALARM


@pytest.mark.parametrize("strength_cps", [3.5, 6])
def test_a_source_that_passes_for_a_first_rain_response_is_found_and_never_cleared(strength_cps):
    site = SyntheticSite(9000)
    site.add_shower(START_S + 200)
    site.add_source(POINT, strength_cps, ONSET_S)
    _, decisions = site.replay()
    assert get_standing_decision(decisions, ONSET_S + 90).verdict is not Verdict.CLEAR
    assert Verdict.CLEAR not in {d.verdict for d in decisions if d.time_s > ONSET_S}
    assert len(list_incidents(decisions)) == 1
    assert decisions[-1].verdict is Verdict.ALARM


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_target_source_that_is_absorbed_as_the_rain_rises_prevents_clear(seed):
    site = SyntheticSite(2400, seed)
    site.add_shower(START_S + 200)
    site.add_source((195, 234), 3.5, START_S + 280)
    _, decisions = site.replay()
    deadline_s = START_S + 280 + 90
    assert get_standing_decision(decisions, deadline_s).verdict is not Verdict.CLEAR
    assert Verdict.CLEAR not in {d.verdict for d in decisions if d.time_s > deadline_s}


def test_a_source_free_region_is_clear_again_as_a_first_shower_decays():
    site = SyntheticSite(4500)
    site.add_shower(START_S + 200)
    monitor, decisions = site.replay()
    assert monitor.get_health().rain_fraction > 0.01
    assert decisions[-1].verdict is Verdict.CLEAR


@pytest.mark.parametrize("excess_cps", [10, 100, 5000])
def test_a_hot_detector_is_a_suspect_and_then_an_inspection_item(excess_cps):
    site = SyntheticSite(900)
    site.rates[ONSET_S:, 44] += excess_cps
    monitor, decisions = site.replay()
    assert list_incidents(decisions) == []
    suspects = [decision.suspect_m for decision in decisions if decision.reason is Reason.SUSPECT]
    assert suspects
    assert all(math.dist(point, site.points[44]) < 30 for point in suspects)
    assert monitor.get_health().quarantined_slots == (44,)


def test_two_adjacent_hot_detectors_do_not_corroborate_each_other():
    site = SyntheticSite(900)
    site.rates[ONSET_S:, [44, 45]] += 40
    monitor, decisions = site.replay()
    assert list_incidents(decisions) == []
    assert monitor.get_health().quarantined_slots == (44, 45)


def test_a_repaired_detector_leaves_quarantine_and_a_stuck_one_enters():
    site = SyntheticSite(2400)
    site.rates[ONSET_S : ONSET_S + 300, 44] += 50
    counts = site.draw_counts()
    counts[ONSET_S:, 17] = 30
    assert site.replay(counts)[0].get_health().quarantined_slots == (17,)


def test_detectors_that_are_dead_from_the_start_give_no_coverage():
    site = SyntheticSite(900)
    counts = site.draw_counts()
    counts[:, 30:60] = 0
    monitor, decisions = site.replay(counts)
    assert Verdict.CLEAR not in [decision.verdict for decision in decisions]
    assert monitor.get_health().quarantined_slots == tuple(range(30, 60))


@pytest.mark.parametrize("period_s", [10, 40, 300])
def test_a_bursting_detector_is_quarantined_and_does_not_flood_the_log(period_s):
    site = SyntheticSite(3000)
    site.rates[ONSET_S:, 44] += 25 * (np.arange(2700) % period_s < period_s / 10)
    _, decisions = site.replay()
    assert list_incidents(decisions) == []
    assert len(decisions) < 20
    assert decisions[-1].verdict is Verdict.CLEAR


def test_a_vehicle_that_leaves_after_an_hour_is_not_a_source():
    site = SyntheticSite(4500)
    site.rates[ONSET_S : ONSET_S + 3600, [44, 45, 54]] *= 0.7
    assert list_incidents(site.replay()[1]) == []


@pytest.mark.parametrize(
    ("silent_slots", "reason"),
    [(slice(0, 50), Reason.DETECTORS_SILENT), (slice(30, 60), Reason.COVERAGE_LOST)],
)
def test_losing_detectors_never_leaves_clear(silent_slots, reason):
    site = SyntheticSite(900)
    counts = site.draw_counts()
    counts[ONSET_S:, silent_slots] = NO_READING
    monitor, decisions = site.replay(counts)
    assert get_standing_decision(decisions, ONSET_S).verdict is Verdict.CLEAR
    assert get_standing_decision(decisions, ONSET_S + 50) is decisions[-1]
    assert decisions[-1].reason is reason
    assert monitor.get_health().silent_slots == tuple(range(100)[silent_slots])


def test_an_uncalibrated_region_learns_first_and_flags_a_source_that_was_there():
    site = SyntheticSite(0)
    site.add_source(site.points[44] + 5, 10, 0)
    monitor = RegionMonitor(site.layout, CONFIG, None)
    monitor.add_counts(0, site.draw_counts())
    decisions = monitor.advance(START_S - 1)
    assert decisions[0].reason is Reason.CALIBRATING
    assert decisions[1].time_s >= CALIBRATION_S
    assert monitor.get_health().hot_spot_slots == (44,)


@pytest.mark.parametrize("seed", range(3))
def test_the_dense_scan_finds_the_same_incident(seed):
    site = SyntheticSite(420, seed)
    site.add_source(POINT, 3.5, ONSET_S)
    counts = site.draw_counts()
    screened, dense = (
        find_first_alarm(site.replay(counts, replace(CONFIG, dense_scan=is_dense))[1])
        for is_dense in (False, True)
    )
    assert abs(screened.time_s - dense.time_s) <= 1
    assert math.dist(*((d.sources[0].x_m, d.sources[0].y_m) for d in (screened, dense))) < 5


@pytest.mark.parametrize("side_count", [2, 3])
def test_a_source_that_lifts_a_whole_small_site_is_not_weather(side_count):
    site = SyntheticSite(400, layout=build_layout(side_count))
    site.add_source((30.0, 35.0), 30, ONSET_S)
    _, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    assert decisions[-1].verdict is Verdict.ALARM


@pytest.mark.parametrize("side_count", [1, 2, 5])
@pytest.mark.parametrize("count", [NO_READING, 0, 7, MAX_COUNT])
def test_degenerate_counts_are_never_clear(side_count, count):
    site = SyntheticSite(700, layout=build_layout(side_count))
    counts = site.draw_counts()
    counts[ONSET_S:] = count
    monitor, decisions = site.replay(counts)
    assert decisions[-1].verdict is not Verdict.CLEAR
    assert all(math.isfinite(source.x_m) for d in decisions for source in d.sources)
    assert math.isfinite(monitor.get_health().background_cps)
