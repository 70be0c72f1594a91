"""Adaptive Rice code for counts.

Each slot has a running mean and a running mean of its zigzag residuals, in fixed point, so every
replica computes the same code lengths. A count is coded as its residual from the mean, with the
Rice parameter floor(log2(mean residual)). A residual too large for that, or `NO_READING`, is an
escape: `ESCAPE_ZERO_COUNT` zero bits, a bit that marks `NO_READING`, and else the count itself.
After `NO_READING`, one leading bit says whether the slot is still without a reading.
"""

import math

import numpy as np
from numba import njit
from numpy.typing import NDArray

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import MAX_COUNT, NO_READING

Integers = NDArray[np.int64]

FRACTION_BITS = 4
ESCAPE_ZERO_COUNT = 12
WIDTH_BITS = 5
MAX_BYTES_PER_COUNT = 7
MEAN, RESIDUAL, MISSING = range(3)
UNSEEN = -1
INITIAL_MEAN_CPS = 30
INITIAL_RESIDUAL = 16


def create_count_models(slot_count: int) -> Integers:
    """Return the coder state of `slot_count` slots that have had no reading yet."""
    return np.full((slot_count, 3), UNSEEN, np.int64)


def encode_counts(slots: Integers, counts: Integers, models: Integers) -> bytes:
    """Return the code of `counts`, and update `models`, which is indexed by slot."""
    buffer = np.zeros(MAX_BYTES_PER_COUNT * len(slots), np.uint8)
    bit_count = _code_counts(slots, counts, models, buffer, True)
    return buffer[: (bit_count + 7) // 8].tobytes()


def decode_counts(slots: Integers, data: bytes, models: Integers) -> Integers:
    """Invert `encode_counts`, given the same `slots` and `models`."""
    counts = np.zeros(len(slots), np.int64)
    bit_count = _code_counts(slots, counts, models, np.frombuffer(bytearray(data), np.uint8), False)
    if (bit_count + 7) // 8 != len(data):
        raise ProtocolError(f"{len(data)} bytes are not the code of {len(slots)} counts")
    return counts


@njit(cache=True)
def _code_bits(
    buffer: NDArray[np.uint8], position: int, value: int, width: int, encoding: bool
) -> tuple[int, int]:
    """Write `value` or read it, and return (next position, value). Reads past the end give 0."""
    result = 0
    for shift in range(width - 1, -1, -1):
        index, bit = position >> 3, 7 - (position & 7)
        if index < len(buffer):
            if encoding:
                buffer[index] |= (value >> shift & 1) << bit
            result |= (np.int64(buffer[index]) >> bit & 1) << shift
        position += 1
    return position, result


@njit(cache=True)
def _get_bit_length(value: int) -> int:
    length = 0
    while value >> length:
        length += 1
    return length


@njit(cache=True, boundscheck=True)
def _code_counts(
    slots: Integers, counts: Integers, models: Integers, buffer: NDArray[np.uint8], encoding: bool
) -> int:
    """Encode `counts` into `buffer`, or decode the reverse. Return the bit count, -1 if invalid.

    Both directions share this loop, so their model updates cannot differ.
    """
    position = np.int64(0)
    one, width_bits = np.int64(1), np.int64(WIDTH_BITS)
    mean, residual = INITIAL_MEAN_CPS << FRACTION_BITS, INITIAL_RESIDUAL << FRACTION_BITS
    for index in range(len(slots)):
        slot, count = slots[index], counts[index]
        is_missing = np.int64(count == NO_READING)
        # A slot without history starts from the model of the previous slot.
        if models[slot, MEAN] != UNSEEN:
            mean, residual = models[slot, MEAN], models[slot, RESIDUAL]
        if models[slot, MISSING] == 1:
            position, is_missing = _code_bits(buffer, position, is_missing, one, encoding)
            if is_missing:
                counts[index] = NO_READING
                continue
        expected = (mean + (1 << FRACTION_BITS - 1)) >> FRACTION_BITS
        rice_bits = _get_bit_length(residual >> FRACTION_BITS + 1)
        code = 2 * (count - expected) if count >= expected else 2 * (expected - count) - 1
        quotient = ESCAPE_ZERO_COUNT if is_missing else code >> rice_bits
        zero_count = 0
        while zero_count < ESCAPE_ZERO_COUNT:
            is_last = np.int64(zero_count == quotient)
            position, is_last = _code_bits(buffer, position, is_last, one, encoding)
            if is_last:
                break
            zero_count += 1
        if zero_count < ESCAPE_ZERO_COUNT:
            position, remainder = _code_bits(buffer, position, code, rice_bits, encoding)
            code = zero_count << rice_bits | remainder
            count = expected - (code + 1 >> 1) if code & 1 else expected + (code >> 1)
            if not 0 <= count <= MAX_COUNT:
                return -1
            mean += count - expected
            residual += code - (residual >> FRACTION_BITS)
            is_missing = np.int64(0)
        else:
            position, is_missing = _code_bits(buffer, position, is_missing, one, encoding)
            if is_missing:
                count = NO_READING
            else:
                width = _get_bit_length(max(count, 0))
                position, width = _code_bits(buffer, position, width, width_bits, encoding)
                position, count = _code_bits(buffer, position, count, width, encoding)
                mean = count << FRACTION_BITS
                # Poisson noise sets the least residual; repeated escapes double it.
                poisson_residual = int(math.sqrt(count)) * 26 + 16
                residual = max(poisson_residual, min(2 * residual, mean >> 1))
        counts[index] = count
        models[slot, MEAN], models[slot, RESIDUAL] = mean, residual
        models[slot, MISSING] = is_missing
    return int(position)
