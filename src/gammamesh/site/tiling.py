"""Recursive division of a rectangle into near-square tiles with equal detector counts."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.model.site import Bounds
from gammamesh.site.geometry import Indexes, Points

MIN_GAP_M = 1e-6


class Tile(NamedTuple):
    bounds: Bounds
    members: Indexes


def divide_tile(points: Points, tile: Tile, tile_count: int) -> list[Tile]:
    """Return `tile_count` tiles that partition `tile`; fewer where positions coincide.

    Each cut minimizes the estimated perimeter of the final tiles, which sets the halo's size.
    """
    if tile_count == 1:
        return [tile]
    extents_m = (tile.bounds[2] - tile.bounds[0], tile.bounds[3] - tile.bounds[1])
    # Cuts near the middle keep the recursion shallow.
    lower_counts = range(max(1, tile_count // 2 - 8), min(tile_count, tile_count // 2 + 9))
    candidates = []
    for axis in (0, 1):
        coordinates_m = np.sort(points[tile.members, axis])
        # A cut lies between two distinct coordinates, so every tile has a detector.
        cuts = np.flatnonzero(np.diff(coordinates_m) > MIN_GAP_M) + 1
        for lower_count in lower_counts if len(cuts) else ():
            target = len(coordinates_m) * lower_count / tile_count
            cut = int(cuts[np.abs(cuts - target).argmin()])
            cut_m = float(coordinates_m[cut - 1] + coordinates_m[cut]) / 2
            length_m, width_m = cut_m - tile.bounds[axis], extents_m[1 - axis]
            perimeter_m = _estimate_perimeter(length_m, width_m, lower_count) + _estimate_perimeter(
                extents_m[axis] - length_m, width_m, tile_count - lower_count
            )
            imbalance = abs(cut - target) / min(target, len(coordinates_m) - target)
            candidates.append((perimeter_m * (1 + imbalance), axis, cut_m, lower_count))
    if not candidates:
        return [tile]
    _, axis, cut_m, lower_count = min(candidates)
    lower, upper = cut_tile(points, tile, axis, cut_m)
    return divide_tile(points, lower, lower_count) + divide_tile(
        points, upper, tile_count - lower_count
    )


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


def cut_tile(points: Points, tile: Tile, axis: int, cut_m: float) -> tuple[Tile, Tile]:
    min_x_m, min_y_m, max_x_m, max_y_m = tile.bounds
    if axis == 0:
        lower, upper = (min_x_m, min_y_m, cut_m, max_y_m), (cut_m, min_y_m, max_x_m, max_y_m)
    else:
        lower, upper = (min_x_m, min_y_m, max_x_m, cut_m), (min_x_m, cut_m, max_x_m, max_y_m)
    is_lower = points[tile.members, axis] <= cut_m
    return Tile(lower, tile.members[is_lower]), Tile(upper, tile.members[~is_lower])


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
            (separations[cut], gaps_m[cut], axis, (coordinates_m[cut] + coordinates_m[cut + 1]) / 2)
            for cut in np.flatnonzero(gaps_m)
        ]
    _, _, axis, cut_m = max(candidates)
    return list(cut_tile(points, tile, axis, float(cut_m)))
