"""Finds every misreported reading in a window of rows. It keeps no state.

The rows are seconds, or the sums of a logger's interval. One vectorized pass selects the counters
that may be at fault, and only those are examined reading by reading.
"""

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, compile_kernel
from gammamesh.engine.background.readings import sum_rows
from gammamesh.engine.counters.codes import NOISY, USED, Codes
from gammamesh.engine.counters.copies import mark_copies
from gammamesh.engine.counters.recurrence import (
    mark_further_outliers,
    mark_noisy_groups,
    share_noise,
)
from gammamesh.engine.counters.rises import (
    mark_high_segments,
    mark_spikes,
    withhold_flat_onset,
)
from gammamesh.engine.counters.runs import (
    MIN_PASSAGE_S,
    compute_peak_limit,
    mark_catch_ups,
    mark_noise,
    mark_partial_rows,
    mark_runs,
    mark_smoothed_rows,
    mark_valleys,
    share_stalls,
)
from gammamesh.engine.counters.selection import SMOOTH_MEAN_RATIO, select_counters
from gammamesh.engine.counters.signatures import find_median, find_signature
from gammamesh.model.signature import HEALTHY, PER_MINUTE, RUNNING_TOTAL, SMOOTHED

WINDOW_NATS = 12.0
"""[tuned] The signature that a whole window needs."""
NOMINAL_CPS = 30.0
"""[spec] The background of a detector of efficiency 1."""
MIN_MINUTE_RATIO, MAX_MINUTE_RATIO = 20.0, 200.0
"""[physics] A smoothed rate of this many nominal backgrounds is one per minute."""
BLOCK_S = 32
"""[tuned] A level is the median of means over this long, so that a fault spoils few of them."""
UNKNOWN_LEVEL_FRACTION = 0.25
"""[physics] Of the typical level, that a detector which has never counted would have at least."""
MAX_LEVEL_RATIO = 4.0
"""[physics] Siting explains a level of up to this many typical ones."""


@compile_kernel
def estimate_levels(values: Counts, levels: Floats, positions: Floats, interval_s: int) -> Floats:
    """Return `levels` with each 0 replaced by an estimate from `values` [rows, slots].

    It is the median of the slot's blocks, without those that are far from the site's typical
    level, unless all are. A slot without a reading stays at 0.
    """
    if levels.min() > 0:
        return levels
    step = max(BLOCK_S // interval_s, 1)
    sums = sum_rows(values, np.minimum(np.arange(0, len(values) + step, step), len(values)))
    means, estimates = sums[0] / np.maximum(sums[1], 1), levels.copy()
    slots = np.flatnonzero((levels <= 0) & (sums[1].sum(axis=0) > 0))
    for slot in slots:
        estimates[slot] = find_median(means[:, slot].copy())
    typical = find_median(estimates / positions[:, 3]) if len(slots) else 0.0
    for slot in slots:
        expected, estimate = typical * positions[slot, 3], estimates[slot]
        low, high = expected / MAX_LEVEL_RATIO, expected * MAX_LEVEL_RATIO
        if not low <= estimate <= high:
            blocks = means[:, slot]
            fallback = min(estimate, expected) or UNKNOWN_LEVEL_FRACTION * expected
            estimates[slot] = find_median(blocks * ((blocks >= low) & (blocks <= high))) or fallback
    return estimates


@compile_kernel
def find_faults(
    values: Counts,
    levels: Floats,
    known_codes: Codes,
    positions: Floats,
    interval_s: int,
    quantum: int,
    is_growing: bool,
) -> Codes:
    """Return the code [rows, slots] of each of `values`, the sums of `interval_s` seconds.

    They are multiples of `quantum` where they were logged as rounded rates.
    `levels` are the backgrounds in counts per row, or 0 where they are to be estimated.
    `known_codes` are the faults that earlier rows ended with. `positions` are those of `Geometry`.
    With `is_growing`, these rows will be judged again, so only a copy that goes on is sought.
    """
    levels = estimate_levels(values, levels, positions, interval_s)
    codes = np.zeros(values.shape, np.uint8)
    mark_copies(values, codes, levels, known_codes, interval_s, quantum, is_growing)
    is_examined, is_noisy, mean_ratios = select_counters(values, levels)
    is_logged, dispersion = interval_s >= MIN_PASSAGE_S, 0.0
    for slot in range(len(levels)):
        known_code, level = int(known_codes[slot]), levels[slot]
        if not (is_examined[slot] or is_logged or known_code != HEALTHY):
            continue
        series, marks = values[:, slot].copy(), codes[:, slot].copy()
        signature = find_signature(series, interval_s, quantum, WINDOW_NATS)
        if signature == SMOOTHED:
            ratio = level / (NOMINAL_CPS * positions[slot, 3] * interval_s)
            signature = PER_MINUTE if MIN_MINUTE_RATIO < ratio < MAX_MINUTE_RATIO else SMOOTHED
        if signature == RUNNING_TOTAL and is_logged and series.max() <= compute_peak_limit(level):
            signature = HEALTHY  # rain can rise through all of a few rows
        mark_runs(series, marks, level, quantum, SMOOTHED if signature == SMOOTHED else known_code)
        if signature not in (PER_MINUTE, RUNNING_TOTAL):
            dispersion = dispersion or find_median(mean_ratios) or 1.0
            scale = max(dispersion, 1.0)
            mark_high_segments(
                values, marks, levels, positions, interval_s, quantum, slot, known_code
            )
            mark_catch_ups(series, marks, level, scale, interval_s, quantum, 1)
            if is_logged:
                mark_catch_ups(series, marks, level, scale, interval_s, quantum, -1)
                mark_partial_rows(series, marks, level)
            mark_spikes(values, marks, levels, scale, positions, interval_s, slot)
            if is_logged:
                mark_further_outliers(series, marks, scale)
            if not is_logged or mean_ratios[slot] > 0:  # few rows do not measure their weather
                mark_noise(series, marks, level, scale, is_logged)
            if is_noisy[slot] and not is_logged and not (marks == NOISY).any():
                mark_valleys(series, marks, level, scale, 0, len(series), NOISY)
            if is_logged and dispersion > SMOOTH_MEAN_RATIO:
                mark_smoothed_rows(series, marks, interval_s, quantum)
        rest = SMOOTHED + USED if signature == SMOOTHED else HEALTHY
        rest = signature if signature in (PER_MINUTE, RUNNING_TOTAL) else rest
        for row in range(len(values)):
            codes[row, slot] = marks[row] if marks[row] or series[row] < 0 else rest
    if is_logged:
        share_stalls(values, codes)
        share_noise(values, codes, levels, max(dispersion, 1.0), positions)
        mark_noisy_groups(values, codes, levels, max(dispersion, 1.0), positions)
    else:
        withhold_flat_onset(values, codes)
    return codes
