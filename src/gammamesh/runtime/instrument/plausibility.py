"""Notices unlabelled values that are not counts per second.

It only reports. A source that approaches also rises steadily, and a saturated counter is also
smooth, so withholding such values could hide a source.
"""

import itertools
import statistics

from gammamesh.model.reading import NO_READING
from gammamesh.runtime.instrument.timing import DatedCount
from gammamesh.runtime.logs import log_event

WINDOW_COUNT = 30
WINDOW_S = 30.0
MIN_WINDOW_COUNT = 4
INTERVAL_RANGE_S = (0.75, 1.5)
MIN_MEAN_COUNT = 10
MIN_DISPERSION = 0.08
"""Mean squared successive difference over twice the mean: 1 for Poisson counts, 1/60 for CPM."""


class PlausibilityCheck:
    """Logs `values_are_not_counts_per_second` whenever a window of counts has a new cause."""

    def __init__(self) -> None:
        self._window: list[DatedCount] = []
        self._cause: str | None = None

    def observe_count(self, count: int, ended_at: float) -> None:
        window = self._window
        window.append((count, ended_at))
        is_long = len(window) >= MIN_WINDOW_COUNT and ended_at - window[0][1] >= WINDOW_S
        if len(window) >= WINDOW_COUNT or is_long:
            cause = _check_interval(window) or _check_values(window)
            if cause is not None and cause != self._cause:
                log_event("values_are_not_counts_per_second", cause=cause)
            self._window, self._cause = [], cause


def _check_interval(window: list[DatedCount]) -> str | None:
    times = [ended_at for _, ended_at in window]
    interval_s = statistics.median(b - a for a, b in itertools.pairwise(times))
    mean_interval_s = (times[-1] - times[0]) / (len(times) - 1)
    if mean_interval_s < INTERVAL_RANGE_S[0]:
        return "more than one line arrives each second"
    if interval_s > INTERVAL_RANGE_S[1]:
        return f"a line arrives every {interval_s:.0f} s, not every second"
    return None


def _check_values(window: list[DatedCount]) -> str | None:
    counts = [count for count, _ in window if count != NO_READING]
    if len(counts) < WINDOW_COUNT - 2 or (mean_count := statistics.fmean(counts)) < MIN_MEAN_COUNT:
        return None
    differences = [b - a for a, b in itertools.pairwise(counts)]
    if min(differences) >= 0 and counts[-1] > counts[0]:
        return "the values never fall, like a running total"
    if statistics.fmean(d * d for d in differences) < MIN_DISPERSION * 2 * mean_count:
        return "the values vary too little, like counts per minute or another running average"
    return None
