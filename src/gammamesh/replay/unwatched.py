"""The periods of a replay in which a desk would have shown a region as unwatched."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine import PAGE_S, SILENCE_S, Counts
from gammamesh.model.outages import (
    EVIDENCE_TIMEOUT_S,
    UNCONFIRMED_TIMEOUT_S,
    is_half_unused,
    list_faulty_slots,
)
from gammamesh.model.site import RegionLayout
from gammamesh.model.status import EngineHealth
from gammamesh.replay.spans import Span, merge_spans

Times = NDArray[np.int64]


class UnwatchedLog:
    """Applies the desk's rule to one region. A period starts where its detectors stopped.

    Silence comes from the counts, to the second. So does a count that has not changed for
    `frozen_timeout_s`, which a rare health sample could miss. Other faults come from the samples.
    `pause_s` is the longest gap between two rows of a working logger.
    """

    def __init__(
        self, layout: RegionLayout, first_s: int, pause_s: int, frozen_timeout_s: int
    ) -> None:
        self._layout = layout
        self._slots = np.array(layout.list_owned_slots(layout.region))
        self._columns = [layout.detectors[slot].index for slot in self._slots.tolist()]
        self._silence_timeout_s = max(SILENCE_S, pause_s)
        self._evidence_timeout_s = max(EVIDENCE_TIMEOUT_S, pause_s)
        self._frozen_timeout_s = frozen_timeout_s
        self._last_counts = np.full((1, len(self._slots)), -1, np.int32)
        self._readings_s = self._changes_s = np.full(len(self._slots), first_s - 1)
        self._is_faulty, self._was_idle = np.zeros((2, len(self._slots)), np.bool_)
        self._pending: tuple[int, int] | None = None
        """When half of the detectors stopped, and when that was known."""
        self._spans: list[Span] = []

    def add_counts(self, first_s: int, site_counts: Counts) -> None:
        """`site_counts` [seconds, site detectors] follow those of the previous call."""
        counts = site_counts.take(self._columns, axis=1)
        times_s = np.arange(first_s, first_s + len(counts))[:, None]
        is_changed = (counts > 0) & (counts != np.vstack([self._last_counts, counts[:-1]]))
        readings_s = np.maximum.accumulate(np.where(counts >= 0, times_s, self._readings_s))
        changes_s = np.maximum.accumulate(np.where(is_changed, times_s, self._changes_s))
        self._last_counts = counts[-1:].copy()
        self._readings_s, self._changes_s = readings_s[-1].copy(), changes_s[-1].copy()
        self._was_idle[:] = (changes_s[-PAGE_S:] <= times_s[-PAGE_S:] - SILENCE_S).any(axis=0)
        is_silent = readings_s <= times_s - self._silence_timeout_s
        is_unused = is_silent | (changes_s <= times_s - self._frozen_timeout_s) | self._is_faulty
        rows = np.flatnonzero((is_unused[1:] != is_unused[:-1]).any(axis=1)) + 1
        for row, end_row in pairwise([0, *rows.tolist(), len(counts)]):
            if not self._is_half(is_unused[row]):
                self._pending = None
                continue
            if self._pending is None:
                stops_s = np.where(is_silent[row], readings_s[row], changes_s[row]) + 1
                onset_s = self._find_onset_s(stops_s, is_unused[row])
                self._pending = min(onset_s, first_s + row), first_s + row
            (onset_s, known_s), last_s = self._pending, first_s + end_row - 1
            evidence_age_s = last_s - readings_s[end_row - 1].max()
            if last_s - known_s > UNCONFIRMED_TIMEOUT_S or (
                evidence_age_s > self._evidence_timeout_s
            ):
                self._add_span(Span(onset_s, last_s))

    def add_health(self, health: EngineHealth) -> None:
        """Apply `health`, which is that of the last second added, until the next sample.

        To the engine, a detector is also silent while it sends readings that are masked. Other
        silence is known from the counts, and the engine's view of it is up to a page old.
        """
        is_masked = np.isin(self._slots, health.silent_slots) & ~self._was_idle
        self._is_faulty = is_masked | np.isin(self._slots, list(list_faulty_slots(health)))

    def list_spans(self) -> Sequence[Span]:
        return merge_spans(self._spans)

    def _is_half(self, is_unused: NDArray[np.bool_]) -> bool:
        return bool(is_unused.any()) and is_half_unused(
            EngineHealth(silent_slots=tuple(self._slots[is_unused].tolist())), self._layout
        )

    def _find_onset_s(self, stops_s: Times, is_unused: NDArray[np.bool_]) -> int:
        """Return the first of `stops_s` by which half of the detectors had stopped."""
        times_s: list[int] = np.unique(stops_s[is_unused]).tolist()
        return next(time_s for time_s in times_s if self._is_half(is_unused & (stops_s <= time_s)))

    def _add_span(self, span: Span) -> None:
        if self._spans and self._spans[-1].first_s == span.first_s:
            self._spans.pop()
        self._spans.append(span)
