"""Detects a 12-hour clock without AM or PM, whose rows would sort around an outage of hours."""

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from gammamesh.importers.counts.blocks import Block
from gammamesh.importers.counts.cells import CellError, Times, quote_cell
from gammamesh.importers.counts.dates import split_date_times
from gammamesh.importers.counts.repeated_hour import MAX_STEP_S
from gammamesh.importers.counts.time_columns import join_date
from gammamesh.importers.counts.timestamps import HOUR_S
from gammamesh.model.errors import InputError

HALF_DAY_S = 12 * HOUR_S
OFFSET_STEP_S = 900
"""Every UTC offset is a multiple of this, so such a period lies in one hour of any clock."""
CLOCK_NOTE = "All hours are 1 to 12 without AM or PM, so they are read on a 24-hour clock"
HALF_DAY_PATTERN = r"(?i)\d\s*[ap]\.?m\b"


class ClockUsage:
    """Finds wraps from all times of a log, whatever their order, file or block."""

    def __init__(self) -> None:
        self._is_clock_known = False
        self._times_s: list[Times] = []
        self._locations: dict[float, str] = {}
        """A row of each day, by the time at which that day's clock reads 12:00."""

    def add_block(self, block: Block, times_s: Times) -> None:
        if self._is_clock_known or not len(rows := np.flatnonzero(~np.isnan(times_s))):
            return
        self._times_s.append(np.unique(np.floor(times_s[rows])))
        rows = rows[np.unique(times_s[rows] // OFFSET_STEP_S, return_index=True)[1]]
        texts, clock_s = _read_clocks(block, rows)
        is_in_range = (clock_s >= HOUR_S) & (clock_s < HALF_DAY_S + HOUR_S)
        has_half_day = pc.any(pc.match_substring_regex(texts, HALF_DAY_PATTERN)).as_py()
        self._is_clock_known = has_half_day or not is_in_range.all()
        if not self._is_clock_known:
            noons_s = np.rint(times_s[rows] - clock_s + HALF_DAY_S).tolist()
            for noon_s, row in zip(noons_s, rows.tolist(), strict=True):
                if noon_s not in self._locations:
                    self._locations[noon_s] = block.locate_row(row)

    def list_notes(self) -> list[str]:
        """Say so if no time shows whether the clock has 12 or 24 hours."""
        return [] if self._is_clock_known or not self._times_s else [CLOCK_NOTE]

    def check_wraps(self) -> None:
        """Raise InputError if all hours are 1 to 12, and a 12-hour clock would close a gap."""
        if self._is_clock_known or not self._times_s:
            return
        times_s = np.unique(np.concatenate(self._times_s))
        steps_s = np.diff(times_s)
        is_gap = steps_s > MAX_STEP_S
        step_s = steps_s[~is_gap].max(initial=0)
        starts_s = times_s[np.append(True, is_gap)]
        for noon_s, location in self._locations.items():
            # 12:59 is followed by 01:00 of the same day, and 11:59 by 12:00 of the next.
            for wrap_s, jump_s in ((noon_s + HOUR_S, -HALF_DAY_S), (noon_s, 2 * HALF_DAY_S)):
                # The rows of the noon hour sort after 11:59, so no gap need follow that.
                run = starts_s.searchsorted(wrap_s) - 1
                before_s = times_s[times_s.searchsorted(wrap_s) - 1]
                after = starts_s.searchsorted(wrap_s + jump_s)
                is_pair = run >= 0 and after not in (run, len(starts_s))
                if is_pair and starts_s[after] - jump_s - before_s <= step_s:
                    raise InputError(
                        f"{location}: the times of this day wrap between the hours 12 and 1, or "
                        "at midnight, as a 12-hour clock does; write AM or PM, or hours from 0 to "
                        "23, or pass the rows on each side of the gap separately if they have those"
                    )


def _read_clocks(block: Block, rows: NDArray[np.intp]) -> tuple[pa.Array, Times]:
    """Return the timestamps of `rows`, and their seconds since midnight, or NaN if not text."""
    texts = join_date(block, "timestamp").take(rows).cast(pa.string())
    if pa.types.is_temporal(block.arrays[block.layout.positions["timestamp"]].type):
        return texts, np.full(len(rows), np.nan)
    return texts, split_date_times(pc.utf8_trim_whitespace(texts), None).clock_s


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
        texts, clock_s = _read_clocks(block, rows[index : index + 2])
        if set(clock_s // HOUR_S) == {1, 12}:
            raise CellError(
                int(rows[index + 1]),
                f"timestamp {quote_cell(texts, 1)} wraps between the hours 12 and 1; write AM or "
                "PM, or hours from 0 to 23, or sort the rows by time if they have those",
            )
