"""The start and the measuring time of a block's rows, from all the columns that state them."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from gammamesh.importers.counts import cells
from gammamesh.importers.counts.blocks import Block
from gammamesh.importers.counts.cells import UNREADABLE, CellError, Times
from gammamesh.importers.counts.layout import MIDNIGHT_PATTERN, DurationColumn
from gammamesh.importers.counts.quantities import TIMESTAMP_PATTERN
from gammamesh.importers.counts.timestamps import (
    NUMERIC_ZONE_PATTERN,
    Instants,
    TimeParser,
    is_zone_name,
)
from gammamesh.importers.counts.zones import find_zones

DAY_S = 86_400
CLOCK_PATTERN = re.compile(r"\s*\d\d?(?::\d\d|\.\d\d\.)")
COMPACT_CLOCK_PATTERN = r"^([01]\d|2[0-3])([0-5]\d)([0-5]\d)$"
MIN_COMPACT_CLOCK_LENGTH = 5
"""A spreadsheet drops the zero of 083000. Fewer digits may also be hours and minutes."""
SHORT_DATE_PATTERN = re.compile(
    r"(?=\d{10}$|\d{12}$)(?:20)?[23]\d(?:0[1-9]|1[0-2])[0-3]\d[0-2]\d(?:[0-5]\d){1,2}"
)
"""YYMMDDhhmm, YYMMDDhhmmss and YYYYMMDDhhmm, which pass for Unix seconds or milliseconds."""


def parse_instants(block: Block, parser: TimeParser, field: str = "timestamp") -> Instants:
    column, time_format = join_date(block, field), block.layout.time_format
    if block.layout.is_index_time and not _has_timestamps(column):
        raise CellError(0, "no column is named timestamp; --column timestamp=NAME names another")
    if all(SHORT_DATE_PATTERN.fullmatch(str(cell)) for cell in _sample_cells(column)):
        cause = "may be a date without separators, or a Unix time; write it as 2026-03-01T14:05:00"
        raise CellError(0, f"timestamp {cells.quote_cell(column, 0)} {cause}")
    if (zone_column := block.get_field("time_zone")) is None:
        return parser.parse_times(column, time_format)
    zones = pc.utf8_trim_whitespace(zone_column.cast(pa.string()).fill_null(""))
    # An unknown name in one row only is a damaged cell.
    names = [
        name
        for name, row_count in (item.values() for item in zones.value_counts().to_pylist())
        if find_zones(name)
        or NUMERIC_ZONE_PATTERN.fullmatch(name)
        or (row_count > 1 and is_zone_name(name) and not time_format.zone_name)
    ]
    codes = np.asarray(pc.index_in(zones, pa.array(names, pa.string())).fill_null(len(names)))
    instants = np.empty((2, len(column)))
    for code, name in enumerate([*names, time_format.zone_name]):
        if len(rows := np.flatnonzero(codes == code)):
            try:
                named_format = time_format._replace(zone_name=name)
                instants[:, rows] = parser.parse_times(column.take(rows), named_format)
            except CellError as error:
                raise type(error)(int(rows[error.index]), str(error)) from None
    return instants


def join_date(block: Block, field: str) -> pa.Array:
    """Return the column of `field`, after the date column if it holds only times of day."""
    times, dates = block.arrays[block.layout.positions[field]], block.get_field("date")
    if dates is None or pa.types.is_timestamp(times.type) or pa.types.is_duration(times.type):
        return times
    texts = pc.utf8_trim_whitespace(times.cast(pa.string()))
    if not any(CLOCK_PATTERN.match(str(text)) for text in _sample_cells(texts)):
        if _has_timestamps(texts) or block.layout.time_format.is_elapsed:
            return times
        texts = _expand_compact_clocks(texts)
    if pa.types.is_timestamp(dates.type):
        dates = dates.cast(pa.date32())
    dates = pc.utf8_trim_whitespace(dates.cast(pa.string()))
    dates = pc.replace_substring_regex(dates, MIDNIGHT_PATTERN, "")
    return pc.binary_join_element_wise(dates, texts, "T")


def _expand_compact_clocks(texts: pa.Array) -> pa.Array:
    """Return times of day such as 83000 as 08:30:00. Refuse other numbers beside a date."""
    is_number = np.asarray(pc.match_substring_regex(texts, cells.NUMBER_PATTERN).fill_null(False))
    padded = pc.if_else(is_number, pc.utf8_lpad(texts, 6, "0"), texts)
    is_clock = np.asarray(pc.match_substring_regex(padded, COMPACT_CLOCK_PATTERN).fill_null(False))
    is_long = np.asarray(pc.utf8_length(texts).fill_null(0)) >= MIN_COMPACT_CLOCK_LENGTH
    if is_number.any() and (is_clock[is_number].mean() < 0.9 or not (is_clock & is_long).any()):
        cause = (
            "timestamp {} beside a date may be a time of day or a number of seconds; write it as "
            "14:05:00, or pass --column date= if it is seconds"
        )
        cells.check_cells(~is_number, texts, cause)
    return pc.replace_substring_regex(padded, COMPACT_CLOCK_PATTERN, r"\1:\2:\3")


def parse_duration_column(block: Block, column: DurationColumn) -> Times | None:
    """Return seconds, NaN or UNREADABLE; or None if the column holds timestamps instead."""
    array = block.arrays[column.position]
    is_numeric = pa.types.is_duration(array.type) or column.unit_s < 1
    if not is_numeric and _has_timestamps(array):
        return None
    return _mark_durations(cells.parse_durations(array, column.unit_s))


def compute_spans(block: Block, parser: TimeParser, starts: Instants) -> Times:
    """Return the time from each row's start to its end, which may be on the next day."""
    ends = parse_instants(block, parser, "end_time")
    spans_s = cells.round_times((ends[:, None] - starts[None, :]) % DAY_S)
    return _mark_durations(spans_s.min(axis=(0, 1)))


def _mark_durations(durations_s: Times) -> Times:
    return np.where((durations_s <= 0) | (durations_s > DAY_S), UNREADABLE, durations_s)


def _has_timestamps(column: pa.Array) -> bool:
    return any(TIMESTAMP_PATTERN.match(str(cell)) for cell in _sample_cells(column))


def _sample_cells(column: pa.Array) -> list[pa.Scalar]:
    """Return several cells, since any one may be damaged."""
    return [column[index] for index in range(0, len(column), len(column) // 8 + 1)]
