"""Gives a running node the keys and addresses of a revised plan, so that it keeps its vote."""

import asyncio
import signal
from pathlib import Path
from weakref import WeakValueDictionary

from msgspec.structs import replace

from gammamesh.model.address import get_replica_address
from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan, ReplicaPlan
from gammamesh.planning.deployment.plan_files import read_process_plan
from gammamesh.region.replica import Replica
from gammamesh.runtime.logs import log_event
from gammamesh.runtime.udp import UdpRunner


class PlanReloader:
    """`replicas` holds the running ones by address, and `plan` what they run."""

    def __init__(self, plan: ProcessPlan, plan_directory: Path, runner: UdpRunner) -> None:
        self.plan = plan
        self.replicas: WeakValueDictionary[int, Replica] = WeakValueDictionary()
        self._plan_directory = plan_directory
        self._runner = runner

    def get_replica_plan(self, address: int) -> ReplicaPlan:
        return next(item for item in self.plan.replicas if get_address(item) == address)

    async def follow_signals(self) -> None:
        """Reload the plan at each SIGHUP, until cancelled."""
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGHUP, self._runner.run_turn, self._reload_plan)
        await loop.create_future()

    def _reload_plan(self) -> None:
        try:
            plan = read_process_plan(self._plan_directory, self.plan.name)
            check_rekeying(self.plan, plan)
        except InputError as error:
            log_event("reload_refused", process=self.plan.name, error=str(error))
            return
        self.plan = plan
        self._runner.replace_routes(plan.routes)
        for address, replica in self.replicas.items():
            replica.replace_keys(self.get_replica_plan(address), self._runner.clock.get_now())
            self._runner.wake(replica)
        log_event("reloaded", process=plan.name)


def get_address(plan: ReplicaPlan) -> int:
    return get_replica_address(plan.layout.region, plan.rank)


def check_rekeying(running: ProcessPlan, revised: ProcessPlan) -> None:
    """Raise `InputError` unless `revised` changes only keys and the peers' endpoints."""
    if _drop_keys(running) != _drop_keys(revised):
        raise InputError("the plan changes more than keys and peers' addresses; restart the node")
    for old, new in zip(running.replicas, revised.replicas, strict=True):
        if new.revision < old.revision:
            raise InputError(f"revision {new.revision} is older than the running {old.revision}")
        if _get_own_generation(old) != _get_own_generation(new):
            raise InputError("the plan is that of this node's successor")


def _get_own_generation(plan: ReplicaPlan) -> int:
    return plan.generations[plan.rank] if plan.generations else 0


def _drop_keys(plan: ProcessPlan) -> ProcessPlan:
    replicas = tuple(
        replace(
            item,
            revision=0,
            link_keys=dict.fromkeys(item.link_keys, b""),
            generations=(),
            region_key=b"",
            slot_generations={},
            earlier_region_keys=(),
        )
        for item in plan.replicas
    )
    return replace(plan, routes={}, replicas=replicas)
