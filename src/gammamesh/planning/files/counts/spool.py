"""An external sort of readings by detector, so that files may hold them in any order."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.planning.files.counts.cells import Times, Values, narrow_type
from gammamesh.planning.files.counts.schema import UNKNOWN_DETECTOR, Batch
from gammamesh.planning.files.counts.scratch_file import Extent, ScratchFile

RUN_READING_COUNT = 1 << 22
"""The readings that are in memory at once, unless one detector has more."""


class Series(NamedTuple):
    """One detector's readings in time order, empty cells included."""

    detector: int
    times_s: Times
    values: Values


class Run(NamedTuple):
    """Readings sorted by detector: those of `detectors[i]` are [`offsets[i]`, `offsets[i + 1]`).

    Times are milliseconds after `origin_s`. If `is_wide`, all detectors share one row of them.
    """

    detectors: NDArray[np.int32]
    offsets: NDArray[np.int32]
    origin_s: float
    times_ms: Extent
    values: Extent
    is_wide: bool


class Spool:
    def __init__(self, detector_count: int) -> None:
        self.reading_counts = np.zeros(detector_count, np.int64)
        self._file = ScratchFile()
        self._runs: list[Run] = []
        self._pending: list[tuple[NDArray[np.int32], Times, Values]] = []
        self._pending_count = 0

    def add_batch(self, batch: Batch) -> None:
        if self._pending and not self._can_extend_run(batch):
            self._write_run()
        self._pending.append((batch.detectors, batch.times_s, batch.values))
        self._pending_count += batch.values.size
        if self._pending_count >= RUN_READING_COUNT:
            self._write_run()

    def read_series(self) -> Iterator[Series]:
        """Yield each detector that has readings, in site order."""
        if self._pending:
            self._write_run()
        groups = np.cumsum(self.reading_counts) // RUN_READING_COUNT
        edges = [0, *(np.flatnonzero(np.diff(groups)) + 1).tolist(), len(groups)]
        for first, end in pairwise(edges):
            parts: list[list[tuple[Times, Values]]] = [[] for _ in range(first, end)]
            for run in self._runs:
                for detector, times_s, values in self._read_run(run, first, end):
                    parts[detector - first].append((times_s, values))
            for detector, pieces in enumerate(parts, first):
                if pieces:
                    times_s, values = map(np.concatenate, zip(*pieces, strict=True))
                    if (times_s[1:] < times_s[:-1]).any():
                        order = np.argsort(times_s, kind="stable")
                        times_s, values = times_s[order], values[order]
                    yield Series(detector, times_s, values)

    def _can_extend_run(self, batch: Batch) -> bool:
        detectors, _, values = self._pending[0]
        if values.ndim != batch.values.ndim:
            return False
        return values.ndim == 1 or np.array_equal(detectors, batch.detectors)

    def _write_run(self) -> None:
        detector_parts, time_parts, value_parts = zip(*self._pending, strict=True)
        self._pending, self._pending_count = [], 0
        times_s, values = np.concatenate(time_parts), np.concatenate(value_parts, axis=-1)
        if is_wide := values.ndim == 2:
            order = np.argsort(detector_parts[0])
            detectors = detector_parts[0][order]
            sizes = np.full(len(detectors), len(times_s))
        else:
            detectors = np.concatenate(detector_parts)
            # NumPy sorts 16-bit integers by radix.
            order = np.argsort(narrow_type(detectors), kind="stable")
            order = order[np.count_nonzero(detectors == UNKNOWN_DETECTOR) :]
            sizes, times_s = np.bincount(detectors[order]), times_s[order]
            detectors = np.flatnonzero(sizes).astype(np.int32)
            sizes = sizes[detectors]
        if not len(detectors):
            return
        self.reading_counts[detectors] += sizes
        origin_s = float(np.floor(times_s.min()))
        times_ms = self._file.append_array(narrow_type(np.rint((times_s - origin_s) * 1e3)))
        offsets = np.concatenate([[0], np.cumsum(sizes)]).astype(np.int32)
        extent = self._file.append_array(values[order])
        self._runs.append(Run(detectors, offsets, origin_s, times_ms, extent, is_wide))

    def _read_run(self, run: Run, first: int, end: int) -> Iterator[Series]:
        """Yield the readings of the detectors [`first`, `end`), in file order."""
        low, high = run.detectors.searchsorted([first, end])
        if low == high:
            return
        start, stop = int(run.offsets[low]), int(run.offsets[high])
        values = self._file.read_array(run.values, start, stop)
        span = (0, int(run.offsets[1])) if run.is_wide else (start, stop)
        times_s = self._file.read_array(run.times_ms, *span) / 1e3 + run.origin_s
        bounds = pairwise((run.offsets[low : high + 1] - start).tolist())
        for detector, (left, right) in zip(run.detectors[low:high].tolist(), bounds, strict=True):
            yield Series(
                detector, times_s if run.is_wide else times_s[left:right], values[left:right]
            )
