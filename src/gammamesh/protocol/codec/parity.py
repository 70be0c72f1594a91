"""A random linear erasure code for counts. A missing count takes about 6 bits of parity.

So one transmission serves receivers that lack different counts. The parity is the XOR of one
pseudorandom column for each set bit of each count's Gray code. A receiver starts from the count
that it expects, and solves only for the bits that are likeliest to differ. Few bits of a Gray code
differ between near values, so the cost of a count follows its noise and not its size.
"""

from collections.abc import Sequence
from functools import lru_cache
from hashlib import shake_128
from typing import NamedTuple

from gammamesh.model.reading import MAX_COUNT, NO_READING

MAX_PARITY_BYTES = 64
"""The time to solve grows with the square of this."""
SYMBOL_BITS = (MAX_COUNT - NO_READING).bit_length()
TYPICAL_COUNT_BITS = 6
MIN_COUNT_BITS = 4
"""A receiver does not try to solve with less parity than this for each missing count."""


class Prediction(NamedTuple):
    """`spread` is proportional to the usual error of `expected_count`, and positive."""

    expected_count: int
    spread: float


@lru_cache(maxsize=4096)
def _compute_column(index: int, bit: int) -> int:
    seed = (index * SYMBOL_BITS + bit).to_bytes(4)
    return int.from_bytes(shake_128(seed).digest(MAX_PARITY_BYTES))


def _encode_symbol(count: int) -> int:
    return count - NO_READING ^ count - NO_READING >> 1


def _decode_symbol(symbol: int) -> int:
    value = 0
    while symbol:
        value, symbol = value ^ symbol, symbol >> 1
    return value + NO_READING


def compute_parity(counts: Sequence[int], byte_count: int) -> bytes:
    total = 0
    for index, symbol in enumerate(map(_encode_symbol, counts)):
        while symbol:
            bit = symbol.bit_length() - 1
            total, symbol = total ^ _compute_column(index, bit), symbol ^ 1 << bit
    return total.to_bytes(MAX_PARITY_BYTES)[:byte_count]


def _measure_flip_distance(count: int, bit: int) -> int:
    """Return the least change of `count` that flips `bit` of its symbol."""
    value, period = count - NO_READING, 2 << bit
    offset = (value - (1 << bit)) % period
    return period - offset if offset >= value else min(period - offset, offset + 1)


def recover_counts(counts: Sequence[int | Prediction], parity: bytes) -> list[int] | None:
    """Return `counts` with the value that `parity` gives each `Prediction`, or None.

    The result is wrong if the parity is too short for the errors, so check it against a digest.
    """
    missing = {index: item for index, item in enumerate(counts) if isinstance(item, Prediction)}
    parity = parity[:MAX_PARITY_BYTES]
    if (bit_count := 8 * len(parity)) < MIN_COUNT_BITS * len(missing):
        return None
    values = [item.expected_count if isinstance(item, Prediction) else item for item in counts]
    unknowns = sorted(
        (_measure_flip_distance(count, bit) / spread, index, bit)
        for index, (count, spread) in missing.items()
        for bit in range(SYMBOL_BITS)
    )[:bit_count]
    # The high half of a row is a sum of columns, and its low half says of which unknowns.
    syndrome = int.from_bytes(parity) ^ int.from_bytes(compute_parity(values, len(parity)))
    syndrome, rows = syndrome << bit_count, dict[int, int]()
    for position, (_, index, bit) in enumerate(unknowns):
        if not syndrome >> bit_count:
            break
        column = _compute_column(index, bit) >> 8 * MAX_PARITY_BYTES - bit_count
        row = _reduce_row(column << bit_count | 1 << position, rows)
        if row >> bit_count:
            rows[row.bit_length()] = row
            syndrome = _reduce_row(syndrome, rows)
    for position, (_, index, bit) in enumerate(unknowns):
        if syndrome >> position & 1:
            values[index] = _decode_symbol(_encode_symbol(values[index]) ^ 1 << bit)
    return None if syndrome >> bit_count or max(values, default=0) > MAX_COUNT else values


def _reduce_row(row: int, rows: dict[int, int]) -> int:
    """`rows` is indexed by bit length."""
    while pivot := rows.get(row.bit_length()):
        row ^= pivot
    return row
