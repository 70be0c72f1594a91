"""Start-up, a source's removal, a source that stays for a day, and calibration cases."""

import math

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.evaluation.detection.placement import Conditions, draw_trials
from gammamesh.evaluation.detection.replay import Calibration, Replay
from gammamesh.evaluation.detection.report import Check, Report, Table
from gammamesh.evaluation.detection.statistics import (
    compute_quantile,
    format_quantile,
    format_quantiles,
    measure_share,
)
from gammamesh.evaluation.detection.suite import Options, Suite, Task
from gammamesh.evaluation.detection.trial import (
    HORIZON_S,
    advance_to_alarm,
    find_later_source,
    start_replay,
)
from gammamesh.model.decision import Reason, Verdict
from gammamesh.simulator.ground_truth import events
from gammamesh.simulator.ground_truth.detectors import DAY_S

_PRESENCE_S = 300
_SHOWER_INTERVAL_S = 8 * 3600
_RESTART_INTERVAL_S = 3 * 3600


class Clearing(Struct):
    """Seconds until the source's region was clear, or None if not within HORIZON_S."""

    after_start_s: int | None
    after_removal_s: int | None


def _run_clearing(task: Task, conditions: Conditions) -> list[Clearing]:
    rows = []
    for calibration, scenario in draw_trials(task, conditions):
        start_s = scenario.sources[0].start_s
        truth = replace(scenario.sources[0], end_s=(end_s := start_s + _PRESENCE_S))
        replay = start_replay(calibration, replace(scenario, sources=(truth,)))
        region = calibration.city.find_region((truth.x_m, truth.y_m)).region
        replay.advance(end_s + HORIZON_S)
        rows.append(
            Clearing(
                replay.history.measure_time_to_clear(region, calibration.end_s, start_s),
                replay.history.measure_time_to_clear(region, end_s, replay.end_s),
            )
        )
    return rows


def _summarize_clearing(cases: dict[str, list[Clearing]], options: Options) -> Report:
    delays = {"start-up": [row.after_start_s for row in next(iter(cases.values()))]}
    for case, rows in cases.items():
        delays[f"removal of {case}"] = [row.after_removal_s for row in rows]
    table_rows = [
        {
            "After": name,
            "Trials": len(v),
            "p50 / p95 / p99 (s)": format_quantiles(v, 0.5, 0.95, 0.99),
        }
        for name, v in delays.items()
    ]
    checks = [
        Check(
            f"Clear within 120 s (p95) of {name}",
            format_quantile(v, 0.95),
            compute_quantile(v, 0.95) <= 120,
        )
        for name, v in delays.items()
    ]
    return Report([Table("Time to clear", table_rows)], checks)


class Persistence(Struct):
    """`lapse_s` is the time after the first alarm in which no nearby region was in alarm."""

    is_found: bool
    lapse_s: int
    incident_count: int
    final_strength_ratio: float | None


def _run_persistence(task: Task, conditions: Conditions) -> list[Persistence]:
    ((calibration, scenario),) = draw_trials(task, conditions)
    generator, truth = task.create_generator(), scenario.sources[0]
    duration_s = task.options.duration_s or DAY_S
    end_s = truth.start_s + duration_s
    showers = tuple(
        events.draw_shower(
            generator, (truth.x_m, truth.y_m), start_s + generator.uniform(600, 3600)
        )
        for start_s in range(truth.start_s, end_s, _SHOWER_INTERVAL_S)
    )
    replay = start_replay(calibration, replace(scenario, showers=scenario.showers + showers))
    delay_s = advance_to_alarm(replay, truth, truth.start_s + HORIZON_S)
    # One restart falls in each shower's rise, where the state is hardest to carry over.
    restarts_s = [round(shower.start_s + shower.rise_s / 2) for shower in showers]
    restarts_s += range(truth.start_s + _RESTART_INTERVAL_S, end_s, _RESTART_INTERVAL_S)
    for restart_s in sorted(restarts_s):
        if replay.end_s < restart_s < end_s:
            replay.advance(restart_s)
            replay.restart()
    replay.advance(end_s)
    is_alarm = np.any(
        [
            replay.history.mark_verdict(
                layout.region, Verdict.ALARM, truth.start_s + (delay_s or 0), end_s
            )
            for layout in replay.layouts
        ],
        axis=0,
    )
    final = find_later_source(replay.history, truth, end_s)
    ratio = final.strength_cps / truth.strength_cps if final else None
    incident_count = len(replay.history.list_incidents())
    return [Persistence(delay_s is not None, int((~is_alarm).sum()), incident_count, ratio)]


def _summarize_persistence(cases: dict[str, list[Persistence]], options: Options) -> Report:
    table_rows, checks = [], []
    for case, rows in cases.items():
        held = measure_share(row.is_found and row.lapse_s == 0 for row in rows)
        ratios = [row.final_strength_ratio or 0.0 for row in rows]
        table_rows.append(
            {
                "Case": case,
                "Trials": len(rows),
                "Always in alarm": str(held),
                "Longest time out of alarm (s)": max(row.lapse_s for row in rows),
                "One incident": str(measure_share(row.incident_count == 1 for row in rows)),
                "Final strength / truth, min / p50": f"{min(ratios):.2f} / {np.median(ratios):.2f}",
            }
        )
        measured = f"{held.success_count} of {held.trial_count}"
        checks.append(Check(f"{case}: stays in alarm", measured, held.value == 1))
    return Report([Table("A source that stays, through showers and restarts", table_rows)], checks)


