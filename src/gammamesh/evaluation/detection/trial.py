"""One source, scored by the engine and by both oracles on the same counts."""

import numpy as np
from msgspec import Struct

from gammamesh.engine import CellClass
from gammamesh.evaluation.detection.city import surround_position
from gammamesh.evaluation.detection.history import History, measure_error
from gammamesh.evaluation.detection.methods.oracle import LocalOracle
from gammamesh.evaluation.detection.placement import (
    Conditions,
    draw_trials,
    measure_nearest_excess,
)
from gammamesh.evaluation.detection.replay import Calibration, Replay
from gammamesh.evaluation.detection.suite import Task
from gammamesh.evaluation.matching import compute_match_distance
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Source, Verdict
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth

DEADLINE_S = 90
COVERED_DEADLINE_S = 80
CLEAR_DEADLINE_S = 180
HORIZON_S = 900
_REGION_REACH_M = 50.0
_STEP_S = 30


class Estimate(Struct):
    """A report against the truth. `strength_error` is relative and signed."""

    x_m: float
    y_m: float
    error_m: float
    radius_m: float
    strength_error: float
    is_strength_in_interval: bool


class Trial(Struct, kw_only=True):
    """Delays are None if nothing was found within HORIZON_S.

    `later` is a minute after the alarm, and None if the incident was no longer open.
    `is_false_clear`: no alarm yet, and the source's region is clear at the deadline of its cell.
    """

    source: SourceTruth
    nearest_cps: float
    cell_class: CellClass
    delay_s: int | None
    oracle_delay_s: int | None
    corroborated_delay_s: int | None
    first: Estimate | None
    later: Estimate | None
    incident_count: int
    is_false_clear: bool


def _compare_estimate(source: Source, truth: SourceTruth) -> Estimate:
    return Estimate(
        source.x_m,
        source.y_m,
        measure_error(source, truth, truth.start_s),
        source.radius_m,
        source.strength_cps / truth.strength_cps - 1,
        source.strength_low_cps <= truth.strength_cps <= source.strength_high_cps,
    )


def find_later_source(history: History, truth: SourceTruth, time_s: int) -> Source | None:
    """Return the open incident nearest to `truth` at `time_s`, if one matches it."""
    errors_m = [
        (measure_error(source, truth, time_s), source)
        for source in history.list_open_sources(time_s)
    ]
    error_m, source = min(errors_m, key=lambda pair: pair[0], default=(np.inf, None))
    return source if source and error_m <= compute_match_distance(source.radius_m) else None


def start_replay(
    calibration: Calibration, scenario: Scenario, config: DetectionConfig | None = None
) -> Replay:
    """Return the regions near the scenario's first source, advanced to its appearance."""
    truth = scenario.sources[0]
    bounds_m = surround_position((truth.x_m, truth.y_m), _REGION_REACH_M)
    replay = Replay(calibration, calibration.city.find_regions(bounds_m), scenario, config)
    replay.advance(truth.start_s)
    return replay


def advance_to_alarm(replay: Replay, truth: SourceTruth, end_s: int) -> int | None:
    """Advance until `truth` is found or `end_s` is reached, and return the delay."""
    while (delay_s := replay.history.measure_delay(truth)) is None and replay.end_s < end_s:
        replay.advance(min(replay.end_s + _STEP_S, end_s))
    return delay_s


def score_trial(
    calibration: Calibration, scenario: Scenario, config: DetectionConfig | None = None
) -> Trial:
    city, truth = calibration.city, scenario.sources[0]
    region = city.find_region((truth.x_m, truth.y_m)).region
    replay = start_replay(calibration, scenario, config)
    history = replay.history
    cell_class = get_cell_class(replay, region, truth)
    delay_s = advance_to_alarm(replay, truth, truth.start_s + HORIZON_S)
    first = later = None
    if alarm := history.find_alarm(truth):
        first = _compare_estimate(alarm[1], truth)
        replay.advance(alarm[0].time_s + 61)
        if source := find_later_source(history, truth, alarm[0].time_s + 60):
            later = _compare_estimate(source, truth)

    deadline_s = CLEAR_DEADLINE_S if cell_class == CellClass.COVERED else HORIZON_S
    standing = history.get_standing(truth.start_s + deadline_s - 1).get(region)
    is_missed = cell_class != CellClass.BLIND and (delay_s is None or delay_s > deadline_s)
    oracle = LocalOracle(city, calibration.config, scenario).measure_delays(scenario, HORIZON_S)
    return Trial(
        source=truth,
        nearest_cps=measure_nearest_excess(city, scenario, truth),
        cell_class=cell_class,
        delay_s=delay_s,
        oracle_delay_s=oracle.plain_s,
        corroborated_delay_s=oracle.corroborated_s,
        first=first,
        later=later,
        incident_count=len(history.list_incidents()),
        is_false_clear=is_missed and standing is not None and standing.verdict == Verdict.CLEAR,
    )


def get_cell_class(replay: Replay, region: int, truth: SourceTruth) -> CellClass:
    coverage = replay.network.monitors[region].get_coverage()
    row, column = abs(coverage.y_m - truth.y_m).argmin(), abs(coverage.x_m - truth.x_m).argmin()
    return CellClass(coverage.classes[row, column])


def run_trials(task: Task, conditions: Conditions) -> list[Trial]:
    return [score_trial(*trial) for trial in draw_trials(task, conditions)]
