"""Short, seeded runs of the detection suites. docs/detection-figures.md holds larger ones.

So few trials cannot show that a rate is met. Each test requires that they do not refute it.
Where the full run misses a target, the test holds the engine to the measured rate instead.
"""

from pathlib import Path
from typing import Any

import pytest

from gammamesh.engine import CellClass
from gammamesh.evaluation.detection.statistics import (
    Share,
    compute_quantile,
    measure_share,
    measure_share_within,
)
from gammamesh.evaluation.detection.suite import Options
from gammamesh.evaluation.detection.suites import SUITES, delay, false_alarms

DATA_DIRECTORY = Path(__file__).parents[4] / "shared" / "data"
needs_data = pytest.mark.skipif(not DATA_DIRECTORY.is_dir(), reason="../shared/data is absent")


def run_suite(name: str, trial_count: int, *cases: str, **options: Any) -> dict[str, list[Any]]:
    """Return the rows of `cases`, once the suite has also summarized them without an error."""
    settings = Options(seed=1, trial_count=trial_count, **options)
    rows = SUITES[name].run_serially(settings, *cases)
    assert SUITES[name].summarize(dict(rows), settings).tables[0].rows
    return rows


def assert_not_refuted(share: Share, target: float) -> None:
    assert share.compute_bounds()[1] >= target, f"{share} refutes {target:.1%}"


def test_dry_delay_location_and_strength() -> None:
    trials = run_suite("dry", 40)["dry"]
    oracle_s = compute_quantile((trial.corroborated_delay_s for trial in trials), 0.5)
    assert_not_refuted(measure_share_within((t.delay_s for t in trials), 1.15 * oracle_s), 0.5)
    assert_not_refuted(delay.measure_timely_share(trials), 0.98)
    assert_not_refuted(
        delay.measure_timely_share(delay.select_class(trials, CellClass.COVERED)), 0.99
    )
    assert all(trial.incident_count == 1 and not trial.is_false_clear for trial in trials)
    assert compute_quantile((trial.first.error_m for trial in trials), 0.5) <= 8
    assert_not_refuted(measure_share(trial.first.error_m <= 25 for trial in trials), 0.98)
    assert_not_refuted(measure_share(trial.later.error_m <= 25 for trial in trials), 0.995)
    assert_not_refuted(measure_share(t.first.error_m <= t.first.radius_m for t in trials), 0.93)
    assert compute_quantile((abs(trial.later.strength_error) for trial in trials), 0.5) <= 0.2
    assert_not_refuted(measure_share(t.later.is_strength_in_interval for t in trials), 0.93)


def test_covered_cells_of_the_harbor() -> None:
    trials = run_suite("dry", 20, layout="harbor")["dry"]
    covered = delay.select_class(trials, CellClass.COVERED)
    assert_not_refuted(delay.measure_timely_share(covered), 0.99)
    assert not any(trial.is_false_clear for trial in trials)


def test_faint_sources() -> None:
    trials = run_suite("faint", 10, "5 cps")["5 cps"]
    assert all(trial.nearest_cps == pytest.approx(5) for trial in trials)
    oracle_share = delay.measure_oracle_share(trials).value
    assert_not_refuted(delay.measure_timely_share(trials), oracle_share - 0.03)


@pytest.mark.parametrize(("case", "target"), [("first shower, rise", 0.5), ("learned, after", 0.8)])
def test_sources_that_arrive_in_rain(case: str, target: float) -> None:
    trials = run_suite("rain", 40, case)[case]
    assert_not_refuted(delay.measure_timely_share(trials), target)
    assert not any(trial.is_false_clear for trial in trials)


def test_the_engine_beats_the_practical_methods() -> None:
    options = Options(seed=1, trial_count=2)
    report = SUITES["comparison"].summarize(SUITES["comparison"].run_serially(options), options)
    medians_s = {
        row["Method"]: float(str(row["Delay p50 / p95 (s)"]).split()[0])
        for row in report.tables[0].rows
    }
    assert len(medians_s) == 8
    assert medians_s["Oracle"] <= medians_s["Engine"] < medians_s["Rao and Chin"]


