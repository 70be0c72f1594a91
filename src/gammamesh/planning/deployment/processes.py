"""The plan of each process: its stations, their keys and the routes to their peers."""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from itertools import chain
from typing import NamedTuple

from msgspec import structs

from gammamesh.model.address import get_desk_address, get_replica_address
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.plan import DeskPlan, DetectorPlan, LinkKeys, ProcessPlan, ReplicaPlan, Role
from gammamesh.model.site import RegionLayout
from gammamesh.planning.topology.network import Network, list_active_specs
from gammamesh.planning.topology.routes import measure_tree
from gammamesh.protocol.mesh.tags import derive_detector_key


@dataclass(frozen=True)
class Deployment:
    """`processes` lists the nodes, then the detector hosts, then the desks."""

    layouts: tuple[RegionLayout, ...]
    processes: tuple[ProcessPlan, ...]
    unreachable_ids: tuple[str, ...]


class Placement(NamedTuple):
    """The process name of each station: by region and rank, by detector index, by desk index.

    The index of a removed desk has an empty name.
    """

    node_names: list[list[str]]
    detector_names: dict[int, str]
    desk_names: list[str]

    def list_desks(self) -> dict[int, str]:
        return {index: name for index, name in enumerate(self.desk_names) if name}

    def list_process_names(self) -> dict[int, str]:
        """Return the process name by station address: desks, then nodes, then detectors."""
        names = {get_desk_address(index): name for index, name in self.list_desks().items()}
        for region, node_names in enumerate(self.node_names):
            names |= {get_replica_address(region, rank): n for rank, n in enumerate(node_names)}
        return names | self.detector_names


def build_deployment(
    network: Network,
    placement: Placement,
    assign_endpoint: Callable[[str, Role], tuple[str, int]],
    *,
    is_exercise: bool = True,
) -> Deployment:
    """Only a hosts file can state that every detector is real, so `is_exercise` is the default."""
    links = _list_links(network, placement.list_desks())
    replicas: dict[str, list[ReplicaPlan]] = defaultdict(list)
    detectors: dict[str, list[DetectorPlan]] = defaultdict(list)
    desks: dict[str, DeskPlan] = {}
    addresses: dict[str, list[int]] = defaultdict(list)
    for layout, names in zip(network.layouts, placement.node_names, strict=True):
        for replica, name in zip(_build_replica_plans(network, layout, links), names, strict=True):
            replicas[name].append(replica)
            addresses[name].append(get_replica_address(layout.region, replica.rank))
    for layout in network.layouts:
        for detector in _build_detector_plans(network, layout, links):
            name = placement.detector_names[detector.address]
            detectors[name].append(detector)
            addresses[name].append(detector.address)
    for desk_index, name in placement.list_desks().items():
        desks[name] = DeskPlan(
            desk_index=desk_index,
            layouts=network.layouts,
            node_names=tuple(map(tuple, placement.node_names)),
            link_keys=links[get_desk_address(desk_index)],
            crs=network.crs,
            unreachable_ids=network.unreachable_ids,
            signing_key=network.derive_signing_key(),
        )
        addresses[name].append(get_desk_address(desk_index))
    roles: dict[str, Role] = {
        name: "node" if name in replicas else "desk" if name in desks else "detectors"
        for name in addresses
    }
    endpoints = {name: assign_endpoint(name, role) for name, role in roles.items()}
    routes = {address: endpoints[name] for name in addresses for address in addresses[name]}
    routes_by_id = {plan.id: routes[plan.address] for plans in detectors.values() for plan in plans}
    for link in chain(*network.retired_links.values()):
        routes[link.address] = routes_by_id[link.detector_id]
    # The [desk] table may hold credentials, which field devices must not have.
    field_config = structs.replace(network.config, desk=DeskConfig())
    deployment_id = network.derive_deployment_id()
    processes = tuple(
        ProcessPlan(
            name=name,
            role=role,
            host=endpoints[name][0],
            udp_port=endpoints[name][1],
            config=network.config if role == "desk" else field_config,
            deployment_id=deployment_id,
            routes={peer: routes[peer] for address in addresses[name] for peer in links[address]},
            replicas=tuple(replicas.get(name, ())),
            detectors=tuple(detectors.get(name, ())),
            desk=desks.get(name),
            is_exercise=is_exercise and role != "node",
        )
        for name, role in roles.items()
    )
    return Deployment(network.layouts, processes, network.unreachable_ids)


