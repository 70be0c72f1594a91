"""The main job on separate machines, with each region's replicas on different ones.

Run both steps on every machine, with the same options except `--host`:

    python -m benchmarks.multi_machine prepare DIR --host a --seed 7 \
        --node-hosts a,b,c --detector-hosts d --desk-hosts d
    python -m benchmarks.multi_machine run DIR --start-unix-s 1800000000

Every machine derives the same plan, keys included, from the seed, so this is for trusted test
networks only. `prepare` writes DIR/processes.json with this machine's commands. `run` prints this
machine's figures, and on the first desk's machine the delays and the check of every decision.
"""

import itertools
import json
import os
import random
import threading
from contextlib import ExitStack
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np
import typer

from benchmarks.capture import capture_ports, summarize_capture
from benchmarks.measurement import list_log_exceptions, measure_cpu, measure_memory, subtract_cpu
from benchmarks.workload import WARM_UP_S, build_scenario, score_decisions, summarize_ages
from gammamesh.desk.client import DeskClient
from gammamesh.desk.credentials import CONTACT_FILE_NAME
from gammamesh.importers.config_file import read_config
from gammamesh.importers.site_file import read_site, write_site
from gammamesh.planning.deployment.plan_files import get_plan_path, write_record
from gammamesh.planning.deployment.planner import plan_deployment
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.files import write_json
from gammamesh.runtime.preparation import SiteInputs, calibrate_cluster
from gammamesh.simulator.control import ControlDirectory
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World
from gammamesh.simulator.processes import ProcessGroup, ProcessRecord, build_process_record

DRAIN_S = 15

application = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


@application.command("prepare")
def prepare_machine(
    directory: Path,
    host: Annotated[str, typer.Option(help="This machine.")],
    seed: Annotated[int, typer.Option()],
    node_hosts: Annotated[str, typer.Option(help="Comma-separated, at least three.")],
    detector_hosts: Annotated[str, typer.Option()],
    desk_hosts: Annotated[str, typer.Option()],
    detectors: int = 20_000,
    sources: int = 50,
    duration_s: int = 300,
    calibration_s: int = 1800,
    nodes_per_host: int = 1,
    detector_processes_per_host: int = 1,
    first_port: int = 9000,
    config: Path | None = None,
    record_history: bool = False,
) -> None:
    directory = directory.resolve()
    directory.mkdir(parents=True, exist_ok=True)
    end_s = calibration_s + duration_s
    base = Scenario(
        seed=seed, detector_count=detectors, calibration_s=calibration_s, duration_s=end_s
    )
    scenario = build_scenario(base, sources, 3.5, has_storm=False)
    site = generate_site(base.layout, detectors, seed)
    write_site(directory / "site.csv", site)
    write_json(directory / "truth.json", scenario)
    host_lists = {"node": node_hosts, "detectors": detector_hosts, "desk": desk_hosts}
    hosts = {role: host_list.split(",") for role, host_list in host_lists.items()}
    ports = itertools.count(first_port)

    def assign_endpoint(name: str, role: str) -> tuple[str, int]:
        return hosts[role][int(name.split("-")[1]) % len(hosts[role])], next(ports)

    inputs = SiteInputs(
        site=site,
        config=read_config(config),
        first_s=0,
        start_s=calibration_s,
        read_calibration_counts=lambda rows: World(site, base, rows).draw_counts(0, calibration_s),
    )
    deployment = plan_deployment(
        site,
        inputs.config,
        node_count=nodes_per_host * len(hosts["node"]),
        detector_host_count=detector_processes_per_host * len(hosts["detectors"]),
        assign_endpoint=assign_endpoint,
        nonce_source=random.Random(seed).randbytes,
    )
    plans = [plan for plan in deployment.processes if plan.host == host]
    layouts = {replica.layout.region: replica.layout for plan in plans for replica in plan.replicas}
    calibrate_cluster(directory / "plan", inputs, tuple(layouts.values()))
    detector_arguments = ["--site", directory / "site.csv", "--scenario", directory / "truth.json"]
    detector_arguments += ["--end-s", end_s, *["--record-history"] * record_history]
    records = [build_process_record(plan, directory) for plan in plans]
    for plan, record in zip(plans, records, strict=True):
        write_record(get_plan_path(directory / "plan", plan.name), plan)
        arguments = {"detectors": detector_arguments, "desk": ["--port", plan.udp_port]}
        record.command += map(str, arguments.get(plan.role, []))
    write_json(directory / "processes.json", records)
    os.sync()


def follow_desk(record: ProcessRecord, decisions: list[dict]) -> DeskClient:
    """Append the desk's decisions to `decisions` in the background."""
    contact = json.loads((Path(record.data_directory) / CONTACT_FILE_NAME).read_text())
    client = DeskClient(contact["url"], contact["viewer_token"])
    threading.Thread(target=decisions.extend, args=[client.follow_decisions()], daemon=True).start()
    return client


def score_run(directory: Path, scenario: Scenario, decisions: list[dict]) -> dict:
    counts = np.zeros((scenario.duration_s, scenario.detector_count), np.int32)
    first_s, world = scenario.calibration_s, World(read_site(directory / "site.csv"), scenario)
    counts[first_s:] = world.draw_counts(first_s, scenario.duration_s - first_s)
    return score_decisions(decisions, scenario, counts)


@application.command("run")
def run_machine(
    directory: Path,
    start_unix_s: Annotated[float, typer.Option(help="When the site clock starts, everywhere.")],
    speed: float = 1.0,
    capture_s: Annotated[int, typer.Option(help="Capture this machine's links for so long.")] = 0,
) -> None:
    scenario = msgspec.json.decode((directory / "truth.json").read_bytes(), type=Scenario)
    records = msgspec.json.decode(
        (directory / "processes.json").read_bytes(), type=list[ProcessRecord]
    )
    control, group = ControlDirectory(directory / "control"), ProcessGroup(directory / "logs")
    clock = SiteClock(speed, scenario.calibration_s, start_unix_s)
    first_s, end_s = scenario.calibration_s + WARM_UP_S, scenario.duration_s
    capture_path, decisions, result = directory / "machine.pcap", [], {}
    with control.acquire_lock(), ExitStack() as stack:
        stack.callback(group.stop_processes)
        control.reset()
        group.start_processes(records)
        write_json(directory / "processes.json", records)
        clock.sleep_until(scenario.calibration_s)
        control.write_clock(clock)
        os.sync()
        clock.sleep_until(first_s)
        desks = [follow_desk(record, decisions) for record in records if record.name == "desk-0"]
        first_cpu = measure_cpu(records)
        if capture_s:
            clock.sleep_until(end_s - capture_s)
            with capture_ports([record.udp_port for record in records], capture_path):
                clock.sleep_until(end_s)
        clock.sleep_until(end_s)
        cpu_s = subtract_cpu(measure_cpu(records), first_cpu)
        result["cores"] = {role: round(cpu_s[role] / (end_s - first_s), 3) for role in cpu_s}
        for desk in desks:
            result["last_evidence_age_s"] = summarize_ages(desk.get_json("/api/regions"))
        result["memory_mb"] = measure_memory(records)
        clock.sleep_until(end_s + DRAIN_S)
    result["replica_count"] = sum(len(r.regions) for r in records if r.role == "node")
    if capture_s:
        result["capture"] = summarize_capture(capture_path, speed)
    if desks:
        result |= score_run(directory, scenario, decisions)
    print(json.dumps({**result, "exceptions": list_log_exceptions(directory / "logs")}))


if __name__ == "__main__":
    application()