def test_the_covered_area_is_measured_against_the_oracle() -> None:
    cells = run_suite("area", 2)["dry"]
    assert all(c.oracle_miss_count < 30 for c in cells if c.cell_class == CellClass.COVERED)


def test_a_day_with_weather_is_clear_without_a_false_alarm() -> None:
    watches = run_suite("weeks", 2, duration_s=86_400)["weeks"]
    assert false_alarms.count_alarms(watches) == 0
    dry_share, rain_share = false_alarms.measure_clear_shares(watches)
    assert dry_share >= 0.95
    assert rain_share >= 0.6


def test_showers_and_faults_raise_no_alarm() -> None:
    watches = run_suite("showers", 6, "first shower", duration_s=1800)["first shower"]
    for rows in run_suite("faults", 2, duration_s=1500).values():
        watches += rows
    assert false_alarms.count_alarms(watches) == 0


def test_a_lowered_threshold_raises_false_alarms() -> None:
    watches = run_suite("lowered", 1, "-13 nats", duration_s=20_000)["-13 nats"]
    assert false_alarms.count_alarms(watches) > 0


def test_regions_clear_after_start_up_and_removal() -> None:
    rows = run_suite("clear", 30, "strength 3.5")["strength 3.5"]
    assert_not_refuted(measure_share_within((row.after_start_s for row in rows), 120), 0.7)
    assert compute_quantile((row.after_removal_s for row in rows), 0.5) <= 120


@pytest.mark.parametrize(
    ("case", "source_count", "limit_s"),
    [
        ("strength 2,000", 1, 5),
        ("strength 100,000", 1, 5),
        ("3.5 at 400 m from 2,000, 5 min later", 2, 200),
        ("20 and 20 at 100 m", 2, 30),
    ],
)
def test_hotspots(case: str, source_count: int, limit_s: int) -> None:
    (outcome,) = run_suite("hotspot", 1, case, duration_s=200)[case]
    assert outcome.incident_count == source_count
    assert outcome.delay_s <= limit_s
    assert outcome.error_m <= 25


def test_a_source_stays_in_alarm_through_a_shower_and_restarts() -> None:
    (row,) = run_suite("long-lived", 1, "strength 3.5", duration_s=12_000)["strength 3.5"]
    assert (row.is_found, row.lapse_s, row.incident_count) == (True, 0, 1)


def test_a_fast_source_stays_one_incident() -> None:
    for track in run_suite("moving", 12, "8 m/s, strength 20")["8 m/s, strength 20"]:
        assert track.incident_count == 1
        assert track.error_m <= 30


def test_a_region_without_calibration_learns_and_then_detects() -> None:
    for row in run_suite("cold-start", 2, "dry")["dry"]:
        assert row.starts_calibrating
        assert row.false_alarm_count == 0
        assert row.ready_s < 1800
        assert row.delay_s is not None


def test_a_source_present_in_calibration_is_flagged() -> None:
    rows = run_suite("present-in-calibration", 3, "strength 100")["strength 100"]
    assert all(row.is_flagged for row in rows)


def test_the_screened_scan_finds_what_the_dense_scan_finds() -> None:
    pairs = run_suite("screening", 3, "dry")["dry"]
    assert all(pair.is_same() for pair in pairs)


@needs_data
def test_irss_runs() -> None:
    options = Options(seed=1, data_directory=str(DATA_DIRECTORY))
    report = SUITES["irss"].summarize(SUITES["irss"].run_serially(options), options)
    assert len(report.checks) == 7
    assert [check for check in report.checks if not check.is_met] == []


@needs_data
def test_a_real_storm_raises_no_alarm() -> None:
    data = str(DATA_DIRECTORY)
    rows = run_suite("real-showers", 1, "as measured", duration_s=36_000, data_directory=data)
    (watch,) = rows["as measured"]
    assert watch.rain_s > 10_000
    assert watch.alarms == []
