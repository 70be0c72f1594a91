"""Exact Poisson samples for rates that differ in every cell, faster than NumPy's rejection."""

import math

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray
from scipy.special import pdtr

from gammamesh.model.kernel import compile_cached
from gammamesh.simulator.composed.events import Counts, Floats

MAX_TABLE_RATE = 128
ROWS_PER_RATE = 8
GUIDE_SIZE = 256
TABLE_RATES = np.arange(MAX_TABLE_RATE * ROWS_PER_RATE) / ROWS_PER_RATE
CDF_TABLE = pdtr(np.arange(2 * MAX_TABLE_RATE), TABLE_RATES[:, None])
"""Each row ends in 1.0, which ends every search."""
GUIDE_TABLE = np.array(
    [cdf.searchsorted(np.arange(GUIDE_SIZE) / GUIDE_SIZE) for cdf in CDF_TABLE], np.uint8
)
"""GUIDE_TABLE[row, i] is the quantile i / GUIDE_SIZE, where a search of CDF_TABLE[row] starts."""


def draw_poisson(generator: Generator, rates: Floats) -> Counts:
    """Return Poisson(the next lower table rate) + Poisson(the rest), each by inverting its CDF."""
    uniforms = generator.random((rates.size, 2))
    counts = _invert_cdfs(uniforms, rates.ravel(), CDF_TABLE, GUIDE_TABLE).reshape(rates.shape)
    is_high = rates >= MAX_TABLE_RATE
    counts[is_high] = generator.poisson(rates[is_high])
    return counts


@compile_cached
def _invert_cdfs(
    uniforms: Floats, rates: Floats, cdf_table: Floats, guide_table: NDArray[np.uint8]
) -> Counts:
    counts = np.empty(len(rates), np.int32)
    for index in range(len(rates)):
        rate, uniform = rates[index], uniforms[index, 0]
        if rate >= MAX_TABLE_RATE:
            continue
        row = int(rate * ROWS_PER_RATE)
        count = np.int64(guide_table[row, int(uniform * GUIDE_SIZE)])
        while cdf_table[row, count] <= uniform:
            count += 1
        rest, uniform = rate - row / ROWS_PER_RATE, uniforms[index, 1]
        # exp(-rest) >= 1 - rest, so most cells add nothing and need no exponential.
        if uniform > 1 - rest:
            extra_count, probability = 0, math.exp(-rest)
            while uniform > probability > 0:
                uniform -= probability
                extra_count += 1
                probability *= rest / extra_count
            count += extra_count
        counts[index] = count
    return counts
