"""A spectrum as a table with one row for each channel, as spreadsheets save it."""

import re
from itertools import pairwise
from pathlib import Path

from gammamesh.importers.numbers import NumberParser
from gammamesh.importers.table import (
    NUMBER_START_PATTERN,
    Header,
    MissingHeaderError,
    Table,
    open_table,
)
from gammamesh.spectra.files.record import RawSpectrum

COUNT_NAMES = ("counts", "count", "data", "gross counts", "cts", "counts per channel")
RATE_NAMES = ("cps", "count rate", "count rate cps", "rate", "rate cps", "counts per second")
CHANNEL_NAMES = ("channel", "channels", "channel number", "chan", "chn", "ch", "bin")
LIVE_TIME_NAMES = ("live time s", "live time", "duration s", "measurement time s")
ENERGY_PATTERN = re.compile(r"energ|[km]ev$")
UPPER_PATTERN = re.compile(r"high|upper|max|end|^to|hi(?:kev|mev)?$")
CENTER_PATTERN = re.compile(r"cent|mid")
UNIT_PATTERN = re.compile(r"[(\[]?(?:kev|s|counts?|cts|cps|-|#)?[)\]]?", re.IGNORECASE)
LIVE_TIME_PATTERN = re.compile(
    r'(?:live|measurement)[ _]?time[ _]?[(\[]?(?:s|secs?|seconds)?[)\]]?[\s:=,;"]+'
    r'(\d+(?:[.,]\d+)?)\s*(?:s|secs?|seconds)?[\s,;"]*$',
    re.IGNORECASE,
)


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
        is_channel = [cells[0] for _, cells in rows[:3]] in (["0", "1", "2"], ["1", "2", "3"])
        axes = ["channel" if is_channel else "energy"]
        table.header = [*(axes if len(table.header) == 2 else ["channel", "energy"]), "counts"]
    if len(rows) < 2:
        raise table.build_error(0, f"has {len(rows)} rows of data; a spectrum has one per channel")
    parser = NumberParser(table)

    def parse_column(column: int) -> list[float]:
        name = table.header[column]
        return [parser.parse_number(line, name, cells[column]) for line, cells in rows]

    live_time_s = _find_live_time(table.title_lines)
    if (column := table.find_column(*LIVE_TIME_NAMES)) is not None and rows[0][1][column]:
        text = rows[0][1][column].removesuffix("s").rstrip()
        live_time_s = parser.parse_number(rows[0][0], table.header[column], text)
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
    order = sorted(range(len(rows)), key=axis.__getitem__)
    for first, second in pairwise(order):
        if axis[first] == axis[second] or (not energies and axis[second] != axis[first] + 1):
            cause = f"its channel does not follow that of line {rows[first][0]}"
            raise table.build_error(rows[second][0], cause)
    spectrum = RawSpectrum([counts[index] for index in order], live_time_s=live_time_s)
    if energies:
        spectrum.edges_kev = _compute_edges(
            {name: [values[index] for index in order] for name, values in energies.items()}
        )
    return spectrum


def _find_live_time(title_lines: list[str]) -> float | None:
    matches = filter(None, map(LIVE_TIME_PATTERN.search, title_lines))
    return next((float(match[1].replace(",", ".")) for match in matches), None)


def _compute_edges(energies: dict[str, list[float]]) -> list[float]:
    """An energy is a channel's lower edge, unless its column is named as a centre or upper edge."""
    name = min(energies, key=lambda name: bool(UPPER_PATTERN.search(name)))
    values = [value * (1000 if "mev" in name else 1) for value in energies[name]]
    before, after = 2 * values[0] - values[1], 2 * values[-1] - values[-2]
    if CENTER_PATTERN.search(name):
        return [(low + high) / 2 for low, high in pairwise([before, *values, after])]
    return [before, *values] if UPPER_PATTERN.search(name) else [*values, after]
