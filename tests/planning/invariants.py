"""What every deployment must satisfy, checked from the process plans alone."""

import math
from itertools import combinations

from gammamesh.model.address import get_desk_address, get_replica_address, is_detector


def list_link_keys(processes) -> dict[int, dict[int, bytes]]:
    keys = {}
    for process in processes:
        for replica in process.replicas:
            keys[get_replica_address(replica.layout.region, replica.rank)] = replica.link_keys
        keys |= {detector.address: detector.link_keys for detector in process.detectors}
        if process.desk:
            keys[get_desk_address(process.desk.desk_index)] = process.desk.link_keys
    return keys


def check_links(processes) -> None:
    """Each link has one key of its own, known to both ends, and a route to the peer's process."""
    keys = list_link_keys(processes)
    links = {(address, peer): key for address, peers in keys.items() for peer, key in peers.items()}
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
        assert sum(map(is_detector, replica.link_keys)) <= 8
    for plan in detectors.values():
        spec = layouts[plan.region].detectors[plan.slot]
        assert (spec.index, spec.id, spec.region) == (plan.address, plan.id, plan.region)
        assert not spec.retired
        assert sorted(plan.parents) == sorted(plan.link_keys)
        for peer in plan.parents:
            assert math.dist(positions[plan.address], positions[peer]) <= 150 + 1e-9
            if is_detector(peer):
                assert detectors[peer].region == plan.region
        parent = detectors.get(plan.parents[0])
        assert plan.depth == (parent.depth + 1 if parent else 1)
        assert parent is None or parent.height > plan.height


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


def check_rectangles(layouts) -> None:
    """Rectangles have an area and do not overlap, and one of them holds each detector."""
    rectangles = [layout.bounds_m for layout in layouts]
    assert all(left < right and bottom < top for left, bottom, right, top in rectangles)
    for first, second in combinations(rectangles, 2):
        assert any(
            min(first[axis + 2], second[axis + 2]) <= max(first[axis], second[axis])
            for axis in (0, 1)
        )
    for spec in {spec for layout in layouts for spec in layout.detectors}:
        assert any(
            left <= spec.x_m <= right and bottom <= spec.y_m <= top
            for left, bottom, right, top in rectangles
        )


def check_processes(processes) -> None:
    check_links(processes)
    check_mesh(processes)
    check_halos(processes)
