"""Numba compilation with a disk cache that notices changes in other files."""

import zlib
from collections.abc import Callable
from types import CodeType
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
    dependencies = _list_dependencies(function.__code__, function.__globals__)
    function.__qualname__ += f"_{zlib.crc32(repr(dependencies).encode()):08x}"
    compile_function: Callable[..., object] = numba.njit
    dispatcher = compile_function(function, no_cfunc_wrapper=True, **options)
    enable_caching(dispatcher)
    return cast(Function, dispatcher)


def _list_dependencies(code: CodeType, namespace: dict[str, Any]) -> list[object]:
    """Return values whose repr is the same in every process. A code object's has its address."""
    constants = tuple(
        _list_dependencies(value, namespace) if isinstance(value, CodeType) else value
        for value in code.co_consts
    )
    dependencies: list[object] = [code.co_code, constants]
    for name in code.co_names:
        value: Any = namespace.get(name)
        if isinstance(value, int | float | np.number | tuple):
            dependencies.append(value)
        elif isinstance(value, np.ndarray):
            dependencies.append(value.tolist())
        elif hasattr(value, "py_func"):
            dependencies.append(value.py_func.__qualname__)
    return dependencies


def compile_codec(function: Function) -> Function:
    """Compile a kernel that handles peers' data, so with bounds checks and exact arithmetic."""
    return compile_cached(function, boundscheck=True)
