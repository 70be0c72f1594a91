"""What a launcher takes from this machine: process counts and loopback ports."""

import math
import os
import random
import socket
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from gammamesh.model.errors import InputError

LOOPBACK = "127.0.0.1"
PORT_RANGE = range(10_240, 32_768)
"""Below Linux's ephemeral ports, so that no client takes the port of a process that restarts."""
PORT_BLOCK_SIZE = 64

CONTROL_GROUP_ROOT, GROUP_LIST_PATH = Path("/sys/fs/cgroup"), Path("/proc/self/cgroup")
NODE_MEMORY_BYTES = 100 << 20
MEMORY_FRACTION = 0.6
NODES_PER_CORE = 20
DETECTOR_READINGS_PER_HOST_S = 1500


def count_cores() -> int:
    """Return the cores that this process may use, within its affinity and cgroup quota."""
    core_count = len(os.sched_getaffinity(0))
    for directory in _list_control_groups():
        with suppress(OSError, ValueError):
            quota, period = (directory / "cpu.max").read_text().split()
            core_count = min(core_count, math.ceil(int(quota) / int(period)))
    return core_count


def _list_control_groups() -> list[Path]:
    """Return this process's cgroup and those above it, each of which may set a limit."""
    group = Path()
    with suppress(OSError):
        group = Path(GROUP_LIST_PATH.read_text().rpartition("0::/")[2].strip())
    return [CONTROL_GROUP_ROOT / item for item in (group, *group.parents)]


def measure_available_memory() -> int:
    available_bytes = psutil.virtual_memory().available
    for directory in _list_control_groups():
        with suppress(OSError, ValueError):
            available_bytes = min(available_bytes, int((directory / "memory.max").read_text()))
    return available_bytes


def choose_node_limit(region_count: int, replica_count: int) -> int:
    """Allow one process per replica if memory and cores suffice, else about one per core."""
    memory_limit = int(measure_available_memory() * MEMORY_FRACTION / NODE_MEMORY_BYTES)
    limit = min(memory_limit, NODES_PER_CORE * count_cores())
    if region_count * replica_count <= limit:
        return limit
    return max(min(memory_limit, count_cores()), replica_count)


def choose_detector_host_count(detector_count: int, speed: float) -> int:
    host_count = math.ceil(detector_count * speed / DETECTOR_READINGS_PER_HOST_S)
    return max(min(host_count, count_cores()), 1)


def is_port_free(port: int, kind: socket.SocketKind) -> bool:
    with socket.socket(socket.AF_INET, kind) as probe:
        if kind == socket.SOCK_STREAM:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            probe.bind((LOOPBACK, port))
        except OSError:
            return False
    return True


class PortAllocator:
    """Finds free loopback ports, in blocks that no other launcher uses while this process lives.

    A free port is not enough: it may belong to a cluster that is starting, or to a killed node.
    """

    def __init__(self) -> None:
        self._candidates = _reserve_ports()

    def allocate_port(self, kind: socket.SocketKind) -> int:
        for port in self._candidates:
            if is_port_free(port, kind):
                return port
        raise InputError(f"no free port from {PORT_RANGE.start} to {PORT_RANGE.stop - 1}")


def _reserve_ports() -> Iterator[int]:
    first_ports = PORT_RANGE[::PORT_BLOCK_SIZE]
    start = random.randrange(len(first_ports))
    for first_port in [*first_ports[start:], *first_ports[:start]]:
        with socket.socket(socket.AF_UNIX) as reservation:
            try:
                reservation.bind(f"\0gammamesh-ports-{first_port}")
            except OSError:
                continue
            # The open descriptor holds the abstract name until this process ends.
            reservation.detach()
        yield from range(first_port, first_port + PORT_BLOCK_SIZE)
