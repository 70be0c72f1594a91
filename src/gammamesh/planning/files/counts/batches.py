"""Reads a CSV or Parquet count table in batches of bounded size."""

from collections.abc import Iterator
from contextlib import suppress
from itertools import islice
from pathlib import Path

import pyarrow as pa
import pyarrow.csv

from gammamesh.model.errors import InputError
from gammamesh.planning.files.counts.cells import CellError
from gammamesh.planning.files.counts.schema import EXPECTED_HEADER, Batch, DetectorIds, Schema
from gammamesh.planning.files.table import ColumnNames, Header, Table, open_table

BLOCK_LENGTH = 4 << 20
MAX_BLOCK_LENGTH = 16 << 20
BLOCK_LENGTH_PER_COLUMN = 1 << 11
"""Arrow has a fixed cost per column and block, so a wide table takes longer blocks."""
PARQUET_CELL_COUNT = 1 << 22
MAX_PARQUET_ROW_COUNT = 1 << 18


def read_batches(path: Path, names: ColumnNames, ids: DetectorIds) -> Iterator[Batch]:
    read = _read_parquet if path.suffix.lower() in (".parquet", ".pq") else _read_csv
    return read(path, names, ids)


def _read_csv(path: Path, names: ColumnNames, ids: DetectorIds) -> Iterator[Batch]:
    def is_header(cells: set[str]) -> bool:
        return not cells.isdisjoint(names["timestamp"])

    with open_table(path, is_header, EXPECTED_HEADER) as table:
        schema = Schema(table, names, ids)
        block_length = max(BLOCK_LENGTH, BLOCK_LENGTH_PER_COLUMN * len(table.header))
        for line_offset, text in table.read_blocks(min(block_length, MAX_BLOCK_LENGTH)):
            batch = _parse_block(table, schema, text, line_offset)
            table.check_blank_lines(text, line_offset, len(batch.times_s) if batch else 0)
            if batch:
                yield batch


def _parse_block(table: Table, schema: Schema, text: str, line_offset: int) -> Batch | None:
    """Parse in Arrow, or row by row if the block has short, blank or invalid rows."""

    def get_line(row: int) -> int:
        return next(islice(table.parse_rows(text, line_offset), row, None))[0]

    separator = table.get_decimal_separator()
    with suppress(pa.ArrowInvalid, CellError):
        if arrays := _split_columns(table, schema.columns, text):
            return schema.build_batch(arrays, separator, get_line)
        return None
    rows = [cells for _, cells in table.parse_rows(text, line_offset)]
    arrays = {column: pa.array([cells[column] for cells in rows]) for column in schema.columns}
    try:
        return schema.build_batch(arrays, separator, get_line) if rows else None
    except CellError as error:
        raise table.build_error(get_line(error.index), str(error)) from None


def _split_columns(table: Table, columns: list[int], text: str) -> dict[int, pa.Array]:
    """Return the text of `columns`, or nothing if there is no row."""
    data, names = text.encode(), list(map(str, columns))
    parsed = pyarrow.csv.read_csv(
        pa.py_buffer(data),
        pyarrow.csv.ReadOptions(
            column_names=list(map(str, range(len(table.header)))),
            block_size=len(data) + 1,
            use_threads=False,
        ),
        pyarrow.csv.ParseOptions(delimiter=table.delimiter),
        pyarrow.csv.ConvertOptions(
            include_columns=names, column_types=dict.fromkeys(names, pa.string()), check_utf8=False
        ),
    )
    batches = parsed.combine_chunks().to_batches() if parsed.num_rows else []
    return dict(zip(columns, batches[0].columns, strict=True)) if batches else {}


def _read_parquet(path: Path, names: ColumnNames, ids: DetectorIds) -> Iterator[Batch]:
    from pyarrow.parquet import ParquetFile

    try:
        with path.open("rb") as file:
            source = ParquetFile(file, buffer_size=1 << 14, pre_buffer=False)
            cells = source.schema_arrow.names
            header = Header(path, [cell.strip() for cell in cells], 0)
            schema, row_offset = Schema(header, names, ids), 1
            row_count = min(MAX_PARQUET_ROW_COUNT, PARQUET_CELL_COUNT // len(schema.columns) + 1)
            selected = [cells[column] for column in schema.columns]
            for rows in source.iter_batches(row_count, columns=selected, use_threads=False):
                arrays = dict(zip(schema.columns, rows.columns, strict=True))
                try:
                    yield schema.build_batch(arrays, ".", row_offset.__add__)
                except CellError as error:
                    raise header.build_error(row_offset + error.index, str(error)) from None
                row_offset += len(rows)
    except (OSError, pa.ArrowException) as error:
        cause = getattr(error, "strerror", None) or f"not a Parquet file of counts: {error}"
        raise InputError(f"{path}: {cause}") from None
