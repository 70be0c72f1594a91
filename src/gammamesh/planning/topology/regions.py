"""Division of a site into regions: rectangles, the owner of each detector, and halos."""

import math
from collections.abc import Sequence

import numpy as np
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.errors import InputError
from gammamesh.model.site import Bounds, DetectorSpec, RegionLayout, Site
from gammamesh.planning.topology.geometry import (
    Indexes,
    Points,
    compute_bounds,
    estimate_hop_diameter,
    find_near_rectangle,
    group_indexes,
    label_components,
    list_near_edges,
    measure_rectangle_distances,
    measure_spacings,
)
from gammamesh.planning.topology.tiling import Tile, divide_tile, separate_groups

NO_REGION = -1
MIN_ISLAND_SIZE = 3
"""The fewest mutually reachable detectors that get fusion nodes of their own. Fewer cannot
localize a source."""
MAX_REGION_SIZE = 300
"""At about 0.66 B a reading, more detectors than this exceed a replication link by themselves."""
MIN_PEER_COUNT = 8
MIN_EXTENT_SPACINGS = 3.0
"""The least width of a site in detector spacings, so that a line of detectors has an area."""


def plan_regions(site: Site, config: PlannerConfig) -> tuple[RegionLayout, ...]:
    """Return the regions of `site`. Detectors out of radio range are in none of them."""
    points = np.column_stack([site.x_m, site.y_m])
    rows = _find_reachable_rows(site, points, config.radio_range_m)
    points = points[rows]
    spacings_m = measure_spacings(points)
    range_m = config.radio_range_m
    whole = create_tile(points, enclose_points(points, float(np.median(spacings_m))), range_m)
    tiles, owners = assign_tiles(points, divide_into_regions(points, whole, config), range_m)
    specs = [
        site.build_spec(row, row, owner)
        for row, owner in zip(rows.tolist(), owners.tolist(), strict=True)
    ]
    tree = KDTree(points)
    rectangles = [trim_bounds(tree, tile.bounds, range_m) for tile in tiles]
    members = [
        np.concatenate([own, select_halo(tree, owners, region, rectangles[region], config)])
        for region, own in enumerate(group_indexes(owners, len(tiles)))
    ]
    detectors = [tuple(specs[index] for index in indexes.tolist()) for indexes in members]
    neighbors = list_neighbors(rectangles, detectors)
    return tuple(
        RegionLayout(
            region=region,
            bounds_m=rectangles[region],
            detectors=detectors[region],
            neighbors=neighbors[region],
            spacing_m=float(np.median(spacings_m[tile.members])),
            budget_share=1 / len(tiles),
        )
        for region, tile in enumerate(tiles)
    )


def list_unreachable_ids(site: Site, layouts: Sequence[RegionLayout]) -> tuple[str, ...]:
    """Return the ids of the detectors of `site` that no region owns."""
    planned = {spec.id for layout in layouts for spec in layout.detectors if not spec.retired}
    return tuple(detector_id for detector_id in site.ids if detector_id not in planned)


def _find_reachable_rows(site: Site, points: Points, range_m: float) -> Indexes:
    """Return the rows of the detectors in groups large enough for fusion nodes."""
    _, first_rows, counts = np.unique(
        (site.x_m + 1j * site.y_m).round(3), return_index=True, return_counts=True
    )
    if counts.max() > MAX_REGION_SIZE:
        detector_id = site.ids[first_rows[counts.argmax()]]
        raise InputError(
            f"{counts.max()} detectors have the position of {detector_id!r}; "
            f"a region holds at most {MAX_REGION_SIZE}"
        )
    components = label_components(points, range_m)
    sizes = np.bincount(components)
    if sizes.max() == 1 and len(points) > 1:
        raise InputError(
            f"no two detectors are within radio range ({range_m:g} m) of each other; "
            "check the site's units, or set [planner] radio_range_m"
        )
    return np.flatnonzero(sizes[components] >= min(MIN_ISLAND_SIZE, sizes.max()))


def enclose_points(points: Points, spacing_m: float) -> Bounds:
    """Return the rectangle that detectors at `points` watch."""
    margins_m = np.maximum(spacing_m, MIN_EXTENT_SPACINGS * spacing_m - np.ptp(points, axis=0)) / 2
    return compute_bounds(
        np.array([points.min(axis=0) - margins_m, points.max(axis=0) + margins_m])
    )


def create_tile(points: Points, bounds: Bounds, range_m: float) -> Tile:
    return Tile(bounds, np.arange(len(points)), list_near_edges(points, range_m))


def divide_into_regions(
    points: Points, tile: Tile, config: PlannerConfig, min_count: int = 1
) -> list[Tile]:
    """Return tiles of about `detectors_per_region`, or smaller ones where routes would be long."""
    tile_count = max(min_count, round(len(tile.members) / config.detectors_per_region))
    parts = divide_tile(points, tile, tile_count)
    return [short for part in parts for short in _limit_routes(points, part, config)]


