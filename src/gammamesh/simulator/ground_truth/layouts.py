"""Generated sites. Each has one detector per 39 x 39 m of land, at any detector count."""

import itertools
import math
from collections import Counter
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.site import Bounds, Site
from gammamesh.simulator.ground_truth.detectors import Floats
from gammamesh.simulator.ground_truth.scenario import LayoutName

MEAN_SPACING_M = 39.0
_GRID_JITTER_M = 10.0
_MAST_SPACING_M = 48.0
_PIER_WIDTH_M = 96.0
_PIER_PERIOD_M = 240.0
_BLOCK_WIDTH_M = 100.0
_BLOCK_DEPTH_M = 70.0
_PLACE_WIDTH_M = 260.0
_PLACE_NAMES = {
    "pier": ("Oil Pier", "Coal Pier", "Ferry Pier", "Timber Pier", "Grain Pier"),
    "yard": ("Container Yard", "Reefer Yard", "Customs Yard", "Rail Yard", "Truck Gate"),
    "downtown": (
        *("Fish Market", "Customs House", "Ferry Terminal", "Old Town", "Market Square"),
        *("Rope Works", "Bus Station", "City Hospital", "Canal Park", "Cold Stores", "Town Hall"),
    ),
}


class Area(NamedTuple):
    """A rectangle of the site. Land areas do not overlap; piers lie on top of the water."""

    kind: Literal["water", "pier", "yard", "downtown"]
    bounds_m: Bounds


@dataclass(frozen=True)
class Layout:
    site: Site
    areas: tuple[Area, ...]

    def is_on_land(self, x_m: Floats, y_m: Floats) -> NDArray[np.bool_]:
        is_inside = np.zeros(np.shape(x_m), np.bool_)
        for kind, (west, south, east, north) in self.areas:
            if kind != "water":
                is_inside |= (west <= x_m) & (x_m <= east) & (south <= y_m) & (y_m <= north)
        return is_inside

    def build_outlines(self) -> dict[str, Any]:
        """Return GeoJSON in site coordinates, in drawing order. Land is split into named places."""
        features = []
        place_counts: Counter[str] = Counter()
        for area in self.areas:
            for west, south, east, north in _split_area(area):
                properties = {"kind": area.kind, "name": _name_place(area, place_counts[area.kind])}
                place_counts[area.kind] += 1
                ring = [[west, south], [east, south], [east, north], [west, north], [west, south]]
                geometry = {"type": "Polygon", "coordinates": [ring]}
                features.append({"type": "Feature", "properties": properties, "geometry": geometry})
        return {"type": "FeatureCollection", "features": features}


def _split_area(area: Area) -> list[Bounds]:
    if area.kind in ("water", "pier"):
        return [area.bounds_m]
    west, south, east, north = area.bounds_m
    columns_m, rows_m = (
        np.linspace(low, high, max(round((high - low) / _PLACE_WIDTH_M), 1) + 1).tolist()
        for low, high in ((west, east), (south, north))
    )
    return [
        (left, bottom, right, top)
        for bottom, top in itertools.pairwise(rows_m)
        for left, right in itertools.pairwise(columns_m)
    ]


def _name_place(area: Area, index: int) -> str:
    """Return a unique name for the place with this `index` among those of `area.kind`."""
    if area.kind == "water":
        return ""
    names = _PLACE_NAMES[area.kind]
    cycle, name_index = divmod(index, len(names))
    return f"{names[name_index]} {cycle + 1}" if cycle else names[name_index]


def generate_layout(layout: LayoutName, detector_count: int, seed: int) -> Layout:
    generator = np.random.default_rng([seed, detector_count])
    build_points = _build_grid if layout == "grid" else _build_harbor
    points, areas = build_points(detector_count, generator)
    x_m, y_m = np.round(points, 2).T.copy()
    ids = tuple(f"d{index}" for index in range(detector_count))
    return Layout(Site(ids, x_m, y_m, np.full(detector_count, 4.0)), tuple(areas))


def generate_site(layout: LayoutName, detector_count: int, seed: int) -> Site:
    return generate_layout(layout, detector_count, seed).site


def _build_lattice(x_m: Floats, y_m: Floats) -> Floats:
    return np.stack(np.meshgrid(x_m, y_m), axis=-1).reshape(-1, 2)


