"""One region's radio topology: fusion node positions, the mesh tree and backup links.

Detectors are numbered from 0 here, and the fusion node of rank r is `~r` (-1, -2, ...).
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from scipy.spatial.distance import cdist

from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.errors import InputError
from gammamesh.planning.topology.geometry import Points, label_components
from gammamesh.planning.topology.nodes import (
    Matrix,
    add_heads,
    add_spare_heads,
    has_shared_heads,
    place_nodes,
)
from gammamesh.planning.topology.route_tree import (
    Tree,
    balance_heads,
    build_balanced_tree,
    grow_tree,
    trace_routes,
)

MIN_LINK_COUNT = 10
"""All 10 peers are among a random 30% of failed detectors with probability 6e-6."""
MAX_LINK_COUNT = 16
"""Applies to backup links, not to those that the tree or a node failure requires."""
MAX_RELAY_LINK_COUNT = 24
"""Applies instead to the links that give a deeper detector a choice of relays."""
UPLINK_CHOICE_COUNT = 3
SPARE_CHOICE_COUNT, MAX_SPARE_LOAD = 2, 16
EDGE_NEIGHBOR_COUNT = 20
"""A detector with fewer detectors in range is at a region's edge, or on a quay."""


class Topology(NamedTuple):
    """`parents[d]` ranks the links of detector d as uplinks; the first is its tree edge.

    Both detectors list a link, except a joined one, which only the added detector lists.
    """

    node_positions: list[tuple[float, float]]
    parents: list[list[int]]


@dataclass(frozen=True)
class RangeGraph:
    """`neighbors[d]` lists the detectors in range of d, nearest first.

    `costs` is the squared path length in units of the radio range: the straight distance, or
    more where the hop count shows a detour.
    """

    neighbors: list[list[int]]
    costs: Matrix


def plan_topology(points: Points, config: PlannerConfig) -> Topology:
    """Plan the links of the mutually reachable detectors at `points`."""
    graph = build_range_graph(points, config.radio_range_m)
    node_points = points[place_nodes(points, graph.costs, config)]
    unlinked = Topology([(x_m, y_m) for x_m, y_m in node_points.tolist()], [[] for _ in points])
    return complete_topology(points, graph, unlinked, config)


def complete_topology(
    points: Points, graph: RangeGraph, existing: Topology, config: PlannerConfig
) -> Topology:
    """Add the links that `existing` lacks. Its nodes, links and intact routes are kept."""
    in_range = cdist(existing.node_positions, points) <= config.radio_range_m
    linked = [
        [detector for detector, peers in enumerate(existing.parents) if ~rank in peers]
        for rank in range(len(in_range))
    ]
    roots = [[head for head in heads if existing.parents[head][0] < 0] for heads in linked]
    add_heads(graph.costs, in_range, roots, config)
    if has_shared_heads(config) and not any(existing.parents):
        balance_heads(graph.neighbors, roots, set(np.flatnonzero(in_range.all(axis=0)).tolist()))
    _add_group_heads(points, existing.node_positions, roots, config.radio_range_m)
    linked = [
        list(dict.fromkeys(heads + others)) for heads, others in zip(roots, linked, strict=True)
    ]
    add_spare_heads(graph.costs, in_range, roots, linked, config)
    return Topology(
        existing.node_positions, _link_detectors(graph, roots, linked, existing.parents)
    )


def _add_group_heads(
    points: Points,
    node_positions: list[tuple[float, float]],
    roots: list[list[int]],
    range_m: float,
) -> None:
    """Extend `roots` so that every detector has a route. A node relays for no other group."""
    labels, distances_m = label_components(points, range_m), cdist(node_positions, points)
    for label in np.setdiff1d(labels, labels[[head for heads in roots for head in heads]]):
        group_distances_m = np.where(labels == label, distances_m, np.inf)
        if group_distances_m.min() > range_m:
            x_m, y_m = points[labels == label][0]
            raise InputError(
                f"the detectors near x {x_m:.0f} m, y {y_m:.0f} m would reach no fusion node of "
                f"their region within {range_m:g} m; add a detector that links them to the others"
            )
        for heads, row in zip(roots, group_distances_m, strict=True):
            if row.min() <= range_m:
                heads.append(int(row.argmin()))


def build_range_graph(points: Points, range_m: float) -> RangeGraph:
    distances_m = cdist(points, points)
    in_range = distances_m <= range_m
    adjacency = in_range.astype(np.float32)
    reached = in_range
    extra_hops = np.zeros_like(adjacency)
    while not reached.all():
        extra_hops += ~reached
        reached, previous = reached @ adjacency > 0, reached
        if (reached == previous).all():
            break
    costs = (distances_m / range_m + extra_hops / 2).astype(np.float32) ** 2
    np.fill_diagonal(distances_m, np.inf)
    neighbor_counts = (in_range.sum(axis=1) - 1).tolist()
    order = np.argsort(distances_m, axis=1, kind="stable")
    neighbors = [row[:count].tolist() for row, count in zip(order, neighbor_counts, strict=True)]
    return RangeGraph(neighbors, costs)


