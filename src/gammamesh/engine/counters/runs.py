"""Faults that one counter's series shows: zeros, repeats, catch-up sums and noise.

Each function takes the counter's `values` [rows], marks `codes` [rows] in place, and leaves the
readings that are already marked. `level` is its background in counts per row, and `quantum` the
multiple that its sums were rounded to. `dispersion` is the variance over the mean of most counters.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Counts, compile_kernel
from gammamesh.engine.counters.codes import (
    CATCH_UP,
    COPIED,
    CORRUPT,
    NOISY,
    OFFLINE,
    USED,
    WITHHELD,
    Codes,
    is_usable,
)
from gammamesh.engine.counters.signatures import compute_ratio, compute_repeat_nats, find_signature
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.model.signature import HEALTHY, SMOOTHED, STUCK

RUN_NATS = 9.0
"""[tuned] Odds against a run of equal readings that mask it: 5 of 30, or 3 of 1,800."""
DRIFT_FRACTION = 0.03
"""[physics] Of a level, that drift and passing vehicles explain."""
MIN_RATE_FRACTION = 0.5
"""[physics] Of its level, that an obstruction leaves to a detector."""
SMOOTHED_RUN_ROWS = 96
"""[physics] A moving average over a minute changes within this many readings."""
SMOOTHED_ROWS, SMOOTHED_STRIDE, SMOOTHED_NATS = 26, 2, 17.0
"""[tuned] Poisson rows pass for smoothed ones in one of 10^8 such windows."""
PEAK_RATIO, SIGMAS = 1.8, 4.0
"""[physics] A reading above PEAK_RATIO levels, by SIGMAS of its noise, is beyond any rain."""
MIN_PASSAGE_S = 3
"""[physics] A source in traffic lifts a detector for at least this long."""
CONTEXT_COUNT = 4
"""The readings on each side of a stall that give the rate there."""
MAX_STALL_ROWS = 48
MAX_SPREAD_S = 90
"""[physics] Over a longer stall, rain can change a rate by as much as a source adds."""
DEFICIT_FRACTION = 0.9
"""[physics] Of the counts that a stall should hold. Vehicles take the rest."""
RAIN_FRACTION = 0.3
"""[spec] A shower's rise of the background."""
LIFETIME_S = PARAMETERS.progeny_lifetime_s
NOISY_RATIO, MAX_RATIO, NOISY_NATS = 5.0, 16.0, 20.0
"""[tuned] The dispersion that is tested for, the cap on one pair's ratio, and the threshold.

Adjacent pairs share a reading, so chance reaches it about as often as it would reach 11 nats.
"""
EARLY_NOISY_NATS = 10.0
"""[tuned] The threshold for the newest seconds and a logger's rows: a few can raise an alarm."""
NAMED_NOISY_NATS = 25.0
"""[tuned] Below this a segment may be chance, and is masked without a name."""
PEAK_SIGMAS, TRACKING_SHARE = 3.5, 0.15
"""[tuned] Readings are cut this far above a running mean, which takes this share of each."""
NOISY_END_NATS = 5.0
"""[tuned] A noisy segment ends where the statistic has fallen by this much."""
NOISY_SLOPE, NOISY_OFFSET = 0.5 * (1 - 1 / NOISY_RATIO), 0.5 * math.log(NOISY_RATIO)
VALLEY_SIGMAS, MIN_VALLEY_SHARE, MIN_VALLEY_COUNT = 2.0, 0.04, 2
"""[tuned] At a dispersion of 5, a tenth of the readings dip this far below the level."""
DEEP_VALLEY_SIGMAS = 3.0
"""[spec] One such dip in ten Poisson rows is rarer than two of VALLEY_SIGMAS."""


@compile_kernel
def compute_peak_limit(level: float) -> float:
    return PEAK_RATIO * level + SIGMAS * math.sqrt(level + 1)


