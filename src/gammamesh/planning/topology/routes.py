"""Properties of a region's planned links, in the numbering of `Topology.parents`."""


def measure_tree(parents: list[list[int]]) -> tuple[list[int], list[int]]:
    """Return each detector's depth and height in the tree of first-ranked links."""
    depths, heights = [0] * len(parents), [0] * len(parents)
    for detector in range(len(parents)):
        ancestor, distance = detector, 0
        while ancestor >= 0:
            heights[ancestor] = max(heights[ancestor], distance)
            ancestor, distance = parents[ancestor][0], distance + 1
        depths[detector] = distance
    return depths, heights


def measure_depths(parents: list[list[int]], failed: set[int]) -> dict[int, int]:
    """Return the least hop count of each detector that reaches a node without `failed` stations."""
    frontier = {
        detector
        for detector, peers in enumerate(parents)
        if any(peer < 0 and peer not in failed for peer in peers)
    } - failed
    depths: dict[int, int] = {}
    depth = 1
    while frontier:
        depths |= dict.fromkeys(frontier, depth)
        peers = {peer for detector in frontier for peer in parents[detector] if peer >= 0}
        frontier, depth = peers.difference(depths, failed), depth + 1
    return depths


def list_fragile_detectors(parents: list[list[int]]) -> list[int]:
    """Return the detectors that the failure of one other detector or one node disconnects.

    They lie behind an articulation point, seen from a virtual vertex joined to all nodes
    (Hopcroft and Tarjan's depth-first search).
    """
    origin = len(parents)
    adjacency: dict[int, list[int]] = dict(enumerate(parents))
    for detector, peers in enumerate(parents):
        for node in (peer for peer in peers if peer < 0):
            adjacency.setdefault(node, [origin]).append(detector)
    adjacency[origin] = [station for station in adjacency if station < 0]
    visited: list[int] = []
    orders: dict[int, int] = {}
    fragile: set[int] = set()

    def visit_station(station: int) -> int:
        """Return the lowest order that the search subtree of `station` links to."""
        lowest = order = orders[station] = len(visited)
        visited.append(station)
        for peer in adjacency[station]:
            if peer in orders:
                lowest = min(lowest, orders[peer])
            else:
                peer_lowest = visit_station(peer)
                if peer_lowest >= order and station != origin:
                    fragile.update(visited[orders[peer] :])
                lowest = min(lowest, peer_lowest)
        return lowest

    visit_station(origin)
    return sorted(station for station in fragile if station >= 0)
