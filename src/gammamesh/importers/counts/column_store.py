"""A matrix on disk that is written by column and read by ranges of rows."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gammamesh.importers.counts.cells import Values, narrow_type
from gammamesh.importers.counts.count_log import Counts
from gammamesh.importers.counts.scratch_file import Extent, ScratchFile
from gammamesh.importers.counts.timing import Starts
from gammamesh.model.reading import NO_READING

TILE_COLUMN_COUNT = 64
"""Columns are transposed in groups, which stay in the cache."""


class Column(NamedTuple):
    first_row: int
    end_row: int
    extent: Extent


class ColumnStore:
    """A cell that was not written holds NO_READING."""

    def __init__(self) -> None:
        self._file = ScratchFile()
        self._columns: dict[int, Column] = {}

    def write_column(self, key: int, rows: Starts, values: Values) -> None:
        """Store `values` at `rows`. Of two values for one row, the later one stays."""
        first_row, end_row, values = int(rows.min()), int(rows.max()) + 1, narrow_type(values)
        cells = np.full(end_row - first_row, NO_READING, values.dtype)
        cells[rows - first_row] = values
        self._columns[key] = Column(first_row, end_row, self._file.append_array(cells))

    def fill_rows(self, cells: Counts, first_row: int, keys: Sequence[int]) -> None:
        """Copy the rows from `first_row` on of the columns `keys` to `cells` [rows, keys]."""
        for index in range(0, len(keys), TILE_COLUMN_COUNT):
            group = keys[index : index + TILE_COLUMN_COUNT]
            tile = np.full((len(group), len(cells)), NO_READING, np.int32)
            for target, column in zip(tile, map(self._columns.get, group), strict=True):
                if column is None:
                    continue
                start = max(first_row, column.first_row)
                stop = min(first_row + len(target), column.end_row)
                if start < stop:
                    target[start - first_row : stop - first_row] = self._file.read_array(
                        column.extent, start - column.first_row, stop - column.first_row
                    )
            cells[:, index : index + len(group)] = tile.T
