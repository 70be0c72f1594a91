"""One detector's logging interval, and the whole second at which each of its readings starts."""

from collections.abc import Iterator
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.reading import NO_READING
from gammamesh.planning.files.counts.cells import Times, Values
from gammamesh.planning.files.counts.format import MAX_INTERVAL_S

MIN_STEP_COUNT = 16
"""Fewer steps between timestamps can look regular by chance."""
MIN_REGULAR_FRACTION = 0.8
JITTER_FRACTION = 0.25
MAX_SHIFT_FRACTION = 0.1
"""Of the interval, by which a timestamp may move to a regular grid."""
MIN_SPARSE_RATIO = 5
"""A column that regularly has one value in this many rows, or more, has its own interval."""
MIN_RUN_LENGTH = 8
MIN_OVERLAP_SPACING = 30
"""Readings between two that a fast clock makes overlap: it gains at most 1 s in 30 readings."""

Starts = NDArray[np.int64]


class ReadingError(Exception):
    """The detector's reading at `time_s` is invalid."""

    def __init__(self, time_s: float, cause: str) -> None:
        super().__init__(cause)
        self.time_s = time_s


def remove_duplicates(times_s: Times, values: Values) -> tuple[Times, Values]:
    """Drop the readings that overlapping exports repeat, and refuse those that conflict.

    Jitter in timestamps that are cut to whole seconds repeats some seconds and skips as many.
    Such readings are all kept, for `align_times` to separate.
    """
    is_repeat = times_s[1:] == times_s[:-1]
    if not is_repeat.any():
        return times_s, values
    # Within one timestamp, order by value, which puts empty cells first.
    ordered = values[np.lexsort((values, times_s))]
    is_redundant = is_repeat & ((ordered[1:] == ordered[:-1]) | (ordered[:-1] == NO_READING))
    conflicts = np.flatnonzero(is_repeat & ~is_redundant)
    if not len(conflicts):
        is_kept = np.append(~is_redundant, True)
        return times_s[is_kept], ordered[is_kept]
    if 2 <= len(conflicts) <= np.count_nonzero(np.diff(times_s) == 2) + 1:
        return times_s, values
    raise ReadingError(
        times_s[conflicts[0]],
        "has different counts with one timestamp; timestamps need whole seconds and, "
        "across a change of daylight saving time, a UTC offset or --time-zone",
    )


def estimate_interval(times_s: Times, values: Values) -> float | None:
    """Return the shortest step between timestamps that is common, or None if there is no step."""
    if len(times_s) < 2:
        return None
    interval_s = _measure_common_step(np.diff(times_s))
    present_s = times_s[values != NO_READING]
    if MIN_STEP_COUNT < len(present_s) <= len(times_s) / (MIN_SPARSE_RATIO - 1):
        steps_s = np.diff(present_s)
        sparse_s = _measure_common_step(steps_s)
        is_regular = np.abs(steps_s - sparse_s) <= JITTER_FRACTION * sparse_s
        if (
            is_regular.mean() >= MIN_REGULAR_FRACTION
            and sparse_s / interval_s > MIN_SPARSE_RATIO - 0.5
        ):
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


def check_constant_interval(times_s: Times, sums: Values, interval_s: int) -> None:
    """Refuse a run of longer steps whose sums are larger too: it is not a run of gaps."""
    steps_s = times_s[1:] - times_s[:-1]
    if np.count_nonzero(steps_s > 1.5 * interval_s) <= MIN_RUN_LENGTH:
        return
    ratios = np.rint(steps_s / interval_s)
    is_equal = (ratios[1:] > 1) & (np.abs(np.diff(ratios)) <= JITTER_FRACTION * ratios[1:])
    indexes = np.flatnonzero(is_equal)
    firsts = indexes[:-MIN_RUN_LENGTH][
        indexes[MIN_RUN_LENGTH:] - indexes[:-MIN_RUN_LENGTH] == MIN_RUN_LENGTH
    ]
    if not len(firsts) or not (ratios == 1).any():
        return
    ratio = np.median(ratios[firsts])
    if sums[firsts + 1].mean() > np.sqrt(ratio) * (sums[:-1][ratios == 1].mean() + 0.1):
        raise ReadingError(
            times_s[firsts[0]],
            f"logs every {ratio * interval_s:g} s from here and every {interval_s} s elsewhere; "
            "import each period separately",
        )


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
        raise ReadingError(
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
