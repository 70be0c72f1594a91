"""Counts on disk, read by time range: one count a second and one column a detector."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from datetime import UTC, tzinfo
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.errors import InputError
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.model.status import DetectorFault

CHUNK_CELL_COUNT = 1 << 23

Counts = NDArray[np.int32]
Columns = Sequence[int] | NDArray[np.intp]


class LoggedFault(NamedTuple):
    """The rows of site file row `detector` show `fault` from `first_s` through `last_s`."""

    detector: int
    fault: DetectorFault
    first_s: int
    last_s: int


class DroppedReadings(NamedTuple):
    """The rows of `detector` that the cleaning stage left out, in time order."""

    detector: int
    starts_s: NDArray[np.int64]
    lengths_s: NDArray[np.int64]


class CountLog(ABC):
    """The counts of site time [`first_s`, `end_s`). `notes` say how the files were read.

    Times are shown in `zone`, which is None if the timestamps have none. `max_interval_s` is the
    longest logging interval of any detector. `faults` are those found in rows of over a second.
    """

    def __init__(self, first_s: int, end_s: int, detector_count: int) -> None:
        self.first_s, self.end_s, self.detector_count = first_s, end_s, detector_count
        self.notes: list[str] = []
        self.faults: list[LoggedFault] = []
        self.dropped: list[DroppedReadings] = []
        self.zone: tzinfo | None = UTC
        self.max_interval_s = 1

    def read_seconds(self, first_s: int, end_s: int, columns: Columns | None = None) -> Counts:
        """Return [seconds, site rows or `columns`] of the part of the range that the log has."""
        first_s = max(first_s, self.first_s)
        end_s = max(first_s, min(end_s, self.end_s))
        column_count = self.detector_count if columns is None else len(columns)
        counts = np.full((end_s - first_s, column_count), NO_READING, np.int32)
        if counts.size:
            self._fill_counts(counts, first_s, columns)
        return counts

    def get_available_s(self, time_s: int) -> int:
        """Return the earliest date of a decision that uses the counts through second `time_s`."""
        return time_s

    def list_array_paths(self) -> list[Path]:
        """Return the .npy files that hold these counts, if there are any."""
        return []

    def write_array(self, path: Path) -> None:
        """Write all counts as a .npy file."""
        shape = (self.end_s - self.first_s, self.detector_count)
        try:
            with path.open("wb") as file:
                header = {"descr": "<i4", "fortran_order": False, "shape": shape}
                np.lib.format.write_array_header_1_0(file, header)
                for first, end in split_rows(shape[0], self.detector_count):
                    file.write(self.read_seconds(self.first_s + first, self.first_s + end).data)
        except OSError as error:
            raise InputError(f"{path}: {error.strerror}") from None

    @abstractmethod
    def _fill_counts(self, counts: Counts, first_s: int, columns: Columns | None) -> None: ...


class ArrayLog(CountLog):
    """.npy files, each of which continues the one before it."""

    def __init__(self, paths: Sequence[Path], detector_count: int) -> None:
        self._files: list[tuple[int, _ArrayFile]] = []
        end_s = 0
        for path in paths:
            self._files.append((end_s, _ArrayFile(path, detector_count)))
            end_s += self._files[-1][1].shape[0]
        super().__init__(0, end_s, detector_count)

    def list_array_paths(self) -> list[Path]:
        return [file.path for _, file in self._files]

    def _fill_counts(self, counts: Counts, first_s: int, columns: Columns | None) -> None:
        for file_first_s, file in self._files:
            shift = first_s - file_first_s
            start, stop = max(shift, 0), min(shift + len(counts), file.shape[0])
            for first, end in split_rows(stop - start, self.detector_count):
                rows = file.map_rows(start + first, start + end)
                index = start + first - shift
                counts[index : index + len(rows)] = rows if columns is None else rows[:, columns]


def split_rows(row_count: int, column_count: int) -> Iterator[tuple[int, int]]:
    """Yield ranges of rows that each hold about CHUNK_CELL_COUNT cells."""
    step = CHUNK_CELL_COUNT // column_count + 1
    return ((first, min(first + step, row_count)) for first in range(0, row_count, step))


class _ArrayFile:
    """Maps only the rows that are being read, so that resident memory stays bounded."""

    def __init__(self, path: Path, detector_count: int) -> None:
        self.path = path
        try:
            with path.open("rb") as file:
                is_first_version = np.lib.format.read_magic(file) == (1, 0)
                self.shape, self._is_fortran, self._dtype = (
                    np.lib.format.read_array_header_1_0(file)
                    if is_first_version
                    else np.lib.format.read_array_header_2_0(file)
                )
                self._offset_bytes = file.tell()
        except OSError as error:
            raise InputError(f"{path}: {error.strerror}") from None
        except (ValueError, OverflowError) as error:
            raise InputError(f"{path}: not a complete .npy array: {error}") from None
        if len(self.shape) != 2 or self.shape[1] != detector_count or self.shape[0] < 1:
            raise InputError(
                f"{path}: shape is {self.shape}; expected (seconds, {detector_count}), "
                "one column per site file row"
            )
        if self._dtype.kind not in "iu":
            raise InputError(f"{path}: dtype is {self._dtype}; expected int32")
        self._row_bytes = detector_count * self._dtype.itemsize
        if path.stat().st_size < self._offset_bytes + self.shape[0] * self._row_bytes:
            raise InputError(f"{path}: not a complete .npy array of shape {self.shape}")
        for first, end in split_rows(*self.shape):
            self._check_range(first, self.map_rows(first, end))

    def map_rows(self, first: int, end: int) -> Counts:
        if self._is_fortran:
            whole = np.memmap(self.path, self._dtype, "r", self._offset_bytes, self.shape, "F")
            return np.asarray(whole[first:end])
        offset_bytes = self._offset_bytes + first * self._row_bytes
        shape = (end - first, self.shape[1])
        return np.asarray(np.memmap(self.path, self._dtype, "r", offset_bytes, shape))

    def _check_range(self, first_row: int, rows: Counts) -> None:
        if rows.min() < NO_READING or (rows.dtype != np.int32 and rows.max() > MAX_COUNT):
            row, column = np.argwhere((rows < NO_READING) | (rows > MAX_COUNT))[0]
            raise InputError(
                f"{self.path}, row {first_row + row}, column {column}: count "
                f"{rows[row, column]} is outside the range {NO_READING} to {MAX_COUNT}"
            )
