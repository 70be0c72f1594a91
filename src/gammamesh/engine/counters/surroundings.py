"""Whether the detectors around a counter that reads high rise as a source would make them.

A source that adds e at a distance r from a detector adds at least e r^2 / (r + d)^2 at a distance d
from that detector. r is at least the detector's height. Where two detectors are lifted, r is at
least half of their separation for one of them. This bounds the excess of the ring: the nearest
detectors that are not lifted.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, Indexes, compile_kernel
from gammamesh.engine.counters.runs import MIN_PASSAGE_S, RAIN_FRACTION, compute_peak_limit

REFUTED, QUIET, UNDECIDED, CONFIRMED = range(4)
"""The ring is far below the bound; no other detector rises; neither; the ring rises."""

NEIGHBOR_COUNT, RING_COUNT = 48, 8
BASELINE_ROWS = 16
MEASURED_S, MIN_MEASURED_ROWS = 16, 4
"""The ring is measured at the start of a rise, before rain can change it."""
LIFTED_RATIO, RING_SIGMAS = 1.5, 3.0
"""[physics] A detector above LIFTED_RATIO baselines, by RING_SIGMAS of its noise, is lifted."""
QUIET_SIGMAS = 2.5
SHIELDED_FRACTION, COLLIMATED_FRACTION = 0.25, 0.03
"""[physics] Of the bound, that walls leave to a ring, and that scatter in the air always does."""
FLAT_SD = 0.35
"""[physics] A source within reach spreads the log excesses of NEIGHBOR_COUNT detectors by more."""


@compile_kernel
def _find_neighbors(positions: Floats, levels: Floats, slot: int) -> tuple[Indexes, Floats]:
    """Return the nearest other slots that have a level, and their distances."""
    slots, squares_m2 = np.empty(NEIGHBOR_COUNT + 1, np.int64), np.empty(NEIGHBOR_COUNT + 1)
    count = 0
    for other in range(len(positions)):
        x_m = positions[other, 0] - positions[slot, 0]
        y_m = positions[other, 1] - positions[slot, 1]
        square_m2, index = x_m * x_m + y_m * y_m, count
        if other == slot or levels[other] <= 0:
            continue
        while index > 0 and squares_m2[index - 1] > square_m2:
            slots[index], squares_m2[index] = slots[index - 1], squares_m2[index - 1]
            index -= 1
        slots[index], squares_m2[index] = other, square_m2
        count = min(count + 1, NEIGHBOR_COUNT)
    return slots[:count], np.sqrt(squares_m2[:count])


@compile_kernel
def _average_rows(values: Counts, slot: int, first: int, end: int) -> tuple[float, int]:
    total, count = 0.0, 0
    for row in range(max(first, 0), min(end, len(values))):
        if values[row, slot] >= 0:
            total, count = total + values[row, slot], count + 1
    return total / max(count, 1), count


@compile_kernel
def _measure_excess(
    values: Counts, level: float, slot: int, first: int, end: int, has_onset: bool
) -> tuple[float, float, float]:
    """Return the mean excess of rows [`first`, `end`), its variance, and the baseline.

    The variance is 0 if there is no reading.
    """
    mean, count = _average_rows(values, slot, first, end)
    baseline, baseline_count = _average_rows(values, slot, first - BASELINE_ROWS, first)
    if not has_onset or baseline_count == 0 or baseline < level / 2:
        baseline, baseline_count = level, BASELINE_ROWS
    variance = (baseline + 1) * (1 / count + 1 / baseline_count) if count else 0.0
    return mean - baseline, variance, baseline


@compile_kernel
def judge_rise(
    values: Counts,
    levels: Floats,
    positions: Floats,
    interval_s: int,
    slot: int,
    first: int,
    end: int,
) -> tuple[int, float]:
    """Judge the rise of `slot` in rows [`first`, `end`) of `values` [rows, slots].

    Return the outcome, and the bound in standard errors of the ring. Where no ring is left, only
    a flat patch is REFUTED.
    """
    has_onset = _average_rows(values, slot, first - BASELINE_ROWS, first)[1] > 0
    end = min(end, first + max(MEASURED_S // interval_s, MIN_MEASURED_ROWS))
    if interval_s >= MIN_PASSAGE_S:  # other loggers' rows may begin at other times
        first, end = first - 1, end + 1
    own = _measure_excess(values, levels[slot], slot, first, end, has_onset)[0]
    own /= positions[slot, 3]
    square_m2 = positions[slot, 2] ** 2
    bound, offset_m = own * square_m2, positions[slot, 2]
    lifted_count, ring_count, is_quiet, log_squares = 1, 0, True, 0.0
    ring = np.empty((RING_COUNT, 4))
    slots, distances_m = _find_neighbors(positions, levels, slot)
    for index in range(len(slots)):
        other, distance_m = slots[index], distances_m[index]
        excess, variance, baseline = _measure_excess(
            values, levels[other], other, first, end, has_onset
        )
        is_silent = excess < -baseline / 2 and excess * excess > RING_SIGMAS**2 * variance
        if variance == 0 or is_silent or baseline > compute_peak_limit(levels[other]):
            continue
        is_lifted = excess > (LIFTED_RATIO - 1) * baseline + RING_SIGMAS * math.sqrt(variance)
        is_quiet &= excess < QUIET_SIGMAS * math.sqrt(variance)
        efficiency = positions[other, 3]
        excess, variance = excess / efficiency, variance / efficiency**2
        if is_lifted:
            lifted_count += 1
            log_squares += math.log(max(own, 1e-9) / excess) ** 2
            pair = min(own, excess) * (distance_m * distance_m / 4 + square_m2)
            if pair > bound and index < RING_COUNT:
                bound, offset_m = pair, distance_m / 2
            continue
        ring[ring_count] = distance_m, excess, variance, baseline / efficiency
        ring_count += 1
        if ring_count == RING_COUNT:
            break
    score = information = rain = 0.0
    for distance_m, excess, variance, baseline in ring[:ring_count]:
        response = 1 / ((distance_m + offset_m) ** 2 + square_m2)
        score += response * excess / variance
        information += response * response / variance
        rain += response * RAIN_FRACTION * baseline / variance
    if ring_count == 0:
        is_flat = lifted_count > RING_COUNT and log_squares < FLAT_SD**2 * lifted_count
        outcome = REFUTED if is_flat else CONFIRMED if lifted_count > 1 else UNDECIDED
        return outcome, 0.0
    strength, error = score / information, 1 / math.sqrt(information)
    noise = RING_SIGMAS * error + (0.0 if has_onset else rain / information)
    limit = min(SHIELDED_FRACTION * bound, max(noise, COLLIMATED_FRACTION * bound))
    outcome = QUIET if is_quiet and strength < QUIET_SIGMAS * error else UNDECIDED
    if bound > noise and strength < limit:
        outcome = REFUTED
    elif strength > noise:
        outcome = CONFIRMED
    return outcome, RING_SIGMAS * bound / noise
