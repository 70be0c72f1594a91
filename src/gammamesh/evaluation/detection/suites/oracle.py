"""The false-alarm rates of the oracles, which justify their thresholds."""

import math

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.evaluation.detection.city import expand_bounds, get_center, get_city
from gammamesh.evaluation.detection.methods import oracle
from gammamesh.evaluation.detection.methods.geometry import list_cells
from gammamesh.evaluation.detection.placement import draw_seed
from gammamesh.evaluation.detection.report import Report, Table
from gammamesh.evaluation.detection.statistics import format_rate, measure_share
from gammamesh.evaluation.detection.suite import Options, Suite, Task
from gammamesh.simulator.ground_truth import events
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

_EPISODE_S = 900
_THRESHOLDS_NATS = (14, 16, 18, 20)


class Peak(Struct):
    statistic: float
    cell_seconds: int
    is_corroborated_alarm: bool


def _run_episodes(task: Task, has_fault: bool) -> list[Peak]:
    generator, city = task.create_generator(), get_city(task.options)
    config = task.options.config.detection
    tile_m = city.draw_tile(generator)
    indexes = city.find_detectors(expand_bounds(tile_m, 100))
    cells_m, points_m = list_cells(tile_m), city.get_points(indexes)
    scenario = Scenario(seed=draw_seed(generator))
    baseline_cps = World(city.site, scenario, indexes).detectors.baseline_cps
    test = oracle.Oracle(cells_m, points_m, baseline_cps, config.target_strength_cps)
    threshold = oracle.compute_threshold(city.area_m2, config.false_alarms_per_week / 2)
    central = int(indexes[np.linalg.norm(points_m[:, :2] - get_center(tile_m), axis=1).argmin()])
    peaks = []
    for noise_seed in range(task.trial_count):
        faults = (events.draw_fault(generator, central, "hot", 0),) if has_fault else ()
        world = World(city.site, replace(scenario, noise_seed=noise_seed, faults=faults), indexes)
        statistic, corroboration = test.compute_statistics(
            world.draw_counts(0, _EPISODE_S), world.compute_background(0, _EPISODE_S)
        )
        is_alarm = (statistic >= threshold) & (corroboration >= oracle.CORROBORATION_NATS)
        peaks.append(Peak(float(statistic.max()), len(cells_m) * _EPISODE_S, bool(is_alarm.any())))
    return peaks


def _summarize(cases: dict[str, list[Peak]], options: Options) -> Report:
    quiet, hot = cases.get("quiet", []), cases.get("hot detector", [])
    rows = []
    for threshold in _THRESHOLDS_NATS if quiet else ():
        count = sum(peak.statistic >= threshold for peak in quiet)
        bound = sum(peak.cell_seconds for peak in quiet) * math.exp(-threshold)
        rows.append(
            {
                "Threshold": threshold,
                "Alarms": count,
                "Share of the bound": format_rate(count, bound),
            }
        )
    share = measure_share(peak.is_corroborated_alarm for peak in hot)
    hot_row = {"Corroborated oracle's false alarms": share.format_count()}
    return Report([Table("Counting noise", rows), Table("15 minutes of a hot detector", [hot_row])])


ORACLE = Suite(
    description="The oracles' own false alarms. A trial is 15 minutes of 200 x 200 m.",
    cases={"quiet": False, "hot detector": True},
    row_type=Peak,
    run_task=_run_episodes,
    summarize=_summarize,
    default_trial_count=10_000,
    trials_per_task=50,
)
