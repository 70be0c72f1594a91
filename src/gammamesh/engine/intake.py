"""Holds readings until the history has room for them."""

from collections import deque

import numpy as np

from gammamesh.engine.arrays import Counts, Indexes
from gammamesh.engine.history import History

NEVER_S = 2**62


class Intake:
    """`late_span_s` is the interval of the readings that arrived after their block was learned."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._readings: list[tuple[Indexes, Indexes, Indexes]] = []
        self._rows: deque[tuple[int, Counts]] = deque()
        self.late_span_s: tuple[int, int] | None = None

    def add_readings(self, slots: Indexes, times_s: Indexes, counts: Indexes) -> None:
        if len(slots):
            slots, times_s, counts = (np.array(a, np.int64) for a in (slots, times_s, counts))
            self._readings.append((slots, times_s, counts))

    def add_counts(self, first_s: int, counts: Counts) -> None:
        slot_count = self._history.counts.shape[1]
        if counts.ndim != 2 or counts.shape[1] != slot_count:
            raise ValueError(f"counts has shape {counts.shape}, not [seconds, {slot_count}]")
        self._rows.append((first_s, np.require(counts, np.int32, ["C", "W"])))

    def find_oldest_s(self, floor_s: int) -> int:
        """Return the oldest second from `floor_s` on that is waiting, or NEVER_S."""
        seconds = [
            max(first_s, floor_s) for first_s, rows in self._rows if first_s + len(rows) > floor_s
        ]
        seconds += [
            int(times_s.min(initial=NEVER_S, where=times_s >= floor_s))
            for _, times_s, _ in self._readings
        ]
        return min(seconds, default=NEVER_S)

    def store(self, horizon_s: int) -> None:
        """Move everything through `horizon_s` into the history."""
        while self._rows and self._rows[0][0] <= horizon_s:
            first_s, counts = self._rows.popleft()
            row_count = horizon_s + 1 - first_s
            self._history.store_rows(first_s, counts[:row_count])
            if row_count < len(counts):
                self._rows.appendleft((horizon_s + 1, counts[row_count:]))
        waiting, self._readings = self._readings, []
        for slots, times_s, values in waiting:
            oldest_s, newest_s, future_count = self._history.store_readings(
                slots, times_s, values, horizon_s
            )
            if newest_s >= 0:
                span_s = self.late_span_s or (oldest_s, newest_s)
                self.late_span_s = min(span_s[0], oldest_s), max(span_s[1], newest_s)
            if future_count:
                is_future = times_s > horizon_s
                self._readings.append((slots[is_future], times_s[is_future], values[is_future]))
