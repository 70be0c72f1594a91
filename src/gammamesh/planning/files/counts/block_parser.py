"""Turns one block's cells into batches of readings, and accounts for each cell that gives none."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.model.errors import InputError
from gammamesh.model.reading import MAX_COUNT, NO_READING
from gammamesh.planning.files.counts import cells, time_columns
from gammamesh.planning.files.counts.blocks import Block
from gammamesh.planning.files.counts.cell_grid import CellGrid
from gammamesh.planning.files.counts.cells import UNREADABLE, CellError, Times, Values, quote_cell
from gammamesh.planning.files.counts.detector_ids import EMPTY_ID, UNKNOWN_DETECTOR
from gammamesh.planning.files.counts.format import CountUnit
from gammamesh.planning.files.counts.layout import (
    DOSE_CAUSE,
    DurationColumn,
    describe_unknown_unit,
    is_device_name,
)
from gammamesh.planning.files.counts.metadata import parse_metadata
from gammamesh.planning.files.counts.omissions import Omission, Omissions
from gammamesh.planning.files.counts.quantities import StatedUnit, is_dose_unit, parse_unit
from gammamesh.planning.files.counts.schema import Batch
from gammamesh.planning.files.counts.timestamps import Instants, TimeParser
from gammamesh.planning.files.table import Header, describe_width, normalize_name

MAX_INSPECTED_ROW_COUNT = 200
"""Of a block's rows without a time that hold text, so many are checked for a new header."""
MIN_LOG_ROW_COUNT, LOG_SPAN_TOLERANCE = 5, 0.25
"""The starts of so many rows span a log's duration to within this fraction."""
TIME_OF_DAY_PATTERN = re.compile(r"\d\d?:[\d:.,]+ ?(?:[AP]M)?")
REPEATED_HOUR_CAUSE = (
    "is in the hour that repeats when daylight saving time ends, and the order of the rows does "
    "not show in which pass"
)

Mask = NDArray[np.bool_]


