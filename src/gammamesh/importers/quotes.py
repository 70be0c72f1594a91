"""Rewrites CSV text to one row a line, so that no quote can hide the rows after it."""

import csv
import re
from collections.abc import Iterator
from itertools import islice

MAX_CELL_LINE_COUNT = 100


def close_quotes(text: str, delimiter: str, width: int) -> str:
    """Return `text` with every quoted cell closed on its own line. Line numbers do not change.

    A line break in a quoted cell becomes a space. A quote that opens no valid cell in a row of at
    most `width` cells is dropped.
    """
    separators = re.escape(delimiter) + r"\n"
    # Each possessive group is atomic too. Before 3.11.5, as in Debian 12, Python otherwise keeps
    # the position of a failed repetition, and this loop never ends.
    quoted_cell = rf'(?<![^{separators} ])"(?>[^"\n]++|"")*+" *+(?![^{separators}])'
    valid_text = re.compile(rf'(?>[^"]++|{quoted_cell}|(?<=[^{separators} ])")*+')
    parts, position = [], 0
    while (match := valid_text.match(text, position)) and match.end() < len(text):
        start = text.rfind("\n", 0, match.end()) + 1
        cells, lines = _read_record(text, start, delimiter, width)
        row = delimiter.join('"' + cell.replace('"', '""') + '"' for cell in cells)
        parts += [text[position:start], row.replace("\n", " "), "\n" * len(lines)]
        position = start + sum(map(len, lines))
    return "".join([*parts, text[position:]])


def _read_record(text: str, start: int, delimiter: str, width: int) -> tuple[list[str], list[str]]:
    """Return the cells of the row at offset `start`, and the lines that it takes."""
    lines: list[str] = []

    def read_lines() -> Iterator[str]:
        for line in islice(re.compile(".*\n|.+").finditer(text, start), MAX_CELL_LINE_COUNT):
            lines.append(line[0])
            yield line[0]

    try:
        cells = next(
            csv.reader(read_lines(), delimiter=delimiter, skipinitialspace=True, strict=True)
        )
    except csv.Error:
        return _split_line(lines[0], delimiter, width), lines[:1]
    first, last = (_split_line(line, delimiter, width) for line in (lines[0], lines[-1]))
    # Two stray quotes can look like one cell, but each of their lines is a whole row by itself.
    if any(cells[width:]) or min(len(first), len(last)) >= len(cells):
        return first, lines[:1]
    return cells, lines


def _split_line(line: str, delimiter: str, width: int) -> list[str]:
    """Return the cells of one line. Those past `width` rejoin the cell with the stray quote."""
    separator = re.escape(delimiter)
    pattern = rf'(?:^|{separator}) *(?:"((?>[^"]|"")*+)" *(?![^{separator}])|("?)([^{separator}]*))'
    matches = re.findall(pattern, " " + line.rstrip("\n"))
    cells = [quoted.replace('""', '"') or plain for quoted, _, plain in matches]
    stray = next((index for index, match in enumerate(matches) if match[1]), None)
    if stray is not None and len(cells) > width > stray:
        end = stray + len(cells) - width + 1
        cells[stray:end] = [delimiter.join(cells[stray:end])]
    return cells
