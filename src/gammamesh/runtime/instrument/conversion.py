"""Finds out what a counter's lines are, and lets only counts per second through.

The first lines are held until they show their format, which takes about six lines of counts. A
running total and a count times 60 are converted exactly. Anything else gives no reading.
"""

import math
from collections import deque
from collections.abc import Sequence
from enum import StrEnum
from itertools import pairwise
from statistics import fmean, median_low, pvariance

from gammamesh.model.reading import NO_READING
from gammamesh.model.signature import (
    FAULTS,
    HEALTHY,
    MINUTE_S,
    RUNNING_TOTAL,
    SMOOTHED,
    STUCK,
    find_signature,
)
from gammamesh.runtime.instrument.timing import MAX_PERIOD_ERROR_S, DatedCount
from gammamesh.runtime.logs import log_event

MIN_LINE_COUNT, RECENT_LINE_COUNT, MAX_LINE_COUNT = 4, 32, 128
"""Lines that decide at the start, after a refusal, and at the latest."""
CONSTANT_LINE_COUNT = 20
"""A constant may be a saturated counter, so it is sent after this many lines.

It shows no format, so the lines are held again once the value changes.
"""
EXCLUDED_NATS, FOUND_NATS, CHANGED_NATS = -6.0, 12.0, 24.0
"""Odds that exclude another format, that find one, and that end a stream of counts."""
MIN_FALL_COUNT, MIN_FALL_SHARE = 2, 0.25
"""Counts fall in half of their changes, and a total only by half or more, at a reset."""
MAX_STEP_S, MIN_GAP_S = 1.5, 1.75
"""Steps between lines: the longest of consecutive seconds, and the shortest of a lost line."""
MAX_JITTER_S = 0.8
"""By how much lines may leave the grid of seconds once."""
RESTART_GAP_S = 5.0
"""After a longer silence the counter may have been restarted or replaced, so lines are held."""
MIN_SATURATED_COUNT = 200
"""Dead time does not make a lower rate smooth."""
MIN_WRAP_RATIO, MIN_WRAP_LINE_COUNT = 4.0, 8
"""A total that wraps is this many times as dispersed as its steps, and as counts are."""
MIN_RATE_RATIO, MAX_RATE_RATIO = 0.5, 2.0
"""Within these, a smooth stream is the earlier counts in another format, and not saturation."""
MAX_JUMP_RATIO, MIN_JUMP_BASE_COUNT = 15, 2
"""A line this many times the recent mean may be a minute's counts or a total, so it is held.

A source that does this to one detector raises its neighbors by less, and they are not held.
"""
MIN_FILL_S, MAX_FILL_S = 40, 90
"""A total of this many seconds may be a minute that is filling after power-up, so it is held."""


class StreamFormat(StrEnum):
    """The value of each that is not exact is the cause that is logged."""

    COUNTS = "counts per second"
    TOTAL = "a running total"
    TIMES_60 = "each second's count times 60"
    SMOOTHED = "the values vary too little, like counts per minute or another moving average"
    SCALED = "all values are multiples of one number, like a rate that is scaled from a short sum"
    WRAPPING = "the values are a running total that wraps every few lines"
    FAST = "more than one line arrives each second"
    SLOW = "lines arrive less often than once a second"


EXACT_FORMATS = StreamFormat.COUNTS, StreamFormat.TOTAL, StreamFormat.TIMES_60


