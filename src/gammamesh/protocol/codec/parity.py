"""A Reed-Solomon erasure code for counts: any `k` missing ones follow from `k` bytes of parity.

So one transmission serves receivers that lack different counts. Byte `j` is the sum, modulo 251, of
each count's symbol times the `j`-th power of its one-based index.
"""

import numpy as np

from gammamesh.model.reading import NO_READING
from gammamesh.protocol.codec.packed import Integers

MODULUS = 251
MAX_READING_COUNT = MODULUS - 1
MAX_PARITY_BYTES = 32
LARGE_SYMBOL = MODULUS - 1
"""It stands for every count that has no symbol of its own, and that parity cannot recover."""
MAX_LARGE_SHARE = 0.1

_POWERS = np.array(
    [[pow(x, j, MODULUS) for x in range(1, MODULUS)] for j in range(MAX_PARITY_BYTES)], np.int64
)


def is_protectable(counts: Integers) -> bool:
    """Return whether parity would usually recover all that a receiver lacks of `counts`."""
    large_count = int(np.count_nonzero(counts - NO_READING >= LARGE_SYMBOL))
    return len(counts) <= MAX_READING_COUNT and large_count <= MAX_LARGE_SHARE * len(counts)


def compute_parity(counts: Integers, byte_count: int) -> bytes:
    """Requires at most `MAX_READING_COUNT` `counts`. `NO_READING` adds nothing to the sums."""
    symbols = np.minimum(counts - NO_READING, LARGE_SYMBOL)
    return bytes((_POWERS[:byte_count, : len(counts)] @ symbols % MODULUS).tolist())


def recover_counts(counts: list[int | None], parity: bytes) -> dict[int, int]:
    """Return, by index, those of the `counts` that are None and that `parity` determines."""
    points = [index + 1 for index, count in enumerate(counts) if count is None]
    if len(points) > min(len(parity), MAX_PARITY_BYTES) or len(counts) > MAX_READING_COUNT:
        return {}
    known = np.array([NO_READING if count is None else count for count in counts], np.int64)
    sums = [a - b for a, b in zip(parity, compute_parity(known, len(points)), strict=False)]
    locator = [1]  # The polynomial whose roots are `points`, highest power first.
    for x in points:
        locator = [(a - x * b) % MODULUS for a, b in zip([*locator, 0], [0, *locator], strict=True)]
    recovered = {}
    for x in points:
        # Divided by its own factor, the locator cancels every other missing symbol in the sums.
        coefficient = numerator = denominator = 0
        for term, total in zip(locator, reversed(sums), strict=False):
            coefficient = (coefficient * x + term) % MODULUS
            numerator, denominator = numerator + coefficient * total, denominator * x + coefficient
        symbol = numerator * pow(denominator, -1, MODULUS) % MODULUS
        if symbol != LARGE_SYMBOL:
            recovered[x - 1] = symbol + NO_READING
    return recovered
