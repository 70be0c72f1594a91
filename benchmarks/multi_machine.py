"""The main job on separate machines, with each region's replicas on different ones.

Run both steps on every machine, with the same options except `--host`:

    python -m benchmarks.multi_machine prepare DIR --host a --seed 7 \
        --node-hosts a,b,c --detector-hosts d --desk-hosts d
    python -m benchmarks.multi_machine run DIR --start-unix-s 1800000000

Every machine derives the same plan, keys included, from the seed, so this is for trusted test
networks only. One machine suffices if every host is 127.0.0.1. After a crash, `run` continues the
same run. It writes DIR/results. Merge those directories, and pass them to `benchmarks.time_table`.
"""

import itertools
import json
import lzma
import multiprocessing
import os
import random
import shutil
import threading
import time
import timeit
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Annotated

import msgspec
import psutil
import typer

from benchmarks.capture import capture_ports, summarize_capture
from benchmarks.desk_readers import measure_screens
from benchmarks.measurement import list_log_exceptions, measure_cpu, measure_memory, subtract_cpu
from benchmarks.traces import write_traces
from benchmarks.workload import WARM_UP_S, Load, build_load, summarize_ages
from gammamesh.desk.client import DeskClient, DeskError
from gammamesh.desk.credentials import (
    CONTACT_FILE_NAME,
    CREDENTIALS_FILE_NAME,
    DeskContact,
    derive_signing_secret,
    load_credentials,
)
from gammamesh.desk.patrol_links import LinkSigner
from gammamesh.importers.config_file import read_config
from gammamesh.importers.site_file import write_site
from gammamesh.planning.deployment.plan_files import get_plan_path, read_process_plan, write_record
from gammamesh.planning.deployment.planner import plan_deployment
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.files import write_json
from gammamesh.runtime.preparation import SiteInputs, calibrate_cluster
from gammamesh.simulator.control import ControlDirectory
from gammamesh.simulator.ground_truth.layouts import generate_site
from gammamesh.simulator.ground_truth.scenario import Scenario
from gammamesh.simulator.ground_truth.world import World
from gammamesh.simulator.processes import ProcessGroup, ProcessRecord, build_process_record
from gammamesh.simulator.throttle import limit_cpu

STATUS_INTERVAL_S = 10
MAX_CREDIT_S = 0.002
"""A slow node cannot save up CPU time, so its bursts at full speed are as short as possible."""

application = typer.Typer(add_completion=False, pretty_exceptions_enable=False)


def read_json(path: Path, document_type: type):
    return msgspec.json.decode(path.read_bytes(), type=document_type)


