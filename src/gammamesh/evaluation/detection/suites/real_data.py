"""Real measurements: the IRSS runs, and storms driven by a measured series of gross rates."""

import csv
import math
from datetime import datetime
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.evaluation.detection.city import get_city
from gammamesh.evaluation.detection.history import History
from gammamesh.evaluation.detection.placement import draw_seed
from gammamesh.evaluation.detection.replay import Calibration
from gammamesh.evaluation.detection.report import Check, Report, Table
from gammamesh.evaluation.detection.statistics import measure_share_within
from gammamesh.evaluation.detection.suite import Options, Suite, Task
from gammamesh.evaluation.detection.suites import false_alarms
from gammamesh.evaluation.detection.suites.false_alarms import SourceFreeRun
from gammamesh.importers.count_file import read_counts
from gammamesh.importers.site_file import read_site
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.simulator.ground_truth.scenario import RainSeries, Scenario

OUTDOOR_CALIBRATION_S = 30
"""The outdoor runs have no source-free part. For this long the source is over 60 m away."""

_TRACK_MARGIN_M = 10.0
_MAX_TRACK_ERROR_M = 15.0


class IrssSource(Struct):
    x_m: float = 0.0
    y_m: float = 0.0
    track: list[tuple[float, float, float]] | None = None


class IrssTruth(Struct):
    sources: list[IrssSource]
    calibration_s: int | None = None
    source_start_s: int | None = None


class IrssResult(Struct, kw_only=True):
    """Errors are those of the standing report in each second that the source is in the field.

    A second without a report is None, those before the alarm included.
    """

    is_moving: bool
    early_alarm_count: int
    delay_s: int | None
    incident_count: int
    errors_m: list[float | None]


def _run_irss(task: Task, run: str) -> list[IrssResult]:
    directory = Path(task.options.data_directory or "") / "irss" / run
    truth = msgspec.json.decode((directory / "truth.json").read_bytes(), type=IrssTruth)
    site = read_site(directory / "site.csv")
    _, counts = read_counts(directory / "counts.csv", site)
    config = task.options.config
    layouts = plan_regions(site, config.planner)
    first_s = truth.calibration_s or OUTDOOR_CALIBRATION_S
    states = calibrate_regions(layouts, config.detection, counts[:first_s])
    network = OfflineNetwork(layouts, config.detection, states)
    history = History(network.process_counts(first_s, counts[first_s:]))

    source = truth.sources[0]
    start_s = truth.source_start_s or first_s
    alarms_s = [decision.time_s for decision, _ in history.list_incidents()]
    alarm_s = next((time_s for time_s in alarms_s if time_s >= start_s), None)
    if source.track:
        west, east = site.x_m.min() - _TRACK_MARGIN_M, site.x_m.max() + _TRACK_MARGIN_M
        south, north = site.y_m.min() - _TRACK_MARGIN_M, site.y_m.max() + _TRACK_MARGIN_M
        path = [(t, x, y) for t, x, y in source.track if west <= x <= east and south <= y <= north]
        start_s = int(path[0][0])
    else:
        path = [(t, source.x_m, source.y_m) for t in range(start_s, len(counts))]
    errors_m = [
        min(
            (math.hypot(s.x_m - x, s.y_m - y) for s in history.list_open_sources(int(t))),
            default=None,
        )
        for t, x, y in path
        if t < len(counts)
    ]
    return [
        IrssResult(
            is_moving=source.track is not None,
            early_alarm_count=sum(time_s < (truth.source_start_s or 0) for time_s in alarms_s),
            delay_s=None if alarm_s is None else alarm_s + 1 - start_s,
            incident_count=len(alarms_s),
            errors_m=errors_m,
        )
    ]


def _summarize_irss(cases: dict[str, list[IrssResult]], options: Options) -> Report:
    rows, checks = [], []
    for run, (result, *_) in cases.items():
        errors_m = [math.inf if error_m is None else error_m for error_m in result.errors_m]
        tracked_m = errors_m[max((result.delay_s or 0) - 1, 0) :] or [math.inf]
        median_m, last_m = float(np.median(tracked_m)), tracked_m[-1]
        limit_m = _MAX_TRACK_ERROR_M if result.is_moving else 1.0
        share = measure_share_within(errors_m, limit_m).value
        rows.append(
            {
                "Run": run,
                "Alarms before the source": result.early_alarm_count,
                "Alarm after it enters the field (s)": result.delay_s,
                "Incidents": result.incident_count,
                "Median error from then on (m)": f"{median_m:.2f}",
                "Time in the field with a report": f"{share:.0%} within {limit_m:g} m",
            }
        )
        is_single = result.incident_count == 1 and result.early_alarm_count == 0
        error_m = median_m if result.is_moving else max(median_m, last_m)
        target = f"{run}: one incident within {limit_m:g} m"
        measured = f"{result.incident_count} at {error_m:.2f} m"
        checks.append(Check(target, measured, is_single and error_m <= limit_m))
    return Report([Table("IRSS runs (Savannah River National Laboratory, 2012)", rows)], checks)


def read_rain_series(path: Path) -> RainSeries:
    """Return a Cogamo file's gross rates relative to their lower quartile, which is dry."""
    with path.open(newline="") as file:
        rows = list(csv.DictReader(file))
    start = datetime.fromisoformat(rows[0]["time_jst"])
    times_s = [(datetime.fromisoformat(row["time_jst"]) - start).total_seconds() for row in rows]
    interval_s = float(rows[0]["interval_s"])
    rates = np.interp(
        np.arange(0, times_s[-1], interval_s), times_s, [float(row["gross_cps"]) for row in rows]
    )
    fractions = rates / np.quantile(rates, 0.25) - 1
    return RainSeries(start_s=0, interval_s=interval_s, fractions=tuple(fractions.tolist()))


def _run_storm(task: Task, speedup: float) -> list[SourceFreeRun]:
    options, generator = task.options, task.create_generator()
    city = get_city(options)
    series = read_rain_series(Path(options.data_directory or "") / "showers" / "id056.csv")
    series = replace(
        series,
        interval_s=series.interval_s / speedup,
        heading_rad=generator.uniform(0, 2 * math.pi),
        speed_m_s=generator.uniform(5, 20),
    )
    scenario = Scenario(seed=draw_seed(generator), rain_series=series)
    calibration = Calibration(city, options.config.detection, scenario, options.calibration_s)
    duration_s = options.duration_s or int(series.interval_s * len(series.fractions))
    region = city.regions[generator.integers(len(city.regions))]
    return [false_alarms.watch_region(calibration, region, scenario, duration_s)]


IRSS = Suite(
    description="The real IRSS runs. Needs --data.",
    cases={
        run: run
        for run in [f"LSI_A_04_run0{n}" for n in (1, 2, 3, 4)]
        + [f"Outdoor_B14_run0{n}" for n in (1, 2, 3)]
    },
    row_type=IrssResult,
    run_task=_run_irss,
    summarize=_summarize_irss,
    default_trial_count=1,
    trials_per_task=10**9,
    needs_data=True,
)
REAL_SHOWERS = Suite(
    description="A region under three days of measured showers. Needs --data.",
    cases={"as measured": 1.0, "10 times faster": 10.0},
    row_type=SourceFreeRun,
    run_task=_run_storm,
    summarize=false_alarms.summarize_episodes,
    default_trial_count=50,
    needs_data=True,
)
