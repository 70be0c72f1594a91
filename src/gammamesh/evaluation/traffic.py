"""The harmless events of the `working-port` campaign, for the site of a live cluster."""

import math

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gammamesh.evaluation.composed.fixed_physics import convert_events
from gammamesh.evaluation.composed.threats import (
    LEAD_S,
    LINGER_S,
    NEIGHBOR_CPS,
    STACK_DISTANCE_M,
)
from gammamesh.model.site import Site
from gammamesh.simulator.composed.composer import Composer
from gammamesh.simulator.composed.events import Gap, Point
from gammamesh.simulator.composed.working_port import Port
from gammamesh.simulator.ground_truth.scenario import Fault, Obstruction, Scenario, SourceTruth
from gammamesh.simulator.ground_truth.sources import compute_falloff


class Traffic(Struct, frozen=True):
    """`legs` are the hotspots, and the straight parts of each cargo's and patient's route.

    `gaps` has a fault for each detector that is silent for a while.
    """

    legs: tuple[SourceTruth, ...] = ()
    stacks: tuple[Obstruction, ...] = ()
    gaps: tuple[Fault, ...] = ()

    def extend_scenario(self, scenario: Scenario) -> Scenario:
        return replace(
            scenario,
            sources=scenario.sources + self.legs,
            obstructions=scenario.obstructions + self.stacks,
            faults=scenario.faults + self.gaps,
        )

    def measure_distance(self, position_m: Point, time_s: float) -> float:
        """Return the distance in meters to the routes of the `LINGER_S` until `time_s`."""
        passages = self._list_passages(position_m, time_s - LINGER_S, time_s)
        return min((distance_m for _, distance_m in passages), default=math.inf)

    def is_near(self, source: SourceTruth, detectors: set[int], last_s: float) -> bool:
        """Return whether traffic disturbs `source`, which `detectors` see, until `last_s`."""
        position_m, first_s = (source.x_m, source.y_m), source.start_s - LEAD_S
        return (
            any(
                leg.strength_cps * compute_falloff(np.array(distance_m)) >= NEIGHBOR_CPS
                for leg, distance_m in self._list_passages(position_m, first_s, last_s)
            )
            or any(
                time_s is not None and first_s <= time_s <= last_s
                for stack in self._list_stacks(position_m)
                for time_s in (stack.start_s, stack.end_s)
            )
            or any(
                gap.detector in detectors and gap.start_s <= last_s and first_s < (gap.end_s or 0)
                for gap in self.gaps
            )
        )

    def _list_stacks(self, position_m: Point) -> list[Obstruction]:
        return [
            stack
            for stack in self.stacks
            if math.dist(position_m, (stack.x_m, stack.y_m)) <= stack.radius_m + STACK_DISTANCE_M
        ]

    def _list_passages(
        self, position_m: Point, first_s: float, last_s: float
    ) -> list[tuple[SourceTruth, float]]:
        """Return each leg from `first_s` through `last_s`, with its least distance in that time."""
        passages = []
        for leg in self.legs:
            start_s, end_s = max(leg.start_s, first_s), min(leg.end_s or last_s, last_s)
            if start_s <= end_s:
                (x_m, y_m), (east_m_s, north_m_s) = leg.get_position(0), leg.velocity_m_s
                along = (position_m[0] - x_m) * east_m_s + (position_m[1] - y_m) * north_m_s
                closest_s = min(max(along / (east_m_s**2 + north_m_s**2 or 1), start_s), end_s)
                passages.append((leg, math.dist(position_m, leg.get_position(closest_s))))
        return passages


def draw_traffic(
    site: Site, seed: int, first_s: int, end_s: int, threat_count: int = 0
) -> tuple[Traffic, list[Point]]:
    """Return the traffic from `first_s` until `end_s`, and up to `threat_count` positions in it."""
    composer = Composer(np.random.default_rng([seed, 2]), site)
    port = Port(composer)
    port.add_traffic(first_s, end_s)
    port.add_gaps(first_s, end_s)
    scenario = composer.build_scenario(end_s)
    converted = convert_events(scenario, Scenario())
    gaps = tuple(
        Fault(detector=column, kind="dead", start_s=gap.first_s, end_s=gap.end_s)
        for gap in scenario.list_events(Gap)
        for column in gap.columns
    )
    traffic = Traffic(converted.sources, converted.obstructions, gaps)
    return traffic, port.draw_threat_positions(threat_count)
