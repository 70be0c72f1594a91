"""Each detector's excess over its background, in windows that end at one second.

The background of a window is the filter's state before it, carried forward by the field. Nothing
that a detector learned inside the window enters, so a source is not compared with itself.
"""

import numpy as np

from gammamesh.engine.arrays import Counts, Indexes, Singles, compile_kernel
from gammamesh.engine.background import (
    ERROR_MEMORY_S,
    ERROR_VARIANCE,
    MIN_LEVEL_CPS,
    get_drift_variance,
)
from gammamesh.engine.history import (
    ACTIVITY,
    BLOCK_COUNT,
    BLOCK_S,
    DISPERSION,
    ERROR,
    EXPOSURE,
    FIELD,
    HISTORY_S,
    LEARNED,
    LEVEL,
    OFFSET,
    P_EE,
    P_LE,
    P_LL,
    P_LR,
    P_RR,
    RESPONSE,
    SLOPE,
    TOTAL,
    USABLE,
)

UNMEASURED_VARIANCE = np.float32(1e30)
RESPONSE_FLOOR, DEVIATION_DOUBT = np.float32(0.06), np.float32(0.3)
"""A learned response holds some of the shape of past showers. It is uncertain by these fractions
of itself and of its deviation from the typical response."""

MIN_LEVEL = np.float32(MIN_LEVEL_CPS)

# Rows of a measurement. EXCESS and its VARIANCE are in cps and cps^2.
EXCESS, VARIANCE, READING_COUNT, BACKGROUND = range(4)
MEASUREMENT_ROW_COUNT = 4

SUM_ROW_COUNT = 6
_COUNT_SUM, _EXPOSURE_SUM, _FIELD_SUM, _OFFSET_SUM, _PART_COUNT, _PART_EXPOSURE = range(6)


@compile_kernel
def _add_block(
    totals: Singles,
    exposures: Singles,
    block: Singles,
    state: Singles,
    lead: float,
    is_net: bool,
    sums: Singles,
) -> None:
    """Add one block, whose field is that of `state` extrapolated by `lead` blocks."""
    floor, steps = np.float32(0 if is_net else 1), np.float32(lead)
    for slot in range(len(totals)):
        usable = max(block[USABLE, slot], floor)
        sums[_COUNT_SUM, slot] += usable * totals[slot]
        sums[_EXPOSURE_SUM, slot] += usable * exposures[slot]
    for slot in range(len(totals)):
        exposure = max(block[USABLE, slot], floor) * exposures[slot]
        sums[_FIELD_SUM, slot] += exposure * (state[FIELD, slot] + steps * state[SLOPE, slot])
        sums[_OFFSET_SUM, slot] += exposure * block[OFFSET, slot]


@compile_kernel
def clear_sums(sums: Singles) -> None:
    for row in range(_PART_COUNT):
        values = sums[row]
        for slot in range(len(values)):
            values[slot] = 0


@compile_kernel
def add_seconds(
    counts: Counts,
    blocks: Singles,
    cursors: Indexes,
    first_s: int,
    last_s: int,
    is_net: bool,
    sums: Singles,
) -> None:
    """Add the readings from `first_s` through `last_s` to `sums`."""
    while last_s >= first_s:
        number = last_s // BLOCK_S
        start_s = max(first_s, number * BLOCK_S)
        block = blocks[number % BLOCK_COUNT]
        totals, exposures = block[TOTAL], block[EXPOSURE]
        if last_s - start_s + 1 < BLOCK_S:
            totals, exposures = sums[_PART_COUNT], sums[_PART_EXPOSURE]
            for slot in range(len(totals)):
                totals[slot] = exposures[slot] = 0
            for time_s in range(start_s, last_s + 1):
                row = counts[time_s % HISTORY_S]
                for slot in range(len(row)):
                    totals[slot] += np.float32(max(row[slot], np.int32(0)))
                    exposures[slot] += np.float32(row[slot] >= 0)
        learned = min(number, cursors[LEARNED])
        lead = (start_s + last_s + 1) / (2 * BLOCK_S) - 0.5 - learned
        _add_block(totals, exposures, block, blocks[learned % BLOCK_COUNT], lead, is_net, sums)
        last_s = start_s - 1