def _link_detectors(
    graph: RangeGraph,
    roots: list[list[int]],
    node_links: list[list[int]],
    existing: list[list[int]],
) -> list[list[int]]:
    """Return each detector's ranked links.

    They are its tree edge, its `existing` links, its other links in `node_links`, its spares, its
    edge in the tree that replaces a failed node's, and backups.
    """
    links = [set(peers) for peers in existing]
    uplinks: list[list[int]] = [[] for _ in existing]

    def add_uplink(detector: int, peer: int) -> None:
        uplinks[detector].append(peer)
        links[detector].add(peer)
        if peer >= 0:
            links[peer].add(detector)

    if any(existing):
        tree = grow_tree(graph.neighbors, roots, links, trace_routes(existing))
    else:
        tree = build_balanced_tree(graph.neighbors, roots)
    for detector, parent in enumerate(tree.parents):
        add_uplink(detector, parent)
        uplinks[detector] += existing[detector]
    for rank, linked in reversed(list(enumerate(node_links))):
        for root in linked:
            add_uplink(root, ~rank)
    for detector, spare in () if any(existing) else _assign_spares(graph, tree, node_links):
        add_uplink(detector, spare)
    for failed in range(len(roots)):
        depths = [
            0 if rank == failed else depth
            for depth, rank in zip(tree.depths, tree.ranks, strict=True)
        ]
        survivors = [[] if rank == failed else linked for rank, linked in enumerate(roots)]
        repaired = Tree(list(tree.parents), depths, list(tree.ranks))
        grow_tree(graph.neighbors, survivors, links, repaired)
        for detector, parent in enumerate(repaired.parents):
            if parent != tree.parents[detector]:
                add_uplink(detector, parent)
    _add_backup_links(graph, tree, links)
    return [
        list(dict.fromkeys(peers + _rank_backups(tree, detector, links[detector])))
        for detector, peers in enumerate(uplinks)
    ]


def _assign_spares(
    graph: RangeGraph, tree: Tree, node_links: list[list[int]]
) -> Iterator[tuple[int, int]]:
    """Yield (detector, spare): the first backups of each child of a head.

    A spare has the air time for a dead head's children, which the other heads lack.
    """
    loads = {spare: 0 for linked in node_links for spare in linked if tree.depths[spare] > 1}
    choices = {
        detector: [peer for peer in graph.neighbors[detector] if peer in loads]
        for detector, depth in enumerate(tree.depths)
        if depth == 2 and detector not in loads
    }
    for _ in range(SPARE_CHOICE_COUNT):
        for detector, spares in sorted(choices.items(), key=lambda item: len(item[1])):
            if spares and loads[spare := min(spares, key=loads.__getitem__)] < MAX_SPARE_LOAD:
                spares.remove(spare)
                loads[spare] += 1
                yield detector, spare


def _add_backup_links(graph: RangeGraph, tree: Tree, links: list[set[int]]) -> None:
    """Add long links at the region's edge, then relays of lower depth, then nearest neighbors.

    Long links bridge an area of failed detectors that would cut off a corner.
    """

    def extend_links(
        detector: int,
        peers: Iterable[int],
        link_count: int,
        max_peer_link_count: int = MAX_LINK_COUNT,
    ) -> None:
        own = links[detector]
        for peer in peers:
            if len(own) >= min(link_count, MAX_LINK_COUNT):
                break
            if len(links[peer]) < max_peer_link_count:
                own.add(peer)
                links[peer].add(detector)

    neighbors, depths = graph.neighbors, tree.depths
    for detector, peers in enumerate(neighbors):
        if len(peers) < EDGE_NEIGHBOR_COUNT:
            extend_links(detector, reversed(peers), MAX_LINK_COUNT)
    for detector, peers in enumerate(neighbors):
        relays = [peer for peer in peers if depths[peer] < depths[detector]]
        other_count = len(links[detector].difference(relays))
        extend_links(detector, relays, other_count + UPLINK_CHOICE_COUNT, MAX_RELAY_LINK_COUNT)
    for detector, peers in enumerate(neighbors):
        extend_links(detector, peers, MIN_LINK_COUNT)
    # A detector that is added at the edge finds all of its neighbors at the limit.
    for detector, peers in enumerate(neighbors):
        max_peer_link_count = MAX_RELAY_LINK_COUNT + UPLINK_CHOICE_COUNT
        extend_links(detector, peers, UPLINK_CHOICE_COUNT, max_peer_link_count)


def _rank_backups(tree: Tree, detector: int, peers: set[int]) -> list[int]:
    """Order by depth, with the detector's own children last."""
    parents, depths, _ = tree
    return sorted(
        (peer for peer in peers if peer >= 0),
        key=lambda peer: (parents[peer] == detector, depths[peer], peer),
    )
