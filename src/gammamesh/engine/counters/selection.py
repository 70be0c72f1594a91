"""Selects the counters that a rule of the stage may mark, in loops that the compiler vectorizes.

Each loop reads a few arrays and has no branch: a single loop for all of it ran 20 times slower.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Counts, Flags, Floats, Singles, compile_kernel
from gammamesh.engine.counters.rises import SPIKE_RATIO
from gammamesh.engine.counters.runs import (
    EARLY_NOISY_NATS,
    MAX_RATIO,
    MIN_RATE_FRACTION,
    NOISY_END_NATS,
    NOISY_NATS,
    NOISY_OFFSET,
    NOISY_SLOPE,
    RUN_NATS,
    SIGMAS,
    compute_peak_limit,
)
from gammamesh.engine.counters.signatures import find_median
from gammamesh.model.signature import TOTAL_RISE_SHARE

MIN_PAIR_COUNT = 12
MAX_DISPERSION = 400.0
"""[physics] Of the longest rows in a shower. It caps a pair's part in the mean ratio."""
SMOOTH_MEAN_RATIO = 0.25
"""[physics] The mean ratio of a moving average is below this."""
MILD_CAP, MILD_MEAN, MILD_SD = 4.0, 0.92, 1.35
"""[physics] A cap on Poisson ratios, their mean under it, and their sum's deviation per pair."""
MILD_SIGMAS, MIN_MILD_PAIR_COUNT = 6.5, 80
"""[tuned] Three times the dispersion reaches this z in about 130 pairs."""

_MAX_ODDS = math.exp(2 * RUN_NATS - 1)
_ONE, _ZERO = np.float32(1), np.float32(0)


@compile_kernel
def _compare_rows(values: Counts) -> tuple[Singles, Singles]:
    """Return the last reading before each of `values`, or -1, and their ratio, or -1."""
    befores, ratios = np.empty(values.shape, np.float32), np.empty(values.shape, np.float32)
    befores[:1] = -1
    for row in range(1, len(values)):
        for slot in range(values.shape[1]):
            value, earlier = np.float32(values[row - 1, slot]), befores[row - 1, slot]
            befores[row, slot] = value if value >= _ZERO else earlier
    for row in range(len(values)):
        for slot in range(values.shape[1]):
            value, before = np.float32(values[row, slot]), befores[row, slot]
            ratio = (value - before) * (value - before) / max(value + before, _ONE)
            ratios[row, slot] = ratio if min(value, before) >= _ZERO else -_ONE
    return befores, ratios


@compile_kernel
def _score_runs(values: Counts, befores: Singles, levels: Floats) -> Flags:
    """Return the slots with a run whose squared odds reach _MAX_ODDS, where they then stay."""
    zero_odds = np.empty(len(levels), np.float32)
    for slot in range(len(levels)):
        zero_odds[slot] = math.exp(2 * min(MIN_RATE_FRACTION * levels[slot], RUN_NATS))
    odds, limit = np.ones(len(levels), np.float32), np.float32(_MAX_ODDS)
    for row in range(len(values)):
        for slot in range(len(levels)):
            value, old, for_zero = np.float32(values[row, slot]), odds[slot], zero_odds[slot]
            is_repeat, is_zero = value == befores[row, slot], value == _ZERO
            factor = for_zero if is_zero else np.float32(math.tau) * value
            new = (old if is_repeat else _ONE) * (factor if is_repeat | is_zero else _ONE)
            odds[slot] = old if (value < _ZERO) | (old >= limit) else new
    return odds >= limit


@compile_kernel
def _score_noise(ratios: Singles) -> Flags:
    """Return the slots with a spike, or whose CUSUM of `mark_noise` has reached a threshold."""
    nats, limit = np.zeros(ratios.shape[1], np.float32), np.float32(NOISY_NATS)
    for row in range(len(ratios)):
        for slot in range(ratios.shape[1]):
            ratio, old = ratios[row, slot], nats[slot]
            step = np.float32(NOISY_SLOPE) * min(ratio, np.float32(MAX_RATIO))
            new = max(old + step - np.float32(NOISY_OFFSET), _ZERO)
            new = limit if ratio > np.float32(SPIKE_RATIO) else new
            nats[slot] = old if (ratio < _ZERO) | (old >= limit) else new
    return nats >= EARLY_NOISY_NATS - NOISY_END_NATS / 2


@compile_kernel
def _score_peaks(values: Counts, levels: Floats) -> Flags:
    """Return the slots with a reading beyond any rain, or a high one right after a gap."""
    peaks, resumed_peaks = np.zeros(len(levels), np.int32), np.zeros(len(levels), np.int32)
    for row in range(len(values)):
        for slot in range(len(levels)):
            peaks[slot] = max(peaks[slot], values[row, slot])
    for row in range(1, len(values)):
        for slot in range(len(levels)):
            value, old = values[row, slot], resumed_peaks[slot]
            resumed_peaks[slot] = old if values[row - 1, slot] > 0 else max(old, value)
    is_high = np.empty(len(levels), np.bool_)
    for slot, level in enumerate(levels):
        is_high[slot] = peaks[slot] > compute_peak_limit(level)
        is_high[slot] |= resumed_peaks[slot] > level + SIGMAS * math.sqrt(level + 1)
    return is_high


@compile_kernel
def _score_mild_noise(ratios: Singles, pairs: Singles, dispersion: float) -> Flags:
    """Return the slots whose ratios, capped so that a source adds little, are too high overall."""
    totals, cap = np.zeros(len(pairs), np.float32), np.float32(MILD_CAP * dispersion)
    for row in range(len(ratios)):
        for slot in range(len(pairs)):
            totals[slot] += min(max(ratios[row, slot], _ZERO), cap)
    limits = MILD_MEAN * pairs + MILD_SIGMAS * MILD_SD * np.sqrt(pairs)
    is_noisy: Flags = (totals > dispersion * limits) & (pairs >= MIN_MILD_PAIR_COUNT)
    return is_noisy


@compile_kernel
def select_counters(values: Counts, levels: Floats) -> tuple[Flags, Flags, Floats]:
    """Return the slots of `values` [rows, slots] to examine, and those that are noisy throughout.

    Also return each one's mean ratio, or 0.
    """
    befores, ratios = _compare_rows(values)
    is_examined = _score_runs(values, befores, levels)
    is_examined |= _score_noise(ratios) | _score_peaks(values, levels)
    pairs, totals = np.zeros(len(levels), np.float32), np.zeros(len(levels), np.float32)
    rises = np.zeros(len(levels), np.float32)
    for row in range(len(values)):
        for slot in range(len(levels)):
            ratio = ratios[row, slot]
            pairs[slot] += _ONE if ratio >= _ZERO else _ZERO
            totals[slot] += min(max(ratio, _ZERO), np.float32(MAX_DISPERSION))
        for slot in range(len(levels)):
            rises[slot] += _ONE if np.float32(values[row, slot]) > befores[row, slot] else _ZERO
    means = np.zeros(len(levels))
    for slot in range(len(levels)):
        if pairs[slot] >= MIN_PAIR_COUNT:
            means[slot] = totals[slot] / pairs[slot]
            is_examined[slot] |= means[slot] < SMOOTH_MEAN_RATIO
            is_examined[slot] |= rises[slot] >= TOTAL_RISE_SHARE * pairs[slot]
    is_noisy = np.zeros(len(levels), np.bool_)
    if len(values) > MIN_MILD_PAIR_COUNT:
        is_noisy = _score_mild_noise(ratios, pairs, max(find_median(means), 1.0))
    return is_examined | is_noisy, is_noisy, means
