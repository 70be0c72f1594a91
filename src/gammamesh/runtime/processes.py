"""Starts, watches and stops the processes of a cluster on this machine."""

import signal
import subprocess
import sys
import time
from pathlib import Path

from msgspec import Struct

from gammamesh.model.plan import ProcessPlan, Role
from gammamesh.runtime.clock import SiteClock

GAMMAMESH_COMMAND = (sys.executable, "-m", "gammamesh")
STOP_TIMEOUT_S = 8.0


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


class ProcessGroup:
    """Child processes, each with a log file. Only the launcher gets the terminal's Ctrl-C."""

    def __init__(self, log_directory: Path) -> None:
        self._log_directory = log_directory
        self._children: dict[str, subprocess.Popen[bytes]] = {}
        log_directory.mkdir(parents=True, exist_ok=True)

    def get_log_path(self, name: str) -> Path:
        return self._log_directory / f"{name}.log"

    def start_process(self, record: ProcessRecord) -> None:
        with self.get_log_path(record.name).open("ab") as log:
            child = self._children[record.name] = subprocess.Popen(
                record.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )
        record.pid = child.pid

    def kill_process(self, name: str) -> bool:
        """Send SIGKILL to the child `name`. Return False if it is not running."""
        if name not in self._children:
            return False
        self._children[name].kill()
        return True

    def reap_processes(self) -> dict[str, int]:
        """Return the exit status of each child that has ended since the last call."""
        statuses = {
            name: status
            for name, child in self._children.items()
            if (status := child.poll()) is not None
        }
        for name in statuses:
            del self._children[name]
        return statuses

    def stop_processes(self) -> None:
        """Send SIGTERM to every child, paused ones too, and SIGKILL to those that outlast it."""
        for child in self._children.values():
            child.terminate()
            child.send_signal(signal.SIGCONT)
        deadline = time.monotonic() + STOP_TIMEOUT_S
        for child in self._children.values():
            try:
                child.wait(max(deadline - time.monotonic(), 0))
            except subprocess.TimeoutExpired:
                child.kill()
                child.wait()
        self._children.clear()
