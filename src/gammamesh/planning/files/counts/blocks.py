"""Reads the cells of a CSV or Parquet count table, in blocks of bounded size."""

import functools
import re
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.csv
from numpy.typing import NDArray

from gammamesh.model.errors import InputError
from gammamesh.planning.files.counts.cells import CellError
from gammamesh.planning.files.counts.layout import EXPECTED_HEADER, Layout, Vocabulary, is_unit_row
from gammamesh.planning.files.counts.metadata import Metadata, parse_metadata
from gammamesh.planning.files.table import (
    Header,
    MissingHeaderError,
    Row,
    Table,
    TextBlock,
    open_table,
    split_line,
)

BLOCK_LENGTH = 4 << 20
MAX_BLOCK_LENGTH = 16 << 20
BLOCK_LENGTH_PER_COLUMN = 1 << 11
"""Arrow has a fixed cost per column and block, so a wide table takes longer blocks."""
PARQUET_CELL_COUNT = 1 << 22
MAX_PARQUET_ROW_COUNT = 1 << 18


class Block(NamedTuple):
    """Consecutive rows of one file. `arrays` has the cells of `layout.columns`.

    `get_row` returns a row's line number and, for CSV, all its cells. `cell_counts` is None if
    each row is as wide as the header, and else has the number of cells in each row.
    """

    layout: Layout
    arrays: dict[int, pa.Array]
    decimal_separator: str
    get_row: Callable[[int], Row]
    cell_counts: NDArray[np.int64] | None = None

    def get_field(self, field: str) -> pa.Array | None:
        position = self.layout.positions.get(field)
        return None if position is None else self.arrays[position]

    def locate_row(self, row: int | None) -> str:
        """Return the file and line of `row`, or of the header for None."""
        header = self.layout.header
        return header.format_location(header.header_line if row is None else self.get_row(row)[0])


def read_blocks(path: Path, vocabulary: Vocabulary) -> Iterator[Block]:
    read = _read_parquet if path.suffix.lower() in (".parquet", ".pq") else _read_csv
    return read(path, vocabulary)


def _read_csv(path: Path, vocabulary: Vocabulary) -> Iterator[Block]:
    with ExitStack() as stack:
        try:
            table = stack.enter_context(open_table(path, vocabulary.is_header, EXPECTED_HEADER))
        except MissingHeaderError:
            # Layout then says what the line with a time column lacks.
            table = stack.enter_context(open_table(path, vocabulary.has_timestamp, EXPECTED_HEADER))
        try:
            metadata = parse_metadata(table.title_lines, vocabulary.names)
        except CellError as error:
            raise table.build_error(error.index + 1, str(error)) from None
        block_length = max(BLOCK_LENGTH, BLOCK_LENGTH_PER_COLUMN * len(table.header))
        layout = None
        for lines in table.read_blocks(min(block_length, MAX_BLOCK_LENGTH)):
            if layout is None:
                first_line = lines.text[: lines.text.find("\n") + 1]
                if not is_unit_row(unit_cells := split_line(first_line, table.delimiter)):
                    unit_cells = []
                layout = Layout(table, vocabulary, metadata, unit_cells)
                if unit_cells:
                    lines = lines._replace(text=lines.text[len(first_line) - 1 :])
            block = _split_block(table, layout, lines)
            table.check_blank_lines(lines, len(block.arrays[layout.columns[0]]) if block else 0)
            if block:
                yield block


def _split_block(table: Table, layout: Layout, lines: TextBlock) -> Block | None:
    """Split in Arrow or, if the rows differ in width, in Python."""
    if block := _split_in_arrow(table, layout, lines):
        return block
    closed = table.close_quotes(lines)
    if closed != lines and (block := _split_in_arrow(table, layout, closed)):
        return block
    rows, width = list(table.parse_rows(closed)), len(table.header)
    if not rows:
        return None
    padded = [cells + [""] * (width - len(cells)) for _, cells in rows]
    arrays = {column: pa.array([cells[column] for cells in padded]) for column in layout.columns}
    cell_counts = np.array(
        [len(cells) if any(cells[width:]) else min(len(cells), width) for _, cells in rows]
    )
    return Block(layout, arrays, table.get_decimal_separator(), rows.__getitem__, cell_counts)


def _split_in_arrow(table: Table, layout: Layout, lines: TextBlock) -> Block | None:
    """Return None unless each line that is not empty is one row of the header's width."""
    text, names = lines.text, list(map(str, layout.columns))
    if text.endswith(f"\n{table.delimiter * (len(table.header) - 1)}\n"):
        return None  # A spreadsheet's blank rows, which the caller must count as blank.
    if " " in text and '"' in text and ' "' in text:
        # Arrow sees no quoted cell after a space.
        text = re.sub(f'(?<=[{re.escape(table.delimiter)}\n]) +"', '"', text)

    @functools.cache
    def list_lines() -> list[tuple[int, str]]:
        return [item for item in enumerate(text.split("\n"), lines.line_offset + 1) if item[1]]

    def get_row(row: int) -> Row:
        line, row_text = list_lines()[row]
        return line, split_line(row_text, table.delimiter)

    data = text.encode()
    with suppress(pa.ArrowInvalid):
        parsed = pyarrow.csv.read_csv(
            pa.py_buffer(data),
            pyarrow.csv.ReadOptions(
                column_names=list(map(str, range(len(table.header)))),
                block_size=len(data) + 1,
                use_threads=False,
            ),
            pyarrow.csv.ParseOptions(delimiter=table.delimiter),
            pyarrow.csv.ConvertOptions(
                include_columns=names,
                column_types=dict.fromkeys(names, pa.string()),
                check_utf8=False,
            ),
        )
        # Arrow takes the lines after an unclosed quote for the rest of its cell.
        is_whole = parsed.num_rows == lines.line_count or '"' not in text
        if parsed.num_rows and (is_whole or parsed.num_rows == _count_filled_lines(text)):
            columns = parsed.combine_chunks().to_batches()[0].columns
            arrays = dict(zip(layout.columns, columns, strict=True))
            return Block(layout, arrays, table.get_decimal_separator(), get_row)
    return None


def _count_filled_lines(text: str) -> int:
    lines = text.split("\n")
    return len(lines) - lines.count("")


def _read_parquet(path: Path, vocabulary: Vocabulary) -> Iterator[Block]:
    from pyarrow.parquet import ParquetFile

    try:
        with path.open("rb") as file:
            source = ParquetFile(file, buffer_size=1 << 14, pre_buffer=False)
            cells = source.schema_arrow.names
            header = Header(path, [cell.strip() for cell in cells], 0)
            layout, row_offset = Layout(header, vocabulary, Metadata()), 1
            row_count = min(MAX_PARQUET_ROW_COUNT, PARQUET_CELL_COUNT // len(layout.columns) + 1)
            selected = [cells[column] for column in layout.columns]
            for rows in source.iter_batches(row_count, columns=selected, use_threads=False):
                arrays = dict(zip(layout.columns, rows.columns, strict=True))
                yield Block(layout, arrays, ".", functools.partial(_number_row, row_offset))
                row_offset += len(rows)
    except (OSError, pa.ArrowException) as error:
        cause = getattr(error, "strerror", None) or f"not a Parquet file of counts: {error}"
        raise InputError(f"{path}: {cause}") from None


def _number_row(row_offset: int, row: int) -> Row:
    return row_offset + row, []
