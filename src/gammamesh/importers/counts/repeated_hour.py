"""Which pass of the hour that repeats at the end of daylight saving time a row belongs to.

Consecutive rows of a log are close in true time, whether it runs forward or backward, by time or
by detector. So the rows of that hour form runs, and a run's pass is the one that puts it next to
the row before it or after it.
"""

from collections.abc import Iterable

import numpy as np

from gammamesh.importers.counts.cells import Times
from gammamesh.importers.counts.format import MAX_INTERVAL_S
from gammamesh.importers.counts.timestamps import Instants

MAX_STEP_S = 1.25 * MAX_INTERVAL_S
"""Between rows that count as adjacent: the longest interval, with jitter."""
FIRST_PASS, SECOND_PASS = 1, 2
"""Bits of the passes that a neighboring row implies."""


class RepeatedHours:
    """Stores the boundaries of the runs, so its size does not depend on their length."""

    def __init__(self, blocks: Iterable[tuple[int, Instants]]) -> None:
        """`blocks` has the rising number of each block's first row, and its rows' instants."""
        numbers, before, after = [], [], [np.zeros(1, int)]
        previous = np.full((2, 1), np.nan)
        for first_number, instants in blocks:
            rows = np.flatnonzero(~np.isnan(instants[0]))
            sequence = np.hstack([previous, instants[:, rows]])
            left, right, previous = sequence[:, :-1], sequence[:, 1:], sequence[:, -1:]
            # [left pass, right pass, rows]
            is_adjacent = np.abs(left[:, None] - right[None, :]) <= MAX_STEP_S
            is_left, is_right = left[0] < left[1], right[0] < right[1]
            is_boundary = (is_left | is_right) & ~(is_left & is_right & is_adjacent[0, 0])
            is_adjacent, bits = is_adjacent[..., is_boundary], np.array([FIRST_PASS, SECOND_PASS])
            numbers.append(first_number + rows[is_boundary])
            before.append(bits @ is_adjacent.any(axis=1))
            after.append(bits @ is_adjacent.any(axis=0))
        self._boundaries = np.concatenate(numbers)
        self._passes = np.concatenate(after) | np.concatenate([*before, [0]])

    def choose_times(self, first_number: int, instants: Instants) -> Times:
        """Return each row's time, or NaN if its neighbors imply no pass or both."""
        numbers = first_number + np.arange(instants.shape[1])
        passes = self._passes[self._boundaries.searchsorted(numbers, "right")]
        is_first = (passes == FIRST_PASS) | (instants[0] == instants[1])
        return np.select([is_first, passes == SECOND_PASS], list(instants), np.nan)
