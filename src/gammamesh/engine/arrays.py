"""Array types and the decorator of compiled kernels."""

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.kernel import Function, compile_cached

Floats = NDArray[np.float64]
Singles = NDArray[np.float32]
Indexes = NDArray[np.int64]
Unsigned = NDArray[np.unsignedinteger]
"""Indexes that kernels use without a check for negative values."""

Counts = NDArray[np.int32]
Flags = NDArray[np.bool_]
Point = tuple[float, float]


def compile_kernel(function: Function) -> Function:
    """Compile `function` without Numba's runtime, so it must not allocate arrays."""
    return compile_cached(function, _nrt=False, nogil=True, fastmath=True, error_model="numpy")
