"""Draws single events on a random site, and collects them into a scenario."""

import math
from collections.abc import Sequence
from typing import TypeVar

import numpy as np
from numpy.random import Generator
from scipy.spatial import KDTree

from gammamesh.model.site import RegionLayout, Site
from gammamesh.simulator.composed.events import (
    CALIBRATION_S,
    DAY_S,
    DRYING_S,
    TARGET_STRENGTH_CPS,
    Backlog,
    Congestion,
    CounterFault,
    Emitter,
    Event,
    Failover,
    FaultKind,
    Floats,
    Gap,
    Obstruction,
    Outage,
    Point,
    Scenario,
    Shower,
)
from gammamesh.simulator.composed.fields import draw_log_uniform
from gammamesh.simulator.composed.sites import (
    SiteLayout,
    draw_site,
    measure_water_distances,
    plan_city_regions,
)

FOREVER_S = 10**9
FAULTS_PER_DETECTOR_S = 0.01 / (365 * DAY_S)
MAX_DETECTOR_DISTANCE_M = 60.0
"""Positions farther than this from every detector are not part of the site."""
SEPARATION_M = 250.0
MAX_ATTEMPT_COUNT = 2000
MAX_PASSAGE_M = 600.0
MAX_PASSAGE_S = 600

Item = TypeVar("Item")


def find_region(layouts: Sequence[RegionLayout], position_m: Point) -> int | None:
    """Return the region whose rectangle holds `position_m`."""
    x_m, y_m = position_m
    for layout in layouts:
        min_x_m, min_y_m, max_x_m, max_y_m = layout.bounds_m
        if min_x_m <= x_m < max_x_m and min_y_m <= y_m < max_y_m:
            return layout.region
    return None


