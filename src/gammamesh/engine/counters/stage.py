"""Finds every misreported reading in a window of rows. It keeps no state.

The rows are seconds, or the sums of a logger's interval. One vectorized pass selects the counters
that may be at fault, and only those are examined reading by reading.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Counts, Flags, Floats, compile_kernel
from gammamesh.engine.counters.codes import USED, Codes
from gammamesh.engine.counters.rises import (
    SPIKE_RATIO,
    mark_high_segments,
    mark_spikes,
    withhold_flat_onset,
)
from gammamesh.engine.counters.runs import (
    LOGGED_NOISY_NATS,
    MAX_RATIO,
    MIN_PASSAGE_S,
    MIN_RATE_FRACTION,
    NOISY_NATS,
    NOISY_OFFSET,
    NOISY_SLOPE,
    RUN_NATS,
    SIGMAS,
    compute_peak_limit,
    mark_catch_ups,
    mark_noise,
    mark_partial_rows,
    mark_runs,
    mark_smoothed_rows,
)
from gammamesh.engine.counters.signatures import find_signature
from gammamesh.model.signature import HEALTHY, PER_MINUTE, RUNNING_TOTAL, SMOOTHED, TOTAL_RISE_SHARE

WINDOW_NATS = 12.0
"""[tuned] The signature that a whole window needs."""
MIN_PAIR_COUNT = 12
MAX_DISPERSION = 400.0
"""[physics] Of the longest rows in a shower. It caps a pair's part in the mean ratio."""
SMOOTH_MEAN_RATIO = 0.25
NOMINAL_CPS = 30.0
"""[spec] The background of a detector of efficiency 1."""
MIN_MINUTE_RATIO, MAX_MINUTE_RATIO = 20.0, 200.0
"""[physics] A smoothed rate of this many nominal backgrounds is one per minute."""
BLOCK_ROWS, BLOCK_TOTAL = 32, 400
"""A block ends with either many rows or counts, so that a fault spoils few blocks."""
UNKNOWN_LEVEL_FRACTION = 0.25
"""[physics] Of the typical level, that a detector which has never counted would have at least."""
MAX_LEVEL_RATIO = 4.0
"""[physics] Siting explains a level of up to this many typical ones."""

_PREVIOUS, _ODDS, _NATS, _PAIRS, _RATIOS, _RISES, _FLAG, _ROW_COUNT = range(8)
_MAX_ODDS = math.exp(2 * RUN_NATS - 1)


@compile_kernel
def _screen_counters(values: Counts, levels: Floats) -> tuple[Flags, Floats]:
    """Return the slots that a rule may mark, and each one's mean capped ratio, or 0.

    _ODDS holds the squared odds against the current run, and _NATS the CUSUM of `mark_noise`.
    """
    slot_count, one, zero = values.shape[1], np.float32(1), np.float32(0)
    sums = np.zeros((_ROW_COUNT, slot_count), np.float32)
    previous, odds, nats, flags = sums[_PREVIOUS], sums[_ODDS], sums[_NATS], sums[_FLAG]
    pairs, ratios, rises = sums[_PAIRS], sums[_RATIOS], sums[_RISES]
    previous[:] = -1
    zero_odds = np.exp(np.minimum(2 * MIN_RATE_FRACTION * levels, 2 * RUN_NATS + 1))
    zero_odds = zero_odds.astype(np.float32)
    peaks, resumed_peaks = np.empty(slot_count, np.float32), np.empty(slot_count, np.float32)
    for slot in range(slot_count):
        peaks[slot] = compute_peak_limit(levels[slot])
        resumed_peaks[slot] = levels[slot] + SIGMAS * math.sqrt(levels[slot] + 1)
    for row in range(len(values)):
        counts, earlier = values[row], values[max(row - 1, 0)]
        for slot in range(slot_count):
            value, before = np.float32(counts[slot]), previous[slot]
            is_read = value >= zero
            is_pair = np.float32(is_read & (before >= zero))
            ratio = is_pair * (value - before) * (value - before) / max(value + before, one)
            capped = min(ratio, np.float32(MAX_RATIO))
            factor = zero_odds[slot] if value == zero else np.float32(2 * math.pi) * value
            run = odds[slot] * factor if value == before else factor if value == zero else one
            run = min(run, np.float32(2 * _MAX_ODDS)) if is_read else odds[slot]
            step = np.float32(NOISY_SLOPE) * capped - np.float32(NOISY_OFFSET) * is_pair
            total = max(nats[slot] + step, zero)
            peak = peaks[slot] if earlier[slot] > 0 else resumed_peaks[slot]
            is_flagged = (run >= np.float32(_MAX_ODDS)) | (value > peak)
            is_flagged |= (ratio > np.float32(SPIKE_RATIO)) | (total >= np.float32(NOISY_NATS))
            flags[slot] += np.float32(is_flagged)
            odds[slot], nats[slot] = run, total
            pairs[slot] += is_pair
            ratios[slot] += min(ratio, np.float32(MAX_DISPERSION))
            rises[slot] += is_pair * np.float32(value > before)
            previous[slot] = value if is_read else before
    is_examined, means = np.empty(slot_count, np.bool_), np.zeros(slot_count)
    for slot in range(slot_count):
        is_examined[slot] = flags[slot] > 0
        if pairs[slot] >= MIN_PAIR_COUNT:
            means[slot] = ratios[slot] / pairs[slot]
            is_examined[slot] |= means[slot] < SMOOTH_MEAN_RATIO
            is_examined[slot] |= rises[slot] >= TOTAL_RISE_SHARE * pairs[slot]
    return is_examined, means


