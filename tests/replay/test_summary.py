import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.geography import Geography
from gammamesh.importers.counts.count_log import LoggedFault
from gammamesh.model.decision import Decision, Reason, Source, Verdict
from gammamesh.model.site import DetectorSpec, RegionLayout
from gammamesh.model.status import FAULT_DESCRIPTIONS, DetectorFault, EngineHealth
from gammamesh.replay.conditions import ConditionLog
from gammamesh.replay.figures import compute_mean_rates
from gammamesh.replay.summary import MAX_TRACK_POINT_COUNT, SEVERITIES, ReplaySummary
from gammamesh.replay.text import format_share, list_summary_lines

DETECTORS = tuple(DetectorSpec(slot, f"d{slot}", 10 * slot, 0, 4, slot // 50) for slot in range(60))
LAYOUTS = [RegionLayout(region, (0, 0, 600, 10), DETECTORS, (), 10.0, 0.5) for region in (0, 1)]
SOURCE = Source(
    incident="0-1",
    x_m=30.0,
    y_m=8.0,
    radius_m=10.0,
    strength_cps=5.0,
    strength_low_cps=4.0,
    strength_high_cps=6.0,
    first_s=0,
    last_s=0,
    statistic=30.0,
)


def build_decision(time_s, verdict, region=0, source=SOURCE):
    return Decision(
        region=region,
        sequence=1,
        time_s=time_s,
        verdict=verdict,
        reason=Reason.SUSPECT,
        covered_fraction=1.0,
        slow_fraction=0.0,
        blind_fraction=0.0,
        sources=(source,) if verdict is Verdict.ALARM else (),
    )


def draw_counts(duration_s):
    return np.random.default_rng(0).poisson(30, (duration_s, len(DETECTORS)))


def create_summary(layouts, start_s, end_s, interval_s=1, counts=None, logged_faults=()):
    """`counts` default to those of detectors that never miss a second."""
    conditions = ConditionLog(layouts, start_s, interval_s, logged_faults)
    counts = draw_counts(end_s - start_s) if counts is None else counts
    for row in range(0, len(counts), 77):
        conditions.add_counts(start_s + row, counts[row : row + 77])
    return ReplaySummary(layouts, start_s, end_s, conditions)


def list_lines(summary):
    summary.finish()
    return list(list_summary_lines(summary, ReverseGeocoder(Geography(LAYOUTS, None), [])))


@given(st.dictionaries(st.integers(100, 2799), st.sampled_from(Verdict), max_size=20))
def test_totals_and_bins_equal_those_of_each_seconds_verdict(verdicts):
    summary = create_summary(LAYOUTS[:1], 100, 2800)
    expected = np.full(2700, SEVERITIES.index(Verdict.UNDECIDED))
    for time_s, verdict in sorted(verdicts.items()):
        summary.add_decision(build_decision(time_s, verdict))
        expected[time_s - 100 :] = SEVERITIES.index(verdict)
    summary.finish()
    totals = [summary.verdict_seconds[verdict] for verdict in SEVERITIES]
    assert totals == np.bincount(expected, minlength=len(SEVERITIES)).tolist()
    assert summary.severities[0].tolist() == expected.reshape(-1, 3).max(axis=1).tolist()


def test_an_incident_ends_when_no_region_lists_it():
    summary = create_summary(LAYOUTS, 0, 100)
    summary.add_decision(build_decision(10, Verdict.ALARM))
    summary.add_decision(build_decision(20, Verdict.ALARM, region=1))
    summary.add_decision(build_decision(21, Verdict.UNDECIDED))
    assert summary.incidents["0-1"].end_s is None
    summary.add_decision(build_decision(30, Verdict.UNDECIDED, region=1))
    assert list_lines(summary)[1:] == [
        "Incident 0-1 at 10 s: 5.0 cps, 8 m N of detector d3; signal lost at 30 s."
    ]


def test_a_long_incident_keeps_a_bounded_track_of_its_whole_duration():
    summary = create_summary(LAYOUTS, 0, 50_000)
    for time_s in range(0, 50_000, 5):
        summary.add_decision(
            build_decision(time_s, Verdict.ALARM, source=replace(SOURCE, x_m=time_s))
        )
    incident = summary.incidents["0-1"]
    times_s = [point.time_s for point in incident.points]
    assert len(times_s) <= MAX_TRACK_POINT_COUNT
    assert (times_s[0], incident.source.x_m) == (0, 49_995)
    assert np.diff(times_s).max() < 2500


def test_messages_name_each_fault_once_and_group_a_common_one():
    summary = create_summary(LAYOUTS, 0, 100)
    common = [(slot, DetectorFault.COUNTS_PER_MINUTE) for slot in range(25)]
    halo_fault = (55, DetectorFault.HIGH)
    faults = ((30, DetectorFault.STUCK), halo_fault, *common)
    for time_s in (10, 50, 90):
        summary.add_health(0, time_s, EngineHealth(detector_faults=faults))
    stuck, group = list_lines(summary)[1:]
    assert stuck == "Detector d30 repeats one count (seen from 10 s to 90 s)."
    assert group.startswith(f"Each of 25 detectors {FAULT_DESCRIPTIONS[common[0][1]]}")
    assert group.endswith("d18, d19 and 5 more (--report lists all).")


def list_silence_lines(counts, interval_s=1):
    return list_lines(create_summary(LAYOUTS, 0, len(counts), interval_s, counts))[1:]


@pytest.mark.parametrize("death_s", [100, 400, 800])
def test_site_outage_is_one_line_and_a_dead_detector_has_its_true_time(death_s):
    counts = np.where(np.random.default_rng(0).random((1000, 60)) < 0.02, -1, draw_counts(1000))
    counts[[death_s - 1, 399, 600]] = 30
    counts[400:600], counts[380:630, :20], counts[death_s:, 41] = -1, -1, -1
    assert list_silence_lines(counts) == [
        "Site outage: no detector works from 400 s to 599 s.",
        f"Detector d41 sends no readings (seen from {death_s} s to 999 s).",
    ]


def test_outage_of_one_gateway_hides_no_other_detector():
    counts = draw_counts(1000)
    counts[400:600, :30], counts[200:, 7], counts[100:200, 50], counts[700:780, 50] = -1, -1, -1, -1
    unwatched, dead, gateway, intermittent = list_silence_lines(counts)
    assert unwatched.startswith("Region 0 is unwatched from 400 s to 599 s")
    assert dead == "Detector d7 sends no readings (seen from 200 s to 999 s)."
    assert gateway.startswith("Each of 29 detectors sends no readings (seen from 400 s to 599 s)")
    assert intermittent.endswith("(seen from 100 s to 199 s, from 700 s to 779 s).")


def test_pauses_between_samples_are_no_silence():
    counts = np.full((3000, 60), -1)
    counts[::300] = 30
    assert list_silence_lines(counts, interval_s=300) == []


def test_rows_that_the_importer_removed_have_its_fault():
    counts = draw_counts(1000)
    counts[300:600, 5] = -1
    faults = [LoggedFault(5, DetectorFault.STUCK, 300, 599)]
    assert list_lines(create_summary(LAYOUTS, 0, 1000, 60, counts, faults))[1:] == [
        "Detector d5 repeats one count (seen from 300 s to 599 s)."
    ]


def test_backlog_after_a_site_outage_is_no_detector_fault():
    counts = draw_counts(1000)
    counts[300:600] = -1
    faults = [LoggedFault(index, DetectorFault.CATCH_UP_SUMS, 540, 599) for index in range(60)]
    assert list_lines(create_summary(LAYOUTS, 0, 1000, 60, counts, faults))[1:] == [
        "Site outage: no detector works from 300 s to 599 s."
    ]


def test_stall_that_is_too_short_for_an_outage_is_still_the_whole_sites():
    faults = [LoggedFault(index, DetectorFault.CATCH_UP_SUMS, 300, 319) for index in range(60)]
    assert list_lines(create_summary(LAYOUTS, 0, 1000, 10, draw_counts(1000), faults))[1:] == [
        "The whole site reports the counts of a stall in one reading (seen from 300 s to 319 s)."
    ]


@pytest.mark.parametrize("is_frozen", [False, True])
def test_zeros_or_frozen_counts_of_the_whole_site_are_one_outage(is_frozen):
    counts = draw_counts(1000)
    counts[400:601] = counts[399] * is_frozen
    summary = create_summary(LAYOUTS, 0, 1000, counts=counts)
    for time_s in range(0, 1000, 50):
        slots = range(60) if 450 <= time_s <= 800 else [41] * (time_s >= 100)
        health = EngineHealth(detector_faults=tuple((slot, DetectorFault.LOW) for slot in slots))
        for region in (0, 1):
            summary.add_health(region, time_s, health)
    assert list_lines(summary)[1:] == [
        "Site outage: no detector works from 400 s to 600 s.",
        "Detector d41 reads far below its background (seen from 100 s to 950 s).",
    ]


@pytest.mark.parametrize(
    ("part", "expected"), [(0, "0%"), (1, "0.1%"), (99_999, "99.9%"), (100_000, "100%")]
)
def test_a_share_is_not_rounded_to_none_or_all(part, expected):
    assert format_share(part, 100_000) == expected


def test_mean_rates_skip_missing_readings():
    counts = np.array([[10, -1], [-1, -1], [20, 4], [40, 8], [7, -1]], np.int32)
    np.testing.assert_array_equal(
        compute_mean_rates(counts, 2), [[10, np.nan], [30, 6], [7, np.nan]]
    )


def test_shares_are_the_sites_and_an_outage_is_unwatched():
    counts = draw_counts(1000)
    counts[600:] = -1
    summary = create_summary(LAYOUTS, 0, 1000, counts=counts)
    for time_s, verdict, region in ((100, "clear", 0), (200, "clear", 1), (300, "alarm", 0)):
        summary.add_decision(build_decision(time_s, Verdict(verdict), region))
    for region, fraction in enumerate((0.1, 0.3)):
        summary.add_health(region, 999, EngineHealth(blind_fraction=fraction))
    lines = list_lines(summary)
    assert lines[0].endswith(
        "unwatched 40.0%, an alarm in some region 30.0%, undecided in some region 20.0%, "
        "clear in every region 10.0% of the time; 20% of the area is blind at the end; 1 incident."
    )
    assert lines[1].endswith("in alarm until the outage from 600 s.")


def test_an_incident_has_its_best_strength_and_both_ends_of_its_path():
    summary = create_summary(LAYOUTS, 0, 100)
    summary.add_decision(build_decision(10, Verdict.ALARM))
    last = replace(SOURCE, x_m=400.0, strength_cps=1.0, statistic=5.0)
    summary.add_decision(build_decision(70, Verdict.ALARM, source=last))
    assert list_lines(summary)[1].startswith(
        "Incident 0-1 at 10 s: 5.0 cps, 8 m N of detector d3, and at 70 s 8 m N of detector d40;"
    )


def test_a_suspicion_that_lasts_is_listed():
    summary = create_summary(LAYOUTS, 0, 1000)
    for time_s, point_m in ((10, (50, 8)), (20, None), (100, (35, 8)), (130, (30, 8)), (520, None)):
        summary.add_decision(replace(build_decision(time_s, Verdict.UNDECIDED), suspect_m=point_m))
    assert list_lines(summary)[1:] == [
        "Possible source 8 m N of detector d3, not confirmed from 100 s to 519 s."
    ]


def list_unwatched_spans(counts):
    summary = create_summary(LAYOUTS, 0, len(counts), counts=counts)
    summary.finish()
    return summary.unwatched_spans


@pytest.mark.parametrize(
    ("dead_count", "duration_s", "value", "is_unwatched"),
    [
        (24, 300, -1, False),
        (25, 300, -1, True),
        (49, 300, -1, True),
        (25, 38, -1, False),
        (25, 39, -1, True),
        (50, 30, -1, False),
        (50, 31, -1, True),
        (25, 300, 0, True),
    ],
)
def test_a_region_is_unwatched_by_the_desks_rule(dead_count, duration_s, value, is_unwatched):
    """A detector is silent from its 18th second on, and the desk then waits for 20 s."""
    counts = draw_counts(1000)
    counts[199] += 100
    counts[200 : 200 + duration_s, :dead_count] = value
    expected = {0: [(200, 199 + duration_s)]} if is_unwatched else {}
    assert list_unwatched_spans(counts) == expected


def test_a_region_is_unwatched_once_the_last_of_half_its_detectors_has_stopped():
    counts = draw_counts(1000)
    for index in range(30):
        counts[100 + 10 * index : 700 + 10 * index, index] = -1
    assert list_unwatched_spans(counts) == {0: [(340, 749)]}


@pytest.mark.parametrize(
    ("fault", "expected"), [(DetectorFault.HIGH, {0: [(200, 399)]}), (DetectorFault.OVERLOADED, {})]
)
def test_quarantined_detectors_are_unused_unless_a_source_overloads_them(fault, expected):
    conditions, counts = ConditionLog(LAYOUTS, 0), draw_counts(600)
    summary = ReplaySummary(LAYOUTS, 0, 600, conditions)
    counts[199, :25] += 100
    for first_s in range(0, 600, 100):
        conditions.add_counts(first_s, counts[first_s : first_s + 100])
        slots = tuple(range(25 * (100 <= first_s < 300)))
        faults = tuple((slot, fault) for slot in slots)
        summary.add_health(
            0, first_s + 99, EngineHealth(quarantined_slots=slots, detector_faults=faults)
        )
    summary.finish()
    assert summary.unwatched_spans == expected


def test_an_unwatched_region_hides_no_alarm_and_is_never_clear():
    counts = draw_counts(1000)
    counts[500:, 50:] = -1
    summary = create_summary(LAYOUTS, 0, 1000, counts=counts)
    for time_s, verdict, region in ((0, "clear", 0), (0, "clear", 1), (800, "alarm", 0)):
        summary.add_decision(build_decision(time_s, Verdict(verdict), region))
    summary.finish()
    expected = {"unwatched": 500, "alarm": 200, "undecided": 0, "clear": 500}
    assert summary.count_site_seconds() == expected
    assert [SEVERITIES[index] for index in summary.severities[1, [0, -1]]] == ["clear", "unwatched"]


def test_a_move_is_one_by_the_desks_rule():
    summary = create_summary(LAYOUTS, 0, 100)
    summary.add_decision(build_decision(10, Verdict.ALARM))
    summary.add_decision(build_decision(70, Verdict.ALARM, source=replace(SOURCE, x_m=48.0)))
    assert summary.incidents["0-1"].has_moved


@pytest.mark.parametrize(("value", "expected_last_s"), [(-1, 479), (0, 479), (None, 999)])
def test_a_health_sample_adds_only_silence_that_the_counts_do_not_show(value, expected_last_s):
    """The engine lists a detector as silent for up to a page after its return."""
    conditions, counts = ConditionLog(LAYOUTS, 0), draw_counts(1000)
    summary = ReplaySummary(LAYOUTS, 0, 1000, conditions)
    if value is not None:
        counts[200:480, :25] = value
    conditions.add_counts(0, counts[:500])
    summary.add_health(0, 499, EngineHealth(silent_slots=tuple(range(25))))
    conditions.add_counts(500, counts[500:])
    summary.finish()
    assert [span.last_s for span in summary.unwatched_spans[0]] == [expected_last_s]
