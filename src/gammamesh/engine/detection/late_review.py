"""Finds the pages in which late readings may show a source, and has those scored again."""

from collections.abc import Iterator
from functools import partial

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Span
from gammamesh.engine.background.changes import ChangeKind
from gammamesh.engine.background.history import FINE_PAGE_COUNT, Fit
from gammamesh.engine.background.readings import LATE_S, PAGE_S, sum_rows
from gammamesh.engine.detection.rerun import EngineFactory, Rerun
from gammamesh.engine.pacing import BackgroundCall, get_backlog_s
from gammamesh.engine.second_review import SecondReview
from gammamesh.engine.tracking.past_sources import PastSources
from gammamesh.engine.tracking.pauses import MIN_PAUSE_S, Pauses
from gammamesh.engine.tracking.tracker import SIMULTANEOUS_S, is_late

RECENT_S = LATE_S // 2
"""[spec] Newer seconds are left to the review of the present."""

MAX_PAGE_COUNT = 8
"""[spec] Of one call. The archive restores at least this many pages around a late one."""

LEADER_FITS_PER_S, FOLLOWER_FITS_PER_S, MAX_FIT_CREDIT = 12, 2, 24
"""[spec] A fit and its tests take about 5 ms. The first fit of each page is not counted."""

LEADER_BACKLOG_S, FOLLOWER_BACKLOG_S = 0.5, 2.0
"""[spec] The tests pause once the present has waited this long, whatever the credit. A follower
has a job only every 10 s."""

MIN_LATE_SHARE = 0.25
"""[spec] A smaller share of the information moves an estimate by less than half of its error."""

BRIEF_RISE_S, BRIEF_RISE_SIGMAS = 4, 3.5
"""[tuned] A page is also tested as of the end of each such rise of one slot."""


