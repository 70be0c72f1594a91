"""The regions that a revision creates: new districts, and the parts of a region that is split."""

from typing import NamedTuple

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.site import Bounds
from gammamesh.planning.topology.geometry import (
    Indexes,
    Points,
    compute_bounds,
    find_near_rectangle,
    group_indexes,
    label_components,
    measure_rectangle_distances,
    measure_spacings,
)
from gammamesh.planning.topology.regions import (
    MIN_ISLAND_SIZE,
    NO_REGION,
    adopt_detectors,
    assign_tiles,
    create_tile,
    divide_into_regions,
    enclose_points,
    trim_bounds,
)
from gammamesh.planning.topology.tiling import Tile, cut_around_obstacles

MIN_DISTRICT_SHARE = 0.1
"""Of `detectors_per_region`. A smaller group that a region can adopt gets no fusion nodes."""


class Area(NamedTuple):
    """A region's rectangle, its detectors as indexes into the site's points, and their spacing."""

    bounds_m: Bounds
    members: Indexes
    spacing_m: float


def plan_districts(
    points: Points,
    owned: Indexes,
    candidates: Indexes,
    rectangles: list[Bounds],
    config: PlannerConfig,
) -> list[Area]:
    """Return new regions for `candidates`, which lie in none of the existing `rectangles`.

    The new rectangles overlap no existing one, and extend to those within radio range. Candidates
    in groups that are too small are in no area.
    """
    range_m = config.radio_range_m
    min_size = max(MIN_ISLAND_SIZE, round(MIN_DISTRICT_SHARE * config.detectors_per_region))
    is_adoptable = KDTree(points[owned]).query(points[candidates])[0] <= range_m
    rows = _select_groups(points, candidates, range_m, np.where(is_adoptable, min_size, 0))
    if not len(rows):
        return []
    district = points[rows]
    tree = KDTree(district)
    bounds = enclose_points(district, float(np.median(measure_spacings(district))))
    lower_m, upper_m = np.array(bounds[:2]), np.array(bounds[2:])
    for rectangle in rectangles:
        if len(find_near_rectangle(tree, rectangle, range_m)):
            lower_m, upper_m = (
                np.minimum(lower_m, rectangle[2:]),
                np.maximum(upper_m, rectangle[:2]),
            )
    whole = create_tile(district, compute_bounds(np.array([lower_m, upper_m])), range_m)
    parts = [
        part
        for part in cut_around_obstacles(district, whole, np.array(rectangles))
        if len(part.members) >= MIN_ISLAND_SIZE
    ]
    if not parts:
        return []
    tiles = [tile for part in parts for tile in divide_into_regions(district, part, config)]
    return [
        area._replace(bounds_m=trim_bounds(tree, area.bounds_m, range_m))
        for area in _assign_areas(points, rows, tiles, range_m)
    ]


def split_area(
    points: Points, area: Area, node_points: Points, config: PlannerConfig
) -> list[Area]:
    """Return areas that partition the rectangle of `area`; one if it cannot be divided.

    The first is the best served by the fusion nodes at `node_points`, and stays their region.
    """
    range_m = config.radio_range_m
    is_inside = measure_rectangle_distances(points[area.members], area.bounds_m) == 0
    rows = _select_groups(points, area.members[is_inside], range_m, 0)
    if not len(rows):
        return [area]
    whole = create_tile(points[rows], area.bounds_m, range_m)
    parts = _assign_areas(
        points, rows, divide_into_regions(points[rows], whole, config, 2), range_m
    )
    owners = np.full(len(points), NO_REGION)
    for number, part in enumerate(parts):
        owners[part.members] = number
    owners = owners[area.members]
    adopt_detectors(points[area.members], owners, range_m)
    parts = [
        part._replace(members=area.members[members])
        for part, members in zip(parts, group_indexes(owners, len(parts)), strict=True)
    ]

    def rank_part(part: Area) -> list[int]:
        in_range_counts = (cdist(node_points, points[part.members]) <= range_m).sum(axis=1)
        return sorted(in_range_counts.tolist())

    parts.insert(0, parts.pop(max(range(len(parts)), key=lambda index: rank_part(parts[index]))))
    return parts


def _select_groups(
    points: Points, rows: Indexes, range_m: float, min_sizes: Indexes | int
) -> Indexes:
    """Return the `rows` in connected groups of MIN_ISLAND_SIZE and of each row's `min_sizes`."""
    if not len(rows):
        return rows
    labels = label_components(points[rows], range_m)
    required_sizes = np.full(labels.max() + 1, MIN_ISLAND_SIZE)
    np.maximum.at(required_sizes, labels, min_sizes)
    return rows[(np.bincount(labels) >= required_sizes)[labels]]


def _assign_areas(points: Points, rows: Indexes, tiles: list[Tile], range_m: float) -> list[Area]:
    """`tiles` index `rows`, and need not hold them all."""
    kept = np.sort(np.concatenate([tile.members for tile in tiles]))
    tiles = [tile._replace(members=np.searchsorted(kept, tile.members)) for tile in tiles]
    rows = rows[kept]
    tiles, owners = assign_tiles(points[rows], tiles, range_m)
    spacings_m = measure_spacings(points[rows])
    return [
        Area(tile.bounds, rows[members], float(np.median(spacings_m[tile.members])))
        for tile, members in zip(tiles, group_indexes(owners, len(tiles)), strict=True)
    ]
