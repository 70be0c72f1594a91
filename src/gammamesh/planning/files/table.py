"""CSV files as spreadsheets save them: any common delimiter, title lines, blank rows."""

import csv
import re
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

from gammamesh.model.errors import InputError

DELIMITERS = ",;\t|"
MAX_TITLE_LINE_COUNT = 20
MAX_LINE_LENGTH = 64 << 20
FORMULA_PATTERN = re.compile(r"'*[=+\-@]")

Row = tuple[int, list[str]]
"""(line number, cells without surrounding whitespace)."""


def normalize_name(name: str) -> str:
    """Return a column name in snake case: "Height (m)" becomes "height_m"."""
    return re.sub(r"[\W_]+", "_", name.casefold()).strip("_")


def escape_formula(text: str) -> str:
    """Prefix an apostrophe to text that a spreadsheet would evaluate."""
    return f"'{text}" if FORMULA_PATTERN.match(text) else text


def unescape_formula(text: str) -> str:
    """Invert `escape_formula`."""
    return text.removeprefix("'") if FORMULA_PATTERN.match(text) else text


@dataclass
class Table:
    """An open CSV file. `lines` yields the lines after the header."""

    path: Path
    delimiter: str
    header: list[str]
    header_line: int
    lines: Iterator[str]

    def build_error(self, line: int, cause: str) -> InputError:
        return InputError(f"{self.path}, line {line}: {cause}")

    def find_column(self, *names: str) -> int | None:
        """Return the index of the column with the first of `names` that the header has."""
        normalized = [normalize_name(cell) for cell in self.header]
        for name in names:
            if normalized.count(name) > 1:
                raise self.build_error(self.header_line, f"column {name} appears twice")
            if name in normalized:
                return normalized.index(name)
        return None

    def read_rows(self) -> Iterator[Row]:
        return self.parse_rows(self.lines, self.header_line)

    def parse_rows(self, lines: Iterable[str], line_offset: int) -> Iterator[Row]:
        """Yield the data rows of `lines`, which follow line number `line_offset`.

        Blank rows and repeats of the header are skipped. Rows are padded to the header's width.
        """
        reader = csv.reader(lines, delimiter=self.delimiter, skipinitialspace=True)
        width = len(self.header)
        try:
            for row in reader:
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


@contextmanager
def open_table(
    path: Path, is_header: Callable[[set[str]], bool], expected_header: str, max_size_bytes: int
) -> Iterator[Table]:
    """Open `path` at the first line whose normalized cells satisfy `is_header`.

    Bytes that are not UTF-8 become U+FFFD, so they matter only in cells that the caller uses.
    """
    try:
        if (size_bytes := path.stat().st_size) > max_size_bytes:
            raise InputError(f"{path}: {size_bytes:,} bytes exceed the limit of {max_size_bytes:,}")
        with path.open(encoding="utf-8-sig", errors="replace") as file:
            lines = _read_lines(path, lambda: file.readline(MAX_LINE_LENGTH))
            yield _find_header(path, lines, is_header, expected_header)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None


def _read_lines(path: Path, read_line: Callable[[], str]) -> Iterator[str]:
    for number, line in enumerate(iter(read_line, ""), 1):
        if "\0" in line:
            raise InputError(f"{path}, line {number}: not UTF-8 text; save the file as CSV UTF-8")
        if len(line) == MAX_LINE_LENGTH:
            raise InputError(f"{path}, line {number}: longer than {MAX_LINE_LENGTH:,} characters")
        yield line


def _find_header(
    path: Path, lines: Iterator[str], is_header: Callable[[set[str]], bool], expected_header: str
) -> Table:
    first_line = ""
    for number, line in enumerate(islice(lines, MAX_TITLE_LINE_COUNT + 1), 1):
        first_line = first_line or line.strip()[:80]
        for delimiter in (delimiter for delimiter in DELIMITERS if delimiter in line):
            try:
                row = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            except csv.Error:
                continue
            cells = [cell.strip() for cell in row]
            if is_header({normalize_name(cell) for cell in cells}):
                while not cells[-1]:
                    cells.pop()
                return Table(path, delimiter, cells, number, lines)
    found = f"found {first_line!r}" if first_line else "the file is empty"
    raise InputError(f"{path}, line 1: expected a header with {expected_header}; {found}")
