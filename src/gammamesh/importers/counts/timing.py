"""One detector's logging interval, and the whole second at which each of its readings starts."""

from collections.abc import Iterator
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from gammamesh.importers.counts.cells import Times, Values
from gammamesh.importers.counts.format import MAX_INTERVAL_S, PULSE_ADVICE
from gammamesh.model.reading import NO_READING

MIN_STEP_COUNT = 16
"""Fewer steps between timestamps can look regular by chance."""
MIN_REGULAR_FRACTION = 0.8
JITTER_FRACTION = 0.25
MAX_PULSE_REGULAR_FRACTION = 0.5
"""Random times have up to 0.35 at any rate, also if they are cut to whole seconds."""
MAX_SHIFT_FRACTION = 0.1
"""Of the interval, by which a timestamp may move to a regular grid."""
MIN_SPARSE_RATIO = 1.5
"""A column whose values are regularly over this many rows apart has its own interval."""
MIN_RUN_LENGTH = 8
MIN_RATE_RUN_LENGTH = 32
"""So many equal longer steps in a row are not random losses, even if half of the rows are lost."""
MAX_STEP_CHANGE = 0.09
"""Of the interval. Neither jitter over MIN_RUN_LENGTH steps nor a clock's slew reaches that."""
MIN_OVERLAP_SPACING = 30
"""Readings between two that a fast clock makes overlap: it gains at most 1 s in 30 readings."""

Starts = NDArray[np.int64]


class ReadingError(Exception):
    """The detector's reading at `time_s` is invalid."""

    def __init__(self, time_s: float, cause: str) -> None:
        super().__init__(cause)
        self.time_s = time_s


class SpacingError(ReadingError):
    """The readings from `time_s` on have the wrong spacing, as a clock that steps back causes."""


def check_pulse_rows(times_s: Times, values: Values) -> None:
    """Refuse counts of 1 at random times. A counter that is stuck at 1 has regular rows."""
    if len(values) <= MIN_STEP_COUNT or (values != 1).any():
        return
    distinct_s, row_counts = np.unique(times_s, return_counts=True)
    if len(steps_s := np.diff(distinct_s)):
        is_regular = np.abs(steps_s / np.median(steps_s) - 1) <= JITTER_FRACTION
        if np.mean(is_regular & (np.diff(row_counts) == 0)) < MAX_PULSE_REGULAR_FRACTION:
            raise ReadingError(times_s[0], f"has a row for each pulse; {PULSE_ADVICE}")


def remove_duplicates(times_s: Times, values: Values) -> tuple[Times, Values]:
    """Drop the readings that overlapping exports repeat, and refuse those that conflict.

    Among readings of 1 s whose timestamps are cut to whole seconds, jitter repeats some seconds and
    skips as many, and a fast clock repeats a few more. Those readings are kept in their order, for
    `align_times` to separate.
    """
    is_repeat = times_s[1:] == times_s[:-1]
    if not is_repeat.any():
        return times_s, values
    # Within one timestamp, this order has the empty cells last, and equal values in file order.
    order = np.lexsort((-values, times_s))
    ordered = values[order]
    is_redundant = is_repeat & ((ordered[1:] == ordered[:-1]) | (ordered[1:] == NO_READING))
    rows = np.sort(order[np.append(True, ~is_redundant)])
    steps_s = np.diff(times_s[rows])
    if len(conflicts := np.flatnonzero(steps_s == 0)):
        if not _can_be_jitter(steps_s, conflicts):
            raise SpacingError(
                times_s[rows[conflicts[0]]],
                "has different counts with one timestamp; each logger needs its own id, and "
                "timestamps need whole seconds and, across a change of daylight saving time, a UTC "
                "offset or --time-zone",
            )
        # An export repeats a run of seconds. A lone repeat is a reading with an equal count.
        repeats = order[1:][is_redundant & (ordered[1:] != NO_READING)]
        is_apart = np.diff(times_s[repeats], prepend=-np.inf, append=np.inf) > 2
        rows = np.union1d(rows, repeats[is_apart[1:] & is_apart[:-1]])
    return times_s[rows], values[rows]


def _can_be_jitter(steps_s: Times, conflicts: NDArray[np.intp]) -> bool:
    """Return whether one logger of 1 s readings can have the steps of 0 s at `conflicts`."""
    single_count, skipped_count = (int(np.count_nonzero(steps_s == step_s)) for step_s in (1, 2))
    is_each_second = 4 * single_count >= len(steps_s)
    return is_each_second and len(conflicts) <= skipped_count + len(steps_s) // MIN_OVERLAP_SPACING


