"""An external sort of readings by detector, so that files may hold them in any order."""

from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.importers.counts.cells import Times, Values, narrow_type
from gammamesh.importers.counts.schema import Batch
from gammamesh.importers.counts.scratch_file import Extent, ScratchFile

RUN_READING_COUNT = 1 << 22
"""The readings that are in memory at once, unless one detector has more."""


class Series(NamedTuple):
    """One detector's readings in time order, empty cells included.

    `durations_s` are the stated measuring times, NaN where a row has none.
    """

    detector: int
    times_s: Times
    values: Values
    durations_s: Times | None = None

    def select_rows(self, rows: NDArray[np.intp]) -> "Series":
        durations_s = None if self.durations_s is None else self.durations_s[rows]
        return Series(self.detector, self.times_s[rows], self.values[rows], durations_s)


class Run(NamedTuple):
    """Readings sorted by detector: those of `detectors[i]` are [`offsets[i]`, `offsets[i + 1]`).

    Times are milliseconds after `origin_s`. If `is_wide`, all detectors share one row of them,
    and of `durations_s`.
    """

    detectors: NDArray[np.int32]
    offsets: NDArray[np.int32]
    origin_s: float
    times_ms: Extent
    values: Extent
    durations_s: Extent | None
    is_wide: bool


class Spool:
    def __init__(self, detector_count: int) -> None:
        self.reading_counts = np.zeros(detector_count, np.int64)
        self._file = ScratchFile()
        self._runs: list[Run] = []
        self._pending: list[tuple[NDArray[np.int32], Times, Values, Times | None]] = []
        self._pending_count = 0

    def add_batch(self, batch: Batch) -> None:
        if self._pending and not self._can_extend_run(batch):
            self._write_run()
        self._pending.append((batch.detectors, batch.times_s, batch.values, batch.durations_s))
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
            parts: list[list[Series]] = [[] for _ in range(first, end)]
            for run in self._runs:
                for series in self._read_run(run, first, end):
                    parts[series.detector - first].append(series)
            yield from map(_join_series, filter(None, parts))

    def _can_extend_run(self, batch: Batch) -> bool:
        detectors, _, values, durations_s = self._pending[0]
        if values.ndim != batch.values.ndim or (durations_s is None) != (batch.durations_s is None):
            return False
        return values.ndim == 1 or np.array_equal(detectors, batch.detectors)

    def _write_run(self) -> None:
        detector_parts, time_parts, value_parts, duration_parts = zip(*self._pending, strict=True)
        self._pending, self._pending_count = [], 0
        times_s, values = np.concatenate(time_parts), np.concatenate(value_parts, axis=-1)
        durations_s = None if duration_parts[0] is None else np.concatenate(duration_parts)
        if is_wide := values.ndim == 2:
            order = np.argsort(detector_parts[0])
            detectors = detector_parts[0][order]
            sizes = np.full(len(detectors), len(times_s))
        else:
            detectors = np.concatenate(detector_parts)
            # NumPy sorts 16-bit integers by radix.
            order = np.argsort(narrow_type(detectors), kind="stable")
            sizes, times_s = np.bincount(detectors[order]), times_s[order]
            durations_s = None if durations_s is None else durations_s[order]
            detectors = np.flatnonzero(sizes).astype(np.int32)
            sizes = sizes[detectors]
        if not len(detectors):
            return
        self.reading_counts[detectors] += sizes
        origin_s = float(np.floor(times_s.min()))
        times_ms = self._file.append_array(narrow_type(np.rint((times_s - origin_s) * 1e3)))
        offsets = np.concatenate([[0], np.cumsum(sizes)]).astype(np.int32)
        extent = self._file.append_array(values[order])
        stated = None if durations_s is None else self._file.append_array(durations_s)
        self._runs.append(Run(detectors, offsets, origin_s, times_ms, extent, stated, is_wide))

    def _read_run(self, run: Run, first: int, end: int) -> Iterator[Series]:
        """Yield the readings of the detectors [`first`, `end`), in file order."""
        low, high = run.detectors.searchsorted([first, end])
        if low == high:
            return
        start, stop = int(run.offsets[low]), int(run.offsets[high])
        values = self._file.read_array(run.values, start, stop)
        span = (0, int(run.offsets[1])) if run.is_wide else (start, stop)
        times_s = self._file.read_array(run.times_ms, *span) / 1e3 + run.origin_s
        durations_s = self._file.read_array(run.durations_s, *span) if run.durations_s else None
        bounds = pairwise((run.offsets[low : high + 1] - start).tolist())
        for detector, (left, right) in zip(run.detectors[low:high].tolist(), bounds, strict=True):
            rows = slice(None) if run.is_wide else slice(left, right)
            stated_s = None if durations_s is None else durations_s[rows]
            yield Series(detector, times_s[rows], values[left:right], stated_s)


def _join_series(pieces: list[Series]) -> Series:
    series = pieces[0]
    if len(pieces) > 1:
        times_s = np.concatenate([piece.times_s for piece in pieces])
        series = Series(series.detector, times_s, np.concatenate([p.values for p in pieces]))
        if any(piece.durations_s is not None for piece in pieces):
            durations_s = [
                np.full(len(piece.times_s), np.nan)
                if piece.durations_s is None
                else piece.durations_s
                for piece in pieces
            ]
            series = series._replace(durations_s=np.concatenate(durations_s))
    if (series.times_s[1:] < series.times_s[:-1]).any():
        return series.select_rows(np.argsort(series.times_s, kind="stable"))
    return series
