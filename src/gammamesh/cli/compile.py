"""`gammamesh compile`: prepares an installation, so that no process compiles at its start."""

from typing import Any

from gammamesh.model.errors import InputError
from gammamesh.model.kernel_cache import is_cached
from gammamesh.protocol.codec.packed import map_slots
from gammamesh.runtime.compilation import fill_kernel_cache


def run_command() -> None:
    """Compile the numerical kernels on all cores, and cache them for every later start.

    Run it after each installation or upgrade, as the processes' user and with their
    NUMBA_CACHE_DIR. Running processes of the previous release are not disturbed.
    """
    fill_kernel_cache()
    kernel: Any = map_slots
    if not all(is_cached(kernel, signature) for signature in kernel.signatures):
        raise InputError("the kernels were not cached: set NUMBA_CACHE_DIR to a writable directory")
    print("The kernels are compiled and cached.")
