"""Recursive division of a rectangle into near-square tiles with equal detector counts."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.model.site import Bounds
from gammamesh.site.geometry import Indexes, Points


class Tile(NamedTuple):
    bounds: Bounds
    members: Indexes


def divide_tile(points: Points, tile: Tile, tile_count: int) -> list[Tile]:
    """Return `tile_count` tiles that partition `tile`; fewer where positions coincide.

    Each cut crosses the longer side, between two columns of the square grid that would fit.
    """
    extents_m = np.ptp(points[tile.members], axis=0)
    if tile_count == 1 or not extents_m.any():
        return [tile]
    axis = int(extents_m.argmax())
    aspect_ratio = extents_m[axis] / max(extents_m[1 - axis], extents_m[axis] / tile_count)
    column_count = max(2, round(math.sqrt(tile_count * aspect_ratio)))
    lower_share = (column_count // 2) / column_count
    coordinates_m = np.sort(points[tile.members, axis])
    # A cut lies between two distinct coordinates, so every tile has a detector.
    cuts = np.flatnonzero(np.diff(coordinates_m)) + 1
    target = len(coordinates_m) * max(1, round(tile_count * lower_share)) / tile_count
    cut = int(cuts[np.abs(cuts - target).argmin()])
    lower_count = min(max(round(tile_count * cut / len(coordinates_m)), 1), tile_count - 1)
    lower, upper = cut_tile(points, tile, axis, coordinates_m[cut - 1], coordinates_m[cut])
    return divide_tile(points, lower, lower_count) + divide_tile(
        points, upper, tile_count - lower_count
    )


def cut_tile(
    points: Points, tile: Tile, axis: int, lower_m: float, upper_m: float
) -> tuple[Tile, Tile]:
    """Cut `tile` midway between the consecutive coordinates `lower_m` and `upper_m`."""
    cut_m = float(lower_m + upper_m) / 2
    min_x_m, min_y_m, max_x_m, max_y_m = tile.bounds
    if axis == 0:
        lower, upper = (min_x_m, min_y_m, cut_m, max_y_m), (cut_m, min_y_m, max_x_m, max_y_m)
    else:
        lower, upper = (min_x_m, min_y_m, max_x_m, cut_m), (min_x_m, cut_m, max_x_m, max_y_m)
    is_lower = points[tile.members, axis] <= lower_m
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
    return list(cut_tile(points, tile, axis, cut_m, cut_m))
