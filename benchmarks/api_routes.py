"""Times every GET route of a desk that holds a month of incidents, and the operator's actions.

    python -m benchmarks.api_routes [INCIDENT_COUNT [DETECTOR_COUNT [SEED]]]

The desk is real, and shares this process with the client. Its regions are scripted, so the routes
that wait for the radio do not wait here. Each row has the first request, the median of the later
ones, the longest stall of the desk's event loop, the status and the size. The slowest row is last.
"""

import asyncio
import gc
import random
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import httpx

from benchmarks.period_report import HOUR_COUNT, add_incidents, generate_segments
from gammamesh.desk.types.watch_log import HOUR_S
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.udp import GC_THRESHOLDS
from tests.desk.scripted_desk import ScriptedDesk, build_plan

REQUEST_COUNT = 4
PROBE_INTERVAL_S = 0.005
STREAMING_PATH = "/api/events"
QUERY_PATHS = (
    "/api/incidents?all=true",
    "/api/incidents.csv?all=true",
    "/api/incidents.geojson?all=true",
    "/api/regions/0/readings?first_s=0&last_s=60",
)


async def record_stalls(stalls_ms: list[float]) -> None:
    """An alarm that arrives during a stall waits for its end."""
    while True:
        expected_at = time.perf_counter() + PROBE_INTERVAL_S
        await asyncio.sleep(PROBE_INTERVAL_S)
        stalls_ms.append(1000 * (time.perf_counter() - expected_at))


def time_requests(
    desk: ScriptedDesk, name: str, send: Callable[[], httpx.Response]
) -> tuple[float, str]:
    times_ms, stalls_ms = [], [0.0]
    probe = asyncio.run_coroutine_threadsafe(record_stalls(stalls_ms), desk._loop)
    for _ in range(REQUEST_COUNT):
        started_at = time.perf_counter()
        response = send()
        times_ms.append(1000 * (time.perf_counter() - started_at))
    probe.cancel()
    figures = f"{times_ms[0]:8.1f} {statistics.median(times_ms[1:]):8.1f} {max(stalls_ms):8.1f} ms"
    return max(times_ms), f"{figures} {response.status_code} {len(response.content):>11,} B {name}"


def list_paths(desk: ScriptedDesk, incident_id: str) -> list[str]:
    """Return the GET routes whose parameters a month of incidents supplies."""
    values = {"region": 0, "sequence": 2, "incident_id": incident_id}
    return [
        path.format_map(values)
        for path, methods in desk.get_json("/openapi.json")["paths"].items()
        if "get" in methods
        and path != STREAMING_PATH
        and values.keys() >= set(re.findall(r"{(\w+)}", path))
    ]


def time_routes(desk: ScriptedDesk) -> list[tuple[float, str]]:
    incident_id = next(iter(desk.desk.incidents.entries))
    detector = desk.plan.layouts[0].detectors[0]
    limits = {"name": "Gauge", "x_m": detector.x_m, "y_m": detector.y_m, "radius_m": 30}
    limits |= {"max_strength_cps": 50, "expires_at": time.time() + HOUR_S}
    actions = {
        f"/api/incidents/{incident_id}/notes": {"operator": "A", "text": "Seen"},
        "/api/handover": {"operator": "A", "text": "Quiet"},
        "/api/known-sources/preview": {"limits": limits},
        "/api/known-sources": {"operator": "A", "limits": limits},
    }
    rows = [
        time_requests(desk, path, partial(desk.http.get, path))
        for path in (*list_paths(desk, incident_id), *QUERY_PATHS)
    ]
    for path, body in actions.items():
        rows.append(time_requests(desk, f"POST {path}", partial(desk.http.post, path, json=body)))
    return rows


def run_benchmark(incident_count=15_000, detector_count=50_000, seed=1) -> None:
    start_s = (int(time.time()) // HOUR_S - HOUR_COUNT - 24) * HOUR_S
    with tempfile.TemporaryDirectory() as name:
        plan = build_plan(detector_count)
        desk = ScriptedDesk(Path(name), plan, clock=SiteClock()).start()
        try:
            add_incidents(desk, incident_count, start_s, random.Random(seed))
            segments = generate_segments(len(plan.layouts), start_s, seed)
            write = desk.desk.store.write_watch_segments(segments)
            asyncio.run_coroutine_threadsafe(write, desk._loop).result()
            gc.set_threshold(*GC_THRESHOLDS)
            print(*(row for _, row in sorted(time_routes(desk))), sep="\n")
        finally:
            desk.stop()


if __name__ == "__main__":
    run_benchmark(*map(int, sys.argv[1:]))
