"""Reads the cells of a CSV or Parquet count table, in blocks of bounded size."""

import functools
import math
import re
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.csv
from numpy.typing import NDArray

from gammamesh.importers.counts.cell_grid import split_cells
from gammamesh.importers.counts.cells import CellError
from gammamesh.importers.counts.layout import EXPECTED_HEADER, Layout, Vocabulary, is_unit_row
from gammamesh.importers.counts.metadata import Metadata, parse_metadata
from gammamesh.importers.table import (
    Header,
    MissingHeaderError,
    Row,
    Table,
    TextBlock,
    count_cells,
    open_table,
    split_line,
)
from gammamesh.model.errors import InputError

BLOCK_LENGTH = 4 << 20
MAX_BLOCK_LENGTH = 16 << 20
BLOCK_LENGTH_PER_COLUMN = 1 << 11
"""Each block has a fixed cost per column, so a wide table takes longer blocks."""
MAX_GRID_ROW_COUNT = 2000
"""Up to so many rows, Arrow's cost per call and per column exceeds what its parser saves."""
MAX_RAGGED_ROW_COUNT, MAX_RAGGED_CELL_COUNT = 1 << 16, 1 << 22
"""Of a block that is split in Python, whose rows are padded to the header's width."""
PARQUET_CELL_COUNT = 1 << 22
MAX_PARQUET_ROW_COUNT = 1 << 18


class Block(NamedTuple):
    """Consecutive rows of one file. `arrays` has the cells of `layout.loaded_columns`.

    `get_row` returns a row's line number and, for CSV, all its cells. `cell_counts` is None if
    each row is as wide as the header, and else has the number of cells in each row.
    """

    layout: Layout
    arrays: Mapping[int, pa.Array]
    row_count: int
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
            metadata = parse_metadata(table.title_lines, vocabulary.labels)
        except CellError as error:
            raise table.build_error(error.index + 1, str(error)) from None
        block_length = max(BLOCK_LENGTH, BLOCK_LENGTH_PER_COLUMN * len(table.header))
        layout = None
        for lines in table.read_blocks(min(block_length, MAX_BLOCK_LENGTH)):
            if layout is None:
                first_line = lines.text[: lines.text.find("\n") + 1]
                if is_unit_row(unit_cells := split_line(first_line, table.delimiter)):
                    lines = lines._replace(text=lines.text[len(first_line) - 1 :])
                else:
                    unit_cells = []
                first_row = lines.text.lstrip("\n").partition("\n")[0]
                first_cells = split_line(first_row, table.delimiter)
                layout = Layout(table, vocabulary, metadata, first_cells, unit_cells)
            yield from _split_block(table, layout, lines)