def _build_grid(count: int, generator: np.random.Generator) -> tuple[Floats, list[Area]]:
    """Fill a square lattice row by row. The last row may be partial."""
    column_count = math.ceil(math.sqrt(count))
    centers_m = (np.arange(column_count) + 0.5) * MEAN_SPACING_M
    points = _build_lattice(centers_m, centers_m)[:count]
    row_count, remainder = divmod(count, column_count)
    north_m = row_count * MEAN_SPACING_M
    areas = [Area("downtown", (0, 0, column_count * MEAN_SPACING_M, north_m))]
    if remainder:
        last_row = (0, north_m, remainder * MEAN_SPACING_M, north_m + MEAN_SPACING_M)
        areas.append(Area("downtown", last_row))
    return points + generator.uniform(-_GRID_JITTER_M, _GRID_JITTER_M, points.shape), areas


def _build_streets(bounds_m: Bounds, generator: np.random.Generator) -> Floats:
    """Mount detectors along the streets of a block grid: dense at its center, with some gaps."""
    west, south, east, north = bounds_m
    corners = _build_lattice(
        np.arange(west + 10, east, _BLOCK_WIDTH_M), np.arange(south + 20, north, _BLOCK_DEPTH_M)
    )
    center = ((west + east) / 2, south + (east - west) / 3)
    is_central = np.hypot(*(corners - center).T) < (east - west) / 5
    has_avenue, has_street = generator.random((2, len(corners))) > 0.08
    points = [corners]
    points += [corners[has_avenue] + (_BLOCK_WIDTH_M * step / 4, 0) for step in (1, 2, 3)]
    points.append(corners[has_street & ~is_central] + (0, _BLOCK_DEPTH_M / 2))
    points += [corners[is_central] + (0, _BLOCK_DEPTH_M * step / 3) for step in (1, 2)]
    all_points = np.vstack(points)
    return all_points[all_points[:, 0] < east]


def _build_harbor(count: int, generator: np.random.Generator) -> tuple[Floats, list[Area]]:
    """From south to north: piers between basins, the quay, container yards and downtown."""
    width_m = MEAN_SPACING_M * math.sqrt(count)
    quay_m = _MAST_SPACING_M * min(round(0.2 * width_m / _MAST_SPACING_M), 10)
    fence_m = quay_m + _MAST_SPACING_M * round(0.25 * width_m / _MAST_SPACING_M)
    areas = [Area("water", (0, 0, width_m, quay_m))]
    points = []
    for west_m in np.arange(20, width_m - _PIER_WIDTH_M, _PIER_PERIOD_M).tolist():
        areas.append(Area("pier", (west_m, 0, west_m + _PIER_WIDTH_M, quay_m)))
        berths_m = west_m + np.array([0.2, 0.8]) * _PIER_WIDTH_M
        points.append(_build_lattice(berths_m, np.arange(12.0, quay_m, 30)))
    points.append(_build_lattice(np.arange(12.0, width_m, 25), np.array([quay_m + 8])))
    points.append(
        _build_lattice(
            np.arange(_MAST_SPACING_M / 2, width_m, _MAST_SPACING_M),
            np.arange(quay_m + _MAST_SPACING_M, fence_m, _MAST_SPACING_M),
        )
    )
    points.append(_build_streets((0, fence_m, width_m, fence_m + 2 * width_m + 200), generator))
    candidates = np.vstack(points)
    selected = candidates[np.lexsort(candidates.T)[:count]]
    north_m = max(float(selected[-1, 1]), fence_m) + 10
    areas.append(Area("yard", (0, quay_m, width_m, fence_m)))
    areas.append(Area("downtown", (0, fence_m, width_m, north_m)))

    land_m2 = sum((b[2] - b[0]) * (b[3] - b[1]) for kind, b in areas if kind != "water")
    scale = MEAN_SPACING_M * math.sqrt(count / land_m2)
    scaled_areas = [
        Area(kind, (west * scale, south * scale, east * scale, north * scale))
        for kind, (west, south, east, north) in areas
    ]
    return selected * scale + generator.uniform(-4, 4, selected.shape), scaled_areas
