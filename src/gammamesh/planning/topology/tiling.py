"""Recursive division of a rectangle into near-square tiles with equal detector counts."""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.site import Bounds
from gammamesh.planning.topology.geometry import Indexes, Points, label_graph

MIN_GAP_M = 1e-6
CANDIDATE_RADIUS = 8
"""A cut's tile count differs from an even split by at most this, which bounds the recursion."""
STRANDING_WEIGHT = 3.0
"""The relative increase of a cut's cost per share of detectors that it disconnects."""


class Tile(NamedTuple):
    """`edges` [2, count] link nearby detectors, as positions in `members`."""

    bounds: Bounds
    members: Indexes
    edges: Indexes


class Cut(NamedTuple):
    cost_m: float
    axis: int
    position_m: float
    lower_count: int


def divide_tile(points: Points, tile: Tile, tile_count: int) -> list[Tile]:
    """Return `tile_count` tiles that partition `tile`; fewer where positions coincide.

    Each cut minimizes the estimated perimeter of the final tiles, which sets the halo's size,
    with a penalty for severing a pier or quay from the rest of its tile.
    """
    cuts = _list_cuts(points, tile, tile_count)
    if not cuts:
        return [tile]
    tile_size = len(tile.members) / tile_count
    already_stranded = _count_stranded(tile, tile_size)
    best_cost_m = math.inf
    for cut in cuts:
        if cut.cost_m >= best_cost_m:
            break
        halves = _cut_tile(points, tile, cut.axis, cut.position_m)
        stranded = sum(_count_stranded(half, tile_size) for half in halves) - already_stranded
        cost_m = cut.cost_m * (1 + STRANDING_WEIGHT * max(stranded, 0) / len(tile.members))
        if cost_m < best_cost_m:
            best_cost_m, (lower, upper), lower_count = cost_m, halves, cut.lower_count
    return divide_tile(points, lower, lower_count) + divide_tile(
        points, upper, tile_count - lower_count
    )