def _split_block(table: Table, layout: Layout, lines: TextBlock) -> Iterator[Block]:
    """Split in Arrow or, if the rows differ in width, in Python."""
    block = _split_uniform_rows(table, layout, lines)
    if not block and (closed := table.close_quotes(lines)) != lines:
        block, lines = _split_uniform_rows(table, layout, closed), closed
    max_line_count = min(MAX_RAGGED_ROW_COUNT, MAX_RAGGED_CELL_COUNT // len(table.header) + 1)
    for part in [lines] if block else _divide_lines(lines, max_line_count):
        rows = block or _split_ragged_rows(table, layout, part)
        table.check_blank_lines(part, rows.row_count if rows else 0)
        if rows:
            yield rows


def _divide_lines(lines: TextBlock, max_line_count: int) -> Iterator[TextBlock]:
    """Yield parts of about equal length, since `count_cells` compares the rows of each."""
    texts = lines.text.removesuffix("\n").split("\n")
    part_size = math.ceil(len(texts) / math.ceil(len(texts) / max_line_count))
    for first in range(0, len(texts), part_size):
        part = texts[first : first + part_size]
        yield TextBlock("\n".join(part) + "\n", lines.line_offset + first, len(part))


def _split_ragged_rows(table: Table, layout: Layout, lines: TextBlock) -> Block | None:
    rows, width = list(table.parse_rows(lines)), len(table.header)
    if not rows:
        return None
    padded = [cells + [""] * (width - len(cells)) for _, cells in rows]
    arrays = {
        column: pa.array([cells[column] for cells in padded]) for column in layout.loaded_columns
    }
    read_columns = set(layout.columns)
    columns = [item.position for item in layout.values if item.position + 1 not in read_columns]
    can_be_grouped = functools.partial(_has_steady_column, columns)
    cell_counts = np.array(count_cells(table, rows, columns, can_be_grouped, has_counts=True))
    return Block(
        layout, arrays, len(rows), table.get_decimal_separator(), rows.__getitem__, cell_counts
    )


def _has_steady_column(columns: list[int], rows: list[list[str]]) -> bool:
    """Return whether one of `columns` repeats one value in over a third of `rows`.

    Thousands do. Poisson counts do only at rates that also give zeros, which start no group.
    """
    tallies = (Counter(cells[column] for cells in rows) for column in columns)
    return any(max(tally.values(), default=0) > max(len(rows) / 3, 2) for tally in tallies)


def _split_uniform_rows(table: Table, layout: Layout, lines: TextBlock) -> Block | None:
    """Return None unless each line that is not empty is one row of the header's width."""
    text, width, has_quotes = lines.text, len(table.header), '"' in lines.text
    if text.endswith(f"\n{table.delimiter * (width - 1)}\n"):
        return None  # A spreadsheet's blank rows, which the caller must count as blank.
    if has_quotes and " " in text and ' "' in text:
        # Arrow sees no quoted cell after a space.
        text = re.sub(f'(?<![^{re.escape(table.delimiter)}\n]) +"', '"', text)

    @functools.cache
    def list_lines() -> list[tuple[int, str]]:
        return [item for item in enumerate(text.split("\n"), lines.line_offset + 1) if item[1]]

    def get_row(row: int) -> Row:
        line, row_text = list_lines()[row]
        return line, split_line(row_text, table.delimiter)

    separator, is_short = table.get_decimal_separator(), lines.line_count <= MAX_GRID_ROW_COUNT
    if (
        is_short
        and not has_quotes
        and (grid := split_cells(text, table.delimiter, width, lines.line_count))
    ):
        return Block(layout, grid, lines.line_count, separator, get_row)
    if not (arrays := _split_in_arrow(table, layout.loaded_columns, text)):
        return None
    row_count = len(arrays[layout.loaded_columns[0]])
    # Arrow takes the lines after an unclosed quote for the rest of its cell.
    if has_quotes and row_count != lines.line_count and row_count != _count_filled_lines(text):
        return None
    return Block(layout, arrays, row_count, separator, get_row)


def _split_in_arrow(table: Table, columns: list[int], text: str) -> dict[int, pa.Array]:
    """Return the text of `columns`, or nothing if there is no row or one of another width."""
    data, names = text.encode(), list(map(str, columns))
    try:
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
    except pa.ArrowInvalid:
        return {}
    batches = parsed.combine_chunks().to_batches() if parsed.num_rows else []
    return dict(zip(columns, batches[0].columns, strict=True)) if batches else {}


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
            first_rows = next(source.iter_batches(1, use_threads=False), None)
            columns = first_rows.columns if first_rows else []
            first_cells = [str(column[0]) for column in columns]
            layout, row_offset = Layout(header, vocabulary, Metadata(), first_cells), 1
            row_count = min(
                MAX_PARQUET_ROW_COUNT, PARQUET_CELL_COUNT // len(layout.loaded_columns) + 1
            )
            selected = [cells[column] for column in layout.loaded_columns]
            for rows in source.iter_batches(row_count, columns=selected, use_threads=False):
                arrays = dict(zip(layout.loaded_columns, rows.columns, strict=True))
                yield Block(
                    layout, arrays, len(rows), ".", functools.partial(_number_row, row_offset)
                )
                row_offset += len(rows)
    except (OSError, pa.ArrowException) as error:
        cause = getattr(error, "strerror", None) or f"not a Parquet file of counts: {error}"
        raise InputError(f"{path}: {cause}") from None


def _number_row(row_offset: int, row: int) -> Row:
    return row_offset + row, []
