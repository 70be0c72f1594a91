"""The events of `gammamesh node --trace`, as compact tables. Their times are in site seconds."""

from contextlib import suppress
from pathlib import Path
from typing import get_args

import msgspec
import numpy as np

from gammamesh.runtime.tracing import Activity, Progress, Trace

ACTIVITIES = get_args(Activity)
PROCESS_TOTALS = ("cpu_s", "engine_cpu_s", "disk_s", "sent_bytes")
TOTALS = (*PROCESS_TOTALS, "reading_total")
SAMPLE_COLUMNS = ("node", "region", "time_s", *TOTALS, *ACTIVITIES)
MARK_COLUMNS = ("node", "region", "stage", "value", "time_s")


def write_traces(path: Path, log_paths: list[Path]) -> None:
    """Store thousandths, as differences between rows, which compress ten times better."""
    samples, marks, decoder = [], [], msgspec.json.Decoder(Trace)
    for log_path in log_paths:
        node = int(log_path.stem.removeprefix("node-"))
        for line in log_path.read_bytes().splitlines():
            with suppress(msgspec.DecodeError):  # Other events, and lines torn by a power loss.
                trace = decoder.decode(line)
                totals = [getattr(trace, name) for name in TOTALS]
                totals += [trace.activities_s.get(name, 0) for name in ACTIVITIES]
                samples.append((node, trace.region, trace.time_s, *totals))
                marks += [(node, trace.region, *mark) for mark in trace.marks]
    tables = {"samples": (samples, SAMPLE_COLUMNS), "marks": (marks, MARK_COLUMNS)}
    arrays = {}
    for name, (rows, columns) in tables.items():
        thousandths = np.rint(1000 * np.reshape(sorted(rows), (-1, len(columns)))).astype(np.int64)
        arrays[name] = np.ascontiguousarray(np.diff(thousandths, axis=0, prepend=0).T)
    np.savez_compressed(path, **arrays)


def _read_table(paths: list[Path], name: str, columns: tuple[str, ...]) -> np.recarray:
    values = np.hstack([np.load(path)[name].cumsum(axis=1) for path in paths]) / 1000
    return np.rec.fromarrays(values, names=columns)


class Traces:
    """`steps` has a row for each two consecutive samples of a replica, with the totals' changes.

    The replicas of one process get equal shares of its `PROCESS_TOTALS`.
    """

    def __init__(self, directory: Path) -> None:
        paths = sorted(directory.glob("traces-*.npz"))
        samples = _read_table(paths, "samples", SAMPLE_COLUMNS)
        changes = {name: np.diff(samples[name]) for name in SAMPLE_COLUMNS}
        nodes = samples.node.astype(int)
        replica_counts = np.bincount(np.unique([nodes, samples.region.astype(int)], axis=1)[0])
        changes |= {name: changes[name] / replica_counts[nodes[1:]] for name in PROCESS_TOTALS}
        columns = {name: samples[name][1:] for name in SAMPLE_COLUMNS[:3]}
        columns |= {name: changes[name] for name in SAMPLE_COLUMNS[3:]}
        columns |= {"duration_s": changes["time_s"], "logged_count": samples.reading_total[1:]}
        is_same_process = (changes["node"] == 0) & (changes["region"] == 0) & (changes["cpu_s"] > 0)
        self.steps = np.rec.fromarrays(columns.values(), names=list(columns))[is_same_process]
        marks = _read_table(paths, "marks", MARK_COLUMNS)
        marks = marks[np.lexsort((marks.time_s, marks.stage, marks.region))]
        starts = np.flatnonzero((np.diff(marks.region) != 0) | (np.diff(marks.stage) != 0)) + 1
        self._marks = {
            (int(part.region[0]), Progress._fields[int(part.stage[0])]): part
            for part in np.split(marks, starts)
        }
        self.regions = sorted({region for region, _ in self._marks})

    def find_times(self, region: int, stage: str, values) -> np.ndarray:
        """Return when a leader's field `stage` of `Progress` first reached `values`, or inf."""
        marks = self._marks[region, stage]
        indexes = np.searchsorted(np.maximum.accumulate(marks.value), values)
        return np.append(marks.time_s, np.inf)[indexes]

    def select_steps(self, region: int, first_s: float, last_s: float) -> np.recarray:
        """Return the steps of the region's replicas that overlap that interval."""
        steps = self.steps
        is_inside = (steps.time_s > first_s) & (steps.time_s - steps.duration_s < last_s)
        return steps[is_inside & (steps.region == region)]