class Composer:
    """Each `add_` method appends events whose remaining parameters it draws.

    `site` is a site without water, or the layout of one to draw. `draw_position` and
    `draw_position_near` stay `margin_m` inside the outermost detectors, if that is positive.
    """

    def __init__(self, generator: Generator, site: SiteLayout | Site, margin_m: float = 0) -> None:
        self.generator, self._margin_m = generator, margin_m
        self.site, self._water = (
            (site, ()) if isinstance(site, Site) else draw_site(generator, site)
        )
        self.layouts = plan_city_regions(self.site)
        self.events: list[Event] = []
        self._points_m = np.column_stack([self.site.x_m, self.site.y_m])
        self._tree = KDTree(self._points_m)

    def build_scenario(self, end_s: int, variant: str = "") -> Scenario:
        events = sorted((e for e in self.events if e.first_s < end_s), key=lambda e: e.first_s)
        seed = int(self.generator.integers(2**62))
        return Scenario(
            self.site, self._water, self.layouts, tuple(events), end_s, seed, variant=variant
        )

    def draw_integer(self, low: int, high: int) -> int:
        return int(self.generator.integers(low, high + 1))

    def draw_duration(self, low_s: int, high_s: int) -> int:
        return round(draw_log_uniform(self.generator, low_s, high_s))

    def draw_log_uniform(self, low: float, high: float) -> float:
        return draw_log_uniform(self.generator, low, high)

    def draw_boolean(self, probability: float) -> bool:
        return self.generator.random() < probability

    def draw_item(self, items: Sequence[Item]) -> Item:
        return items[self.draw_integer(0, len(items) - 1)]

    def draw_strength(self) -> float:
        """Return the target strength in 60% of draws, else up to 5 times that."""
        factor = 1 if self.draw_boolean(0.6) else draw_log_uniform(self.generator, 1, 5)
        return TARGET_STRENGTH_CPS * factor

    def draw_position(self) -> Point:
        """Return a position that is uniform over the land between the detectors."""
        while True:
            x_m, y_m = self.generator.uniform(self._tree.mins, self._tree.maxes).tolist()
            if self.is_on_site((x_m, y_m)):
                return x_m, y_m

    def draw_position_near(self, center_m: Point, low_m: float, high_m: float) -> Point:
        """Return a position on the site between `low_m` and `high_m` from `center_m`."""
        for _ in range(MAX_ATTEMPT_COUNT):
            position_m = self.draw_offset(center_m, self.generator.uniform(low_m, high_m))
            if self.is_on_site(position_m):
                return position_m
        raise ValueError(f"no land between {low_m} and {high_m} m from {center_m}")

    def draw_spaced_positions(self, count: int, separation_m: float) -> list[Point]:
        """Return `count` positions that are more than `separation_m` apart."""
        positions_m: list[Point] = []
        while len(positions_m) < count:
            candidate_m = self.draw_position()
            if all(math.dist(candidate_m, other_m) > separation_m for other_m in positions_m):
                positions_m.append(candidate_m)
        return positions_m

    def draw_separate_positions(self, count: int) -> list[Point]:
        """Return up to `count` positions in different regions, so that no alarm hides a miss."""
        positions_m: dict[int, Point] = {}
        for _ in range(MAX_ATTEMPT_COUNT):
            candidate_m = self.draw_position()
            if all(math.dist(candidate_m, other) > SEPARATION_M for other in positions_m.values()):
                positions_m.setdefault(self.get_region(candidate_m), candidate_m)
            if len(positions_m) == count:
                break
        return list(positions_m.values())

    def get_region(self, position_m: Point) -> int:
        region = find_region(self.layouts, position_m)
        assert region is not None
        return region

    def add_emitter(
        self,
        kind: str,
        position_m: Point,
        strength_cps: float,
        first_s: int,
        end_s: int = FOREVER_S,
        *,
        is_neighbor: bool = False,
        is_uneven: bool = False,
    ) -> None:
        """If `is_uneven`, it has a beam of 2 to 10 times, or 25% of scatter on each path."""
        has_beam = is_uneven and self.draw_boolean(0.5)
        self.events.append(
            Emitter(
                first_s=first_s,
                end_s=end_s,
                kind=kind,
                position_m=position_m,
                strength_cps=strength_cps,
                beam_gain=self.draw_log_uniform(2, 10) if has_beam else 1.0,
                scatter_sd=0.25 if is_uneven and not has_beam else 0.0,
                is_neighbor=is_neighbor,
            )
        )

    def add_passage(self, kind: str, strength_cps: float, speed_m_s: float, first_s: int) -> int:
        """Add a source that travels in a straight line and vanishes. Return the time of that."""
        length_m = min(speed_m_s * MAX_PASSAGE_S, MAX_PASSAGE_M)
        origin_m, position_m = self.draw_position(), self.draw_position()
        while math.dist(origin_m, position_m) < length_m:
            origin_m, position_m = self.draw_position(), self.draw_position()
        fraction = length_m / math.dist(origin_m, position_m)
        x_m, y_m = (position_m + fraction * np.subtract(origin_m, position_m)).tolist()
        travel_s = round(length_m / speed_m_s)
        self.events.append(
            Emitter(
                first_s=first_s,
                end_s=first_s + travel_s,
                kind=kind,
                position_m=position_m,
                strength_cps=strength_cps,
                origin_m=(x_m, y_m),
                travel_s=travel_s,
            )
        )
        return first_s + travel_s

    def add_hotspot(self, position_m: Point, first_s: int, end_s: int = FOREVER_S) -> None:
        strength_cps = draw_log_uniform(self.generator, 300, 20_000)
        self.add_emitter("hotspot", position_m, strength_cps, first_s, end_s)

    def add_shower(self, first_s: int, max_duration_s: int = 3600) -> Shower:
        shower = Shower(
            first_s=first_s,
            end_s=first_s + self.draw_duration(300, max_duration_s),
            peak_rise=draw_log_uniform(self.generator, 0.12, 0.6),
        )
        self.events.append(shower)
        return shower

    def add_earlier_showers(self) -> int:
        """Add 1 or 2 showers to learn from, and return a time at which they have decayed."""
        time_s = CALIBRATION_S + self.draw_integer(300, 900)
        for _ in range(self.draw_integer(1, 2)):
            time_s = self.add_shower(time_s).end_s + self.draw_integer(9000, 12_000)
        return time_s

    def get_dry_time(self) -> int:
        """Return the second from which every shower so far has decayed."""
        showers = [event for event in self.events if isinstance(event, Shower)]
        return max((shower.end_s + DRYING_S for shower in showers), default=CALIBRATION_S)

    def add_natural_events(self, end_s: int) -> None:
        """Add a shower a day, and each fault kind in 1% of the detectors a year."""
        duration_s = end_s - CALIBRATION_S
        for _ in range(self.generator.poisson(duration_s / DAY_S)):
            self.add_shower(self.draw_integer(CALIBRATION_S, end_s))
        for kind in FaultKind:
            mean_count = FAULTS_PER_DETECTOR_S * len(self._points_m) * duration_s
            for _ in range(self.generator.poisson(mean_count)):
                first_s = self.draw_integer(CALIBRATION_S, end_s)
                fault_end_s = first_s + self.draw_duration(3600, 7 * DAY_S)
                self.add_fault(kind, self.draw_position(), first_s, fault_end_s)

    def add_fault(self, kind: FaultKind, position_m: Point, first_s: int, end_s: int) -> None:
        """Add a fault to the detector, mast or row of detectors nearest to `position_m`."""
        order = self.measure_distances(position_m).argsort().tolist()
        columns = order[:1]
        if kind is FaultKind.MAST_STEP:
            masts = self.site.masts
            assert masts is not None
            mast = next(masts[column] for column in order if masts[column])
            columns = [column for column in order if masts[column] == mast]
        elif kind is FaultKind.ROW_BURSTS:
            coordinates_m = self._points_m[:, self.generator.integers(2)]
            is_in_row = abs(coordinates_m - coordinates_m[order[0]]) < 18
            columns = [column for column in order if is_in_row[column]][: self.draw_integer(3, 8)]
        self.events.append(
            CounterFault(
                first_s=first_s,
                end_s=end_s,
                kind=kind,
                columns=tuple(columns),
                severity=self.generator.random(),
            )
        )

    def add_stack(
        self, position_m: Point, first_s: int, end_s: int, ship_probability: float = 0.1
    ) -> None:
        """Add a container stack, or with `ship_probability` an object of a ship's size."""
        uniform = self.generator.uniform
        is_ship = self.draw_boolean(ship_probability)
        self.events.append(
            Obstruction(
                first_s=first_s,
                end_s=end_s,
                start_m=position_m,
                stop_m=self.draw_offset(
                    position_m, uniform(80, 250) if is_ship else uniform(6, 40)
                ),
                depth=uniform(0.1, 0.4),
                half_distance_m=uniform(10, 25) if is_ship else uniform(5, 14),
                ramp_s=self.draw_duration(300, 1200) if is_ship else self.draw_duration(10, 600),
            )
        )

    def add_low_background(self, position_m: Point) -> None:
        """Lower the ground's flux alike at the 3 to 6 detectors nearest to `position_m`."""
        depth = self.generator.uniform(0.15, 0.4)
        for column in self.measure_distances(position_m).argsort()[: self.draw_integer(3, 6)]:
            x_m, y_m = self._points_m[column].tolist()
            self.events.append(
                Obstruction(
                    first_s=-FOREVER_S,
                    end_s=FOREVER_S,
                    start_m=(x_m, y_m),
                    stop_m=self.draw_offset((x_m, y_m), 1),
                    depth=depth,
                    half_distance_m=6,
                    ramp_s=1,
                )
            )

    def add_container(self, position_m: Point, first_s: int) -> None:
        """Add the container, or small stack, in which an emitter arrives at `first_s`."""
        self.events.append(
            Obstruction(
                first_s=first_s,
                end_s=FOREVER_S,
                start_m=position_m,
                stop_m=self.draw_offset(position_m, 6),
                depth=self.generator.uniform(0.1, 0.4),
                half_distance_m=self.generator.uniform(4, 12),
                ramp_s=1,
            )
        )

    def add_gap(self, position_m: Point, first_s: int, end_s: int) -> None:
        self.events.append(Gap(first_s=first_s, end_s=end_s, columns=self.draw_area(position_m)))

    def add_site_gap(self, first_s: int, end_s: int) -> None:
        columns = tuple(range(len(self._points_m)))
        self.events.append(Gap(first_s=first_s, end_s=end_s, columns=columns))

    def add_backlog(self, columns: tuple[int, ...], first_s: int, end_s: int) -> None:
        self.events.append(
            Backlog(
                first_s=first_s,
                end_s=end_s,
                columns=columns,
                drain_s=self.draw_duration(1, 240),
                is_newest_first=self.draw_boolean(0.3),
            )
        )

    def add_congestion(self, position_m: Point, first_s: int, end_s: int) -> None:
        columns = self.draw_area(position_m)
        delays_s = self.generator.integers(0, self.draw_duration(5, 90), len(columns)).tolist()
        self.events.append(
            Congestion(first_s=first_s, end_s=end_s, columns=columns, delays_s=tuple(delays_s))
        )

    def add_outage(self, position_m: Point, first_s: int, end_s: int) -> None:
        """Add an outage of the region at `position_m`, unless that region already has one."""
        region = self.get_region(position_m)
        if not any(isinstance(event, Outage) and event.region == region for event in self.events):
            delay_s = self.draw_item([0, self.draw_integer(1, 60)])
            self.events.append(
                Outage(first_s=first_s, end_s=end_s, region=region, backlog_delay_s=delay_s)
            )

    def add_failover(self, position_m: Point, time_s: int, is_restart: bool) -> None:
        region = self.get_region(position_m)
        self.events.append(
            Failover(first_s=time_s, end_s=time_s + 1, region=region, is_restart=is_restart)
        )

    def draw_area(self, position_m: Point) -> tuple[int, ...]:
        """Return the columns of a disk around `position_m`, of its region, or of the site."""
        if self.draw_boolean(0.4):
            region = self.get_region(position_m)
            specs = self.layouts[region].detectors
            return tuple(spec.index for spec in specs if spec.region == region)
        radius_m = np.inf if self.draw_boolean(0.3) else self.generator.uniform(60, 200)
        return self.list_columns(position_m, radius_m)

    def list_columns(self, position_m: Point, radius_m: float) -> tuple[int, ...]:
        return tuple(np.flatnonzero(self.measure_distances(position_m) <= radius_m).tolist())

    def draw_offset(self, center_m: Point, distance_m: float) -> Point:
        bearing = self.generator.uniform(0, 2 * math.pi)
        x_m, y_m = center_m
        return x_m + distance_m * math.cos(bearing), y_m + distance_m * math.sin(bearing)

    def measure_distances(self, position_m: Point) -> Floats:
        return np.asarray(np.linalg.norm(self._points_m - position_m, axis=1))

    def is_on_site(self, position_m: Point) -> bool:
        depth_m = min(*(self._tree.maxes - position_m), *(position_m - self._tree.mins))
        return bool(
            (not self._margin_m or depth_m >= self._margin_m)
            and find_region(self.layouts, position_m) is not None
            and self._tree.query(position_m)[0] <= MAX_DETECTOR_DISTANCE_M
            and measure_water_distances(np.array([position_m]), self._water)[0] > 0
        )
