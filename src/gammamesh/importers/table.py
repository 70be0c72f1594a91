"""CSV files as spreadsheets save them: any common delimiter, title lines, blank rows, gzip."""

import csv
import gzip
import math
import re
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cache, cached_property
from pathlib import Path
from statistics import median_low
from typing import Literal, NamedTuple, TextIO

import numpy as np

from gammamesh.importers.formulas import unescape_formula
from gammamesh.importers.quotes import MAX_CELL_LINE_COUNT, close_quotes
from gammamesh.model.errors import InputError

DELIMITERS = ",;\t|"
MAX_TITLE_LINE_COUNT = 100
MAX_TITLE_LENGTH = 1000
MAX_LINE_LENGTH = 16 << 20
MAX_BLANK_LINE_COUNT = 1 << 21
"""In excess of the data rows. A spreadsheet can save up to 2**20 empty rows."""
NAME_PUNCTUATION_PATTERN = re.compile(r"[\W_]+")
MISSING_MARKERS = ("", "-", "na", "n/a", "#n/a", "nan", "null", "none", "\\n")
ADJACENT_NUMBERS_PATTERN = re.compile(r"(^|,)[-+.\d]+,[-+.\d]")
NUMBER_START_PATTERN = re.compile(r"[-+.]?\d")
STATUS_CODE_PATTERN = re.compile(r"[1-9]\d?")
MAX_SAMPLE_ROW_COUNT = 100
GROUPED_NUMBER_PATTERN = re.compile(r"-?[1-9]\d{0,2},\d{3}(\.\d+)?")
THREE_NUMBERS_PATTERN = re.compile(r"(,[-+.\d]+){3},")
"""Two coordinates and a further number. A row with fewer has no cell to spare for a group."""

CellKind = Literal["empty", "marker", "number", "text"]
Row = tuple[int, list[str]]
"""(line number, cells without surrounding whitespace)."""
ColumnNames = Mapping[str, tuple[str, ...]]
"""Each field's column names, in order of preference."""


class MissingHeaderError(InputError):
    """None of a file's first lines is the expected header."""


def normalize_name(name: str) -> str:
    """Return the letters and digits of a column name: "Height (m)" and "height_m" are "heightm"."""
    return NAME_PUNCTUATION_PATTERN.sub("", name.casefold().replace("%", "percent"))


def apply_mapping(names: ColumnNames, mapping: Mapping[str, str]) -> ColumnNames:
    """Replace the names of each field in `mapping`, and keep other fields off its column.

    A field that is mapped to "" has no column.
    """
    taken = {normalize_name(mapping[field]) for field in names if field in mapping}
    return {
        field: tuple(filter(None, [mapping[field]]))
        if field in mapping
        else tuple(name for name in aliases if normalize_name(name) not in taken)
        for field, aliases in names.items()
    }


def clean_id(cell: str) -> str:
    """Undo what spreadsheets and web pages add to an id."""
    return unescape_formula(cell).replace("\N{NO-BREAK SPACE}", " ")


@dataclass
class Header:
    """The column names of a table file. `header_line` is 0 in a format without lines."""

    path: Path
    header: list[str]
    header_line: int

    @cached_property
    def normalized_names(self) -> list[str]:
        return [normalize_name(cell) for cell in self.header]

    def format_location(self, line: int) -> str:
        unit = "line" if self.header_line else "row"
        return f"{self.path}, {unit} {line}" if line else str(self.path)

    def build_error(self, line: int, cause: str) -> InputError:
        return InputError(f"{self.format_location(line)}: {cause}")

    def find_column(self, *names: str) -> int | None:
        """Return the index of the column with the first of `names` that the header has."""
        for name in names:
            if (count := self.normalized_names.count(normalize_name(name))) > 1:
                raise self.build_error(self.header_line, f"column {name} appears twice")
            if count:
                return self.normalized_names.index(normalize_name(name))
        return None

    def has_column(self, *names: str) -> bool:
        return not {normalize_name(name) for name in names}.isdisjoint(self.normalized_names)

    def build_mapping_error(self, field: str, name: str) -> InputError:
        cause = f"no column {name!r}, which --column names for {field}"
        return self.build_error(self.header_line, cause)

    def find_columns(self, names: ColumnNames) -> dict[str, int]:
        """Return the column index of each field that the header has."""
        columns = {field: self.find_column(*aliases) for field, aliases in names.items()}
        return {field: column for field, column in columns.items() if column is not None}


class TextBlock(NamedTuple):
    """Whole rows: the `line_count` lines that follow line number `line_offset`."""

    text: str
    line_offset: int
    line_count: int


