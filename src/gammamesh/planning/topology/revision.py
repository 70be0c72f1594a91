"""Plan revisions: adding, moving and retiring detectors without invalidating stored data.

Region rectangles and fusion node positions never change, and slots and indexes are only appended.
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec import structs
from scipy.spatial import KDTree

from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.errors import InputError
from gammamesh.model.site import DetectorSpec, RegionLayout, Site
from gammamesh.planning.topology.geometry import (
    Indexes,
    Points,
    find_near_rectangle,
    get_points,
    group_indexes,
    label_components,
)
from gammamesh.planning.topology.network import Network, list_active_specs
from gammamesh.planning.topology.region_topology import (
    Topology,
    build_range_graph,
    complete_topology,
)
from gammamesh.planning.topology.regions import (
    MAX_REGION_SIZE,
    NO_REGION,
    adopt_detectors,
    list_neighbors,
    list_unreachable_ids,
    select_halo,
)

POSITION_TOLERANCE_M = 0.05
"""A smaller difference is rounding in the site file, not a move."""


class Changes(NamedTuple):
    """Detector ids. `outside_ids` are added or moved detectors that lie in no rectangle."""

    added_ids: list[str]
    moved_ids: list[str]
    retired_ids: list[str]
    outside_ids: list[str]


def revise_network(network: Network, site: Site) -> tuple[Network, Changes]:
    """Return the next revision of `network`, with the detectors of `site`."""
    config = network.config.planner
    previous = {spec.id: spec for layout in network.layouts for spec in list_active_specs(layout)}
    specs = _match_detectors(site, previous)
    points = get_points(specs)
    containers = _find_containers(points, network.layouts)
    owners = _assign_owners(network, points, specs, containers)
    active = []
    appended: list[tuple[str, int]] = []
    for spec, owner, container in zip(specs, owners.tolist(), containers.tolist(), strict=True):
        if owner != NO_REGION:
            if owner != spec.region:
                index = network.index_count + len(appended)
                spec = structs.replace(spec, index=index, region=owner)
                appended.append((spec.id, container))
            active.append(spec)
    layouts = _revise_layouts(network, active, config)
    revision = network.revision + 1
    revised = structs.replace(
        network,
        layouts=layouts,
        topologies=tuple(
            _revise_topology(topology, old, new, config)
            for topology, old, new in zip(network.topologies, network.layouts, layouts, strict=True)
        ),
        unreachable_ids=list_unreachable_ids(site, layouts),
        index_count=network.index_count + len(appended),
        region_revisions=tuple(
            network.region_revisions[new.region] if new == old else revision
            for old, new in zip(network.layouts, layouts, strict=True)
        ),
        revision=revision,
    )
    active_ids = {spec.id for spec in active}
    return revised, Changes(
        added_ids=[name for name, _ in appended if name not in previous],
        moved_ids=[name for name, _ in appended if name in previous],
        retired_ids=[name for name in previous if name not in active_ids],
        outside_ids=[name for name, container in appended if container == NO_REGION],
    )


def _match_detectors(site: Site, previous: dict[str, DetectorSpec]) -> list[DetectorSpec]:
    """Return each site row's spec. Only one that has not moved has an index and a region."""
    specs = []
    for row, detector_id in enumerate(site.ids):
        spec, old = site.build_spec(row, -1, NO_REGION), previous.get(detector_id)
        if old is not None and (
            math.dist((spec.x_m, spec.y_m, spec.height_m), (old.x_m, old.y_m, old.height_m))
            <= POSITION_TOLERANCE_M
        ):
            spec = structs.replace(
                old, efficiency=spec.efficiency, mast=spec.mast, place=spec.place
            )
        specs.append(spec)
    return specs


def _find_containers(points: Points, layouts: Sequence[RegionLayout]) -> Indexes:
    """Return the region whose rectangle holds each point, or NO_REGION."""
    tree = KDTree(points)
    containers = np.full(len(points), NO_REGION)
    for layout in layouts:
        containers[find_near_rectangle(tree, layout.bounds_m, 0.0)] = layout.region
    return containers


def _assign_owners(
    network: Network, points: Points, specs: list[DetectorSpec], containers: Indexes
) -> Indexes:
    """Keep or give each detector its region if it reaches that region's nodes, else adopt it."""
    range_m = network.config.planner.radio_range_m
    owners = np.array([spec.region for spec in specs], np.intp)
    owners = np.where(owners == NO_REGION, containers, owners)
    for region, members in enumerate(group_indexes(owners, len(network.layouts))):
        node_points = np.array(network.topologies[region].node_positions)
        is_reached = np.zeros(len(members), bool)
        if len(members):
            # A fusion node does not relay, so components are of detectors alone.
            labels = label_components(points[members], range_m)
            is_root = KDTree(node_points).query(points[members])[0] <= range_m
            is_reached = np.isin(labels, labels[is_root])
        if not is_reached.any():
            raise InputError(
                f"no detector is left in range of the fusion nodes of region {region}; "
                "keep one, or plan a new deployment"
            )
        owners[members[~is_reached]] = NO_REGION
    adopt_detectors(points, owners, range_m)
    sizes = np.bincount(owners[owners != NO_REGION])
    if sizes.max() > MAX_REGION_SIZE:
        raise InputError(
            f"region {sizes.argmax()} would own {sizes.max()} detectors, above the "
            f"{MAX_REGION_SIZE} that its links can carry; plan a new deployment"
        )
    return owners


def _revise_layouts(
    network: Network, active: list[DetectorSpec], config: PlannerConfig
) -> tuple[RegionLayout, ...]:
    active_specs = {spec.index: spec for spec in active}
    tree = KDTree(get_points(active))
    owners = np.array([spec.region for spec in active], np.intp)
    detectors = []
    for layout, own in zip(
        network.layouts, group_indexes(owners, len(network.layouts)), strict=True
    ):
        halo = select_halo(tree, owners, layout.region, layout.bounds_m, config)
        kept = [
            active_specs.get(spec.index) or structs.replace(spec, retired=True)
            for spec in layout.detectors
        ]
        members = [active[member] for member in np.concatenate([own, halo]).tolist()]
        detectors.append((*kept, *(spec for spec in members if spec.index >= network.index_count)))
    neighbors = list_neighbors([layout.bounds_m for layout in network.layouts], detectors)
    return tuple(
        structs.replace(
            layout, detectors=detectors[layout.region], neighbors=neighbors[layout.region]
        )
        for layout in network.layouts
    )


def _revise_topology(
    topology: Topology, old: RegionLayout, new: RegionLayout, config: PlannerConfig
) -> Topology:
    old_specs, new_specs = list_active_specs(old), list_active_specs(new)
    if [spec.index for spec in old_specs] == [spec.index for spec in new_specs]:
        return topology
    numbers = {spec.index: number for number, spec in enumerate(new_specs)}
    renumbered = {~rank: ~rank for rank in range(config.replica_count)} | {
        number: numbers[spec.index]
        for number, spec in enumerate(old_specs)
        if spec.index in numbers
    }
    parents: list[list[int]] = [[] for _ in new_specs]
    for number, peers in enumerate(topology.parents):
        if number in renumbered:
            parents[renumbered[number]] = [renumbered[peer] for peer in peers if peer in renumbered]
    points = get_points(new_specs)
    graph = build_range_graph(points, config.radio_range_m)
    return complete_topology(points, graph, Topology(topology.node_positions, parents), config)
