"""What happens in a scenario, apart from the physics that turns it into counts.

Times are site seconds, and an event lasts from `first_s` up to but excluding `end_s`.
"""

from collections.abc import Callable
from dataclasses import dataclass
from enum import StrEnum
from typing import Protocol, TypeVar

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gammamesh.model.site import Bounds, RegionLayout, Site

CALIBRATION_S = 1800
"""Seconds at the start of each scenario without sources, showers or faults."""
DAY_S = 86_400
DRYING_S = 3 * 3600
"""A shower's rise has decayed to a few percent of its peak after this long."""
TARGET_STRENGTH_CPS = 3.5
REFERENCE_DISTANCE_M = 25.0
SURVEY_RADIUS_M = 60.0
"""An operator accepts the incidents within this distance of the surveyed position."""

Floats = NDArray[np.float64]
Counts = NDArray[np.int32]
Point = tuple[float, float]


class Event(Struct, frozen=True, kw_only=True):
    first_s: int
    end_s: int


class Emitter(Event, frozen=True, kw_only=True):
    """A point source. `kind` names the condition that it tests.

    It moves from `origin_m` to `position_m` in its first `travel_s` seconds. `strength_cps` is the
    excess at a nominal detector 25 m away in its weakest direction, and `beam_gain` times that in
    its strongest. If `is_cancelled`, its container removes exactly the counts that it adds.
    With `final_strength_cps`, its strength changes linearly to that in its first `ramp_s` seconds.
    `scatter_sd` is the log spread of a further factor on its path to each detector.
    If `is_neighbor`, it only disturbs the threats, and its own delay is not measured.
    """

    kind: str
    position_m: Point
    strength_cps: float
    origin_m: Point | None = None
    travel_s: int = 0
    beam_gain: float = 1.0
    is_cancelled: bool = False
    final_strength_cps: float | None = None
    ramp_s: int = 1
    scatter_sd: float = 0.0
    is_neighbor: bool = False

    @property
    def rest_s(self) -> int:
        """The first second at `position_m`."""
        return self.first_s + self.travel_s

    def compute_strengths(self, times_s: NDArray[np.int64]) -> Floats:
        """Return the strength in cps at each of `times_s`, at which it is present."""
        final_cps = (
            self.strength_cps if self.final_strength_cps is None else self.final_strength_cps
        )
        ramp = (0, self.ramp_s), (self.strength_cps, final_cps)
        return np.asarray(np.interp(times_s - self.first_s, *ramp))

    def compute_positions(self, times_s: NDArray[np.int64]) -> Floats:
        """Return the positions [times, 2] in meters."""
        remaining = np.clip((self.rest_s - times_s) / max(self.travel_s, 1), 0, 1)
        offset_m = np.subtract(self.origin_m or self.position_m, self.position_m)
        return np.asarray(self.position_m + remaining[:, None] * offset_m)


class Traveler(Emitter, frozen=True, kw_only=True):
    """An emitter that moves at a constant velocity between `waypoints` of (time_s, x_m, y_m).

    It stops where two consecutive waypoints have one position. `position_m` is one of them, and
    `travel_s` is its whole duration. Its body or vehicle divides the flux in one sector, which
    turns with it, by `shielding_ratio`. `strength_cps` holds outside that sector.
    """

    waypoints: tuple[tuple[int, float, float], ...]
    shielding_ratio: float

    def compute_positions(self, times_s: NDArray[np.int64]) -> Floats:
        waypoint_times_s, *coordinates_m = np.array(self.waypoints).T
        return np.column_stack([np.interp(times_s, waypoint_times_s, c) for c in coordinates_m])

    def compute_headings(self, times_s: NDArray[np.int64]) -> Floats:
        """Return the direction of travel in radians. A stop keeps that of the leg before it."""
        waypoints = np.array(self.waypoints)
        _, east_m, north_m = np.diff(waypoints, axis=0).T
        is_moving = (east_m != 0) | (north_m != 0)
        legs = waypoints[:-1, 0][is_moving].searchsorted(times_s, "right") - 1
        return np.asarray(np.arctan2(north_m, east_m)[is_moving][legs.clip(0)])


class Shower(Event, frozen=True, kw_only=True):
    """Rain over the whole site. `peak_rise` is the mean background's rise (0.3 = +30%)."""

    peak_rise: float


