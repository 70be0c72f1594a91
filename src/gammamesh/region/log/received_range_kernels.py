"""The ledger's compiled operations on keys.

`heads` holds each slot's newest second, or -1. `holes` has shape [n, 2]: the first and last key of
each awaited range below a head, ascending.
"""

import numpy as np

from gammamesh.model.kernel import compile_codec
from gammamesh.model.reading import NO_READING
from gammamesh.protocol.codec.bit_stream import (
    IS_INVALID,
    ONE,
    Stream,
    code_bits,
    code_keys,
    code_selection,
    code_unsigned,
    compile_leaf,
    get_bit_length,
)
from gammamesh.protocol.codec.flag_coder import close_flag_coder, code_flag, open_flag_coder
from gammamesh.protocol.codec.packed import TIME_BITS, TIME_MASK, Integers, PackedReadings

WINDOW_S, MODELED_WINDOW_S = 16, 60
MODELED_PREFIX = 0b11
CONTEXT_COUNT = 6 * 3 * 2 * 2


@compile_codec
def _mark_awaited(heads: Integers, holes: Integers, oldest_s: int, time_s: int) -> Integers:
    """Return a mask for each slot: bit i is set if it awaits `time_s - i`, from `oldest_s` on.

    The mask is 0 for a slot whose head is before `oldest_s`.
    """
    masks = np.zeros(len(heads), np.int64)
    for slot in range(len(heads)):
        if oldest_s <= heads[slot] < time_s:
            masks[slot] = (1 << time_s - heads[slot]) - 1
    for index in range(len(holes)):
        slot = holes[index, 0] >> TIME_BITS
        first_s = max(holes[index, 0] & TIME_MASK, oldest_s)
        last_s = min(holes[index, 1] - (slot << TIME_BITS), time_s)
        if first_s <= last_s and 0 <= slot < len(heads) and heads[slot] >= oldest_s:
            masks[slot] |= (2 << time_s - first_s) - (1 << time_s - last_s)
    return masks


@compile_codec
def _list_candidates(masks: Integers, time_s: int, age_s: int) -> Integers:
    """Return the keys of the second `time_s - age_s` that `masks` mark."""
    candidates = np.empty(len(masks), np.int64)
    size = 0
    for slot in range(len(masks)):
        candidates[size] = slot << TIME_BITS | time_s - age_s
        size += masks[slot] >> age_s & 1
    return candidates[:size]


@compile_codec
def _code_candidates(
    stream: Stream, keys: Integers, candidates: Integers
) -> tuple[Integers, Integers]:
    """Code which `candidates` are in `keys`. Return those, and the other keys."""
    flags, others = np.zeros(len(candidates), np.int64), np.zeros(len(keys), np.int64)
    index = other_count = 0
    for key in keys:
        while index < len(candidates) and candidates[index] < key:
            index += 1
        if index < len(candidates) and candidates[index] == key:
            flags[index] = 1
        else:
            others[other_count] = key
            other_count += 1
    code_selection(stream, flags)
    size = 0
    for index in range(len(candidates)):
        candidates[size] = candidates[index]
        size += flags[index]
    return candidates[:size], others[:other_count]


@compile_codec
def _merge_keys(first: Integers, second: Integers) -> Integers:
    merged = np.zeros(len(first) + len(second), np.int64)
    left = 0
    for index in range(len(merged)):
        right = index - left
        if right == len(second) or (left < len(first) and first[left] < second[right]):
            merged[index] = first[left]
            left += 1
        else:
            merged[index] = second[right]
    return merged


@compile_codec
def _code_time(stream: Stream, previous_s: int, time_s: int) -> int:
    time_s = previous_s + code_unsigned(stream, time_s - previous_s, ONE)
    if time_s >= TIME_MASK:
        stream[IS_INVALID], time_s = 1, 0
    return time_s


@compile_codec
def _code_runs_and_floors(
    stream: Stream, time_s: int, selected: Integers, other_keys: Integers, floors: Integers
) -> tuple[int, Integers, Integers, int]:
    keys = _merge_keys(selected, code_keys(stream, other_keys, time_s))
    for index in range(1, len(keys)):
        stream[IS_INVALID] |= keys[index] == keys[index - 1]
    floors = code_keys(stream, floors, time_s)
    highest_key = max(keys[-1] if len(keys) else -1, floors[-1] if len(floors) else -1)
    return time_s, keys, floors, (highest_key >> TIME_BITS) + 1


@compile_codec
def code_entry_keys(
    stream: Stream,
    heads: Integers,
    holes: Integers,
    previous_s: int,
    time_s: int,
    keys: Integers,
    floors: Integers,
) -> tuple[int, Integers, Integers, int]:
    """Code an entry up to its counts. Return its time, keys, floors and the slot count it needs.

    This format needs no model. It is that of recent blocks, and of the logs of releases to 0.5.0.
    """
    code_bits(stream, int(ONE - 1), ONE)
    time_s = _code_time(stream, previous_s, time_s)
    oldest_s = max(time_s - WINDOW_S, 0)
    selected, masks = np.zeros(0, np.int64), _mark_awaited(heads, holes, oldest_s, time_s)
    any_mask = 0
    for mask in masks:
        any_mask |= mask
    for age_s in range(time_s - oldest_s + 1):
        if any_mask >> age_s & 1:
            chosen, keys = _code_candidates(stream, keys, _list_candidates(masks, time_s, age_s))
            if len(chosen):
                selected = _merge_keys(selected, chosen)
    return _code_runs_and_floors(stream, time_s, selected, keys, floors)


