"""Distances and radio connectivity of detector positions."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components
from scipy.spatial import KDTree
from scipy.spatial.distance import cdist

from gammamesh.model.site import Bounds, DetectorSpec

Points = NDArray[np.float64]
"""[count, 2] of (x_m, y_m)."""
Indexes = NDArray[np.intp]

DEFAULT_SPACING_M = 40.0
"""The spacing of a site with a single position."""
MIN_SPACING_M = 0.1
NEAR_COUNT = 8
SPACING_NEIGHBOR_COUNT = 4
MOUNTING_SIZE_M, MAX_MOUNTING_SHARE = 3.0, 0.01
"""Detectors this close together share a mounting, such as a mast or a portal. On a small test
field they must also be within this share of its extent."""


def get_points(specs: Sequence[DetectorSpec]) -> Points:
    return np.array([(spec.x_m, spec.y_m) for spec in specs]).reshape(-1, 2)


def measure_spacings(points: Points) -> NDArray[np.float64]:
    """Return each point's mean distance to the 4 nearest other positions.

    If most of those share its mounting, they are the 4 nearest beyond that.
    """
    size_m = min(MOUNTING_SIZE_M, MAX_MOUNTING_SHARE * np.ptp(points, axis=0).max())
    if not size_m:
        return np.full(len(points), DEFAULT_SPACING_M)
    distances_m = _query_distinct(points, points, points, 1 + SPACING_NEIGHBOR_COUNT)[:, 1:]
    spacings_m = distances_m.mean(axis=1)
    if (is_crowded := np.mean(distances_m <= size_m, axis=1) > 0.5).any():
        # A point's own mounting lies within 9 cells.
        count = 9 + SPACING_NEIGHBOR_COUNT
        distances_m = _query_distinct(points, points // size_m, points[is_crowded], count)
        is_other = distances_m > size_m
        is_other &= is_other.cumsum(axis=1) <= SPACING_NEIGHBOR_COUNT
        spacings_m[is_crowded] = distances_m.mean(axis=1, where=is_other)
    return np.asarray(np.maximum(spacings_m, MIN_SPACING_M))


def _query_distinct(points: Points, keys: Points, queries: Points, count: int) -> Points:
    """Return the distances from `queries` to the `count` nearest `points` with distinct `keys`."""
    positions = points[np.unique(keys[:, 0] + 1j * keys[:, 1], return_index=True)[1]]
    return np.asarray(KDTree(positions).query(queries, k=min(count, len(positions)))[0])


def measure_rectangle_distances(points: Points, bounds: Bounds) -> NDArray[np.float64]:
    """Return each point's distance to `bounds`: 0 inside."""
    offsets_m = points - np.clip(points, bounds[:2], bounds[2:])
    return np.asarray(np.hypot(offsets_m[:, 0], offsets_m[:, 1]))


def find_near_rectangle(tree: KDTree, bounds: Bounds, distance_m: float) -> Indexes:
    """Return the sorted indexes of the points of `tree` within `distance_m` of `bounds`."""
    lower, upper = np.array(bounds[:2]), np.array(bounds[2:])
    radius_m = (upper - lower).max() / 2 + distance_m + 1e-6
    found = tree.query_ball_point((lower + upper) / 2, radius_m, p=np.inf, return_sorted=True)
    indexes = np.array(found, np.intp)
    return indexes[measure_rectangle_distances(tree.data[indexes], bounds) <= distance_m]


def list_near_edges(points: Points, range_m: float) -> Indexes:
    """Return [2, count] edges from each point to its nearest neighbors within `range_m`."""
    distances_m, nearest = KDTree(points).query(
        points, k=NEAR_COUNT + 1, distance_upper_bound=range_m * (1 + 1e-9)
    )
    sources, ranks = np.nonzero(distances_m <= range_m)
    return np.array([sources, nearest[sources, ranks]])


def label_components(points: Points, range_m: float) -> Indexes:
    """Return each point's connected component, where points within `range_m` are linked.

    Listing all pairs would be quadratic in a dense yard. The nearest neighbors connect nearly
    everything; each remaining component but the largest is then joined to all in its range.
    """
    edges = list_near_edges(points, range_m)
    labels = label_graph(edges, len(points))
    if not labels.any():
        return labels
    # A point with fewer than NEAR_COUNT neighbors in range already has all of its edges.
    is_truncated = (np.bincount(edges[0]) > NEAR_COUNT) & (labels != np.bincount(labels).argmax())
    label_count = int(labels.max()) + 1
    tree = KDTree(points)
    joins = [(label, label) for label in range(label_count)]
    for label, members in enumerate(group_indexes(np.where(is_truncated, labels, -1), label_count)):
        if len(members):
            near = find_near_rectangle(tree, compute_bounds(points[members]), range_m)
            near = near[labels[near] != label]
            in_range = KDTree(points[members]).query(points[near])[0] <= range_m
            joins += [(label, other) for other in np.unique(labels[near[in_range]])]
    return label_graph(np.array(sorted(joins)).T.copy(), label_count)[labels]


def label_graph(edges: Indexes, count: int) -> Indexes:
    """Return the component of each of `count` vertices. `edges` [2, n] ascend by their source."""
    row_starts = np.searchsorted(edges[0], np.arange(count + 1))
    graph = csr_array((np.ones(edges.shape[1]), edges[1], row_starts), shape=(count, count))
    return np.asarray(connected_components(graph, directed=False)[1], np.intp)


def estimate_hop_diameter(points: Points, range_m: float) -> int:
    """Return the hop count between the ends of the connected `points`, by two sweeps.

    That is a lower bound of the graph's diameter, and exact for a tree or a chain.
    """
    in_range = cdist(points, points) <= range_m
    start = hop_count = 0
    for _ in range(2):
        is_reached = is_frontier = np.arange(len(points)) == start
        hop_count = -1
        while is_frontier.any():
            start, hop_count = int(is_frontier.argmax()), hop_count + 1
            is_frontier = in_range[is_frontier].any(axis=0) & ~is_reached
            is_reached = is_reached | is_frontier
    return hop_count


def compute_bounds(points: Points, margin_m: float = 0.0) -> Bounds:
    min_x_m, min_y_m = (points.min(axis=0) - margin_m).tolist()
    max_x_m, max_y_m = (points.max(axis=0) + margin_m).tolist()
    return min_x_m, min_y_m, max_x_m, max_y_m


def group_indexes(labels: Indexes, label_count: int) -> list[Indexes]:
    """Return, for each label from 0 to `label_count` - 1, the ascending indexes that have it."""
    order = np.argsort(labels, kind="stable")
    edges = np.searchsorted(labels[order], np.arange(label_count + 1))
    return [order[edges[label] : edges[label + 1]] for label in range(label_count)]
