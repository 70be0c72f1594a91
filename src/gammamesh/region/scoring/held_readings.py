"""Late readings whose test has to wait for the repair of the archive.

A late reading is tested beside the other detectors' readings of its time, which come from the
archive. Without them, a source is missed, or one detector's rise passes for a strong source.
"""

from collections.abc import Iterable

import numpy as np

from gammamesh.engine import LATE_CONTEXT_S, LATE_S, PAGE_S
from gammamesh.model.intervals import Interval, merge_intervals, subtract_intervals
from gammamesh.protocol.codec.packed import (
    NO_READINGS,
    TIME_BITS,
    TIME_MASK,
    Integers,
    PackedReadings,
    join_readings,
)

MAX_HELD_AGE_S = 4 * 3600
"""Detectors deliver readings up to 2 h late, and the repair of those 2 h takes less than 2 h."""


class HeldReadings:
    """`spans_s` are the pages of `own_slots` that await a test. Each checkpoint stores them.

    In the methods, `complete_s` is the start of the first page from which the archive has no gap.
    """

    def __init__(self, own_slots: Integers, spans_s: Iterable[Interval] = ()) -> None:
        self.spans_s = list(spans_s)
        self._own_slots = own_slots
        self._readings = NO_READINGS

    def hold_readings(
        self, readings: PackedReadings, complete_s: int, time_s: int
    ) -> PackedReadings:
        """Return those of `readings` that an engine at `time_s` can take now.

        One whose own page is complete is among them, so that it delays no alarm. It is tested again
        once its context is complete too.
        """
        times_s = readings[0] & TIME_MASK
        is_waiting = times_s < min(time_s - LATE_S, _get_testable_s(complete_s))
        if not is_waiting.any():
            return readings
        is_own = np.isin(readings[0] >> TIME_BITS, self._own_slots)
        starts_s = (np.unique(times_s[is_waiting & is_own] // PAGE_S) * PAGE_S).tolist()
        self.spans_s = merge_intervals([*self.spans_s, *((s, s + PAGE_S - 1) for s in starts_s)])
        is_held = is_waiting & (times_s < complete_s)
        self._readings = join_readings([self._readings, readings.compress(is_held, axis=1)])
        return readings.compress(~is_held, axis=1)

    def take_testable(self, complete_s: int) -> tuple[list[Interval], PackedReadings]:
        """Remove and return the spans and the readings whose context is complete."""
        return self._take_seconds((_get_testable_s(complete_s), TIME_MASK))

    def take_expired_spans(self, time_s: int) -> list[Interval]:
        """Give up those that no replica's archive can complete, as after the loss of two disks."""
        if self.spans_s and self.spans_s[-1][1] >= time_s - MAX_HELD_AGE_S:
            return []  # They expire together, so that one decision names them.
        return self._take_seconds((0, time_s - MAX_HELD_AGE_S))[0]

    def _take_seconds(self, span_s: Interval) -> tuple[list[Interval], PackedReadings]:
        if not (self.spans_s or self._readings.size):
            return [], NO_READINGS
        kept_s, times_s = subtract_intervals(self.spans_s, [span_s]), self._readings[0] & TIME_MASK
        is_taken = (span_s[0] <= times_s) & (times_s <= span_s[1])
        taken = subtract_intervals(self.spans_s, kept_s), self._readings.compress(is_taken, axis=1)
        self.spans_s, self._readings = kept_s, self._readings.compress(~is_taken, axis=1)
        return taken


def _get_testable_s(complete_s: int) -> int:
    return complete_s and complete_s + LATE_CONTEXT_S
