"""Compiled bit codes for bulk data. `wire.bits` has the same codes for short messages.

Each `code_*` function writes its argument to a writer, or ignores it and reads from a reader, and
returns the value in both cases. One function therefore defines both directions of a format.

A stream is an array: `HEADER_SIZE` fields, then one byte per element. Reads past its end give zeros
and make it invalid.
"""

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.kernel import compile_codec
from gammamesh.protocol.codec.packed import MAX_SLOT, TIME_BITS, TIME_MASK, Integers

Stream = NDArray[np.int64]

POSITION, IS_WRITER, IS_INVALID, HEADER_SIZE = range(4)
MAX_PREFIX_BITS = 44
MAX_BYTES_PER_READING = 40

# Numba compiles a function again for each literal argument, but not for a NumPy integer.
ZERO, ONE = np.int64(0), np.int64(1)


@compile_codec
def open_writer(reading_count: int) -> Stream:
    stream = np.zeros(HEADER_SIZE + MAX_BYTES_PER_READING * (reading_count + 1), np.int64)
    stream[IS_WRITER] = 1
    return stream


@compile_codec
def open_reader(data: bytes) -> Stream:
    stream = np.zeros(HEADER_SIZE + len(data), np.int64)
    for index in range(len(data)):
        stream[HEADER_SIZE + index] = data[index]
    return stream


def get_written_bytes(stream: Stream) -> bytes:
    if stream[IS_INVALID]:
        raise ValueError("a slot, time or count is outside the range of the reading codec")
    return bytes(stream[HEADER_SIZE : HEADER_SIZE + (stream[POSITION] + 7 >> 3)].tolist())


@compile_codec
def count_remaining_bits(stream: Stream) -> int:
    return int(8 * (len(stream) - HEADER_SIZE) - stream[POSITION])


@compile_codec
def is_fully_read(stream: Stream) -> bool:
    return bool(stream[IS_INVALID] == 0 and count_remaining_bits(stream) < 8)


@compile_codec
def get_bit_length(value: int) -> int:
    length = 0
    while value >> length > 0:
        length += 1
    return length


@compile_codec
def code_bits(stream: Stream, value: int, width: int | np.int64) -> int:
    if width > count_remaining_bits(stream):
        stream[IS_INVALID] = 1
        return 0
    result = 0
    for shift in range(width - 1, -1, -1):
        index, bit = HEADER_SIZE + (stream[POSITION] >> 3), 7 - (stream[POSITION] & 7)
        stream[index] |= (value >> shift & stream[IS_WRITER]) << bit
        result |= (stream[index] >> bit & 1) << shift
        stream[POSITION] += 1
    return result


@compile_codec
def code_unary(stream: Stream, value: int, limit: int) -> int:
    """Code `value` zero bits and a one, or only `limit` zero bits for `limit` or more."""
    zero_count = 0
    while zero_count < limit and not code_bits(stream, int(zero_count == value), ONE):
        zero_count += 1
    return zero_count


@compile_codec
def code_unsigned(stream: Stream, value: int, order: int | np.int64) -> int:
    """Code `value` as an exponential Golomb code: values below 2**order take order + 1 bits."""
    code = value + (1 << int(order))
    width = code_unary(stream, get_bit_length(code) - int(order) - 1, int(ONE * MAX_PREFIX_BITS))
    if width == MAX_PREFIX_BITS:
        stream[IS_INVALID] = 1
        return 0
    width += int(order)
    return (1 << width | code_bits(stream, code, width)) - (1 << int(order))


@compile_codec
def code_signed(stream: Stream, value: int) -> int:
    code = code_unsigned(stream, 2 * value if value >= 0 else -2 * value - 1, ZERO)
    return -(code + 1 >> 1) if code & 1 else code >> 1


@compile_codec
def code_keys(stream: Stream, keys: Integers, origin_s: int) -> Integers:
    """Code sorted, distinct `keys` as runs of one slot's consecutive seconds.

    A run with the previous run's seconds is one code, most often of 2 to 4 bits. The first run's
    time is relative to `origin_s`.
    """
    key_count = code_unsigned(stream, len(keys), ZERO)
    if not stream[IS_WRITER]:
        # Each key is followed by at least one bit, of its count or of its run.
        if key_count > count_remaining_bits(stream):
            stream[IS_INVALID], key_count = 1, 0
        keys = np.zeros(key_count, np.int64)
    slot, first_s, length, index = 0, origin_s, 1, 0
    while index < key_count:
        slot_step, time_step = (
            (keys[index] >> TIME_BITS) - slot,
            (keys[index] & TIME_MASK) - first_s,
        )
        next_length = 1
        while (
            index + next_length < key_count
            and keys[index + next_length] == keys[index] + next_length
        ):
            next_length += 1
        is_repeated = time_step == 0 and next_length == length
        repeated_step = code_unsigned(stream, slot_step if is_repeated else 0, ONE)
        slot += repeated_step
        if not repeated_step:
            slot += code_unsigned(stream, slot_step, ZERO)
            first_s += code_signed(stream, time_step)
            length = 1 + code_unsigned(stream, next_length - 1, ZERO)
        first_key = slot << TIME_BITS | first_s
        is_in_range = slot <= MAX_SLOT and 0 <= first_s < TIME_MASK - length
        if (
            not is_in_range
            or index + length > key_count
            or (index and first_key <= keys[index - 1])
        ):
            stream[IS_INVALID] = 1
            return np.zeros(0, np.int64)
        for offset in range(length):
            keys[index + offset] = first_key + offset
        index += length
    return keys


@compile_codec
def code_selection(stream: Stream, flags: Integers) -> None:
    """Code `flags` (0 or 1) in place, as the distances between occurrences of the rarer value."""
    if not len(flags):
        return
    set_count = 0
    for flag in flags:
        set_count += flag
    rare_value = code_bits(stream, int(2 * set_count < len(flags)), ONE)
    rare_count = code_unsigned(stream, min(set_count, len(flags) - set_count), ZERO)
    # The order is one below that of the mean distance, because losses come in clusters.
    order = get_bit_length(len(flags) // (4 * rare_count + 1))
    if not stream[IS_WRITER]:
        flags[:] = 1 - rare_value
    index = 0
    for _ in range(rare_count):
        distance = 0
        while index + distance < len(flags) and flags[index + distance] != rare_value:
            distance += 1
        index += code_unsigned(stream, distance, order) + 1
        if index > len(flags):
            stream[IS_INVALID] = 1
            return
        flags[index - 1] = rare_value