class ColdStart(Struct):
    """A region without calibration. The source appears at `calibration_s`."""

    starts_calibrating: bool
    ready_s: int | None
    false_alarm_count: int
    delay_s: int | None


def _run_cold_start(task: Task, conditions: Conditions) -> list[ColdStart]:
    rows = []
    for calibration, scenario in draw_trials(task, conditions):
        truth = scenario.sources[0]
        region = calibration.city.find_region((truth.x_m, truth.y_m)).region
        truth = replace(truth, start_s=task.options.calibration_s)
        replay = start_replay(calibration, replace(scenario, sources=(truth,)))
        decisions = [d for d in replay.history.decisions if d.region == region]
        rows.append(
            ColdStart(
                decisions[0].reason == Reason.CALIBRATING,
                next((d.time_s for d in decisions if d.reason != Reason.CALIBRATING), None),
                len(replay.history.list_incidents()),
                advance_to_alarm(replay, truth, truth.start_s + HORIZON_S),
            )
        )
    return rows


def _summarize_cold_start(cases: dict[str, list[ColdStart]], options: Options) -> Report:
    table_rows = [
        {
            "Case": case,
            "Trials": len(rows),
            "Ready p50 / max (s)": format_quantiles((row.ready_s for row in rows), 0.5, 1),
            "False alarms": sum(row.false_alarm_count for row in rows),
            "Later source, delay p50 / p95 (s)": format_quantiles(
                (r.delay_s for r in rows), 0.5, 0.95
            ),
        }
        for case, rows in cases.items()
    ]
    share = measure_share(row.starts_calibrating for rows in cases.values() for row in rows)
    check = Check("Starts undecided (calibrating)", str(share), share.value == 1)
    return Report([Table("Start without calibration", table_rows)], [check])


class HotSpot(Struct):
    """Whether a detector within 60 m of the source, or one elsewhere, is flagged."""

    is_flagged: bool
    is_flagged_elsewhere: bool


def _run_hot_spot(task: Task, strength_cps: float) -> list[HotSpot]:
    rows = []
    for clean, scenario in draw_trials(task, Conditions()):
        truth = replace(scenario.sources[0], start_s=0, strength_cps=strength_cps)
        scenario = replace(scenario, sources=(truth,))
        calibration = Calibration(clean.city, clean.config, scenario, clean.end_s)
        region = clean.city.find_region((truth.x_m, truth.y_m))
        replay = Replay(calibration, [region], scenario)
        replay.advance(clean.end_s + 120)
        specs = [
            region.detectors[slot]
            for slot in replay.network.monitors[region.region].get_health().hot_spot_slots
        ]
        distances_m = [math.hypot(spec.x_m - truth.x_m, spec.y_m - truth.y_m) for spec in specs]
        is_near = min(distances_m, default=math.inf) <= 60
        rows.append(HotSpot(is_near, bool(specs) and not is_near))
    return rows


def _summarize_hot_spot(cases: dict[str, list[HotSpot]], options: Options) -> Report:
    table_rows = [
        {
            "Case": case,
            "Flagged within 60 m": str(measure_share(row.is_flagged for row in rows)),
            "Flagged only elsewhere": str(measure_share(row.is_flagged_elsewhere for row in rows)),
        }
        for case, rows in cases.items()
    ]
    return Report([Table("A source that was present throughout the calibration", table_rows)])


CLEAR = Suite(
    description="Time to clear after start-up and after a source's removal.",
    cases={f"strength {s}": Conditions(strength_cps=s, lead_s=400) for s in (3.5, 200)},
    row_type=Clearing,
    run_task=_run_clearing,
    summarize=_summarize_clearing,
    default_trial_count=500,
    trials_per_task=10,
)
LONG_LIVED = Suite(
    description="A source that stays for 24 hours, through three showers and ten restarts.",
    cases={f"strength {strength}": Conditions(strength_cps=strength) for strength in (3.5, 20)},
    row_type=Persistence,
    run_task=_run_persistence,
    summarize=_summarize_persistence,
    default_trial_count=50,
)
COLD_START = Suite(
    description="Regions that start with no calibration. A source appears at --calibration-s.",
    cases={
        "dry": Conditions(calibration_s=0),
        "a shower while calibrating": Conditions(calibration_s=0, weather="rise", lead_s=0),
    },
    row_type=ColdStart,
    run_task=_run_cold_start,
    summarize=_summarize_cold_start,
    default_trial_count=200,
    trials_per_task=5,
)
HOT_SPOTS = Suite(
    description="Whether a source that was present during calibration is flagged.",
    cases={f"strength {strength:g}": strength for strength in (0.0, 3.5, 10.0, 30.0, 100.0)},
    row_type=HotSpot,
    run_task=_run_hot_spot,
    summarize=_summarize_hot_spot,
    default_trial_count=200,
    trials_per_task=5,
)
