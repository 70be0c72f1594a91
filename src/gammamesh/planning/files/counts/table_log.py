"""The seconds that the readings of count tables were dealt into."""

import zlib
from typing import NamedTuple

import numpy as np

from gammamesh.model.reading import NO_READING
from gammamesh.planning.files.counts.cells import Values, narrow_type
from gammamesh.planning.files.counts.count_log import Columns, CountLog, Counts
from gammamesh.planning.files.counts.scratch_file import Extent, ScratchFile
from gammamesh.planning.files.counts.timing import Starts

TILE_DETECTOR_COUNT = 64
"""Columns are transposed in groups, which stay in the cache."""


class Column(NamedTuple):
    first_s: int
    end_s: int
    extent: Extent


class TableLog(CountLog):
    """Stores each detector's seconds contiguously. Its range grows with each detector added."""

    def __init__(self, min_s: int, max_s: int, detector_count: int) -> None:
        """All readings must lie within [`min_s`, `max_s`]."""
        super().__init__(max_s, min_s, detector_count)
        self._file = ScratchFile()
        self._columns: dict[int, Column] = {}
        self._min_s, self._waits_s = min_s, np.zeros(max_s - min_s + 1, np.int16)

    def add_readings(
        self, detector: int, detector_id: str, starts_s: Starts, sums: Values, exposure_s: int
    ) -> None:
        """Deal each sum over the `exposure_s` seconds from its start, by a multinomial split.

        A Poisson sum gives independent Poisson seconds. Where readings overlap, the later one
        replaces those seconds. The split is seeded by the detector's id.
        """
        first_s, end_s = int(starts_s[0]), int(starts_s[-1]) + exposure_s
        self.first_s, self.end_s = min(self.first_s, first_s), max(self.end_s, end_s)
        indexes, seconds = starts_s - first_s, sums
        if exposure_s > 1:
            is_present = sums != NO_READING
            generator = np.random.default_rng(zlib.crc32(detector_id.encode()))
            seconds = generator.multinomial(sums[is_present], np.full(exposure_s, 1 / exposure_s))
            indexes = indexes[is_present, None] + np.arange(exposure_s)
            waits_s = self._waits_s[first_s - self._min_s :]
            waits_s[indexes] = np.maximum(waits_s[indexes], np.arange(exposure_s, 0, -1))
            seconds = narrow_type(seconds)
        counts = np.full(end_s - first_s, NO_READING, seconds.dtype)
        counts[indexes] = seconds
        self._columns[detector] = Column(first_s, end_s, self._file.append_array(counts))

    def get_available_s(self, time_s: int) -> int:
        """Return the latest end of the intervals longer than a second that hold `time_s`."""
        index = time_s - self._min_s
        return time_s + int(self._waits_s[index]) if 0 <= index < len(self._waits_s) else time_s

    def _fill_counts(self, counts: Counts, first_s: int, columns: Columns | None) -> None:
        detectors = range(self.detector_count) if columns is None else np.asarray(columns).tolist()
        for index in range(0, len(detectors), TILE_DETECTOR_COUNT):
            group = detectors[index : index + TILE_DETECTOR_COUNT]
            tile = np.full((len(group), len(counts)), NO_READING, np.int32)
            for row, column in zip(tile, map(self._columns.get, group), strict=True):
                if column is None:
                    continue
                start_s, stop_s = (
                    max(first_s, column.first_s),
                    min(first_s + len(row), column.end_s),
                )
                if start_s < stop_s:
                    row[start_s - first_s : stop_s - first_s] = self._file.read_array(
                        column.extent, start_s - column.first_s, stop_s - column.first_s
                    )
            counts[:, index : index + len(group)] = tile.T