@compile_kernel
def mark_runs(values: Counts, codes: Codes, level: float, quantum: int, known_code: int) -> None:
    """Mark runs of equal readings that Poisson counts give with odds below exp(-RUN_NATS).

    The first run needs no odds if it continues `known_code`. A run far above `level` may be a
    counter that a source has saturated, so it is marked as USED.
    """
    first, is_first_run = 0, True
    while first < len(values):
        value, end, count = values[first], first + 1, 1
        if value < 0:
            first = end
            continue
        while end < len(values) and (values[end] == value or values[end] < 0):
            count += values[end] >= 0
            end += 1
        code, nats = OFFLINE, count * level * MIN_RATE_FRACTION
        if value > 0:
            code = STUCK
            is_tested = count > (SMOOTHED_RUN_ROWS if known_code == SMOOTHED else 1)
            nats = (count - 1) * compute_repeat_nats(value, quantum) if is_tested else 0.0
        is_known = is_first_run and code == known_code and count > 1
        if is_known or nats >= RUN_NATS:
            code += USED if value > compute_peak_limit(level) and known_code != STUCK else 0
            for row in range(first, end):
                codes[row] = code if values[row] >= 0 else HEALTHY
        first, is_first_run = end, False


@compile_kernel
def _measure_side(values: Counts, codes: Codes, row: int, step: int) -> tuple[float, float]:
    """Return the first usable reading from `row` on, and the mean of several, or -1 twice."""
    first, total, count = -1.0, 0.0, 0
    while 0 <= row < len(values) and count < CONTEXT_COUNT:
        if is_usable(values[row], codes[row]):
            first = first if count else float(values[row])
            total, count = total + values[row], count + 1
        row += step
    return first, total / count if count else -1.0


@compile_kernel
def mark_partial_rows(values: Counts, codes: Codes, level: float) -> None:
    """Mark the low rows beside offline zeros: the counter was offline for a part of them."""
    for row in range(len(values)):
        for step in (-1, 1):
            other = row + step
            if 0 <= other < len(values) and values[other] == 0 and codes[other] == OFFLINE:
                rate = _measure_side(values, codes, row - step, -step)[1]
                rate = rate if rate >= 0 else level
                if codes[row] == HEALTHY and 0 <= values[row] < rate - math.sqrt(rate):
                    codes[row] = WITHHELD


@compile_kernel
def _is_frozen(values: Counts, codes: Codes, row: int, step: int, quantum: int) -> bool:
    """Return whether `row` repeats the one before it, in a run that is too long for chance."""
    equal_count = 0
    for other in (row - step, row - 2 * step, row + step):
        is_equal = 0 <= other < len(values) and values[other] == values[row]
        if other == row - step and not is_equal:
            return False
        equal_count += is_equal
    return codes[row] == STUCK or (quantum == 1 and equal_count > 1)


