"""A spectrum as a table with one row for each channel, as spreadsheets save it."""

import re
from itertools import pairwise
from pathlib import Path

from gammamesh.importers.numbers import AMBIGUOUS_PATTERN, NumberParser
from gammamesh.importers.table import (
    NUMBER_START_PATTERN,
    Header,
    MissingHeaderError,
    Row,
    Table,
    open_table,
)
from gammamesh.spectra.files.record import RawSpectrum
from gammamesh.spectra.files.separators import check_count_separators

COUNT_NAMES = ("counts", "count", "data", "gross counts", "cts", "counts per channel")
RATE_NAMES = ("cps", "count rate", "count rate cps", "rate", "rate cps", "counts per second")
CHANNEL_NAMES = ("channel", "channels", "channel number", "chan", "chn", "ch", "bin")
LIVE_TIME_NAMES = ("live time s", "live time", "duration s", "measurement time s")
ENERGY_PATTERN = re.compile(r"energ|[km]ev$")
UPPER_PATTERN = re.compile(r"high|upper|max|end|^to|hi(?:kev|mev)?$")
CHANNEL_PATTERN = re.compile(r"[0-9]{1,9}")
CENTER_PATTERN = re.compile(r"cent|mid")
UNIT_PATTERN = re.compile(r"[(\[]?(?:kev|s|counts?|cts|cps|-|#)?[)\]]?", re.IGNORECASE)
TIME_PAIR_PATTERN = re.compile(r"([0-9]{3}) ([0-9]{3})")
TIME_UNITS_S = {"ms": 1e-3, "min": 60, "h": 3600}
TIME_UNIT = r"ms|s|secs?|seconds|min|h"
LIVE_TIME_PATTERN = re.compile(
    rf'(?:live|measurement)[ _]?time[ _]?[(\[]?({TIME_UNIT})?[)\]]?[\s:=,;"]++'
    rf"(\d++(?:[.,]\d++|[' \u00a0\u202f]\d{{3}})*+(?:e[-+]?\d++)?)\s*+({TIME_UNIT})?[\s,;\"]*+$",
    re.IGNORECASE,
)
"""The groups are the unit of the name, the number, and the unit of the number."""


def read_columns(path: Path) -> RawSpectrum | None:
    """Return None unless the file is a table of counts by energy or channel."""
    try:
        with open_table(path, _is_first_row, "counts") as table:
            return _parse_table(table)
    except MissingHeaderError:
        return None


def _is_data(cells: list[str]) -> bool:
    return all(NUMBER_START_PATTERN.match(cell) and " " not in cell for cell in cells)


def _is_first_row(header: Header) -> bool:
    if _is_data(header.header):
        return header.header_line == 1 and len(header.header) in (2, 3)
    has_axis = header.has_column(*CHANNEL_NAMES) or bool(_list_energy_columns(header))
    return has_axis and header.has_column(*COUNT_NAMES, *RATE_NAMES)


def _list_energy_columns(header: Header) -> list[int]:
    names = header.normalized_names
    return [index for index, name in enumerate(names) if ENERGY_PATTERN.search(name)]


