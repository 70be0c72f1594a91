"""Applies the engine's cleaning stage to loggers' rows, before they are split into seconds.

The split makes a frozen or corrupt sum look like Poisson seconds, so only the rows show it.
"""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine import (
    CATCH_UP,
    COPIED,
    USED,
    Block,
    Codes,
    Counts,
    Finding,
    Floats,
    classify_readings,
    find_cycles,
    is_beside_source,
    list_findings,
)
from gammamesh.importers.counts.column_store import ColumnStore
from gammamesh.importers.counts.count_log import DroppedReadings, LoggedFault
from gammamesh.importers.counts.exposures import Readings
from gammamesh.importers.counts.scratch_file import Extent, ScratchFile
from gammamesh.importers.counts.timing import Starts
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.model.signature import HEALTHY
from gammamesh.model.site import Site
from gammamesh.model.status import DetectorFault


class RowCleaner:
    """Holds the detectors that log a sum of `exposure_s` every `interval_s`, as one matrix.

    Their sums are multiples of `quantum`.
    """

    def __init__(self, site: Site, interval_s: int, exposure_s: int, quantum: int) -> None:
        self._site, self._interval_s, self._exposure_s = site, interval_s, exposure_s
        self._quantum = quantum
        self._matrix, self._file = ColumnStore(), ScratchFile()
        self._extents: dict[int, tuple[Extent, int]] = {}
        self._cycles: dict[int, Starts] = {}
        self._first_rows: list[int] = []
        self._end_rows: list[int] = []
        self.dropped: list[DroppedReadings] = []
        self.faults: dict[tuple[int, DetectorFault], LoggedFault] = {}

    def add_readings(self, detector: int, readings: Readings) -> None:
        rows, is_present = self._find_rows(readings.starts_s), readings.sums != NO_READING
        sums = np.rint(readings.sums * (self._exposure_s / readings.lengths_s)).clip(0, MAX_COUNT)
        sums = np.where(is_present, sums, NO_READING).astype(np.int32)
        self._cycles[detector] = rows[find_cycles(sums, self._exposure_s, self._quantum)]
        self._matrix.write_column(detector, rows, sums)
        self._extents[detector] = self._file.append_array(np.array(readings, np.int64)), len(rows)
        self._first_rows.append(int(rows.min()))
        self._end_rows.append(int(rows.max()) + 1)

    def clean_readings(self) -> Iterator[tuple[int, Readings]]:
        """Yield each detector's readings without the misreported ones, and fill `faults`.

        `dropped` lists the readings that are left out.
        """
        detectors, origin = list(self._extents), min(self._first_rows)
        positions = _list_positions(self._site)[detectors]

        def read_rows(first: int, end: int) -> Counts:
            values = np.empty((end - first, len(detectors)), np.int32)
            self._matrix.fill_rows(values, origin + first, detectors)
            return values

        marks: dict[int, list[tuple[Starts, Codes]]] = defaultdict(list)
        row_count = max(self._end_rows) - origin
        for block in classify_readings(
            read_rows, row_count, positions, self._exposure_s, self._quantum
        ):
            self._mark_cycles(block, origin, detectors)
            is_masked = (block.codes != HEALTHY) & (block.codes < USED)
            for slot in np.flatnonzero(is_masked.any(axis=0)).tolist():
                rows = np.flatnonzero(is_masked[:, slot])
                marks[slot].append((origin + block.first_row + rows, block.codes[rows, slot]))
            for finding in list_findings(
                block.values, block.codes, self._exposure_s, self._quantum
            ):
                self._record_fault(detectors[finding.slot], finding, block, origin, positions)
        for slot, (detector, (extent, length)) in enumerate(self._extents.items()):
            readings = Readings(*self._file.read_array(extent, 0, 3 * length).reshape(3, -1))
            if slot in marks:
                rows, codes = map(np.concatenate, zip(*marks.pop(slot), strict=True))
                cleaned = self._apply_codes(readings, rows, codes)
                if (is_dropped := (cleaned.sums < 0) & (readings.sums >= 0)).any():
                    starts_s, _, lengths_s = (array[is_dropped] for array in readings)
                    self.dropped.append(DroppedReadings(detector, starts_s, lengths_s))
                readings = cleaned
            yield detector, readings

    def _mark_cycles(self, block: Block, origin: int, detectors: list[int]) -> None:
        """Add the cycles that are longer than a block to its codes."""
        for slot, detector in enumerate(detectors):
            if len(self._cycles[detector]):
                rows = self._cycles[detector] - origin - block.first_row
                block.codes[rows[(rows >= 0) & (rows < len(block.codes))], slot] = COPIED

    def _find_rows(self, starts_s: Starts) -> Starts:
        """Return the matrix rows of `starts_s`, which keep the phase of the first."""
        steps = np.rint((starts_s - starts_s[0]) / self._interval_s).astype(np.int64)
        rows: Starts = starts_s[0] // self._interval_s + steps
        return rows

    def _apply_codes(self, readings: Readings, marked_rows: Starts, codes: Codes) -> Readings:
        """Drop the readings of `marked_rows`, but spread a catch-up sum over its marked stall."""
        starts_s, sums, lengths_s = (array.copy() for array in readings)
        rows = self._find_rows(starts_s)
        sums[np.isin(rows, marked_rows)] = NO_READING
        stalled = marked_rows[codes == CATCH_UP]
        for stall in np.split(stalled, np.flatnonzero(np.diff(stalled) > 1) + 1):
            if len(stall) < 2 or self._exposure_s != self._interval_s:
                continue
            indexes = np.arange(*rows.searchsorted([stall[0], stall[-1] + 1]))
            index = indexes[readings.sums[indexes].argmax()]
            starts_s[index] -= (rows[index] - stall[0]) * self._interval_s
            lengths_s[index] = len(stall) * self._interval_s
            sums[index] = _sum_stall(readings.sums, indexes)
        return Readings(starts_s, sums, lengths_s)

    def _record_fault(
        self, detector: int, finding: Finding, block: Block, origin: int, positions: Floats
    ) -> None:
        fault = finding.fault
        is_copy = fault is DetectorFault.COPIED_READINGS
        if not is_copy and is_beside_source(
            finding, block.values, block.codes, positions, self._exposure_s
        ):
            if fault in (DetectorFault.CORRUPT_READINGS, DetectorFault.CATCH_UP_SUMS):
                return
            fault = DetectorFault.OVERLOADED
        elif finding.is_used and fault is not DetectorFault.MOVING_AVERAGE:
            return
        first_s = (origin + block.first_row + finding.first_row) * self._interval_s
        last_s = (origin + block.first_row + finding.end_row) * self._interval_s - 1
        known = self.faults.get((detector, fault), LoggedFault(detector, fault, first_s, last_s))
        self.faults[detector, fault] = known._replace(last_s=last_s)


def _list_positions(site: Site) -> Floats:
    """Return [detectors, 4] as in `Geometry`, with the least height that a source leaves."""
    efficiencies = np.ones(len(site.ids)) if site.efficiency is None else site.efficiency
    return np.column_stack([site.x_m, site.y_m, site.height_m / 2, efficiencies])


def _sum_stall(sums: NDArray[np.int64], indexes: Starts) -> int:
    """Return the counts in the rows `indexes`. A row that repeats the one before it has none."""
    is_new = (indexes == 0) | (sums[indexes] != sums[indexes - 1])
    return min(int(sums[indexes[is_new]].clip(0).sum()), MAX_COUNT)
