"""Finds the readings that repeat another detector's, or earlier ones, value for value.

Independent Poisson counts of mean m agree with a probability of at most 1 / sqrt(2 pi m). Equal
hashes of a few consecutive readings (a seed) propose a match. It is extended in both directions,
across missing readings, and accepted by those odds. Only readings that change count, so neither a
stuck nor a saturated counter matches another.
"""

import math

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine.arrays import Counts, Flags, Floats, Indexes, compile_kernel
from gammamesh.engine.counters.codes import COPIED, Codes, is_usable
from gammamesh.engine.counters.runs import DRIFT_FRACTION
from gammamesh.engine.counters.signatures import compute_repeat_nats, find_median
from gammamesh.engine.counters.surroundings import RESPONSE_SD, average_rows
from gammamesh.engine.parameters import PARAMETERS

COPY_NATS = 20.0
"""[spec] Odds against a match, per reading. Chance masks a few readings of a city in a day."""
SEED_NATS, MIN_SEED_ROWS = 4.0, 4
"""[tuned] Odds against a chance hit of one seed, and its least length."""
ANCHOR_S, MIN_ANCHOR_ROWS = 16, 2
"""[tuned] Every seed is looked up among those that end at the newest row, and this far apart."""
OPEN_ROWS, OPEN_CYCLE_ROWS = 3, 16
"""[physics] Readings arrive within the first. A longer cycle than the second is slow to alarm."""
COMPARED_S, MIN_COMPARED_ROWS = 256, 8
"""[tuned] Rates are compared over this long before a match and in it, to find its original."""
WEATHER_SLOT_COUNT = 32
"""[tuned] The median change of this many detectors is the weather's."""
MAX_ORIGINAL_SQUARES = 9.0
"""[spec] The squared z within which an original continues its own rate."""
ORIGINAL_MARGIN_SQUARES = 2 * PARAMETERS.exclusion_nats

_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
"""The odd integer nearest to 2^64 over the golden ratio."""
_KEY_BITS, _PRODUCT_BITS = 32, 64

Hashes = NDArray[np.uint32] | NDArray[np.uint64]


@compile_kernel
def hash_rows(values: Counts, shift: int, hashes: Hashes) -> None:
    """Write h = (h << `shift`) + value to `hashes` [rows, slots], so that older rows drop out."""
    running = np.zeros(values.shape[1], hashes.dtype)
    factor = hashes.dtype.type(1 << shift)
    for row in range(len(values)):
        for slot in range(len(running)):
            running[slot] = running[slot] * factor + hashes.dtype.type(values[row, slot])
        for slot in range(len(running)):
            hashes[row, slot] = running[slot]


@compile_kernel
def find_bucket(key: int | np.uint64, bit_count: int) -> int:
    """Return the index of `key` in a table of 2^`bit_count`, by Fibonacci hashing."""
    return int((np.uint64(key) * _MULTIPLIER) >> np.uint64(_PRODUCT_BITS - bit_count))


@compile_kernel
def weigh_match(series: Counts, other: Counts, quantum: int) -> tuple[float, int]:
    """Return the nats of each change of the equal `series` and `other`, and the number of changes.

    The variance is the mean, or that of the steps if it is less, as it is for a moving average.
    """
    before, count, change_count, total, squares = -1.0, 0, 0, 0.0, 0.0
    for row in range(len(series)):
        if min(series[row], other[row]) >= 0:
            value = float(series[row])
            if before >= 0 and value != before:
                change_count, squares = change_count + 1, squares + (value - before) ** 2
            before, count, total = value, count + 1, total + value
    if change_count == 0:
        return 0.0, 0
    return compute_repeat_nats(min(total / count, squares / (2 * count)), quantum), change_count


@compile_kernel
def _extend_match(values: Counts, slot: int, row: int, other: int, lag: int) -> tuple[int, int]:
    """Return the rows around `row` in which `slot` equals `other` as it was `lag` rows earlier."""
    first, end = row, row + 1
    for step in (-1, 1):
        index = row + step
        while lag <= index < len(values):
            value, original = values[index, slot], values[index - lag, other]
            if min(value, original) >= 0:
                if value != original:
                    break
                first, end = min(first, index), max(end, index + 1)
            index += step
    return first, end


