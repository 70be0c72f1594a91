"""Refuses a count table in which an unread column contradicts the one that is read."""

from contextlib import suppress

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.planning.files.counts import cells
from gammamesh.planning.files.counts.blocks import Block
from gammamesh.planning.files.counts.cells import CellError, Times, Values
from gammamesh.planning.files.counts.format import CountUnit
from gammamesh.planning.files.counts.row_selector import Mask

Rows = NDArray[np.intp]

MIN_ROW_COUNT = 20
"""Fewer of one detector's values show no pattern."""
MIN_INDEX_STEP_SHARE, MAX_COUNT_STEP_SHARE = 0.9, 0.5
"""The share of the most frequent step: in a sample number with gaps, and in Poisson counts."""
MIN_MINUTE_STEP_S = 57
"""A minute, less jitter."""
MAX_DIFFERING_SHARE = 0.25
"""Of the rows in which two rates of one interval differ by more than their rounding."""


def check_alternatives(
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
                elif field == "detector_id":
                    _check_ids(block, position, rows, detectors[rows])
                else:
                    own = rows[(detectors[rows] == detectors[rows[0]]) & (values[rows] >= 0)]
                    _check_counts(block, position, own, times_s[own], values[own])


def _build_error(block: Block, row: int, field: str, position: int, cause: str) -> CellError:
    """`cause` has placeholders for the names of the column that is read, and of `position`."""
    layout = block.layout
    positions = layout.positions.get(field, layout.values[0].position), position
    names = [repr(layout.header.header[item]) for item in positions]
    return CellError(row, f"{cause.format(*names)}; --column {field}=NAME chooses the column")


def _check_times(block: Block, position: int, rows: Rows) -> None:
    """Refuse the tables of several loggers side by side, unless their times are equal."""
    texts, others = (
        pc.utf8_trim_whitespace(block.arrays[item].take(rows).cast(pa.string()).fill_null(""))
        for item in (block.layout.positions["timestamp"], position)
    )
    is_different = np.asarray(pc.and_(pc.not_equal(texts, others), pc.not_equal(others, "")))
    if is_different.any():
        cause = "the times in {} and {} differ, so each logger needs a file of its own"
        raise _build_error(block, int(rows[is_different.argmax()]), "timestamp", position, cause)


def _check_ids(block: Block, position: int, rows: Rows, detectors: NDArray[np.int32]) -> None:
    """Refuse a column that names another detector for each, unlike a row or gateway number."""
    find_row, ids = block.layout.vocabulary.ids.find_row, block.arrays[position].take(rows)
    if len(ids.unique()) == len(ids):
        return
    others = cells.map_texts(ids, lambda texts: np.fromiter(map(find_row, texts.to_pylist()), int))
    is_known = others >= 0
    if not (is_different := is_known & (others != detectors)).any():
        return
    detectors, others = detectors[is_known], others[is_known]
    pair_count = len(np.unique(others << 32 | detectors))
    detector_count, other_count = len(np.unique(detectors)), len(np.unique(others))
    if pair_count < min(len(others), 2 * detector_count) and 2 * other_count > detector_count:
        cause = "{} and {} name different detectors of the site"
        raise _build_error(block, int(rows[is_different.argmax()]), "detector_id", position, cause)


def _check_counts(block: Block, position: int, rows: Rows, times_s: Times, values: Values) -> None:
    """Refuse a sample number, and one second's rate beside that of its minute."""
    others = np.full(len(rows), np.nan)
    with suppress(CellError):
        others = cells.parse_values(block.arrays[position].take(rows), block.decimal_separator)
    if np.count_nonzero(is_read := others >= 0) < MIN_ROW_COUNT:
        return
    values, others = values[is_read].astype(float), others[is_read].astype(float)
    layout, row = block.layout, int(rows[0])
    is_index = _compute_step_share(values) >= MIN_INDEX_STEP_SHARE
    if is_index and _compute_step_share(others) < MAX_COUNT_STEP_SHARE:
        cause = "{} is constant or numbers the rows, unlike {}"
        raise _build_error(block, row, "count", position, cause)
    unit, other_unit = layout.values[0].unit, layout.find_count_unit(position)
    is_rate_pair = (unit.unit, other_unit.unit) == (CountUnit.CPS, CountUnit.CPM)
    if is_rate_pair and np.median(np.abs(np.diff(times_s))) >= MIN_MINUTE_STEP_S:
        errors_cps = np.abs(unit.factor * values - other_unit.factor * others / 60)
        if np.mean(errors_cps >= 1) > MAX_DIFFERING_SHARE:
            cause = "{} and {} give different rates, so the first may hold one second of each row"
            raise _build_error(block, row, "count", position, cause)


def _compute_step_share(values: NDArray[np.float64]) -> float:
    """Return the share of the most frequent difference between consecutive `values`."""
    return float(np.unique(np.diff(values), return_counts=True)[1].max() / (len(values) - 1))
