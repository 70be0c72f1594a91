"""Refuses a count table in which an unread column contradicts the one that is read."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.importers.counts import cells
from gammamesh.importers.counts.blocks import Block
from gammamesh.importers.counts.cells import CellError, Times, Values
from gammamesh.importers.counts.format import GROSS_COUNT_NAMES, CountUnit
from gammamesh.importers.counts.labels import split_label
from gammamesh.importers.counts.row_selector import Mask
from gammamesh.importers.table import normalize_name
from gammamesh.model.errors import InputError

Rows = NDArray[np.intp]

MIN_ROW_COUNT = 20
"""Fewer of one detector's values show no pattern."""
MIN_INDEX_STEP_SHARE, MAX_COUNT_STEP_SHARE = 0.9, 0.5
"""The share of the most frequent step: in a sample number with gaps, and in Poisson counts."""
MAX_STEADY_DISPERSION = 0.3
"""The variance over the mean, which is 1 for counts and 0.7 with much dead time."""
MIN_SAME_CORRELATION = 0.5
"""Of the steps of two columns that hold one rate, after their rounding."""
MIN_MINUTE_STEP_S = 57
"""A minute, less jitter."""
MAX_DIFFERING_SHARE = 0.25
"""Of the rows in which two rates of one interval differ by more than their rounding."""
SUBSECOND_PATTERN = r"(:\d\d:\d\d|^\d{9,})[.,]\d+"


class IdUsage:
    """Refuses a column that names another detector for each, unlike a row or gateway number.

    All blocks are judged together, since one may hold only the detectors of one gateway.
    """

    def __init__(self) -> None:
        self._ids: dict[str, tuple[set[int], set[int]]] = {}
        """By the column's name: the detectors that are read, and those that it names."""
        self._errors: dict[str, InputError] = {}

    def add_block(self, block: Block, detectors: NDArray[np.int32], is_kept: Mask) -> None:
        rows = np.flatnonzero(is_kept)
        for position in block.layout.alternatives.get("detector_id", ()):
            with suppress(pa.ArrowException):  # A Parquet column of bytes or lists is no field.
                self._add_column(block, position, rows, detectors[rows])

    def check_conflicts(self) -> None:
        for name, error in self._errors.items():
            detectors, others = self._ids[name]
            if 2 * len(others) > len(detectors):
                raise error

    def _add_column(
        self, block: Block, position: int, rows: Rows, detectors: NDArray[np.int32]
    ) -> None:
        find_row, ids = block.layout.vocabulary.ids.find_row, block.arrays[position].take(rows)
        if len(ids.unique()) == len(ids):
            return
        others = cells.map_texts(
            ids, lambda texts: np.fromiter(map(find_row, texts.to_pylist()), int)
        )
        is_known = others >= 0
        rows, detectors, others = rows[is_known], detectors[is_known], others[is_known]
        if not (is_different := others != detectors).any():
            return
        distinct = np.unique(detectors)
        if len(np.unique(others << 32 | detectors)) >= min(len(others), 2 * len(distinct)):
            return
        name, row = block.layout.header.header[position], int(rows[is_different.argmax()])
        all_detectors, all_others = self._ids.setdefault(name, (set(), set()))
        all_detectors.update(distinct.tolist())
        all_others.update(np.unique(others).tolist())
        cause = "{} and {} name different detectors of the site"
        error = _build_error(block, row, "detector_id", position, cause)
        self._errors.setdefault(name, InputError(f"{block.locate_row(row)}: {error}"))


def check_column_conflicts(
    block: Block, times_s: Times, detectors: NDArray[np.int32], is_kept: Mask, values: Values
) -> None:
    """Raise CellError with the first such row. `values` are those of the first count column."""
    alternatives, rows = block.layout.alternatives, np.flatnonzero(is_kept)
    if not len(rows):
        return
    for field, positions in alternatives.items():
        for position in positions:
            with suppress(pa.ArrowException):  # A Parquet column of bytes or lists is no field.
                if field == "timestamp":
                    _check_times(block, position, rows)
                elif field == "count":
                    _check_gross_counts(block, position, rows, times_s, detectors, values)
                    read = rows[values[rows] >= 0]
                    _check_counts(block, position, read, times_s, detectors, values)
                    _check_steady_counts(block, position, read, detectors, values)


def _build_error(block: Block, row: int, field: str, position: int, cause: str) -> CellError:
    """`cause` has placeholders for the names of the column that is read, and of `position`."""
    layout = block.layout
    positions = layout.positions.get(field, layout.values[0].position), position
    names = [repr(layout.header.header[item]) for item in positions]
    return CellError(row, f"{cause.format(*names)}; --column {field}=NAME chooses the column")


def _check_times(block: Block, position: int, rows: Rows) -> None:
    """Refuse the tables of several loggers side by side, unless their seconds are equal."""
    layout = block.layout
    fields = (
        field
        for name, _ in split_label(layout.header.header[position])
        for field in layout.vocabulary.labels.find_fields(name)
    )
    field = "date" if "date" in layout.positions and "date" in fields else "timestamp"
    texts, others = (
        pc.replace_substring_regex(
            pc.utf8_trim_whitespace(block.arrays[item].take(rows).cast(pa.string()).fill_null("")),
            SUBSECOND_PATTERN,
            r"\1",
        )
        for item in (layout.positions[field], position)
    )
    is_different = np.asarray(pc.and_(pc.not_equal(texts, others), pc.not_equal(others, "")))
    if is_different.any():
        cause = "the times in {} and {} differ, so each logger needs a file of its own"
        raise _build_error(block, int(rows[is_different.argmax()]), "timestamp", position, cause)


