"""The main job on a live cluster: time to alarm at the desk, CPU, radio bytes and memory.

    python benchmarks/main_job.py --detectors 20000 --sources 50

It generates a site on a fresh seed, runs `gammamesh up`, checks every decision against the truth,
and prints one JSON object. The exit status is 1 if an answer was wrong or a link over budget.
"""

import json
import random
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated, Literal

import msgspec
import numpy as np
import typer

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.capture import capture_ports, summarize_capture
from benchmarks.measurement import (
    list_events,
    list_log_exceptions,
    measure_cpu,
    measure_memory,
    subtract_cpu,
    sum_sent_bytes,
    summarize_turns,
)
from benchmarks.workload import WARM_UP_S, build_load, score_decisions, summarize_ages
from gammamesh.desk.client import DeskClient
from gammamesh.evaluation.traffic import Traffic
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.launched import LaunchedCluster
from gammamesh.simulator.processes import GAMMAMESH_COMMAND

ROLES = ("node", "detectors", "desk")
END_MARGIN_S = 5


def read_statuses(cluster: LaunchedCluster) -> list[dict]:
    return DeskClient(cluster.description.desk_url, cluster.description.token).get_json(
        "/api/regions"
    )


def kill_leaders(cluster: LaunchedCluster, scenario: Scenario) -> int:
    """Kill a region's leader when its first source appears, but never two nodes of a region."""
    degraded_regions, killed_count = set(), 0
    for source in sorted(scenario.sources, key=lambda source: source.start_s):
        cluster.sleep_until(source.start_s)
        for status in read_statuses(cluster):
            west, south, east, north = status["bounds_m"]
            if west <= source.x_m < east and south <= source.y_m < north and status["leader"]:
                regions = cluster.processes[status["leader"]].regions
                if degraded_regions.isdisjoint(regions):
                    degraded_regions.update(regions)
                    cluster.kill_process(status["leader"])
                    killed_count += 1
    return killed_count


def observe_cluster(
    cluster: LaunchedCluster, scenario: Scenario, counts: np.ndarray, *, kills_leaders: bool
) -> dict:
    """Measure the steady state: from the end of the warm-up until just before the counts end."""
    first_s, end_s = scenario.calibration_s + WARM_UP_S, scenario.duration_s - END_MARGIN_S
    records = cluster.processes.values()
    cluster.sleep_until(first_s)
    first_statuses = read_statuses(cluster)
    first_s, first_cpu = round(cluster.clock.read_site_time()), measure_cpu(records)
    killed_count = kill_leaders(cluster, scenario) if kills_leaders else 0
    cluster.sleep_until(end_s)
    last_cpu = measure_cpu(records)
    last_statuses = read_statuses(cluster)
    cpu_s = subtract_cpu(last_cpu, first_cpu)
    roles = [record.role for record in records]
    return {
        "region_count": len(last_statuses),
        "process_count": {role: roles.count(role) for role in ROLES},
        "killed_node_count": killed_count,
        "readings_per_node_cpu_s": round(int((counts[first_s:end_s] >= 0).sum()) / cpu_s["node"]),
        "cores": {role: round(cpu_s[role] / (end_s - first_s), 3) for role in ROLES},
        "first_evidence_age_s": summarize_ages(first_statuses),
        "last_evidence_age_s": summarize_ages(last_statuses),
        "memory_mb": measure_memory(records),
    }