@compile_leaf
def _find_context(
    age_s: int, step_s: int, awaited_mask: int, chosen_mask: int, previous_flag: int
) -> int:
    """Return the index of a candidate's probability. `step_s` has passed since the last entry.

    Losses come in bursts and hit all slots of a relay. So the context has the slot's two adjacent
    seconds, and `previous_flag`, that of the last slot which awaited the same second.
    """
    missed_s = age_s - step_s
    age_class = (age_s > 0) * (1 + (missed_s >= 0) + (missed_s > 0) + (missed_s > 3))
    age_class += missed_s > WINDOW_S
    later_state = (awaited_mask << 1 >> age_s & 1) + (chosen_mask << 1 >> age_s & 1)
    return ((3 * age_class + later_state) * 2 + (awaited_mask >> age_s + 1 & 1)) * 2 + previous_flag


@compile_codec
def code_modeled_keys(
    stream: Stream,
    model: Integers,
    heads: Integers,
    holes: Integers,
    previous_s: int,
    time_s: int,
    keys: Integers,
    floors: Integers,
) -> tuple[int, Integers, Integers, int]:
    """As `code_entry_keys`, with a flag for each awaited second of the last `MODELED_WINDOW_S`.

    `model` has the flags' `CONTEXT_COUNT` probabilities, and is updated.
    """
    code_bits(stream, int(ONE * MODELED_PREFIX), ONE * 2)
    time_s = _code_time(stream, previous_s, time_s)
    masks = _mark_awaited(heads, holes, max(time_s - MODELED_WINDOW_S, 0), time_s)
    chosen, others = np.zeros(len(masks), np.int64), np.zeros(len(keys), np.int64)
    other_count = selected_count = 0
    for key in keys:
        slot, age_s = key >> TIME_BITS, time_s - (key & TIME_MASK)
        if slot < len(masks) and 0 <= age_s <= MODELED_WINDOW_S and masks[slot] >> age_s & 1:
            chosen[slot] |= 1 << age_s
        else:
            others[other_count] = key
            other_count += 1
    coder, last_flags = open_flag_coder(stream), np.zeros(MODELED_WINDOW_S + 1, np.int64)
    for slot in range(len(masks)):
        for age_s in range(get_bit_length(masks[slot])):
            if masks[slot] >> age_s & 1:
                context = _find_context(
                    age_s, time_s - previous_s, masks[slot], chosen[slot], last_flags[age_s]
                )
                flag = code_flag(stream, coder, chosen[slot] >> age_s & 1, model, context)
                chosen[slot] |= flag << age_s
                last_flags[age_s], selected_count = flag, selected_count + flag
    close_flag_coder(stream, coder)
    selected, size = np.zeros(selected_count, np.int64), 0
    for slot in range(len(masks)):
        for age_s in range(get_bit_length(chosen[slot]) - 1, -1, -1):
            if chosen[slot] >> age_s & 1:
                selected[size] = slot << TIME_BITS | time_s - age_s
                size += 1
    return _code_runs_and_floors(stream, time_s, selected, others[:other_count], floors)


@compile_codec
def record_keys(heads: Integers, holes: Integers, keys: Integers, floors: Integers) -> Integers:
    """Advance `heads`, and return the holes that remain after sorted `keys` and `floors`."""
    remaining = np.zeros((len(holes) + len(keys), 2), np.int64)
    size = hole_index = key_index = floor_index = 0
    for slot in range(len(heads)):
        floor = origin = slot << TIME_BITS
        while floor_index < len(floors) and floors[floor_index] >> TIME_BITS == slot:
            floor = floors[floor_index]
            floor_index += 1
        is_hole = True
        # The slot's holes, and then the endless range above its head.
        while is_hole:
            is_hole = hole_index < len(holes) and holes[hole_index, 0] >> TIME_BITS == slot
            first = max(floor, holes[hole_index, 0] if is_hole else origin + heads[slot] + 1)
            last = holes[hole_index, 1] if is_hole else origin + TIME_MASK
            while key_index < len(keys) and keys[key_index] <= last:
                if first < keys[key_index]:
                    remaining[size, 0], remaining[size, 1] = first, keys[key_index] - 1
                    size += 1
                first = max(first, keys[key_index] + 1)
                key_index += 1
            if not is_hole:
                heads[slot] = first - 1 - origin
            elif first <= last:
                remaining[size, 0], remaining[size, 1] = first, last
                size += 1
            hole_index += is_hole
    return remaining[:size]


@compile_codec
def summarize_counts(readings: PackedReadings) -> tuple[int, int]:
    """Return the number of counts other than `NO_READING`, and their newest second or -1."""
    total, newest_s = 0, -1
    for index in range(readings.shape[1]):
        if readings[1, index] != NO_READING:
            total, newest_s = total + 1, max(newest_s, readings[0, index] & TIME_MASK)
    return total, newest_s


@compile_codec
def select_awaited(
    readings: PackedReadings, heads: Integers, holes: Integers, newest_s: int
) -> PackedReadings:
    selected = np.empty((2, readings.shape[1]), np.int64)
    size = 0
    for index in range(readings.shape[1]):
        key = readings[0, index]
        slot, time_s = key >> TIME_BITS, key & TIME_MASK
        is_awaited = slot >= len(heads) or time_s > heads[slot]
        low, high = 0, len(holes)
        while low < high and not is_awaited:
            middle = (low + high) // 2
            is_awaited = holes[middle, 0] <= key <= holes[middle, 1]
            low, high = (middle + 1, high) if holes[middle, 1] < key else (low, middle)
        if is_awaited and time_s <= newest_s:
            selected[0, size], selected[1, size] = key, readings[1, index]
            size += 1
    return selected[:, :size].copy()
