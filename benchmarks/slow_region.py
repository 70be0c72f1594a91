"""A busy region on slow nodes, through a power cut: recovery, alarm delay, CPU and memory.

    python benchmarks/slow_region.py --core-share 0.08 --cut-s 600

The middle one of nine regions has a hotspot, six more sources and rain. Its three nodes each get
a share of one core. After the cut, three more sources arrive. The result is one JSON object,
in which times are seconds since the restart, and null means never.
"""

import json
import math
import random
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

sys.path.insert(0, str(Path(__file__).parents[1]))

from benchmarks.main_job import read_statuses
from benchmarks.measurement import (
    list_events,
    list_log_exceptions,
    measure_cpu,
    measure_memory,
    summarize_turns,
)
from gammamesh.planning.deployment.plan_files import read_process_plan
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario, Shower, SourceTruth
from gammamesh.simulator.launched import LaunchedCluster
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from gammamesh.simulator.throttle import limit_cpu

DETECTOR_COUNT, REPLICA_TOTAL = 900, 27
CALIBRATION_S = 1800
CUT_START_S = CALIBRATION_S + 150
STANDING_SOURCES = [
    (-110, -100, 2000),
    (-130, -130, 20),
    (-130, 0, 8),
    (-130, 130, 50),
    (0, -130, 10),
    (0, 0, 30),
    (0, 130, 6),
]
"""(east_m, north_m, strength_cps) from the center of the site."""
PROBE_OFFSETS_M = [(140, 130), (140, -130), (140, 0)]
PROBE_CPS, PROBE_INTERVAL_S = 20.0, 47
FRESH_AGE_S = 10
MATCH_RADIUS_M = 50


def build_scenario(seed: int, restart_s: int, end_s: int) -> tuple[Scenario, np.ndarray]:
    """Return the scenario, whose last sources are the probes, and the center of its site."""
    site = generate_site("grid", DETECTOR_COUNT, seed)
    points = np.column_stack([site.x_m, site.y_m])
    center = points.mean(axis=0)

    def create_source(offset_m: tuple, strength_cps: float, start_s: int) -> SourceTruth:
        x_m, y_m = points[np.hypot(*(points - center - offset_m).T).argmin()].tolist()
        return SourceTruth(x_m=x_m + 10, y_m=y_m + 8, strength_cps=strength_cps, start_s=start_s)

    sources = [
        create_source(item[:2], item[2], CALIBRATION_S + 30 + 5 * index)
        for index, item in enumerate(STANDING_SOURCES)
    ] + [
        create_source(offset_m, PROBE_CPS, restart_s + 100 + PROBE_INTERVAL_S * index)
        for index, offset_m in enumerate(PROBE_OFFSETS_M)
    ]
    rain = Shower(
        x_m=0,
        y_m=float(center[1]),
        start_s=CALIBRATION_S + 20,
        kind="front",
        speed_m_s=20.0,
        width_m=1e6,
        peak_fraction=0.6,
    )
    scenario = Scenario(
        seed=seed,
        detector_count=DETECTOR_COUNT,
        calibration_s=CALIBRATION_S,
        duration_s=end_s + 30,
        sources=tuple(sources),
        showers=(rain,),
    )
    return scenario, center


def find_status(statuses: list[dict], x_m: float, y_m: float) -> dict:
    def is_inside(west: float, south: float, east: float, north: float) -> bool:
        return west <= x_m < east and south <= y_m < north

    return next(status for status in statuses if is_inside(*status["bounds_m"]))


def observe_recovery(
    cluster: LaunchedCluster, region: int, probes: tuple, restart_s: int, end_s: int
) -> dict:
    ages_s, alarm_delays_s = {}, [None] * len(probes)
    for time_s in range(restart_s + 1, end_s):
        cluster.sleep_until(time_s)
        status = read_statuses(cluster)[region]
        ages_s[time_s - restart_s] = status["evidence_age_s"] if status["leader"] else math.inf
        own = [decision for decision in cluster.decisions if decision["region"] == region]
        for index, probe in enumerate(probes):
            points = [(item["x_m"], item["y_m"]) for d in own for item in d["sources"]]
            is_found = any(math.dist(p, (probe.x_m, probe.y_m)) < MATCH_RADIUS_M for p in points)
            if is_found and alarm_delays_s[index] is None:
                alarm_delays_s[index] = time_s - probe.start_s
    fresh_s = next((time_s for time_s, age_s in ages_s.items() if age_s < FRESH_AGE_S), None)
    later_ages_s = [age_s for time_s, age_s in ages_s.items() if time_s >= (fresh_s or 0)]
    return {
        "fresh_evidence_s": fresh_s,
        "fresh_fraction_after": round(np.mean(np.less(later_ages_s, FRESH_AGE_S)), 2),
        "alarm_delays_s": alarm_delays_s,
    }


