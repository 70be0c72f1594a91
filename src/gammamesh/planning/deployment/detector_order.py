"""An order of the detectors' restarts in which none loses its route while it awaits its own.

A restart discards the counts that a detector still holds. So one that is cut off before its
restart loses them for good, while one that is cut off afterwards only delivers them late.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

from scipy.cluster.hierarchy import DisjointSet

from gammamesh.model.address import get_replica_address, is_detector
from gammamesh.model.plan import DetectorPlan, LinkKeys
from gammamesh.planning.deployment.processes import Deployment
from gammamesh.protocol.link.joining import derive_joined_key


def _get_link_key(relay: DetectorPlan, address: int) -> bytes | None:
    if address in relay.link_keys:
        return relay.link_keys[address]
    is_admitted = address > relay.address and address not in relay.revoked_addresses
    return derive_joined_key(relay.join_key, address) if is_admitted else None


class _Rollout:
    """The detectors of connected regions, by process name, once all nodes have their new plan."""

    def __init__(
        self,
        old: dict[str, DetectorPlan],
        new: dict[str, DetectorPlan],
        node_keys: dict[int, LinkKeys],
    ) -> None:
        self._running, self._new = dict(old), new
        self._root_plans: set[int] = set()
        self._children: dict[int, list[tuple[str, DetectorPlan]]] = defaultdict(list)
        """By the `id` of the relay's plan, since an address can have an old and a new one."""
        plans = [*old.items(), *new.items()]
        relays = defaultdict(list)
        for _, plan in plans:
            relays[plan.address].append(plan)
        for name, plan in plans:
            for parent in plan.parents:
                key = plan.link_keys[parent]
                if not is_detector(parent) and node_keys.get(parent, {}).get(plan.address) == key:
                    self._root_plans.add(id(plan))
                for relay in relays.get(parent, ()):
                    if _get_link_key(relay, plan.address) == key:
                        self._children[id(relay)].append((name, plan))

    def _find_routed(self, running: dict[str, DetectorPlan]) -> set[str]:
        routed = {name for name, plan in running.items() if id(plan) in self._root_plans}
        stack = list(routed)
        while stack:
            for name, plan in self._children[id(running[stack.pop()])]:
                if name not in routed and running.get(name) is plan:
                    routed.add(name)
                    stack.append(name)
        return routed

    def order_restarts(self, names: Iterable[str]) -> Iterator[str]:
        """Yield `names`. Those that have a route with their new plan come as early as they can."""
        awaiting = sorted(names, key=lambda name: self._new[name].depth)
        while awaiting:
            routed, best = self._find_routed(self._running), (len(awaiting), "")
            reachable = {
                name
                for relay in routed
                for name, plan in self._children[id(self._running[relay])]
                if plan is self._new.get(name)
            } | {name for name in awaiting if id(self._new[name]) in self._root_plans}
            exposed = routed.intersection(awaiting)
            for name in sorted(awaiting, key=lambda name: name not in reachable):
                cut_off = (
                    exposed - {name} - self._find_routed(self._running | {name: self._new[name]})
                )
                best = min(best, (len(cut_off), name))
                if not cut_off:
                    break
            name = best[1]
            awaiting.remove(name)
            self._running[name] = self._new[name]
            yield name


def _list_detectors(deployment: Deployment) -> dict[str, DetectorPlan]:
    """A simulator's host is left out, since it restarts all its detectors at once."""
    return {
        plan.name: plan.detectors[0] for plan in deployment.processes if len(plan.detectors) == 1
    }


def order_detector_restarts(previous: Deployment, deployment: Deployment) -> list[str]:
    """Return the detectors of each region in which a running one's links change, in order."""
    old, new = _list_detectors(previous), _list_detectors(deployment)
    old = {name: plan for name, plan in old.items() if name in new}
    node_keys = {
        get_replica_address(replica.layout.region, replica.rank): replica.link_keys
        for process in deployment.processes
        for replica in process.replicas
    }
    regions = DisjointSet(layout.region for layout in deployment.layouts)
    for name, plan in old.items():
        regions.merge(plan.region, new[name].region)
    groups: dict[int, list[str]] = defaultdict(list)
    for name, plan in new.items():
        groups[regions[plan.region]].append(name)
    ordered_names: list[str] = []
    for names in groups.values():
        relinked = [n for n in names if n not in old or old[n].link_keys != new[n].link_keys]
        if old.keys() & relinked:
            rollout = _Rollout(
                {name: old[name] for name in names if name in old},
                {name: new[name] for name in names},
                node_keys,
            )
            ordered_names += rollout.order_restarts(relinked)
    return ordered_names
