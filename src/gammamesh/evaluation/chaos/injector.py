"""The faults that can be applied to a running `up`. Each lasts for a `with` block."""

import os
import resource
import shutil
import signal
import socket
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from gammamesh.evaluation.chaos.readers import Recording
from gammamesh.evaluation.history.events import Fault, Recovery
from gammamesh.model.address import get_desk_address, get_replica_address
from gammamesh.runtime.resources import LOOPBACK
from gammamesh.simulator.control import ControlDirectory, Faults, LinkCut
from gammamesh.simulator.launched import LaunchedCluster
from gammamesh.simulator.processes import ProcessGroup
from gammamesh.simulator.throttle import limit_cpu

CONTROL_DELAY_S = 1.0
"""Wall seconds for every process to read a change of the faults file."""
FIRST_WRITE_S = 3.0
"""Site seconds within which a node writes to its disk."""


class Injector:
    """Safe for concurrent faults on different processes."""

    def __init__(self, cluster: LaunchedCluster, recording: Recording) -> None:
        self.recording = recording
        self.clock = cluster.clock
        self._cluster = cluster
        self._control = ControlDirectory(Path(cluster.description.control_directory))
        self._restarted = ProcessGroup(cluster.directory / "logs")
        self._active_faults: list[Faults] = []
        self._lock = threading.Lock()

    def close(self) -> None:
        """End the recording and every process that was restarted. No other will be."""
        with self._lock:
            self.recording.is_stopped.set()
            self._restarted.stop_processes()

    def sleep(self, duration_s: float) -> None:
        """Wait for `duration_s` site seconds, or until the recording stops."""
        self.recording.is_stopped.wait(max(duration_s, 0) / self.clock.speed)

    def list_addresses(self, names: Sequence[str]) -> list[int]:
        """Return the radio addresses of the replicas and desks that these processes host."""
        desks = [int(name.removeprefix("desk-")) for name in names if name.startswith("desk-")]
        return list(map(get_desk_address, desks)) + [
            get_replica_address(region, rank)
            for region, node_names in enumerate(self.recording.manifest.node_names)
            for rank, name in enumerate(node_names)
            if name in names
        ]

    def get_data_directory(self, name: str) -> Path:
        return Path(self._cluster.processes[name].data_directory)

    def get_endpoint(self, name: str) -> tuple[str, int]:
        return LOOPBACK, self._cluster.processes[name].udp_port

    def check_processes(self, names: Sequence[str]) -> None:
        """Record a failure for each of the processes `names` that has ended."""
        for name in names:
            with suppress(psutil.NoSuchProcess):
                if self._get_process(name).status() != psutil.STATUS_ZOMBIE:
                    continue
            log_path = self._restarted.get_log_path(name)
            last_lines = log_path.read_text(errors="replace").splitlines()[-1:]
            self.recording.record_failure(f"{name} has ended: {''.join(last_lines)}")

    @contextmanager
    def kill_processes(
        self, label: str, names: Sequence[str], *recoveries: Recovery
    ) -> Iterator[None]:
        """SIGKILL the processes, and start them again after the block."""
        self.check_processes(names)
        fault = self._create_process_fault(label, names, recoveries)
        self._send_signal(names, signal.SIGKILL)
        with self._record_fault(fault):
            for name in names:
                self._cluster.kill_process(name)
            yield
        records = [self._cluster.processes[name] for name in names]
        with self._lock:
            self._restarted.reap_processes()
            if self.recording.is_stopped.is_set():
                return
            if len(records) > len(self.recording.manifest.node_names[0]):
                self._restarted.start_processes(records)
            else:
                for record in records:
                    self._restarted.start_process(record)

    @contextmanager
    def pause_processes(
        self, label: str, names: Sequence[str], *recoveries: Recovery
    ) -> Iterator[None]:
        fault = self._create_process_fault(label, names, recoveries)
        with self._stop_processes(names), self._record_fault(fault):
            yield

    @contextmanager
    def slow_down_processes(
        self, label: str, names: Sequence[str], core_share: float
    ) -> Iterator[None]:
        """Give each process `core_share` of a core per site second. It counts as running."""
        fault = self._create_fault(label, self.list_addresses(names), ["slow"])
        records = [self._cluster.processes[name] for name in names]
        with limit_cpu(records, core_share * self.clock.speed), self._record_fault(fault):
            yield

    @contextmanager
    def fill_disk(self, label: str, name: str, *recoveries: Recovery) -> Iterator[None]:
        """Make every write of the node `name` fail, by a file size limit of 0."""
        fault = self._create_process_fault(label, [name], recoveries)
        self._limit_file_size(name, 0)
        self.sleep(FIRST_WRITE_S)
        with self._record_fault(fault):
            yield
        self._limit_file_size(name, resource.RLIM_INFINITY)

    @contextmanager
    def apply_faults(
        self, label: str, faults: Faults, affected: Sequence[int], *recoveries: Recovery
    ) -> Iterator[None]:
        """Cut links, stop detectors or shift clocks, beside the faults that are in force."""
        fault = self._create_fault(label, affected, recoveries)
        fault.cuts, fault.stopped = list(faults.cuts), sorted(faults.stopped_detectors)
        with self._lock:
            self._active_faults.append(faults)
            self._write_faults()
        time.sleep(CONTROL_DELAY_S)
        with self._record_fault(fault):
            yield
        with self._lock:
            self._active_faults.remove(faults)
            self._write_faults()

    def copy_disk(self, name: str) -> Path:
        """Return a copy of the node's data directory, as a crash would leave it now."""
        copy = self.get_data_directory(name).with_suffix(".old")
        shutil.rmtree(copy, ignore_errors=True)
        with self._stop_processes([name]):
            shutil.copytree(self.get_data_directory(name), copy)
        return copy

    def replace_disk(self, name: str, copy: Path | None) -> None:
        """Give the killed node `name` the data directory `copy`, or none."""
        shutil.rmtree(self.get_data_directory(name))
        if copy is not None:
            copy.rename(self.get_data_directory(name))

    def capture_datagrams(self, name: str, duration_s: float) -> list[bytes]:
        """Take the port of the killed node `name`, and return what its peers send there."""
        datagrams = []
        end_s = self.clock.read_site_time() + duration_s
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as listener:
            listener.bind(self.get_endpoint(name))
            listener.settimeout(0.1)
            while self.clock.read_site_time() < end_s:
                with suppress(TimeoutError):
                    datagrams.append(listener.recv(2048))
        return datagrams

    def _get_process(self, name: str) -> psutil.Process:
        return psutil.Process(self._cluster.processes[name].pid)

    def _send_signal(self, names: Sequence[str], signal_number: int) -> None:
        for name in names:
            with suppress(ProcessLookupError):
                os.kill(self._cluster.processes[name].pid, signal_number)

    @contextmanager
    def _stop_processes(self, names: Sequence[str]) -> Iterator[None]:
        self._send_signal(names, signal.SIGSTOP)
        try:
            for name in names:
                with suppress(psutil.NoSuchProcess):
                    stopped_states = (psutil.STATUS_STOPPED, psutil.STATUS_ZOMBIE)
                    while self._get_process(name).status() not in stopped_states:
                        time.sleep(0.005)
            yield
        finally:
            self._send_signal(names, signal.SIGCONT)

    def _limit_file_size(self, name: str, byte_count: int) -> None:
        with suppress(psutil.NoSuchProcess):
            limits = (byte_count, resource.RLIM_INFINITY)
            self._get_process(name).rlimit(resource.RLIMIT_FSIZE, limits)

    def _create_fault(
        self, label: str, affected: Sequence[int], recoveries: Sequence[Recovery]
    ) -> Fault:
        now_s = self.clock.read_site_time()
        return Fault(
            name=label,
            requested_s=now_s,
            start_s=now_s,
            end_s=now_s,
            affected=list(affected),
            recoveries=list(recoveries),
        )

    def _create_process_fault(
        self, label: str, names: Sequence[str], recoveries: Sequence[Recovery]
    ) -> Fault:
        fault = self._create_fault(label, self.list_addresses(names), recoveries)
        fault.stopped = fault.affected
        return fault

    @contextmanager
    def _record_fault(self, fault: Fault) -> Iterator[None]:
        fault.start_s = self.clock.read_site_time()
        yield
        fault.end_s = self.clock.read_site_time()
        self.recording.writer.write_event(fault)

    def _write_faults(self) -> None:
        active = self._active_faults
        self._control.write_faults(
            Faults(
                tuple(cut for faults in active for cut in faults.cuts),
                frozenset().union(*(faults.stopped_detectors for faults in active)),
                dict(item for faults in active for item in faults.clock_offsets_s.items()),
            )
        )


def cut_links(first: Sequence[int], second: Sequence[int] | None = None) -> Faults:
    """Return a cut in both directions. `second` defaults to all other stations."""
    inside, outside = frozenset(first), None if second is None else frozenset(second)
    return Faults(cuts=(LinkCut(inside, outside), LinkCut(outside, inside)))