def list_backlogs_s(decisions: list[dict], detector_count: int, restart_s: int) -> dict[int, int]:
    """Return the seconds of readings that the log lacked at each decision after the restart."""
    return {
        item["time_s"] - restart_s: round(
            item["time_s"] + 1 - CALIBRATION_S - item["reading_total"] / detector_count
        )
        for item in decisions
        if item["time_s"] > restart_s
    }


def run_cluster(
    directory: Path, seed: int, core_share: float, cut_s: int, after_s: int, speed: float
) -> dict:
    restart_s = CUT_START_S + cut_s
    scenario, (x_m, y_m) = build_scenario(seed, restart_s, restart_s + after_s)
    (directory / "scenario.json").write_bytes(msgspec.json.encode(scenario))
    command = [*GAMMAMESH_COMMAND, "generate", directory / "scenario.json", directory]
    subprocess.run(command, check=True, capture_output=True)
    arguments = ["--site", directory / "site.csv", "--counts", directory / "counts.npy"]
    arguments += ["--calibration-s", CALIBRATION_S, "--nodes", REPLICA_TOTAL, "--speed", speed]
    with LaunchedCluster(directory / "cluster", arguments) as cluster:
        region = find_status(read_statuses(cluster), x_m, y_m)["region"]
        nodes = [p for p in cluster.processes.values() if p.role == "node" and region in p.regions]
        with limit_cpu(nodes, core_share * speed):
            cluster.sleep_until(CUT_START_S)
            for node in nodes:
                cluster.kill_process(node.name)
            cluster.sleep_until(restart_s)
            for node in nodes:
                cluster.restart_process(node.name)
            probes = scenario.sources[len(STANDING_SOURCES) :]
            result = observe_recovery(cluster, region, probes, restart_s, restart_s + after_s)
        result["cpu_s"] = sorted(round(seconds, 1) for seconds in measure_cpu(nodes).values())
        result["memory_mb"] = measure_memory(nodes)["node"]
    layout = read_process_plan(cluster.directory / "plan", nodes[0].name).replicas[0].layout
    decisions = [decision for decision in cluster.decisions if decision["region"] == region]
    backlogs_s = list_backlogs_s(decisions, len(layout.list_owned_slots(region)), restart_s)
    logs = cluster.directory / "logs"
    elections = list_events([logs / f"{node.name}.log" for node in nodes], "leader_elected")
    restarted_at = cluster.clock.convert_site_time(restart_s)
    return result | {
        "backlog_end_s": next((t for t, s in backlogs_s.items() if s < FRESH_AGE_S), None),
        "last_backlog_s": [*backlogs_s.items()][-1:],
        "election_count": sum(event["unix_time_s"] > restarted_at for event in elections),
        "turn_ms": summarize_turns([logs / f"{node.name}.log" for node in nodes]),
        "errors": list_log_exceptions(logs),
    }


def run_benchmark(
    core_share: Annotated[float, typer.Option(min=0.01, max=1)] = 0.125,
    cut_s: int = 60,
    after_s: Annotated[int, typer.Option(help="How long to run after the restart.")] = 240,
    speed: Annotated[float, typer.Option(help="Multiplies site time, and the share.")] = 1.0,
    seed: Annotated[int | None, typer.Option(help="Default: a fresh seed.")] = None,
    keep: Annotated[Path | None, typer.Option(help="A new directory to keep the run in.")] = None,
) -> None:
    seed = random.randrange(10**9) if seed is None else seed
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = keep or Path(temporary_directory)
        directory.mkdir(parents=True, exist_ok=True)
        result = run_cluster(directory, seed, core_share, cut_s, after_s, speed)
    print(json.dumps({"seed": seed, "core_share": core_share, "cut_s": cut_s, **result}))
    raise typer.Exit(1 if result["errors"] else 0)


if __name__ == "__main__":
    typer.run(run_benchmark)
