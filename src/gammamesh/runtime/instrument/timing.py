"""Dates a counter's lines, which may be held up and then arrive in a burst, byte by byte."""

import math

from gammamesh.model.reading import NO_READING

MAX_LATENESS_S = 0.5
BURST_GAP_S = 0.6
"""A burst ends after this silence. It is below 1 s, so that regular lines never extend a burst."""
MAX_FIRST_BURST_S = 60.0

DatedCount = tuple[int, float]
"""(count, the monotonic time at which its second ended)."""


class BurstAssembler:
    """A line that arrives on time is released at once. A late one waits for the rest of its burst.

    Call `release_counts` at `deadline`.
    """

    def __init__(self, now: float) -> None:
        self.deadline = math.inf
        self._counts: list[int] = []
        self._arrived_at = now
        self._last_ended_at = now - MAX_FIRST_BURST_S

    def add_counts(self, counts: list[int], now: float) -> list[DatedCount]:
        self._counts += counts
        # Text that leaves no second for itself, such as a status line, is no missing reading.
        while (
            NO_READING in self._counts
            and self._last_ended_at + len(self._counts) - now > MAX_LATENESS_S
        ):
            self._counts.remove(NO_READING)
        if not self._counts:
            return []
        self._arrived_at, self.deadline = now, now + BURST_GAP_S
        expected_at = self._last_ended_at + len(self._counts)
        if now - expected_at > MAX_LATENESS_S:
            return []
        if self._counts == [NO_READING]:
            return []  # A count may follow it within the same second, before `deadline`.
        if len(self._counts) > 1:
            # The burst fills the silence before it, so it continues the earlier lines' phase.
            self._arrived_at = min(now, expected_at)
        return self.release_counts()

    def release_counts(self) -> list[DatedCount]:
        """Date the waiting counts to consecutive seconds that end at the last one's arrival."""
        counts, self._counts, self.deadline = self._counts, [], math.inf
        self._last_ended_at = self._arrived_at
        first_ended_at = self._arrived_at - len(counts) + 1
        return [(count, first_ended_at + index) for index, count in enumerate(counts)]
