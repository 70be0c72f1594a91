"""The fusion node process: replicas, one database, and group commit off the event loop."""

import asyncio
import gc
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from pathlib import Path

import msgspec

from gammamesh.model.address import split_replica_address
from gammamesh.model.plan import ProcessPlan, ReplicaPlan
from gammamesh.planning.deployment.plan_files import read_calibration
from gammamesh.protocol.link.port import Station
from gammamesh.region.log.store import RegionWrite
from gammamesh.region.replica import Replica
from gammamesh.runtime.disk_marks import DiskMarks
from gammamesh.runtime.kernels import load_kernels, release_library_pages
from gammamesh.runtime.logs import log_event
from gammamesh.runtime.rekeying import PlanReloader, get_address
from gammamesh.runtime.slices import LoopScheduler
from gammamesh.runtime.tracing import TracedStation, Usage
from gammamesh.runtime.udp import RunnerFactory, UdpRunner, run_process
from gammamesh.storage.database import NodeDatabase
from gammamesh.storage.errors import StorageError

STORAGE_RETRY_INTERVAL_S = 5.0
COMMIT_TIMEOUT_S = 30.0
COMMIT_WAIT_COUNT = 30
"""The timeout passes in this many waits, so that a pause of the process uses up only one."""

PAUSE_PER_REPLICA_S = 0.002
MAX_PAUSE_S = 0.05
"""A node with many replicas pauses between commits, so that more of them share each fsync."""


class GroupCommitter:
    """Makes all the writes that arrive during one fsync durable with the next.

    `busy_s` is the total duration of the commits.
    """

    def __init__(
        self, database: NodeDatabase, runner: UdpRunner, marks: DiskMarks, replica_count: int
    ) -> None:
        self.busy_s = 0.0
        self.is_writing = False
        self._marks = marks
        self._database = database
        self._pause_s = min((replica_count - 1) * PAUSE_PER_REPLICA_S, MAX_PAUSE_S)
        self._runner = runner
        self._pending: list[tuple[DurableReplica, RegionWrite]] = []
        self._has_work = asyncio.Event()
        self._failure: StorageError | None = None
        self._executor = ThreadPoolExecutor(max_workers=1)

    def add_write(self, station: "DurableReplica", write: RegionWrite) -> None:
        self._pending.append((station, write))
        self.is_writing = True
        self._has_work.set()

    def report_failure(self, error: StorageError) -> None:
        self._failure = error
        self._has_work.set()

    async def run(self) -> None:
        """Commit until a read or write fails or times out, and raise that `StorageError`."""
        while True:
            await self._has_work.wait()
            self._has_work.clear()
            if self._failure is not None:
                raise self._failure
            batch, self._pending = self._pending, []
            await self._commit_writes([write for _, write in batch])
            now, self.is_writing = self._runner.clock.get_now(), bool(self._pending)
            for station, _ in batch:
                station.replica.confirm_write(now)
                if self._marks.is_enabled:
                    self._marks.write_mark(station.radio.address, station.replica.build_disk_mark())
            self._runner.wake(*(station for station, _ in batch))
            if self._pause_s:
                await asyncio.sleep(self._pause_s / self._runner.clock.speed)

    async def close(self) -> None:
        """Wait for a commit that is still under way, which a hung disk may never end."""
        await asyncio.to_thread(self._executor.shutdown)

    async def _commit_writes(self, writes: list[RegionWrite]) -> None:
        commit = asyncio.wrap_future(self._executor.submit(self._commit_in_thread, writes))
        for _ in range(COMMIT_WAIT_COUNT):
            await asyncio.wait([commit], timeout=COMMIT_TIMEOUT_S / COMMIT_WAIT_COUNT)
            if commit.done():
                return commit.result()
        raise StorageError(f"{self._database.file.path}: a commit exceeds {COMMIT_TIMEOUT_S:g} s")

    def _commit_in_thread(self, writes: list[RegionWrite]) -> None:
        started_at = time.perf_counter()
        self._database.commit(writes)
        self.busy_s += time.perf_counter() - started_at