class BlockParser:
    """`times_s` has the rows' times: one of `instants`, or NaN if neither is certain."""

    def __init__(
        self,
        block: Block,
        time_parser: TimeParser,
        instants: Instants,
        times_s: Times,
        omissions: Omissions,
    ) -> None:
        self._block, self._layout, self._omissions = block, block.layout, omissions
        self._time_parser, self._instants, self._times_s = time_parser, instants, times_s
        self._is_kept = np.ones(len(times_s), bool)

    def build_batches(self) -> Iterator[Batch]:
        """Yield one batch for each unit. Raise CellError with the row of an ambiguous cell."""
        self._skip_untimed_rows()
        detectors = self._parse_detectors()
        row_units = self._split_by_unit()
        self._omissions.row_count += int(np.count_nonzero(self._is_kept))
        values = self._parse_values()
        durations_s = self._parse_durations(self._layout.duration, values)
        if durations_s is None and "end_time" in self._layout.positions:
            spans_s = time_columns.compute_spans(self._block, self._time_parser, self._instants)
            durations_s = self._remove_unmeasured(
                self._layout.positions["end_time"], spans_s, values
            )
        groups = defaultdict(list)
        for index, column in enumerate(self._layout.values):
            groups[column.unit, column.duration].append(index)
        for (column_unit, duration_column), indexes in groups.items():
            part = values if len(groups) == 1 else values[indexes]
            own_s = self._parse_durations(duration_column, part)
            if self._layout.is_wide:
                detectors = np.array([self._layout.values[i].detector for i in indexes], np.int32)
            batch = Batch(
                self._times_s,
                detectors,
                part if self._layout.is_wide else part[0],
                None,
                self._block.locate_row,
                durations_s if own_s is None else own_s,
            )
            for row_unit, is_selected in row_units.items():
                if is_selected.any():
                    stated = self._apply_unit(batch, row_unit or column_unit)
                    yield stated.select_rows(is_selected)

    def _skip_rows(self, kind: Omission, is_skipped: Mask, get_cause: Callable[[int], str]) -> None:
        rows = np.flatnonzero(is_skipped & self._is_kept)
        self._omissions.add_rows(kind, self._block, rows, get_cause)
        self._omissions.row_count += len(rows)
        self._is_kept[rows] = False

    def _skip_untimed_rows(self) -> None:
        """Skip the rows without a certain time, and those whose cells may be in other columns."""
        block, layout = self._block, self._layout
        self._skip_blank_rows(np.flatnonzero(np.isnan(self._instants[0])))
        if (cell_counts := block.cell_counts) is not None:
            first_value = min(column.position for column in layout.values)
            is_ragged = (cell_counts > len(layout.header.header)) | (cell_counts <= first_value)
            self._skip_rows(
                Omission.ROW, is_ragged, lambda row: describe_width(layout.header, cell_counts[row])
            )
        if (is_untimed := np.isnan(self._times_s)).any():
            texts = time_columns.join_date(block, "timestamp")
            self._skip_rows(
                Omission.ROW,
                np.isnan(self._instants[0]),
                lambda row: _describe_timestamp(quote_cell(texts, row)),
            )
            self._skip_rows(
                Omission.REPEATED_HOUR,
                is_untimed,
                lambda row: f"timestamp {quote_cell(texts, row)} {REPEATED_HOUR_CAUSE}",
            )

    def _skip_blank_rows(self, untimed_rows: NDArray[np.intp]) -> None:
        """Skip blank rows and repeated headers. Refuse a header or metadata that differs."""
        header = self._layout.header
        inspected_count = 0
        for row in untimed_rows.tolist() if header.header_line else ():
            line, row_cells = self._block.get_row(row)
            if not row_cells or list(map(normalize_name, row_cells)) == header.normalized_names:
                self._is_kept[row] = False
            elif (inspected_count := inspected_count + 1) > MAX_INSPECTED_ROW_COUNT:
                return
            elif self._is_new_format(Header(header.path, row_cells, line)):
                raise InputError(
                    f"{header.format_location(line)}: {','.join(row_cells)[:80]!r} starts a table "
                    "with other columns or metadata; save each table as its own file"
                )

    def _is_new_format(self, row: Header) -> bool:
        vocabulary = self._layout.vocabulary
        with suppress(CellError):
            metadata = parse_metadata([";".join(row.header)], vocabulary.labels)
            if vocabulary.ids.find_row(metadata.detector_id) == UNKNOWN_DETECTOR:
                metadata = metadata._replace(detector_id="")
            if any(
                new and new != old for new, old in zip(metadata, self._layout.metadata, strict=True)
            ):
                return True
        has_time = self._layout.is_index_time or vocabulary.has_timestamp(row)
        return has_time and vocabulary.is_header(row)

    def _parse_detectors(self) -> NDArray[np.int32]:
        """Return each row's detector in a long table, and leave out those of other sites."""
        layout = self._layout
        if layout.is_wide or (ids := self._block.get_field("detector_id")) is None:
            return np.full(len(self._times_s), layout.values[0].detector, np.int32)
        rows = np.flatnonzero(self._is_kept)
        if len(rows) == len(ids):
            detectors = cells.map_texts(ids, layout.vocabulary.ids.parse_ids)
        else:
            detectors = np.zeros(len(ids), np.int32)
            detectors[rows] = cells.map_texts(ids.take(rows), layout.vocabulary.ids.parse_ids)
        if detectors.min() < 0:
            self._skip_rows(Omission.ROW, detectors == EMPTY_ID, lambda _: "detector_id is empty")
            rows = np.flatnonzero(detectors == UNKNOWN_DETECTOR)
            self._omissions.add_rows(
                Omission.OTHER_DETECTOR,
                self._block,
                rows,
                lambda row: f"{quote_cell(ids, row)} is not in the site file",
            )
            self._is_kept[rows] = False
        return detectors

    def _split_by_unit(self) -> dict[StatedUnit | None, Mask]:
        """Return the kept rows of each unit in the unit column. None is for rows without one."""
        if (column := self._block.get_field("unit")) is None:
            return {None: self._is_kept}
        codes: dict[StatedUnit | None, int] = {}

        def encode_unit(text: str) -> int:
            unit = parse_unit(text)
            is_unstated = text.lower() in cells.MISSING_MARKERS or is_device_name(text)
            is_other = unit is None and (is_dose_unit(text) or not is_unstated)
            return UNREADABLE if is_other else codes.setdefault(unit, len(codes))

        def describe_unit(row: int) -> str:
            text = quote_cell(column, row)
            return (
                f"unit {text} is {DOSE_CAUSE}"
                if is_dose_unit(text[1:-1])
                else describe_unknown_unit(text)
            )

        row_codes = cells.map_texts(
            column, lambda texts: np.array([*map(encode_unit, texts.to_pylist())])
        )
        self._skip_rows(Omission.OTHER_UNIT, row_codes == UNREADABLE, describe_unit)
        return {unit: self._is_kept & (row_codes == code) for unit, code in codes.items()}

    def _parse_values(self) -> Values:
        """Return [value columns, rows]. Rows that are not kept have NO_READING."""
        block, columns = self._block, self._layout.values
        positions = np.array([column.position for column in columns])
        joined, shape = _join_columns(block, positions, self._is_kept)
        is_grid = isinstance(block.arrays, CellGrid)
        try:
            values = cells.parse_values(joined, block.decimal_separator).reshape(shape)
        except CellError as error:
            major, minor = divmod(error.index, shape[1])
            row, position = (major, minor) if is_grid else (minor, positions[major])
            raise CellError(
                row, f"{error} (column {self._layout.header.header[position]!r})"
            ) from None
        values = np.ascontiguousarray(values.take(positions, axis=1).T) if is_grid else values
        for index in np.flatnonzero(values.min(axis=1) == UNREADABLE).tolist():
            rows = np.flatnonzero(values[index] == UNREADABLE)
            self._add_cells(
                columns[index].position, rows, "count", f"a plain number from 0 to {MAX_COUNT}"
            )
            values[index, rows] = NO_READING
        return values

    def _add_cells(self, position: int, rows: NDArray[np.intp], name: str, expected: str) -> None:
        array = self._block.arrays[position]
        self._omissions.add_cells(
            self._block,
            position,
            rows,
            lambda row: f"{name} {quote_cell(array, row)} is not {expected}",
        )

    def _parse_durations(self, column: DurationColumn | None, values: Values) -> Times | None:
        durations_s = time_columns.parse_duration_column(self._block, column) if column else None
        if column is None or durations_s is None:
            return None
        return self._remove_unmeasured(column.position, durations_s, values)

    def _remove_unmeasured(self, position: int, durations_s: Times, values: Values) -> Times:
        """Set the `values` whose measuring time is unreadable or 0 to NO_READING."""
        is_invalid = durations_s == UNREADABLE
        rows = np.flatnonzero(is_invalid & (values != NO_READING).any(axis=0))
        self._add_cells(position, rows, "measuring time", "a duration above 0 s and up to a day")
        values[:, rows] = NO_READING
        return np.where(is_invalid, np.nan, durations_s)

    def _get_metadata_duration(self, batch: Batch) -> float | None:
        """Return None if the duration is about the span of the rows, and so that of the log."""
        if not (duration_s := self._layout.metadata.duration_s):
            return None
        times_s, detectors = batch.times_s[self._is_kept], batch.detectors
        if not self._layout.is_wide:
            times_s = times_s[detectors[self._is_kept] == detectors[self._is_kept.argmax()]]
        is_span = abs(np.ptp(times_s) / duration_s - 1) <= LOG_SPAN_TOLERANCE
        return None if is_span and len(times_s) >= MIN_LOG_ROW_COUNT else duration_s

    def _apply_unit(self, batch: Batch, stated: StatedUnit) -> Batch:
        """Scale the values to `stated.unit`, and sums to what they would be without dead time."""
        values, durations_s = batch.values, batch.durations_s
        dead_times = self._block.get_field("dead_time_percent")
        if stated.factor != 1:
            values = cells.scale_values(values, stated.factor)
        elif (
            dead_times is not None
            and stated.unit in (None, CountUnit.SUM)
            and values.dtype.kind == "i"
        ):
            live_fractions = 1 - cells.parse_percentages(dead_times) / 100
            values = cells.narrow_type(np.rint(cells.scale_values(values, 1 / live_fractions)))
        if default_s := stated.duration_s or self._get_metadata_duration(batch):
            durations_s = (
                np.full(len(batch.times_s), default_s)
                if durations_s is None
                else np.nan_to_num(durations_s, nan=default_s)
            )
        return batch._replace(values=values, unit=stated.unit, durations_s=durations_s)