def estimate_interval(times_s: Times, values: Values) -> float | None:
    """Return the shortest step between timestamps that is common, or None if there is no step."""
    if len(times_s) < 2:
        return None
    interval_s = _measure_common_step(np.diff(times_s))
    present_s = times_s[values != NO_READING]
    if MIN_STEP_COUNT < len(present_s) <= len(times_s) / MIN_SPARSE_RATIO:
        steps_s = np.diff(present_s)
        sparse_s = _measure_common_step(steps_s)
        is_regular = np.abs(steps_s - sparse_s) <= JITTER_FRACTION * sparse_s
        if is_regular.mean() >= MIN_REGULAR_FRACTION and sparse_s > MIN_SPARSE_RATIO * interval_s:
            return sparse_s
    return interval_s


def list_measured_rows(times_s: Times, values: Values, interval_s: float) -> Starts | None:
    """Return the rows with a value if rows are more frequent than `interval_s`, else None."""
    if (len(times_s) - 1) * interval_s <= 1.5 * (times_s[-1] - times_s[0]):
        return None
    rows = np.flatnonzero(values != NO_READING)
    return rows if len(rows) else np.zeros(1, np.int64)


def _measure_common_step(steps_s: Times) -> float:
    if steps_s.min() == steps_s.max():
        return float(steps_s[0])
    ordered_s = np.sort(steps_s)
    totals_s, min_step_s = ordered_s.cumsum(), ordered_s[ordered_s.searchsorted(0, "right")]
    step_s = max(ordered_s[len(ordered_s) // 10], min_step_s)
    # Jitter shortens the lowest steps, and cancels in the mean of consecutive ones.
    for _ in range(3):
        count = ordered_s.searchsorted(max(1.5 * step_s, min(step_s + 0.9, 1.99)))
        step_s = max(totals_s[count - 1] / count, min_step_s)
    return float(step_s)


def choose_interval(times_s: Times, own_s: float | None, common_s: int | None) -> int:
    """Return the detector's own interval or, if it has few or irregular readings, the site's."""
    if own_s is None:
        return common_s or 1
    if common_s == 1 and abs(own_s - 1) < 0.1:
        return 1
    steps_s = np.diff(times_s)
    is_whole = own_s >= 0.5 and abs(own_s - round(own_s)) <= max(0.2, 0.1 * own_s)
    own = round(own_s) if is_whole else None
    candidates = [own, common_s] if len(steps_s) >= MIN_STEP_COUNT else [common_s, own]
    if common_s and own and abs(own - common_s) <= 0.1 * common_s:
        candidates = [common_s]
    for interval_s in filter(None, [*candidates, int(own_s >= 0.5 and steps_s.min() < 1.5)]):
        if interval_s <= MAX_INTERVAL_S and _is_on_grid(steps_s, interval_s):
            return interval_s
    if own_s > MAX_INTERVAL_S:
        cause = f"; the longest logging interval is {MAX_INTERVAL_S} s"
    elif own_s < 0.8:
        cause = "; sum them to whole seconds"
    else:
        cause = ", but not at a regular whole number of seconds; pass --interval-s"
    raise ReadingError(times_s[1], f"has readings {round(own_s, 2):,.12g} s apart{cause}")


def _is_on_grid(steps_s: Times, interval_s: int) -> bool:
    if interval_s == 1:
        return bool(steps_s.mean() >= 0.5)
    errors_s = np.abs(steps_s - interval_s * np.maximum(np.rint(steps_s / interval_s), 1))
    tolerance_s = 0.7 if interval_s < 4 else max(1.0, JITTER_FRACTION * interval_s)
    return bool(np.mean(errors_s <= tolerance_s) >= MIN_REGULAR_FRACTION)


def is_scaled(ratio: float, scale: float) -> bool:
    """Return whether the `ratio` of two mean values is nearer to `scale` than to 1."""
    return ratio > scale**0.5 if scale > 1 else scale < 1 and ratio < scale**0.5


def check_constant_interval(
    times_s: Times, values: Values, interval_s: float, are_rates: bool = False
) -> None:
    """Refuse a run of regular steps of another length, unless it can be a run of gaps."""
    is_present = values != NO_READING
    times_s, values = times_s[is_present], values[is_present]
    steps_s = np.diff(times_s)
    if len(steps_s) <= MIN_RUN_LENGTH or steps_s.min() == steps_s.max():
        return
    change = _find_uneven_run(steps_s, interval_s) or _find_longer_run(
        steps_s, values, interval_s, are_rates
    )
    if change:
        row, step_s, usual_s = change
        raise SpacingError(
            times_s[row],
            f"logs every {step_s:.3g} s from here and every {usual_s:.3g} s elsewhere; state each "
            "row's measuring time in a duration column, or import each period separately",
        )


def _find_uneven_run(steps_s: Times, interval_s: float) -> tuple[int, float, float] | None:
    """Return (row, its step, the usual step) of a run of steps that no gaps can explain."""
    row_count = len(steps_s) - MIN_RUN_LENGTH + 1
    runs_s = np.array([steps_s[index : index + row_count] for index in range(MIN_RUN_LENGTH)])
    means_s, spreads_s = runs_s.mean(axis=0), np.ptp(runs_s, axis=0)
    is_regular = (spreads_s < interval_s / 2) & (means_s <= MAX_INTERVAL_S)
    if not (is_usual := is_regular & (means_s < 1.5 * interval_s)).any():
        return None
    usual_s = float(np.percentile(means_s[is_usual], 50, method="lower"))
    multiples = np.maximum(np.rint(means_s / usual_s), 1)
    tolerances_s = MAX_STEP_CHANGE * usual_s * multiples + spreads_s / MIN_RUN_LENGTH
    rows = np.flatnonzero(is_regular & (np.abs(means_s - multiples * usual_s) > tolerances_s))
    if not len(rows):
        return None
    row = int(rows[spreads_s[rows[:MIN_RUN_LENGTH]].argmin()])
    return row, float(means_s[row]), usual_s


def _find_longer_run(
    steps_s: Times, values: Values, interval_s: float, are_rates: bool
) -> tuple[int, float, float] | None:
    """Like `_find_uneven_run`, for multiples of `interval_s`. Sums show whether those are gaps."""
    run_length = MIN_RATE_RUN_LENGTH if are_rates else MIN_RUN_LENGTH
    ratios = np.rint(steps_s / interval_s)
    is_equal = (ratios[1:] > 1) & (np.abs(np.diff(ratios)) <= JITTER_FRACTION * ratios[1:])
    indexes = np.flatnonzero(is_equal)
    firsts = indexes[:-run_length][indexes[run_length:] - indexes[:-run_length] == run_length]
    if not len(firsts) or not (ratios == 1).any():
        return None
    ratio = float(np.median(ratios[firsts]))
    value_ratio = values[firsts + 1].mean() / (values[:-1][ratios == 1].mean() + 0.1)
    if are_rates or is_scaled(value_ratio, ratio):
        return int(firsts[0]), ratio * interval_s, interval_s
    return None


def align_times(times_s: Times, interval_s: int) -> Starts:
    """Return each reading's first second, without the gaps and overlaps that jitter would cause.

    Only a clock that runs fast leaves overlaps. They are rare, and of a few seconds at most.
    """
    floors_s = np.floor(times_s).astype(np.int64)
    max_shift_s = max(1, MAX_SHIFT_FRACTION * interval_s)
    best_s, best_gap_count = None, len(times_s)
    for starts_s in _propose_starts(times_s, floors_s, interval_s):
        steps_s = starts_s[1:] - starts_s[:-1]
        gap_count = int(np.count_nonzero(steps_s != interval_s))
        if starts_s is floors_s and not gap_count:
            return floors_s
        is_valid = steps_s.min() >= interval_s and np.abs(starts_s - times_s).max() <= max_shift_s
        if is_valid and gap_count < best_gap_count:
            best_s, best_gap_count = starts_s, gap_count
        if not best_gap_count:
            break
    if best_s is not None:
        return best_s
    tolerance_s = max(1, int(JITTER_FRACTION * interval_s))

    def follow_previous(previous_s: int, floor_s: int) -> int:
        return min(max(previous_s + interval_s, floor_s), floor_s + tolerance_s)

    starts_s = np.fromiter(accumulate(floors_s.tolist(), follow_previous), np.int64)
    overlaps_s = interval_s - np.diff(starts_s)
    overlaps = np.flatnonzero(overlaps_s > 0)
    # A new phase after a restart overlaps once; a wrong interval overlaps continually.
    is_dense = overlaps[2:] - overlaps[:-2] < 2 * MIN_OVERLAP_SPACING
    is_dense &= overlaps_s[overlaps[2:]] > 0.1 * interval_s
    if is_dense.any():
        raise SpacingError(
            times_s[overlaps[is_dense.argmax()]],
            f"has readings closer together here than its interval of {interval_s} s",
        )
    return starts_s


def _propose_starts(times_s: Times, floors_s: Starts, interval_s: int) -> Iterator[Starts]:
    """Yield the times cut to seconds, rounded, and on the grid with the readings' mean phase."""
    yield floors_s
    if interval_s == 1 and (floors_s == times_s).all():
        return
    yield np.rint(times_s).astype(np.int64)
    angles = (times_s % interval_s) * (2 * np.pi / interval_s)
    phase_s = np.arctan2(np.sin(angles).sum(), np.cos(angles).sum()) * interval_s / (2 * np.pi)
    slots = np.rint((times_s - phase_s) / interval_s).astype(np.int64)
    yield slots * interval_s + round(phase_s)
