"""Finds where a logger's clock was set back, which sorting its rows by time hides."""

from collections.abc import Iterable

import numpy as np

from gammamesh.importers.counts.format import MAX_INTERVAL_S
from gammamesh.importers.counts.schema import Batch

MAX_BACKWARD_SHARE = 0.05
"""A file with more steps back is not in the order in which it was logged."""


def find_clock_step(
    batches: Iterable[Batch], detector: int, time_s: float
) -> tuple[str, float] | None:
    """Return the location and the size of a step back that makes `detector` pass `time_s` twice."""
    found, step_count, backward_count = None, 0, 0
    file, first_s, last_s, interval_s = "", np.nan, np.nan, 0.0
    for batch in batches:
        is_own = batch.detectors == detector
        is_own = is_own if batch.values.ndim == 1 else np.full(len(batch.times_s), is_own.any())
        if not len(rows := np.flatnonzero(is_own)):
            continue
        times_s = batch.times_s[rows]
        if file != (file := batch.locate_row(None)):
            first_s, last_s = times_s[0], np.nan
        steps_s, last_s = np.diff(times_s, prepend=last_s), times_s[-1]
        step_count += len(rows)
        backward_count += int(np.count_nonzero(steps_s < 0))
        if (steps_s > 0).any():
            interval_s = float(np.median(steps_s[steps_s > 0]))
        is_step = (steps_s < 0) & (steps_s >= -MAX_INTERVAL_S) & (times_s > first_s)
        is_step &= (times_s - interval_s <= time_s) & (time_s <= times_s - steps_s)
        if found is None and is_step.any():
            index = int(is_step.argmax())
            found = batch.locate_row(int(rows[index])), interval_s - float(steps_s[index])
    return found if backward_count <= max(MAX_BACKWARD_SHARE * step_count, 1) else None
