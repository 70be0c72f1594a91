"""Where a region's fusion nodes stand, and which detectors, their heads, they are linked to.

`costs` is that of `RangeGraph`. journal/central-nodes.md compares the two placements.
"""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray
from scipy.spatial.distance import cdist

from gammamesh.model.config.planner import PlannerConfig
from gammamesh.planning.topology.geometry import Points

MIN_NODE_DISTANCE_M = 30.0
"""One collision or fire should not destroy two of a region's nodes."""

Matrix = NDArray[np.float32]


def place_nodes(points: Points, costs: Matrix, config: PlannerConfig) -> list[int]:
    """Return the detectors that the fusion nodes stand beside."""
    if config.spread_nodes:
        return _place_spread_nodes(costs, config.replica_count)
    return _place_central_nodes(points, costs, config.replica_count)


def add_heads(
    costs: Matrix, in_range: NDArray[np.bool_], roots: list[list[int]], config: PlannerConfig
) -> None:
    """Extend `roots`, each node's linked detectors. `in_range` has a row for each node."""
    if has_shared_heads(config):
        _add_shared_heads(costs, in_range, roots, config.node_link_count)
    else:
        _add_own_heads(costs, in_range, roots, config.node_link_count)


def add_spare_heads(
    costs: Matrix,
    in_range: NDArray[np.bool_],
    roots: list[list[int]],
    linked: list[list[int]],
    config: PlannerConfig,
) -> None:
    """Extend `linked`, each node's heads and spares, to twice `node_link_count`.

    A spare is in range of all nodes. It is a head only while its planned relay is dead or busy, or
    it has several children. The spares cover the region without the heads in `roots`.
    """
    if has_shared_heads(config):
        is_common = np.broadcast_to(in_range.all(axis=0), in_range.shape)
        _add_shared_heads(costs, is_common, linked, 2 * config.node_link_count, set().union(*roots))


def has_shared_heads(config: PlannerConfig) -> bool:
    """One shared head would be a single point of failure."""
    return config.node_link_count > 1 and not config.spread_nodes


def _place_central_nodes(points: Points, costs: Matrix, node_count: int) -> list[int]:
    """Return the medoid and its nearest neighbors that keep `MIN_NODE_DISTANCE_M`.

    All nodes then have nearly the same detectors in range. If none keeps it, take the farthest.
    """
    chosen = [int(costs.sum(axis=1).argmin())]
    while len(chosen) < node_count:
        distances_m = np.minimum(cdist(points[chosen], points).min(axis=0), MIN_NODE_DISTANCE_M)
        chosen.append(int(np.lexsort((costs[chosen].sum(axis=0), -distances_m))[0]))
    return chosen


def _place_spread_nodes(costs: Matrix, node_count: int) -> list[int]:
    """Return the k-medoids."""
    medoids = [int(costs.sum(axis=1).argmax())]
    while len(medoids) < node_count:
        medoids.append(int(costs[medoids].min(axis=0).argmax()))
    for _ in range(10):
        membership = np.eye(node_count, dtype=np.float32)[costs[medoids].argmin(axis=0)]
        updated = (costs @ membership).argmin(axis=0).tolist()
        if updated == medoids:
            break
        medoids = updated
    return medoids


def _add_shared_heads(
    costs: Matrix,
    in_range: NDArray[np.bool_],
    roots: list[list[int]],
    link_count: int,
    ignored: Collection[int] = (),
) -> None:
    """Extend each node's linked detectors by facility location, as if those `ignored` were dead.

    Each step takes a detector that the most nodes with a free link can hear, and links it to all of
    them, because what the leader hears itself no follower has to forward.
    """
    is_linked = np.zeros_like(in_range)
    for rank, linked in enumerate(roots):
        is_linked[rank, linked] = True
    facilities = sorted(set().union(*roots).difference(ignored))
    nearest_costs = costs[facilities].min(axis=0, initial=costs.max())
    while True:
        is_possible = in_range & ~is_linked & (is_linked.sum(axis=1) < link_count)[:, None]
        node_counts = is_possible.sum(axis=0)
        if not node_counts.any():
            return
        candidates = np.flatnonzero(node_counts == node_counts.max())
        root = int(candidates[np.minimum(costs[candidates], nearest_costs).sum(axis=1).argmin()])
        np.minimum(nearest_costs, costs[root], out=nearest_costs)
        for rank in np.flatnonzero(is_possible[:, root]).tolist():
            is_linked[rank, root] = True
            roots[rank].append(root)


def _add_own_heads(
    costs: Matrix, in_range: NDArray[np.bool_], roots: list[list[int]], link_count: int
) -> None:
    """Extend each node's linked detectors by greedy facility location, with the nodes in turn.

    A node takes a detector that another node has only when no other is left in its range.
    """
    candidates = [np.flatnonzero(row) for row in in_range]
    candidate_costs = [costs[indexes] for indexes in candidates]
    nearest_costs = np.full(len(costs), costs.max(), np.float32)
    penalty = float(costs.max()) * len(costs) + 1
    penalties = np.zeros((len(roots), len(costs)))

    def mark_root(rank: int, root: int) -> None:
        penalties[:, root] += penalty
        penalties[rank, root] = np.inf
        np.minimum(nearest_costs, costs[root], out=nearest_costs)

    for rank, linked in enumerate(roots):
        for root in linked:
            mark_root(rank, root)
    for _ in range(link_count):
        for rank, indexes in enumerate(candidates):
            if len(roots[rank]) < min(len(indexes), link_count):
                totals = np.minimum(candidate_costs[rank], nearest_costs).sum(axis=1)
                roots[rank].append(int(indexes[(totals + penalties[rank, indexes]).argmin()]))
                mark_root(rank, roots[rank][-1])
