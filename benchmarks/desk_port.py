"""A real desk at a port: passing sources, many open incidents, and every kind of reader.

    python benchmarks/desk_port.py --detectors 50000 --decisions-per-s 20 --seed 1

Prints one JSON object for each phase. Times are in milliseconds unless their name says otherwise.
`console` and `phone` count from the desk's receipt of a decision, and `alarm` from the region's
publication to the event stream. With `--cpu-share`, a second phase stops the desk for the rest of
every 100 ms, and two more show whether it recovers.
"""

import asyncio
import itertools
import json
import math
import multiprocessing
import os
import random
import socket
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Annotated

import msgspec
import psutil
import typer
import uvloop

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.desk_readers import Poller, Screens, read_events
from benchmarks.desk_workload import build_decision, serve_regions
from benchmarks.workload import summarize_values
from gammamesh.desk.credentials import (
    CONTACT_FILE_NAME,
    DeskContact,
    derive_signing_secret,
    load_credentials,
    read_json,
)
from gammamesh.desk.geography import Geography
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.mirror.decision_mirror import Mirror
from gammamesh.desk.patrol_links import LinkSigner
from gammamesh.desk.store.database import open_store
from gammamesh.desk.types.limits import KnownSourceLimits
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.model.decision import Decision
from gammamesh.model.plan import ProcessPlan
from gammamesh.planning.deployment.plan_files import get_plan_path, write_record
from gammamesh.planning.deployment.planner import plan_deployment
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.resources import LOOPBACK, PortAllocator
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.desk.scripted_desk import wait_until

CRS = "+proj=tmerc +lat_0=51.9 +lon_0=4.1 +datum=WGS84"
DECISIONS_PER_INCIDENT = 14
UPDATE_INTERVAL_S = 5
"""Of one region, whose radio limits how often it can update its incident."""
ROAD_REGION_SHARE = 0.4
THROTTLE_PERIOD_S = 0.1
RING_SIZE = 256
WARM_UP_S = 10


class Traffic:
    """Sources pass through the regions on the roads, and nobody answers their incidents.

    `known_count` other regions have a source that stands.
    """

    def __init__(self, layouts, decisions_per_s: float, known_count: int) -> None:
        self._layouts = layouts
        self.logs = {item.region: [build_decision(item, 1, 100, None)] for item in layouts}
        self._roads = random.sample(range(len(layouts)), int(ROAD_REGION_SHARE * len(layouts)))
        self._active_count = min(int(UPDATE_INTERVAL_S * decisions_per_s), len(self._roads) - 1)
        self._active_regions: list[int] = []
        for region in random.sample(sorted(self.logs.keys() - self._roads), known_count):
            decision = build_decision(layouts[region], 2, int(time.time()), f"{region}-2")
            self.logs[region].append(decision)
        self.known_sources = [log[1].sources[0] for log in self.logs.values() if log[1:]]

    def build_next_decision(self, time_s: int) -> Decision:
        regions = self._active_regions
        if len(regions) < self._active_count:
            regions.insert(0, random.choice([item for item in self._roads if item not in regions]))
        region = regions.pop(0)
        last = self.logs[region][-1]
        incident = last.sources[0].incident if last.sources else f"{region}-{last.sequence + 1}"
        if last.sources and random.random() < 1 / DECISIONS_PER_INCIDENT:
            return build_decision(self._layouts[region], last.sequence + 1, time_s, None)
        regions.append(region)
        return build_decision(self._layouts[region], last.sequence + 1, time_s, incident)

    def add_history(self, incident_count: int, decisions_per_s: float) -> None:
        decisions = []
        start_s = time.time() - incident_count * DECISIONS_PER_INCIDENT / decisions_per_s
        while incident_count:
            time_s = min(start_s + len(decisions) / decisions_per_s, time.time())
            decisions.append(decision := self.build_next_decision(int(time_s)))
            log = self.logs[decision.region]
            incident_count -= not log[-1].sources
            log.append(decision)


