"""Readings as arrays, the form in which replicas move them.

A reading's key is `slot << TIME_BITS | time_s`, so keys sort by slot and then time. Packed readings
have shape [2, n]: the keys, and the counts.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.kernel import compile_codec
from gammamesh.model.reading import Floor, Reading

Integers = NDArray[np.int64]
PackedReadings = NDArray[np.int64]

TIME_BITS = 40
TIME_MASK = (1 << TIME_BITS) - 1
MAX_SLOT = 2**14
NO_KEYS: Integers = np.empty(0, np.int64)
NO_READINGS: PackedReadings = np.empty((2, 0), np.int64)


def pack_readings(readings: Sequence[Reading]) -> PackedReadings:
    keys = [slot << TIME_BITS | time_s for slot, time_s, _ in readings]
    return pack_columns(keys, [reading[2] for reading in readings])


def pack_columns(keys: list[int], counts: list[int]) -> PackedReadings:
    """This takes half the time of `np.array`, which inspects each element twice."""
    return np.fromiter(keys + counts, np.int64, 2 * len(keys)).reshape(2, -1)


def unpack_readings(packed: PackedReadings) -> list[Reading]:
    keys, counts = packed
    slots, times_s = (keys >> TIME_BITS).tolist(), (keys & TIME_MASK).tolist()
    return list(zip(slots, times_s, counts.tolist(), strict=True))


def pack_floors(floors: Sequence[Floor]) -> Integers:
    """Return the sorted keys of `floors`."""
    if not floors:
        return NO_KEYS
    return np.array(sorted(slot << TIME_BITS | floor_s for slot, floor_s in floors), np.int64)


def unpack_floors(keys: Integers) -> list[Floor]:
    return [(key >> TIME_BITS, key & TIME_MASK) for key in keys.tolist()]


def sort_readings(packed: PackedReadings) -> PackedReadings:
    ordered: PackedReadings = packed.take(packed[0].argsort(), axis=1)
    return ordered


def drop_duplicates(packed: PackedReadings) -> PackedReadings:
    """Return the first reading of each key, sorted."""
    return _take_distinct(np.ascontiguousarray(packed), packed[0].argsort(kind="stable"))


@compile_codec
def _take_distinct(packed: PackedReadings, order: Integers) -> PackedReadings:
    distinct = np.empty((2, len(order)), np.int64)
    size = 0
    for index in order:
        if not size or packed[0, index] != distinct[0, size - 1]:
            distinct[0, size], distinct[1, size] = packed[0, index], packed[1, index]
            size += 1
    return distinct[:, :size].copy()


def join_readings(blocks: Sequence[PackedReadings]) -> PackedReadings:
    return blocks[0] if len(blocks) == 1 else np.concatenate([NO_READINGS, *blocks], axis=1)


@compile_codec
def map_slots(packed: PackedReadings, new_slots: Integers, newest_s: int) -> PackedReadings:
    """Return the readings through `newest_s` whose slot has an entry >= 0 in `new_slots`."""
    mapped = np.empty((2, packed.shape[1]), np.int64)
    size = 0
    for index in range(packed.shape[1]):
        slot, time_s = packed[0, index] >> TIME_BITS, packed[0, index] & TIME_MASK
        if slot < len(new_slots) and new_slots[slot] >= 0 and time_s <= newest_s:
            mapped[0, size] = new_slots[slot] << TIME_BITS | time_s
            mapped[1, size] = packed[1, index]
            size += 1
    return mapped[:, :size].copy()


@compile_codec
def extend_span(packed: PackedReadings, first_s: int, last_s: int) -> tuple[int, int]:
    """Return the smallest interval that holds [first_s, last_s] and every reading's second."""
    for key in packed[0]:
        first_s, last_s = min(first_s, key & TIME_MASK), max(last_s, key & TIME_MASK)
    return first_s, last_s
