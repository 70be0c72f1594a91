"""A real desk process under load: start-up, CPU, reader latency, history and the console.

    python benchmarks/desk_load.py --detectors 50000 --days 30 --incidents 499

Prints one JSON object. Times are in milliseconds unless their name says otherwise.
"""

import asyncio
import json
import multiprocessing
import os
import random
import shutil
import socket
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import httpx
import psutil
import typer
import uvloop

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.desk_readers import follow_stream, format_request, measure_screens
from benchmarks.desk_workload import UPDATES_PER_S, run_regions, write_history
from benchmarks.workload import summarize_values
from gammamesh.desk.credentials import (
    CONTACT_FILE_NAME,
    DeskContact,
    derive_signing_secret,
    load_credentials,
    read_json,
)
from gammamesh.desk.patrol_links import LinkSigner
from gammamesh.model.config import Config
from gammamesh.model.plan import ProcessPlan
from gammamesh.planning.deployment.plan_files import get_plan_path, write_record
from gammamesh.planning.deployment.planner import plan_deployment
from gammamesh.runtime.resources import LOOPBACK, PortAllocator
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.desk.chromium import launch_chromium, open_console
from tests.desk.scripted_desk import wait_until

STREAM_COUNT = 100
SCREEN_COUNTS = (20, 200)
"""Consoles and phones."""
REPEAT_COUNT = 5
QUERIES = (
    "/api/regions",
    "/api/overview",
    "/api/health",
    "/metrics",
    "/api/regions/1/decisions",
    "/api/regions/0/decisions?after=1000&limit=100",
    "/api/regions/0/decisions",
    "/api/incidents?all=true",
    "/api/incidents.csv?all=true",
    "/api/incidents/0-1/history",
)
PAN_SCRIPT = """
async () => {
  const canvas = document.querySelector("canvas"), durations = [];
  let previous = await new Promise(requestAnimationFrame);
  for (let step = 0; step < 120; step++) {
    const key = step % 2 ? "ArrowLeft" : "ArrowRight";
    canvas.dispatchEvent(new KeyboardEvent("keydown", { key }));
    const time = await new Promise(requestAnimationFrame);
    durations.push(time - previous);
    previous = time;
  }
  return durations;
}
"""
PAINT_SCRIPT = """
async (durationMs) => {
  const { changes, state, sleep } = await import("/state.js");
  const delaysMs = [];
  let seenAt = Date.now() / 1000;
  changes.addEventListener("change", () => {
    const times = state.incidents.map((item) => item.updated_at).filter((time) => time > seenAt);
    seenAt = Math.max(seenAt, ...times);
    const recordDelays = () => delaysMs.push(...times.map((time) => Date.now() - 1000 * time));
    requestAnimationFrame(() => setTimeout(recordDelays));
  });
  await sleep(durationMs);
  return delaysMs;
}
"""


async def measure_streams(process, contact, stream_count, duration_s, background_path=None):
    delays_ms = []
    tasks = [asyncio.create_task(follow_stream(contact, delays_ms)) for _ in range(stream_count)]
    cpu_before_s = sum(process.cpu_times()[:2])
    deadline = time.monotonic() + duration_s
    while background_path and time.monotonic() < deadline:
        await asyncio.to_thread(time_query, contact, background_path)
    await asyncio.sleep(deadline - time.monotonic())
    elapsed_s = time.monotonic() - deadline + duration_s
    for task in filter(asyncio.Task.done, tasks):
        raise RuntimeError("a reader ended") from task.exception()
    cores = round((sum(process.cpu_times()[:2]) - cpu_before_s) / elapsed_s, 3)
    return {"desk_cores": cores, "delay": summarize_values(delays_ms)}


def time_query(contact: DeskContact, path: str) -> tuple[float, int]:
    """Return the milliseconds until the last byte, and the size of the response."""
    with socket.create_connection((LOOPBACK, httpx.URL(contact.url).port)) as connection:
        started = time.perf_counter()
        connection.sendall(format_request(contact.viewer_token, path))
        first_chunk = connection.recv(2**20)
        assert b" 200 " in first_chunk[:16], (path, first_chunk[:300])
        size = len(first_chunk) + sum(map(len, iter(lambda: connection.recv(2**20), b"")))
    return round(1000 * (time.perf_counter() - started), 1), size


def measure_console(contact: DeskContact) -> dict:
    """Each load has an empty cache, and lasts until the map is drawn with live statuses."""
    loads_ms, frames_ms = [], []
    with launch_chromium() as browser:
        for _ in range(REPEAT_COUNT):
            page = browser.new_page(viewport={"width": 1920, "height": 1080})
            started = time.perf_counter()
            open_console(page, contact.url, contact.viewer_token)
            loads_ms.append(round(1000 * (time.perf_counter() - started)))
            frames_ms += page.evaluate(PAN_SCRIPT)
            page.context.close()
    return {"loads": loads_ms, "pan_frame": summarize_values(frames_ms)}