@compile_kernel
def mark_catch_ups(
    values: Counts,
    codes: Codes,
    level: float,
    dispersion: float,
    interval_s: int,
    quantum: int,
    step: int,
) -> None:
    """Mark each reading that also holds the counts of the stalled rows before it.

    With a `step` of -1 they follow it. Such a reading stands above the rates on both sides by
    what the stalled rows lack. The stalled rows are marked too where the sum should be spread over
    them: the stall is short, or the sum holds more than background. No source is as short as a
    row below MIN_PASSAGE_S, so there a smaller excess counts, and the newest one is withheld.
    """
    is_brief, sigmas = interval_s < MIN_PASSAGE_S, SIGMAS * math.sqrt(dispersion)
    for row in range(len(values)):
        value, previous = float(values[row]), row - step
        if not (0 <= previous < len(values) and codes[row] == HEALTHY and value > level):
            continue
        if is_brief and values[previous] > 0 and codes[previous] != STUCK:
            continue
        next_value, after = _measure_side(values, codes, row + step, step)
        rate = after if after >= 0 else level
        if value <= max(rate, next_value) + sigmas * math.sqrt(rate + 1):
            continue
        start, deficit, is_partial = row, 0.0, False
        while 0 <= start - step < len(values) and abs(row - start) <= MAX_STALL_ROWS:
            other = start - step
            if values[other] <= 0 or _is_frozen(values, codes, other, step, quantum):
                deficit += rate
            elif not is_partial:
                beyond = _measure_side(values, codes, other - step, -step)[0]
                full = min(rate, next_value if after >= 0 else rate, max(beyond, 0.0))
                if values[other] >= full - sigmas * math.sqrt(full):
                    break
                deficit, is_partial = deficit + full - values[other], True
            else:
                break
            start = other
        last_value, before = _measure_side(values, codes, start - step, -step)
        before = before if before >= 0 else rate
        high = max(before, last_value, rate)
        if start == row or value <= high + sigmas * math.sqrt(high + 1):
            continue
        row_count = 1 + deficit / max(rate, 1.0)
        noise = sigmas * math.sqrt(row_count * high * (1 + row_count / CONTEXT_COUNT))
        is_short = value < min(before, rate) * (1 + DEFICIT_FRACTION * (row_count - 1)) - noise
        is_bounded = abs(row - start) <= MAX_STALL_ROWS and 0 <= start - step < len(values)
        if is_bounded and value > PEAK_RATIO * high * row_count + noise and is_brief:
            continue  # no stall holds that much, and the ring tells a source from a corrupt value
        if is_brief:
            codes[row] = CATCH_UP if after >= 0 and not is_short else WITHHELD
        if is_brief or is_short:
            continue
        span_s = (abs(row - start) + 1) * interval_s
        rain = RAIN_FRACTION * (1 - math.exp(-span_s / LIFETIME_S))
        has_excess = value > max(before, rate) * row_count * (1 + rain) + noise
        is_shadow = is_partial and abs(row - start) == 1  # a vehicle passed, and then a source
        if has_excess and (is_shadow or value > PEAK_RATIO * high * row_count + noise):
            continue  # the ring tells a source from a corrupt value
        codes[row] = CATCH_UP
        if is_bounded and (has_excess or span_s <= MAX_SPREAD_S):
            codes[min(start, row) : max(start, row) + 1] = CATCH_UP
        elif is_partial:
            for other in range(min(start, row), max(start, row) + 1):
                is_low = values[other] > 0 and codes[other] == HEALTHY
                codes[other] = WITHHELD if is_low else codes[other]


@compile_kernel
def share_stalls(values: Counts, codes: Codes) -> None:
    """Where one counter's sum is spread over a stall, mark the same stall of the others too.

    Otherwise only the sums with an excess are kept, and a source loses its surroundings.
    Unlike the other functions, this takes the `values` and `codes` of all slots.
    """
    shared_firsts = np.zeros(len(values), np.int64)
    for slot in range(values.shape[1]):
        first = 0
        for end in range(len(values)):
            if codes[end, slot] == CATCH_UP:
                continue
            if 0 < first < end - 1 and shared_firsts[end] != first:
                shared_firsts[end] = first
                for other in range(values.shape[1]):
                    is_same = (codes[first:end, other] == CATCH_UP).sum() == 1
                    for row in range(first - 1, end + 1):
                        is_used = is_usable(values[row, other], codes[row, other])
                        is_same &= is_used != (first <= row < end)
                    if is_same:
                        codes[first:end, other] = CATCH_UP
            first = end + 1


@compile_kernel
def find_valleys(
    values: Counts, codes: Codes, level: float, dispersion: float, first: int, end: int
) -> tuple[list[int], list[float]]:
    """Return the rows from `first` up to `end` that dip alone below the background.

    The second list has the depth of each in standard deviations.
    """
    before_rate = _measure_side(values, codes, first - 1, -1)[1]
    after_rate = _measure_side(values, codes, end, 1)[1]
    rate = max(before_rate, after_rate)
    rate = rate if min(before_rate, after_rate) < 0 else min(before_rate, after_rate)
    rate = min(max(rate, level), (1 + RAIN_FRACTION) * level)
    sd = math.sqrt(dispersion * rate)
    floor = rate - VALLEY_SIGMAS * sd
    rows, depths, before, value, previous = [0][:0], [0.0][:0], -1, -1, -1
    for row in range(max(first - 1, 0), min(end + 1, len(values))):
        if is_usable(values[row], codes[row]):
            after = int(values[row])
            is_lowest = 0 <= value < min(floor, before, after)
            if is_lowest and compute_ratio(max(before, after), value) > VALLEY_SIGMAS**2:
                rows.append(previous)
                depths.append((rate - value) / sd)
            before, value, previous = value, after, row
    return rows, depths