class Obstruction(Event, frozen=True, kw_only=True):
    """A container stack or ship along the segment from `start_m` to `stop_m`.

    It removes the fraction `depth` of the terrestrial background at the segment and half of that
    `half_distance_m` away. It appears and disappears linearly over `ramp_s`.
    """

    start_m: Point
    stop_m: Point
    depth: float
    half_distance_m: float
    ramp_s: int

    def measure_distances(self, points_m: Floats) -> Floats:
        """Return the distance in meters from each of `points_m` [points, 2] to the segment."""
        axis_m = np.subtract(self.stop_m, self.start_m)
        offsets_m = points_m - self.start_m
        along = np.clip(offsets_m @ axis_m / (axis_m @ axis_m), 0, 1)
        return np.asarray(np.linalg.norm(offsets_m - along[:, None] * axis_m, axis=1))

    def compute_shadow(self, points_m: Floats) -> Floats:
        """Return the fraction of the ground's flux that it hides from each of `points_m`."""
        distances_m = self.measure_distances(points_m)
        return np.asarray(self.depth / (1 + (distances_m / self.half_distance_m) ** 2))

    def compute_presence(self, times_s: Floats) -> Floats:
        """Return the fraction of its shadow that exists at each of `times_s`."""
        ages_s = np.minimum(times_s - self.first_s, self.end_s + self.ramp_s - times_s)
        return np.clip(ages_s / self.ramp_s, 0, 1)


class FaultKind(StrEnum):
    STEP_UP = "step_up"
    STEP_DOWN = "step_down"
    MAST_STEP = "mast_step"
    HEAT = "heat"
    NOISY = "noisy"
    ROW_BURSTS = "row_bursts"
    SILENT = "silent"
    ZERO = "zero"
    STUCK = "stuck"
    CORRUPT_READINGS = "corrupt_readings"
    COUNTS_PER_MINUTE = "counts_per_minute"
    MOVING_AVERAGE = "moving_average"
    RUNNING_TOTAL = "running_total"
    WRAPPING = "wrapping"
    ZERO_WHEN_SATURATED = "zero_when_saturated"


class CounterFault(Event, frozen=True, kw_only=True):
    """The detectors in the site's `columns` misreport. `severity` is between 0 and 1."""

    kind: FaultKind
    columns: tuple[int, ...]
    severity: float


class Gap(Event, frozen=True, kw_only=True):
    """The readings of `columns` are lost."""

    columns: tuple[int, ...]


class ClusterEvent(Event, frozen=True, kw_only=True):
    """An event that changes how readings reach the engine, and not their values."""


class Backlog(ClusterEvent, frozen=True, kw_only=True):
    """The readings of `columns` are buffered, and arrive in the `drain_s` seconds from `end_s`."""

    columns: tuple[int, ...]
    drain_s: int
    is_newest_first: bool


class Congestion(ClusterEvent, frozen=True, kw_only=True):
    """Each of `columns` delivers its readings late by the matching element of `delays_s`."""

    columns: tuple[int, ...]
    delays_s: tuple[int, ...]


class Outage(ClusterEvent, frozen=True, kw_only=True):
    """`region` has no leader. Its readings arrive `backlog_delay_s` after `end_s`."""

    region: int
    backlog_delay_s: int


class Failover(ClusterEvent, frozen=True, kw_only=True):
    """At `first_s` a follower leads `region`, or a node restored from a checkpoint does."""

    region: int
    is_restart: bool


class Survey(ClusterEvent, frozen=True, kw_only=True):
    """An operator accepts the incident at `position_m` as background, until `end_s`."""

    position_m: Point


EventType = TypeVar("EventType", bound=Event)


@dataclass(frozen=True)
class Scenario:
    """`water` lists rectangles without terrestrial background. `seed` is for the physics.

    If `is_yard`, the site file declares every detector as part of a container yard.
    `variant` names the case, in a campaign that cycles through several.
    """

    site: Site
    water: tuple[Bounds, ...]
    layouts: tuple[RegionLayout, ...]
    events: tuple[Event, ...]
    end_s: int
    seed: int
    is_yard: bool = False
    variant: str = ""

    def list_events(self, event_type: type[EventType]) -> list[EventType]:
        return [event for event in self.events if isinstance(event, event_type)]


class GroundTruth(Protocol):
    """The physics of one scenario: its background, emitters, showers and obstructions."""

    response_variation: float
    """The relative spread of one detector's rain response between showers."""

    def generate_counts(self, first_s: int, end_s: int) -> Counts:
        """Return healthy detectors' counts [seconds, site columns]. Calls are consecutive."""

    def compute_mean_counts(self, first_s: int, end_s: int) -> Floats:
        """Return the expectation of those counts. `first_s` is a multiple of 10."""

    def get_scatter_sd(self, emitter: Emitter) -> float:
        """Return the spread of its excess between detectors, given their backgrounds."""


GroundTruthFactory = Callable[[Scenario], GroundTruth]
