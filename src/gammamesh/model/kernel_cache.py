"""Numba's disk cache, such that no state of the disk prevents a start or runs old code."""

import contextlib
import pickle
import zlib
from collections.abc import Mapping
from types import FunctionType
from typing import Any

import numpy as np
from numba.core import caching, config, serialize

from gammamesh.model.kernel_digest import compute_kernel_digest


class _CheckedFiles(caching.IndexDataCacheFile):
    """A damaged file is a miss, and is replaced. Numba does not sync them, so power loss does that.

    Each entry repeats its key and stamp, because two processes may give two signatures, or two
    versions of the source, the same file.
    """

    def _load_index(self) -> Any:
        try:
            return dict(super()._load_index())
        except Exception:  # Unpickling damaged bytes can raise any exception.
            return {}

    def load(self, key: object) -> Any:
        with contextlib.suppress(Exception):
            checksum, payload = super().load(key)
            if zlib.crc32(payload) == checksum:
                stored_key, data = pickle.loads(payload)
                return data if stored_key == (key, self._source_stamp) else None
        return None

    def save(self, key: object, data: object) -> None:
        payload = serialize.dumps(((key, self._source_stamp), data))
        super().save(key, (zlib.crc32(payload), payload))


class _KernelCache(caching.FunctionCache):
    """Numba stamps only the kernel's own file, but it compiles in callees and constants too."""

    def __init__(self, function: FunctionType, options: Mapping[str, object]) -> None:
        super().__init__(function)
        self._function, self._options = function, sorted(options.items())

    def load_overload(self, signature: object, context: object) -> Any:
        """Numba calls this before each `save_overload`."""
        settings = [vars(config)[name] for name in ("BOUNDSCHECK", "OPT")]
        stamp = (
            compute_kernel_digest(self._function),
            repr([self._options, settings, np.__version__]),
        )
        # Without its line number, the name stays when other code in the file changes.
        name = self._impl.filename_base.replace(f"-{self._impl.locator.get_disambiguator()}.", ".")
        self._cache_file = _CheckedFiles(self.cache_path, name, stamp)
        return super().load_overload(signature, context)

    def save_overload(self, signature: object, data: object) -> None:
        with contextlib.suppress(OSError):
            super().save_overload(signature, data)


def enable_caching(dispatcher: Any, options: Mapping[str, object]) -> None:
    """Without its sources and a writable directory, `dispatcher` compiles in every process."""
    with contextlib.suppress(RuntimeError, OSError):
        dispatcher._cache = _KernelCache(dispatcher.py_func, options)