def _list_cuts(points: Points, tile: Tile, tile_count: int) -> list[Cut]:
    """Return the cuts that divide the detectors in proportion to tile counts, cheapest first."""
    if tile_count == 1:
        return []
    extents_m = (tile.bounds[2] - tile.bounds[0], tile.bounds[3] - tile.bounds[1])
    lower_counts = range(
        max(1, tile_count // 2 - CANDIDATE_RADIUS),
        min(tile_count, tile_count // 2 + CANDIDATE_RADIUS + 1),
    )
    size = len(tile.members)
    cuts = []
    for axis in (0, 1):
        coordinates_m = np.sort(points[tile.members, axis])
        # A cut lies between two distinct coordinates, so every tile has a detector.
        splits = np.flatnonzero(np.diff(coordinates_m) > MIN_GAP_M) + 1
        for lower_count in lower_counts if len(splits) else ():
            target = size * lower_count / tile_count
            split = int(splits[np.abs(splits - target).argmin()])
            position_m = float(coordinates_m[split - 1] + coordinates_m[split]) / 2
            length_m, width_m = position_m - tile.bounds[axis], extents_m[1 - axis]
            perimeter_m = _estimate_perimeter(length_m, width_m, lower_count) + _estimate_perimeter(
                extents_m[axis] - length_m, width_m, tile_count - lower_count
            )
            imbalance = abs(split - target) / min(target, size - target)
            cuts.append(Cut(perimeter_m * (1 + imbalance), axis, position_m, lower_count))
    return sorted(cuts)


def _estimate_perimeter(width_m: float, height_m: float, tile_count: int) -> float:
    """Return the least sum of widths and heights of equal tiles stacked in parallel strips."""
    totals_m = []
    for across_m, along_m in ((width_m, height_m), (height_m, width_m)):
        ideal_count = int(math.sqrt(tile_count * across_m / along_m))
        for strip_count in {min(max(ideal_count + step, 1), tile_count) for step in (0, 1)}:
            size, larger_count = divmod(tile_count, strip_count)
            square_sum = strip_count * size**2 + larger_count * (2 * size + 1)
            totals_m.append(across_m * square_sum / tile_count + strip_count * along_m)
    return min(totals_m)


def _count_stranded(tile: Tile, tile_size: float) -> float:
    """Count the detectors outside the largest component, up to `tile_size` per component."""
    sizes = np.sort(np.bincount(label_graph(tile.edges, len(tile.members))))
    return float(np.minimum(sizes[:-1], tile_size).sum())


def _cut_tile(points: Points, tile: Tile, axis: int, position_m: float) -> tuple[Tile, Tile]:
    min_x_m, min_y_m, max_x_m, max_y_m = tile.bounds
    if axis == 0:
        lower = (min_x_m, min_y_m, position_m, max_y_m)
        upper = (position_m, min_y_m, max_x_m, max_y_m)
    else:
        lower = (min_x_m, min_y_m, max_x_m, position_m)
        upper = (min_x_m, position_m, max_x_m, max_y_m)

    def select_members(bounds: Bounds, mask: NDArray[np.bool_]) -> Tile:
        edges = tile.edges.compress(mask[tile.edges[0]] & mask[tile.edges[1]], axis=1)
        return Tile(bounds, tile.members[mask], (np.cumsum(mask) - 1)[edges])

    is_lower = points[tile.members, axis] <= position_m
    return select_members(lower, is_lower), select_members(upper, ~is_lower)


def cut_around_obstacles(points: Points, tile: Tile, obstacles: NDArray[np.float64]) -> list[Tile]:
    """Return the parts of `tile` that have members and overlap none of `obstacles` [count, 4].

    Each cut follows an obstacle's edge. It frees the most members, or else halves the obstacles.
    """
    if not len(tile.members):
        return []
    lower_m, upper_m = np.array(tile.bounds[:2]), np.array(tile.bounds[2:])
    obstacles = obstacles[((obstacles[:, :2] < upper_m) & (obstacles[:, 2:] > lower_m)).all(axis=1)]
    if not len(obstacles):
        return [tile]
    candidates = []
    for axis in (0, 1):
        starts_m, ends_m = obstacles[:, axis], obstacles[:, axis + 2]
        edges_m = np.union1d(starts_m, ends_m)
        for position_m in edges_m[(lower_m[axis] < edges_m) & (edges_m < upper_m[axis])].tolist():
            obstacle_counts = np.array([(starts_m < position_m).sum(), (ends_m > position_m).sum()])
            lower_count = (points[tile.members, axis] <= position_m).sum()
            member_counts = np.array([lower_count, len(tile.members) - lower_count])
            freed_count = member_counts[obstacle_counts == 0].sum()
            remaining_count = obstacle_counts[member_counts > 0].max()
            candidates.append((-freed_count, remaining_count, axis, position_m))
    if not candidates:
        return []
    halves = _cut_tile(points, tile, *min(candidates)[2:])
    return [part for half in halves for part in cut_around_obstacles(points, half, obstacles)]


def separate_groups(points: Points, tile: Tile, first: Indexes, second: Indexes) -> list[Tile]:
    """Cut `tile` where the fewest of the groups `first` and `second` are on the wrong side.

    The groups are out of radio range of each other. Among equal cuts the widest gap wins.
    """
    both = np.concatenate([first, second])
    weights = np.repeat([1 / len(first), -1 / len(second)], [len(first), len(second)])
    candidates = []
    for axis in (0, 1):
        order = np.argsort(points[both, axis], kind="stable")
        coordinates_m = points[both[order], axis]
        separations = np.abs(np.cumsum(weights[order])).round(9)
        gaps_m = np.diff(coordinates_m)
        candidates += [
            (separations[split], gaps_m[split], axis, coordinates_m[split] + gaps_m[split] / 2)
            for split in np.flatnonzero(gaps_m > MIN_GAP_M)
        ]
    _, _, axis, position_m = max(candidates)
    return list(_cut_tile(points, tile, axis, float(position_m)))
