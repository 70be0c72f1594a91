"""Fills Numba's disk cache on all cores. See journal/parallel-compilation.md.

Only a call shows with which types a kernel is needed. So this process runs the warm-up, sends each
missing kernel to a worker, and runs it in Python until that worker has cached it.
"""

import importlib
import inspect
import multiprocessing
import warnings
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from typing import Any
from unittest.mock import patch

from numba.core.dispatcher import Dispatcher, OmittedArg

from gammamesh.model.kernel import interpret_kernel
from gammamesh.model.kernel_cache import is_cached
from gammamesh.region.warmup import compile_engine_kernels, compile_kernels, compile_log_kernels
from gammamesh.runtime.resources import count_cores


def fill_kernel_cache(other_jobs: Sequence[Callable[[], None]] = ()) -> None:
    """Compile every kernel of a replica, and run `other_jobs` beside that."""
    with ProcessPoolExecutor(count_cores(), multiprocessing.get_context("fork")) as executor:
        futures = [executor.submit(job) for job in (compile_log_kernels, *other_jobs)]
        if count_cores() > 1:
            distribute_compilations(compile_engine_kernels, executor)
        for future in futures:
            future.result()
    compile_kernels()


def distribute_compilations(warm_up: Callable[[], None], executor: ProcessPoolExecutor) -> None:
    """Submit the compilations that `warm_up` causes. The workers must have been started.

    Python can differ from compiled code, as in a division by zero. So some may be missed.
    """
    futures: dict[tuple[Any, Any], Future[None]] = {}
    compile_here, running_kernels = Dispatcher.compile, []

    def interpret(kernel: Any, *folded: Any) -> Any:
        """Numba passes defaults as `OmittedArg`, and variadic arguments as one tuple."""
        arguments = [item.value if isinstance(item, OmittedArg) else item for item in folded]
        if kernel.py_func.__code__.co_flags & inspect.CO_VARARGS:
            arguments += arguments.pop()
        running_kernels.append(kernel)
        result = interpret_kernel(kernel.py_func)(*arguments)
        running_kernels.pop()
        return result

    def compile_or_interpret(kernel: Any, signature: Any) -> Any:
        if running_kernels:  # A callee is compiled with its caller.
            return partial(interpret, kernel)
        if (kernel, signature) not in futures and not is_cached(kernel, signature):
            names = kernel.py_func.__module__, kernel.py_func.__name__
            futures[kernel, signature] = executor.submit(_compile_kernel, *names, signature)
        if (future := futures.get((kernel, signature))) is None or future.done():
            # On a cache miss Numba compiles its own functions too, and remembers if that failed.
            with patch.object(Dispatcher, "compile", compile_here):
                return compile_here(kernel, signature)
        return partial(interpret, kernel)

    with (
        patch.object(Dispatcher, "compile", compile_or_interpret),
        warnings.catch_warnings(action="ignore"),
        suppress(Exception),
    ):
        warm_up()


def _compile_kernel(module_name: str, name: str, signature: Any) -> None:
    getattr(importlib.import_module(module_name), name).compile(signature)
