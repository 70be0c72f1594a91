"""Whether the detectors around a counter that reads high rise as a source would make them.

A source that adds e at a distance r from a detector adds at least e r^2 / (r + d)^2 at a distance d
from that detector. r is at least the detector's height. Where two detectors are lifted, r is at
least half of their separation for one of them. This bounds the excess of the ring: the nearest
detectors that are not lifted. Rain lifts the whole ring alike, so it is fitted beside the source.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, Indexes, compile_kernel
from gammamesh.engine.counters.runs import MIN_PASSAGE_S, RAIN_FRACTION, compute_peak_limit
from gammamesh.engine.counters.signatures import find_median
from gammamesh.engine.parameters import PARAMETERS

REFUTED, QUIET, UNDECIDED, CONFIRMED = range(4)
"""The ring is far below the bound; no other detector rises; neither; the ring rises."""

NEIGHBOR_COUNT, RING_COUNT, NEAR_COUNT = 48, 24, 8
BASELINE_ROWS = 16
RISE_PER_S, RESPONSE_SD = PARAMETERS.max_rise_per_s / 4, PARAMETERS.response_sd
"""[physics] The usual rise of a shower, and the spread of the detectors about it."""
MEASURED_S, MIN_MEASURED_ROWS = 16, 4
"""The ring is measured at the start of a rise, before rain can change it."""
LIFTED_RATIO, RING_SIGMAS = 1.5, 3.0
"""[physics] A detector above LIFTED_RATIO baselines, by RING_SIGMAS of its noise, is lifted."""
ENCLOSED_SHARE = 0.15
"""[physics] Of a change of the rain, that a baseline on both sides of a rise leaves."""
QUIET_SIGMAS = 2.5
SHIELDED_FRACTION, COLLIMATED_FRACTION = 0.25, 0.03
"""[physics] Of the bound, that walls leave to a ring, and that scatter in the air always does."""
FLAT_SD = 0.35
"""[physics] A source within reach spreads the log excesses of NEIGHBOR_COUNT detectors by more."""


@compile_kernel
def find_neighbors(positions: Floats, levels: Floats, slot: int) -> tuple[Indexes, Floats]:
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
def average_rows(values: Counts, slot: int, first: int, end: int) -> tuple[float, int]:
    total, count = 0.0, 0
    for row in range(max(first, 0), min(end, len(values))):
        if values[row, slot] >= 0:
            total, count = total + values[row, slot], count + 1
    return total / max(count, 1), count


@compile_kernel
def _measure_excess(
    values: Counts, level: float, slot: int, first: int, end: int, before_rows: int, after_rows: int
) -> tuple[float, float, float]:
    """Return the mean excess of rows [`first`, `end`), its variance, and the baseline.

    The baseline is the mean of the rows on both sides. The variance is 0 if there is no reading.
    """
    mean, count = average_rows(values, slot, first, end)
    before, before_count = average_rows(values, slot, first - before_rows, first)
    after, after_count = average_rows(values, slot, end, end + after_rows)
    baseline_count = before_count + after_count
    baseline = (before * before_count + after * after_count) / max(baseline_count, 1)
    if baseline_count == 0 or baseline < level / 2:
        baseline, baseline_count = level, BASELINE_ROWS
    variance = (baseline + 1) * (1 / count + 1 / baseline_count) if count else 0.0
    return mean - baseline, variance, baseline


@compile_kernel
def _measure_change(values: Counts, slots: Indexes, first: int, end: int, row_count: int) -> float:
    """Return the median relative change of `slots` from before `first` to after `end`."""
    ratios = np.zeros(len(slots))
    for index, slot in enumerate(slots):
        before = average_rows(values, slot, first - row_count, first)[0]
        after = average_rows(values, slot, end, end + row_count)[0]
        ratios[index] = after / before if before > 0 else 0.0
    return min(abs((find_median(ratios) or 1.0) - 1), RAIN_FRACTION)


@compile_kernel
def _fit_ring(ring: Floats, offset_m: float, rain_sd: float) -> tuple[float, float, float]:
    """Return a source's excess at 1 m, its error, and the highest z nearby, after the rain.

    `ring` holds each detector's distance, excess, variance and baseline. The fit is weighted least
    squares, with a normal prior of `rain_sd` on the common relative rise.
    """
    rise = min(abs(ring[:, 1].sum()) / ring[:, 3].sum(), rain_sd)
    source_score = rain_score = source_weight = shared_weight = 0.0
    rain_weight = 1 / rain_sd**2
    for index in range(len(ring)):
        ring[index, 2] += (RESPONSE_SD * rise * ring[index, 3]) ** 2
        distance_m, excess, variance, baseline = ring[index]
        response = 1 / (distance_m + offset_m) ** 2
        source_score += response * excess / variance
        rain_score += baseline * excess / variance
        source_weight += response * response / variance
        shared_weight += response * baseline / variance
        rain_weight += baseline * baseline / variance
    information = max(source_weight - shared_weight**2 / rain_weight, 1e-30)
    strength = (source_score - shared_weight * rain_score / rain_weight) / information
    peak_z = 0.0
    for _, excess, variance, baseline in ring[:NEAR_COUNT]:
        peak_z = max(peak_z, (excess - baseline * rain_score / rain_weight) / math.sqrt(variance))
    return strength, 1 / math.sqrt(information), peak_z


@compile_kernel
def _judge_rows(
    values: Counts,
    levels: Floats,
    positions: Floats,
    interval_s: int,
    slot: int,
    first: int,
    end: int,
) -> tuple[int, float]:
    """Return what `judge_rise` does, for exactly these rows."""
    row_count = max(MEASURED_S // interval_s, MIN_MEASURED_ROWS)
    before_rows = row_count * (average_rows(values, slot, first - row_count, first)[1] > 0)
    is_enclosed = before_rows > 0 and end <= min(first + row_count, len(values) - row_count)
    after_rows, end = row_count * is_enclosed, min(end, first + row_count)
    rain_sd = min(RISE_PER_S * (end - first + row_count) * interval_s / 2, RAIN_FRACTION)
    rain_sd = rain_sd * ENCLOSED_SHARE if is_enclosed else rain_sd if before_rows else RAIN_FRACTION
    own = _measure_excess(values, levels[slot], slot, first, end, before_rows, after_rows)[0]
    own /= positions[slot, 3]
    square_m2 = positions[slot, 2] ** 2
    bound, offset_m = own * square_m2, positions[slot, 2]
    lifted_count, ring_count, log_squares = 1, 0, 0.0
    ring = np.empty((RING_COUNT, 4))
    slots, distances_m = find_neighbors(positions, levels, slot)
    if is_enclosed:  # a shower that rises across these rows may be anywhere between its ends
        rain_sd = max(rain_sd, _measure_change(values, slots, first, end, row_count) / 2)
    for index in range(len(slots)):
        other, distance_m = slots[index], distances_m[index]
        excess, variance, baseline = _measure_excess(
            values, levels[other], other, first, end, before_rows, after_rows
        )
        is_silent = excess < -baseline / 2 and excess * excess > RING_SIGMAS**2 * variance
        if variance == 0 or is_silent or baseline > compute_peak_limit(levels[other]):
            continue
        is_lifted = excess > (LIFTED_RATIO - 1) * baseline + RING_SIGMAS * math.sqrt(variance)
        efficiency = positions[other, 3]
        excess, variance = excess / efficiency, variance / efficiency**2
        if is_lifted:
            lifted_count += 1
            log_squares += math.log(max(own, 1e-9) / excess) ** 2
            pair = min(own, excess) * (distance_m * distance_m / 4 + square_m2)
            if pair > bound and index < NEAR_COUNT:
                bound, offset_m = pair, distance_m / 2
            continue
        ring[ring_count] = distance_m, excess, variance, baseline / efficiency
        ring_count += 1
        if ring_count == RING_COUNT:
            break
    if ring_count == 0:
        is_flat = lifted_count > NEAR_COUNT and log_squares < FLAT_SD**2 * lifted_count
        return REFUTED if is_flat else CONFIRMED if lifted_count > 1 else UNDECIDED, 0.0
    strength, error, peak_z = _fit_ring(ring[:ring_count], offset_m, rain_sd)
    noise = RING_SIGMAS * error
    limit = min(SHIELDED_FRACTION * bound, max(noise, COLLIMATED_FRACTION * bound))
    is_quiet = lifted_count == 1 and max(peak_z, strength / error) < QUIET_SIGMAS
    outcome = QUIET if is_quiet else UNDECIDED
    if bound > noise and strength < limit:
        outcome = REFUTED
    elif strength > noise:
        outcome = CONFIRMED
    return outcome, bound / error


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
    a flat patch is REFUTED. Other loggers' rows may begin at other times, so there the adjacent
    rows are tried too, and the outcome that favors a source holds.
    """
    outcome, sigmas = _judge_rows(values, levels, positions, interval_s, slot, first, end)
    if interval_s >= MIN_PASSAGE_S and outcome != CONFIRMED:
        wider = _judge_rows(values, levels, positions, interval_s, slot, first - 1, end + 1)[0]
        outcome = CONFIRMED if wider == CONFIRMED else outcome
    return outcome, sigmas