@compile_kernel
def find_median(values: Floats) -> float:
    """Return the lower median of the positive `values`, or 0."""
    positive = np.sort(values[values > 0])
    return float(positive[(len(positive) - 1) // 2]) if len(positive) else 0.0


@compile_kernel
def _average_blocks(values: Counts, slot: int) -> Floats:
    """Return the mean of `slot` in each block that it has readings in."""
    means, block_count = np.empty(len(values)), 0
    total, count = 0.0, 0
    for row in range(len(values)):
        if values[row, slot] >= 0:
            total, count = total + values[row, slot], count + 1
        if count == BLOCK_ROWS or total >= BLOCK_TOTAL or (count and row == len(values) - 1):
            means[block_count], block_count = total / count, block_count + 1
            total, count = 0.0, 0
    return means[:block_count]


@compile_kernel
def estimate_levels(values: Counts, levels: Floats, efficiencies: Floats) -> Floats:
    """Return `levels` with each 0 replaced by an estimate from `values` [rows, slots].

    It is the median of the slot's blocks, without those that are far from the site's typical
    level, unless all are. A slot without a reading stays at 0.
    """
    estimates = levels.copy()
    has_readings = levels > 0
    for slot in range(len(levels)):
        if levels[slot] <= 0:
            means = _average_blocks(values, slot)
            estimates[slot], has_readings[slot] = find_median(means), len(means) > 0
    if not (has_readings & (levels <= 0)).any():
        return estimates
    typical = find_median(estimates / efficiencies)
    for slot in range(len(levels)):
        expected, estimate = typical * efficiencies[slot], estimates[slot]
        is_plausible = expected / MAX_LEVEL_RATIO <= estimate <= expected * MAX_LEVEL_RATIO
        if levels[slot] <= 0 and has_readings[slot] and not is_plausible:
            means = _average_blocks(values, slot)
            means[(means < expected / MAX_LEVEL_RATIO) | (means > expected * MAX_LEVEL_RATIO)] = 0
            fallback = min(estimate, expected) or UNKNOWN_LEVEL_FRACTION * expected
            estimates[slot] = find_median(means) or fallback
    return estimates


@compile_kernel
def find_faults(
    values: Counts,
    levels: Floats,
    known_codes: Codes,
    positions: Floats,
    interval_s: int,
    quantum: int,
) -> Codes:
    """Return the code [rows, slots] of each of `values`, the sums of `interval_s` seconds.

    They are multiples of `quantum` where they were logged as rounded rates.
    `levels` are the backgrounds in counts per row, or 0 where they are to be estimated.
    `known_codes` are the faults that earlier rows ended with. `positions` are those of `Geometry`.
    """
    levels = estimate_levels(values, levels, positions[:, 3].copy())
    codes = np.zeros(values.shape, np.uint8)
    is_examined, mean_ratios = _screen_counters(values, levels)
    is_logged, dispersion = interval_s >= MIN_PASSAGE_S, 0.0
    for slot in range(len(levels)):
        known_code, level = int(known_codes[slot]), levels[slot]
        if not (is_examined[slot] or is_logged or known_code != HEALTHY):
            continue
        series, marks = values[:, slot].copy(), np.zeros(len(values), np.uint8)
        signature = find_signature(series, interval_s, quantum, WINDOW_NATS)
        if signature == SMOOTHED:
            ratio = level / (NOMINAL_CPS * positions[slot, 3] * interval_s)
            signature = PER_MINUTE if MIN_MINUTE_RATIO < ratio < MAX_MINUTE_RATIO else SMOOTHED
        mark_runs(series, marks, level, quantum, SMOOTHED if signature == SMOOTHED else known_code)
        if signature not in (PER_MINUTE, RUNNING_TOTAL):
            dispersion = dispersion or find_median(mean_ratios) or 1.0
            scale = max(dispersion, 1.0)
            mark_high_segments(
                values, marks, levels, positions, interval_s, quantum, slot, known_code
            )
            mark_noise(series, marks, level, scale, LOGGED_NOISY_NATS if is_logged else NOISY_NATS)
            mark_catch_ups(series, marks, level, scale, interval_s, quantum, 1)
            if is_logged:
                mark_catch_ups(series, marks, level, scale, interval_s, quantum, -1)
                mark_partial_rows(series, marks, level)
            mark_spikes(values, marks, levels, scale, positions, interval_s, slot)
            if is_logged and dispersion > SMOOTH_MEAN_RATIO:
                mark_smoothed_rows(series, marks, interval_s, quantum)
        rest = SMOOTHED + USED if signature == SMOOTHED else HEALTHY
        rest = signature if signature in (PER_MINUTE, RUNNING_TOTAL) else rest
        for row in range(len(values)):
            codes[row, slot] = marks[row] if marks[row] or series[row] < 0 else rest
    if not is_logged:
        withhold_flat_onset(values, codes)
    return codes
