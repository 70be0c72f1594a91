"""The fusion node process: replicas, one database, and group commit off the event loop."""

import asyncio
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import msgspec

from gammamesh.model.address import get_replica_address
from gammamesh.model.plan import ProcessPlan, ReplicaPlan
from gammamesh.planning.deployment.plan_files import read_calibration
from gammamesh.region.replica import Replica
from gammamesh.region.store import RegionWrite
from gammamesh.runtime.kernels import load_kernels, release_compiler_pages
from gammamesh.runtime.logs import log_event
from gammamesh.runtime.udp import RunnerFactory, UdpRunner, run_process
from gammamesh.storage.database import NodeDatabase
from gammamesh.storage.errors import StorageError

STORAGE_RETRY_INTERVAL_S = 5.0
PAUSE_PER_REPLICA_S = 0.002
MAX_PAUSE_S = 0.05
"""A node with many replicas pauses between commits, so that more of them share each fsync."""


class GroupCommitter:
    """Makes all the writes that arrive during one fsync durable with the next."""

    def __init__(self, database: NodeDatabase, runner: UdpRunner, replica_count: int) -> None:
        self._database = database
        self._pause_s = min((replica_count - 1) * PAUSE_PER_REPLICA_S, MAX_PAUSE_S)
        self._runner = runner
        self._pending: list[tuple[DurableReplica, RegionWrite]] = []
        self._has_work = asyncio.Event()
        self._failure: StorageError | None = None

    def add_write(self, station: "DurableReplica", write: RegionWrite) -> None:
        self._pending.append((station, write))
        self._has_work.set()

    def report_failure(self, error: StorageError) -> None:
        self._failure = error
        self._has_work.set()

    async def run(self) -> None:
        """Commit until a read or write fails, and raise that `StorageError`."""
        loop = asyncio.get_running_loop()
        with ThreadPoolExecutor(max_workers=1) as executor:
            while True:
                await self._has_work.wait()
                self._has_work.clear()
                if self._failure is not None:
                    raise self._failure
                batch, self._pending = self._pending, []
                writes = [write for _, write in batch]
                await loop.run_in_executor(executor, self._database.commit, writes)
                now = self._runner.clock.get_now()
                for station, _ in batch:
                    station.replica.confirm_write(now)
                self._runner.wake(*(station for station, _ in batch))
                if self._pause_s:
                    await asyncio.sleep(self._pause_s / self._runner.clock.speed)


class DurableReplica:
    """A `Station` that passes its replica's writes and storage errors to the committer."""

    def __init__(self, replica: Replica, committer: GroupCommitter) -> None:
        self.replica = replica
        self.radio = replica.radio
        self._committer = committer

    def receive(self, peer: int, payload: bytes, now: float) -> None:
        try:
            self.replica.receive(peer, payload, now)
        except StorageError as error:
            self._committer.report_failure(error)

    def handle_session(self, peer: int, now: float) -> None:
        self.replica.handle_session(peer, now)

    def poll(self, now: float) -> float:
        try:
            deadline = self.replica.poll(now)
            write = self.replica.take_write()
        except StorageError as error:
            self._committer.report_failure(error)
            return now + STORAGE_RETRY_INTERVAL_S
        if write is not None:
            self._committer.add_write(self, write)
        return deadline


def _log_scoring_fault(region: int, fault: str, error: Exception) -> None:
    trace = "".join(traceback.format_exception(error))
    log_event("scoring_fault", region=region, fault=fault, traceback=trace)


def run_node(
    plan: ProcessPlan, plan_directory: Path, data_directory: Path, create_runner: RunnerFactory
) -> None:
    """Run until SIGTERM or SIGINT. While the disk fails, the node is silent and keeps retrying."""
    regions = {replica.layout.region for replica in plan.replicas}
    calibrations = {region: read_calibration(plan_directory, region) for region in regions}
    load_kernels()
    release_compiler_pages()
    runner = create_runner(plan)

    def create_replica(replica_plan: ReplicaPlan, database: NodeDatabase) -> Replica:
        region = replica_plan.layout.region
        address = get_replica_address(region, replica_plan.rank)
        return Replica(
            replica_plan,
            plan.config,
            runner.create_radio(address, replica_plan.link_keys),
            database.get_store(region),
            calibrations[region],
            runner.create_clock_reader(address),
            partial(_log_scoring_fault, region),
            runner.clock.get_now(),
        )

    servers = [
        _serve(msgspec.structs.replace(plan, replicas=group), directory, runner, create_replica)
        for directory, group in _group_replicas(plan, data_directory).items()
    ]
    run_process(plan.name, runner.run(), *servers)


def _group_replicas(plan: ProcessPlan, data_directory: Path) -> dict[Path, tuple[ReplicaPlan, ...]]:
    """Return the replicas by database directory. A database holds one replica of a region."""
    groups: dict[Path, tuple[ReplicaPlan, ...]] = defaultdict(tuple)
    copy_counts: Counter[int] = Counter()
    for replica in plan.replicas:
        copy_index = copy_counts[replica.layout.region]
        copy_counts[replica.layout.region] += 1
        groups[data_directory / f"copy-{copy_index}" if copy_index else data_directory] += (
            replica,
        )
    return groups


async def _serve(
    plan: ProcessPlan,
    data_directory: Path,
    runner: UdpRunner,
    create_replica: Callable[[ReplicaPlan, NodeDatabase], Replica],
) -> None:
    identity = f"{plan.deployment_id}/{plan.name}"
    while True:
        try:
            database = NodeDatabase.open(data_directory, identity, plan.config.storage)
            stations = []
            try:
                committer = GroupCommitter(database, runner, len(plan.replicas))
                stations = [
                    DurableReplica(create_replica(replica_plan, database), committer)
                    for replica_plan in plan.replicas
                ]
                for station in stations:
                    runner.add_station(station)
                await committer.run()
            finally:
                for station in stations:
                    runner.host.remove_station(station.radio.address)
                database.close()
        except StorageError as error:
            log_event("storage_failed", process=plan.name, error=str(error))
        await asyncio.sleep(STORAGE_RETRY_INTERVAL_S / runner.clock.speed)
