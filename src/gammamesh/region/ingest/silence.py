"""Whether half of a region's detectors are silent, from the readings of its applied entries.

The engine tests that only at the end of each page, and only a leader's engine is current.
"""

import numpy as np

from gammamesh.engine import SILENCE_S
from gammamesh.model.kernel import compile_codec
from gammamesh.model.reading import NO_READING
from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.packed import TIME_BITS, TIME_MASK, Integers, PackedReadings


@compile_codec
def record_newest_times(last_times_s: Integers, readings: PackedReadings) -> None:
    """Raise each slot's element of `last_times_s` to the second of its newest count."""
    for index in range(readings.shape[1]):
        slot, time_s = readings[0, index] >> TIME_BITS, readings[0, index] & TIME_MASK
        if readings[1, index] != NO_READING and slot < len(last_times_s):
            last_times_s[slot] = max(last_times_s[slot], time_s)


class SilenceTracker:
    """Silence is measured from the region's newest reading, whose own age the desk tests."""

    def __init__(self, layout: RegionLayout) -> None:
        owned_slots = layout.list_owned_slots(layout.region)
        self._slots = np.array([s for s in owned_slots if not layout.detectors[s].retired], int)
        self._last_times_s = np.full(len(layout.detectors), -1)
        self._first_s = self._log_index = -1

    def record_entry(self, log_index: int, time_s: int, readings: PackedReadings) -> None:
        """`time_s` is the log time after the entry. Call this for every applied entry."""
        if log_index != self._log_index + 1 or self._first_s <= 0:
            self._first_s = time_s  # A start or a snapshot: the earlier readings are unknown.
        self._log_index = log_index
        record_newest_times(self._last_times_s, readings)

    @property
    def is_half_silent(self) -> bool | None:
        """None until the entries of SILENCE_S have been applied."""
        times_s = self._last_times_s[self._slots]
        silent_s = int(times_s.max(initial=-1)) - SILENCE_S
        if silent_s < max(self._first_s, 0):
            return None
        return 2 * int(np.count_nonzero(times_s <= silent_s)) >= len(times_s)
