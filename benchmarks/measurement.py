"""CPU, memory and logs of a cluster's processes, read from the operating system."""

import json
from collections import defaultdict
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from gammamesh.simulator.processes import ProcessRecord

MEGABYTE = 1e6


def measure_cpu(records: Iterable[ProcessRecord]) -> dict[tuple[str, int], float]:
    """Return the CPU seconds so far of each live process, by (role, pid)."""
    seconds = {}
    for record in records:
        with suppress(psutil.NoSuchProcess):
            seconds[record.role, record.pid] = sum(psutil.Process(record.pid).cpu_times()[:2])
    return seconds


def subtract_cpu(last: dict, first: dict) -> dict[str, float]:
    """Return the CPU seconds by role between two results of `measure_cpu`."""
    totals = defaultdict(float)
    for (role, pid), seconds in last.items():
        totals[role] += seconds - first.get((role, pid), 0.0)
    return totals


def measure_memory(records: Iterable[ProcessRecord]) -> dict:
    """Return each role's maxima and total in MB. PSS splits shared pages, so it adds up."""
    rows = defaultdict(list)
    for record in records:
        with suppress(psutil.NoSuchProcess, FileNotFoundError, IndexError):
            memory = psutil.Process(record.pid).memory_full_info()
            status = Path(f"/proc/{record.pid}/status").read_text()
            peak_bytes = int(status.split("VmHWM:")[1].split()[0]) * 1024
            rows[record.role].append((peak_bytes, memory.rss, memory.pss, memory.uss))
    summary = {}
    for role, role_rows in rows.items():
        values = np.array(role_rows) / MEGABYTE
        names = "peak_rss", "rss", "pss", "private"
        maxima = zip(names, values.max(axis=0).round().tolist(), strict=True)
        summary[role] = {**dict(maxima), "total_pss": round(values[:, 2].sum())}
    return summary


def list_events(log_paths: Iterable[Path], name: str) -> list[dict]:
    lines = [line for path in log_paths for line in path.read_text().splitlines()]
    return [json.loads(line) for line in lines if f'"event":"{name}"' in line]


def sum_sent_bytes(log_directory: Path) -> int:
    """Return the radio bytes that the processes logged as they stopped."""
    events = list_events(log_directory.iterdir(), "radio_totals")
    return sum(event["sent_bytes"] for event in events)


def summarize_turns(log_paths: Iterable[Path]) -> dict:
    """Return the CPU time of the loops' turns, in the worst of the processes that have stopped."""
    events = list_events(log_paths, "turn_totals")
    return {
        name: max((event[f"{name}_ms"] for event in events), default=None)
        for name in ("p999", "longest")
    }


def list_log_exceptions(log_directory: Path) -> list[str]:
    paths = [path for path in log_directory.iterdir() if "Traceback" in path.read_text()]
    return [f"{path.stem} logged an exception" for path in paths]