def measure_busy_screens(
    process, contact: DeskContact, signer: LinkSigner, duration_s: int
) -> dict:
    """`painted` is the delay until the next frame of one further console, in Chromium."""
    with ExitStack() as stack:
        pool = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
        pool.submit(summarize_values, []).result()  # Its imports precede the measurement.
        page, result = None, {}
        if shutil.which("chromium"):
            browser = stack.enter_context(launch_chromium())
            page = browser.new_page(viewport={"width": 1920, "height": 1080})
            open_console(page, contact.url, contact.viewer_token)
        cpu_before_s = sum(process.cpu_times()[:2])
        delays = pool.submit(measure_screens, contact, signer, SCREEN_COUNTS, duration_s)
        if page is not None:
            result["painted"] = summarize_values(page.evaluate(PAINT_SCRIPT, 1000 * duration_s))
        result |= delays.result()
        result["desk_cores"] = round((sum(process.cpu_times()[:2]) - cpu_before_s) / duration_s, 3)
    return result


def measure_desk(
    plan: ProcessPlan, directory: Path, is_busy, incident_count: int, duration_s: int
) -> dict:
    command = [*GAMMAMESH_COMMAND, "desk", "--plan", directory, "--name", plan.name]
    command += ["--data", directory, "--port", "0"]
    contact_path = directory / CONTACT_FILE_NAME
    started = time.perf_counter()
    with psutil.Popen(command) as process, ExitStack() as stack:
        stack.callback(process.terminate)
        wait_until(contact_path.exists)
        contact = read_json(contact_path, DeskContact)
        time_query(contact, "/api/regions")
        result = {"start_s": round(time.perf_counter() - started, 2)}
        headers = {"Authorization": f"Bearer {contact.viewer_token}"}
        client = stack.enter_context(
            httpx.Client(base_url=contact.url, headers=headers, trust_env=False)
        )
        wait_until(lambda: b"undecided" not in client.get("/api/regions").content, 300)
        result["all_confirmed_s"] = round(time.perf_counter() - started, 2)
        result["event_id_size"] = len(client.get("/api/regions").headers["X-Cursor"])
        time.sleep(10)
        result["idle"] = uvloop.run(measure_streams(process, contact, 0, duration_s))["desk_cores"]
        result["idle_memory_mb"] = round(process.memory_info().rss / 1e6)
        for path in QUERIES:
            times_ms, sizes = zip(
                *(time_query(contact, path) for _ in range(REPEAT_COUNT)), strict=True
            )
            result[path] = {"times": times_ms, "size": sizes[0]}
        if shutil.which("chromium"):
            result["quiet_console"] = measure_console(contact)
        is_busy.set()
        time.sleep(incident_count / UPDATES_PER_S)
        for name, path in (
            ("streams", None),
            ("streams_during_export", "/api/regions/0/decisions"),
        ):
            arguments = (STREAM_COUNT, duration_s, path)
            result[name] = uvloop.run(measure_streams(process, contact, *arguments))
        secret = derive_signing_secret(load_credentials(directory), plan.desk)
        signer = LinkSigner(secret, plan.deployment_id)
        result["screens"] = measure_busy_screens(process, contact, signer, duration_s)
        if shutil.which("chromium"):
            result["busy_console"] = measure_console(contact)
        result["final_memory_mb"] = round(process.memory_info().rss / 1e6)
        result["final_undecided_count"] = client.get("/api/regions").content.count(b"undecided")
    return result


def main(
    detector_count: Annotated[int, typer.Option("--detectors", min=400)] = 20_000,
    day_count: Annotated[int, typer.Option("--days", min=1)] = 30,
    incident_count: Annotated[int, typer.Option("--incidents", help="At most one a region.")] = 50,
    duration_s: int = 20,
) -> None:
    ports = PortAllocator()
    deployment = plan_deployment(
        generate_site("grid", detector_count, random.randrange(10**9)),
        Config(),
        node_count=1,
        detector_host_count=1,
        desk_count=1,
        assign_endpoint=lambda name, role: (LOOPBACK, ports.allocate_port(socket.SOCK_DGRAM)),
        nonce_source=os.urandom,
    )
    node_plan, _, desk_plan = deployment.processes
    with tempfile.TemporaryDirectory() as name, ExitStack() as stack:
        directory = Path(name)
        write_record(get_plan_path(directory, desk_plan.name), desk_plan)
        sequences = asyncio.run(write_history(desk_plan, directory, day_count))
        context = multiprocessing.get_context("fork")
        is_busy = context.Event()
        arguments = (node_plan, sequences, is_busy, incident_count)
        regions = context.Process(target=run_regions, args=arguments)
        regions.start()
        stack.callback(regions.terminate)
        result = {"regions": len(sequences), "stored_decisions": sum(sequences)}
        result["store_mb"] = round(
            sum(path.stat().st_size for path in directory.glob("*.sqlite")) / 1e6
        )
        result |= measure_desk(desk_plan, directory, is_busy, incident_count, duration_s)
    print(json.dumps(result | {"load_average": os.getloadavg()[0]}))


if __name__ == "__main__":
    typer.run(main)
