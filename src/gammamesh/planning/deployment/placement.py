"""Assignment of stations to the processes of a hosts file, across failure domains."""

import math
from collections import Counter
from collections.abc import Callable

import numpy as np
from msgspec import structs
from scipy.optimize import linear_sum_assignment

from gammamesh.importers.hosts_file import Host, NodePositions
from gammamesh.model.address import get_replica_address
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.planner import pack_detectors
from gammamesh.planning.deployment.processes import Placement
from gammamesh.planning.topology.network import Network, list_active_specs

LOCAL_DETECTOR_HOST_SIZE = 2000
LOCAL_LOCATION = "--local"
NODE_POSITION_TOLERANCE_M = 1.0


def list_local_hosts(network: Network, allocate_port: Callable[[], int]) -> list[Host]:
    """Return loopback processes for a trial on one machine, with nominal failure domains."""
    ranks = range(network.config.planner.replica_count)
    host_count = min(network.index_count // LOCAL_DETECTOR_HOST_SIZE + 1, len(network.layouts))
    hosts = [
        *(Host(f"node-{rank}", "node", "127.0.0.1", 0, f"trial-{rank}") for rank in ranks),
        *(Host(f"desk-{index}", "desk", "127.0.0.1", 0) for index in range(2)),
        *(Host(f"detectors-{index}", "detectors", "127.0.0.1", 0) for index in range(host_count)),
    ]
    return [
        structs.replace(host, udp_port=allocate_port(), location=LOCAL_LOCATION) for host in hosts
    ]


def extend_local_hosts(hosts: list[Host], allocate_port: Callable[[], int]) -> list[Host]:
    """Return `hosts`, with a process for added detectors if they are those of a local trial."""
    if hosts[-1].location != LOCAL_LOCATION:
        return hosts
    used_ports = {host.udp_port for host in hosts}
    port = next(port for port in iter(allocate_port, None) if port not in used_ports)
    index = sum(host.role == "detectors" for host in hosts)
    return [*hosts, structs.replace(hosts[-1], name=f"detectors-{index}", udp_port=port)]


def sort_pinned_nodes(
    network: Network, hosts: list[Host], positions_m: NodePositions
) -> list[Host]:
    """Return `hosts` with each region's nodes in the order of the ranks nearest to `positions_m`.

    A new region's ranks follow that order. Nodes without a position take the remaining ranks.
    """
    replica_count = network.config.planner.replica_count
    pinned = _group_pinned_nodes(hosts, len(network.layouts), replica_count)
    substitutes: dict[Host, Host] = {}
    for nodes, topology in zip(pinned, network.topologies, strict=True):
        located = [node for node in nodes if node.name in positions_m]
        if located and len(nodes) == replica_count:
            distances_m = [
                [math.dist(positions_m[node.name], point) for point in topology.node_positions]
                for node in located
            ]
            ranked = dict(zip(linear_sum_assignment(distances_m)[1].tolist(), located, strict=True))
            others = (node for node in nodes if node.name not in positions_m)
            substitutes |= {
                node: ranked.get(rank) or next(others) for rank, node in enumerate(nodes)
            }
    return [substitutes.get(host, host) for host in hosts]


def list_displaced_nodes(
    network: Network, placement: Placement, positions_m: NodePositions
) -> list[str]:
    """Return the nodes whose planned position is not the one in `positions_m`."""
    return [
        name
        for names, topology in zip(placement.node_names, network.topologies, strict=True)
        for name, point in zip(names, topology.node_positions, strict=True)
        if math.dist(positions_m.get(name, point), point) > NODE_POSITION_TOLERANCE_M
    ]


def place_stations(network: Network, hosts: list[Host], previous: Placement | None) -> Placement:
    """Assign every station. Stations stay in their `previous` process while it has a row."""
    return Placement(
        node_names=_place_replicas(network, hosts, previous.node_names if previous else []),
        detector_names=_place_detectors(
            network, hosts, previous.detector_names if previous else {}
        ),
        desk_names=_place_desks(hosts, previous.desk_names if previous else []),
    )


def replace_keys(
    network: Network, previous: Placement, placement: Placement, replaced_names: set[str]
) -> Network:
    """Give new keys to the stations of `replaced_names` and to those that changed process."""
    previous_names, names = previous.list_process_names(), placement.list_process_names()
    if unknown_names := replaced_names.difference(names.values()):
        raise InputError(f"--replace {min(unknown_names)}: the plan has no such process")
    # A removed station counts too, in case a later revision gives its address to another.
    addresses = {
        address
        for address, name in previous_names.items()
        if name in replaced_names or names.get(address) != name
    }
    replica_count = network.config.planner.replica_count
    for region, node_names in enumerate(previous.node_names):
        replaced = [
            name
            for rank, name in enumerate(node_names)
            if get_replica_address(region, rank) in addresses
        ]
        if len(replaced) > _count_tolerated_failures(replica_count):
            raise InputError(
                f"replacing {' and '.join(replaced)} at once could lose acknowledged readings "
                f"of region {region}; replace one, wait until it has caught up, then the next"
            )
    return structs.replace(
        network,
        key_generations=dict(Counter(network.key_generations) + Counter(addresses)),
        fenced_generations=dict(Counter(network.fenced_generations) + Counter(addresses)),
    )


def _count_tolerated_failures(replica_count: int) -> int:
    return max(1, (replica_count - 1) // 2)


class _NodePool:
    """The nodes without a fixed region, and the number of replicas on each."""

    def __init__(self, nodes: list[Host], loads: Counter[str]) -> None:
        self._nodes = nodes
        self._rows = {node.name: row for row, node in enumerate(nodes)}
        self._loads = np.array([loads[node.name] for node in nodes], float)
        self._domains = np.array([node.failure_domain for node in nodes], str)
        self._domain_indexes = np.unique(self._domains, return_inverse=True)[1]

    def take_node(self, chosen: list[Host], domain_limit: int) -> Host | None:
        """Return the least loaded node outside `chosen` whose domain is below `domain_limit`."""
        is_eligible = np.ones(len(self._nodes), bool)
        is_eligible[[self._rows[node.name] for node in chosen if node.name in self._rows]] = False
        for domain, count in Counter(node.failure_domain for node in chosen).items():
            if count >= domain_limit:
                is_eligible &= self._domains != domain
        if not is_eligible.any():
            return None
        rows = np.flatnonzero(is_eligible & (self._loads == self._loads[is_eligible].min()))
        # Among equal loads the largest domain goes first, so that it is not left over alone.
        domain_indexes = self._domain_indexes[rows]
        row = int(rows[np.bincount(domain_indexes)[domain_indexes].argmax()])
        self._loads[row] += 1
        return self._nodes[row]


def _place_replicas(
    network: Network, hosts: list[Host], previous: list[list[str]]
) -> list[list[str]]:
    replica_count = network.config.planner.replica_count
    domain_limit = _count_tolerated_failures(replica_count)
    nodes = {host.name: host for host in hosts if host.role == "node"}
    pinned = _group_pinned_nodes(list(nodes.values()), len(network.layouts), replica_count)
    pool = _NodePool(
        [node for node in nodes.values() if node.region is None],
        Counter(name for names in previous for name in names),
    )
    leader_counts: Counter[str] = Counter()
    node_names = []
    for region in range(len(network.layouts)):
        old_names = previous[region] if region < len(previous) else []
        kept = [
            nodes[name]
            for name in old_names
            if name in nodes and nodes[name].region in (None, region)
        ]
        chosen = kept + [node for node in pinned[region] if node not in kept]
        _check_nodes(region, chosen, replica_count, domain_limit)
        while len(chosen) < replica_count:
            node = pool.take_node(chosen, domain_limit)
            if node is None:
                raise InputError(
                    f"{next(iter(nodes.values())).location}: region {region} needs "
                    f"{replica_count} nodes with at most {domain_limit} in one failure domain, "
                    f"but only {len(chosen)} qualify; add a node in another failure domain"
                )
            chosen.append(node)
        names = [node.name for node in chosen]
        if old_names:
            new_names = iter(names[len(kept) :])
            names = [name if name in names else next(new_names) for name in old_names]
        elif not pinned[region]:
            # Rank 0 usually leads and scores, so leaders are spread too.
            names.sort(key=leader_counts.__getitem__)
            leader_counts[names[0]] += 1
        node_names.append(names)
    return node_names


def _group_pinned_nodes(
    nodes: list[Host], region_count: int, replica_count: int
) -> list[list[Host]]:
    pinned: list[list[Host]] = [[] for _ in range(region_count)]
    for node in nodes:
        if node.region is not None:
            if node.region >= region_count:
                raise InputError(
                    f"{node.location}: no region {node.region}; regions are 0 to {region_count - 1}"
                )
            pinned[node.region].append(node)
    return pinned


def _check_nodes(region: int, chosen: list[Host], replica_count: int, domain_limit: int) -> None:
    if len(chosen) > replica_count:
        raise InputError(
            f"{chosen[-1].location}: region {region} has more than {replica_count} nodes: "
            + ", ".join(node.name for node in chosen)
        )
    for node in reversed(chosen):
        names = [other.name for other in chosen if other.failure_domain == node.failure_domain]
        if len(names) > domain_limit:
            raise InputError(
                f"{node.location}: {' and '.join(names)} of region {region} share the failure "
                f"domain {node.failure_domain!r}, whose loss would leave no majority"
            )


def _place_detectors(
    network: Network, hosts: list[Host], previous: dict[int, str]
) -> dict[int, str]:
    regions = [list_active_specs(layout) for layout in network.layouts]
    known_ids = {spec.id for specs in regions for spec in specs}.union(network.unreachable_ids)
    devices = {host.detector_id: host for host in hosts if host.role == "detector"}
    for detector_id, host in devices.items():
        if detector_id not in known_ids:
            raise InputError(f"{host.location}: the site file has no detector {detector_id!r}")
    simulators = [host.name for host in hosts if host.role == "detectors"]
    # A detector that has a new index keeps its process. Added ones go to processes without any.
    assigned = {
        spec.id: previous[spec.index]
        for layout in network.layouts
        for spec in layout.detectors
        if previous.get(spec.index) in simulators
    }
    used_names = set(assigned.values())
    idle_names = [name for name in simulators if name not in used_names]
    added = [[spec for spec in specs if spec.id not in assigned] for specs in regions]
    packed = (
        pack_detectors(list(filter(None, added)), idle_names or simulators) if simulators else {}
    )
    names = {}
    for spec in (spec for specs in regions for spec in specs):
        if spec.id in devices:
            names[spec.index] = devices[spec.id].name
        elif simulators:
            names[spec.index] = assigned.get(spec.id) or packed[spec.index]
        else:
            raise InputError(
                f"{hosts[-1].location}: no row for detector {spec.id!r}; add one with the role "
                "detector, or one with the role detectors to simulate all that have none"
            )
    return names


def _place_desks(hosts: list[Host], previous: list[str]) -> list[str]:
    """Keep each desk's index, which its address, keys and records hold. New ones fill the gaps."""
    names = [host.name for host in hosts if host.role == "desk"]
    kept = {index: name for index, name in enumerate(previous) if name in names}
    others = (name for name in names if name not in kept.values())
    index_count = max(len(names), max(kept, default=0) + 1)
    return [kept.get(index) or next(others, "") for index in range(index_count)]
