"""CSV files as spreadsheets save them: any common delimiter, title lines, blank rows, gzip."""

import csv
import gzip
import io
import math
import re
import zlib
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TextIO

from gammamesh.model.errors import InputError

DELIMITERS = ",;\t|"
MAX_TITLE_LINE_COUNT = 20
MAX_LINE_LENGTH = 16 << 20
MAX_BLANK_LINE_COUNT = 1 << 21
"""In excess of the data rows. A spreadsheet can save up to 2**20 empty rows."""
MAX_CELL_LINE_COUNT = 100
FORMULA_PATTERN = re.compile(r"'*[=+\-@]")

Row = tuple[int, list[str]]
"""(line number, cells without surrounding whitespace)."""
ColumnNames = Mapping[str, tuple[str, ...]]
"""Each field's normalized column names, in order of preference."""


def normalize_name(name: str) -> str:
    """Return a column name in snake case: "Height (m)" becomes "height_m"."""
    return re.sub(r"[\W_]+", "_", name.casefold().replace("%", "_percent")).strip("_")


def apply_mapping(names: ColumnNames, mapping: Mapping[str, str]) -> ColumnNames:
    """Replace the names of each field in `mapping`, and keep other fields off its column."""
    mapped = {field: (normalize_name(mapping[field]),) for field in names if field in mapping}
    return {
        field: tuple(name for name in aliases if (name,) not in mapped.values())
        for field, aliases in names.items()
    } | mapped


def escape_formula(text: str) -> str:
    """Prefix an apostrophe to text that a spreadsheet would evaluate."""
    return f"'{text}" if FORMULA_PATTERN.match(text) else text


def unescape_formula(text: str) -> str:
    """Invert `escape_formula`."""
    return text.removeprefix("'") if FORMULA_PATTERN.match(text) else text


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
            if self.normalized_names.count(name) > 1:
                raise self.build_error(self.header_line, f"column {name} appears twice")
            if name in self.normalized_names:
                return self.normalized_names.index(name)
        return None

    def find_columns(self, names: ColumnNames) -> dict[str, int]:
        """Return the column index of each field that the header has."""
        columns = {field: self.find_column(*aliases) for field, aliases in names.items()}
        return {field: column for field, column in columns.items() if column is not None}


@dataclass
class Table(Header):
    """An open CSV file, positioned after its header."""

    delimiter: str
    file: TextIO
    max_length: float
    _blank_excess: int = 0

    def get_decimal_separator(self) -> str:
        """Return the separator that usually goes with the delimiter."""
        return "," if self.delimiter == ";" else "."

    def read_blocks(self, block_length: int) -> Iterator[tuple[int, str]]:
        """Yield (preceding line number, text) of whole rows, about `block_length` characters."""
        line, length = self.header_line, 0
        while text := self.file.read(block_length):
            parts, quote_count = [text], text.count('"')
            last_line = line + text.count("\n")
            # The block ends with a line that is outside a quoted cell.
            for number in range(last_line + 1, last_line + MAX_CELL_LINE_COUNT):
                parts.append(_read_line(self.path, self.file, number))
                quote_count += parts[-1].count('"')
                if quote_count % 2 == 0 or len(parts[-1]) > MAX_LINE_LENGTH / MAX_CELL_LINE_COUNT:
                    break
            text = "".join(parts)
            _check_text(self.path, text, line + 1)
            if (length := length + len(text)) > self.max_length:
                raise self.build_error(0, f"its text exceeds the limit of {self.max_length:,}")
            yield line, text
            line = number

    def read_rows(self) -> Iterator[Row]:
        for line_offset, text in self.read_blocks(1 << 20):
            rows = list(self.parse_rows(text, line_offset))
            self.check_blank_lines(text, line_offset, len(rows))
            yield from rows

    def parse_rows(self, text: str, line_offset: int) -> Iterator[Row]:
        """Yield the data rows of `text`, which follows line number `line_offset`.

        Blank rows and repeats of the header are skipped. Rows are padded to the header's width.
        """
        reader = csv.reader(io.StringIO(text), delimiter=self.delimiter, skipinitialspace=True)
        width = len(self.header)
        try:
            for row in filter(any, reader):
                line = line_offset + reader.line_num
                cells = [cell.strip() for cell in row]
                if not any(cells) or cells[:width] == self.header:
                    continue
                if any(cells[width:]):
                    raise self.build_error(
                        line,
                        f"{len(cells)} cells, but the header has {width}; "
                        f"quote values that contain {self.delimiter!r}",
                    )
                yield line, cells + [""] * (width - len(cells))
        except csv.Error as error:
            raise self.build_error(line_offset + reader.line_num, f"invalid CSV: {error}") from None

    def check_blank_lines(self, text: str, line_offset: int, row_count: int) -> None:
        """Account for a block that has `row_count` data rows."""
        self._blank_excess += text.count("\n") - 2 * row_count
        if self._blank_excess > MAX_BLANK_LINE_COUNT:
            raise self.build_error(
                line_offset + text.count("\n"), f"more than {MAX_BLANK_LINE_COUNT:,} blank lines"
            )


@contextmanager
def open_table(
    path: Path,
    is_header: Callable[[set[str]], bool],
    expected_header: str,
    max_size_bytes: float = math.inf,
) -> Iterator[Table]:
    """Open `path` at the first line whose normalized cells satisfy `is_header`.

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


def _read_line(path: Path, file: TextIO, line: int) -> str:
    text = file.readline(MAX_LINE_LENGTH)
    if len(text) == MAX_LINE_LENGTH:
        raise InputError(f"{path}, line {line}: longer than {MAX_LINE_LENGTH:,} characters")
    return text


def _check_text(path: Path, text: str, first_line: int) -> None:
    if (index := text.find("\0")) >= 0:
        line = first_line + text.count("\n", 0, index)
        raise InputError(f"{path}, line {line}: not UTF-8 text; save the file as CSV UTF-8")


def _find_header(
    path: Path, file: TextIO, is_header: Callable[[set[str]], bool], expected_header: str
) -> tuple[list[str], int, str]:
    """Return the header's cells, line number and delimiter."""
    first_text = ""
    for line in range(1, MAX_TITLE_LINE_COUNT + 2):
        text = _read_line(path, file, line)
        _check_text(path, text, line)
        first_text = first_text or text.strip()[:80]
        for delimiter in (delimiter for delimiter in DELIMITERS if delimiter in text):
            try:
                row = next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))
            except csv.Error:
                continue
            cells = [cell.strip() for cell in row]
            if is_header({normalize_name(cell) for cell in cells}):
                while not cells[-1]:
                    cells.pop()
                return cells, line, delimiter
    found = f"found {first_text!r}" if first_text else "the file is empty"
    raise InputError(f"{path}, line 1: expected a header with {expected_header}; {found}")
