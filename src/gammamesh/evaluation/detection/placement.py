"""Draws the scenarios of single-source trials."""

import math
from collections.abc import Iterator
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.evaluation.detection.city import (
    City,
    Position,
    expand_bounds,
    get_center,
    get_city,
    surround_position,
)
from gammamesh.evaluation.detection.replay import Calibration
from gammamesh.evaluation.detection.suite import Task
from gammamesh.simulator.ground_truth import events
from gammamesh.simulator.ground_truth.detectors import DAY_S, Detectors
from gammamesh.simulator.ground_truth.scenario import Fault, Realism, Scenario, Shower, SourceTruth
from gammamesh.simulator.ground_truth.sources import compute_excess

LEARNING_SHOWER_COUNT = 2
_LEARNING_INTERVAL_S = 7200
_RAIN_WINDOW_S = 7200


class Conditions(Struct, frozen=True, kw_only=True):
    """`strength_cps` defaults to the target. `nearest_cps` scales it to the nearest detector.

    The source appears in dry weather, during a shower's `rise`, in the hour `after` the rise, or
    at a uniform time of a `week` with one shower a day. With `is_learned`, the calibration holds
    earlier showers. `dead_fraction` of the detectors die when the calibration ends.
    """

    strength_cps: float | None = None
    nearest_cps: float | None = None
    weather: Literal["dry", "rise", "after", "week"] = "dry"
    is_learned: bool = False
    dead_fraction: float = 0.0
    realism: Realism = Realism()
    calibration_s: int | None = None
    lead_s: int = 200


def draw_seed(generator: np.random.Generator) -> int:
    return int(generator.integers(2**62))


def draw_calibration(
    task: Task,
    generator: np.random.Generator,
    position_m: Position,
    conditions: Conditions | None = None,
) -> Calibration:
    """Return the calibration of fresh detectors, with any earlier showers over `position_m`."""
    conditions = conditions or Conditions()
    options = task.options
    end_s = options.calibration_s if conditions.calibration_s is None else conditions.calibration_s
    scenario = Scenario(seed=draw_seed(generator), realism=conditions.realism)
    for _ in range(LEARNING_SHOWER_COUNT if conditions.is_learned else 0):
        shower = events.draw_shower(generator, position_m, end_s)
        scenario = replace(scenario, showers=(*scenario.showers, shower))
        end_s += _LEARNING_INTERVAL_S
    return Calibration(get_city(options), options.config.detection, scenario, end_s)


def draw_trials(task: Task, conditions: Conditions) -> Iterator[tuple[Calibration, Scenario]]:
    """Yield the task's scenarios. They share one tile and one calibration."""
    generator = task.create_generator()
    city = get_city(task.options)
    tile_m = city.draw_tile(generator)
    calibration = draw_calibration(task, generator, get_center(tile_m), conditions)
    strength_cps = conditions.strength_cps or calibration.config.target_strength_cps
    for trial_generator in generator.spawn(task.trial_count):
        position_m = city.draw_position(trial_generator, tile_m)
        start_s = calibration.end_s + conditions.lead_s + int(trial_generator.integers(100))
        source = events.draw_source(trial_generator, position_m, strength_cps, start_s)
        scenario = replace(calibration.scenario, noise_seed=draw_seed(trial_generator))
        if conditions.nearest_cps is not None:
            excess_cps = measure_nearest_excess(city, scenario, source)
            source = replace(
                source, strength_cps=strength_cps * conditions.nearest_cps / excess_cps
            )
        showers, wait_s = _draw_weather(trial_generator, conditions, position_m, start_s)
        nearby = city.find_detectors(expand_bounds(tile_m, 600))
        dead = nearby[trial_generator.random(len(nearby)) < conditions.dead_fraction].tolist()
        scenario = replace(
            scenario,
            sources=(replace(source, start_s=start_s + wait_s),),
            showers=scenario.showers + showers,
            faults=tuple(Fault(detector=d, kind="dead", start_s=calibration.end_s) for d in dead),
        )
        yield calibration, scenario


def _draw_weather(
    generator: np.random.Generator, conditions: Conditions, position_m: Position, start_s: int
) -> tuple[tuple[Shower, ...], int]:
    """Return showers that reach no nearby region before `start_s`, and the source's offset."""
    phase = generator.random()
    is_outside_window = conditions.weather == "week" and phase * DAY_S > _RAIN_WINDOW_S
    if conditions.weather == "dry" or is_outside_window:
        return (), 0
    approach_s = 200
    shower = events.draw_shower(generator, position_m, start_s + approach_s)
    offsets_s = {
        "rise": phase * shower.rise_s,
        "after": shower.rise_s + phase * 3600,
        "week": phase * DAY_S,
    }
    return (shower,), approach_s + math.floor(offsets_s[conditions.weather])


def measure_nearest_excess(city: City, scenario: Scenario, source: SourceTruth) -> float:
    """Return the true excess cps at the detector nearest to `source`."""
    indexes = city.find_detectors(surround_position((source.x_m, source.y_m), 200))
    detectors = Detectors(city.site, scenario, indexes)
    nearest = np.hypot(detectors.x_m - source.x_m, detectors.y_m - source.y_m).argmin()
    return float(compute_excess(source, detectors, np.zeros(1))[0, nearest])