@compile_kernel
def mark_valleys(
    values: Counts,
    codes: Codes,
    level: float,
    dispersion: float,
    first: int,
    end: int,
    code: int,
    deep_weight: int = 1,
) -> None:
    """Mark the rows from `first` up to `end` if enough of them are `find_valleys`.

    A deep one counts `deep_weight` times.
    """
    valley_count = 0
    for depth in find_valleys(values, codes, level, dispersion, first, end)[1]:
        valley_count += deep_weight if depth > DEEP_VALLEY_SIGMAS else 1
    if valley_count >= max(MIN_VALLEY_COUNT, MIN_VALLEY_SHARE * (end - first)):
        for row in range(first, end):
            is_outlier = code == NOISY and codes[row] in (CORRUPT, CATCH_UP)
            codes[row] = code if is_outlier or is_usable(values[row], codes[row]) else codes[row]


@compile_kernel
def compute_noise_nats(ratio: float) -> float:
    """Return the log likelihood ratio of NOISY_RATIO for one pair's `ratio`."""
    return NOISY_SLOPE * min(ratio, MAX_RATIO) - NOISY_OFFSET


@compile_kernel
def mark_noise(
    values: Counts, codes: Codes, level: float, dispersion: float, is_logged: bool
) -> None:
    """Mark the segments that vary NOISY_RATIO times as much as counts of `dispersion` do.

    They are the excursions of a CUSUM of the pairs' log likelihood ratios. A passing source also
    gives large differences, so peaks are cut, and a segment needs readings below the level too.
    """
    nats = peak_nats = 0.0
    first, end, previous, before, rate = 0, 0, -1, 0.0, level
    for row in range(len(values) + 1):
        is_last = row == len(values)
        if not (is_last or is_usable(values[row], codes[row])):
            continue
        value = 0.0
        if not is_last:
            limit = PEAK_SIGMAS * math.sqrt(dispersion * (rate + 1))
            value = min(values[row], rate + limit)
            rate += TRACKING_SHARE * max(value - rate, -limit)
        if not is_last and previous >= 0:
            ratio = compute_ratio(before, value) / dispersion
            first = first if nats > 0 else previous
            nats += compute_noise_nats(ratio)
            if nats > peak_nats:
                peak_nats, end = nats, row + 1
        if is_last or nats <= max(peak_nats - NOISY_END_NATS, 0.0):
            if peak_nats >= (EARLY_NOISY_NATS if is_last or is_logged else NOISY_NATS):
                last = row if is_last else min(end + CONTEXT_COUNT, row)
                code = NOISY if peak_nats >= NAMED_NOISY_NATS else WITHHELD
                mark_valleys(values, codes, level, dispersion, max(first - 1, 0), last, code)
            nats = peak_nats = 0.0
        previous, before = row, value


@compile_kernel
def mark_smoothed_rows(values: Counts, codes: Codes, interval_s: int, quantum: int) -> None:
    """Mark moving averages of a logger's rows, which lag rain and sources by minutes."""
    for first in range(0, len(values) - SMOOTHED_ROWS + 1, SMOOTHED_STRIDE):
        end = first + SMOOTHED_ROWS
        if ((codes[first:end] == STUCK) | (codes[first:end] == COPIED)).sum() > SMOOTHED_ROWS // 2:
            continue
        if find_signature(values[first:end], interval_s, quantum, SMOOTHED_NATS) == SMOOTHED:
            for row in range(first, end):
                codes[row] = SMOOTHED if is_usable(values[row], codes[row]) else codes[row]
