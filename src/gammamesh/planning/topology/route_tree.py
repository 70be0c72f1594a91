"""The tree of a region's planned routes, and the balance of its heads' loads.

Stations are numbered as in `region_topology`. See journal/central-nodes.md.
"""

from itertools import product
from typing import NamedTuple

MAX_BALANCED_SLOT_COUNT = 15
"""A head with more detectors behind it gives some to other heads, where the ranges allow."""
MAX_HEAD_SLOT_COUNT = 18
"""A head that keeps more than this is given a neighbor as a further head."""
MAX_CANDIDATE_COUNT = 6

Neighbors = list[list[int]]
"""The detectors in range of each, nearest first."""


class Tree(NamedTuple):
    """Each detector's parent, hop count and fusion node rank. Depth 0 means no route."""

    parents: list[int]
    depths: list[int]
    ranks: list[int]


def build_balanced_tree(neighbors: Neighbors, roots: list[list[int]]) -> Tree:
    """Return the tree of a new region, in which `roots` lists each node's heads."""
    count = len(neighbors)
    empty = Tree([0] * count, [0] * count, [0] * count)
    tree = grow_tree(neighbors, roots, [set() for _ in neighbors], empty)
    while _move_subtree(neighbors, tree):
        pass
    return tree


def balance_heads(neighbors: Neighbors, roots: list[list[int]], candidates: set[int]) -> None:
    """Replace lightly loaded heads in `roots` by `candidates`, which all nodes can hear.

    Facility location minimizes distances, and may leave one head for a whole pier.
    """
    while replaced := _replace_head(neighbors, roots, candidates):
        roots[:] = replaced


def _replace_head(
    neighbors: Neighbors, roots: list[list[int]], candidates: set[int]
) -> list[list[int]] | None:
    """Return `roots` with one head replaced, if that relieves the heaviest and adds no hop."""
    tree = build_balanced_tree(neighbors, roots)
    sizes, heads = _measure_subtrees(tree)[1], set().union(*roots)
    heaviest = max(sorted(heads), key=sizes.__getitem__)
    if sizes[heaviest] <= MAX_HEAD_SLOT_COUNT:
        return None
    reachable_counts = {
        peer: sum(sizes[child] for child in neighbors[peer] if tree.parents[child] == heaviest)
        for peer in sorted(candidates - heads)
    }
    added = sorted(reachable_counts, key=lambda peer: -reachable_counts[peer])
    removed = sorted(sorted(heads - {heaviest}), key=sizes.__getitem__)
    best, best_loads = None, _list_loads(tree)
    for new, old in product(added[:MAX_CANDIDATE_COUNT], removed[: MAX_CANDIDATE_COUNT // 2]):
        replaced = [[new if head == old else head for head in linked] for linked in roots]
        trial = build_balanced_tree(neighbors, replaced)
        if (loads := _list_loads(trial)) < best_loads and max(trial.depths) <= max(tree.depths):
            best, best_loads = replaced, loads
    return best


def _list_loads(tree: Tree) -> list[int]:
    """Return the size of each head's subtree, largest first."""
    heads, sizes = _measure_subtrees(tree)
    return sorted((sizes[head] for head in set(heads)), reverse=True)


def _measure_subtrees(tree: Tree) -> tuple[list[int], list[int]]:
    """Return each detector's head, and the size of its subtree."""
    parents, depths, _ = tree
    relayed = [detector for detector, depth in enumerate(depths) if depth > 1]
    order = sorted(relayed, key=depths.__getitem__)
    heads, sizes = list(range(len(parents))), [1] * len(parents)
    for detector in order:
        heads[detector] = heads[parents[detector]]
    for detector in reversed(order):
        sizes[parents[detector]] += sizes[detector]
    return heads, sizes


def grow_tree(
    neighbors: Neighbors, roots: list[list[int]], links: list[set[int]], tree: Tree
) -> Tree:
    """Attach the detectors of depth 0 in `tree`, level by level, each to the least loaded relay.

    A relay that the detector already has in `links` is preferred to a new one. A detector that is
    linked to several nodes takes the highest rank, which is the least likely to lead.
    """
    parents, depths, ranks = tree
    for rank, linked in reversed(list(enumerate(roots))):
        for root in linked:
            if depths[root] != 1:
                parents[root], depths[root], ranks[root] = ~rank, 1, rank
    child_counts = [0] * len(parents)
    for parent, depth in zip(parents, depths, strict=True):
        if depth > 1:
            child_counts[parent] += 1
    pending = [detector for detector, depth in enumerate(depths) if not depth]
    level = 1
    while pending and level <= max(depths):
        choices = {
            detector: [peer for peer in neighbors[detector] if depths[peer] == level]
            for detector in pending
        }
        for detector in sorted(pending, key=lambda detector: len(choices[detector])):
            if relays := choices[detector]:
                linked_relays = [peer for peer in relays if peer in links[detector]]
                parent = min(linked_relays or relays, key=child_counts.__getitem__)
                child_counts[parent] += 1
                parents[detector], depths[detector] = parent, level + 1
                ranks[detector] = ranks[parent]
        pending = [detector for detector in pending if not depths[detector]]
        level += 1
    return tree


def _move_subtree(neighbors: Neighbors, tree: Tree) -> bool:
    """Move a subtree from an overloaded head to a less loaded one. Return whether there was one.

    Levels are filled without regard to what lies behind them, such as a pier.
    """
    parents, depths, ranks = tree
    heads, sizes = _measure_subtrees(tree)
    ranks[:] = [ranks[head] for head in heads]
    moves = [
        (sizes[detector] * (sizes[head] - sizes[heads[peer]] - sizes[detector]), detector, peer)
        for detector, head in enumerate(heads)
        if sizes[head] > MAX_BALANCED_SLOT_COUNT and depths[detector] > 1
        for peer in neighbors[detector]
        if depths[peer] == depths[detector] - 1
    ]
    # The first item is half the fall in the sum of the squared loads.
    gain, detector, peer = max(moves, default=(0, 0, 0))
    if gain > 0:
        parents[detector] = peer
    return gain > 0


def trace_routes(existing: list[list[int]]) -> Tree:
    """Return the part of the tree of first-ranked links that still reaches a fusion node."""
    tree = Tree([0] * len(existing), [0] * len(existing), [0] * len(existing))
    for detector in range(len(existing)):
        ancestor, depth = detector, 0
        while ancestor >= 0 and existing[ancestor] and depth <= len(existing):
            ancestor, depth = existing[ancestor][0], depth + 1
        if ancestor < 0:
            tree.parents[detector], tree.depths[detector] = existing[detector][0], depth
            tree.ranks[detector] = ~ancestor
    return tree
