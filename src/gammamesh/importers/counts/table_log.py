"""The seconds that the readings of count tables were split into."""

import zlib

import numpy as np

from gammamesh.importers.counts.column_store import ColumnStore
from gammamesh.importers.counts.count_log import Columns, CountLog, Counts
from gammamesh.importers.counts.exposures import Readings
from gammamesh.model.reading import NO_READING


class TableLog(CountLog):
    """Stores each detector's seconds contiguously. Its range grows with each detector added."""

    def __init__(self, min_s: int, max_s: int, detector_count: int) -> None:
        """All readings must lie within [`min_s`, `max_s`]."""
        super().__init__(max_s, min_s, detector_count)
        self._seconds = ColumnStore()
        self._min_s, self._waits_s = min_s, np.zeros(max_s - min_s + 1, np.int32)

    def add_readings(self, detector: int, detector_id: str, readings: Readings) -> None:
        """Split each sum over the seconds of its exposure, by a multinomial draw.

        A Poisson sum gives independent Poisson seconds. Where readings overlap, the later one
        replaces those seconds. The split is seeded by the detector's id.
        """
        starts_s, sums, lengths_s = readings
        self.first_s = min(self.first_s, int(starts_s.min()))
        self.end_s = max(self.end_s, int((starts_s + lengths_s).max()))
        is_present = sums != NO_READING
        if lengths_s.max() == 1 or not is_present.any():
            self._seconds.write_column(detector, starts_s, sums)
            return
        generator = np.random.default_rng(zlib.crc32(detector_id.encode()))
        time_parts, count_parts = [], []
        for length_s in np.unique(lengths_s[is_present]).tolist():
            is_selected = is_present & (lengths_s == length_s)
            times_s = starts_s[is_selected, None] + np.arange(length_s)
            shares = np.full(length_s, 1 / length_s)
            time_parts.append(times_s.ravel())
            count_parts.append(generator.multinomial(sums[is_selected], shares).ravel())
            indexes, waits_s = times_s - self._min_s, np.arange(length_s, 0, -1) * (length_s > 1)
            self._waits_s[indexes] = np.maximum(self._waits_s[indexes], waits_s)
        self._seconds.write_column(
            detector, np.concatenate(time_parts), np.concatenate(count_parts)
        )

    def get_available_s(self, time_s: int) -> int:
        """Return the latest end of the intervals longer than a second that hold `time_s`."""
        index = time_s - self._min_s
        return time_s + int(self._waits_s[index]) if 0 <= index < len(self._waits_s) else time_s

    def _fill_counts(self, counts: Counts, first_s: int, columns: Columns | None) -> None:
        detectors = range(self.detector_count) if columns is None else np.asarray(columns).tolist()
        self._seconds.fill_rows(counts, first_s, detectors)
