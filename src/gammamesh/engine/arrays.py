"""Array types, the decorator of compiled kernels, and a median for small arrays."""

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.kernel import Function, compile_cached

Floats = NDArray[np.float64]
Singles = NDArray[np.float32]
Indexes = NDArray[np.int64]
Slots = NDArray[np.uint16]
"""Slot numbers in large tables, which must fit the processor's cache."""

Counts = NDArray[np.int32]
Flags = NDArray[np.bool_]
Point = tuple[float, float]
Span = tuple[int, int]
"""The seconds from the first value up to, but not including, the second."""

NEVER_S = 2**62


def compile_kernel(function: Function) -> Function:
    """Compile `function`. Its arguments must be finite."""
    return compile_cached(function, nogil=True, fastmath=True, error_model="numpy")


def compute_medians(values: Floats) -> Floats:
    """Return `np.median` of the last axis of `values`, which hold no NaN, without its overhead."""
    count, ordered = values.shape[-1], np.sort(values)
    if count == 0:
        return np.full(values.shape[:-1], np.nan)
    return (ordered[..., (count - 1) // 2] + ordered[..., count // 2]) / 2