class DurableReplica:
    """A `Station` that passes its replica's writes and storage errors to the committer."""

    def __init__(self, replica: Replica, committer: GroupCommitter) -> None:
        self.replica = replica
        self.radio = replica.radio
        self._committer = committer
        self._led_term = 0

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
        if (raft := self.replica.raft).is_leader and raft.term != self._led_term:
            self._led_term = raft.term
            region = split_replica_address(self.radio.address)[0]
            log_event("leader_elected", region=region, term=raft.term)
        if write is not None:
            self._committer.add_write(self, write)
        return deadline


def _log_scoring_fault(region: int, fault: str, error: Exception) -> None:
    trace = "".join(traceback.format_exception(error))
    log_event("scoring_fault", region=region, fault=fault, traceback=trace)


def run_node(
    plan: ProcessPlan,
    plan_directory: Path,
    data_directory: Path,
    create_runner: RunnerFactory,
    *,
    is_traced: bool = False,
) -> None:
    """Run until SIGTERM or SIGINT. While the disk fails, the node is silent and keeps retrying."""
    regions = {replica.layout.region for replica in plan.replicas}
    calibrations = {region: read_calibration(plan_directory, region) for region in regions}
    load_kernels()
    release_library_pages()
    runner = create_runner(plan)
    scheduler, reloader = LoopScheduler(runner), PlanReloader(plan, plan_directory, runner)

    def create_replica(replica_plan: ReplicaPlan, database: NodeDatabase) -> Replica:
        region, address = replica_plan.layout.region, get_address(replica_plan)
        replica_plan = reloader.get_replica_plan(address)
        replica = reloader.replicas[address] = Replica(
            replica_plan,
            plan.config,
            runner.create_radio(address, replica_plan.link_keys, replica_plan.retired_addresses),
            database.get_store(region),
            calibrations[region],
            runner.create_clock_reader(address),
            partial(_log_scoring_fault, region),
            scheduler,
            runner.clock.get_now(),
            DiskMarks(_get_identity(plan)).read_mark(address),
        )
        return replica

    servers = [
        _serve(
            msgspec.structs.replace(plan, replicas=group),
            directory,
            runner,
            scheduler,
            create_replica,
            is_traced=is_traced,
        )
        for directory, group in _group_replicas(plan, data_directory).items()
    ]
    run_process(plan.name, runner.run(), reloader.follow_signals(), *servers)


def _get_identity(plan: ProcessPlan) -> str:
    return f"{plan.deployment_id}/{plan.name}"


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
    scheduler: LoopScheduler,
    create_replica: Callable[[ReplicaPlan, NodeDatabase], Replica],
    *,
    is_traced: bool = False,
) -> None:
    while True:
        try:
            with closing(
                NodeDatabase.open(data_directory, _get_identity(plan), plan.config.storage)
            ) as database:
                await _run_replicas(plan, database, runner, scheduler, create_replica, is_traced)
        except StorageError as error:
            log_event("storage_failed", process=plan.name, error=str(error))
        # The failed replicas are cyclic garbage, which an idle process would never collect.
        gc.collect()
        await asyncio.sleep(STORAGE_RETRY_INTERVAL_S / runner.clock.speed)


async def _run_replicas(
    plan: ProcessPlan,
    database: NodeDatabase,
    runner: UdpRunner,
    scheduler: LoopScheduler,
    create_replica: Callable[[ReplicaPlan, NodeDatabase], Replica],
    is_traced: bool,
) -> None:
    """Run until the disk fails. Return only once no commit uses `database`."""
    committer = GroupCommitter(database, runner, DiskMarks(_get_identity(plan)), len(plan.replicas))
    replicas: list[Replica] = []

    def read_usage() -> Usage:
        return Usage(scheduler.job_cpu_s, committer.busy_s, runner.host.sent_bytes)

    try:
        for replica_plan in plan.replicas:
            replicas.append(replica := create_replica(replica_plan, database))
            station: Station = DurableReplica(replica, committer)
            if is_traced:
                station = TracedStation(
                    station, replica, runner.clock, read_usage, lambda: committer.is_writing
                )
            scheduler.stations[replica.jobs] = station
            runner.add_station(station)
            await asyncio.sleep(0)
        await committer.run()
    except StorageError as error:
        log_event("storage_failed", process=plan.name, error=str(error))
    finally:
        for replica in replicas:
            runner.host.remove_station(replica.radio.address)
            replica.jobs.cancel()
            del scheduler.stations[replica.jobs]
        await committer.close()
