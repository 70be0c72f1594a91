"""Gives each reading the whole seconds that it was measured over, as its file states them."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.importers.counts import timing
from gammamesh.importers.counts.cells import Times, Values
from gammamesh.importers.counts.format import MAX_INTERVAL_S
from gammamesh.importers.counts.spool import Series
from gammamesh.importers.counts.timing import ReadingError, Starts
from gammamesh.model.reading import MAX_COUNT, NO_READING

ROLLING_RATIO = 1.5
"""Rows that are measured for this many steps between them overlap: they are rolling sums."""
OVERLAP_FRACTION = 0.1
"""Of a duration, by which jitter may make it overlap the next row."""
MAX_IDLE_RATIO = 1.2
"""A step within this factor of the measuring time differs by dead time and jitter alone."""
INDEPENDENT_SIGN_PRODUCT = -1 / 3
"""The mean product of the signs of consecutive differences. For rolling sums it is 0."""
SIGN_TEST_SIGMAS = 4.5


class Readings(NamedTuple):
    """One detector's sums, each of the `lengths_s` seconds from its start."""

    starts_s: Starts
    sums: Values
    lengths_s: Starts


def select_readings(series: Series) -> Series:
    """Return `series` without repeated rows and, of rolling sums, those that do not overlap.

    Where only some rows state a duration, the others get the median if their values agree.
    """
    timing.check_pulse_rows(series.times_s, series.values)
    times_s, values = timing.remove_duplicates(series.times_s, series.values)
    if series.durations_s is None or not (is_stated := series.durations_s > 0).any():
        return Series(series.detector, times_s, values)
    stated_s, durations_s = series.times_s[is_stated], series.durations_s[is_stated]
    typical_s = float(np.median(durations_s))
    if typical_s > MAX_INTERVAL_S:
        raise ReadingError(
            stated_s[durations_s.argmax()],
            f"is measured for {typical_s:,g} s a row; the longest interval is {MAX_INTERVAL_S} s",
        )
    indexes = np.minimum(stated_s.searchsorted(times_s), len(stated_s) - 1)
    is_stated = stated_s[indexes] == times_s
    _check_unstated_rows(times_s, values, is_stated, durations_s[indexes], typical_s)
    durations_s = np.where(is_stated, durations_s[indexes], typical_s)
    selected = Series(series.detector, times_s, values, durations_s)
    if len(times_s) < 2 or typical_s < ROLLING_RATIO * (step_s := np.median(np.diff(times_s))):
        return selected
    if _are_independent(values[values != NO_READING]):
        raise ReadingError(
            times_s[0],
            f"has independent rows every {step_s:g} s, which cannot each be measured for "
            f"{typical_s:g} s; --column duration= or --column live_time= ignores that statement",
        )
    rows, free_s = [], -np.inf
    for row, (time_s, duration_s) in enumerate(zip(times_s, durations_s, strict=True)):
        if time_s >= free_s:
            rows.append(row)
            free_s = time_s + duration_s - min(OVERLAP_FRACTION * duration_s, step_s / 2)
    return selected.select_rows(np.array(rows))


def _check_unstated_rows(
    times_s: Times,
    values: Values,
    is_stated: NDArray[np.bool_],
    durations_s: Times,
    typical_s: float,
) -> None:
    """Refuse rows without a duration whose values fit their own step better than `typical_s`."""
    rows = np.flatnonzero(~is_stated & (values != NO_READING))
    references = values[is_stated & (values > 0) & (durations_s <= typical_s)]
    if not len(rows) or not len(references):
        return
    own_s = float(np.median(np.diff(times_s, append=2 * times_s[-1] - times_s[-2])[rows]))
    scale, ratio = own_s / typical_s, float(np.median(values[rows]) / np.median(references))
    if not 1 / MAX_IDLE_RATIO < scale < MAX_IDLE_RATIO and timing.is_scaled(ratio, scale):
        raise ReadingError(
            times_s[rows[0]],
            f"has rows every {own_s:.3g} s from here that state no measuring time, and whose "
            f"counts do not fit the {typical_s:g} s that its other rows state; add a duration "
            "column, or import each period separately",
        )
    timing.check_constant_interval(times_s[rows], values[rows], max(own_s, 1))


def _are_independent(values: Values) -> bool:
    """Return whether `values` reverse their direction too often to be rolling sums."""
    signs = np.sign(np.diff(values.astype(np.float64)))
    products = signs[1:] * signs[:-1]
    limit = max(
        -INDEPENDENT_SIGN_PRODUCT / 2 * len(products), SIGN_TEST_SIGMAS * len(products) ** 0.5
    )
    return bool(products.sum() < -limit)


def place_readings(starts_s: Starts, sums: Values, durations_s: Times, interval_s: int) -> Readings:
    """Return the `sums` of `durations_s` as sums of whole seconds, at the same rates.

    A reading that is longer than `interval_s` fills the rows that are missing after it, and then
    those before it. One that still does not fit is scaled to the seconds that are free.
    """
    lengths_s = np.clip(np.rint(durations_s), 1, None).astype(np.int64)
    rows = np.flatnonzero(sums != NO_READING)
    lengths_s[sums == NO_READING] = 1
    firsts_s, stated_s = starts_s[rows], lengths_s[rows]
    steps_s = np.diff(firsts_s, append=firsts_s[-1:] + interval_s)
    forward_s = np.minimum(stated_s, np.maximum(steps_s, 1))
    free_s = np.append(0, steps_s - forward_s)[:-1].clip(0)
    backward_s = np.minimum(stated_s - forward_s, free_s)
    starts_s, scaled = starts_s.copy(), sums.astype(np.int64)
    starts_s[rows], lengths_s[rows] = firsts_s - backward_s, forward_s + backward_s
    scaled[rows] = np.rint(sums[rows] * (lengths_s[rows] / durations_s[rows])).clip(0, MAX_COUNT)
    return Readings(starts_s, scaled, lengths_s)
