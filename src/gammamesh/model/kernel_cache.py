"""Numba's disk cache, such that no state of the disk prevents a start."""

import contextlib
import pickle
import zlib
from collections.abc import Callable
from typing import Any

from numba.core import caching, serialize


class _CheckedFiles(caching.IndexDataCacheFile):
    """A damaged file is a miss, and is replaced. Numba does not sync them, so power loss does that.

    Each entry repeats its key, because two processes may give two signatures the same file.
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
                return data if stored_key == key else None
        return None

    def save(self, key: object, data: object) -> None:
        payload = serialize.dumps((key, data))
        super().save(key, (zlib.crc32(payload), payload))


class _KernelCache(caching.FunctionCache):
    def __init__(self, function: Callable[..., Any]) -> None:
        super().__init__(function)
        source_stamp = self._impl.locator.get_source_stamp()
        self._cache_file = _CheckedFiles(self.cache_path, self._impl.filename_base, source_stamp)

    def save_overload(self, signature: object, data: object) -> None:
        with contextlib.suppress(OSError):
            super().save_overload(signature, data)


def enable_caching(dispatcher: Any) -> None:
    """Without a writable cache directory, `dispatcher` compiles in every process."""
    with contextlib.suppress(RuntimeError):
        dispatcher._cache = _KernelCache(dispatcher.py_func)
