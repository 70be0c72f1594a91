"""Numba's disk cache, such that no state of the disk prevents a start or runs old code."""

import contextlib
import functools
import hashlib
import itertools
import pickle
import zlib
from collections.abc import Callable, Mapping
from typing import Any

from llvmlite.binding import parse_assembly, parse_bitcode
from numba.core import bytecode, caching, config, serialize
from numba.core.runtime.nrt import rtsys

from gammamesh.model.source_digest import compute_source_digest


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


class _CompactResults(caching.CompileResultCacheImpl):
    """Loads machine code only. Numba would also parse each kernel's LLVM module, and keep it.

    Only the compilation of a caller needs that module. See journal/node-memory.md.
    """

    def reduce(self, result: Any) -> Any:
        (name, kind, (code, bitcode)), *fields = super().reduce(result._replace(type_annotation=""))
        module = result.library._get_module_for_linking()
        values = [*module.functions, *module.global_variables]
        symbols = {value.name for value in values if not value.is_declaration}
        library = name, kind, (code, parse_assembly("").as_bitcode())
        return (library, *fields), symbols, zlib.compress(bitcode)

    def rebuild(self, context: Any, payload: Any) -> Any:
        fields, symbols, bitcode = payload
        context.codegen()._engine._defined_symbols |= symbols
        result = super().rebuild(context, fields)
        result.library._get_module_for_linking = functools.cache(
            lambda: parse_bitcode(zlib.decompress(bitcode))
        )
        return result


class _KernelCache(caching.FunctionCache):
    """Numba stamps only the kernel's own file, but it compiles in callees and constants too."""

    _impl_class = _CompactResults

    def __init__(self, function: Callable[..., Any], options: Mapping[str, object]) -> None:
        super().__init__(function)
        settings = sorted(options.items()), [vars(config)[name] for name in ("BOUNDSCHECK", "OPT")]
        # This module defines the files' format, and the kernel's module need not import it.
        stamp = *map(compute_source_digest, (function.__module__, __name__)), repr(settings)
        self._cache_file = _CheckedFiles(self.cache_path, self._impl.filename_base, stamp)
        self._identity = function.__module__, function.__qualname__, stamp

    def load_overload(self, signature: object, context: object) -> Any:
        """Before a compilation, move Numba's serial numbers to a range of its own.

        They start at 1 in each process, so cached kernels of two processes could have one symbol
        for different code, such as `sort` and `argsort`. The linker keeps only the first.
        """
        rtsys.initialize(context)  # Numba would also import all that only a compilation needs.
        if (overload := self._load_overload(signature, context)) is None:
            key = next(bytecode.FunctionIdentity._unique_ids), self._identity, signature
            first_id = int.from_bytes(hashlib.sha256(repr(key).encode()).digest()[:7])
            bytecode.FunctionIdentity._unique_ids = itertools.count(first_id)
        return overload

    def save_overload(self, signature: object, data: object) -> None:
        with contextlib.suppress(OSError):
            super().save_overload(signature, data)


def enable_caching(dispatcher: Any, options: Mapping[str, object]) -> None:
    """Without its sources and a writable directory, `dispatcher` compiles in every process."""
    with contextlib.suppress(RuntimeError, OSError):
        dispatcher._cache = _KernelCache(dispatcher.py_func, options)


def is_cached(dispatcher: Any, signature: object) -> bool:
    return dispatcher._cache.load_overload(signature, dispatcher.targetctx) is not None
