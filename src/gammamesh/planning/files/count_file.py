"""Count files: one row a second and one column a detector, as .npy or CSV."""

import re
from collections.abc import Iterator
from datetime import UTC, datetime
from itertools import islice
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.errors import InputError
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.model.site import Site
from gammamesh.planning.files.numbers import AMBIGUOUS_PATTERN
from gammamesh.planning.files.table import Table, open_table

MAX_CSV_SIZE_BYTES = 4 << 30
MAX_CSV_CELL_COUNT = 1 << 30
"""Bounds seconds x detectors, gaps included: a CSV file is held in memory."""
MAX_TIME_S = 2**33
BLOCK_CELL_COUNT = 1 << 18

TIME_NAMES = ("time_s", "time", "timestamp")
MISSING_MARKERS = frozenset({"", "-1", "-1.0", "-", "na", "n/a", "#n/a", "nan", "null", "none"})
INTEGER_PATTERN = re.compile(r"\+?\d{1,19}(?:[.,]\d{1,30})?(?:[eE][+-]?\d{1,2})?", re.ASCII)

Counts = NDArray[np.int32]
Block = tuple[list[int], list[int], Counts]
"""(line numbers, times_s, counts [rows, detectors])."""


def read_counts(path: Path, site: Site) -> tuple[int, Counts]:
    """Return (first_s, counts [seconds, detectors] in site order). A .npy file is memory-mapped."""
    if path.suffix.lower() == ".npy":
        return 0, _read_array(path, len(site.ids))
    expected_header = "time_s and one column per detector id"
    with open_table(path, _is_header, expected_header, MAX_CSV_SIZE_BYTES) as table:
        blocks = [block for block in _read_blocks(table, site) if block[0]]
    if not blocks:
        raise table.build_error(table.header_line, "no counts follow the header")
    return _merge_blocks(table, blocks)


def _read_array(path: Path, detector_count: int) -> Counts:
    try:
        counts = np.lib.format.open_memmap(path, mode="r")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from None
    except (ValueError, OverflowError) as error:
        raise InputError(f"{path}: not a complete .npy array: {error}") from None
    if counts.ndim != 2 or counts.shape[1] != detector_count or not len(counts):
        raise InputError(
            f"{path}: shape is {counts.shape}; expected (seconds, {detector_count}), "
            "one column per site file row"
        )
    if counts.dtype.kind not in "iu":
        raise InputError(f"{path}: dtype is {counts.dtype}; expected int32")
    if counts.min() < NO_READING or (counts.dtype != np.int32 and counts.max() > MAX_COUNT):
        row, column = np.argwhere((counts < NO_READING) | (counts > MAX_COUNT))[0]
        raise InputError(
            f"{path}, row {row}, column {column}: count {counts[row, column]} is outside "
            f"the range {NO_READING} to {MAX_COUNT}"
        )
    return np.asarray(counts, np.int32)


def _is_header(cells: set[str]) -> bool:
    return not cells.isdisjoint(TIME_NAMES)


def _find_detector_columns(table: Table, site: Site) -> list[int]:
    """Match ids exactly, or ignoring case where that is unambiguous."""
    is_case_significant = len({name.casefold() for name in site.ids}) < len(site.ids)
    normalize = str if is_case_significant else str.casefold
    columns: dict[str, list[int]] = {}
    for column, name in enumerate(table.header):
        columns.setdefault(normalize(name), []).append(column)
    matches = [columns.get(normalize(name), []) for name in site.ids]
    for name, match in zip(site.ids, matches, strict=True):
        if not match:
            raise table.build_error(
                table.header_line,
                f"no column for detector {name!r} ({matches.count([])} of the site's "
                f"{len(site.ids)} detectors have none); add an empty column for a silent detector",
            )
        if len(match) > 1:
            raise table.build_error(table.header_line, f"column {name!r} appears twice")
    return [match[0] for match in matches]


