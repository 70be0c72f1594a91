"""Arrays in a temporary file, which has no name and so never outlives the process."""

import os
import tempfile
import weakref
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.errors import InputError


class Extent(NamedTuple):
    """The position of a stored array."""

    offset_bytes: int
    dtype: np.dtype[Any]


class ScratchFile:
    """Reads are positional, so threads and forked processes can share it."""

    def __init__(self) -> None:
        self._file = tempfile.TemporaryFile()  # noqa: SIM115
        weakref.finalize(self, self._file.close)

    def append_array(self, array: NDArray[Any]) -> Extent:
        extent = Extent(self._file.tell(), array.dtype)
        try:
            self._file.write(np.ascontiguousarray(array).data)
            self._file.flush()
        except OSError as error:
            raise InputError(
                f"{tempfile.gettempdir()}: {error.strerror} while importing counts; "
                "set TMPDIR to a larger disk"
            ) from None
        return extent

    def read_array(self, extent: Extent, start: int, stop: int) -> NDArray[Any]:
        """Return the items [`start`, `stop`) of the flattened array."""
        size = extent.dtype.itemsize
        offset_bytes = extent.offset_bytes + start * size
        data = os.pread(self._file.fileno(), (stop - start) * size, offset_bytes)
        return np.frombuffer(data, extent.dtype)
