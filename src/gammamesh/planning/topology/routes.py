"""Properties of a region's planned links, in the numbering of `Topology.parents`."""

import functools
import itertools
import operator

from gammamesh.model.address import MAX_REPLICA_COUNT


def measure_tree(parents: list[list[int]]) -> tuple[list[int], list[int]]:
    """Return each detector's depth and height in the tree of first-ranked links.

    A height does not count joined links, so that a relay's plan does not depend on them.
    """
    depths, heights = [0] * len(parents), [0] * len(parents)
    for detector in range(len(parents)):
        ancestor, distance, is_listed = detector, 0, True
        while ancestor >= 0:
            if is_listed:
                heights[ancestor] = max(heights[ancestor], distance)
            child, ancestor, distance = ancestor, parents[ancestor][0], distance + 1
            is_listed = is_listed and ancestor >= 0 and child in parents[ancestor]
        depths[detector] = distance
    return depths, heights


def measure_depths(parents: list[list[int]], failed: set[int]) -> dict[int, int]:
    """Return the least hop count of each detector that reaches a node without `failed` stations."""
    frontier = {peer for peers in parents for peer in peers if peer < 0} - failed
    pending = set(range(len(parents))) - failed
    depths: dict[int, int] = {}
    for depth in itertools.count(1):
        frontier = {detector for detector in pending if not frontier.isdisjoint(parents[detector])}
        if not frontier:
            break
        depths |= dict.fromkeys(frontier, depth)
        pending -= frontier
    return depths


def measure_failover_depth(parents: list[list[int]]) -> int:
    """Return the longest route that the failure of one node leaves."""
    nodes = {peer for peers in parents for peer in peers if peer < 0}
    return max(max(measure_depths(parents, {node}).values(), default=0) for node in nodes)


def list_fragile_detectors(parents: list[list[int]]) -> list[int]:
    """Return the detectors that the failure of one other detector or one node disconnects.

    They have a dominator: a station on all of their routes. The sets are bit masks, refined until
    they are stable (Allen and Cocke's data-flow iteration). Nodes take the negative list indexes.
    """
    station_count = len(parents) + MAX_REPLICA_COUNT
    masks = [1 << station for station in range(station_count)]
    dominators = [-1] * len(parents) + masks[len(parents) :]
    order = list(measure_depths(parents, set()))
    previous: list[int] = []
    while dominators != previous:
        previous = list(dominators)
        for detector in order:
            shared = functools.reduce(operator.and_, map(dominators.__getitem__, parents[detector]))
            dominators[detector] = masks[detector] | shared
    return [detector for detector in sorted(order) if dominators[detector] != masks[detector]]
