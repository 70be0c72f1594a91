"""Positions in an operator's terms: degrees, and the nearest named detector."""

import functools
import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

from gammamesh.importers.projection import WGS84, DatumError, build_transformer
from gammamesh.model.site import DetectorSpec, RegionLayout
from gammamesh.planning.topology.geometry import measure_rectangle_distances
from gammamesh.runtime.logs import log_event

if TYPE_CHECKING:
    from pyproj import Transformer

DEGREE_DIGITS = 7
VISIBLE_REACH = 2.0
"""In spacings: a region's verdict depends on the sources up to this far beyond its bounds."""


class Geography:
    def __init__(self, layouts: Sequence[RegionLayout], crs: str | None) -> None:
        self.layouts = layouts
        self.crs = crs
        self.transformer: Transformer | None = None
        if crs is not None:
            try:
                self.transformer = build_transformer(crs, WGS84)
            except DatumError as error:
                # A stored plan, or a host without a grid: alarms matter more than their degrees.
                log_event("degrees_unavailable", message=str(error))
        self.find_nearest_detectors = functools.lru_cache(4096)(self._find_nearest_detectors)
        self.find_observing_regions = functools.cache(self._find_observing_regions)

    def convert_to_degrees(self, x_m: float, y_m: float) -> tuple[float, float] | tuple[None, None]:
        """Return WGS 84 (latitude, longitude), or (None, None) without a usable CRS."""
        if self.transformer is None:
            return None, None
        longitude, latitude = self.transformer.transform(x_m, y_m)
        return round(latitude, DEGREE_DIGITS), round(longitude, DEGREE_DIGITS)

    def compute_heading_deg(
        self, x_m: float, y_m: float, velocity_m_s: tuple[float, float]
    ) -> float | None:
        """Return the direction of `velocity_m_s` at a position, or None if it is zero.

        It is clockwise from true north, which the y axis misses by degrees in many projections.
        """
        if not any(velocity_m_s):
            return None
        heading_deg = math.degrees(math.atan2(*velocity_m_s))
        if self.transformer is not None:
            from pyproj import Geod

            start = self.transformer.transform(x_m, y_m)
            end = self.transformer.transform(x_m + velocity_m_s[0], y_m + velocity_m_s[1])
            heading_deg = Geod(ellps="WGS84").inv(*start, *end)[0]
        return round(heading_deg, 1) % 360

    def find_position_in_degrees(self, first: float, second: float) -> tuple[float, float] | None:
        """Return (x_m, y_m) if the two are a latitude and longitude, in any order, on the site."""
        if self.transformer is None:
            return None
        for longitude, latitude in (second, first), (first, second):
            x_m, y_m = self.transformer.transform(longitude, latitude, direction="INVERSE")
            if math.isfinite(x_m + y_m) and any(
                _compute_distance_m(layout, x_m, y_m) <= VISIBLE_REACH * layout.spacing_m
                for layout in self.layouts
            ):
                return x_m, y_m
        return None

    def _find_observing_regions(self, x_m: float, y_m: float, radius_m: float) -> list[int]:
        """Return the regions that can see the circle. Off the site, those about as near as any."""
        distances_m = [_compute_distance_m(layout, x_m, y_m) for layout in self.layouts]
        reach_m = min(distances_m) + radius_m
        return [
            layout.region
            for layout, distance_m in zip(self.layouts, distances_m, strict=True)
            if distance_m <= reach_m + VISIBLE_REACH * layout.spacing_m
        ]

    def _find_nearest_detectors(
        self, region: int, x_m: float, y_m: float, count: int
    ) -> list[DetectorSpec]:
        """Return the `count` nearest detectors of the region at the position; retired ones last.

        That need not be `region`, which may have given the position away in a split.
        """
        layout = self.layouts[region]
        if _compute_distance_m(layout, x_m, y_m):
            layout = min(self.layouts, key=lambda item: _compute_distance_m(item, x_m, y_m))
        return sorted(
            layout.detectors,
            key=lambda spec: (spec.retired, math.hypot(spec.x_m - x_m, spec.y_m - y_m)),
        )[:count]


def _compute_distance_m(layout: RegionLayout, x_m: float, y_m: float) -> float:
    return float(measure_rectangle_distances(np.array([(x_m, y_m)]), layout.bounds_m)[0])
