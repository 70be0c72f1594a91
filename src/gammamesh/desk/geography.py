"""Positions in an operator's terms: degrees, and the nearest named detector."""

import functools
import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from gammamesh.importers.projection import WGS84, DatumError, build_transformer
from gammamesh.model.site import DetectorSpec, RegionLayout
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
        self._bounds_m = np.array([layout.bounds_m for layout in layouts]).reshape(-1, 4)
        self._reaches_m = VISIBLE_REACH * np.array([layout.spacing_m for layout in layouts])
        self.transformer: Transformer | None = None
        if crs is not None:
            try:
                self.transformer = build_transformer(crs, WGS84)
            except DatumError as error:
                # A stored plan, or a host without a grid: alarms matter more than their degrees.
                log_event("degrees_unavailable", message=str(error))
        self.convert_to_degrees = functools.lru_cache(16384)(self._convert_to_degrees)
        self.find_nearest_detectors = functools.lru_cache(4096)(self._find_nearest_detectors)
        self.find_observing_regions = functools.cache(self._find_observing_regions)

    def _convert_to_degrees(
        self, x_m: float, y_m: float
    ) -> tuple[float, float] | tuple[None, None]:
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
                self._compute_distances_m(x_m, y_m) <= self._reaches_m
            ):
                return x_m, y_m
        return None

    def _find_observing_regions(self, x_m: float, y_m: float, radius_m: float) -> list[int]:
        """Return the regions that can see the circle. Off the site, those about as near as any."""
        distances_m = self._compute_distances_m(x_m, y_m)
        is_observing = distances_m <= distances_m.min() + radius_m + self._reaches_m
        return [self.layouts[index].region for index in np.flatnonzero(is_observing).tolist()]

    def _find_nearest_detectors(
        self, region: int, x_m: float, y_m: float, count: int
    ) -> list[DetectorSpec]:
        """Return the `count` nearest detectors of the region at the position; retired ones last.

        That need not be `region`, which may have given the position away in a split.
        """
        distances_m = self._compute_distances_m(x_m, y_m)
        layout = self.layouts[int(distances_m.argmin()) if distances_m[region] else region]
        return sorted(
            layout.detectors,
            key=lambda spec: (spec.retired, math.hypot(spec.x_m - x_m, spec.y_m - y_m)),
        )[:count]

    def _compute_distances_m(self, x_m: float, y_m: float) -> NDArray[np.float64]:
        """Return the distance to each region, which is 0 inside it."""
        position, bounds_m = np.array([x_m, y_m]), self._bounds_m
        offsets_m = position - position.clip(bounds_m[:, :2], bounds_m[:, 2:])
        return np.asarray(np.hypot(offsets_m[:, 0], offsets_m[:, 1]))
