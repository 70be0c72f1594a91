"""Which rows of a block hold counts of the site's detectors. Each other row is accounted for."""

import re
from collections.abc import Callable
from contextlib import suppress

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from gammamesh.importers.counts import cells, time_columns
from gammamesh.importers.counts.blocks import Block
from gammamesh.importers.counts.cells import UNREADABLE, CellError, Times, quote_cell
from gammamesh.importers.counts.detector_ids import EMPTY_ID, UNKNOWN_DETECTOR
from gammamesh.importers.counts.layout import (
    DOSE_CAUSE,
    describe_unknown_unit,
    is_device_name,
    is_proper_name,
)
from gammamesh.importers.counts.metadata import parse_metadata
from gammamesh.importers.counts.quantities import StatedUnit, is_dose_unit, parse_unit
from gammamesh.importers.counts.skipped_rows import SkippedRowCounter, SkipReason
from gammamesh.importers.counts.timestamps import Instants
from gammamesh.importers.table import MISSING_MARKERS, Header, describe_width, normalize_name
from gammamesh.model.errors import InputError

MAX_INSPECTED_ROW_COUNT = 200
"""Of a block's rows without a time that hold text, so many are checked for a new header."""
TIME_OF_DAY_PATTERN = re.compile(r"\d\d?:[\d:.,]+ ?(?:[AP]M)?")
REPEATED_HOUR_CAUSE = (
    "is in the hour that repeats when daylight saving time ends, and the order of the rows does "
    "not show in which pass"
)

Mask = NDArray[np.bool_]


class RowSelector:
    """Each public method clears `is_kept` for further rows, and adds them to `skipped_rows`."""

    def __init__(self, block: Block, skipped_rows: SkippedRowCounter) -> None:
        self._block, self._layout, self._skipped_rows = block, block.layout, skipped_rows
        self.is_kept = np.ones(block.row_count, bool)

    def _skip_rows(
        self, kind: SkipReason, is_skipped: Mask, get_cause: Callable[[int], str]
    ) -> None:
        rows = np.flatnonzero(is_skipped & self.is_kept)
        self._skipped_rows.add_rows(kind, self._block, rows, get_cause)
        self._skipped_rows.row_count += len(rows)
        self.is_kept[rows] = False

    def skip_untimed_rows(self, instants: Instants, times_s: Times) -> None:
        """Skip the rows without a certain time, and those whose cells may be in other columns."""
        block, layout = self._block, self._layout
        self._skip_blank_rows(np.flatnonzero(np.isnan(instants[0])))
        if (cell_counts := block.cell_counts) is not None:
            # Nothing shows which cell a short row lacks.
            is_ragged = (cell_counts > len(layout.header.header)) | (
                cell_counts <= layout.columns[-1]
            )
            self._skip_rows(
                SkipReason.ROW,
                is_ragged,
                lambda row: describe_width(layout.header, cell_counts[row]),
            )
        if (is_untimed := np.isnan(times_s)).any():
            texts = time_columns.join_date(block, "timestamp")
            self._skip_rows(
                SkipReason.ROW,
                np.isnan(instants[0]),
                lambda row: _describe_timestamp(quote_cell(texts, row)),
            )
            self._skip_rows(
                SkipReason.REPEATED_HOUR,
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
                self.is_kept[row] = False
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

    def parse_detectors(self) -> NDArray[np.int32]:
        """Return each row's detector in a long table, and leave out those of other sites."""
        layout = self._layout
        if layout.is_wide or (ids := self._block.get_field("detector_id")) is None:
            return np.full(self._block.row_count, layout.values[0].detector, np.int32)
        rows = np.flatnonzero(self.is_kept)
        if len(rows) == len(ids):
            detectors = cells.map_texts(ids, layout.vocabulary.ids.parse_ids)
        else:
            detectors = np.zeros(len(ids), np.int32)
            detectors[rows] = cells.map_texts(ids.take(rows), layout.vocabulary.ids.parse_ids)
        if detectors.min() < 0:
            self._skip_rows(SkipReason.ROW, detectors == EMPTY_ID, lambda _: "detector_id is empty")
            rows = np.flatnonzero(detectors == UNKNOWN_DETECTOR)
            self._skipped_rows.add_rows(
                SkipReason.OTHER_DETECTOR,
                self._block,
                rows,
                lambda row: f"{quote_cell(ids, row)} is not in the site file",
            )
            self.is_kept[rows] = False
        return detectors

    def split_by_unit(self) -> dict[StatedUnit | None, Mask]:
        """Return the kept rows of each unit in the unit column. None is for rows without one."""
        if (column := self._block.get_field("unit")) is None:
            return {None: self.is_kept}
        codes: dict[StatedUnit | None, int] = {}

        def encode_units(texts: pa.Array) -> NDArray[np.int64]:
            units = texts.to_pylist()
            has_only_names = all(map(is_proper_name, filter(None, units)))
            return np.array([encode_unit("" if has_only_names else text) for text in units])

        def encode_unit(text: str) -> int:
            unit = parse_unit(text)
            is_unstated = text.lower() in MISSING_MARKERS or is_device_name(text)
            is_other = unit is None and (is_dose_unit(text) or not is_unstated)
            return UNREADABLE if is_other else codes.setdefault(unit, len(codes))

        def describe_unit(row: int) -> str:
            text = quote_cell(column, row)
            return (
                f"unit {text} is {DOSE_CAUSE}"
                if is_dose_unit(text[1:-1])
                else describe_unknown_unit(text)
            )

        row_codes = cells.map_texts(column, encode_units)
        self._skip_rows(SkipReason.OTHER_UNIT, row_codes == UNREADABLE, describe_unit)
        return {unit: self.is_kept & (row_codes == code) for unit, code in codes.items()}


def _describe_timestamp(quoted_text: str) -> str:
    if TIME_OF_DAY_PATTERN.fullmatch(quoted_text[1:-1]):
        return f"timestamp {quoted_text} has no date; --column date=NAME names a column of dates"
    return (
        f"timestamp {quoted_text} is not a time of this log in seconds, Unix time or "
        "a form such as ISO 8601: 2026-03-01T14:05:00Z"
    )
