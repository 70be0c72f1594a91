"""Vehicles that pass a detector, and lower its rate for some seconds."""

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, compile_kernel, compute_medians
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.model.reading import NO_READING

SHADOW_SIGMAS = 3.5
"""A detector this far below its expected counts may be behind a vehicle."""

WINDOWS_S = (4, 8, 13, int(PARAMETERS.shadow_s))
FLANK_S = 16
MIN_FLANK_COUNT = 5
"""A window is compared with FLANK_S on each side, of which this many must have readings."""

MIN_SHADOW_FRACTION = 0.03
"""[physics] Traffic modulates a strong source's excess by this much all the time."""

TRAFFIC_VARIANCE_S = 0.003
"""[physics] Times a rate squared: the variance that traffic adds to each second's count.

It is the rate of passes, times their squared duration and depth: 1/120 s, 10 s and 6%.
"""


def compute_traffic_dispersion(levels_cps: Floats) -> Floats:
    """Return the variance [slots] of a step with traffic, relative to that at the median level.

    Traffic scales a rate, so it outgrows the counting noise at large detectors. The thresholds
    already allow for it at a typical one.
    """
    ratios: Floats = 1 + TRAFFIC_VARIANCE_S * levels_cps
    return np.maximum(ratios / compute_medians(ratios), 1)


def compute_shadow_sd(rates_cps: Floats, duration_s: int | Floats) -> Floats:
    """Return the most that a passing vehicle lowers a mean rate over `duration_s`."""
    return rates_cps * PARAMETERS.shadow_fraction * np.minimum(PARAMETERS.shadow_s / duration_s, 1)


@compile_kernel
def drop_shadows(counts: Counts, dispersion: float) -> Counts:
    """Return `counts` [seconds, slots] without the dips that have ended.

    The filter takes such a dip for a lower level or rain response, and then its end for a step.
    A window of mean m is a dip if (b - m)^2 > SHADOW_SIGMAS^2 b (1 / n + 1 / n_flanks), where b is
    the mean of both flanks, but at most twice as far above m as the lower one. So no step is a dip.
    """
    row_count, slot_count = counts.shape
    totals, seconds = np.zeros((2, row_count + 1, slot_count))
    for row in range(row_count):
        for slot in range(slot_count):
            totals[row + 1, slot] = totals[row, slot] + max(counts[row, slot], 0)
            seconds[row + 1, slot] = seconds[row, slot] + (counts[row, slot] >= 0)
    kept, is_dip = counts.copy(), np.empty(slot_count, np.bool_)
    for window_s in WINDOWS_S:
        for first in range(MIN_FLANK_COUNT, row_count - window_s, window_s // WINDOWS_S[0]):
            end = first + window_s
            low, high = max(first - FLANK_S, 0), min(end + FLANK_S, row_count)
            dip_count = 0
            for slot in range(slot_count):
                before_s = seconds[first, slot] - seconds[low, slot] + 1e-9
                inside_s = seconds[end, slot] - seconds[first, slot] + 1e-9
                after_s = seconds[high, slot] - seconds[end, slot] + 1e-9
                before = totals[first, slot] - totals[low, slot]
                after = totals[high, slot] - totals[end, slot]
                mean_cps = (totals[end, slot] - totals[first, slot]) / inside_s
                flanks_cps = (before + after) / (before_s + after_s)
                lower_cps = min(before / before_s, after / after_s)
                depth_cps = min(flanks_cps - mean_cps, 2 * (lower_cps - mean_cps))
                variance = dispersion * flanks_cps * (1 / inside_s + 1 / (before_s + after_s))
                is_dip[slot] = (
                    (depth_cps * depth_cps > SHADOW_SIGMAS**2 * variance)
                    & (depth_cps > MIN_SHADOW_FRACTION * flanks_cps)
                    & (min(before_s, after_s) >= MIN_FLANK_COUNT)
                )
                dip_count += is_dip[slot]
            for slot in range(slot_count if dip_count else 0):
                if is_dip[slot]:
                    kept[first:end, slot] = NO_READING
    return kept
