"""The static part of the console's map: regions, detectors, outlines and the tile transform."""

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from msgspec import Struct

from gammamesh.desk.credentials import read_json
from gammamesh.desk.geography import Geography
from gammamesh.importers.projection import WGS84, build_transformer, parse_crs
from gammamesh.model.errors import InputError
from gammamesh.model.site import Bounds
from gammamesh.runtime.clock import SiteClock

Point = tuple[float, float]


class Outline(Struct):
    """`paths` are in site metres. `kind` selects a style: water, pier, yard, downtown or other."""

    kind: str
    name: str
    is_polygon: bool
    paths: list[list[Point]]


class SiteMap(Struct, kw_only=True):
    """Detector arrays are parallel. `mercator_transform` (a, b, c, d, e, f) maps (x_m, y_m) to
    the unit Web Mercator square as (a x + c y + e, b x + d y + f)."""

    name: str
    desk: int
    is_exercise: bool
    has_exercise_controls: bool
    has_webhook: bool
    speed: float
    clock: SiteClock
    target_strength_cps: float
    reference_distance_m: float
    link_bytes_per_s: float
    escalation_s: float
    link_lifetime_s: int
    max_attachment_size: int
    instruction: str
    strength_caveat: str
    reason_texts: dict[str, str]
    cause_texts: dict[str, str]
    incident_cause_labels: dict[str, str]
    region_bounds_m: list[Bounds]
    node_names: tuple[tuple[str, ...], ...]
    detector_ids: list[str]
    detector_x_m: list[float]
    detector_y_m: list[float]
    outlines: list[Outline]
    tile_url: str | None
    tile_attribution: str
    mercator_transform: list[float] | None


def read_outlines(path: Path, geography: Geography) -> list[Outline]:
    """Read GeoJSON in site metres or, if the site has a CRS, in degrees or its stated `crs`."""
    document = read_json(path, dict[str, Any])
    try:
        outlines = list(_parse_geojson(document, {}))
        if geography.crs is not None and geography.transformer is not None:
            _project_outlines(outlines, _get_stated_crs(document), geography.crs)
    except InputError as error:
        raise InputError(f"{path}: {error}") from error
    except (KeyError, TypeError, ValueError, AttributeError, IndexError) as error:
        raise InputError(f"{path}: not valid GeoJSON: {type(error).__name__}: {error}") from error
    return outlines


def _get_stated_crs(document: dict[str, Any]) -> str:
    member = document.get("crs")
    if isinstance(member, dict):
        properties = member.get("properties") or {}
        member = properties.get("name") or properties.get("code") or properties.get("urn")
    return str(member or WGS84)


def _project_outlines(outlines: list[Outline], source_crs: str, site_crs: str) -> None:
    """Under a geographic `source_crs`, coordinates that cannot be degrees are site metres."""
    paths = [points for outline in outlines for points in outline.paths]
    is_in_degrees = all(abs(x) <= 180 and abs(y) <= 90 for points in paths for x, y in points)
    try:
        parse_crs(source_crs)
    except InputError:
        if not is_in_degrees:
            raise
        source_crs = WGS84  # GeoJSON's default, which has names that PROJ lacks.
    if parse_crs(source_crs).is_projected or is_in_degrees:
        transformer = build_transformer(source_crs, site_crs)
        for points in paths:
            points[:] = [(x_m, y_m) for x_m, y_m in transformer.itransform(points)]


def _parse_geojson(node: dict[str, Any], properties: dict[str, Any]) -> Iterator[Outline]:
    geometry_type = node["type"]
    if geometry_type in ("FeatureCollection", "GeometryCollection"):
        for child in node["features" if geometry_type == "FeatureCollection" else "geometries"]:
            yield from _parse_geojson(child, properties)
    elif geometry_type == "Feature":
        if node["geometry"] is not None:
            yield from _parse_geojson(node["geometry"], node.get("properties") or {})
    else:
        nesting_depths = {"Point": 2, "MultiPoint": 1, "LineString": 1, "MultiLineString": 0}
        nesting_depths |= {"Polygon": 0, "MultiPolygon": 0}
        if geometry_type not in nesting_depths:
            raise InputError(f"not valid GeoJSON: unknown type {geometry_type!r}")
        coordinates = node["coordinates"]
        for _ in range(nesting_depths[geometry_type]):
            coordinates = [coordinates]
        for paths in coordinates if geometry_type == "MultiPolygon" else [coordinates]:
            if geometry_type == "MultiPoint":
                paths = [[point] for point in paths[0]]
            yield Outline(
                kind=str(properties.get("kind") or "other"),
                name=str(properties.get("name") or ""),
                is_polygon=geometry_type.endswith("Polygon"),
                paths=[[(float(x), float(y)) for x, y, *_ in path] for path in paths if path],
            )


def fit_mercator_transform(geography: Geography) -> list[float] | None:
    """Linearize the projection at the site's center; 3 km away the error is about 1 m."""
    bounds = [layout.bounds_m for layout in geography.layouts]
    x_m = (min(item[0] for item in bounds) + max(item[2] for item in bounds)) / 2
    y_m = (min(item[1] for item in bounds) + max(item[3] for item in bounds)) / 2
    step_m = 500.0
    points = []
    for east_m, north_m in ((0.0, 0.0), (step_m, 0.0), (0.0, step_m)):
        latitude, longitude = geography.convert_to_degrees(x_m + east_m, y_m + north_m)
        if latitude is None or longitude is None:
            return None
        northing = math.asinh(math.tan(math.radians(latitude)))
        points.append(complex(0.5 + longitude / 360, 0.5 - northing / math.tau))
    x_axis, y_axis = (points[1] - points[0]) / step_m, (points[2] - points[0]) / step_m
    origin = points[0] - x_axis * x_m - y_axis * y_m
    return [part for vector in (x_axis, y_axis, origin) for part in (vector.real, vector.imag)]