@application.command("prepare")
def prepare_machine(
    directory: Path,
    host: Annotated[str, typer.Option(help="This machine.")],
    seed: Annotated[int, typer.Option()],
    node_hosts: Annotated[str, typer.Option(help="Comma-separated.")],
    detector_hosts: Annotated[str, typer.Option()],
    desk_hosts: Annotated[str, typer.Option()],
    detectors: int = 20_000,
    sources: int = 50,
    duration_s: int = 300,
    calibration_s: int = 1800,
    storm: Annotated[bool, typer.Option(help="A +60% front crosses the site.")] = False,
    working_port: Annotated[bool, typer.Option(help="As in main_job.py.")] = False,
    nodes_per_host: Annotated[int | None, typer.Option(help="Default: one per replica.")] = None,
    detector_processes_per_host: int = 1,
    first_port: int = 9000,
    config: Path | None = None,
    record_history: bool = False,
) -> None:
    directory = directory.resolve()
    (directory / "results").mkdir(parents=True, exist_ok=True)
    end_s = calibration_s + duration_s
    base = Scenario(
        seed=seed, detector_count=detectors, calibration_s=calibration_s, duration_s=end_s
    )
    load = build_load(base, sources, 3.5, has_storm=storm, is_working_port=working_port)
    site, truth = generate_site(base.layout, detectors, seed), load.build_truth()
    write_site(directory / "site.csv", site)
    write_json(directory / "truth.json", truth)
    write_json(directory / "load.json", load)
    host_lists = {"node": node_hosts, "detectors": detector_hosts, "desk": desk_hosts}
    hosts = {role: host_list.split(",") for role, host_list in host_lists.items()}
    ports = itertools.count(first_port)

    def assign_endpoint(name: str, role: str) -> tuple[str, int]:
        """The rotation spreads the first leaders, which are every third node, over all hosts."""
        rotation, index = divmod(int(name.split("-")[1]), len(hosts[role]))
        index += rotation if role == "node" and nodes_per_host is None else 0
        return hosts[role][index % len(hosts[role])], next(ports)

    # The stacks that stand at the start are part of the calibration.
    calibrated = msgspec.structs.replace(base, obstructions=truth.obstructions)
    inputs = SiteInputs(
        site=site,
        config=read_config(config),
        first_s=0,
        start_s=calibration_s,
        read_calibration_counts=lambda rows: World(site, calibrated, rows).draw_counts(
            0, calibration_s
        ),
    )
    deployment = plan_deployment(
        site,
        inputs.config,
        node_count=nodes_per_host and nodes_per_host * len(hosts["node"]),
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
        arguments = {
            "node": ["--trace"],
            "detectors": detector_arguments,
            "desk": ["--port", plan.udp_port],
        }
        record.command += map(str, arguments[plan.role])
    write_json(directory / "processes.json", records)
    os.sync()


def read_contact(record: ProcessRecord) -> DeskContact:
    return read_json(Path(record.data_directory) / CONTACT_FILE_NAME, DeskContact)


def build_signer(record: ProcessRecord, directory: Path) -> LinkSigner:
    plan = read_process_plan(directory / "plan", record.name)
    secret = derive_signing_secret(load_credentials(Path(record.data_directory)), plan.desk)
    return LinkSigner(secret, plan.deployment_id)


class DeskFollower:
    """Records in the background what a client of the desk `record` gets, and when."""

    def __init__(self, record: ProcessRecord, clock: SiteClock) -> None:
        contact = read_contact(record)
        self._client = DeskClient(contact.url, contact.viewer_token)
        self._clock = clock
        self._decisions: list[dict] = []
        self._statuses: list[dict] = []
        for follow in (self._follow_decisions, self._follow_statuses):
            threading.Thread(target=follow, daemon=True).start()

    def write_results(self, directory: Path) -> None:
        lines = msgspec.json.Encoder().encode_lines(self._decisions.copy())
        (directory / "decisions.jsonl.xz").write_bytes(lzma.compress(lines, preset=1))
        write_json(directory / "statuses.json", self._statuses.copy())

    def _follow_decisions(self) -> None:
        for decision in self._client.follow_decisions():
            self._decisions.append(decision | {"delivered_s": self._clock.read_site_time()})

    def _follow_statuses(self) -> None:
        for time_s in itertools.count(int(self._clock.read_site_time()), STATUS_INTERVAL_S):
            self._clock.sleep_until(time_s)
            with suppress(DeskError):
                statuses = self._client.get_json("/api/regions")
                reasons = Counter(f"{item['verdict']} {item['reason']}" for item in statuses)
                ages_s = summarize_ages(statuses)
                self._statuses.append({"time_s": time_s, "age_s": ages_s, "reasons": reasons})


def serve_desks_with_tls(records: list[ProcessRecord], secrets: Path, listen_host: str) -> None:
    os.environ["SSL_CERT_FILE"] = str(secrets / "certificate.pem")
    for record in records:
        if record.role == "desk":
            Path(record.data_directory).mkdir(exist_ok=True)
            shutil.copy(secrets / CREDENTIALS_FILE_NAME, record.data_directory)
            record.command += ["--host", listen_host, "--tls-key", str(secrets / "key.pem")]
            record.command += ["--tls-certificate", str(secrets / "certificate.pem")]


def measure_steady_state(
    records: list[ProcessRecord], clock: SiteClock, end_s: int, capture_s: int, capture_path: Path
) -> dict:
    first_s, first_cpu = clock.read_site_time(), measure_cpu(records)
    psutil.cpu_times_percent()
    if capture_s:
        clock.sleep_until(end_s - capture_s)
        with capture_ports([record.udp_port for record in records], capture_path):
            clock.sleep_until(end_s)
    clock.sleep_until(end_s)
    cpu_s = subtract_cpu(measure_cpu(records), first_cpu)
    percents = psutil.cpu_times_percent()
    return {
        "busy_percent": round(100 - percents.idle - percents.iowait - percents.steal),
        "stolen_percent": round(percents.steal),
        "cores": {role: round(cpu_s[role] / (end_s - first_s), 3) for role in cpu_s},
        "memory_mb": measure_memory(records),
    }


@application.command("run")
def run_machine(
    directory: Path,
    start_unix_s: Annotated[float, typer.Option(help="When the site clock starts, everywhere.")],
    speed: float = 1.0,
    core_share: Annotated[float | None, typer.Option(help="Each node's CPU limit.")] = None,
    capture_s: Annotated[int, typer.Option(help="Capture the links for the last seconds.")] = 0,
    drain_s: Annotated[int, typer.Option(help="How long to run after the last count.")] = 15,
    consoles: Annotated[int, typer.Option(help="They poll the second desk, without TLS.")] = 0,
    phones: Annotated[int, typer.Option(help="They follow incidents that the consoles see.")] = 0,
    secrets: Annotated[Path | None, typer.Option(help="See multi_machine_history.")] = None,
    listen_host: Annotated[str, typer.Option(help="For a desk's HTTPS.")] = "127.0.0.1",
) -> None:
    scenario, results = read_json(directory / "load.json", Load).scenario, directory / "results"
    records = read_json(directory / "processes.json", list[ProcessRecord])
    host = read_process_plan(directory / "plan", records[0].name).host
    control, group = ControlDirectory(directory / "control"), ProcessGroup(directory / "logs")
    clock = SiteClock(speed, scenario.calibration_s, start_unix_s)
    nodes, capture_path = [r for r in records if r.role == "node"], directory / "machine.pcap"
    result = {
        "loop_ms": round(1000 * min(timeit.repeat("[*map(str, range(1000))]", number=100)), 1)
    }
    if secrets is not None:
        serve_desks_with_tls(records, secrets, listen_host)
    with control.acquire_lock(), ExitStack() as stack:
        stack.callback(group.stop_processes)
        group.start_processes(records)
        if control.read_clock() is None:
            clock.sleep_until(scenario.calibration_s)
            if late_names := {record.name for record in records} - control.list_markers("ready"):
                raise RuntimeError(f"--start-unix-s is too early for {sorted(late_names)}")
            control.write_clock(clock)
            os.sync()
        if core_share is not None and nodes:
            stack.enter_context(limit_cpu(nodes, core_share * speed, MAX_CREDIT_S))
        clock.sleep_until(scenario.calibration_s + WARM_UP_S)
        followers = [DeskFollower(record, clock) for record in records if record.name == "desk-0"]
        pool = stack.enter_context(ProcessPoolExecutor(1, multiprocessing.get_context("spawn")))
        duration_s = clock.convert_site_time(scenario.duration_s) - time.time()
        polls = [
            pool.submit(
                measure_screens,
                read_contact(record),
                build_signer(record, directory),
                (consoles, phones),
                duration_s,
            )
            for record in records
            if consoles and record.name == "desk-1"
        ]
        result |= measure_steady_state(records, clock, scenario.duration_s, capture_s, capture_path)
        clock.sleep_until(scenario.duration_s + drain_s)
        for poll in polls:
            error = poll.exception()
            result["screen_delay_ms"] = repr(error) if error else poll.result()
        result["exit_statuses"] = group.reap_processes()
    for follower in followers:
        follower.write_results(results)
        shutil.copy(directory / "load.json", results)
    if capture_s:
        result["capture"] = summarize_capture(capture_path, speed)
    if nodes:
        log_paths = [group.get_log_path(record.name) for record in nodes]
        write_traces(results / f"traces-{host}.npz", log_paths)
    result["exceptions"] = list_log_exceptions(directory / "logs")
    result["core_share"], result["nodes"] = core_share, [record.name for record in nodes]
    write_json(results / f"machine-{host}.json", result)
    print(json.dumps({name: value for name, value in result.items() if name != "nodes"}))


if __name__ == "__main__":
    application()
