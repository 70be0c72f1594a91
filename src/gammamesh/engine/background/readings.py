"""A region's raw counts in pages of PAGE_S seconds: the recent ones, and any that arrived late."""

from collections.abc import Callable, Iterable

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from gammamesh.engine.arrays import NEVER_S, Counts, Flags, Floats, Indexes, compile_kernel
from gammamesh.model.intervals import Interval, merge_intervals
from gammamesh.model.reading import NO_READING

PAGE_S = 32
RETENTION_S = 640
"""A page is kept this long after its end or its last late reading."""

LATE_S = 16
"""A reading that is older than this when it arrives is tested as of its own time."""

FILL_PAUSE_S, FILL_TIMEOUT_S = 6, 64
"""[tuned] A backfill is filling an incomplete page until it pauses or lasts this long. A region's
detectors deliver a run of 48 s each in about 48 s."""

HOLE_SHAPES, HOLE_NEIGHBOR_COUNT = ((2, 8), (3, 4), (5, 2)), 4
"""[spec] A hole can hide a source. In one, that many of a slot and its nearest neighbors all lack
that many consecutive seconds. One slot makes no hole, because it cannot raise an alarm alone."""

MAX_SILENT_COUNT = 4
"""More silent detectors than this are an outage, which outlasts a minute and ends in a backfill."""

FILLED_HALO_SHARE = 0.8
"""[spec] Of the halo's readings in a page. The radio loses some for good, in runs of many slots."""

RESTORED_PAGE_COUNT = 8
"""Pages are restored in aligned groups of this many, because each read of the archive is slow."""


@compile_kernel
def _store_readings(
    page: Counts, first_s: int, slots: Indexes, times_s: Indexes, counts: Indexes
) -> int:
    """Store the readings that belong in `page` and are new. Return the oldest one's second."""
    oldest_s = NEVER_S
    for index in range(len(slots)):
        row, slot = times_s[index] - first_s, slots[index]
        if 0 <= row < PAGE_S and counts[index] >= 0 and page[row, slot] < 0:
            page[row, slot] = counts[index]
            oldest_s = min(oldest_s, times_s[index])
    return oldest_s


@compile_kernel
def append_sums(earlier: Floats, kept_count: int, counts: Counts, edges: Indexes) -> Floats:
    """Return the first `kept_count` bins of the sums `earlier`, and then those of `sum_rows`.

    Rows before the first of `counts` have no readings.
    """
    sums = np.empty((2, kept_count + len(edges) - 1, counts.shape[1]))
    for index in range(sums.shape[1]):
        for part in range(2):
            for slot in range(counts.shape[1]):
                sums[part, index, slot] = earlier[part, index, slot] if index < kept_count else 0.0
    for index in range(len(edges) - 1):
        totals, exposures = sums[0, kept_count + index], sums[1, kept_count + index]
        for row in range(max(edges[index], 0), edges[index + 1]):
            for slot in range(counts.shape[1]):
                totals[slot] += max(counts[row, slot], 0)
                exposures[slot] += counts[row, slot] >= 0
    return sums


@compile_kernel
def sum_rows(counts: Counts, edges: Indexes) -> Floats:
    """Return [2, bins, slots]: the sum and the number of the readings between the rows `edges`."""
    return append_sums(np.empty((2, 0, 0)), 0, counts, edges)


@compile_kernel
def find_gaps(edges_s: Indexes, exposures_s: Floats, is_counted: Flags) -> Flags:
    """Return the bins of `exposures_s` [bins, slots] that lack most readings of `is_counted`."""
    is_gap = np.empty(len(exposures_s), np.bool_)
    for index in range(len(exposures_s)):
        total_s, count = 0.0, 0
        for slot in range(len(is_counted)):
            total_s += exposures_s[index, slot] * is_counted[slot]
            count += is_counted[slot]
        is_gap[index] = 2 * total_s < max(count, 1) * (edges_s[index + 1] - edges_s[index])
    return is_gap