def _limit_routes(points: Points, tile: Tile, config: PlannerConfig) -> list[Tile]:
    """Divide `tile` until its center is at most about `max_hop_count` hops from its ends."""
    connected = points[_find_largest_component(points, tile, config.radio_range_m)]
    hop_count = estimate_hop_diameter(connected, config.radio_range_m)
    # A node stands beside the center, which leaves it a hop of margin on one side.
    part_count = math.ceil(hop_count / (2 * config.max_hop_count - 1))
    parts = divide_tile(points, tile, max(min(part_count, len(connected) // MIN_ISLAND_SIZE), 1))
    if len(parts) == 1:
        return parts
    return [short for part in parts for short in _limit_routes(points, part, config)]


def assign_tiles(points: Points, tiles: list[Tile], range_m: float) -> tuple[list[Tile], Indexes]:
    """Return the final tiles and each point's owner among them. Islands add tiles.

    Every point is a member of one of `tiles`.
    """
    while True:
        owners = np.full(len(points), NO_REGION)
        for region, tile in enumerate(tiles):
            owners[_find_largest_component(points, tile, range_m)] = region
        adopt_detectors(points, owners, range_m)
        if (owners != NO_REGION).all():
            break
        tiles = _separate_islands(points, tiles, owners, range_m)
    _transfer_weak_detectors(points, owners, len(tiles), range_m)
    return tiles, owners


def _find_largest_component(points: Points, tile: Tile, range_m: float) -> Indexes:
    labels = label_components(points[tile.members], range_m)
    return np.asarray(tile.members[labels == np.bincount(labels).argmax()])


def _transfer_weak_detectors(
    points: Points, owners: Indexes, region_count: int, range_m: float
) -> None:
    """Move each detector with few peers in its region to one where it has at least twice as many.

    Links stay within a region, so the end of a quay that a border cuts off would have few.
    """
    tree = KDTree(points)
    for region in range(region_count):
        # Each move can weaken a further detector, or free one that was relaying.
        while _transfer_weakest_detector(tree, owners, region, range_m):
            pass


def _transfer_weakest_detector(tree: KDTree, owners: Indexes, region: int, range_m: float) -> bool:
    """Return whether a detector of `region` moved. The region stays connected and not empty."""
    members = np.flatnonzero(owners == region)
    points = tree.data[members]
    peer_counts = (cdist(points, points) <= range_m).sum(axis=1) - 1
    order = np.argsort(peer_counts, kind="stable")
    for member in order[peer_counts[order] < MIN_PEER_COUNT]:
        counts = np.bincount(owners[tree.query_ball_point(points[member], range_m)])
        counts[region] = 0
        if peer_counts[member] and counts.max() >= 2 * peer_counts[member]:
            remaining = np.delete(points, member, axis=0)
            if not label_components(remaining, range_m).any():
                owners[members[member]] = counts.argmax()
                return True
    return False


def adopt_detectors(points: Points, owners: Indexes, range_m: float) -> None:
    """Give each detector without a region to that of its nearest owned detector in range.

    Adopted detectors relay for others in turn. `owners` is updated in place.
    """
    relays = np.flatnonzero(owners != NO_REGION)
    while len(relays) and len(orphans := np.flatnonzero(owners == NO_REGION)):
        distances_m, nearest = KDTree(points[relays]).query(points[orphans])
        in_range = distances_m <= range_m
        owners[orphans[in_range]] = owners[relays[nearest[in_range]]]
        relays = orphans[in_range]


def _separate_islands(
    points: Points, tiles: list[Tile], owners: Indexes, range_m: float
) -> list[Tile]:
    """Cut the tiles that hold the most detectors of an island that no region reaches."""
    orphans = np.flatnonzero(owners == NO_REGION)
    labels = label_components(points[orphans], range_m)
    tile_indexes = np.empty(len(points), np.intp)
    for tile_index, tile in enumerate(tiles):
        tile_indexes[tile.members] = tile_index
    islands = {}
    for island in group_indexes(labels, int(labels.max()) + 1):
        tile_index = int(np.bincount(tile_indexes[orphans[island]]).argmax())
        islands[tile_index] = np.intersect1d(orphans[island], tiles[tile_index].members)
    separated = []
    for region, tile in enumerate(tiles):
        if region in islands:
            mainland = tile.members[owners[tile.members] == region]
            separated += separate_groups(points, tile, mainland, islands[region])
        else:
            separated.append(tile)
    return separated


def trim_bounds(tree: KDTree, bounds: Bounds, distance_m: float) -> Bounds:
    """Drop the edges of `bounds` that are farther than `distance_m` from every detector."""
    near = compute_bounds(tree.data[find_near_rectangle(tree, bounds, distance_m)], distance_m)
    return compute_bounds(np.clip([near[:2], near[2:]], bounds[:2], bounds[2:]))


def select_halo(
    tree: KDTree, owners: Indexes, region: int, bounds: Bounds, config: PlannerConfig
) -> Indexes:
    """Return the ascending indexes of other regions' detectors that `region` scores."""
    near = find_near_rectangle(tree, bounds, config.halo_m)
    near = near[owners[near] != region]
    near = near[np.argsort(measure_rectangle_distances(tree.data[near], bounds), kind="stable")]
    near_owners = owners[near]
    is_kept = np.ones(len(near), bool)
    for owner in np.flatnonzero(np.bincount(near_owners) > config.max_link_halo_count):
        is_kept[np.flatnonzero(near_owners == owner)[config.max_link_halo_count :]] = False
    return np.sort(near[is_kept][: config.max_halo_count])


def list_neighbors(
    rectangles: Sequence[Bounds], detectors: Sequence[Sequence[DetectorSpec]]
) -> list[tuple[int, ...]]:
    """Return each region's neighbors: those that it touches or shares a halo with."""
    min_x_m, min_y_m, max_x_m, max_y_m = np.array(rectangles).T.copy()
    neighbors: list[set[int]] = [set() for _ in rectangles]
    for region, (left_m, bottom_m, right_m, top_m) in enumerate(rectangles):
        touches = (
            (min_x_m <= right_m) & (max_x_m >= left_m) & (min_y_m <= top_m) & (max_y_m >= bottom_m)
        )
        owners = {spec.region for spec in detectors[region]}
        for other in owners.union(np.flatnonzero(touches).tolist()) - {region}:
            neighbors[region].add(other)
            neighbors[other].add(region)
    return [tuple(sorted(regions)) for regions in neighbors]
