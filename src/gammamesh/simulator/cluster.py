"""The launcher that `up` and `demo` share: a whole cluster on this machine."""

import json
import math
import queue
import signal
import socket
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Annotated, Any

import typer

from gammamesh.desk.client import DeskClient, DeskError
from gammamesh.desk.credentials import CONTACT_FILE_NAME, load_credentials
from gammamesh.model.decision import Verdict
from gammamesh.model.errors import InputError
from gammamesh.model.plan import ProcessPlan
from gammamesh.runtime import preparation, resources
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.files import write_json
from gammamesh.runtime.preparation import SiteInputs
from gammamesh.simulator.control import ControlDirectory
from gammamesh.simulator.processes import (
    ClusterFile,
    ProcessGroup,
    ProcessRecord,
    build_process_record,
)

DEFAULT_PORT = 8600
POLL_INTERVAL_S = 0.1
DESK_RETRY_INTERVAL_S = 1.0
DRAIN_TIMEOUT_S = 30.0
HALO_DELAY_S = 3.0
CONFIRMATION_THREAD_COUNT = 64
MAX_LISTED_IDS = 20

DurationOption = Annotated[int | None, typer.Option(min=1, help="Stop after so many site seconds.")]
NodesOption = Annotated[
    int | None,
    typer.Option("--nodes", min=1, help="Fusion processes. Default: one per replica, if they fit."),
]
SpeedOption = Annotated[
    float, typer.Option(min=0.01, max=1000, help="Site seconds per wall second.")
]
PortOption = Annotated[
    int | None,
    typer.Option(
        min=0, max=65535, help="The first desk's port; 0 picks a free one. Default: 8600."
    ),
]
ConfigOption = Annotated[Path | None, typer.Option("--config", help="A TOML configuration file.")]
HistoryOption = Annotated[
    bool, typer.Option(help="Record what each detector stamped and had acknowledged.")
]

DecisionRecord = dict[str, Any]


@dataclass(frozen=True, kw_only=True)
class LaunchOptions:
    """`counts_end_s` is the site time at which the counts end, if they do."""

    directory: Path
    node_count: int | None
    speed: float
    port: int | None
    duration_s: int | None
    counts_end_s: float = math.inf
    record_history: bool
    detector_arguments: list[str]
    desk_arguments: list[str] = field(default_factory=list)


def report_progress(message: str) -> None:
    with suppress(OSError):
        print(message, file=sys.stderr, flush=True)


