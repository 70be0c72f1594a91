"""A node process whose disk hangs or is full."""

import asyncio
import gc
import threading
import weakref
from types import SimpleNamespace

import pytest

from gammamesh.consensus.types import Write
from gammamesh.evaluation.simulation.site import SiteSpec, prepare_site
from gammamesh.region.log.store import RegionWrite
from gammamesh.region.scoring.jobs import JobQueue, Scheduler
from gammamesh.runtime import node
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.slices import LoopScheduler
from gammamesh.storage.database import NodeDatabase
from gammamesh.storage.errors import DiskFullError


class OneWriteReplica:
    """Makes one write. Like a real replica, it is part of a reference cycle."""

    def __init__(self):
        self.radio = SimpleNamespace(address=7, replica=self)
        self.raft = SimpleNamespace(is_leader=False)
        self.jobs = JobQueue(Scheduler())

    def poll(self, now):
        return now + 1

    def take_write(self):
        return RegionWrite(0, Write(1, None, []))

    def confirm_write(self, now):
        pass


class NodeHarness:
    """Stands in for the runner. `events` lists the station's starts and stops, and the logs."""

    def __init__(self, monkeypatch):
        self.clock, self.host = SiteClock(speed=1000), self
        self.events, self.replicas = [], weakref.WeakSet()
        monkeypatch.setattr(node, "log_event", lambda event, **_: self.events.append(event))

    def add_station(self, station):
        self.events.append("started")
        station.poll(0)

    def remove_station(self, address):
        self.events.append("removed")

    def wake(self, *stations):
        self.events.append("confirmed")

    def create_replica(self, plan, database):
        replica = OneWriteReplica()
        self.replicas.add(replica)
        return replica

    def start_node(self, directory):
        plan = prepare_site(SiteSpec(9, 9, node_link_count=1)).deployment.processes[0]
        return asyncio.create_task(
            node._serve(plan, directory, self, LoopScheduler(self), self.create_replica)
        )

    async def wait_for_event(self, event, count=1):
        async with asyncio.timeout(30):
            while self.events.count(event) < count:
                await asyncio.sleep(0.01)


def test_a_node_is_silent_while_a_commit_hangs_and_returns_after_it(tmp_path, monkeypatch):
    harness, is_released = NodeHarness(monkeypatch), threading.Event()
    monkeypatch.setattr(node, "COMMIT_TIMEOUT_S", 0.1, raising=False)
    monkeypatch.setattr(NodeDatabase, "commit", lambda *_: is_released.wait(40))

    async def run_node():
        task = harness.start_node(tmp_path)
        await harness.wait_for_event("removed")
        await asyncio.sleep(0.1)
        assert harness.events == ["started", "storage_failed", "removed"]
        is_released.set()
        await harness.wait_for_event("confirmed")
        task.cancel()

    asyncio.run(run_node())


@pytest.fixture
def disabled_collector():
    gc.disable()
    yield
    gc.enable()


@pytest.mark.usefixtures("disabled_collector")
def test_retries_on_a_full_disk_free_the_failed_replicas(tmp_path, monkeypatch):
    harness = NodeHarness(monkeypatch)

    def fail_to_commit(*_):
        raise DiskFullError("no space left")

    monkeypatch.setattr(NodeDatabase, "commit", fail_to_commit)

    async def run_node():
        task = harness.start_node(tmp_path)
        await harness.wait_for_event("storage_failed", 6)
        assert len(harness.replicas) <= 2
        task.cancel()

    asyncio.run(run_node())