async def write_logs(plan: ProcessPlan, directory: Path, traffic: Traffic) -> None:
    logs = traffic.logs
    store = open_store(directory, f"{plan.deployment_id}/desk", len(logs))
    mirror = Mirror(store, Geography(plan.desk.layouts, None), SiteClock(), lambda _: None)
    writer = asyncio.create_task(mirror.run_writer())
    for decision in itertools.chain(*logs.values()):
        mirror.handle_decision(decision, 0.0)
    await mirror.wait_for_commit(timeout_s=600)
    log = OperatorLog(store, 0, [])
    for source in traffic.known_sources:
        fields = {"x_m": source.x_m, "y_m": source.y_m, "radius_m": 40, "max_strength_cps": 10}
        limits = KnownSourceLimits(name=source.incident, expires_at=4e9, **fields)
        await log.append("known_source", "", "Operator 1", source.incident, limits=limits)
    writer.cancel()
    store.close()


async def generate_decisions(
    traffic: Traffic, decisions_per_s: float, is_busy, publish_times
) -> AsyncIterator[Decision]:
    due_time = time.monotonic()
    while True:
        due_time += random.expovariate(decisions_per_s)
        await asyncio.sleep(due_time - time.monotonic())
        if is_busy.is_set():
            decision = traffic.build_next_decision(int(time.time()))
            publish_times[decision.region * RING_SIZE + decision.sequence % RING_SIZE] = time.time()
            yield decision


class Row(msgspec.Struct):
    region: int
    sequence: int
    leader: str | None = None


class Readers:
    """The screens, one event stream, a monitor of the statuses and a TAK server."""

    def __init__(self, contact: DeskContact, signer: LinkSigner, publish_times) -> None:
        self._contact = contact
        self._publish_times = publish_times
        self.screens = Screens(contact, signer)
        self.values = self.screens.delays_ms | {
            name: [] for name in ("alarm", "stream_silence", "tak_silence", "unconfirmed_regions")
        }

    async def follow_stream(self) -> None:
        last_time = time.time()
        async for event in read_events(self._contact):
            self.values["stream_silence"].append(1000 * (time.time() - last_time))
            last_time = time.time()
            if b"event: decision" in event:
                row = msgspec.json.decode(event.partition(b"data: ")[2], type=Row)
                sent_at = self._publish_times[row.region * RING_SIZE + row.sequence % RING_SIZE]
                self.values["alarm"].append(1000 * (last_time - sent_at))

    async def count_unconfirmed_regions(self) -> int:
        poller, token = Poller(self._contact), self._contact.viewer_token
        rows = await poller.read_document("/api/regions", token, list[Row])
        return sum(row.leader is None for row in rows)

    async def monitor_statuses(self) -> None:
        while True:
            self.values["unconfirmed_regions"].append(await self.count_unconfirmed_regions())
            await asyncio.sleep(2)

    async def serve_tak(self, reader: asyncio.StreamReader, _: asyncio.StreamWriter) -> None:
        last_time = time.time()
        with suppress(asyncio.CancelledError, ConnectionError):
            while await reader.read(2**20):
                self.values["tak_silence"].append(1000 * (time.time() - last_time))
                last_time = time.time()