def _list_addresses(network: Network, layout: RegionLayout) -> list[int]:
    """Return addresses indexed by topology number; the negative numbers are the replicas."""
    ranks = reversed(range(network.config.planner.replica_count))
    return [spec.index for spec in list_active_specs(layout)] + [
        get_replica_address(layout.region, rank) for rank in ranks
    ]


def _list_links(network: Network, desk_indexes: Iterable[int]) -> dict[int, LinkKeys]:
    """Return the link keys of every station by address. A relay derives those of joined links."""
    links: dict[int, LinkKeys] = defaultdict(dict)

    def add_links(address: int, peers: list[int]) -> None:
        keys = links[address]
        for peer in peers:
            if peer not in keys and peer != address:
                keys[peer] = links[peer][address] = network.derive_key(address, peer)

    ranks = range(network.config.planner.replica_count)
    desks = [get_desk_address(desk_index) for desk_index in desk_indexes]
    for layout, topology in zip(network.layouts, network.topologies, strict=True):
        addresses = _list_addresses(network, layout)
        for detector, parents in enumerate(topology.parents):
            address = addresses[detector]
            for parent in parents:
                relay = addresses[parent]
                if network.has_joined_key(relay, address) and (
                    detector not in topology.parents[parent]
                ):
                    links[address][relay] = network.derive_key(relay, address)
                else:
                    add_links(address, [relay])
        regions = (layout.region, *layout.neighbors)
        peers = [get_replica_address(region, rank) for region in regions for rank in ranks]
        for rank in ranks:
            add_links(get_replica_address(layout.region, rank), peers + desks)
    for node, retired_links in network.retired_links.items():
        links[node] |= {link.address: link.key for link in retired_links}
    return links


def _build_replica_plans(
    network: Network, layout: RegionLayout, links: dict[int, LinkKeys]
) -> list[ReplicaPlan]:
    slots = {spec.index: slot for slot, spec in enumerate(layout.detectors)}
    halo_exports = {
        neighbor: tuple(
            slots[spec.index]
            for spec in network.layouts[neighbor].detectors
            if spec.region == layout.region
        )
        for neighbor in layout.neighbors
    }
    generations = tuple(
        network.fenced_generations.get(get_replica_address(layout.region, rank), 0)
        for rank in range(network.config.planner.replica_count)
    )
    slot_generations = {
        slot: generation
        for slot in layout.list_owned_slots(layout.region)
        if (generation := network.get_tag_generation(layout.detectors[slot]))
    }
    *earlier_region_keys, region_key = network.derive_region_keys(layout.region)
    return [
        ReplicaPlan(
            layout=layout,
            rank=rank,
            replica_count=network.config.planner.replica_count,
            revision=network.region_revisions[layout.region],
            position_m=position_m,
            link_keys=links[get_replica_address(layout.region, rank)],
            halo_exports=halo_exports,
            inherited_state=network.inherited_states.get(layout.region),
            generations=generations if any(generations) else (),
            retired_addresses=tuple(
                link.address
                for link in network.retired_links.get(get_replica_address(layout.region, rank), ())
            ),
            region_key=region_key,
            slot_generations=slot_generations,
            earlier_region_keys=tuple(earlier_region_keys),
        )
        for rank, position_m in enumerate(network.topologies[layout.region].node_positions)
    ]


def _build_detector_plans(
    network: Network, layout: RegionLayout, links: dict[int, LinkKeys]
) -> list[DetectorPlan]:
    slots = {spec.index: slot for slot, spec in enumerate(layout.detectors)}
    addresses = _list_addresses(network, layout)
    parents = network.topologies[layout.region].parents
    depths, heights = measure_tree(parents)
    region_key = network.derive_region_keys(layout.region)[-1]
    return [
        DetectorPlan(
            address=spec.index,
            id=spec.id,
            region=layout.region,
            slot=slots[spec.index],
            link_keys=links[spec.index],
            parents=tuple([addresses[parent] for parent in parents[detector]]),
            depth=depths[detector],
            height=heights[detector],
            join_key=network.derive_join_key(spec.index),
            revoked_addresses=tuple(
                address
                for address in network.joined_addresses.get(spec.index, ())
                if address in network.key_generations or spec.index not in links.get(address, ())
            ),
            tag_key=derive_detector_key(
                region_key, slots[spec.index], network.get_tag_generation(spec)
            ),
        )
        for detector, spec in enumerate(list_active_specs(layout))
    ]
