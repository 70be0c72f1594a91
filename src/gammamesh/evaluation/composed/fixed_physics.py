"""Turns a composed scenario into counts with the physics of `gammamesh generate`."""

import math
from itertools import pairwise

import numpy as np
from msgspec.structs import replace

from gammamesh.simulator.composed import events as composed
from gammamesh.simulator.composed.physics import compute_efficiency_error
from gammamesh.simulator.ground_truth import events
from gammamesh.simulator.ground_truth.scenario import Obstruction, Scenario, Shower, SourceTruth
from gammamesh.simulator.ground_truth.world import World

RAMP_STEP_COUNT = 500
"""Its sources are constant, so a ramp is a series of this many."""


class FixedPhysics:
    """A `GroundTruth`. It has no beams or scatter. Its obstructions are round and abrupt."""

    response_variation = 0.0

    def __init__(self, scenario: composed.Scenario) -> None:
        converted = convert_events(scenario, Scenario(seed=scenario.seed))
        self._realism = converted.realism
        self._world = world = World(scenario.site, replace(converted, sources=()))
        if (efficiency := scenario.site.efficiency) is not None:
            world.detectors.efficiency *= efficiency
            world.detectors.baseline_cps *= efficiency
        for source in converted.sources:
            world.add_source(source)

    def generate_counts(self, first_s: int, end_s: int) -> composed.Counts:
        return self._world.draw_counts(first_s, end_s - first_s)

    def compute_mean_counts(self, first_s: int, end_s: int) -> composed.Floats:
        rates_cps = self._world.compute_rates(first_s, end_s - first_s).astype(np.float64)
        return rates_cps / (1 + self._realism.dead_time_s * rates_cps)

    def get_scatter_sd(self, emitter: composed.Emitter) -> float:
        return compute_efficiency_error(
            self._realism.efficiency_spread, self._realism.siting_spread
        )


def convert_events(scenario: composed.Scenario, base: Scenario) -> Scenario:
    """Return `base` with the emitters, showers and obstructions of `scenario` appended."""
    generator, site = np.random.default_rng(scenario.seed), scenario.site
    center_m = float(site.x_m.mean()), float(site.y_m.mean())
    showers = [
        _convert_shower(generator, center_m, item) for item in scenario.list_events(composed.Shower)
    ]
    obstructions = map(_convert_obstruction, scenario.list_events(composed.Obstruction))
    sources = [
        source
        for emitter in scenario.list_events(composed.Emitter)
        if not emitter.is_cancelled
        for source in _convert_emitter(generator, emitter)
    ]
    return replace(
        base,
        sources=(*base.sources, *sources),
        showers=(*base.showers, *showers),
        obstructions=(*base.obstructions, *obstructions),
    )


def _convert_shower(
    generator: np.random.Generator, center_m: composed.Point, item: composed.Shower
) -> Shower:
    """The front starts far enough upwind to reach no detector before `item.first_s`."""
    shower = events.draw_shower(generator, center_m, item.first_s)
    return replace(
        shower,
        start_s=shower.start_s + 600 / shower.speed_m_s,
        earliest_s=item.first_s,
        peak_fraction=item.peak_rise,
        rise_s=shower.rise_s * max(item.peak_rise, 0.3) / max(shower.peak_fraction, 0.3),
        duration_s=max(item.end_s - item.first_s - shower.rise_s, 0),
    )


def _convert_obstruction(item: composed.Obstruction) -> Obstruction:
    x_m, y_m = np.mean([item.start_m, item.stop_m], axis=0).tolist()
    half_m = item.half_distance_m + math.dist(item.start_m, item.stop_m) / 4
    return Obstruction(
        x_m=x_m,
        y_m=y_m,
        start_s=item.first_s,
        end_s=item.end_s,
        radius_m=math.sqrt(2) * half_m,
        fraction=item.depth,
    )


def _convert_emitter(generator: np.random.Generator, item: composed.Emitter) -> list[SourceTruth]:
    standing = events.draw_source(generator, item.position_m, item.strength_cps, item.rest_s)
    if isinstance(item, composed.Traveler):
        return _convert_traveler(item, standing)
    sources = [replace(standing, end_s=item.end_s)] if item.rest_s < item.end_s else []
    if item.final_strength_cps is not None:
        edges_s = np.linspace(item.first_s, item.first_s + item.ramp_s, RAMP_STEP_COUNT, dtype=int)
        steps = zip(
            edges_s, [*edges_s[1:], item.end_s], item.compute_strengths(edges_s), strict=True
        )
        sources = [
            replace(standing, start_s=int(first_s), end_s=int(end_s), strength_cps=float(cps))
            for first_s, end_s, cps in steps
        ]
    if item.origin_m is not None and item.travel_s > 0:
        (x_m, y_m), (east_m, north_m) = (
            item.origin_m,
            np.subtract(item.position_m, item.origin_m).tolist(),
        )
        velocity_m_s = east_m / item.travel_s, north_m / item.travel_s
        end_s = min(item.rest_s, item.end_s)
        sources.append(
            replace(
                standing,
                x_m=x_m,
                y_m=y_m,
                start_s=item.first_s,
                end_s=end_s,
                velocity_m_s=velocity_m_s,
            )
        )
    return sources


def _convert_traveler(item: composed.Traveler, standing: SourceTruth) -> list[SourceTruth]:
    """Return a source for each leg. Its anisotropy has the traveler's `shielding_ratio`."""
    anisotropy = (item.shielding_ratio - 1) / (item.shielding_ratio + 1)
    return [
        replace(
            standing,
            x_m=x_m,
            y_m=y_m,
            start_s=first_s,
            end_s=end_s,
            velocity_m_s=((end_x_m - x_m) / (end_s - first_s), (end_y_m - y_m) / (end_s - first_s)),
            strength_cps=item.strength_cps / (1 + anisotropy),
            anisotropy=anisotropy,
            bearing_rad=standing.bearing_rad + float(item.compute_headings(np.array(first_s))),
        )
        for (first_s, x_m, y_m), (end_s, end_x_m, end_y_m) in pairwise(item.waypoints)
    ]
