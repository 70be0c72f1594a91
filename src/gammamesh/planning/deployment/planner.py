"""Deployment planning: from a site to the plan of every process."""

import gc
import multiprocessing
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import chain, starmap

from gammamesh.model.config import Config
from gammamesh.model.plan import Role
from gammamesh.model.site import DetectorSpec, Site
from gammamesh.planning.deployment.processes import Deployment as Deployment
from gammamesh.planning.deployment.processes import Placement, build_deployment
from gammamesh.planning.topology.geometry import get_points
from gammamesh.planning.topology.network import (
    SECRET_BYTES,
    Network,
    list_active_specs,
)
from gammamesh.planning.topology.region_topology import plan_topology
from gammamesh.planning.topology.regions import list_unreachable_ids, plan_regions

REGIONS_PER_WORKER = 250


@contextmanager
def pause_garbage_collection() -> Iterator[None]:
    """Planning allocates millions of acyclic containers, which the collector would rescan."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@pause_garbage_collection()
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
        detector_names=pack_detectors(
            [list_active_specs(layout) for layout in network.layouts],
            [f"detectors-{host_index}" for host_index in range(detector_host_count)],
        ),
        desk_names=[f"desk-{desk_index}" for desk_index in range(desk_count)],
    )
    return build_deployment(network, placement, assign_endpoint)


def plan_network(site: Site, config: Config, secret: bytes, worker_count: int = 1) -> Network:
    """With `worker_count` above 1, large sites plan their topologies in forked processes."""
    layouts = plan_regions(site, config.planner)
    jobs = [(get_points(list_active_specs(layout)), config.planner) for layout in layouts]
    worker_count = min(worker_count, len(jobs) // REGIONS_PER_WORKER)
    if worker_count > 1:
        with multiprocessing.get_context("fork").Pool(worker_count) as pool:
            topologies = pool.starmap(plan_topology, jobs)
    else:
        topologies = list(starmap(plan_topology, jobs))
    return Network(
        config=config,
        secret=secret,
        crs=site.crs,
        layouts=layouts,
        topologies=tuple(topologies),
        unreachable_ids=list_unreachable_ids(site, layouts),
        index_count=len(site.ids),
        region_revisions=(0,) * len(layouts),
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


def pack_detectors(regions: list[list[DetectorSpec]], names: list[str]) -> dict[int, str]:
    """Spread detectors over the processes `names`. Regions stay whole unless they are fewer."""
    groups = regions if len(names) <= len(regions) else [[spec] for spec in chain(*regions)]
    host_count = min(len(names), len(groups))
    return {
        spec.index: names[group_index * host_count // len(groups)]
        for group_index, group in enumerate(groups)
        for spec in group
    }
