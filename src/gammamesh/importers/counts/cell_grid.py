"""The cells of CSV text without quotes as one Arrow array, which has no cost per column."""

from collections.abc import Iterator, Mapping

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray


class CellGrid(Mapping[int, pa.Array]):
    """Maps each column's position to its cells. `shape` is (rows, columns)."""

    def __init__(self, offsets: NDArray[np.int32], data: bytes, width: int) -> None:
        self.shape = (len(offsets) // width, width)
        self._buffers = pa.py_buffer(offsets), pa.py_buffer(data)
        self._cells = pa.StringArray.from_buffers(len(offsets) - 1, *self._buffers)

    def __getitem__(self, position: int) -> pa.Array:
        if not 0 <= position < len(self):
            raise KeyError(position)
        return self._cells.take(np.arange(position, len(self._cells), len(self)))

    def __iter__(self) -> Iterator[int]:
        return iter(range(len(self)))

    def __len__(self) -> int:
        return self.shape[1]

    def select_cells(self, is_selected: NDArray[np.bool_]) -> pa.Array:
        """Return all cells row by row, with nulls where `is_selected` [rows, columns] is not."""
        validity = pa.py_buffer(np.packbits(is_selected, bitorder="little"))
        return pa.StringArray.from_buffers(len(self._cells), *self._buffers, validity)


def split_cells(text: str, delimiter: str, width: int, line_count: int) -> CellGrid | None:
    """Return None unless each of the `line_count` lines of `text` has `width` cells."""
    data = text.encode() + b"\n" * (not text.endswith("\n"))
    codes = np.frombuffer(data, np.uint8)
    ends = np.flatnonzero((codes == ord(delimiter)) | (codes == ord("\n")))
    if len(ends) != line_count * width or (codes[ends[width - 1 :: width]] != ord("\n")).any():
        return None
    offsets = np.arange(1, -len(ends), -1, dtype=np.int32)
    offsets[0] = 0
    offsets[1:] += ends
    return CellGrid(offsets, data.translate(None, f"{delimiter}\n".encode()), width)
