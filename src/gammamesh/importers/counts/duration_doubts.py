"""Refuses measuring times that have two meanings, which only the steps between rows reveal."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.importers.counts import cells
from gammamesh.importers.counts.blocks import Block
from gammamesh.importers.counts.cells import Times
from gammamesh.importers.counts.row_selector import Mask
from gammamesh.importers.counts.timing import MIN_REGULAR_FRACTION
from gammamesh.model.errors import InputError

MIN_STEP_COUNT = 8
"""Fewer steps between one detector's rows can agree by chance."""
MIN_SPARSE_STEP_S = 1.5


class Doubt(NamedTuple):
    """`matches(steps_s, durations_s)` marks the rows that fit the other meaning.

    `cause` has placeholders for the column's `name` and the `step_s` of the first such row.
    """

    matches: Callable[[Times, Times], Mask]
    cause: str


INCLUSIVE_END = Doubt(
    lambda steps_s, durations_s: cells.round_times(steps_s - durations_s) == 1,
    "each row ends 1 s before the next starts; pass --column end_time= if that second is counted "
    "too, or --column end_time=NAME if it is not",
)
LIVE_FRACTION = Doubt(
    lambda steps_s, durations_s: (steps_s >= MIN_SPARSE_STEP_S) & (durations_s < 1),
    "column {name!r} may be seconds, or a fraction of the {step_s:.3g} s between rows; for seconds "
    "add (s) to its name or pass --column live_time=NAME, or pass --column live_time= to ignore it",
)


class DoubtTally:
    """Counts each detector's steps that match `doubt`, across blocks and short files."""

    def __init__(self, doubt: Doubt, detector_count: int) -> None:
        self._doubt = doubt
        self._last_rows = np.full((2, detector_count), np.nan)
        """The time and the duration of each detector's latest row."""
        self._step_counts, self._match_counts = np.zeros((2, detector_count), np.int64)
        self._errors: dict[int, str] = {}

    def add_rows(
        self,
        block: Block,
        position: int,
        rows: NDArray[np.intp],
        detectors: NDArray[np.int32],
        times_s: Times,
        durations_s: Times,
    ) -> None:
        """Add `rows` of the three arrays. `position` is the column that gave the durations."""
        if not len(rows := rows[np.lexsort((times_s[rows], detectors[rows]))]):
            return
        detectors, current = detectors[rows], np.array([times_s[rows], durations_s[rows]])
        is_first = np.diff(detectors, prepend=-1) != 0
        previous = np.where(is_first, self._last_rows[:, detectors], np.roll(current, 1, axis=1))
        is_last = np.roll(is_first, -1)
        self._last_rows[:, detectors[is_last]] = current[:, is_last]
        steps_s = np.abs(current[0] - previous[0])
        matches = np.flatnonzero(self._doubt.matches(steps_s, previous[1]))
        np.add.at(self._step_counts, detectors[steps_s > 0], 1)
        np.add.at(self._match_counts, detectors[matches], 1)
        name = block.layout.header.header[position]
        for index in matches[np.unique(detectors[matches], return_index=True)[1]].tolist():
            if (detector := detectors.item(index)) not in self._errors:
                location = block.locate_row(rows.item(index if is_first[index] else index - 1))
                cause = self._doubt.cause.format(name=name, step_s=steps_s[index])
                self._errors[detector] = f"{location}: {cause}"

    def check_file(self) -> None:
        """Judge the detectors that have enough steps at the end of a file, and start them anew."""
        is_judged = self._step_counts >= MIN_STEP_COUNT
        for detector in [detector for detector in self._errors if is_judged[detector]]:
            error = self._errors.pop(detector)
            if self._match_counts[detector] >= MIN_REGULAR_FRACTION * self._step_counts[detector]:
                raise InputError(error)
        self._step_counts[is_judged] = self._match_counts[is_judged] = 0
