"""Positions in an operator's terms: degrees, and the nearest named detector."""

import functools
import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

from gammamesh.model.site import DetectorSpec, RegionLayout
from gammamesh.planning.files.projection import WGS84, DatumError, build_transformer
from gammamesh.runtime.logs import log_event

if TYPE_CHECKING:
    from pyproj import Transformer

DEGREE_DIGITS = 7


class Geography:
    def __init__(self, layouts: Sequence[RegionLayout], crs: str | None) -> None:
        self.layouts = layouts
        self.transformer: Transformer | None = None
        if crs is not None:
            try:
                self.transformer = build_transformer(crs, WGS84)
            except DatumError as error:
                # A stored plan, or a host without a grid: alarms matter more than their degrees.
                log_event("degrees_unavailable", message=str(error))
        self.find_nearest_detectors = functools.lru_cache(4096)(self._find_nearest_detectors)

    def convert_to_degrees(self, x_m: float, y_m: float) -> tuple[float, float] | tuple[None, None]:
        """Return WGS 84 (latitude, longitude), or (None, None) without a usable CRS."""
        if self.transformer is None:
            return None, None
        longitude, latitude = self.transformer.transform(x_m, y_m)
        return round(latitude, DEGREE_DIGITS), round(longitude, DEGREE_DIGITS)

    def _find_nearest_detectors(
        self, region: int, x_m: float, y_m: float, count: int
    ) -> list[DetectorSpec]:
        """Return the `count` nearest detectors that `region` scores; retired ones rank last."""
        return sorted(
            self.layouts[region].detectors,
            key=lambda spec: (spec.retired, math.hypot(spec.x_m - x_m, spec.y_m - y_m)),
        )[:count]
