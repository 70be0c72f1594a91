"""A digest of everything that Numba compiles into a kernel: its code, callees and constants."""

import functools
import hashlib
from types import CodeType, FunctionType, ModuleType
from typing import Any, cast

import numpy as np
from numba.extending import is_jitted


def compute_kernel_digest(function: FunctionType) -> bytes:
    """Cover `function` and the kernels that it calls, directly or not. Line numbers do not count.

    Call it when the kernel is first used, because its module may define globals after it.
    """
    digests, pending = dict[FunctionType, bytes](), [function]
    while pending:
        if (callee := pending.pop()) not in digests:
            digests[callee], callees = _read_function(callee)
            pending += callees
    return hashlib.sha256(b"".join(digests.values())).digest()


@functools.cache
def _read_function(function: FunctionType) -> tuple[bytes, list[FunctionType]]:
    """Return the digest of the code and globals of `function`, and the kernels among those."""
    callees: list[FunctionType] = []

    def describe_members(members: Any, names: set[str]) -> object:
        used = sorted(names & members.keys())
        return [(name, describe_value(members[name], names - {name})) for name in used]

    def describe_value(value: Any, names: set[str]) -> object:
        """Return `value` in a form whose `repr` is complete, and the same in every process."""
        if is_jitted(value):
            callees.append(callee := cast(FunctionType, value.py_func))
            return callee.__module__, callee.__qualname__, sorted(value.targetoptions.items())
        match value:
            case CodeType():
                parts = value.co_code, value.co_names, value.co_varnames, value.co_exceptiontable
                members = describe_members(function.__globals__, set(value.co_names))
                return parts, value.co_argcount, describe_value(value.co_consts, names), members
            case ModuleType() | type():
                members = describe_members(vars(value), names)
                return value.__name__, getattr(value, "_fields", ()), members
            case np.ndarray():
                return value.dtype, value.shape, hashlib.sha256(value.tobytes()).digest()
            case tuple():
                items = [describe_value(item, names) for item in value]
                return getattr(value, "_fields", ()), items
        return getattr(value, "__qualname__", value)

    description = describe_value((function.__code__, function.__defaults__), set())
    return hashlib.sha256(repr(description).encode()).digest(), callees
