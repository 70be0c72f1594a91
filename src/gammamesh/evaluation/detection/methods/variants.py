"""Every practical method on every background estimate, the engine's included."""

import itertools

import numpy as np

from gammamesh.engine import trace_background
from gammamesh.evaluation.detection.city import expand_bounds
from gammamesh.evaluation.detection.methods.backgrounds import MOVING_AVERAGES, WARM_UP_S
from gammamesh.evaluation.detection.methods.practical import METHOD_NAMES, PracticalMethods
from gammamesh.evaluation.detection.replay import Calibration
from gammamesh.model.site import Bounds, RegionLayout
from gammamesh.simulator.ground_truth.detectors import Floats
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World

ENGINE_BACKGROUND = "engine's background"
VARIANTS = tuple(itertools.product([*MOVING_AVERAGES, ENGINE_BACKGROUND], METHOD_NAMES))
"""(background, method), in the order of the traces."""

_SCALE_REACH_M = 170.0
_SETTLING_S = 60


def compute_variant_traces(
    calibration: Calibration,
    region: RegionLayout,
    scenario: Scenario,
    bounds_m: Bounds,
    span_s: tuple[int, int],
) -> Floats:
    """Return the traces [variants, seconds of span_s, levels] for sources inside `bounds_m`.

    `span_s` starts at least WARM_UP_S after the calibration. The engine's background is `region`'s.
    """
    city, target_cps = calibration.city, calibration.config.target_strength_cps
    first_s, end_s = span_s
    scored = slice(first_s - end_s - _SETTLING_S, None)

    indexes = city.find_detectors(expand_bounds(bounds_m, _SCALE_REACH_M))
    points_m = city.get_points(indexes)
    world = World(city.site, scenario, indexes)
    counts = world.draw_counts(first_s - WARM_UP_S, end_s - first_s + WARM_UP_S)
    methods = PracticalMethods(bounds_m, points_m, target_cps)
    traces = [
        methods.compute_traces(counts[scored], average.estimate(counts, points_m)[scored])
        for average in MOVING_AVERAGES.values()
    ]

    indexes = np.array([spec.index for spec in region.detectors])
    world = World(city.site, scenario, indexes)
    counts = world.draw_counts(calibration.end_s, end_s - calibration.end_s)
    state = calibration.get_state(region)
    assert state is not None
    expected, _ = trace_background(region, calibration.config, state, calibration.end_s, counts)
    methods = PracticalMethods(bounds_m, city.get_points(indexes), target_cps)
    traces.append(
        methods.compute_traces(counts[scored], np.maximum(expected[scored], 1.0, dtype=float))
    )
    return np.concatenate(traces)[:, _SETTLING_S:]