def _join_columns(
    block: Block, positions: NDArray[np.intp], is_kept: Mask
) -> tuple[pa.Array, tuple[int, int]]:
    """Return the cells of the kept rows in `positions`, with nulls for others, and their shape.

    That is [rows, all columns] for a CellGrid, and else [positions, rows].
    """
    if isinstance(block.arrays, CellGrid):
        is_read = np.zeros(len(block.arrays), bool)
        is_read[positions] = True
        return block.arrays.select_cells(is_kept[:, None] & is_read), block.arrays.shape
    parts = [block.arrays[position] for position in positions.tolist()]
    if len({part.type for part in parts}) > 1:
        common_type = pa.string() if any(map(cells.is_text, parts)) else pa.float64()
        parts = [part.cast(common_type, safe=False) for part in parts]
    joined = pa.concat_arrays(parts)
    if not is_kept.all():
        joined = pc.if_else(np.tile(is_kept, len(parts)), joined, None)
    return joined, (len(parts), block.row_count)


def _describe_timestamp(quoted_text: str) -> str:
    if TIME_OF_DAY_PATTERN.fullmatch(quoted_text[1:-1]):
        return f"timestamp {quoted_text} has no date; --column date=NAME names a column of dates"
    return (
        f"timestamp {quoted_text} is not a time of this log in seconds, Unix time or "
        "a form such as ISO 8601: 2026-03-01T14:05:00Z"
    )
