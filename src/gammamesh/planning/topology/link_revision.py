"""A region's links after a revision. Every link between two remaining stations is kept."""

from collections.abc import Iterator

import numpy as np
from scipy.spatial.distance import cdist

from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.site import DetectorSpec
from gammamesh.planning.topology.geometry import Points, get_points
from gammamesh.planning.topology.nodes import place_nodes
from gammamesh.planning.topology.region_topology import (
    RangeGraph,
    Topology,
    build_range_graph,
    complete_topology,
)


def revise_topology(
    topology: Topology,
    old_specs: list[DetectorSpec],
    new_specs: list[DetectorSpec],
    config: PlannerConfig,
    *,
    should_relink: bool,
) -> Topology:
    """Return the links of `new_specs`.

    If detectors were only added, they join and no other's links change, unless `should_relink`.
    A moved detector keeps its links to the nodes in its range.
    A fusion node with no detector left in range gets a new position.
    """
    numbers = {spec.index: number for number, spec in enumerate(new_specs)}
    should_relink |= any(spec.index not in numbers for spec in old_specs)
    has_joined_links = should_relink and any(list_joined_links(topology))
    if [spec.index for spec in old_specs] == list(numbers) and not has_joined_links:
        return topology
    renumbered = {~rank: ~rank for rank in range(config.replica_count)} | {
        number: numbers[spec.index]
        for number, spec in enumerate(old_specs)
        if spec.index in numbers
    }
    parents: list[list[int]] = [[] for _ in new_specs]
    for number, peers in enumerate(topology.parents):
        if number in renumbered:
            parents[renumbered[number]] = [renumbered[peer] for peer in peers if peer in renumbered]
    for relay, detector in list_joined_links(topology):
        if relay in renumbered and detector in renumbered:
            parents[renumbered[relay]].append(renumbered[detector])
    points = get_points(new_specs)
    numbers_by_id = {spec.id: number for number, spec in enumerate(new_specs)}
    is_in_range = cdist(topology.node_positions, points) <= config.radio_range_m
    for spec, peers in zip(old_specs, topology.parents, strict=True):
        if spec.index not in numbers and (moved := numbers_by_id.get(spec.id)) is not None:
            parents[moved] = [peer for peer in peers if peer < 0 and is_in_range[~peer, moved]]
    graph = build_range_graph(points, config.radio_range_m)
    node_positions = _relocate_nodes(topology.node_positions, points, graph, config)
    revised = complete_topology(points, graph, Topology(node_positions, parents), config)
    if not should_relink:
        # Added detectors have the highest numbers, so the others keep theirs.
        revised.parents[: len(old_specs)] = topology.parents
    return revised


def list_joined_links(topology: Topology) -> Iterator[tuple[int, int]]:
    """Yield (relay, detector) for each link that only `detector` lists."""
    for detector, peers in enumerate(topology.parents):
        for relay in peers:
            if relay >= 0 and detector not in topology.parents[relay]:
                yield relay, detector


def _relocate_nodes(
    node_positions: list[tuple[float, float]],
    points: Points,
    graph: RangeGraph,
    config: PlannerConfig,
) -> list[tuple[float, float]]:
    """Move each node that reaches no detector to the planned position farthest from the others."""
    positions = np.array(node_positions)
    choices = points[place_nodes(points, graph.costs, config)]
    for rank in np.flatnonzero(cdist(positions, points).min(axis=1) > config.radio_range_m):
        positions[rank] = choices[cdist(choices, positions).min(axis=1).argmax()]
    return [(x_m, y_m) for x_m, y_m in positions.tolist()]