@compile_kernel
def finish_window(
    blocks: Singles,
    scalars: Singles,
    cursors: Indexes,
    reference_s: int,
    last_s: int,
    is_net: bool,
    sums: Singles,
    out: Singles,
) -> None:
    """Turn `sums` into a measurement against the filter's state before `reference_s`.

    If `is_net`, offsets are subtracted, and the variance has a term that makes the Gaussian
    upper tail bound the Poisson one (Bernstein's inequality).
    """
    reference = min(reference_s // BLOCK_S - 1, cursors[LEARNED])
    index = reference % BLOCK_COUNT
    state, dispersion = blocks[index], scalars[index, DISPERSION]
    activity = 0.0
    for number in range(reference, cursors[LEARNED] + 1):
        activity += scalars[number % BLOCK_COUNT, ACTIVITY] / (cursors[LEARNED] + 1 - reference)
    drift = np.float32(get_drift_variance(activity) * (last_s - reference_s) / 3)
    error_drift = np.float32((last_s - reference_s) / (3 * ERROR_MEMORY_S))
    net, zero, one = np.float32(is_net), np.float32(0), np.float32(1)
    skew = net / np.float32(3)
    for slot in range(sums.shape[1]):
        exposure, level = sums[_EXPOSURE_SUM, slot], state[LEVEL, slot]
        is_measured = exposure * level > zero
        share = one / max(exposure, one)
        rise = sums[_FIELD_SUM, slot] * share - state[FIELD, slot]
        background = max(level + state[RESPONSE, slot] * rise, MIN_LEVEL)
        variance = state[P_LL, slot] + drift * level * level
        variance += rise * (state[P_LR, slot] + state[P_LR, slot] + rise * state[P_RR, slot])
        response = state[RESPONSE, slot]
        doubt = (RESPONSE_FLOOR * response) ** 2 + (DEVIATION_DOUBT * (response - level)) ** 2
        variance += doubt * rise * rise
        # The learned error applies to the offset that it was learned on. Any other is new.
        offset = net * sums[_OFFSET_SUM, slot] * share
        is_same = abs(offset - state[OFFSET, slot]) < np.float32(0.02) * offset
        known = offset if is_same else zero
        expected = background + offset + known * state[ERROR, slot]
        variance += known * (state[P_LE, slot] + state[P_LE, slot] + known * state[P_EE, slot])
        change = offset - known
        variance += np.float32(ERROR_VARIANCE) * (change * change + error_drift * known * known)
        excess = sums[_COUNT_SUM, slot] * share - expected
        variance = max(variance, zero)  # rounding, when the offset dwarfs the level
        variance += dispersion * (max(expected, MIN_LEVEL) + skew * max(excess, zero)) * share
        out[EXCESS, slot] = excess if is_measured else zero
        out[VARIANCE, slot] = variance if is_measured else UNMEASURED_VARIANCE
        out[READING_COUNT, slot] = exposure if is_measured else zero
        out[BACKGROUND, slot] = background


@compile_kernel
def measure_windows(
    counts: Counts,
    blocks: Singles,
    scalars: Singles,
    cursors: Indexes,
    firsts_s: Indexes,
    last_s: int,
    max_reference_s: int,
    is_net: bool,
    sums: Singles,
    out: Singles,
) -> None:
    """Measure into `out` [windows, rows, slots] from each of the descending `firsts_s`."""
    clear_sums(sums)
    end_s = last_s
    for window in range(len(firsts_s)):
        add_seconds(counts, blocks, cursors, firsts_s[window], end_s, is_net, sums)
        end_s = firsts_s[window] - 1
        reference_s = min(firsts_s[window], max_reference_s)
        finish_window(blocks, scalars, cursors, reference_s, last_s, is_net, sums, out[window])
