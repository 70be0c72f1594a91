"""An adaptive binary arithmetic coder within a bit stream. Like `bit_stream`, it reads or writes.

Between `open_flag_coder` and `close_flag_coder`, no other code may use the stream. The flags end at
a known bit, and decode the same whatever follows them. All arithmetic is on integers.
"""

import numpy as np

from gammamesh.model.kernel import compile_codec
from gammamesh.protocol.codec.bit_stream import (
    BIT_COUNT,
    HEADER_SIZE,
    IS_INVALID,
    IS_WRITER,
    ONE,
    POSITION,
    WORD_BITS,
    Stream,
    code_bits,
    compile_leaf,
)
from gammamesh.protocol.codec.packed import Integers

LOW, HIGH, VALUE, PENDING_COUNT, CODER_SIZE = range(5)
"""A coder's fields: its interval, a reader's next bits, and the bits that a writer has deferred."""
RANGE_BITS = 32
HALF, QUARTER = 1 << RANGE_BITS - 1, 1 << RANGE_BITS - 2
PROBABILITY_BITS, ADAPTATION_SHIFT = 16, 5
"""A probability moves 1/32 of the way to each flag, and so never reaches 0 or 1."""
INITIAL_PROBABILITY = 1 << PROBABILITY_BITS - 1


@compile_leaf
def _peek_bit(stream: Stream, position: int) -> int:
    if position >= stream[BIT_COUNT]:
        return 0
    word, offset = divmod(position, WORD_BITS)
    return int(stream[HEADER_SIZE + word] >> WORD_BITS - 1 - offset & 1)


@compile_codec
def open_flag_coder(stream: Stream) -> Integers:
    coder = np.zeros(CODER_SIZE, np.int64)
    coder[HIGH] = 2 * HALF - 1
    for offset in range(RANGE_BITS):
        coder[VALUE] = coder[VALUE] << 1 | _peek_bit(stream, stream[POSITION] + offset)
    return coder


@compile_leaf
def _write_bit(stream: Stream, coder: Integers, bit: int) -> None:
    code_bits(stream, bit, ONE)
    for _ in range(coder[PENDING_COUNT]):
        code_bits(stream, 1 - bit, ONE)
    coder[PENDING_COUNT] = 0


@compile_leaf
def code_flag(
    stream: Stream, coder: Integers, flag: int, probabilities: Integers, context: int
) -> int:
    """`probabilities[context]` is that of a 1, in `PROBABILITY_BITS`, and is updated."""
    low, high, probability = coder[LOW], coder[HIGH], probabilities[context]
    split = low + ((high - low + 1) * probability >> PROBABILITY_BITS)
    if not stream[IS_WRITER]:
        flag = int(coder[VALUE] < split)
    if flag:
        high = split - 1
        probabilities[context] += (1 << PROBABILITY_BITS) - probability >> ADAPTATION_SHIFT
    else:
        low = split
        probabilities[context] -= probability >> ADAPTATION_SHIFT
    while high < HALF or low >= HALF or (low >= QUARTER and high < HALF + QUARTER):
        offset = 0 if high < HALF else HALF if low >= HALF else QUARTER
        low, high = 2 * (low - offset), 2 * (high - offset) + 1
        if not stream[IS_WRITER]:
            next_bit = _peek_bit(stream, stream[POSITION] + RANGE_BITS)
            coder[VALUE] = 2 * (coder[VALUE] - offset) + next_bit
            stream[POSITION] += 1
        elif offset == QUARTER:
            coder[PENDING_COUNT] += 1
        else:
            _write_bit(stream, coder, int(offset == HALF))
    coder[LOW], coder[HIGH] = low, high
    return flag


@compile_leaf
def close_flag_coder(stream: Stream, coder: Integers) -> None:
    """Two bits select a quarter of the range that lies within the interval."""
    if stream[IS_WRITER]:
        coder[PENDING_COUNT] += 1
        _write_bit(stream, coder, int(coder[LOW] >= QUARTER))
    else:
        stream[IS_INVALID] |= stream[POSITION] + 2 > stream[BIT_COUNT]
        stream[POSITION] = min(stream[POSITION] + 2, stream[BIT_COUNT])
