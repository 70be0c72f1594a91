"""Numba compilation with a disk cache that notices changes in other files."""

import zlib
from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba
import numpy as np

from gammamesh.model.kernel_cache import enable_caching

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_cached(function: Function, **options: object) -> Function:
    """Compile `function` at its first call, with Numba's `options`.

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
    compile_function: Callable[..., object] = numba.njit
    dispatcher = compile_function(function, no_cfunc_wrapper=True, **options)
    enable_caching(dispatcher)
    return cast(Function, dispatcher)


def compile_codec(function: Function) -> Function:
    """Compile a kernel that handles peers' data, so with bounds checks and exact arithmetic."""
    return compile_cached(function, boundscheck=True)
