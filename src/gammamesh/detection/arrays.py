"""Array types and the decorator of compiled kernels."""

import zlib
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Singles = NDArray[np.float32]
Indexes = NDArray[np.int64]
Counts = NDArray[np.int32]
Flags = NDArray[np.bool_]
Point = tuple[float, float]

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_kernel(function: Function) -> Function:
    """Compile `function` at its first call, with a disk cache. It must not allocate arrays.

    Numba checks only the function's own file for changes, so the cache name includes a digest of
    the constants and kernels that it uses. Those must be defined before it.
    """
    code = function.__code__
    dependencies: list[object] = [code.co_code, code.co_consts]
    for name in code.co_names:
        value = function.__globals__.get(name)
        if isinstance(value, int | float | np.number):
            dependencies.append(value)
        elif hasattr(value, "py_func"):
            dependencies.append(getattr(value, "py_func").__qualname__)  # noqa: B009
    function.__qualname__ += f"_{zlib.crc32(repr(dependencies).encode()):08x}"
    options = {"cache": True, "nogil": True, "fastmath": True, "error_model": "numpy"}
    return cast(Function, numba.njit(function, _nrt=False, no_cfunc_wrapper=True, **options))
