"""Faults that read high, and so need the surrounding detectors to tell them from a source.

Each function takes all `values` [rows, slots], and marks the `codes` [rows] of `slot` in place.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, compile_kernel
from gammamesh.engine.counters.codes import CORRUPT, NOISY, WITHHELD, Codes, is_usable
from gammamesh.engine.counters.runs import MIN_PASSAGE_S, compute_peak_limit
from gammamesh.engine.counters.signatures import compute_ratio, compute_repeat_nats, find_signature
from gammamesh.engine.counters.surroundings import (
    CONFIRMED,
    LIFTED_RATIO,
    QUIET,
    REFUTED,
    RING_SIGMAS,
    judge_rise,
)
from gammamesh.model.signature import HEALTHY, MINUTE_S, PER_MINUTE, RUNNING_TOTAL, SMOOTHED, STUCK

SPIKE_RATIO = 24.0
"""[spec] (a - b)^2 / (a + b) of two Poisson counts exceeds this once in a million."""
SEGMENT_NATS, LOGGED_SEGMENT_NATS, LONG_SEGMENT_NATS = 5.0, 8.0, 20.0
"""[tuned] The signature that a high segment needs if the ring refutes it, and if not.

A source's steady approach can pass for a total over seconds, but not over a logger's rows.
"""
HOLD_ROWS = 8
"""[tuned] A refuted segment is withheld until it has this many readings that are not a fault."""
RESET_ROWS = 2
"""[physics] A total that has wrapped is far above its level again after this many rows."""
MANY_COUNT = 8
"""[spec] So many detectors that saturate together, at one ceiling, always alarm."""
MIN_UNIT_RATIO, MAX_UNIT_RATIO = 0.7, 1.6
"""[physics] Of the factor of a wrong unit: obstructions and rain move a rate this far."""
OUTLIER_RATIO, OUTLIER_SHARE = 9.0, 0.5
IMPOSSIBLE_SIGMAS = 30.0
"""[tuned] A bound of this many errors of a quiet ring leaves no room for a beam that passes."""
MIN_TOTAL_COUNT, TOTAL_SHARE = 4, 0.75
"""[physics] The steps of a total of sums that rise by half a level, in number and in share."""

FLAT_COUNT, FLAT_RATIO, FLAT_ROWS = 6, 3.0, 4
"""[physics] A source lifts its nearest detector by more than FLAT_RATIO times its sixth."""


@compile_kernel
def withhold_flat_onset(values: Counts, codes: Codes) -> None:
    """Withhold the newest seconds of counters that have just risen together and by as much.

    A running total begins that way, before any one counter shows it, and cannot yet be above
    FLAT_ROWS levels. Unlike the other functions, this takes the `codes` of all slots.
    """
    first = len(values) - FLAT_ROWS
    if first < HOLD_ROWS:
        return
    totals, counts = np.zeros((2, values.shape[1]), np.float32)
    for row in range(first - HOLD_ROWS, first):
        for slot in range(values.shape[1]):
            totals[slot] += max(values[row, slot], 0)
            counts[slot] += values[row, slot] > 0
    excesses = np.zeros(values.shape[1])
    for slot in range(values.shape[1]):
        baseline = totals[slot] / max(counts[slot], 1)
        excess = values[-1, slot] - baseline
        if excess > (FLAT_ROWS + 1) * baseline and counts[slot] > 0:
            return
        if counts[slot] > 0 and excess > RING_SIGMAS * math.sqrt(baseline + 1):
            excesses[slot] = excess
    if (excesses > 0).sum() < FLAT_COUNT:
        return
    if (excesses > excesses.max() / FLAT_RATIO).sum() >= FLAT_COUNT:
        for row in range(first, len(values)):
            for slot in range(values.shape[1]):
                if excesses[slot] > 0 and is_usable(values[row, slot], codes[row, slot]):
                    codes[row, slot] = WITHHELD


@compile_kernel
def mark_spikes(
    values: Counts,
    codes: Codes,
    levels: Floats,
    dispersion: float,
    positions: Floats,
    interval_s: int,
    slot: int,
) -> None:
    """Mark single readings that lie far outside both adjacent ones.

    A high one stays if the ring confirms it. In a row of MIN_PASSAGE_S or more it may be all that
    a passing source leaves, so there it stays unless the ring refutes it, or it doubles alone.
    """
    previous = row = -1
    for following in range(len(values) + 1):
        is_last = following == len(values)
        if not (is_last or is_usable(values[following, slot], codes[following])):
            continue
        if row >= 0 and not (is_last and previous < 0):
            value = float(values[row, slot])
            before = float(values[previous if previous >= 0 else following, slot])
            after = before if is_last else float(values[following, slot])
            nearest = min(max(value, min(before, after)), max(before, after))
            is_brief = interval_s < MIN_PASSAGE_S
            is_spike = compute_ratio(nearest, value) > SPIKE_RATIO * dispersion
            if is_spike and value > nearest:
                outcome = judge_rise(values, levels, positions, interval_s, slot, row, row + 1)[0]
                is_alone = outcome == QUIET and value > compute_peak_limit(nearest)
                is_spike = outcome != CONFIRMED if is_brief else outcome == REFUTED or is_alone
            else:
                is_spike &= value < nearest / 2 and previous >= 0
                is_spike &= is_brief or value < levels[slot] / 2  # a source may have left
            if is_spike:
                codes[row] = WITHHELD if is_last or previous < 0 else CORRUPT
                row = previous
        previous, row = row, following


@compile_kernel
def _name_segment(
    segment: Counts, level: float, interval_s: int, quantum: int, min_nats: float, has_onset: bool
) -> int:
    """Return the fault that a high `segment` resembles, or HEALTHY."""
    code = find_signature(segment, interval_s, quantum, min_nats)
    count, rise_count, outlier_count, total, before = 0, 0, 0, 0.0, -1.0
    for value in segment:
        if value > 0:
            if before >= 0:
                rise_count += value > before + level / 2
                outlier_count += compute_ratio(before, value) > OUTLIER_RATIO
            count, total, before = count + 1, total + value, float(value)
    if code == STUCK and (count - 1) * compute_repeat_nats(before, quantum) < min_nats:
        code = HEALTHY
    ratio = total / (count * max(level, 1e-9))
    if MIN_UNIT_RATIO < ratio * interval_s / MINUTE_S < MAX_UNIT_RATIO:
        # Sums of a minute overlap less in longer rows, so there the ring must supply the rest.
        if code == HEALTHY and count >= HOLD_ROWS and min_nats == SEGMENT_NATS:
            is_smooth = find_signature(segment, interval_s, quantum, -count / 2) == SMOOTHED
            code = SMOOTHED if is_smooth else code
        if code == SMOOTHED:
            return PER_MINUTE
    if min_nats > SEGMENT_NATS or (code != HEALTHY and count > 1):
        return code
    if rise_count >= max(MIN_TOTAL_COUNT, TOTAL_SHARE * (count - 1)):
        return RUNNING_TOTAL
    # Without its onset, a Poisson rate of 60 levels may be a source that has always stood there.
    if has_onset and count > 1 and MIN_UNIT_RATIO < ratio / MINUTE_S < MAX_UNIT_RATIO:
        return PER_MINUTE
    if outlier_count > OUTLIER_SHARE * (count - 1):
        return NOISY if count >= HOLD_ROWS else CORRUPT
    return WITHHELD if count < HOLD_ROWS else HEALTHY


@compile_kernel
def _judge_segment(
    values: Counts,
    levels: Floats,
    positions: Floats,
    interval_s: int,
    quantum: int,
    slot: int,
    first: int,
    end: int,
) -> int:
    """Return the code of the high rows [`first`, `end`)."""
    segment, level = values[first:end, slot].copy(), levels[slot]
    has_onset = bool((values[:first, slot] > 0).any())
    code = _name_segment(segment, level, interval_s, quantum, SEGMENT_NATS, has_onset)
    is_open = end == len(values) and interval_s < MIN_PASSAGE_S
    if code in (HEALTHY, SMOOTHED) or (code == WITHHELD and not is_open):
        return HEALTHY
    min_nats = LONG_SEGMENT_NATS if interval_s < MIN_PASSAGE_S else LOGGED_SEGMENT_NATS
    is_unit = code in (PER_MINUTE, RUNNING_TOTAL)
    if is_unit and _name_segment(segment, level, interval_s, quantum, min_nats, False) == code:
        return code
    if code == STUCK and (values[first] == values[first, slot]).sum() >= MANY_COUNT:
        return HEALTHY
    outcome, sigmas = judge_rise(values, levels, positions, interval_s, slot, first, end)
    if outcome != REFUTED and not (is_unit and outcome == QUIET):
        return HEALTHY
    if code in (NOISY, CORRUPT) and sigmas < IMPOSSIBLE_SIGMAS:
        return WITHHELD if is_open and code == CORRUPT else HEALTHY
    return code


@compile_kernel
def _can_continue(code: int, segment: Counts) -> bool:
    """Return whether `segment` may have the wrong unit `code` of the rows before it."""
    readings = segment[segment > 0]
    rise_count = int((readings[1:] > readings[:-1]).sum())
    is_total = code == RUNNING_TOTAL and rise_count >= TOTAL_SHARE * (len(readings) - 1)
    return is_total or code == PER_MINUTE


@compile_kernel
def mark_high_segments(
    values: Counts,
    codes: Codes,
    levels: Floats,
    positions: Floats,
    interval_s: int,
    quantum: int,
    slot: int,
    known_code: int,
) -> None:
    """Mark the segments far above the level that are not Poisson counts of a source.

    Poisson counts are never marked for longer than HOLD_ROWS, whatever the ring shows. A wrong
    unit, or the `known_code` of the rows before these, continues across a total's reset.
    """
    level = levels[slot]
    floor, peak = LIFTED_RATIO * level + RING_SIGMAS * math.sqrt(level), compute_peak_limit(level)
    first, has_peak, last_code, last_end = -1, False, known_code, 0
    for row in range(len(values) + 1):
        if row < len(values):
            value = values[row, slot]
            if not is_usable(value, codes[row]):
                continue
            if value > floor:
                first, has_peak = row if first < 0 else first, has_peak or value > peak
                continue
        if has_peak:
            if first <= last_end + RESET_ROWS and _can_continue(last_code, values[first:row, slot]):
                code, first = last_code, last_end
            else:
                code = _judge_segment(
                    values, levels, positions, interval_s, quantum, slot, first, row
                )
                # A fault's first reading may lie below the floor.
                first -= first > 0 and values[first - 1, slot] > level + math.sqrt(level)
            # So may the last reading of a total that has just been reset.
            last_code, last_end = code, min(row + (code == RUNNING_TOTAL), len(values))
            for index in range(first, last_end if code != HEALTHY else first):
                is_marked = is_usable(values[index, slot], codes[index])
                codes[index] = code if is_marked else codes[index]
        first, has_peak = -1, False
