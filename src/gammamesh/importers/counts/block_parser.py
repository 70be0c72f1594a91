"""Turns one block's cells into batches of readings, and accounts for each cell that gives none."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.importers.counts import cells, time_columns
from gammamesh.importers.counts.blocks import Block
from gammamesh.importers.counts.cell_grid import CellGrid
from gammamesh.importers.counts.cells import UNREADABLE, CellError, Times, Values, quote_cell
from gammamesh.importers.counts.clock_wraps import check_clock_wraps
from gammamesh.importers.counts.column_conflicts import IdUsage, check_column_conflicts
from gammamesh.importers.counts.duration_doubts import (
    INCLUSIVE_END,
    LIVE_FRACTION,
    Doubt,
    DoubtTally,
)
from gammamesh.importers.counts.format import CountUnit
from gammamesh.importers.counts.layout import (
    DurationColumn,
)
from gammamesh.importers.counts.quantities import StatedUnit
from gammamesh.importers.counts.row_selector import Mask, RowSelector
from gammamesh.importers.counts.schema import Batch
from gammamesh.importers.counts.skipped_rows import SkippedRowCounter
from gammamesh.importers.counts.timestamps import Instants, TimeParser
from gammamesh.model.reading import MAX_COUNT, NO_READING

MIN_LOG_ROW_COUNT, LOG_SPAN_TOLERANCE = 5, 0.25
"""The starts of so many rows span a log's duration to within this fraction."""
STEP_TOLERANCE = 0.05
"""Of the step between rows, for jitter."""


class BlockParser:
    """`times_s` has the rows' times: one of `instants`, or NaN if neither is certain."""

    def __init__(
        self,
        block: Block,
        time_parser: TimeParser,
        instants: Instants,
        times_s: Times,
        skipped_rows: SkippedRowCounter,
        get_tally: Callable[[Doubt], DoubtTally],
    ) -> None:
        self._get_tally = get_tally
        self._block, self._layout, self._skipped_rows = block, block.layout, skipped_rows
        self._time_parser, self._instants, self._times_s = time_parser, instants, times_s
        self._rows = RowSelector(block, skipped_rows)

    def build_batches(self, id_usage: IdUsage) -> Iterator[Batch]:
        """Yield one batch for each unit. Raise CellError with the row of an ambiguous cell."""
        self._rows.skip_untimed_rows(self._instants, self._times_s)
        detectors = self._rows.parse_detectors()
        check_clock_wraps(self._block, self._times_s, detectors, self._rows.is_kept)
        row_units = self._rows.split_by_unit()
        self._skipped_rows.row_count += int(np.count_nonzero(self._rows.is_kept))
        values = self._parse_values()
        id_usage.add_block(self._block, detectors, self._rows.is_kept)
        check_column_conflicts(self._block, self._times_s, detectors, self._rows.is_kept, values[0])
        durations_s = self._parse_durations(self._layout.duration, values)
        self._check_duration_unit(detectors, durations_s)
        self._add_live_times(self._layout.duration, detectors, durations_s)
        if durations_s is None and "end_time" in self._layout.positions:
            spans_s = time_columns.compute_spans(self._block, self._time_parser, self._instants)
            position = self._layout.positions["end_time"]
            if "end_time" not in self._layout.vocabulary.mapping:
                self._add_doubt(INCLUSIVE_END, position, detectors, spans_s, spans_s > 0)
            durations_s = self._remove_unmeasured(position, spans_s, values)
        groups = defaultdict(list)
        for index, column in enumerate(self._layout.values):
            groups[column.unit, column.duration].append(index)
        for (column_unit, duration_column), indexes in groups.items():
            part = values if len(groups) == 1 else values[indexes]
            own_s = self._parse_durations(duration_column, part)
            if self._layout.is_wide:
                detectors = np.array([self._layout.values[i].detector for i in indexes], np.int32)
                row_detectors = np.broadcast_to(detectors[0], self._block.row_count)
                self._add_live_times(duration_column, row_detectors, own_s)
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

    def _parse_values(self) -> Values:
        """Return [value columns, rows]. Rows that are not kept have NO_READING."""
        block, columns = self._block, self._layout.values
        positions = np.array([column.position for column in columns])
        joined, shape = _join_columns(block, positions, self._rows.is_kept)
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
        self._skipped_rows.add_cells(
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

    def _list_first_times(self, detectors: NDArray[np.int32]) -> Times:
        """Return the times of one detector's kept rows."""
        is_kept = self._rows.is_kept
        if not self._layout.is_wide:
            is_kept = is_kept & (detectors == detectors[is_kept.argmax()])
        return self._times_s[is_kept]

    def _add_doubt(
        self,
        doubt: Doubt,
        position: int,
        detectors: NDArray[np.int32],
        durations_s: Times,
        is_used: Mask,
    ) -> None:
        rows = np.flatnonzero(self._rows.is_kept & is_used)
        self._get_tally(doubt).add_rows(
            self._block, position, rows, detectors, self._times_s, durations_s
        )

    def _add_live_times(
        self, column: DurationColumn | None, detectors: NDArray[np.int32], durations_s: Times | None
    ) -> None:
        """Pass on the plain numbers of a live time without a unit. A 1 has only one meaning."""
        if column is None or durations_s is None or not column.may_be_fraction:
            return
        is_used = (durations_s > 0) & (durations_s != 1)
        cell = quote_cell(self._block.arrays[column.position], int(is_used.argmax()))
        if re.fullmatch(r"[\d.,\s]+", cell[1:-1]):
            self._add_doubt(LIVE_FRACTION, column.position, detectors, durations_s, is_used)

    def _check_duration_unit(self, detectors: NDArray[np.int32], durations_s: Times | None) -> None:
        """Refuse a measuring time without a unit that, in minutes, is the step between rows."""
        column, metadata = self._layout.duration, self._layout.metadata
        row = int(self._rows.is_kept.argmax())
        if column is None or durations_s is None:
            number = metadata.duration_s if metadata.is_duration_unitless else None
        else:
            array = self._block.arrays[column.position]
            is_plain = re.fullmatch(cells.NUMBER_PATTERN, quote_cell(array, row)[1:-1])
            has_unit = column.has_unit or pa.types.is_duration(array.type)
            number = durations_s[row] if is_plain and not has_unit else None
        if number and len(steps_s := np.abs(np.diff(self._list_first_times(detectors)))):
            step_s = np.median(steps_s)
            if abs(step_s - 60 * number) < STEP_TOLERANCE * step_s:
                cause = f"the measuring time {number:g} of rows every {step_s:g} s has no unit"
                raise CellError(row, f"{cause}; add (s) or (min) to its name")

    def _get_metadata_duration(self, batch: Batch) -> float | None:
        """Return None if the duration is about the span of the rows, and so that of the log."""
        if not (duration_s := self._layout.metadata.duration_s):
            return None
        times_s = self._list_first_times(batch.detectors)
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