class StreamConverter:
    """Logs `values_are_converted` or `values_are_not_counts_per_second` for each new format."""

    def __init__(self) -> None:
        self._format = StreamFormat.COUNTS
        self._is_holding = True
        self._level = 0.0
        self._is_format_assumed = False
        self._lines: deque[DatedCount] = deque(maxlen=MAX_LINE_COUNT)

    def convert_line(self, value: int, ended_at: float) -> list[DatedCount]:
        """Return the counts that this line releases."""
        self._lines.append((value, ended_at))
        lines = list(self._lines)
        if self._is_holding:
            found = self._identify_lines(lines)
            return [] if found is None else self._release_lines(found)
        if not self._has_format_changed(lines):
            return self._convert(lines[-RECENT_LINE_COUNT:])[-1:]
        # A total that goes on needs the line before for its next step.
        is_total = self._format is StreamFormat.TOTAL and value >= lines[-2][0]
        self._lines, self._is_holding = deque(lines[-1 - is_total :], MAX_LINE_COUNT), True
        return []

    def release_remaining(self) -> list[DatedCount]:
        """Return the held lines at the end of the input, unless they speak for another format."""
        values = [value for value, _ in self._lines]
        if not self._is_holding or self._format not in EXACT_FORMATS:
            return []
        signature = find_signature(values, 1, 1, FOUND_NATS / 2)
        if self._format is StreamFormat.COUNTS and signature not in (HEALTHY, STUCK):
            log_event("values_are_not_counts_per_second", cause=FAULTS[signature])
            return []
        return self._release_lines(self._format)

    def _identify_lines(self, lines: list[DatedCount]) -> StreamFormat | None:
        values = [value for value, _ in lines]
        was_refused = self._format not in EXACT_FORMATS
        if len(lines) < (RECENT_LINE_COUNT if was_refused else MIN_LINE_COUNT):
            return None
        found = _check_steps(lines)
        if found is None and _check_steps(lines, jitter_s=0) and len(lines) < RECENT_LINE_COUNT:
            return None
        found = found or _identify_values(values)
        if found is StreamFormat.TOTAL and _is_near_minute(lines):
            return None
        was_total = self._format in (StreamFormat.TOTAL, StreamFormat.WRAPPING)
        if was_total and found is StreamFormat.COUNTS and not _is_steady(values):
            return None
        if not was_refused or found not in EXACT_FORMATS:
            return found
        # A moving average stands still at times, and rises like a total when a source arrives.
        is_relapse = found is StreamFormat.TOTAL or len(set(values)) == 1
        half = len(lines) // 2
        if (is_relapse and self._format is StreamFormat.SMOOTHED) or any(
            _identify_values(part) is not found for part in (values[:half], values[half:])
        ):
            return self._format
        self._lines = deque(lines[half:], MAX_LINE_COUNT)  # the older may be of the old format
        return found

    def _release_lines(self, found: StreamFormat) -> list[DatedCount]:
        if found is not self._format:
            if found in EXACT_FORMATS:
                log_event("values_are_converted", format=found)
            else:
                log_event("values_are_not_counts_per_second", cause=found, effect="none is sent")
        self._format, self._is_holding = found, found not in EXACT_FORMATS
        if self._is_holding:
            self._lines.clear()
        counts = self._convert(list(self._lines))
        values = [value for value, _ in counts if value != NO_READING]
        self._is_format_assumed = (
            found is StreamFormat.COUNTS and len(set(values[-CONSTANT_LINE_COUNT:])) <= 1
        )
        self._level = self._level or sum(values) / max(len(values), 1)
        return counts

    def _convert(self, lines: list[DatedCount]) -> list[DatedCount]:
        if self._format is StreamFormat.TOTAL:
            return _convert_total(lines)
        divisor = MINUTE_S if self._format is StreamFormat.TIMES_60 else 1
        return [(value // divisor, ended_at) for value, ended_at in lines]

    def _has_format_changed(self, lines: list[DatedCount]) -> bool:
        values = [value for value, _ in lines if value != NO_READING]
        if any(_check_steps(lines[-count:]) for count in (MIN_LINE_COUNT + 1, RECENT_LINE_COUNT)):
            return True
        if len(lines) > 1 and lines[-1][1] - lines[-2][1] > RESTART_GAP_S:
            return True
        if lines[-1][0] == NO_READING:
            return False
        if self._is_format_assumed:
            return values[-2:-1] != values[-1:]
        if self._format is StreamFormat.TIMES_60:
            return values[-1] % MINUTE_S != 0
        if self._format is StreamFormat.TOTAL:
            return _is_near_minute(lines) or (values[-1] < values[-2:][0] and not _is_wrap(lines))
        recent = values[-RECENT_LINE_COUNT:]
        if recent[-1] > MAX_JUMP_RATIO * max(fmean(recent[:-1] or recent), MIN_JUMP_BASE_COUNT):
            return True
        if len(recent) >= MIN_WRAP_LINE_COUNT and _is_wrapping(recent[-MIN_WRAP_LINE_COUNT:]):
            return True
        signature = find_signature(recent, 1, 1, CHANGED_NATS)
        if signature == RUNNING_TOTAL or _measure_divisor(recent)[1] >= CHANGED_NATS:
            return True
        if len(lines) == MAX_LINE_COUNT and signature != SMOOTHED:
            signature = find_signature(values, 1, 1, FOUND_NATS)
        if signature != SMOOTHED or _measure_saturation(recent) > 0:
            return False
        return any(
            MIN_RATE_RATIO * level < recent[-1] < MAX_RATE_RATIO * level
            for level in (self._level, MINUTE_S * self._level)
        )


def _check_steps(
    lines: Sequence[DatedCount], jitter_s: float = MAX_JITTER_S
) -> StreamFormat | None:
    """Return FAST or SLOW unless `lines` arrive once a second, but for gaps and `jitter_s`."""
    steps_s = [second[1] - first[1] for first, second in pairwise(lines)]
    if len(steps_s) < MIN_LINE_COUNT - 1:
        return None
    if all(step_s > MAX_STEP_S for step_s in steps_s[1 - MIN_LINE_COUNT :]):
        return StreamFormat.SLOW
    drift_s = sum(step_s - (1 if step_s < MIN_GAP_S else round(step_s)) for step_s in steps_s)
    if abs(drift_s) <= MAX_PERIOD_ERROR_S * len(steps_s) + jitter_s:
        return None
    return StreamFormat.SLOW if drift_s > 0 else StreamFormat.FAST


def _list_increments(lines: Sequence[DatedCount]) -> list[DatedCount]:
    return [
        (
            value - before
            if 0 <= before <= value and ended_at - previous_at < MAX_STEP_S
            else NO_READING,
            ended_at,
        )
        for (before, previous_at), (value, ended_at) in pairwise(lines)
    ]


def _convert_total(lines: Sequence[DatedCount]) -> list[DatedCount]:
    """Return the increments of a total, without the first of a jump: a line may be corrupt."""
    increments, counts = _list_increments(lines), []
    valid_counts = [count for count, _ in increments if count != NO_READING]
    accepted, before = median_low([0, *valid_counts]), NO_READING
    for count, ended_at in increments:
        is_valid = 0 <= count <= MAX_JUMP_RATIO * max(accepted, before, MIN_JUMP_BASE_COUNT)
        counts.append((count if is_valid else NO_READING, ended_at))
        accepted, before = count if is_valid else accepted, count
    return counts


def _list_register_sizes(value: int) -> tuple[int, int]:
    """Return the smallest binary and decimal registers that hold `value`."""
    return 2 ** value.bit_length(), 10 ** len(str(value))


def _is_wrap(lines: Sequence[DatedCount]) -> bool:
    """Return whether the total in `lines` has just fallen by passing the end of its register."""
    increments = [count for count, _ in _list_increments(lines[-MIN_WRAP_LINE_COUNT:])]
    (before, _), (value, _) = lines[-2:]
    limit = MAX_RATE_RATIO * max(*increments, MIN_JUMP_BASE_COUNT)
    return before > value and any(
        value + size - before <= min(limit, size / 2) for size in _list_register_sizes(before)
    )


def _is_steady(values: Sequence[int]) -> bool:
    """Return whether `values` scatter like counts, as a total neither at rest nor wrapping does."""
    values = [value for value in values if value != NO_READING]
    fall_count = sum(value < before for before, value in pairwise(values))
    return fall_count >= MIN_FALL_COUNT and _measure_dispersion(values) < MIN_WRAP_RATIO


def _measure_saturation(values: Sequence[int]) -> float:
    """Return the odds that smooth `values` are independent counts, and not a moving average.

    Independent values scatter about their mean, and an average about the value before it.
    """
    if min(values) < MIN_SATURATED_COUNT or not (variance := pvariance(values)):
        return -math.inf
    step_variance = fmean((value - before) ** 2 for before, value in pairwise(values))
    return (len(values) - 1) / 2 * math.log(step_variance / variance) - math.log(len(values)) / 2


def _is_wrapping(values: Sequence[int]) -> bool:
    """Return whether `values` are a total that a binary or decimal register wraps repeatedly."""
    if sum(value < before for before, value in pairwise(values)) < MIN_FALL_COUNT:
        return False
    step_dispersion = min(
        _measure_dispersion([(value - before) % size for before, value in pairwise(values)])
        for size in _list_register_sizes(max(values))
    )
    # The steps of a passing source vary more, but so may those of a total in a few lines.
    is_steady = step_dispersion < MIN_WRAP_RATIO or len(values) < MIN_WRAP_LINE_COUNT
    return is_steady and _measure_dispersion(values) > MIN_WRAP_RATIO * max(step_dispersion, 1)


def _measure_dispersion(values: Sequence[int]) -> float:
    """Return about 1 for Poisson counts of any steady rate."""
    return fmean((b - a) ** 2 / max(a + b, 1) for a, b in pairwise(values))


def _is_near_minute(lines: Sequence[DatedCount]) -> bool:
    """Return whether the running total in `lines` holds about a minute of its counts."""
    values = [value for value, _ in lines if value != NO_READING]
    rate = (values[-1] - values[0]) / max(len(values) - 1, 1)
    return MIN_FILL_S * rate < values[-1] < MAX_FILL_S * rate


def _measure_divisor(values: Sequence[int]) -> tuple[int, float]:
    """Return the common divisor of `values`, and the odds against Poisson counts having it."""
    divisor = math.gcd(*values) or 1
    change_count = sum(0 < value != before for before, value in pairwise(values))
    return divisor, change_count * math.log(divisor)


def _identify_values(values: list[int]) -> StreamFormat | None:
    """Return the format of `values`, which are a second apart, or None if they do not show it."""
    is_last = len(values) >= MAX_LINE_COUNT - 1
    values = [value for value in values if value != NO_READING]
    if len(values) < MIN_LINE_COUNT or len(set(values)) == 1:
        is_due = is_last or len(values) >= CONSTANT_LINE_COUNT
        return StreamFormat.COUNTS if is_due else None
    divisor, nats = _measure_divisor(values)
    if divisor > 1 and nats < FOUND_NATS and not is_last:
        return None
    if nats >= FOUND_NATS and divisor % MINUTE_S:
        return StreamFormat.SCALED
    if nats >= FOUND_NATS:
        found = _identify_values([value // MINUTE_S for value in values])
        return (
            StreamFormat.TIMES_60 if found is StreamFormat.COUNTS else found and StreamFormat.SCALED
        )
    steps = [value - before for before, value in pairwise(values) if value != before]
    fall_count, signature = (
        sum(step < 0 for step in steps),
        find_signature(values, 1, 1, FOUND_NATS),
    )
    if _is_wrapping(values) and signature != RUNNING_TOTAL:
        # A source that leaves falls as steadily, but never wraps.
        is_shown = len(values) >= MIN_WRAP_LINE_COUNT and fall_count < len(steps)
        return StreamFormat.WRAPPING if is_shown else None
    if fall_count < max(MIN_FALL_COUNT, MIN_FALL_SHARE * len(steps)):
        is_rising = len(steps) - fall_count >= FOUND_NATS
        is_rising &= not any(before / 2 < value < before for before, value in pairwise(values))
        if is_rising and signature in (RUNNING_TOTAL, SMOOTHED):
            increments = [b - a for a, b in pairwise(values) if b >= a]
            found = _identify_values(increments)
            return (
                StreamFormat.TOTAL
                if found is StreamFormat.COUNTS
                else found and StreamFormat.SMOOTHED
            )
    elif signature == SMOOTHED:
        nats = _measure_saturation(values)
        if nats >= FOUND_NATS:
            return StreamFormat.COUNTS
        return StreamFormat.SMOOTHED if nats <= EXCLUDED_NATS or is_last else None
    elif 0 in values or find_signature(values, 1, 1, EXCLUDED_NATS) != SMOOTHED:
        return StreamFormat.COUNTS
    return StreamFormat.COUNTS if is_last else None
