"""What every deployment must satisfy, checked from the process plans alone."""

import math
from itertools import combinations, count

from msgspec.structs import replace

from gammamesh.model.address import get_desk_address, get_replica_address, is_detector
from gammamesh.planning.deployment.placement import list_local_hosts, place_stations
from gammamesh.planning.deployment.processes import build_deployment
from gammamesh.protocol.link.joining import derive_joined_key


def list_link_keys(processes) -> dict[int, dict[int, bytes]]:
    keys = {}
    for process in processes:
        for replica in process.replicas:
            keys[get_replica_address(replica.layout.region, replica.rank)] = replica.link_keys
        keys |= {detector.address: detector.link_keys for detector in process.detectors}
        if process.desk:
            keys[get_desk_address(process.desk.desk_index)] = process.desk.link_keys
    return keys


def list_joined_keys(processes) -> dict[tuple[int, int], bytes]:
    """Return the key that each relay derives for a detector that only lists it, unless revoked."""
    plans = {plan.address: plan for process in processes for plan in process.detectors}
    return {
        (relay.address, address): derive_joined_key(relay.join_key, address)
        for address, plan in plans.items()
        for relay in map(plans.get, plan.link_keys)
        if relay and address not in (*relay.link_keys, *relay.revoked_addresses)
        if address > relay.address
    }


def check_links(processes) -> None:
    """Each link has one key of its own, known to both ends, and a route to the peer's process."""
    keys = list_link_keys(processes)
    links = {(address, peer): key for address, peers in keys.items() for peer, key in peers.items()}
    links |= list_joined_keys(processes)
    assert all(links[peer, address] == key for (address, peer), key in links.items())
    assert len(set(links.values())) * 2 == len(links)
    endpoints = {
        address: (process.host, process.udp_port)
        for process in processes
        for address in list_link_keys([process])
    }
    for process in processes:
        peers = {peer for linked in list_link_keys([process]).values() for peer in linked}
        assert process.routes == {peer: endpoints[peer] for peer in peers}


def check_mesh(processes) -> None:
    """Links are in range and in one region, and the first parents form trees under the nodes."""
    detectors = {plan.address: plan for process in processes for plan in process.detectors}
    positions, layouts = {}, {}
    for replica in (plan for process in processes for plan in process.replicas):
        layouts[replica.layout.region] = replica.layout
        positions[get_replica_address(replica.layout.region, replica.rank)] = replica.position_m
        positions |= {spec.index: (spec.x_m, spec.y_m) for spec in replica.layout.detectors}
        assert sum(map(is_detector, replica.link_keys)) <= 16
    for plan in detectors.values():
        spec = layouts[plan.region].detectors[plan.slot]
        assert (spec.index, spec.id, spec.region) == (plan.address, plan.id, plan.region)
        assert not spec.retired
        assert len(set(plan.parents)) == len(plan.parents)
        assert set(plan.parents) <= set(plan.link_keys)
        assert all(
            plan.address in detectors[p].parents for p in plan.link_keys.keys() - plan.parents
        )
        for peer in plan.parents:
            assert math.dist(positions[plan.address], positions[peer]) <= 150 + 1e-9
            if is_detector(peer):
                assert detectors[peer].region == plan.region
        parent = detectors.get(plan.parents[0])
        assert plan.depth == (parent.depth + 1 if parent else 1)
        assert parent is None or plan.address not in parent.parents or parent.height > plan.height


def check_halos(processes) -> None:
    """What a region exports to a neighbor is what that neighbor expects, in the same order."""
    replicas = {plan.layout.region: plan for process in processes for plan in process.replicas}
    for region, plan in replicas.items():
        assert {spec.region for spec in plan.layout.detectors} <= {region, *plan.layout.neighbors}
        for neighbor in plan.layout.neighbors:
            layout = replicas[neighbor].layout
            assert region in layout.neighbors
            assert get_replica_address(neighbor, 0) in plan.link_keys
            assert [plan.layout.detectors[slot] for slot in plan.halo_exports[neighbor]] == [
                layout.detectors[slot] for slot in layout.list_owned_slots(region)
            ]


def check_disjoint_rectangles(layouts) -> None:
    rectangles = [layout.bounds_m for layout in layouts]
    assert all(left < right and bottom < top for left, bottom, right, top in rectangles)
    for first, second in combinations(rectangles, 2):
        assert any(
            min(first[axis + 2], second[axis + 2]) <= max(first[axis], second[axis])
            for axis in (0, 1)
        )


def check_rectangles(layouts) -> None:
    """Rectangles have an area and do not overlap, and one of them holds each detector."""
    check_disjoint_rectangles(layouts)
    rectangles = [layout.bounds_m for layout in layouts]
    for spec in {spec for layout in layouts for spec in layout.detectors}:
        assert any(
            left <= spec.x_m <= right and bottom <= spec.y_m <= top
            for left, bottom, right, top in rectangles
        )


def check_processes(processes) -> None:
    check_links(processes)
    check_mesh(processes)
    check_halos(processes)


def list_processes(network):
    hosts = list_local_hosts(network, count(1).__next__)
    ports = {host.name: host.udp_port for host in hosts}
    placement = place_stations(network, hosts, None)
    return build_deployment(network, placement, lambda name, _: ("", ports[name])).processes


def check_history_is_kept(old, new):
    """Rectangles and slots stay, and every link between surviving stations keeps its key."""
    assert len(new.layouts) >= len(old.layouts)
    for old_layout, new_layout in zip(old.layouts, new.layouts, strict=False):
        old_rectangles = (*old_layout.earlier_bounds_m, old_layout.bounds_m)
        new_rectangles = (*new_layout.earlier_bounds_m, new_layout.bounds_m)
        assert new_rectangles[: len(old_rectangles)] == old_rectangles
        for old_spec, new_spec in zip(old_layout.detectors, new_layout.detectors, strict=False):
            assert new_spec == replace(old_spec, retired=old_spec.retired or new_spec.retired)
        appended = new_layout.detectors[len(old_layout.detectors) :]
        assert all(spec.index >= old.index_count for spec in appended)
        assert len(new_layout.detectors) >= len(old_layout.detectors)
    is_split = any(a.bounds_m != b.bounds_m for a, b in zip(old.layouts, new.layouts, strict=False))
    old_keys, new_keys = (list_link_keys(list_processes(network)) for network in (old, new))
    for address in old_keys.keys() & new_keys.keys():
        for peer in old_keys[address].keys() & new_keys.keys():
            is_between_nodes = not (is_detector(address) or is_detector(peer))
            # A region that is split stops being the neighbor of those that it no longer touches.
            if peer in new_keys[address] or not (is_split and is_between_nodes):
                assert new_keys[address][peer] == old_keys[address][peer]