@compile_kernel
def _find_group(values: Counts, slot: int, row: int, min_count: int) -> tuple[Indexes, int]:
    """Return `slot` and those that share `min_count` of its changes around `row`, and how many."""
    slots, total = [slot], 0
    for other in range(values.shape[1]):
        if other != slot and (values[row, other] == values[row, slot] or values[row, other] < 0):
            first, end = _extend_match(values, other, row, slot, 0)
            change_count = weigh_match(values[first:end, slot], values[first:end, other], 1)[1]
            if change_count >= min_count:
                slots.append(other)
                total += change_count
    return np.array(slots), total


@compile_kernel
def _mark_rows(values: Counts, codes: Codes, slot: int, first: int, end: int) -> None:
    for row in range(first, end):
        if is_usable(values[row, slot], codes[row, slot]):
            codes[row, slot] = COPIED


@compile_kernel
def _measure_baseline(
    values: Counts, levels: Floats, slot: int, first: int, row_count: int
) -> tuple[float, int]:
    """Return the mean of up to `row_count` rows before `first`, or the level, and its rows."""
    mean, count = average_rows(values, slot, first - row_count, first)
    return (mean, count) if count >= MIN_COMPARED_ROWS else (levels[slot], row_count)


@compile_kernel
def _find_original(
    values: Counts, levels: Floats, slots: Indexes, first: int, end: int, interval_s: int
) -> int:
    """Return the only one of `slots` whose earlier rate continues in the match, or -1."""
    row_count = max(COMPARED_S // interval_s, MIN_COMPARED_ROWS)
    end = min(end, first + row_count)
    ratios = np.zeros(WEATHER_SLOT_COUNT)
    for index in range(min(WEATHER_SLOT_COUNT, len(levels))):
        slot = (slots[0] + index) % len(levels)
        baseline = _measure_baseline(values, levels, slot, first, row_count)[0]
        if baseline > 0 and slot not in slots:
            ratios[index] = average_rows(values, slot, first, end)[0] / baseline
    ratio, squares = find_median(ratios) or 1.0, np.empty(len(slots))
    relative_variance = DRIFT_FRACTION**2 / 2 + (RESPONSE_SD * (ratio - 1)) ** 2
    for index, slot in enumerate(slots):
        baseline, baseline_count = _measure_baseline(values, levels, slot, first, row_count)
        mean, count = average_rows(values, slot, first, end)
        variance = (mean + 1) * (1 / max(count, 1) + 1 / baseline_count)
        squares[index] = (mean - ratio * baseline) ** 2 / (variance + relative_variance * mean**2)
    best = squares.argmin()
    is_alone = (squares < squares[best] + ORIGINAL_MARGIN_SQUARES).sum() == 1
    return int(slots[best]) if is_alone and squares[best] < MAX_ORIGINAL_SQUARES else -1


@compile_kernel
def _mark_group(
    values: Counts,
    codes: Codes,
    is_done: Flags,
    levels: Floats,
    known_codes: Codes,
    slots: Indexes,
    row: int,
    interval_s: int,
) -> None:
    """Mark the `slots` that agree around `row`, except the original if it can be told."""
    is_copy = (known_codes[slots] == COPIED) | (codes[row][slots] == COPIED)
    candidates = slots[~is_copy]
    first, end = _extend_match(values, slots[0], row, slots[1], 0)
    original = candidates[0] if len(candidates) == 1 else -1
    if original < 0:
        original = _find_original(values, levels, slots, first, end, interval_s)
    for slot in slots:
        first, end = _extend_match(values, slot, row, slots[int(slots[0] == slot)], 0)
        is_done[first:end, slot] = True
        if slot != original:
            _mark_rows(values, codes, slot, first, end)


@compile_kernel
def _has_open_match(values: Counts, shift: int) -> bool:
    """Return whether a slot's newest seed is another's too, or an earlier one of its own.

    The newest readings of a slot may be on their way, so the rows before are tried as well.
    """
    hashes, slot_count = np.empty(values.shape, np.uint32), values.shape[1]
    hash_rows(values, shift, hashes)
    keys, counts = hashes[-OPEN_ROWS].copy(), np.zeros(slot_count, np.int32)
    for row in range(len(values) - OPEN_ROWS + 1, len(values)):
        for slot in range(slot_count):
            keys[slot] = hashes[row, slot] if values[row, slot] >= 0 else keys[slot]
    for row in range(len(values)):
        for slot in range(slot_count):
            counts[slot] += (hashes[row, slot] == keys[slot]) & (values[row, slot] > 0)
    bit_count = math.ceil(math.log2(slot_count)) + 2
    seen = np.zeros(1 << bit_count, np.uint32)
    for slot in range(slot_count):
        bucket = find_bucket(keys[slot], bit_count)
        if counts[slot] > 1 or (counts[slot] == 1 and seen[bucket] == keys[slot]):
            return True
        seen[bucket] = keys[slot]
    return False


@compile_kernel
def mark_copies(
    values: Counts,
    codes: Codes,
    levels: Floats,
    known_codes: Codes,
    interval_s: int,
    quantum: int,
    is_growing: bool,
) -> None:
    """Mark the `values` [rows, slots] that repeat others at any lag, in `codes`.

    Of a match at a lag, the later readings are the copy. The arguments are those of `find_faults`.
    """
    row_count, slot_count = values.shape
    step = max(ANCHOR_S // interval_s, MIN_ANCHOR_ROWS)
    anchor_count = (row_count // step + 1) * slot_count
    seed_nats = math.log(anchor_count) + SEED_NATS
    length = round(seed_nats / compute_repeat_nats(np.sqrt(levels).mean() ** 2 + 1, quantum))
    shift = max(_KEY_BITS // max(length, MIN_SEED_ROWS), 1)
    length = math.ceil(_KEY_BITS / shift)
    if row_count <= length:
        return
    if is_growing and not _has_open_match(values[-OPEN_CYCLE_ROWS - length :], shift):
        return
    hashes = np.empty(values.shape, np.uint32)
    hash_rows(values, shift, hashes)
    bit_count = math.ceil(math.log2(2 * anchor_count))
    keys, anchors = np.zeros(1 << bit_count, np.uint32), np.full(1 << bit_count, -1)
    is_repeated = np.zeros(len(keys), np.bool_)
    for row in range(row_count - 1, length - 2, -step):
        for slot in range(slot_count):
            if values[row - 1, slot] != values[row, slot] >= 0:
                key = hashes[row, slot]
                bucket = find_bucket(key, bit_count)
                # A short cycle has few different seeds, so a collision must not evict one.
                is_repeated[bucket] |= keys[bucket] == key
                if keys[bucket] == key or not is_repeated[bucket]:
                    keys[bucket], anchors[bucket] = key, row * slot_count + slot
    is_done = np.zeros(values.shape, np.bool_)
    min_nats = COPY_NATS + math.log(values.size)
    for probe_row in range(length - 1, row_count):
        for probe_slot in range(slot_count):
            key = hashes[probe_row, probe_slot]
            bucket = find_bucket(key, bit_count)
            if keys[bucket] != key:
                continue
            probe, anchor = probe_row * slot_count + probe_slot, anchors[bucket]
            if probe == anchor or anchor < 0:
                continue
            row, slot = divmod(max(probe, anchor), slot_count)
            earlier_row, other = divmod(min(probe, anchor), slot_count)
            lag = row - earlier_row
            is_known = is_done[row, slot] and (lag > 0 or is_done[row, other])
            if is_known or values[row, slot] != values[earlier_row, other]:
                continue
            first, end = _extend_match(values, slot, row, other, lag)
            originals = values[first - lag : end - lag, other]
            nats, change_count = weigh_match(values[first:end, slot], originals, quantum)
            if lag == 0 and change_count >= length - 1:
                slots, change_count = _find_group(values, other, row, length - 1)
                if nats * change_count >= min_nats:
                    _mark_group(values, codes, is_done, levels, known_codes, slots, row, interval_s)
            elif lag > 0 and nats * change_count >= min_nats:
                for period in range(1, lag // 2 + 1 if slot == other else 0):
                    if lag % period == 0 and hashes[row - period, slot] == key:
                        first = min(first, _extend_match(values, slot, row, slot, period)[0])
                        break
                is_done[first:end, slot] = True
                _mark_rows(values, codes, slot, first, end)


def find_cycles(series: Counts, interval_s: int, quantum: int) -> Indexes:
    """Return the rows of one detector's whole `series` that repeat earlier ones, at any lag."""
    values = np.ascontiguousarray(series, np.int32).reshape(-1, 1)
    codes, levels = (
        np.zeros(values.shape, np.uint8),
        np.array([find_median(series.astype(np.float64))]),
    )
    mark_copies(values, codes, levels, np.zeros(1, np.uint8), interval_s, quantum, False)
    return np.flatnonzero(codes)
