"""Map projections. pyproj is imported on use, since metric site files do not need it."""

import functools
import math
import re
import warnings
from contextlib import suppress
from importlib import resources
from typing import TYPE_CHECKING, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.errors import InputError

if TYPE_CHECKING:
    from pyproj import CRS, Transformer

WGS84 = "EPSG:4326"
MAX_SCALE_ERROR = 0.01
MAX_ROTATION_DEGREES = 10.0
AREA_MARGIN_DEGREES = 5.0
"""Countries use one UTM zone for land well outside it."""
COMPASS_POINTS = ("N", "NE", "E", "SE", "S", "SW", "W", "NW")
ZONE_PATTERN = re.compile(r"^\S+\t([+-]\d\d)(\d\d)\d*([+-]\d{3})(\d\d)\d*\t(\S+)", re.MULTILINE)
EARTH_CENTERED_PATTERN = re.compile(
    r"World Geodetic System 1984|Unknown based on WGS ?84 ellipsoid$|International Terrestrial"
    r"|IG[Sb]\d|ETRS89|NAD83|North American Datum of 1983|SIRGAS|China 2000"
)
"""Datums within a few meters of WGS 84, for some of which PROJ lists no transformation."""

Coordinates = NDArray[np.float64]


class DatumError(InputError):
    """A coordinate system cannot be related to WGS 84."""


class Position(NamedTuple):
    longitude: float
    latitude: float

    def __str__(self) -> str:
        return (
            f"{abs(self.latitude):.4f} {'NS'[self.latitude < 0]}, "
            f"{abs(self.longitude):.4f} {'EW'[self.longitude < 0]}"
        )


@functools.cache
def parse_crs(crs: str) -> "CRS":
    """Return the horizontal part of `crs`: degrees, or a projection with east and north axes."""
    import pyproj

    try:
        parsed = pyproj.CRS.from_user_input(crs).to_2d()
    except pyproj.exceptions.CRSError:
        raise InputError(
            f"crs {crs[:80]!r} is unknown; expected a code such as EPSG:32631"
        ) from None
    directions = [axis.direction for axis in parsed.axis_info]
    if sorted(directions) != ["east", "north"] or not (parsed.is_projected or parsed.is_geographic):
        raise InputError(
            f"crs {crs[:80]!r} has axes that point {' and '.join(directions)}, not east and north; "
            "export the site as latitude,longitude, and pass no --crs"
        )
    return parsed


def has_meter_axes(crs: str) -> bool:
    parsed = parse_crs(crs)
    return parsed.is_projected and parsed.axis_info[0].unit_conversion_factor == 1


@functools.cache
def build_transformer(source: str, target: str) -> "Transformer":
    """Return a transformer of (east, north) or (longitude, latitude).

    Raise DatumError in place of PROJ's "ballpark" fallback, which ignores the shift between two
    datums and is often over 100 m off.
    """
    import pyproj

    systems = {crs: pyproj.CRS.from_user_input(crs).to_2d() for crs in (source, target)}
    shifted = [crs for crs, system in systems.items() if not is_earth_centered(system)]
    try:
        return pyproj.Transformer.from_crs(
            systems[source], systems[target], always_xy=True, allow_ballpark=not shifted
        )
    except pyproj.exceptions.ProjError:
        crs = shifted[0] if shifted else source
        raise DatumError(_describe_missing_shift(crs, systems[crs])) from None


def format_wkt(crs: str) -> str:
    import pyproj

    return pyproj.CRS.from_user_input(crs).to_wkt()


def has_known_datum(crs: str) -> bool:
    try:
        build_transformer(crs, WGS84)
    except DatumError:
        return False
    return True


def is_earth_centered(system: "CRS") -> bool:
    name = system.datum.name if system.datum and not system.is_bound else ""
    return bool(EARTH_CENTERED_PATTERN.match(name))


