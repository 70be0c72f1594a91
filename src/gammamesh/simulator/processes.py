"""Starts, watches and stops the processes of a cluster on this machine."""

import ctypes
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import msgspec
from msgspec import Struct

from gammamesh.model.plan import ProcessPlan, Role
from gammamesh.runtime.clock import SiteClock

GAMMAMESH_COMMAND = (sys.executable, "-m", "gammamesh")
STOP_TIMEOUT_S = 8.0
REAP_INTERVAL_S = 0.05
PR_SET_CHILD_SUBREAPER = 36


class ProcessRecord(Struct, kw_only=True):
    """An element of `processes` in cluster.json."""

    name: str
    role: Role
    pid: int = 0
    regions: list[int]
    udp_port: int
    data_directory: str
    command: list[str]
    url: str | None = None


class ClusterFile(Struct):
    """cluster.json. `token` is the operator's."""

    desk_url: str
    token: str
    viewer_token: str
    control_directory: str
    clock: SiteClock
    processes: list[ProcessRecord]


def build_process_record(plan: ProcessPlan, directory: Path) -> ProcessRecord:
    """Return the process of the cluster in `directory`, with the options that all roles take."""
    data_directory = str(directory / plan.name)
    command = [*GAMMAMESH_COMMAND, plan.role, "--name", plan.name, "--data", data_directory]
    command += ["--plan", str(directory / "plan"), "--control", str(directory / "control")]
    layouts = plan.desk.layouts if plan.desk else [replica.layout for replica in plan.replicas]
    regions = {layout.region for layout in layouts}
    regions.update(detector.region for detector in plan.detectors)
    return ProcessRecord(
        name=plan.name,
        role=plan.role,
        regions=sorted(regions),
        udp_port=plan.udp_port,
        data_directory=data_directory,
        command=command,
    )


class ForkRequest(Struct):
    name: str
    arguments: list[str]
    log_path: str


class ProcessGroup:
    """Child processes, each with a log file. Only the launcher gets the terminal's Ctrl-C."""

    def __init__(self, log_directory: Path) -> None:
        self._log_directory = log_directory
        self._pids: dict[str, int] = {}
        log_directory.mkdir(parents=True, exist_ok=True)

    def get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name}.log"

    def start_process(self, record: ProcessRecord) -> None:
        with self.get_log_path(record.name).open("ab") as log:
            file_actions: list[tuple[object, ...]] = [
                (os.POSIX_SPAWN_OPEN, 0, os.devnull, os.O_RDONLY, 0),
                (os.POSIX_SPAWN_DUP2, log.fileno(), 1),
                (os.POSIX_SPAWN_DUP2, log.fileno(), 2),
            ]
            record.pid = self._pids[record.name] = os.posix_spawn(
                record.command[0],
                record.command,
                os.environ,
                file_actions=file_actions,
                setpgroup=0,
            )

    def start_processes(self, records: list[ProcessRecord]) -> None:
        for record in records:
            if record.role != "node":
                self.start_process(record)
        self._fork_nodes([record for record in records if record.role == "node"])

    def _fork_nodes(self, records: list[ProcessRecord]) -> None:
        """Start nodes from one interpreter. When it exits, they become this process's children."""
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
        prefix_length = len(GAMMAMESH_COMMAND)
        requests = [
            ForkRequest(r.name, r.command[prefix_length:], str(self.get_log_path(r.name)))
            for r in records
        ]
        output = subprocess.check_output(
            [sys.executable, "-m", "gammamesh.cli.fork_nodes"],
            input=msgspec.json.encode(requests),
            process_group=0,
        )
        for record, pid in zip(records, msgspec.json.decode(output), strict=True):
            record.pid = self._pids[record.name] = pid

    def kill_process(self, name: str) -> bool:
        """Send SIGKILL to the child `name`. Return False if it is not running."""
        if name not in self._pids:
            return False
        os.kill(self._pids[name], signal.SIGKILL)
        return True

    def reap_processes(self) -> dict[str, int]:
        """Return the exit status of each child that has ended since the last call."""
        statuses = {}
        for name, pid in list(self._pids.items()):
            ended_pid, wait_status = os.waitpid(pid, os.WNOHANG)
            if ended_pid:
                del self._pids[name]
                statuses[name] = os.waitstatus_to_exitcode(wait_status)
        return statuses

    def stop_processes(self) -> None:
        """Send SIGTERM to every child, paused ones too, and SIGKILL to those that outlast it."""
        for pid in self._pids.values():
            os.kill(pid, signal.SIGTERM)
            os.kill(pid, signal.SIGCONT)
        deadline = time.monotonic() + STOP_TIMEOUT_S
        while self._pids:
            time.sleep(REAP_INTERVAL_S)
            self.reap_processes()
            if time.monotonic() > deadline:
                for name in self._pids:
                    self.kill_process(name)
