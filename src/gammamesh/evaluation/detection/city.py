"""The planned site on which trials run. A trial simulates only the regions that it can affect."""

import functools
import math

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gammamesh.evaluation.detection.suite import Options
from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.site import Bounds, RegionLayout
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.simulator.ground_truth import events
from gammamesh.simulator.ground_truth.layouts import MEAN_SPACING_M, generate_layout
from gammamesh.simulator.ground_truth.scenario import LayoutName, Scenario
from gammamesh.simulator.ground_truth.world import World

Position = tuple[float, float]

TILE_SIZE_M = 200.0
WEEK_S = 7 * 86_400


def surround_position(position_m: Position, margin_m: float) -> Bounds:
    x_m, y_m = position_m
    return x_m - margin_m, y_m - margin_m, x_m + margin_m, y_m + margin_m


def expand_bounds(bounds_m: Bounds, margin_m: float) -> Bounds:
    west, south, east, north = bounds_m
    return west - margin_m, south - margin_m, east + margin_m, north + margin_m


def get_center(bounds_m: Bounds) -> Position:
    return (bounds_m[0] + bounds_m[2]) / 2, (bounds_m[1] + bounds_m[3]) / 2


class City:
    def __init__(
        self, layout: LayoutName, detector_count: int, seed: int, planner: PlannerConfig
    ) -> None:
        self.layout = generate_layout(layout, detector_count, seed)
        self.site = self.layout.site
        self.regions = plan_regions(self.site, planner)
        self.area_m2 = detector_count * MEAN_SPACING_M**2
        self._region_bounds_m = np.array([region.bounds_m for region in self.regions])
        self.bounds_m = events.get_site_bounds(self.site)

    def draw_position(
        self, generator: np.random.Generator, bounds_m: Bounds | None = None
    ) -> Position:
        """Return a uniform position on land, inside `bounds_m` and the outermost detectors."""
        corners = np.reshape(bounds_m or self.bounds_m, (2, 2))
        west, south, east, north = np.clip(corners, self.bounds_m[:2], self.bounds_m[2:]).flat
        return events.draw_position(generator, self.layout, (west, south, east, north))

    def draw_tile(self, generator: np.random.Generator) -> Bounds:
        """Return a lattice square with a probability proportional to its land area.

        Positions in such tiles are uniform over the city, and share a few regions' calibration.
        """
        west, south = (
            TILE_SIZE_M * math.floor(value / TILE_SIZE_M) for value in self.draw_position(generator)
        )
        return west, south, west + TILE_SIZE_M, south + TILE_SIZE_M

    def _measure_region_distances(self, bounds_m: Bounds) -> NDArray[np.float64]:
        gaps_m = np.maximum(
            self._region_bounds_m[:, :2] - bounds_m[2:], bounds_m[:2] - self._region_bounds_m[:, 2:]
        )
        return np.asarray(np.linalg.norm(np.maximum(gaps_m, 0), axis=1))

    def find_region(self, position_m: Position) -> RegionLayout:
        distances_m = self._measure_region_distances(surround_position(position_m, 0))
        return self.regions[distances_m.argmin()]

    def find_regions(self, bounds_m: Bounds) -> list[RegionLayout]:
        """Return the regions that overlap `bounds_m`, or else the nearest one."""
        distances_m = self._measure_region_distances(bounds_m)
        return [self.regions[index] for index in np.flatnonzero(distances_m <= distances_m.min())]

    def find_detectors(self, bounds_m: Bounds) -> NDArray[np.int64]:
        west, south, east, north = bounds_m
        x_m, y_m = self.site.x_m, self.site.y_m
        return np.flatnonzero((west <= x_m) & (x_m <= east) & (south <= y_m) & (y_m <= north))

    def get_points(self, indexes: NDArray[np.int64]) -> NDArray[np.float64]:
        """Return the surveyed (x_m, y_m, height_m) of the detectors `indexes`."""
        site = self.site
        return np.column_stack([site.x_m[indexes], site.y_m[indexes], site.height_m[indexes]])

    def create_world(
        self, regions: list[RegionLayout], scenario: Scenario
    ) -> tuple[World, list[RegionLayout]]:
        """Return a world of the detectors of `regions`, and layouts that index its columns."""
        indexes = sorted({spec.index for region in regions for spec in region.detectors})
        columns = {index: column for column, index in enumerate(indexes)}
        layouts = [
            replace(
                region,
                detectors=tuple(replace(d, index=columns[d.index]) for d in region.detectors),
            )
            for region in regions
        ]
        return World(self.site, scenario, indexes), layouts


_build_city = functools.lru_cache(maxsize=2)(City)


def get_city(options: Options) -> City:
    return _build_city(options.layout, options.detector_count, options.seed, options.config.planner)
