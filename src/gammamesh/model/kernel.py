"""Numba compilation with a disk cache that notices changes in other files."""

from collections.abc import Callable
from typing import Any, TypeVar, cast

import numba

from gammamesh.model.kernel_cache import enable_caching

Function = TypeVar("Function", bound=Callable[..., Any])


def compile_cached(function: Function, **options: object) -> Function:
    """Compile `function` at its first call, with Numba's `options`.

    With NUMBA_DISABLE_JIT=1, return it unchanged.
    """
    compile_function: Callable[..., object] = numba.njit
    dispatcher = compile_function(function, no_cfunc_wrapper=True, **options)
    if dispatcher is not function:
        enable_caching(dispatcher, options)
    return cast(Function, dispatcher)


def compile_codec(function: Function) -> Function:
    """Compile a kernel that handles peers' data, so with bounds checks and exact arithmetic."""
    return compile_cached(function, boundscheck=True)
