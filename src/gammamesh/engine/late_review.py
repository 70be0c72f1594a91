"""Schedules the tests of late readings, so that they do not hold up a replica's event loop."""

from gammamesh.engine.arrays import Flags
from gammamesh.engine.history import FINE_PAGE_COUNT, History
from gammamesh.engine.readings import LATE_S, PAGE_S
from gammamesh.engine.reviewer import Reviewer

MAX_BATCH_PAGE_COUNT = 8
"""[spec] A batch takes no further late page once it has this many pages to test."""
RECENT_S = LATE_S // 2
"""[spec] Newer seconds are left to the review of the present."""
LEADER_FITS_PER_S, FOLLOWER_FITS_PER_S, MAX_FIT_CREDIT = 8, 2, 12
"""[spec] A fit and its tests take up to 30 ms. A follower scores 10 s in one call, and up to 24 s
once it is elected. Each call has to be well within the election timeout of 3 s."""


class LateReview:
    """Tests batches of pages, each over as many seconds as its fits need.

    A page that shows nothing takes one fit, which is not counted.
    """

    def __init__(self, history: History, reviewer: Reviewer, is_counted: Flags) -> None:
        self._history = history
        self._reviewer = reviewer
        self._is_counted = is_counted
        self._batch: list[int] = []
        self._fit_credit, self._credited_s = MAX_FIT_CREDIT, history.state.time_s

    def review_pages(self, *, is_leader: bool) -> None:
        """Continue the batch or start the next. What is left of it stays among the late pages."""
        history, store, time_s = self._history, self._history.store, self._history.state.time_s
        fits_per_s = LEADER_FITS_PER_S if is_leader else FOLLOWER_FITS_PER_S
        credit = min(self._fit_credit + fits_per_s * (time_s - self._credited_s), MAX_FIT_CREDIT)
        store.late_pages -= store.deferred_pages
        self._batch = self._batch or self._take_batch(time_s)
        while self._batch and credit > 0:
            fit_count = history.fit_count
            self._reviewer.review_past(min((self._batch.pop(0) + 1) * PAGE_S, time_s - RECENT_S))
            credit -= history.fit_count - fit_count - 1
        self._fit_credit, self._credited_s = credit, time_s
        store.has_deferred_tests = bool(self._batch)
        store.deferred_pages = set(self._batch) - store.late_pages
        store.late_pages |= store.deferred_pages

    def _take_batch(self, time_s: int) -> list[int]:
        """Return the oldest late pages and those that follow them, whose windows include them.

        A page that is being filled waits, because a source that has left is estimated only once.
        """
        store = self._history.store
        filling = store.list_filling_pages(self._is_counted, time_s)
        numbers: set[int] = set()
        for number in sorted(store.late_pages - filling):
            if len(numbers) >= MAX_BATCH_PAGE_COUNT:
                break
            store.late_pages.remove(number)
            end = min(number + FINE_PAGE_COUNT, (time_s - RECENT_S - 1) // PAGE_S)
            numbers |= {number, *range(number, end)}
        return sorted(numbers & store.pages.keys() - filling)
