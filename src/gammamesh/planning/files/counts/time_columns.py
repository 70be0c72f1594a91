"""The start and the measuring time of a block's rows, from all the columns that state them."""

import re

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from gammamesh.planning.files.counts import cells
from gammamesh.planning.files.counts.blocks import Block
from gammamesh.planning.files.counts.cells import UNREADABLE, CellError, Times
from gammamesh.planning.files.counts.layout import DurationColumn
from gammamesh.planning.files.counts.quantities import TIMESTAMP_PATTERN
from gammamesh.planning.files.counts.timestamps import Instants, TimeParser
from gammamesh.planning.files.counts.zones import find_zones

DAY_S = 86_400
CLOCK_PATTERN = re.compile(r"\s*\d\d?(?::\d\d|\.\d\d\.)")
COMPACT_CLOCK_PATTERN = r"^([01]\d|2[0-3])([0-5]\d)([0-5]\d)$"


def parse_instants(block: Block, parser: TimeParser, field: str = "timestamp") -> Instants:
    column, time_format = join_date(block, field), block.layout.time_format
    if block.layout.is_index_time and not _has_timestamps(column):
        raise CellError(0, "no column is named timestamp; --column timestamp=NAME names another")
    if (zone_column := block.get_field("time_zone")) is None:
        return parser.parse_times(column, time_format)
    zones = pc.utf8_trim_whitespace(zone_column.cast(pa.string()).fill_null(""))
    names = [name for name in zones.unique().to_pylist() if find_zones(name)]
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
        is_compact = np.asarray(
            pc.match_substring_regex(texts, COMPACT_CLOCK_PATTERN).fill_null(False)
        )
        if is_compact.mean() < 0.9:
            return times
        texts = pc.replace_substring_regex(texts, COMPACT_CLOCK_PATTERN, r"\1:\2:\3")
    if pa.types.is_timestamp(dates.type):
        dates = dates.cast(pa.date32())
    return pc.binary_join_element_wise(pc.utf8_trim_whitespace(dates.cast(pa.string())), texts, "T")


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