def _parse_table(table: Table) -> RawSpectrum:
    rows = list(table.read_rows())
    if rows and all(UNIT_PATTERN.fullmatch(cell) for cell in rows[0][1]):
        del rows[0]
    if _is_data(table.header):
        rows.insert(0, (table.header_line, table.header))
        # Energies in steps of 1 keV cannot be told from channels, and so need a header.
        numbers = [
            int(cells[0]) if CHANNEL_PATTERN.fullmatch(cells[0]) else -2 for _, cells in rows[:3]
        ]
        is_channel = all(second == first + 1 for first, second in pairwise(numbers))
        axes = ["channel" if is_channel else "energy"]
        table.header = [*(axes if len(table.header) == 2 else ["channel", "energy"]), "counts"]
    if len(rows) < 2:
        raise table.build_error(0, f"has {len(rows)} rows of data; a spectrum has one per channel")
    parser = NumberParser(table)

    def parse_column(column: int) -> list[float]:
        name = table.header[column]
        return [parser.parse_number(line, name, cells[column]) for line, cells in rows]

    live_time_s = _find_live_time(table, rows, parser)
    if (column := table.find_column(*LIVE_TIME_NAMES)) is not None and rows[0][1][column]:
        text = rows[0][1][column].removesuffix("s").rstrip()
        live_time_s = _parse_live_time(table, rows, parser, rows[0][0], text)
    if (column := table.find_column(*COUNT_NAMES)) is not None:
        counts = parse_column(column)
    elif live_time_s and (column := table.find_column(*RATE_NAMES)) is not None:
        counts = [rate * live_time_s for rate in parse_column(column)]
    else:
        raise table.build_error(table.header_line, "rates need a column live_time_s")
    energies = {
        table.normalized_names[index]: parse_column(index) for index in _list_energy_columns(table)
    }
    axis = next(iter(energies.values()), None) or parse_column(
        table.find_column(*CHANNEL_NAMES) or 0
    )
    parser.check_unambiguous()
    if table.has_column(*COUNT_NAMES):
        check_count_separators(table.path, counts)
    order = sorted(range(len(rows)), key=axis.__getitem__)
    for first, second in pairwise(order):
        if axis[first] == axis[second] or (not energies and axis[second] != axis[first] + 1):
            cause = f"its channel does not follow that of line {rows[first][0]}"
            raise table.build_error(rows[second][0], cause)
    spectrum = RawSpectrum([counts[index] for index in order], live_time_s=live_time_s)
    spectrum.first_channel = None
    if (column := table.find_column(*CHANNEL_NAMES)) is not None:
        line, cells = rows[order[0]]
        if not energies or CHANNEL_PATTERN.fullmatch(cells[column]):
            channel = parser.parse_number(line, table.header[column], cells[column])
            if not 0 <= channel < 1e9:
                raise table.build_error(line, f"the first channel is {channel:g}")
            spectrum.first_channel = int(channel)
    if energies:
        spectrum.edges_kev = _compute_edges(
            {name: [values[index] for index in order] for name, values in energies.items()}
        )
    return spectrum


def _find_live_time(table: Table, rows: list[Row], parser: NumberParser) -> float | None:
    for match in filter(None, map(LIVE_TIME_PATTERN.search, table.title_lines)):
        unit_s = TIME_UNITS_S.get((match[3] or match[1] or "").lower(), 1)
        return unit_s * _parse_live_time(table, rows, parser, 0, match[2])
    return None


def _parse_live_time(
    table: Table, rows: list[Row], parser: NumberParser, line: int, text: str
) -> float:
    """People type it, so `3,600` or `3.600` is 3.6 only if other cells prove that separator.

    `299.873`, as instruments write it, is a decimal number.
    """
    pair = TIME_PAIR_PATTERN.fullmatch(text)
    if pair and int(pair[1]) <= int(pair[2]):
        cause = f"live time {text!r} is ambiguous; write one number, without the real time"
        raise table.build_error(line, cause)
    if not AMBIGUOUS_PATTERN.fullmatch(text):
        return NumberParser(table).parse_number(line, "live time", text)

    def is_ambiguous(cell: str) -> bool:
        return AMBIGUOUS_PATTERN.fullmatch(cell.removesuffix("s").rstrip()) is not None

    separator = text[-4]
    cells = (cell for _, row in rows for cell in row if separator in cell)
    if (separator == "," or text[1] == ".") and all(map(is_ambiguous, cells)):
        cause = f"live time {text!r} is ambiguous; write it without a thousands separator"
        raise table.build_error(line, cause)
    return parser.parse_number(line, "live time", text)


def _compute_edges(energies: dict[str, list[float]]) -> list[float]:
    """An energy is a channel's lower edge, unless its column is named as a centre or upper edge."""
    name = min(energies, key=lambda name: bool(UPPER_PATTERN.search(name)))
    values = [value * (1000 if "mev" in name else 1) for value in energies[name]]
    before, after = 2 * values[0] - values[1], 2 * values[-1] - values[-2]
    if CENTER_PATTERN.search(name):
        return [(low + high) / 2 for low, high in pairwise([before, *values, after])]
    return [before, *values] if UPPER_PATTERN.search(name) else [*values, after]