@dataclass
class Table(Header):
    """An open CSV file, positioned after its header. `title_lines` are those before the header.

    `header_cell_count` includes the empty cells at the header's end.
    """

    delimiter: str
    title_lines: list[str]
    header_cell_count: int
    file: TextIO
    max_length: float
    _blank_excess: int = 0

    def get_decimal_separator(self) -> str:
        """Return the separator that usually goes with the delimiter."""
        return "," if self.delimiter == ";" else "."

    def read_blocks(self, block_length: int) -> Iterator[TextBlock]:
        """Yield blocks of about `block_length` characters."""
        line, length = self.header_line, 0
        while text := self.file.read(block_length):
            codes = np.frombuffer(text.encode(), np.uint8)
            parts, quote_count = [text], np.count_nonzero(codes == ord('"'))
            last_line = line + int(np.count_nonzero(codes == ord("\n")))
            # The block ends with a line that is outside a quoted cell.
            while len(parts) < MAX_CELL_LINE_COUNT:
                parts.append(_read_line(self.path, self.file, last_line + 1))
                last_line += parts[-1].endswith("\n")
                quote_count += parts[-1].count('"')
                if quote_count % 2 == 0 or len(parts[-1]) > MAX_LINE_LENGTH / MAX_CELL_LINE_COUNT:
                    break
            text = "".join(parts)
            if (length := length + len(text)) > self.max_length:
                raise self.build_error(0, f"its text exceeds the limit of {self.max_length:,}")
            yield TextBlock(text, line, last_line - line + (not text.endswith("\n")))
            line = last_line

    def read_rows(self) -> Iterator[Row]:
        """Yield the data rows, padded to the header's width. Refuse a row with more cells."""
        width = len(self.header)
        for block in self.read_blocks(1 << 20):
            rows = list(self.parse_rows(self.close_quotes(block)))
            self.check_blank_lines(block, len(rows))
            cell_counts = count_cells(self, rows, range(width - 1), _has_spare_numbers)
            for (line, cells), cell_count in zip(rows, cell_counts, strict=True):
                if cell_count > width:
                    raise self.build_error(line, describe_width(self, cell_count))
                yield line, cells + [""] * (width - len(cells))

    def close_quotes(self, block: TextBlock) -> TextBlock:
        """Return `block` with each row on one line."""
        if '"' not in block.text:
            return block
        return block._replace(text=close_quotes(block.text, self.delimiter, len(self.header)))

    def parse_rows(self, block: TextBlock) -> Iterator[Row]:
        """Yield the rows of a result of `close_quotes`, except blank ones and repeated headers."""
        lines = block.text.split("\n")
        reader = csv.reader(lines, delimiter=self.delimiter, skipinitialspace=True)
        try:
            for count, row in enumerate(reader, 1):
                if reader.line_num != count:
                    raise self.build_error(block.line_offset + count, "a quote is never closed")
                cells = [cell.strip() for cell in row]
                if any(cells) and cells[: len(self.header)] != self.header:
                    yield block.line_offset + count, cells
        except csv.Error as error:
            line = block.line_offset + reader.line_num
            raise self.build_error(line, f"invalid CSV: {error}") from None

    def check_blank_lines(self, block: TextBlock, row_count: int) -> None:
        """Account for a block that has `row_count` data rows."""
        self._blank_excess += block.line_count - 2 * row_count
        if self._blank_excess > MAX_BLANK_LINE_COUNT:
            raise self.build_error(
                block.line_offset + block.line_count,
                f"more than {MAX_BLANK_LINE_COUNT:,} blank lines",
            )


@contextmanager
def open_table(
    path: Path,
    is_header: Callable[[Header], bool],
    expected_header: str,
    max_size_bytes: float = math.inf,
) -> Iterator[Table]:
    """Open `path` at the first line that satisfies `is_header`.

    Bytes that are not UTF-8 become U+FFFD, so they matter only in cells that the caller uses.
    """
    open_file = gzip.open if path.suffix.lower() == ".gz" else open
    try:
        if (size_bytes := path.stat().st_size) > max_size_bytes:
            raise InputError(f"{path}: {size_bytes:,} bytes exceed the limit of {max_size_bytes:,}")
        with open_file(path, "rt", encoding="utf-8-sig", errors="replace") as file:
            header = _find_header(path, file, is_header, expected_header)
            yield Table(path, *header, file, max_size_bytes)
    except (gzip.BadGzipFile, EOFError, zlib.error) as error:
        raise InputError(f"{path}: not a complete gzip file: {error}") from None
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None


def _has_spare_numbers(rows: list[list[str]]) -> bool:
    return all(THREE_NUMBERS_PATTERN.search(",".join(cells)) for cells in rows)


