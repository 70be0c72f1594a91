"""Names a position for responders, from the outlines or the site file's `place` column."""

import math
from collections.abc import Iterable

import shapely
from shapely.geometry.base import BaseGeometry

from gammamesh.desk.geography import Geography
from gammamesh.desk.site_map import Outline
from gammamesh.desk.types.wording import describe_location

NEAR_DISTANCE_M = 200.0
NEAR_DETECTOR_COUNT = 16
MIN_RING_POINT_COUNT = 4


class ReverseGeocoder:
    def __init__(self, geography: Geography, outlines: Iterable[Outline]) -> None:
        self.geography = geography
        named = [outline for outline in outlines if outline.name.strip() and outline.paths]
        self._names = [_clean_name(outline.name) for outline in named]
        self._geometries = [_build_geometry(outline) for outline in named]
        self._tree = shapely.STRtree(self._geometries)

    def find_place(self, region: int, x_m: float, y_m: float) -> str | None:
        """Return the smallest named polygon around the position, or the nearest detector's place.

        Failing both, return "Near" the nearest name within NEAR_DISTANCE_M.
        """
        point, geometries = shapely.Point(x_m, y_m), self._geometries
        indexes: list[int] = self._tree.query(point, "dwithin", NEAR_DISTANCE_M).tolist()
        nearby = [(geometries[index].distance(point), index) for index in indexes]
        if enclosing := [index for distance_m, index in nearby if distance_m == 0]:
            return self._names[min(enclosing, key=lambda index: (geometries[index].area, index))]
        detectors = self.geography.find_nearest_detectors(region, x_m, y_m, NEAR_DETECTOR_COUNT)
        if detectors[0].place:
            return _clean_name(detectors[0].place)
        names = [(distance_m, self._names[index]) for distance_m, index in nearby]
        names += [
            (math.hypot(item.x_m - x_m, item.y_m - y_m), _clean_name(item.place))
            for item in detectors
            if item.place
        ]
        distance_m, name = min(names, default=(math.inf, ""))
        return f"Near {name}" if distance_m <= NEAR_DISTANCE_M else None

    def describe_position(self, region: int, x_m: float, y_m: float) -> str:
        (detector,) = self.geography.find_nearest_detectors(region, x_m, y_m, 1)
        text, place = describe_location(x_m, y_m, detector), self.find_place(region, x_m, y_m)
        return text if place is None else f"{place}, {text}"


def _clean_name(name: str) -> str:
    """Return `name` on one line, without the characters that XML cannot carry."""
    return " ".join("".join(char if char.isprintable() else " " for char in name).split())


def _build_geometry(outline: Outline) -> BaseGeometry:
    if outline.is_polygon and all(len(ring) >= MIN_RING_POINT_COUNT for ring in outline.paths):
        return shapely.make_valid(shapely.Polygon(outline.paths[0], outline.paths[1:]))
    return shapely.GeometryCollection(
        [
            shapely.LineString(path) if len(path) > 1 else shapely.Point(path[0])
            for path in outline.paths
        ]
    )
