"""Detects a 12-hour clock without AM or PM, whose rows would sort around an outage of hours."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.planning.files.counts.blocks import Block
from gammamesh.planning.files.counts.cells import CellError, Times, quote_cell
from gammamesh.planning.files.counts.dates import split_date_times
from gammamesh.planning.files.counts.repeated_hour import MAX_STEP_S
from gammamesh.planning.files.counts.time_columns import join_date
from gammamesh.planning.files.counts.timestamps import HOUR_S

HALF_DAY_S = 12 * HOUR_S


def check_clock_wraps(
    block: Block, times_s: Times, detectors: NDArray[np.int32], is_kept: NDArray[np.bool_]
) -> None:
    """Raise CellError if a detector's rows step between the hours 12 and 1, against their order."""
    rows = np.flatnonzero(is_kept)
    if not len(rows) or np.ptp(times_s[rows]) < HALF_DAY_S - MAX_STEP_S:
        return
    rows = rows[np.argsort(detectors[rows], kind="stable")]
    steps_s = np.where(np.diff(detectors[rows]) == 0, np.diff(times_s[rows]), 0)
    padded_s = np.pad(steps_s, 1)
    for index in np.flatnonzero(np.abs(np.abs(steps_s) - HALF_DAY_S) <= MAX_STEP_S).tolist():
        adjacent_s = -np.sign(steps_s[index]) * padded_s[[index, index + 2]]
        if adjacent_s.min() < 0 or not 0 < adjacent_s.max() <= MAX_STEP_S:
            continue
        texts = join_date(block, "timestamp").take(rows[index : index + 2]).cast(pa.string())
        _, _, clock_s = split_date_times(pc.utf8_trim_whitespace(texts), None)
        if set(clock_s // HOUR_S) == {1, 12}:
            raise CellError(
                int(rows[index + 1]),
                f"timestamp {quote_cell(texts, 1)} wraps between the hours 12 and 1; write AM or "
                "PM, or hours from 0 to 23, or sort the rows by time if they have those",
            )