def _parse_column(block: Block, position: int, rows: Rows) -> Values:
    """Return the numbers of column `position` in `rows`, or NaN if it holds none."""
    with suppress(CellError):
        return cells.parse_values(block.arrays[position].take(rows), block.decimal_separator)
    return np.full(len(rows), np.nan)


def _check_gross_counts(
    block: Block,
    position: int,
    all_rows: Rows,
    times_s: Times,
    detectors: NDArray[np.int32],
    values: Values,
) -> None:
    """Refuse counts that are missing or lower where the gross counts at `position` are positive."""
    names = block.layout.header.normalized_names
    is_gross = names[position] in map(normalize_name, GROSS_COUNT_NAMES)
    if not is_gross or names[block.layout.values[0].position] not in ("count", "counts"):
        return
    rows = all_rows[np.lexsort((times_s[all_rows], detectors[all_rows]))]
    others = _parse_column(block, position, rows).astype(float)
    rows, others = rows[others > 0], others[others > 0]
    steps = np.diff(others)[np.diff(detectors[rows]) == 0]
    if len(steps) and np.mean(steps >= 0) >= MIN_INDEX_STEP_SHARE:
        return  # a running total
    is_below = ~(values[rows] >= others)
    if np.count_nonzero(is_below) > MAX_DIFFERING_SHARE * len(rows):
        cause = "{} is empty or below {}, so it may hold net or neutron counts"
        raise _build_error(block, int(rows[is_below].min()), "count", position, cause)


def _check_counts(
    block: Block,
    position: int,
    all_rows: Rows,
    all_times_s: Times,
    detectors: NDArray[np.int32],
    all_values: Values,
) -> None:
    """Refuse a sample number, and one second's rate beside that of its minute."""
    rows = all_rows[detectors[all_rows] == detectors[all_rows[:1]]]
    times_s, values = all_times_s[rows], all_values[rows]
    others = _parse_column(block, position, rows)
    if np.count_nonzero(is_read := others >= 0) < MIN_ROW_COUNT:
        return
    values, others = values[is_read].astype(float), others[is_read].astype(float)
    layout, row = block.layout, int(rows[0])
    is_alive = np.median(values) > 0
    is_index = is_alive and _compute_step_share(values) >= MIN_INDEX_STEP_SHARE
    if is_index and _compute_step_share(others) < MAX_COUNT_STEP_SHARE:
        # One detector alone may be frozen.
        ordered = all_rows[np.argsort(detectors[all_rows], kind="stable")]
        if _compute_step_share(all_values[ordered].astype(float)) >= MIN_INDEX_STEP_SHARE:
            cause = "{} is constant or numbers the rows, unlike {}"
            raise _build_error(block, row, "count", position, cause)
    unit, other_unit = layout.values[0].unit, layout.find_count_unit(position)
    is_rate_pair = (unit.unit, other_unit.unit) == (CountUnit.CPS, CountUnit.CPM)
    if is_rate_pair and np.median(np.abs(np.diff(times_s))) >= MIN_MINUTE_STEP_S:
        errors_cps = np.abs(unit.factor * values - other_unit.factor * others / 60)
        if np.mean(errors_cps >= 1) > MAX_DIFFERING_SHARE:
            cause = "{} and {} give different rates, so the first may hold one second of each row"
            raise _build_error(block, row, "count", position, cause)


def _check_steady_counts(
    block: Block, position: int, rows: Rows, detectors: NDArray[np.int32], values: Values
) -> None:
    """Refuse values without a unit that are too steady for counts, beside ones that may be counts.

    Mean rates are steady too, but another column of the same pulses then varies with them.
    """
    layout = block.layout
    if layout.values[0].unit.unit:
        return
    rows = rows[np.argsort(detectors[rows], kind="stable")]
    columns = np.array([values[rows], _parse_column(block, position, rows)], float)
    steps, totals = np.diff(columns), columns[:, 1:] + columns[:, :-1]
    is_pair = (np.diff(detectors[rows]) == 0) & (totals > np.abs(steps)).all(axis=0)
    if np.count_nonzero(is_pair) < MIN_ROW_COUNT:
        return
    steps, totals = steps[:, is_pair], totals[:, is_pair]
    dispersion, other_dispersion = np.mean(steps**2 / totals, axis=1)
    is_rival = layout.find_count_unit(position).unit or other_dispersion > MAX_STEADY_DISPERSION
    is_same = steps[0] @ steps[1] > MIN_SAME_CORRELATION * np.linalg.norm(steps, axis=1).prod()
    if dispersion <= MAX_STEADY_DISPERSION and other_dispersion and is_rival and not is_same:
        cause = "{} varies too little for counts, and not with {}, so it may be a number of samples"
        raise _build_error(block, int(rows.min()), "count", position, cause)


def _compute_step_share(values: NDArray[np.float64]) -> float:
    """Return the share of the most frequent difference between consecutive `values`."""
    return float(np.unique(np.diff(values), return_counts=True)[1].max() / (len(values) - 1))