def run_cluster(
    directory: Path,
    scenario: Scenario,
    traffic: Traffic,
    up_arguments: list,
    *,
    captures: bool,
    kills_leaders: bool,
) -> dict:
    scenario_path, capture_path = directory / "scenario.json", directory / "cluster.pcap"
    scenario_path.write_bytes(msgspec.json.encode(traffic.extend_scenario(scenario)))
    subprocess.run([*GAMMAMESH_COMMAND, "generate", scenario_path, directory], check=True)
    counts = np.load(directory / "counts.npy", mmap_mode="r")
    arguments = ["--site", directory / "site.csv", "--counts", directory / "counts.npy"]
    arguments += ["--calibration-s", scenario.calibration_s, *up_arguments]
    started_at = time.monotonic()
    with LaunchedCluster(directory / "cluster", arguments) as cluster:
        result = {"start_up_s": round(time.monotonic() - started_at, 1)}
        cluster.sleep_until(scenario.calibration_s + WARM_UP_S - 1)
        with ExitStack() as stack:
            if captures:
                ports = [record.udp_port for record in cluster.processes.values()]
                stack.enter_context(capture_ports(ports, capture_path))
            result |= observe_cluster(cluster, scenario, counts, kills_leaders=kills_leaders)
        status = cluster.wait_until_finished()
    (directory / "decisions.jsonl").write_bytes(
        msgspec.json.Encoder().encode_lines(cluster.decisions)
    )
    reading_count = int((counts[scenario.calibration_s :] >= 0).sum())
    sent_bytes = sum_sent_bytes(cluster.directory / "logs")
    result["radio_bytes_per_reading"] = round(sent_bytes / reading_count, 1)
    node_logs = list((cluster.directory / "logs").glob("node-*.log"))
    warmed_at = cluster.clock.convert_site_time(scenario.calibration_s + WARM_UP_S)
    elections = list_events(node_logs, "leader_elected")
    result["election_count"] = sum(event["unix_time_s"] > warmed_at for event in elections)
    result["turn_ms"] = summarize_turns(node_logs)
    if captures:
        result["capture"] = summarize_capture(capture_path, cluster.clock.speed)
    result |= score_decisions(cluster.decisions, scenario, counts, traffic)
    if status:
        result["errors"].append(f"`up` ended with status {status}")
    if captures and not result["capture"]["is_within_budget"]:
        result["errors"].append("a transmitter exceeded its budget")
    result["errors"] += list_log_exceptions(cluster.directory / "logs")
    return result


def run_benchmark(
    detectors: int = 20_000,
    sources: int = 50,
    strength_cps: float = 3.5,
    duration_s: Annotated[int, typer.Option(min=2 * WARM_UP_S)] = 300,
    calibration_s: int = 1800,
    layout: Literal["grid", "harbor"] = "grid",
    seed: Annotated[int | None, typer.Option(help="Default: a fresh seed.")] = None,
    nodes: int | None = None,
    speed: float = 1.0,
    config: Path | None = None,
    storm: Annotated[bool, typer.Option(help="A +60% front crosses the site.")] = False,
    working_port: Annotated[
        bool, typer.Option(help="Add cargo, patients, stacks, hotspots and gaps.")
    ] = False,
    capture: Annotated[bool, typer.Option(help="Measure every link with tcpdump.")] = False,
    kill: Annotated[bool, typer.Option(help="Kill leaders as sources appear.")] = False,
    keep: Annotated[Path | None, typer.Option(help="A new directory to keep the run in.")] = None,
) -> None:
    seed = random.randrange(10**9) if seed is None else seed
    base = Scenario(
        seed=seed,
        layout=layout,
        detector_count=detectors,
        calibration_s=calibration_s,
        duration_s=calibration_s + duration_s,
    )
    load = build_load(base, sources, strength_cps, has_storm=storm, is_working_port=working_port)
    options = {"--speed": speed, "--nodes": nodes, "--config": config}
    up_arguments = [item for pair in options.items() if pair[1] is not None for item in pair]
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = keep or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        result = run_cluster(
            directory,
            load.scenario,
            load.traffic,
            up_arguments,
            captures=capture,
            kills_leaders=kill,
        )
    print(json.dumps({"seed": seed, "detector_count": detectors, **result}))
    raise typer.Exit(1 if result["errors"] else 0)


if __name__ == "__main__":
    typer.run(run_benchmark)