@contextmanager
def stop_on_signals() -> Iterator[None]:
    """End the block, with its clean-up, at the first SIGINT, SIGTERM or SIGHUP."""
    numbers = [signal.SIGINT, signal.SIGTERM]
    if signal.getsignal(signal.SIGHUP) != signal.SIG_IGN:
        numbers.append(signal.SIGHUP)

    def interrupt(*_: object) -> None:
        for number in numbers:
            signal.signal(number, signal.SIG_IGN)
        raise KeyboardInterrupt

    for number in numbers:
        signal.signal(number, interrupt)
    try:
        yield
    except KeyboardInterrupt:
        report_progress("Stopped.")


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Be the only launcher of `directory`. Processes restarted by hand end with this block."""
    try:
        lock_file = ControlDirectory(directory / "control").acquire_lock()
    except OSError as error:
        raise InputError(f"{directory}: {error.strerror}") from None
    with lock_file:
        yield


class Cluster:
    """Plans or resumes a cluster in a locked directory. Its processes run inside `launch`."""

    def __init__(self, inputs: SiteInputs, options: LaunchOptions) -> None:
        if math.isnan(options.speed):
            raise InputError("--speed is not a number")
        self._options = options
        self._directory = options.directory.resolve()
        self._plan_directory = self._directory / "plan"
        self._control = ControlDirectory(self._directory / "control")
        self._desk_ports = _choose_desk_ports(options.port)
        self._plans, self.start_s = self._prepare_plans(inputs)
        self.end_s = min(options.counts_end_s, self.start_s + (options.duration_s or math.inf))
        desk_plans = {plan.name: plan.desk for plan in self._plans if plan.desk}
        self.layouts = next(iter(desk_plans.values())).layouts
        self._desk_names = list(desk_plans)
        self._credentials = load_credentials(self._directory)
        self.records = {plan.name: self._build_record(plan) for plan in self._plans}
        self.desk_url = _format_url(self._desk_ports[0])
        self.console_url = f"{self.desk_url}/#token={self._credentials.operator_token}"
        self.clock = SiteClock()
        self.processes = ProcessGroup(self._directory / "logs")
        self._decisions: queue.SimpleQueue[DecisionRecord] = queue.SimpleQueue()
        self._sequences: dict[int, int] = {}
        self._withheld: dict[int, list[DecisionRecord]] = {}

    @contextmanager
    def launch(self) -> Iterator[None]:
        """Start every process, then the site clock, and write cluster.json."""
        (self._directory / "cluster.json").unlink(missing_ok=True)
        previous_clock = self._control.read_clock()
        self._control.reset()
        for name in self._desk_names:
            (self._directory / name / CONTACT_FILE_NAME).unlink(missing_ok=True)
        try:
            report_progress(f"Starting {len(self.records)} processes in {self._directory}")
            self.processes.start_processes(list(self.records.values()))
            while self._control.list_markers("ready") < set(self.records):
                self._check_start()
            self.clock = SiteClock(self._options.speed, self.start_s, time.time(), previous_clock)
            self._control.write_clock(self.clock)
            for name in self._desk_names:
                while not (self._directory / name / CONTACT_FILE_NAME).exists():
                    self._check_start()
            self._write_cluster_file()
            report_progress(f"Ready at site time {self.start_s} s.")
            threading.Thread(target=self._follow_desk, daemon=True).start()
            yield
        finally:
            self.processes.stop_processes()

    def take_decisions(self) -> list[DecisionRecord]:
        """Return the new decisions, after a short wait if there are none. Reports exits."""
        for name, status in self.processes.reap_processes().items():
            log_path = self.processes.get_log_path(name)
            report_progress(f"{name} ended with status {status}; its log is {log_path}")
        records = []
        with suppress(queue.Empty):
            records.append(self._decisions.get(timeout=POLL_INTERVAL_S))
            while True:
                records.append(self._decisions.get_nowait())
        self._sequences.update((record["region"], record["sequence"]) for record in records)
        return [released for record in records for released in self._release_decisions(record)]

    def drain_decisions(self) -> Iterator[DecisionRecord]:
        """After `end_s`: yield decisions until all readings are scored and reported."""
        deadline_s = self.end_s + DRAIN_TIMEOUT_S
        hosts = {name for name, record in self.records.items() if record.role == "detectors"}
        while self._control.list_markers("drained") < hosts:
            yield from self.take_decisions()
            if self.clock.read_site_time() > deadline_s:
                report_progress(f"Some readings are unacknowledged after {DRAIN_TIMEOUT_S:.0f} s.")
                return
        settled_s = self.clock.read_site_time() + HALO_DELAY_S
        while self.clock.read_site_time() < settled_s:
            yield from self.take_decisions()
        sequences = self._confirm_sequences()
        deadline_s = self.clock.read_site_time() + DRAIN_TIMEOUT_S
        while self.clock.read_site_time() < deadline_s and any(
            self._sequences.get(region, 0) < sequence for region, sequence in enumerate(sequences)
        ):
            yield from self.take_decisions()

    def restart_process(self, name: str) -> None:
        self.processes.start_process(self.records[name])
        self._write_cluster_file()

    def _release_decisions(self, record: DecisionRecord) -> list[DecisionRecord]:
        """Omit earlier runs, and the silence after `end_s` unless an alarm follows it."""
        if record["received_s"] < self.start_s:
            return []
        self._withheld.setdefault(record["region"], []).append(record)
        if record["time_s"] >= self.end_s and record["verdict"] != Verdict.ALARM:
            return []
        return self._withheld.pop(record["region"])

    def _prepare_plans(self, inputs: SiteInputs) -> tuple[tuple[ProcessPlan, ...], int]:
        """Return the plans and the site time at which this run starts."""
        directory, options = self._plan_directory, self._options
        earlier = preparation.read_earlier_plans(directory, inputs, options.node_count)
        if earlier is None:
            if any(self._directory.glob("*/*.sqlite")):
                raise InputError(f"{self._directory}: holds databases, but no plan to resume")
            report_progress(f"Planning {len(inputs.site.ids)} detectors")
            plans = preparation.plan_cluster(directory, inputs, options.node_count, options.speed)
            desk = next(plan.desk for plan in plans if plan.desk)
            _report_unreachable_ids(desk.unreachable_ids)
            report_progress("Calibrating the regions")
            preparation.calibrate_cluster(directory, inputs, desk.layouts)
            start_s = inputs.start_s
        else:
            plans, start_s = earlier
            if (clock := self._control.read_clock()) is not None:
                data_directories = [self._directory / plan.name for plan in plans if not plan.desk]
                start_s = preparation.find_resume_time(data_directories, clock)
            if start_s >= options.counts_end_s:
                raise InputError(
                    f"{self._directory}: its cluster has already played these counts, to site "
                    f"time {start_s} s; choose a new --data directory"
                )
            report_progress(f"Resuming the cluster in {self._directory}")
            plans = preparation.remove_missing_masts(directory, plans)
        preparation.write_manifest(directory, inputs, plans, start_s)
        return plans, start_s

    def _build_record(self, plan: ProcessPlan) -> ProcessRecord:
        record = build_process_record(plan, self._directory)
        if plan.role == "detectors":
            record.command += self._options.detector_arguments
            record.command += ["--end-s", str(self.end_s)] if self.end_s < math.inf else []
            record.command += ["--record-history"] if self._options.record_history else []
        elif plan.desk is not None:
            port = self._desk_ports[plan.desk.desk_index]
            peer_port = self._desk_ports[1 - plan.desk.desk_index]
            record.command += ["--port", str(port), "--peer", _format_url(peer_port)]
            record.command += ["--credentials", str(self._directory), *self._options.desk_arguments]
            record.url = _format_url(port)
        return record

    def _check_start(self) -> None:
        """Wait briefly, and fail if a process has ended during start-up."""
        time.sleep(POLL_INTERVAL_S)
        for name, status in self.processes.reap_processes().items():
            log_path = self.processes.get_log_path(name)
            last_lines = log_path.read_text(errors="replace").splitlines()[-1:]
            message = f"{name} ended with status {status} during start-up: {''.join(last_lines)}"
            if status == 2:
                raise InputError(message)
            report_progress(f"{message}\nIts log is {log_path}")
            raise typer.Exit(1)

    def _write_cluster_file(self) -> None:
        document = ClusterFile(
            desk_url=self.desk_url,
            token=self._credentials.operator_token,
            viewer_token=self._credentials.viewer_token,
            control_directory=str(self._control.path),
            clock=self.clock,
            processes=list(self.records.values()),
        )
        write_json(self._directory / "cluster.json", document)

    def _follow_desk(self) -> None:
        """Queue each decision once, also if the desk returns with an older disk and refuses."""
        client = DeskClient(self.desk_url, self._credentials.viewer_token)
        sequences: dict[int, int] = {}
        while True:
            with suppress(DeskError):
                for name, record in client.follow_events(lambda _: None, start="beginning"):
                    if name == "replacement":  # On stdout, a region's sequence rises by one.
                        report_progress(
                            f"Replaces a decision that a resume lost: {json.dumps(record)}"
                        )
                    elif record["sequence"] > sequences.get(record["region"], 0):
                        sequences[record["region"]] = record["sequence"]
                        self._decisions.put(record)
            time.sleep(DESK_RETRY_INTERVAL_S)

    def _confirm_sequences(self) -> list[int]:
        """Return each region's newest sequence as its quorum confirms it, or 0 without a desk."""
        client = DeskClient(self.desk_url, self._credentials.viewer_token)

        def confirm_sequence(region: int) -> int:
            try:
                return int(client.get_json(f"/api/regions/{region}", confirm="true")["sequence"])
            except DeskError:
                return 0

        with ThreadPoolExecutor(CONFIRMATION_THREAD_COUNT) as executor:
            return list(executor.map(confirm_sequence, range(len(self.layouts))))


def _format_url(port: int) -> str:
    return f"http://{resources.LOOPBACK}:{port}"


def _choose_desk_ports(port: int | None) -> list[int]:
    if port is None:
        port = DEFAULT_PORT if resources.is_port_free(DEFAULT_PORT, socket.SOCK_STREAM) else 0
    elif port and not resources.is_port_free(port, socket.SOCK_STREAM):
        raise InputError(f"--port {port} is in use or not permitted; 0 picks a free port")
    ports = resources.PortAllocator()
    free_ports = [ports.allocate_port(socket.SOCK_STREAM) for _ in range(3)]
    return [port, *(other for other in free_ports if other != port)][:2] if port else free_ports[:2]


def _report_unreachable_ids(ids: tuple[str, ...]) -> None:
    if ids:
        suffix = ", ..." if len(ids) > MAX_LISTED_IDS else ""
        listed_ids = ", ".join(ids[:MAX_LISTED_IDS])
        report_progress(f"{len(ids)} detectors are out of radio range: {listed_ids}{suffix}")