def _describe_missing_shift(crs: str, system: "CRS") -> str:
    import pyproj

    grid_names = []
    with warnings.catch_warnings(action="ignore"), suppress(pyproj.exceptions.ProjError):
        group = pyproj.transformer.TransformerGroup(system, WGS84, allow_ballpark=False)
        grid_names = [
            grid.short_name for item in group.unavailable_operations for grid in item.grids
        ]
    if grid_names:
        cause = f"needs the grid {grid_names[0]}; copy it to {pyproj.datadir.get_data_dir()}"
    else:
        datum_name = system.datum.name if system.datum else "unknown"
        cause = (
            f"has the datum {datum_name!r}, whose shift from WGS 84 is unknown; "
            "pass its EPSG code as --crs, or a PROJ string with +towgs84"
        )
    return f"crs {crs[:80]!r} {cause}, or export the site as latitude,longitude in WGS 84"


def transform_points(
    x: Coordinates, y: Coordinates, source: str, target: str
) -> tuple[Coordinates, Coordinates]:
    """Coordinates are (east, north), or (longitude, latitude)."""
    target_x, target_y = build_transformer(source, target).transform(x.tolist(), y.tolist())
    return np.array(target_x), np.array(target_y)


def find_center(x: Coordinates, y: Coordinates, crs: str) -> Position:
    """Return the median position in WGS 84. It is infinite if `crs` does not reach it."""
    center_x, center_y = np.quantile([x, y], [0.5], axis=1, method="lower").T
    longitudes, latitudes = transform_points(center_x, center_y, crs, WGS84)
    return Position(float(longitudes[0]), float(latitudes[0]))


def choose_utm_zone(position: Position) -> str:
    zone = int((position.longitude + 180) // 6) % 60 + 1
    return f"EPSG:{(32600 if position.latitude >= 0 else 32700) + zone}"


def is_in_area(crs: str, position: Position) -> bool:
    """Return whether `position` is in or near the area for which `crs` is defined."""
    area = parse_crs(crs).area_of_use
    if area is None or not math.isfinite(sum(position)):
        return math.isfinite(sum(position))
    width = (area.east - area.west) % 360 or 360
    margin = AREA_MARGIN_DEGREES
    return (position.longitude - area.west + margin) % 360 <= width + 2 * margin and (
        area.south - margin <= position.latitude <= area.north + margin
    )


def find_distortion(crs: str, position: Position) -> str | None:
    """Return why distances or bearings in `crs` are wrong at `position`, or None."""
    import pyproj

    step_m = 100.0
    longitudes, latitudes, _ = pyproj.Geod(ellps="WGS84").fwd(
        [position.longitude] * 3, [position.latitude] * 3, [0, 90, 0], [0, step_m, step_m]
    )
    x, y = transform_points(np.array(longitudes), np.array(latitudes), WGS84, crs)
    if not np.isfinite([x, y]).all():
        return "it is undefined"
    jacobian = np.array([x[1:] - x[0], y[1:] - y[0]]) / step_m
    scale = max(np.linalg.svd(jacobian, compute_uv=False), key=lambda value: abs(value - 1))
    rotation_degrees = abs(math.degrees(math.atan2(jacobian[0, 1], jacobian[1, 1])))
    if abs(scale - 1) > MAX_SCALE_ERROR:
        return f"{step_m:g} m on the ground measure {step_m * scale:.4g}"
    if rotation_degrees > MAX_ROTATION_DEGREES:
        return f"its north is {rotation_degrees:.0f} degrees from true north"
    return None


def describe_position(position: Position) -> str:
    """Return degrees, and the way from the nearest city that names a time zone."""
    import pyproj

    zones = ZONE_PATTERN.findall(
        (resources.files("tzdata") / "zoneinfo/zone.tab").read_text("utf-8")
    )
    latitudes, longitudes = (
        [float(zone[index]) + float(zone[index][0] + zone[index + 1]) / 60 for zone in zones]
        for index in (0, 2)
    )
    bearings, _, distances_m = pyproj.Geod(ellps="WGS84").inv(
        longitudes, latitudes, [position.longitude] * len(zones), [position.latitude] * len(zones)
    )
    nearest = int(np.argmin(distances_m))
    continent, *_, city = zones[nearest][4].replace("_", " ").split("/")
    direction = COMPASS_POINTS[round(bearings[nearest] / 45) % 8]
    return f"{position}, {distances_m[nearest] / 1000:,.0f} km {direction} of {city} ({continent})"
