"""The replacement of a node, whose revised plan reaches each peer at a time of its own."""

from hashlib import blake2b
from typing import TypeVar

from msgspec.structs import replace

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.evaluation.simulation.desk_process import DeskProcess
from gammamesh.evaluation.simulation.node_process import NodeProcess
from gammamesh.model.plan import DeskPlan, DetectorPlan, ReplicaPlan

Plan = TypeVar("Plan", ReplicaPlan, DeskPlan, DetectorPlan)


def _derive_next_key(key: bytes) -> bytes:
    return blake2b(key, digest_size=len(key)).digest()


class NodeReplacement:
    """Adds `successor`, stopped and with an empty disk. `replaced` stays as it is.

    With `can_reload`, running nodes take the revised plan without a restart.
    """

    def __init__(self, cluster: Cluster, replaced: NodeProcess, can_reload: bool = False) -> None:
        self._can_reload = can_reload
        plan = replaced.plan
        generations = list(plan.generations or (0,) * plan.replica_count)
        generations[plan.rank] += 1
        self._cluster = cluster
        self._generations = tuple(generations)
        self._old_plans: dict[NodeProcess | DeskProcess, ReplicaPlan | DeskPlan] = {}
        self.replaced = replaced
        self.peers = [node for node in cluster.nodes[replaced.region] if node is not replaced]
        link_keys = {peer: _derive_next_key(key) for peer, key in plan.link_keys.items()}
        self.successor = cluster.add_successor(
            replaced, replace(plan, link_keys=link_keys, generations=self._generations)
        )

    def revise_process(self, process: NodeProcess | DeskProcess) -> None:
        """Give `process` the revised plan, unless it has that."""
        if process in self._old_plans:
            return
        self._old_plans[process] = process.plan
        if isinstance(process, DeskProcess):
            process.plan = self._revise_keys(process.plan)
        else:
            process.plan = self._revise_keys(process.plan)
            if process in self.peers:
                process.plan = replace(process.plan, generations=self._generations)
            if self._can_reload:
                process.reload_plan()
                return
        process.start()

    def revert_node(self, node: NodeProcess) -> None:
        """Restart `node` with the plan that it had before, if it has the revised one."""
        if isinstance(plan := self._old_plans.pop(node, None), ReplicaPlan):
            node.plan = plan
            node.start()

    def partition_peers(self) -> set[tuple[int, int]]:
        """Leave the unrevised peers only the replaced rank and each other. Return the cut links."""
        cluster, address = self._cluster, self.replaced.address
        unrevised = {peer.address for peer in self.peers if peer not in self._old_plans}
        others = {*cluster.list_addresses()} - unrevised - {address}
        witnesses = others - {peer.address for peer in self.peers}
        return cluster.cut_links(unrevised, others) | cluster.cut_links([address], witnesses)

    def complete_rollout(self) -> None:
        """Revise every station that has a link to the replaced node."""
        cluster, address = self._cluster, self.replaced.address
        machines: list[NodeProcess | DeskProcess] = [*cluster.desks]
        machines += (node for nodes in cluster.nodes for node in nodes)
        for machine in machines:
            if address in machine.plan.link_keys:
                self.revise_process(machine)
        for detector, plan in cluster.detectors.plans.items():
            if address in plan.link_keys:
                cluster.detectors.plans[detector] = self._revise_keys(plan)
                cluster.detectors.start_detector(detector)

    def _revise_keys(self, plan: Plan) -> Plan:
        address = self.replaced.address
        key = _derive_next_key(plan.link_keys[address])
        return replace(plan, link_keys=plan.link_keys | {address: key})
