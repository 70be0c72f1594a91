"""The meaning of a count table's columns, and its rows as arrays."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.model.site import Site
from gammamesh.planning.files.counts.cells import (
    CellError,
    Times,
    Values,
    is_text,
    map_texts,
    parse_times,
    parse_values,
)
from gammamesh.planning.files.counts.format import MILLISECOND_NAMES, UNIT_BY_NAME, CountUnit
from gammamesh.planning.files.table import ColumnNames, Header, unescape_formula

UNKNOWN_DETECTOR = -1
MAX_UNKNOWN_ID_COUNT = 1000
EXPECTED_HEADER = (
    "time_s and one column per detector id, or timestamp,detector_id,count "
    "(--column FIELD=NAME names another column)"
)


class Batch(NamedTuple):
    """Consecutive rows of one file. `detectors` are site file rows.

    In wide format, `values` is [detectors, times_s]. In long format the three are parallel.
    `locate_row` returns the file and line of an index of `times_s`, or of the header for None.
    """

    times_s: Times
    detectors: NDArray[np.int32]
    values: Values
    unit: CountUnit | None
    locate_row: Callable[[int | None], str]

    def select_known_times(self) -> Times:
        """Return the times of the rows that hold a detector of the site."""
        if self.values.ndim == 2:
            return self.times_s
        return np.compress(self.detectors != UNKNOWN_DETECTOR, self.times_s)


class DetectorIds:
    """Matches ids exactly, or ignoring case where that is unambiguous."""

    def __init__(self, site: Site) -> None:
        is_case_significant = len({name.casefold() for name in site.ids}) < len(site.ids)
        self._normalize = str if is_case_significant else str.casefold
        self._rows = {self._normalize(name): row for row, name in enumerate(site.ids)}
        self._exact_ids = pa.array(site.ids, pa.string())
        self.unknown_ids: dict[str, None] = {}

    def find_row(self, name: str) -> int:
        row = self._rows.get(self._normalize(name))
        if row is None:
            row = self._rows.get(self._normalize(unescape_formula(name)), UNKNOWN_DETECTOR)
        return row

    def parse_ids(self, texts: pa.Array) -> NDArray[np.int32]:
        """Return the site rows of `texts`, and record the ids that the site lacks."""
        rows = np.array(pc.index_in(texts, self._exact_ids).fill_null(UNKNOWN_DETECTOR), np.int32)
        inexact = np.flatnonzero(rows == UNKNOWN_DETECTOR)
        for index, name in zip(inexact.tolist(), texts.take(inexact).to_pylist(), strict=True):
            if not name:
                raise CellError(index, "detector_id is empty")
            rows[index] = row = self.find_row(name)
            if row == UNKNOWN_DETECTOR and len(self.unknown_ids) < MAX_UNKNOWN_ID_COUNT:
                self.unknown_ids[name[:80]] = None
        return rows


class Schema:
    """`columns` lists the indexes of the columns that `build_batch` needs."""

    def __init__(self, header: Header, names: ColumnNames, ids: DetectorIds) -> None:
        self._header, self._ids = header, ids
        fields = header.find_columns(names)
        if "timestamp" not in fields:
            raise header.build_error(header.header_line, f"expected {EXPECTED_HEADER}")
        self._time_column = fields["timestamp"]
        is_time_of_day = header.normalized_names[self._time_column] == "time"
        self._date_column = header.find_column("date") if is_time_of_day else None
        self._id_column = None
        self._value_columns = self._find_detector_columns()
        self._is_wide, self._unit = bool(self._value_columns), None
        if not self._is_wide and "count" in fields:
            self._id_column = fields.get("detector_id")
            self._unit = UNIT_BY_NAME.get(header.normalized_names[fields["count"]])
            file_name = header.path.name.removesuffix(".gz").rpartition(".")[0]
            if (row := ids.find_row(file_name)) != UNKNOWN_DETECTOR or self._id_column is not None:
                self._value_columns = {row: fields["count"]}
        if not self._value_columns:
            raise header.build_error(
                header.header_line,
                f"no column is named after a detector of the site; expected {EXPECTED_HEADER}; "
                f"found {','.join(header.header[:8])[:80]!r}",
            )
        columns = {self._time_column, self._date_column, self._id_column}
        self.columns = sorted(
            {*self._value_columns.values(), *(c for c in columns if c is not None)}
        )

    def _find_detector_columns(self) -> dict[int, int]:
        """Return the column of each site row that has one."""
        columns: dict[int, int] = {}
        for column, name in enumerate(self._header.header):
            row = self._ids.find_row(name)
            if row != UNKNOWN_DETECTOR and columns.setdefault(row, column) != column:
                line = self._header.header_line
                raise self._header.build_error(line, f"column {name!r} appears twice")
        return columns

    def build_batch(
        self, arrays: Mapping[int, pa.Array], decimal_separator: str, get_line: Callable[[int], int]
    ) -> Batch:
        """Parse `arrays`, keyed by column. Raise CellError with the row of an invalid cell."""
        name = self._header.normalized_names[self._time_column]
        times_s = parse_times(self._join_date(arrays), name in MILLISECOND_NAMES)
        values = self._parse_values(arrays, decimal_separator)
        detectors = np.array(list(self._value_columns), np.int32)
        if self._id_column is not None:
            detectors, values = map_texts(arrays[self._id_column], self._ids.parse_ids), values[0]
        elif not self._is_wide:
            detectors, values = detectors.repeat(len(times_s)), values[0]
        return Batch(
            times_s,
            detectors,
            values,
            self._unit,
            lambda row: self._header.format_location(
                self._header.header_line if row is None else get_line(row)
            ),
        )

    def _join_date(self, arrays: Mapping[int, pa.Array]) -> pa.Array:
        times = arrays[self._time_column]
        if self._date_column is None or not str(times[0]).strip()[:3].count(":"):
            return times
        parts = [arrays[self._date_column].cast(pa.string()), times.cast(pa.string())]
        return pc.binary_join_element_wise(*map(pc.utf8_trim_whitespace, parts), "T")

    def _parse_values(self, arrays: Mapping[int, pa.Array], decimal_separator: str) -> Values:
        """Return [value columns, rows]."""
        columns = list(self._value_columns.values())
        parts, row_count = [arrays[column] for column in columns], len(arrays[columns[0]])
        if len({part.type for part in parts}) > 1:
            common_type = pa.string() if any(map(is_text, parts)) else pa.float64()
            parts = [part.cast(common_type, safe=False) for part in parts]
        try:
            return parse_values(pa.concat_arrays(parts), decimal_separator).reshape(-1, row_count)
        except CellError as error:
            index, row = divmod(error.index, row_count)
            raise CellError(
                row, f"{error} (column {self._header.header[columns[index]]!r})"
            ) from None