@compile_kernel
def measure_read_shares(edges_s: Indexes, exposures_s: Floats, first: int) -> Floats:
    """Return each slot's share of the seconds that have a reading, from bin `first` on."""
    shares = np.zeros(exposures_s.shape[1])
    for index in range(first, len(exposures_s)):
        for slot in range(len(shares)):
            shares[slot] += exposures_s[index, slot]
    for slot in range(len(shares)):
        shares[slot] /= edges_s[-1] - edges_s[first]
    return shares


@compile_kernel
def _find_read_slots(counts: Counts) -> Flags:
    is_read = np.zeros(counts.shape[1], np.bool_)
    for row in range(len(counts)):
        for slot in range(len(is_read)):
            is_read[slot] |= counts[row, slot] >= 0
    return is_read


def _has_hole(is_missing: Flags, neighborhoods: Indexes) -> bool:
    """Return whether a row of slots in `neighborhoods` has a hole in `is_missing` [rows, slots]."""
    for slot_count, length_s in HOLE_SHAPES:
        if length_s <= len(is_missing):
            is_run = np.asarray(sliding_window_view(is_missing, length_s, axis=0).all(axis=2))
            if (is_run * is_run[:, neighborhoods].sum(axis=2) >= slot_count).any():
                return True
    return False


def join_pages(
    get_page: Callable[[int], Counts | None],
    first_s: int,
    end_s: int,
    known_end_s: int,
    slot_count: int,
) -> Counts:
    """Return the rows from `first_s` up to `end_s`, with NO_READING from `known_end_s` on."""
    counts, stop_s = np.empty((end_s - first_s, slot_count), np.int32), min(end_s, known_end_s)
    for number in range(first_s // PAGE_S, (stop_s - 1) // PAGE_S + 1):
        page, page_s = get_page(number), number * PAGE_S
        low_s, high_s = max(page_s, first_s), min(page_s + PAGE_S, stop_s)
        if low_s < high_s:
            rows = NO_READING if page is None else page[low_s - page_s : high_s - page_s]
            counts[low_s - first_s : high_s - first_s] = rows
    if stop_s < end_s:
        counts[max(stop_s - first_s, 0) :] = NO_READING
    return counts


class ReadingStore:
    """`pages` maps time_s // PAGE_S to counts [PAGE_S, slots].

    `changed_pages` and `late_pages` collect the pages that got new readings, and new late ones.
    Their consumers remove them. So does that of `oldest_write_s`, the oldest new reading's second.
    """

    def __init__(self, nearest_slots: Indexes) -> None:
        self._slot_count = len(nearest_slots)
        self._neighborhoods = nearest_slots[:, : HOLE_NEIGHBOR_COUNT + 1]
        self.pages: dict[int, Counts] = {}
        self.changed_pages: set[int] = set()
        self.late_pages: set[int] = set()
        self.deferred_pages: set[int] = set()
        """Those of `late_pages` that await only a deferred test, with no late reading since."""
        self.oldest_write_s = NEVER_S
        self._written_s: dict[int, int] = {}
        """When each page last got a late reading or was restored, even if it stayed empty."""
        self._filling_since_s: dict[int, int] = {}
        """Since when each page that is filling has waited for its test."""
        self._due_s: dict[int, int] = {}
        """When each late page last became due for a test."""
        self._partial_pages: set[int] = set()
        """Those that a late reading has opened. Their other readings may have been dropped."""
        self._untested: dict[int, Flags] = {}

    def add_readings(self, slots: Indexes, times_s: Indexes, counts: Indexes, now_s: int) -> None:
        for number in np.unique(times_s // PAGE_S).tolist():
            is_known = number in self.pages or number in self._written_s
            if not is_known and number * PAGE_S < now_s - LATE_S:
                self._partial_pages.add(number)
            was_read = (page := self._open_page(number)) >= 0
            oldest_s = _store_readings(page, number * PAGE_S, slots, times_s, counts)
            self._mark_written(number, was_read, oldest_s, now_s)

    def mark_late_pages(self, numbers: Iterable[int]) -> None:
        """Count all readings of those pages as late and untested."""
        for number in numbers:
            self.late_pages.add(number)
            self.deferred_pages.discard(number)
            self._untested[number] = np.ones((PAGE_S, self._slot_count), bool)

    def find_untested(self, first_s: int, end_s: int) -> Flags:
        """Return the late readings [seconds, slots] that no rerun has been given."""
        counts = join_pages(self._select_untested, first_s, end_s, end_s, self._slot_count)
        return counts >= 0

    def mark_tested(self, number: int, is_tested: Flags) -> None:
        """Remove `is_tested` [the first seconds, slots] from the untested ones of page `number`."""
        if number in self._untested:
            self._untested[number][: len(is_tested)] &= ~is_tested

    def _select_untested(self, number: int) -> Counts | None:
        if number not in self._untested or number not in self.pages:
            return None
        return np.where(self._untested[number], self.pages[number], NO_READING)

    def list_filling_pages(self, is_own: Flags, now_s: int) -> set[int]:
        """Return the late pages that are about to get more readings. The others are due for a test.

        A neighbor's late readings may never arrive, so the first test of a page awaits only the
        slots `is_own`. A further test awaits the halo too.
        """
        self._due_s = {n: s for n, s in self._due_s.items() if now_s < s + FILL_TIMEOUT_S}
        since_s = {number: self._filling_since_s.get(number, now_s) for number in self.late_pages}
        self._filling_since_s = {
            number: first_s
            for number, first_s in since_s.items()
            if now_s < min(first_s + FILL_TIMEOUT_S, self._written_s.get(number, 0) + FILL_PAUSE_S)
            and number in self.pages
            and self._is_incomplete(number, is_own, now_s)
        }
        self._due_s |= dict.fromkeys(self.late_pages - self._filling_since_s.keys(), now_s)
        return set(self._filling_since_s)

    def _is_incomplete(self, number: int, is_own: Flags, now_s: int) -> bool:
        """Return whether page `number` lacks overdue readings that its next test awaits.

        Every page lacks some readings for good, so only a hole starts the wait. A few slots
        without a reading in that page or the last RETENTION_S are dead, and count in the coverage.
        """
        page = self.pages[number]
        is_missing = page[: max(now_s - LATE_S - number * PAGE_S, 0)] < 0
        if number not in self._due_s:
            is_missing &= is_own
        if number in self._filling_since_s:
            return bool(is_missing.any())
        is_live = _find_read_slots(page) | self.find_read_slots(now_s - RETENTION_S, now_s + 1)
        if np.count_nonzero(is_own & ~is_live) > MAX_SILENT_COUNT:
            is_live |= is_own
        is_halo_missing = is_missing[:, is_live & ~is_own]
        if is_halo_missing.sum() > (1 - FILLED_HALO_SHARE) * is_halo_missing.size:
            return True
        return _has_hole(is_missing & is_live & is_own, self._neighborhoods)

    def is_filling(self, span: Interval, now_s: int) -> bool:
        """Return whether a page of `span` is late, or got a late reading within FILL_PAUSE_S."""
        numbers = range(span[0] // PAGE_S, (span[1] - 1) // PAGE_S + 1)
        written_s = max(self._written_s.get(number, 0) for number in numbers)
        return now_s < written_s + FILL_PAUSE_S or not self.late_pages.isdisjoint(numbers)

    def take_dropped_spans(
        self, margin_page_count: int, now_s: int, first_s: int
    ) -> list[Interval]:
        """Return the seconds within `margin_page_count` of a late page that may have been dropped.

        The caller passes their readings to `restore_readings`. It lacks those before `first_s`, so
        such pages stay dropped or partial.
        """
        self._partial_pages.update(number for number in self.pages if number * PAGE_S < first_s)
        groups = {
            (number + offset) // RESTORED_PAGE_COUNT
            for number in self.late_pages
            for offset in range(-margin_page_count, margin_page_count + 1)
        }
        numbers = [
            number
            for group in groups
            for number in range(group * RESTORED_PAGE_COUNT, (group + 1) * RESTORED_PAGE_COUNT)
            if first_s <= number * PAGE_S < now_s - LATE_S
            and (
                number in self._partial_pages
                or not (number in self.pages or number in self._written_s)
            )
        ]
        self._partial_pages.difference_update(numbers)
        self._written_s |= dict.fromkeys(numbers, now_s)
        return merge_intervals((number * PAGE_S, (number + 1) * PAGE_S - 1) for number in numbers)

    def restore_readings(self, slots: Indexes, times_s: Indexes, counts: Indexes) -> None:
        """Store readings that were added and tested before, so they count as no change."""
        for number in np.unique(times_s // PAGE_S).tolist():
            page = self._open_page(number)
            oldest_s = _store_readings(page, number * PAGE_S, slots, times_s, counts)
            self.oldest_write_s = min(self.oldest_write_s, oldest_s)

    def add_counts(self, first_s: int, counts: Counts, now_s: int) -> None:
        for number in range(first_s // PAGE_S, (first_s + len(counts) - 1) // PAGE_S + 1):
            offset = number * PAGE_S - first_s
            rows = counts[max(offset, 0) : offset + PAGE_S]
            is_new_page = number not in self.pages
            was_read = (page := self._open_page(number)) >= 0
            target = page[max(-offset, 0) :][: len(rows)]
            is_new = True if is_new_page else (target < 0) & (rows >= 0)
            np.copyto(target, rows, "unsafe", is_new)
            if is_new_page or np.any(is_new):
                self._mark_written(number, was_read, first_s + max(offset, 0), now_s)

    def read(self, first_s: int, end_s: int, known_end_s: int) -> Counts:
        """Return the counts from one second before `first_s` through `end_s`.

        Seconds from `known_end_s` on are empty, so that a replay cannot look ahead.
        """
        return join_pages(self.pages.get, first_s - 1, end_s + 1, known_end_s, self._slot_count)

    def find_read_slots(self, first_s: int, end_s: int) -> Flags:
        """Return the slots that have a reading from `first_s` up to `end_s`."""
        return _find_read_slots(join_pages(self.pages.get, first_s, end_s, end_s, self._slot_count))

    def expire(self, now_s: int) -> list[int]:
        """Remove the pages that are no longer needed, and return their numbers."""
        oldest_s = now_s - RETENTION_S
        expired = [
            number
            for number in self.pages
            if number * PAGE_S < oldest_s
            and self._written_s.get(number, oldest_s) <= oldest_s
            and number not in self.late_pages
            and number not in self.changed_pages
        ]
        for number in expired:
            del self.pages[number]
            self._untested.pop(number, None)
        self._partial_pages.difference_update(expired)
        self._written_s = {key: s for key, s in self._written_s.items() if s > oldest_s}
        return expired

    def _open_page(self, number: int) -> Counts:
        if number not in self.pages:
            self.pages[number] = np.full((PAGE_S, self._slot_count), NO_READING, np.int32)
        return self.pages[number]

    def _mark_written(self, number: int, was_read: Flags, oldest_s: int, now_s: int) -> None:
        if oldest_s != NEVER_S:
            self.changed_pages.add(number)
            self.oldest_write_s = min(self.oldest_write_s, oldest_s)
        if oldest_s < now_s - LATE_S:
            self.late_pages.add(number)
            self.deferred_pages.discard(number)
            self._written_s[number] = now_s
            is_new = (self.pages[number] >= 0) & ~was_read
            is_new[now_s - LATE_S - number * PAGE_S :] = False
            self._untested[number] = is_new | self._untested.get(number, False)
