"""The checksum by which an audit verifies the readings that an alarm cites."""

import numpy as np
from numpy.typing import ArrayLike

MODULUS = 4_294_967_291
SHORT_MODULUS = 65_521
"""That of the decisions of earlier releases."""


def compute_evidence_checksum(
    slots: ArrayLike, times_s: ArrayLike, counts: ArrayLike, modulus: int = MODULUS
) -> int:
    """Return a weighted sum of `counts`. The arguments broadcast, and order is irrelevant.

    `modulus` is prime and no weight is 0, so a change of one count by less than `modulus` always
    changes the sum. Other changes go unnoticed about once in `modulus`. It is not cryptographic.
    """
    keys = (np.asarray(slots, np.int64) * 40_503 + np.asarray(times_s, np.int64)) % 2_147_483_647
    weights = keys * keys % 2_147_483_647 % (modulus - 1) + 1
    return int((weights * (np.asarray(counts, np.int64) + 1) % modulus).sum() % modulus)
