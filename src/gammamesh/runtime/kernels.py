"""Loads a node's compiled kernels, and releases the memory that only loading needs.

See journal/node-memory.md.
"""

import ctypes
import functools
import mmap
from pathlib import Path

from numba.core import event

from gammamesh.region.warmup import compile_kernels
from gammamesh.runtime.logs import log_event


class _FirstCompilationListener(event.Listener):
    def __init__(self) -> None:
        self._has_logged = False

    def on_start(self, _: event.Event) -> None:
        if not self._has_logged:
            log_event(
                "compiling_kernels", message="Only the first start compiles them. Please wait."
            )
        self._has_logged = True

    def on_end(self, _: event.Event) -> None:
        pass


@functools.cache
def load_kernels() -> None:
    """Load every kernel that a replica calls, and compile those missing from the disk cache."""
    with event.install_listener("numba:compile", _FirstCompilationListener()):
        compile_kernels()


def release_library_pages() -> None:
    """Unmap the libraries' unmodified pages. Linux maps those again that are used later."""
    libc = ctypes.CDLL(None)
    mapping: list[str] = []
    for fields in map(str.split, Path("/proc/self/smaps").read_text().splitlines()):
        if not fields[0].endswith(":"):
            mapping = fields
        elif fields[:2] == ["Anonymous:", "0"] and ".so" in mapping[-1] and "w" not in mapping[1]:
            start, end = (int(address, 16) for address in mapping[0].split("-"))
            libc.madvise(ctypes.c_void_p(start), ctypes.c_size_t(end - start), mmap.MADV_DONTNEED)