class LateReview:
    """Sweeps the late pages, and those whose windows include them, from the oldest on.

    A page stays among the store's late pages until no rerun needs it, so a restart repeats it.
    """

    def __init__(self, review: SecondReview, create_engine: EngineFactory) -> None:
        self._review, self._create_engine = review, create_engine
        self._history, self._state = review.history, review.history.state
        self._store = review.history.store
        self._pauses = Pauses(review.geometry, review.history, review.tables.locator)
        self._sources = PastSources(review.geometry, review.history, self._pauses)
        self._pending: set[int] = set()
        self._suspected: set[int] = set()
        """The pages whose test has called for a rerun that has not reached them yet."""
        self._rerun: Rerun | None = None
        self._rerun_end_s = 0
        self._given: dict[int, Flags] = {}
        """The untested readings of each page that the rerun has."""
        self._step: BackgroundCall | None = None
        self._charged_fit_count = 0.0
        self._max_backlog_s = LEADER_BACKLOG_S
        self._fit_credit, self._credited_s = float(MAX_FIT_CREDIT), self._state.time_s

    def review_pages(self, *, is_leader: bool) -> None:
        store, time_s = self._store, self._state.time_s
        credit = (LEADER_FITS_PER_S if is_leader else FOLLOWER_FITS_PER_S) * (
            time_s - self._credited_s
        )
        self._fit_credit, self._credited_s = min(self._fit_credit + credit, MAX_FIT_CREDIT), time_s
        self._max_backlog_s = LEADER_BACKLOG_S if is_leader else FOLLOWER_BACKLOG_S
        if not store.late_pages:
            return
        store.late_pages -= store.deferred_pages
        filling = store.list_filling_pages(self._review.geometry.own, time_s)
        for number in store.late_pages - filling:
            end = min(number + FINE_PAGE_COUNT, (time_s - RECENT_S - 1) // PAGE_S)
            self._pending |= {number, *range(number, end)} & store.pages.keys()
        self._pending -= filling
        for _ in range(MAX_PAGE_COUNT):
            if not (self._continue_rerun() and self._test_next_page(filling)):
                break
        needed = set(self._pending)
        if self._rerun is not None:  # the archive restores the pages around the last of these
            end = min(self._rerun_end_s // PAGE_S + FINE_PAGE_COUNT, time_s // PAGE_S) + 1
            needed |= set(range(self._rerun.first_s // PAGE_S + 1, end))
        store.deferred_pages, store.late_pages = needed - filling, needed | filling

    def _continue_rerun(self) -> bool:
        """Score up to `_rerun_end_s`. Return whether there is credit for a further page."""
        while (rerun := self._rerun) and (self._step or rerun.state.time_s + 1 < self._rerun_end_s):
            if self._step is None:
                if not self._has_spare_time():
                    return False
                self._record_given(rerun.state.time_s + 1, self._rerun_end_s)
                rerun.add_counts(self._store, self._rerun_end_s)
                self._step = BackgroundCall(partial(rerun.review_next, self._rerun_end_s))
                self._charged_fit_count = rerun.fit_count
            if not self._step.resume(self._max_backlog_s):
                return False
            self._step = None
            self._fit_credit -= rerun.fit_count - self._charged_fit_count
            if rerun.state.time_s + 1 == self._rerun_end_s:
                self._sources.adopt_findings(rerun, is_last=False)
        return self._has_spare_time()

    def _has_spare_time(self) -> bool:
        return self._fit_credit > 0 and get_backlog_s() < self._max_backlog_s

    def _test_next_page(self, filling: set[int]) -> bool:
        """Start, extend or finish the rerun, or pass a page. Return whether it has done any.

        A rerun that needs one of the pages that are `filling` waits for it.
        """
        rerun = self._rerun
        if rerun is None and not self._pending:
            return False
        number = self._rerun_end_s // PAGE_S if rerun else min(self._pending)
        end_s = self._find_end_s(number)
        is_needed = rerun is not None and self._is_unsettled(rerun)
        if is_needed and number in filling:
            return False
        is_needed = is_needed or self._test_pending_page(number)
        self._pending.discard(number)
        self._suspected.discard(number)
        if rerun is None and is_needed:
            geometry, first_s = self._review.geometry, (number - 1) * PAGE_S
            self._rerun = Rerun(geometry, self._state, first_s, self._create_engine)
            # Its first state has the earlier pages of this window. They count once they are tested.
            earlier = max([number - FINE_PAGE_COUNT - 1, *(n for n in filling if n < number)]) + 1
            self._record_given(earlier * PAGE_S, first_s)
        elif rerun is not None and not (is_needed and end_s > self._rerun_end_s):
            self._finish_rerun(rerun, number)
        self._rerun_end_s = end_s
        return True

    def _finish_rerun(self, rerun: Rerun, number: int) -> None:
        """Its readings then count as tested, so first test the pages whose windows hold them."""
        self._sources.adopt_findings(rerun, is_last=True)
        for later in range(number + 1, number + FINE_PAGE_COUNT - 1):
            self._test_pending_page(later)
        for given, is_given in self._given.items():
            self._store.mark_tested(given, is_given)
        self._rerun, self._given = None, {}

    def _find_end_s(self, number: int) -> int:
        return min((number + 1) * PAGE_S, self._state.time_s - RECENT_S)

    def _test_pending_page(self, number: int) -> bool:
        """Return whether page `number` needs a rerun. If not, it is no longer pending."""
        if number in self._pending - self._suspected:
            self._fit_credit += 1
            if self._may_hide_source(number * PAGE_S, self._find_end_s(number)):
                self._suspected.add(number)
            else:
                self._pending.remove(number)
        return number in self._pending

    def _record_given(self, first_s: int, end_s: int) -> None:
        """Note the untested readings that the rerun gets from `first_s` up to `end_s`.

        Its reviews of a page may precede later readings of it, so only the first copy counts.
        """
        for number in range(-(-first_s // PAGE_S), -(-end_s // PAGE_S)):
            span = number * PAGE_S, min((number + 1) * PAGE_S, end_s)
            self._given.setdefault(number, self._store.find_untested(*span))

    def _is_unsettled(self, rerun: Rerun) -> bool:
        """Return whether later pages may confirm, move or end a source that only `rerun` has."""
        return rerun.has_suspicion or any(
            not (finding.is_complete or self._sources.is_followed(rerun, finding))
            for finding in rerun.list_findings()
        )

    def _may_hide_source(self, first_s: int, end_s: int) -> bool:
        """Return whether untested readings add to a rise, a pause or a source of those seconds."""
        reach_s = FINE_PAGE_COUNT * PAGE_S
        for (low_s, high_s), excess in self._list_estimates():
            span = max(low_s, first_s - reach_s), min(high_s, end_s + reach_s)
            if max(low_s, first_s) < min(high_s, end_s) and self._is_untested(excess, span):
                return True
        for time_s in (end_s, *self._list_brief_rises(end_s)):
            self._fit_credit -= 1
            fit = self._history.fit(time_s, is_fine=True)
            if self._review.reviewer.has_late_rise(fit):
                return True
            if time_s == end_s and self._may_hide_pause(fit, (first_s, end_s)):
                return True
        return False

    def _list_estimates(self) -> Iterator[tuple[Span, Floats]]:
        """Yield the seconds and the excess of each ill-timed step, and of each past source."""
        for change in self._state.changes.values():
            if change.kind is ChangeKind.SOURCE and change.passage is None:
                for span in filter(None, (change.start, change.end)):
                    if span[1] - span[0] > SIMULTANEOUS_S:
                        yield span, change.excess
        for track in filter(is_late, self._state.tracks):
            yield (track.first_s, track.last_s + 1), track.signal

    def _may_hide_pause(self, fit: Fit, span: Span) -> bool:
        parts = [(first_s, first_s + MIN_PAUSE_S) for first_s in range(*span, MIN_PAUSE_S)]
        return any(
            any(self._is_untested(track.signal, part) for part in parts)
            and self._pauses.may_be_absent(track, fit, span)
            for track in self._state.tracks
            if not self._review.incidents.is_remote(track)
        )

    def _is_untested(self, excess: Floats, span: Span) -> bool:
        """Return whether untested readings hold MIN_LATE_SHARE of the information on `excess`."""
        (first_s, end_s), weights = span, excess**2
        is_read = self._store.read(first_s + 1, end_s - 1, end_s) >= 0
        untested = self._store.find_untested(first_s, end_s).sum(axis=0) @ weights
        return bool(untested > MIN_LATE_SHARE * is_read.sum(axis=0) @ weights)

    def _list_brief_rises(self, end_s: int) -> list[int]:
        """Return a time for each BRIEF_RISE_S with a high slot, in the page before `end_s`.

        It is the second in which that rise ends, if that is within BRIEF_RISE_S.
        """
        first_s = end_s - 2 * PAGE_S
        counts = self._history.read_counts(first_s, end_s + BRIEF_RISE_S)
        edges = np.arange(0, 2 * PAGE_S + 1, BRIEF_RISE_S)
        totals, exposures_s = sum_rows(counts, edges)
        means_cps = totals.sum(axis=0) / exposures_s.sum(axis=0).clip(1)
        expected = exposures_s * means_cps
        is_high = totals > expected + BRIEF_RISE_SIGMAS * np.sqrt(expected + 1)
        times_s = set()
        for index in np.flatnonzero(is_high.any(axis=1) & (edges[1:] > PAGE_S)):
            rows = counts[edges[index] :][: 2 * BRIEF_RISE_S]
            midpoints_cps = (totals[index] / exposures_s[index].clip(1) + means_cps) / 2
            scores = ((rows - midpoints_cps) * (rows >= 0)) @ is_high[index]
            length_s = int(scores.cumsum().argmax()) + 1
            times_s.add(first_s + int(edges[index]) + (length_s % len(rows) or BRIEF_RISE_S))
        return sorted(times_s)
