"""Compiled bit codes for bulk data. `codec.bits` has the same codes for short messages.

Each `code_*` function writes its argument to a writer, or ignores it and reads from a reader, and
returns the value in both cases. One function therefore defines both directions of a format.

A stream is an array: `HEADER_SIZE` fields, then `WORD_BITS` bits per element. Reads past its end
give zeros and make it invalid.
"""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.kernel import compile_cached, compile_codec
from gammamesh.protocol.codec.packed import MAX_SLOT, TIME_BITS, TIME_MASK, Integers

Stream = NDArray[np.int64]

POSITION, BIT_COUNT, IS_WRITER, IS_INVALID, HEADER_SIZE = range(5)
WORD_BITS = 32
MAX_PREFIX_BITS = 44
MAX_WORDS_PER_READING = 10

# Numba compiles a function again for each literal argument, but not for a NumPy integer.
ZERO, ONE = np.int64(0), np.int64(1)

compile_leaf = partial(compile_cached, boundscheck=True, _nrt=False)
"""For a kernel that allocates nothing. Reference counts would take most of its time."""


@compile_codec
def open_writer(reading_count: int) -> Stream:
    word_count = MAX_WORDS_PER_READING * (reading_count + 1)
    stream = np.zeros(HEADER_SIZE + word_count, np.int64)
    stream[BIT_COUNT], stream[IS_WRITER] = WORD_BITS * word_count, 1
    return stream


@compile_codec
def open_reader(data: bytes) -> Stream:
    stream = np.zeros(HEADER_SIZE + 8 * len(data) // WORD_BITS + 1, np.int64)
    stream[BIT_COUNT] = 8 * len(data)
    for index in range(len(data)):
        word, offset = divmod(8 * index, WORD_BITS)
        stream[HEADER_SIZE + word] |= np.int64(data[index]) << WORD_BITS - 8 - offset
    return stream


def get_written_bytes(stream: Stream) -> bytes:
    if stream.item(IS_INVALID):
        raise ValueError("a slot, time or count is outside the range of the reading codec")
    bit_count = stream.item(POSITION)
    words = stream[HEADER_SIZE : HEADER_SIZE + bit_count // WORD_BITS + 1]
    return words.astype(">u4").tobytes()[: bit_count + 7 >> 3]


@compile_leaf
def count_remaining_bits(stream: Stream) -> int:
    return int(stream[BIT_COUNT] - stream[POSITION])


@compile_leaf
def is_fully_read(stream: Stream) -> bool:
    return bool(stream[IS_INVALID] == 0 and count_remaining_bits(stream) < 8)


@compile_leaf
def get_bit_length(value: int) -> int:
    length = 0
    while value >> length > 0:
        length += 1
    return length


@compile_leaf
def code_bits(stream: Stream, value: int, width: int | np.int64) -> int:
    if width > count_remaining_bits(stream):
        stream[IS_INVALID] = 1
        return 0
    result, position = 0, stream[POSITION]
    end = position + width
    while position < end:
        word, offset = divmod(position, WORD_BITS)
        size = min(WORD_BITS - offset, end - position)
        position, shift, mask = position + size, WORD_BITS - offset - size, (1 << size) - 1
        if stream[IS_WRITER]:
            stream[HEADER_SIZE + word] |= (value >> end - position & mask) << shift
        result = result << size | stream[HEADER_SIZE + word] >> shift & mask
    stream[POSITION] = position
    return result


@compile_leaf
def code_unary(stream: Stream, value: int, limit: int) -> int:
    """Code `value` zero bits and a one, or only `limit` zero bits for `limit` or more."""
    zero_count = 0
    while zero_count < limit and not code_bits(stream, int(zero_count == value), ONE):
        zero_count += 1
    return zero_count


@compile_leaf
def code_unsigned(stream: Stream, value: int, order: int | np.int64) -> int:
    """Code `value` as an exponential Golomb code: values below 2**order take order + 1 bits."""
    code = value + (1 << int(order))
    width = code_unary(stream, get_bit_length(code) - int(order) - 1, int(ONE * MAX_PREFIX_BITS))
    if width == MAX_PREFIX_BITS:
        stream[IS_INVALID] = 1
        return 0
    width += int(order)
    return (1 << width | code_bits(stream, code, width)) - (1 << int(order))


@compile_leaf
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


@compile_leaf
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
