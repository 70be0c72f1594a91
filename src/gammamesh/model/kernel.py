"""Numba compilation with a disk cache that notices changes in other files."""

import functools
from collections.abc import Callable
from typing import Any, TypeVar, cast

import llvmlite.binding
import numba
import numpy as np

from gammamesh.model.kernel_cache import enable_caching

Function = TypeVar("Function", bound=Callable[..., Any])

LLVM_OPTIONS = "--vectorize-memory-check-threshold=2000", "--hoist-runtime-checks=false"
"""They let loops over the columns of many rows vectorize (journal/engine-cpu.md).

Such a loop needs an overlap check for each pair of rows. Hoisted out of an outer loop, the checks
cover that loop's whole range and fail.
"""
LLVM_VERSIONS = range(20, 23)
"""The major versions known to have LLVM_OPTIONS. An unknown option can end the process."""

if llvmlite.binding.llvm_version_info[0] in LLVM_VERSIONS:
    for option in LLVM_OPTIONS:
        llvmlite.binding.set_option("", option)


def compile_cached(function: Function, **options: object) -> Function:
    """Compile `function` at its first call, with Numba's `options`.

    With NUMBA_DISABLE_JIT=1 it runs in Python, for debugging.
    """
    compile_function: Callable[..., object] = numba.njit
    dispatcher = compile_function(function, no_cfunc_wrapper=True, **options)
    if dispatcher is function:
        return interpret_kernel(function)
    enable_caching(dispatcher, {**options, "llvm": LLVM_OPTIONS})
    return cast(Function, dispatcher)


def interpret_kernel(function: Function) -> Function:
    return cast(Function, functools.wraps(function)(lambda *a, **k: _box(function(*a, **k))))


def _box(result: object) -> object:
    """Return Python scalars, as compiled code does. Unsigned words keep their wraparound."""
    if type(result) is tuple:
        return tuple(map(_box, result))
    is_scalar = isinstance(result, np.generic) and not isinstance(result, np.uint64)
    return cast(np.generic, result).item() if is_scalar else result


def compile_codec(function: Function) -> Function:
    """Compile a kernel that handles peers' data, so with bounds checks and exact arithmetic."""
    return compile_cached(function, boundscheck=True)