def count_cells(
    table: Table,
    rows: list[Row],
    number_columns: Sequence[int],
    can_be_grouped: Callable[[list[list[str]]], bool],
    has_counts: bool = False,
) -> list[int]:
    """Return each row's number of cells, without mere trailing delimiters past the header.

    An unquoted "1,523" leaves two adjacent numbers, makes its row longer than the header and other
    rows, and fills a later column than those do. The shortest tenth may be cut rows. It also moves
    a number or text into a column that has none in those rows, unlike an optional last text.
    Where the header or the other rows are as long, it must start in one of `number_columns`. If
    all rows that exceed the header have one there, `can_be_grouped` decides on their cells.
    With `has_counts`, `number_columns` hold counts, which a status code may follow.
    """
    width = len(table.header)
    shapes = [(len(cells), len(_strip_empty_cells(cells))) for _, cells in rows]
    counts = sorted(count for count, _ in shapes if count >= width) or [width]
    usual_count = counts[len(counts) // 10]
    usual_rows = [cells for _, cells in rows if len(cells) == usual_count][:MAX_SAMPLE_ROW_COUNT]
    list_kinds = cache(
        lambda: [set(map(_classify_cell, cells)) for cells in zip(*usual_rows, strict=True)]
    )
    filled_counts = [filled for count, filled in shapes if count == usual_count]
    usual_filled = min(median_low(filled_counts or [width]), width)

    def is_grouped(cells: list[str]) -> bool:
        pairs = (table.delimiter.join(cells[column : column + 2]) for column in number_columns)
        return any(map(GROUPED_NUMBER_PATTERN.fullmatch, pairs))

    long_rows = [cells for _, cells in rows if len(cells) > table.header_cell_count]
    is_all_grouped = all(map(is_grouped, long_rows)) and can_be_grouped(long_rows)
    has_status_codes = (
        has_counts
        and usual_filled - 1 in number_columns
        and _has_status_codes(rows, usual_filled - 1)
    )
    cell_counts = []
    for (_, cells), (count, filled) in zip(rows, shapes, strict=True):
        is_longer = count > usual_count and filled > usual_filled and not has_status_codes
        if count > table.header_cell_count:
            is_shifted = is_all_grouped or (
                is_longer
                and table.delimiter == ","
                and ADJACENT_NUMBERS_PATTERN.search(",".join(cells)) is not None
                and not _is_aligned(cells, list_kinds())
            )
        else:
            is_shifted = is_longer and is_grouped(cells)
        cell_counts.append(count if is_shifted or filled > width else min(count, width))
    return cell_counts


def _has_status_codes(rows: list[Row], count_column: int) -> bool:
    """Return whether the cells after `count_column` are status codes, and no shifted counts.

    A code is no group of thousands, and is under half of every count in that column of the
    rows without one.
    """
    suffixes = [_strip_empty_cells(cells)[count_column:] for _, cells in rows]
    codes = {cell for cells in suffixes for cell in cells[1:]}
    if not codes or not all(map(STATUS_CODE_PATTERN.fullmatch, codes)):
        return False
    counts = [float(cells[0]) for cells in suffixes if len(cells) == 1 and cells[0].isdecimal()]
    return 2 * max(map(int, codes)) < min(counts, default=0)


def _classify_cell(cell: str) -> CellKind:
    if cell.casefold() in MISSING_MARKERS:
        return "marker" if cell else "empty"
    return "number" if NUMBER_START_PATTERN.match(cell) else "text"


def _is_aligned(cells: list[str], column_kinds: list[set[CellKind]]) -> bool:
    """Return whether each of `cells` suits the kinds that other rows have in its column."""
    return not any(
        (kind == "number" and ("number" not in kinds or "text" in kinds))
        or (kind == "text" and "number" in kinds)
        or (kind == "marker" and kinds == {"empty"})
        for kind, kinds in zip(map(_classify_cell, cells), column_kinds, strict=False)
    )


def _strip_empty_cells(cells: list[str]) -> list[str]:
    end = len(cells)
    while end and not cells[end - 1]:
        end -= 1
    return cells[:end]


def describe_width(header: Header, cell_count: int) -> str:
    cause = f"{cell_count} cell{'s' * int(cell_count > 1)}, but the header has {len(header.header)}"
    advice = "; quote values that contain the delimiter, or remove a trailing one"
    return cause + advice * int(cell_count > len(header.header))


def split_line(text: str, delimiter: str) -> list[str]:
    """Return the cells of one line up to the last that is not empty, or none if it is not CSV."""
    try:
        row = next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
    except csv.Error:
        return []
    return _strip_empty_cells([cell.strip() for cell in row])


def _read_line(path: Path, file: TextIO, line: int) -> str:
    text = file.readline(MAX_LINE_LENGTH)
    if len(text) == MAX_LINE_LENGTH:
        raise InputError(f"{path}, line {line}: longer than {MAX_LINE_LENGTH:,} characters")
    return text


def _find_header(
    path: Path, file: TextIO, is_header: Callable[[Header], bool], expected_header: str
) -> tuple[list[str], int, str, list[str], int]:
    """Return the fields of a `Table` from `header` through `header_cell_count`."""
    title_lines: list[str] = []
    for line in range(1, MAX_TITLE_LINE_COUNT + 2):
        text = _read_line(path, file, line)
        if "\0" in text:
            raise InputError(f"{path}, line {line}: not UTF-8 text; save the file as CSV UTF-8")
        for delimiter in (delimiter for delimiter in DELIMITERS if delimiter in text):
            cells = split_line(close_quotes(text, delimiter, len(text)), delimiter)
            if is_header(Header(path, cells, line)):
                padding = text[len(text.rstrip(f'{delimiter}" \n')) :]
                return cells, line, delimiter, title_lines, len(cells) + padding.count(delimiter)
        title_lines.append(text.strip()[:MAX_TITLE_LENGTH])
    first_text = next(filter(None, title_lines), "")[:80]
    found = f"found {first_text!r}" if first_text else "the file is empty"
    raise MissingHeaderError(f"{path}, line 1: expected a header with {expected_header}; {found}")