async def serve_webhook(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with suppress(asyncio.CancelledError, asyncio.IncompleteReadError, ConnectionError):
        while header := await reader.readuntil(b"\r\n\r\n"):
            await reader.readexactly(int(header.lower().split(b"content-length:")[1].split()[0]))
            writer.write(b"HTTP/1.1 204 No Content\r\n\r\n")


async def measure_phase(readers: Readers, process, cpu_share: float, duration_s: float) -> dict:
    for values in readers.values.values():
        values.clear()
    cpu_before_s, deadline = sum(process.cpu_times()[:2]), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        await asyncio.sleep(cpu_share * THROTTLE_PERIOD_S)
        if cpu_share < 1:
            process.suspend()
            await asyncio.sleep((1 - cpu_share) * THROTTLE_PERIOD_S)
            process.resume()
    result = {"desk_cores": round((sum(process.cpu_times()[:2]) - cpu_before_s) / duration_s, 3)}
    for name, values in readers.values.items():
        if values:
            summary = summarize_values(values)
            keys = ["max"] if name.endswith("silence") else ["count", "p50", "p99", "max"]
            result[name] = {key: math.ceil(summary[key]) for key in keys}
    return result


async def measure_desk(
    readers: Readers,
    process,
    is_busy,
    ports: tuple[int, int],
    screen_counts: tuple[int, int],
    cpu_shares: list[float],
    duration_s: int,
) -> None:
    async with (
        await asyncio.start_server(readers.serve_tak, LOOPBACK, ports[0]),
        await asyncio.start_server(serve_webhook, LOOPBACK, ports[1]),
    ):
        deadline = time.monotonic() + 60
        while await readers.count_unconfirmed_regions() and time.monotonic() < deadline:
            pass
        is_busy.set()
        clients = [readers.follow_stream, readers.monitor_statuses]
        clients += [readers.screens.run_console] * screen_counts[0]
        clients += [readers.screens.run_phone] * screen_counts[1]
        tasks = [asyncio.create_task(run_client()) for run_client in clients]
        await asyncio.sleep(WARM_UP_S)
        for cpu_share in cpu_shares:
            result = await measure_phase(readers, process, cpu_share, duration_s)
            print(json.dumps({"cpu_share": cpu_share} | result), flush=True)
        for task in filter(asyncio.Task.done, tasks):
            raise RuntimeError("a reader ended") from task.exception()


def main(
    detector_count: Annotated[int, typer.Option("--detectors", min=1000)] = 50_000,
    incident_count: Annotated[int, typer.Option("--incidents", help="Open at the start.")] = 750,
    known_count: Annotated[int, typer.Option("--known-sources")] = 0,
    console_count: Annotated[int, typer.Option("--consoles")] = 20,
    phone_count: Annotated[int, typer.Option("--phones")] = 200,
    desk_count: Annotated[int, typer.Option("--desks", min=1, max=2)] = 2,
    decisions_per_s: float = 20,
    has_receivers: Annotated[bool, typer.Option("--receivers/--no-receivers")] = True,
    cpu_share: float = 1,
    duration_s: int = 30,
    seed: int = 1,
) -> None:
    random.seed(seed)
    allocator, context = PortAllocator(), multiprocessing.get_context("fork")
    tak_port, webhook_port, *http_ports = (
        allocator.allocate_port(socket.SOCK_STREAM) for _ in range(2 + desk_count)
    )
    receivers = DeskConfig(
        tak_url=f"tcp://{LOOPBACK}:{tak_port}", webhook_url=f"http://{LOOPBACK}:{webhook_port}"
    )
    node_plan, _, *desk_plans = plan_deployment(
        generate_site("grid", detector_count, seed),
        Config(desk=receivers if has_receivers else DeskConfig()),
        node_count=1,
        detector_host_count=1,
        desk_count=desk_count,
        assign_endpoint=lambda name, role: (LOOPBACK, allocator.allocate_port(socket.SOCK_DGRAM)),
        nonce_source=os.urandom,
    ).processes
    traffic = Traffic(desk_plans[0].desk.layouts, decisions_per_s, known_count)
    traffic.add_history(incident_count, decisions_per_s)
    is_busy, publish_times = context.Event(), context.RawArray("d", RING_SIZE * len(traffic.logs))
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        directory, processes = Path(name), []
        secret = derive_signing_secret(load_credentials(directory), desk_plans[0].desk)
        decisions = generate_decisions(traffic, decisions_per_s, is_busy, publish_times)
        regions = context.Process(target=serve_regions, args=(node_plan, traffic.logs, decisions))
        regions.start()
        stack.callback(regions.kill)
        for plan, port in zip(desk_plans, http_ports, strict=True):
            plan = msgspec.structs.replace(plan, desk=msgspec.structs.replace(plan.desk, crs=CRS))
            write_record(get_plan_path(directory, plan.name), plan)
            (data_directory := directory / f"data-{plan.name}").mkdir()
            asyncio.run(write_logs(plan, data_directory, traffic))
            command = [*GAMMAMESH_COMMAND, "desk", "--plan", directory, "--name", plan.name]
            command += ["--data", data_directory, "--credentials", directory, "--port", str(port)]
            command += [f"--peer=http://{LOOPBACK}:{item}" for item in http_ports if item != port]
            processes.append(stack.enter_context(psutil.Popen(command)))
            stack.callback(processes[-1].kill)
        contact_path = directory / f"data-{desk_plans[0].name}" / CONTACT_FILE_NAME
        wait_until(contact_path.exists, 120)
        signer = LinkSigner(secret, node_plan.deployment_id)
        readers = Readers(read_json(contact_path, DeskContact), signer, publish_times)
        ports, screen_counts = (tak_port, webhook_port), (console_count, phone_count)
        cpu_shares = [1, cpu_share, 1, 1] if cpu_share < 1 else [1]
        uvloop.run(
            measure_desk(
                readers, processes[0], is_busy, ports, screen_counts, cpu_shares, duration_s
            )
        )


if __name__ == "__main__":
    typer.run(main)