def _read_blocks(table: Table, site: Site) -> Iterator[Block]:
    time_column = table.find_column(*TIME_NAMES)
    assert time_column is not None
    columns = _find_detector_columns(table, site)
    line_offset = table.header_line
    while lines := list(islice(table.lines, BLOCK_CELL_COUNT // len(table.header) + 1)):
        try:
            yield _parse_plain_block(table, lines, line_offset, time_column, columns)
        except ValueError:
            yield _parse_block(table, lines, line_offset, time_column, columns)
        line_offset += len(lines)


def _parse_plain_block(
    table: Table, lines: list[str], line_offset: int, time_column: int, columns: list[int]
) -> Block:
    """Parse rows of a time and bare integers in NumPy. Raise ValueError for anything else."""
    if time_column != 0:
        raise ValueError("time_column is not 0")
    delimiter = table.delimiter
    empty_cell, missing_cell = delimiter * 2, f"{delimiter}{NO_READING}{delimiter}"
    times_s, rows = [], []
    for line in lines:
        time_text, _, row = line.rstrip("\n").partition(delimiter)
        times_s.append(_parse_time(time_text))
        row = delimiter + row + delimiter
        # Replacements do not overlap, so a run of empty cells takes two passes.
        rows.append(row.replace(empty_cell, missing_cell).replace(empty_cell, missing_cell)[1:-1])
    counts = np.loadtxt(rows, np.int32, comments=None, delimiter=delimiter, ndmin=2)
    if counts.shape != (len(lines), len(table.header) - 1) or counts.min() < NO_READING:
        raise ValueError("counts have an invalid shape or value")
    line_numbers = list(range(line_offset + 1, line_offset + 1 + len(lines)))
    return line_numbers, times_s, counts[:, np.array(columns) - 1]


def _parse_block(
    table: Table, lines: list[str], line_offset: int, time_column: int, columns: list[int]
) -> Block:
    line_numbers, times_s, rows = [], [], []
    parsed: dict[str, int] = {}
    for line, cells in table.parse_rows(lines, line_offset):
        try:
            times_s.append(_parse_time(cells[time_column]))
            texts = [cells[column] for column in columns]
            for text in sorted(set(texts).difference(parsed)):
                parsed[text] = _parse_count(text, table.header[columns[texts.index(text)]])
        except ValueError as error:
            raise table.build_error(line, str(error)) from None
        line_numbers.append(line)
        rows.append([parsed[text] for text in texts])
    return line_numbers, times_s, np.array(rows, np.int32)


def _parse_integer(text: str) -> int | None:
    """Parse forms such as 31, 31.0 and 3.1E+01, but not 1.000, which may be one thousand."""
    if not INTEGER_PATTERN.fullmatch(text) or AMBIGUOUS_PATTERN.fullmatch(text):
        return None
    value = float(text.replace(",", "."))
    return int(value) if value.is_integer() else None


def _parse_count(text: str, detector_id: str) -> int:
    if text.casefold() in MISSING_MARKERS:
        return NO_READING
    count = _parse_integer(text)
    if count is None or count > MAX_COUNT:
        raise ValueError(
            f"count {text[:40]!r} of detector {detector_id!r} is not an integer from 0 to "
            f"{MAX_COUNT} without thousands separators"
        )
    return count


def _parse_time(text: str) -> int:
    """Parse whole seconds or an ISO 8601 timestamp, which is UTC unless it has an offset."""
    time_s = _parse_integer(text)
    if time_s is None:
        try:
            timestamp = datetime.fromisoformat(text)
        except ValueError:
            raise ValueError(
                f"time_s {text[:40]!r} is neither whole seconds nor an ISO 8601 timestamp "
                "such as 2026-03-01T14:05:00Z"
            ) from None
        time_s = int(timestamp.replace(tzinfo=timestamp.tzinfo or UTC).timestamp())
    if not 0 <= time_s < MAX_TIME_S:
        raise ValueError(f"time_s {text!r} is outside the range 0 to {MAX_TIME_S} seconds")
    return time_s


def _merge_blocks(table: Table, blocks: list[Block]) -> tuple[int, Counts]:
    """Order the rows by time and fill seconds without a row with NO_READING."""
    lines = np.concatenate([block[0] for block in blocks])
    times_s = np.concatenate([block[1] for block in blocks])
    order = np.argsort(times_s, kind="stable")
    lines, times_s = lines[order], times_s[order]
    steps_s = np.diff(times_s)
    if not steps_s.all():
        row = int(steps_s.argmin())
        raise table.build_error(lines[row + 1], f"same second as line {lines[row]}")
    first_s = int(times_s[0])
    shape = (int(times_s[-1]) - first_s + 1, blocks[0][2].shape[1])
    if shape[0] * shape[1] > MAX_CSV_CELL_COUNT:
        row = int(steps_s.argmax())
        raise table.build_error(
            lines[row + 1],
            f"{shape[0]:,} seconds of {shape[1]:,} detectors exceed {MAX_CSV_CELL_COUNT:,} "
            f"counts; this row is {steps_s[row]:,} s after line {lines[row]}",
        )
    counts = np.full(shape, NO_READING, np.int32)
    for _, block_times_s, block_counts in blocks:
        counts[np.array(block_times_s) - first_s] = block_counts
    return first_s, counts
