"""Drives `gammamesh up` from outside, as its users do: for tests, benchmarks and fault runs."""

import contextlib
import os
import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self

import msgspec
import psutil

from gammamesh.simulator.processes import GAMMAMESH_COMMAND, ClusterFile, ProcessGroup

POLL_INTERVAL_S = 0.1


class LaunchedCluster:
    """A context manager that runs `up` with `arguments` and stops it at the end.

    `decisions` grows as `up` prints them. `processes` follows restarts.
    """

    def __init__(self, directory: Path, arguments: Sequence[object]) -> None:
        self.directory = directory
        self.decisions: list[dict[str, Any]] = []
        self._arguments = [str(argument) for argument in arguments]

    def __enter__(self) -> Self:
        cluster_path = self.directory / "cluster.json"
        cluster_path.unlink(missing_ok=True)
        command = [*GAMMAMESH_COMMAND, "up", "--data", str(self.directory), "--port", "0"]
        self.launcher = subprocess.Popen([*command, *self._arguments], stdout=subprocess.PIPE)
        self._reader = threading.Thread(target=self._read_decisions)
        self._reader.start()
        self._restarted = ProcessGroup(self.directory / "logs")
        try:
            while not cluster_path.exists():
                if self.launcher.poll() is not None:
                    raise RuntimeError(f"`up` ended with status {self.launcher.returncode}")
                time.sleep(POLL_INTERVAL_S)
        except BaseException:
            self.__exit__()
            raise
        self.description = msgspec.json.decode(cluster_path.read_bytes(), type=ClusterFile)
        self.clock = self.description.clock
        self.processes = {record.name: record for record in self.description.processes}
        return self

    def __exit__(self, *_: object) -> None:
        self.launcher.terminate()
        self.wait_until_finished()
        self._restarted.stop_processes()

    def wait_until_finished(self) -> int:
        """Return the launcher's exit status, once `decisions` is complete."""
        self._reader.join()
        return self.launcher.wait()

    def sleep_until(self, site_time_s: float) -> None:
        self.clock.sleep_until(site_time_s)

    def signal_process(self, name: str, signal_number: int) -> None:
        os.kill(self.processes[name].pid, signal_number)

    def kill_process(self, name: str) -> None:
        """Send SIGKILL, and return once the process has released its port and files."""
        with contextlib.suppress(psutil.NoSuchProcess):
            process = psutil.Process(self.processes[name].pid)
            process.send_signal(signal.SIGKILL)
            while process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1:
                time.sleep(POLL_INTERVAL_S / 10)
        self._restarted.reap_processes()

    def restart_process(self, name: str) -> None:
        self._restarted.start_process(self.processes[name])

    def _read_decisions(self) -> None:
        assert self.launcher.stdout is not None
        with self.launcher.stdout as output:
            for line in output:
                self.decisions.append(msgspec.json.decode(line))
