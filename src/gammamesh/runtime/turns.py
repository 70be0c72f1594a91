"""Measures the CPU time of each turn of an event loop: one callback, which nothing interrupts."""

import math
from collections import Counter

WINDOW_S = 90.0
"""Longer than the interval of a replica's reports to its peers, so that they omit no turn."""


class TurnMeter:
    """`counts` holds the number of turns of each duration, rounded up to milliseconds."""

    def __init__(self) -> None:
        self.counts: Counter[int] = Counter()
        self._longest_ms: dict[int, int] = {}
        """By window, for the last two."""

    def record_turn(self, duration_s: float, now: float) -> None:
        duration_ms, window = math.ceil(1000 * duration_s), int(now // WINDOW_S)
        self.counts[duration_ms] += 1
        if duration_ms > self._longest_ms.get(window, 0):
            self._longest_ms = {window - 1: self._longest_ms.get(window - 1, 0)}
            self._longest_ms[window] = duration_ms

    def get_longest_turn_ms(self) -> int:
        """Return the longest of the last one to two `WINDOW_S`."""
        return max(self._longest_ms.values(), default=0)

    def compute_quantile_ms(self, fraction: float) -> int:
        remaining_count = (1 - fraction) * self.counts.total()
        for duration_ms in sorted(self.counts, reverse=True):
            remaining_count -= self.counts[duration_ms]
            if remaining_count < 0:
                return duration_ms
        return 0
