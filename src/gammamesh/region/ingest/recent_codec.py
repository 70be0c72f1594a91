"""Self-contained blocks of recent readings.

A block is coded like a log entry, against a ledger in which every slot awaits the block's seconds.
So a whole second takes 2 bits besides its counts, and a missing slot about one byte. Older readings
are in runs. Layout: the time, the number of seconds, the number of slots, keys, floors, counts.
"""

from typing import NamedTuple

import numpy as np

from gammamesh.model.errors import ProtocolError
from gammamesh.model.kernel import compile_codec
from gammamesh.protocol.codec.bit_stream import (
    IS_INVALID,
    ONE,
    ZERO,
    Stream,
    code_unsigned,
    get_written_bytes,
    is_fully_read,
    open_reader,
    open_writer,
)
from gammamesh.protocol.codec.count_codec import MODEL_SIZE, UNSEEN, code_counts
from gammamesh.protocol.codec.packed import (
    MAX_SLOT,
    NO_KEYS,
    TIME_BITS,
    TIME_MASK,
    Integers,
    PackedReadings,
    sort_readings,
)
from gammamesh.region.log.received_range_kernels import WINDOW_S, code_entry_keys

TIME_ORDER, SLOT_COUNT_ORDER = 31, 7


class RecentBlock(NamedTuple):
    """The readings shortly before `time_s` take the least space."""

    time_s: int
    readings: PackedReadings
    floors: Integers = NO_KEYS


def encode_recent(block: RecentBlock) -> bytes:
    """The readings are distinct and in any order."""
    return get_written_bytes(
        _write_block(block.time_s, sort_readings(block.readings), block.floors)
    )


def decode_recent(data: bytes) -> RecentBlock:
    time_s, readings, floors, is_valid = _read_block(data)
    if not is_valid:
        raise ProtocolError(f"{len(data)} bytes are not a block of recent readings")
    return RecentBlock(time_s, readings, floors)


@compile_codec
def _code_keys(
    stream: Stream, time_s: int, keys: Integers, floors: Integers
) -> tuple[int, Integers, Integers]:
    second_count = slot_count = 0
    for key in keys:
        age_s = time_s - (key & TIME_MASK)
        if 0 <= age_s < WINDOW_S:
            second_count, slot_count = max(second_count, age_s + 1), (key >> TIME_BITS) + 1
    time_s = code_unsigned(stream, time_s, ONE * TIME_ORDER)
    second_count = code_unsigned(stream, second_count, ONE)
    slot_count = code_unsigned(stream, slot_count, ONE * SLOT_COUNT_ORDER)
    if slot_count > MAX_SLOT + 1 or second_count > WINDOW_S:
        stream[IS_INVALID], slot_count = 1, 0
    # Every slot counts as heard, and awaits exactly the block's seconds.
    heads, holes = np.zeros(slot_count, np.int64), np.zeros((slot_count, 2), np.int64)
    for slot in range(slot_count):
        heads[slot] = time_s
        holes[slot, 0] = slot << TIME_BITS | max(time_s - second_count + 1, 0)
        holes[slot, 1] = slot << TIME_BITS | time_s
    return code_entry_keys(stream, heads, holes, time_s, time_s, keys, floors)[:3]


@compile_codec
def _code_readings(
    stream: Stream, time_s: int, keys: Integers, counts: Integers, floors: Integers
) -> tuple[int, PackedReadings, Integers]:
    time_s, keys, floors = _code_keys(stream, time_s, keys, floors)
    models = np.zeros(((keys[-1] >> TIME_BITS) + 1 if len(keys) else 0, MODEL_SIZE), np.int64)
    models[:] = UNSEEN
    return time_s, code_counts(stream, keys, counts, models), floors


@compile_codec
def _write_block(time_s: int, readings: PackedReadings, floors: Integers) -> Stream:
    stream = open_writer(readings.shape[1] + len(floors) + WINDOW_S)
    _code_readings(stream, time_s, readings[0], readings[1], floors)
    return stream


@compile_codec
def _read_block(data: bytes) -> tuple[int, PackedReadings, Integers, bool]:
    stream, empty = open_reader(data), np.zeros(0, np.int64)
    time_s, readings, floors = _code_readings(stream, int(ZERO), empty, empty, empty)
    return time_s, readings, floors, is_fully_read(stream)
