"""Dates a counter's lines, which may be held up and then arrive in a burst, byte by byte."""

import math
from typing import Self

from gammamesh.model.reading import NO_READING
from gammamesh.runtime.instrument.labels import DoubtfulCount, LabelHistory
from gammamesh.runtime.logs import log_event

MAX_LATENESS_S = 0.5
BURST_GAP_S = 0.6
"""A burst ends after this silence. It is below 1 s, so that regular lines never extend a burst."""
MAX_FIRST_BURST_S = 60.0
MAX_PERIOD_ERROR_S = 0.12
"""By how much each line may leave the grid of seconds."""

DatedCount = tuple[int, float]
"""(count, the monotonic time at which its second ended)."""


class _DeferredCount(int):
    """Equals NO_READING, and so is dated as a status line. With a second, it is `count`."""

    count: int
    arrived_at: float

    def __new__(cls, count: int, arrived_at: float) -> Self:
        result = super().__new__(cls, NO_READING)
        result.count, result.arrived_at = int(count), arrived_at
        return result


class BurstAssembler:
    """A count that arrives on time is released at once. A late one waits for the rest of its burst.

    NO_READING stands for a second if it is a missing or corrupt count, and for none if it is a
    status line. Only the length of the silence before a burst tells which.
    Call `release_counts` at `deadline`.
    """

    def __init__(self, now: float) -> None:
        self.deadline = math.inf
        self._counts: list[int] = []
        self._arrived_at = self._count_arrived_at = now
        self._last_ended_at = self._known_ended_at = now - MAX_FIRST_BURST_S
        self._has_status_lines = False
        self._labels = LabelHistory()

    def add_counts(self, counts: list[int], now: float) -> list[DatedCount]:
        is_overdue = now >= self.deadline and set(self._counts) == {NO_READING}
        released = self.release_counts() if is_overdue else []
        classified = (self._labels.classify_count(count, now) for count in counts)
        counts = [
            _DeferredCount(count, now) if isinstance(count, DoubtfulCount) else count
            for count in classified
            if count is not None
        ]
        return released + self._add_classified(counts, now) if counts else released

    def _add_classified(self, counts: list[int], now: float) -> list[DatedCount]:
        waiting_count, is_in_burst = len(self._counts), _has_counts(self._counts)
        is_filled = waiting_count > 0 and NO_READING not in _resolve_counts(self._counts)
        is_complete = is_filled and self._compute_lateness_s(self._arrived_at) <= MAX_LATENESS_S
        if is_complete and not _has_counts(_resolve_counts(counts)):
            return []
        self._counts += counts
        # Text that leaves no second for itself is a status line.
        while NO_READING in self._counts and self._compute_lateness_s(now) < -MAX_LATENESS_S:
            self._remove_status_line()
            self._has_status_lines = True
        if _has_counts(counts):
            self._count_arrived_at, self.deadline = now, now + BURST_GAP_S
        elif len(self._counts) > waiting_count or now in self._list_deferred_arrivals():
            # Status lines between regular counts must not keep a burst open.
            self.deadline = min(self.deadline, now + BURST_GAP_S)
            if self._list_deferred_arrivals():  # The second's own count may still come.
                self.deadline = max(self.deadline, self._last_ended_at + 1 + MAX_LATENESS_S)
        else:
            return []
        self._arrived_at = now
        lateness_s = self._compute_lateness_s(now)
        if is_in_burst and -lateness_s > MAX_LATENESS_S + MAX_PERIOD_ERROR_S * waiting_count:
            # A backlog ends once it has filled the silence, so these lines are no seconds.
            self._counts, self._known_ended_at = self._counts[-1:], now - 1
        elif lateness_s > MAX_LATENESS_S or is_in_burst or NO_READING in self._counts:
            return []
        return self.release_counts()

    def release_counts(self) -> list[DatedCount]:
        """Date the waiting counts to consecutive seconds that end at the last one's arrival.

        Those before a NO_READING that may be a status line have no known second, and are dropped.
        """
        self._count_arrived_at = max([self._count_arrived_at, *self._list_deferred_arrivals()])
        self._counts = _resolve_counts(self._counts)
        lateness_s = self._compute_lateness_s(self._arrived_at)
        counts, self._counts, self.deadline = self._counts, [], math.inf
        has_counts = _has_counts(counts)
        if not has_counts:
            # A status line may come at any phase of the counts' seconds.
            self._arrived_at = self._last_ended_at + round(self._arrived_at - self._last_ended_at)
        elif len(counts) > 1 and lateness_s <= MAX_LATENESS_S:
            # The burst fills the silence before it, so it continues the earlier lines' phase.
            self._arrived_at -= max(lateness_s, 0)
        is_ambiguous = self._has_status_lines or lateness_s > MAX_LATENESS_S
        if is_ambiguous and has_counts and NO_READING in counts:
            first_index = len(counts) - counts[::-1].index(NO_READING)
            if dropped_count := first_index - counts.count(NO_READING):
                log_event("counts_are_undated", dropped_count=dropped_count)
            counts = counts[first_index:]
            self._arrived_at = min(self._arrived_at, self._count_arrived_at)
        if has_counts or not is_ambiguous:
            self._known_ended_at = self._arrived_at
        self._last_ended_at = self._arrived_at
        first_ended_at = self._arrived_at - len(counts) + 1
        return [(count, first_ended_at + index) for index, count in enumerate(counts)]

    def _remove_status_line(self) -> None:
        """Remove the first line without a count, or else the last deferred count.

        If a deferred count precedes that one, either may be the count, so their second has none.
        """
        if NO_READING in (resolved := _resolve_counts(self._counts)):
            del self._counts[resolved.index(NO_READING)]
            return
        index = len(self._counts) - 1 - self._counts[::-1].index(NO_READING)
        del self._counts[index]
        if index and isinstance(self._counts[index - 1], _DeferredCount):
            self._counts[index - 1] = NO_READING

    def _list_deferred_arrivals(self) -> list[float]:
        return [count.arrived_at for count in self._counts if isinstance(count, _DeferredCount)]

    def _compute_lateness_s(self, now: float) -> float:
        """Return `now` less the time at which the last waiting line was due.

        Counts follow the last line that is known to have stood for a second.
        """
        has_counts = _has_counts(_resolve_counts(self._counts))
        ended_at = self._known_ended_at if has_counts else self._last_ended_at
        return now - ended_at - len(self._counts)


def _resolve_counts(counts: list[int]) -> list[int]:
    return [count.count if isinstance(count, _DeferredCount) else count for count in counts]


def _has_counts(counts: list[int]) -> bool:
    return any(count != NO_READING for count in counts)
