"""Adaptive Rice code for counts.

Each slot has a running mean and a running mean of its zigzag residuals, in fixed point, so every
replica computes the same code lengths. A count is coded as its residual from the mean, with the
Rice parameter floor(log2(mean residual)). A residual too large for that, or `NO_READING`, is an
escape: `ESCAPE_ZERO_COUNT` zero bits, a bit that marks `NO_READING`, and else the count itself.
After `NO_READING`, one leading bit says whether the slot is still without a reading. After a
count's escape, one leading bit stands for another escape, since a strong source causes many.
"""

import math

import numpy as np

from gammamesh.model.kernel import compile_codec
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.protocol.codec.bit_stream import (
    IS_INVALID,
    ONE,
    Stream,
    code_bits,
    code_unary,
    get_bit_length,
)
from gammamesh.protocol.codec.packed import TIME_BITS, Integers, PackedReadings

FRACTION_BITS = 4
ESCAPE_ZERO_COUNT = 12
WIDTH_BITS = 5
MEAN, RESIDUAL, MISSING, MODEL_SIZE = range(4)
UNSEEN = -1
INITIAL_MEAN_CPS = 30
INITIAL_RESIDUAL = 16


@compile_codec
def code_counts(
    stream: Stream, keys: Integers, counts: Integers, models: Integers
) -> PackedReadings:
    """Code the `counts` of `keys`, which a reader leaves empty, and return the readings.

    `models` has shape [slots, MODEL_SIZE], is `UNSEEN` at first, and is updated.
    """
    packed = np.zeros((2, len(keys)), np.int64)
    mean, residual = INITIAL_MEAN_CPS << FRACTION_BITS, INITIAL_RESIDUAL << FRACTION_BITS
    follows_escape = False
    for index in range(len(keys)):
        slot, count = keys[index] >> TIME_BITS, counts[index] if len(counts) else 0
        packed[0, index], packed[1, index] = keys[index], NO_READING
        is_missing = int(count == NO_READING)
        # A slot without history starts from the model of the previous slot.
        if models[slot, MEAN] != UNSEEN:
            mean, residual = models[slot, MEAN], models[slot, RESIDUAL]
        if models[slot, MISSING] == 1 and code_bits(stream, is_missing, ONE):
            continue
        expected = (mean + (1 << FRACTION_BITS - 1)) >> FRACTION_BITS
        rice_bits = get_bit_length(residual >> FRACTION_BITS + 1)
        code = 2 * (count - expected) if count >= expected else 2 * (expected - count) - 1
        limit = int(ONE * ESCAPE_ZERO_COUNT)
        quotient = limit if is_missing else min(code >> rice_bits, limit)
        if follows_escape and code_bits(stream, int(quotient == limit), ONE):
            quotient = limit
        else:
            quotient = code_unary(stream, quotient, limit)
        follows_escape = False
        if quotient < limit:
            code = quotient << rice_bits | code_bits(stream, code, rice_bits)
            count = expected - (code + 1 >> 1) if code & 1 else expected + (code >> 1)
            if not 0 <= count <= MAX_COUNT:
                stream[IS_INVALID] = 1
                break
            mean += count - expected
            residual += code - (residual >> FRACTION_BITS)
        elif code_bits(stream, is_missing, ONE):
            count = NO_READING
        else:
            width = code_bits(stream, get_bit_length(count), ONE * WIDTH_BITS)
            count = code_bits(stream, count, width)
            mean, follows_escape = count << FRACTION_BITS, True
            # Poisson noise sets the least residual; repeated escapes double it.
            poisson_residual = int(math.sqrt(count)) * 26 + 16
            residual = max(poisson_residual, min(2 * residual, mean >> 1))
        packed[1, index] = count
        models[slot, MEAN], models[slot, RESIDUAL] = mean, residual
        models[slot, MISSING] = count == NO_READING
    return packed
