"""Deployment planning: from a site to the plan of every process."""

from collections.abc import Callable

import numpy as np

from gammamesh.model.config import Config
from gammamesh.model.plan import Role
from gammamesh.model.site import RegionLayout, Site
from gammamesh.site.network import SECRET_BYTES, Network, list_active_specs
from gammamesh.site.processes import Deployment, Placement, build_deployment
from gammamesh.site.regions import list_unreachable_ids, plan_regions
from gammamesh.site.topology import plan_topology

__all__ = ["Deployment", "plan_deployment", "plan_network"]


def plan_deployment(
    site: Site,
    config: Config,
    *,
    node_count: int | None = None,
    detector_host_count: int,
    desk_count: int = 2,
    assign_endpoint: Callable[[str, Role], tuple[str, int]],
    nonce_source: Callable[[int], bytes],
) -> Deployment:
    """Plan `site` on `node_count` fusion processes, by default one per replica.

    `assign_endpoint(name, role)` returns a process's (host, UDP port), and `nonce_source(size)`
    secret random bytes. Process counts are reduced where a process would have no station.
    """
    network = plan_network(site, config, nonce_source(SECRET_BYTES))
    placement = Placement(
        node_names=pack_replicas(len(network.layouts), config.planner.replica_count, node_count),
        detector_names=pack_detectors(network.layouts, detector_host_count),
        desk_names=[f"desk-{desk_index}" for desk_index in range(desk_count)],
    )
    return build_deployment(network, placement, assign_endpoint)


def plan_network(site: Site, config: Config, secret: bytes) -> Network:
    layouts = plan_regions(site, config.planner)
    topologies = [
        plan_topology(
            np.array([(spec.x_m, spec.y_m) for spec in list_active_specs(layout)]), config.planner
        )
        for layout in layouts
    ]
    return Network(
        config=config,
        secret=secret,
        crs=site.crs,
        layouts=layouts,
        topologies=tuple(topologies),
        unreachable_ids=list_unreachable_ids(site, layouts),
    )


def pack_replicas(region_count: int, replica_count: int, node_count: int | None) -> list[list[str]]:
    """Return each region's process names by rank.

    A region takes consecutive processes, which differ unless `node_count` < `replica_count`.
    Rank 0 usually leads and scores, so it goes to the one of them with the fewest leaders.
    """
    total = region_count * replica_count
    leader_counts = [0] * min(node_count or total, total)
    names = []
    for first in range(0, total, replica_count):
        nodes = [(first + rank) % len(leader_counts) for rank in range(replica_count)]
        leader = nodes.index(min(nodes, key=leader_counts.__getitem__))
        leader_counts[nodes[leader]] += 1
        names.append([f"node-{node}" for node in nodes[leader:] + nodes[:leader]])
    return names


def pack_detectors(layouts: tuple[RegionLayout, ...], host_count: int) -> dict[int, str]:
    """Return each detector's process name. Regions stay whole unless hosts outnumber them."""
    groups = [[spec.index for spec in list_active_specs(layout)] for layout in layouts]
    if host_count > len(groups):
        groups = [[index] for group in groups for index in group]
    host_count = min(host_count, len(groups))
    return {
        index: f"detectors-{group_index * host_count // len(groups)}"
        for group_index, group in enumerate(groups)
        for index in group
    }
