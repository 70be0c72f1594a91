"""The limits of a known source: its area, strength, count and hours."""

import functools
from typing import Annotated, Literal

import shapely
from msgspec import Meta, Struct
from shapely.geometry.base import BaseGeometry

from gammamesh.desk.types.schedule import Schedule
from gammamesh.desk.types.text import Name
from gammamesh.model.site import Bounds

Coordinate = Annotated[float, Meta(ge=-1e8, le=1e8)]
Points = tuple[tuple[Coordinate, Coordinate], ...]
MAX_POLYGON_AREA_M2 = 1e6
MAX_ALARM_REACH_M = 500.0
BOUNDS_MARGIN_M = 0.01
"""Covers the rounding of a distance."""


class KnownSourceLimits(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The area is all within `radius_m` of the point (`x_m`, `y_m`), `polygon_m` or `route_m`.

    `expires_at` is Unix time. `source_count` is the number of simultaneous sources allowed.
    With `is_recurring`, a visit that stayed within the limits closes when it leaves.
    With `required_class`, a visit sounds unless its spectra show that class in time.
    """

    name: Name
    x_m: Coordinate | None = None
    y_m: Coordinate | None = None
    polygon_m: Annotated[Points, Meta(min_length=3, max_length=200)] | None = None
    route_m: Annotated[Points, Meta(min_length=2, max_length=200)] | None = None
    radius_m: Annotated[float, Meta(ge=0, le=500)] = 0.0
    max_strength_cps: Annotated[float, Meta(gt=0, le=1e9)]
    expires_at: Annotated[float, Meta(gt=0, le=1e11)]
    source_count: Annotated[int, Meta(ge=1, le=20)] = 1
    is_recurring: bool = False
    schedule: Schedule | None = None
    required_class: Literal["medical", "norm", "industrial", "special"] | None = None

    def __post_init__(self) -> None:
        areas = (self.x_m, self.polygon_m, self.route_m)
        if sum(area is not None for area in areas) != 1 or (self.x_m is None) != (self.y_m is None):
            raise ValueError("Give exactly one area: x_m with y_m, or polygon_m, or route_m")
        if self.polygon_m is None:
            if self.radius_m == 0:
                raise ValueError("A circle or a route needs a radius_m above 0")
        elif not (polygon := _build_geometry(self)).is_valid:
            raise ValueError("The polygon must enclose an area, and must not cross itself")
        elif polygon.area > MAX_POLYGON_AREA_M2:
            raise ValueError(f"The polygon exceeds {MAX_POLYGON_AREA_M2:,.0f} square metres")

    def is_near(self, bounds_m: Bounds) -> bool:
        """Return whether an alarm of the region with `bounds_m` could be inside the area."""
        distance_m = _build_geometry(self).distance(shapely.box(*bounds_m))
        return distance_m <= self.radius_m + MAX_ALARM_REACH_M

    def get_bounds_m(self) -> Bounds:
        """Return a rectangle that holds the area."""
        west, south, east, north = _build_geometry(self).bounds
        reach_m = self.radius_m + BOUNDS_MARGIN_M
        return west - reach_m, south - reach_m, east + reach_m, north + reach_m

    def test_positions(self, positions_m: list[tuple[float, float]]) -> list[bool]:
        """Return whether each position is inside the area."""
        return [distance_m == 0 for distance_m in self.measure_distances_m(positions_m)]

    def measure_distances_m(self, positions_m: list[tuple[float, float]]) -> list[float]:
        """Return how far each position is outside the area."""
        distances_m = shapely.distance(_build_geometry(self), shapely.points(positions_m))
        return [max(0.0, distance_m - self.radius_m) for distance_m in distances_m.tolist()]


@functools.lru_cache(1024)
def _build_geometry(limits: KnownSourceLimits) -> BaseGeometry:
    if limits.polygon_m is not None:
        return shapely.Polygon(limits.polygon_m)
    if limits.route_m is not None:
        return shapely.LineString(limits.route_m)
    assert limits.x_m is not None and limits.y_m is not None, "the area is a circle"
    return shapely.Point(limits.x_m, limits.y_m)
