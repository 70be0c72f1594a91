"""Applies the cleaning stage to a recorded series of any length, block by block."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Floats
from gammamesh.engine.counters.codes import COPIED, USED, Codes
from gammamesh.engine.counters.runs import MAX_STALL_ROWS
from gammamesh.engine.counters.stage import find_faults
from gammamesh.engine.counters.surroundings import BASELINE_ROWS
from gammamesh.model.signature import HEALTHY, PER_MINUTE, RUNNING_TOTAL, SMOOTHED

BLOCK_ROWS = 256
MARGIN_ROWS = MAX_STALL_ROWS + BASELINE_ROWS
"""Each block is judged with this context on both sides, so adjacent ones agree on a stall."""


class Block(NamedTuple):
    """The `values` and `codes` [rows, slots] from `first_row` on."""

    first_row: int
    values: Counts
    codes: Codes


def classify_readings(
    read_rows: Callable[[int, int], Counts],
    row_count: int,
    positions: Floats,
    interval_s: int = 1,
    quantum: int = 1,
) -> Iterator[Block]:
    """Yield the rows up to `row_count`. `read_rows` returns those of a range, [rows, slots]."""
    levels, known_codes = np.zeros(len(positions)), np.zeros(len(positions), np.uint8)
    for first in range(0, row_count, BLOCK_ROWS):
        origin, end = max(first - MARGIN_ROWS, 0), min(first + BLOCK_ROWS, row_count)
        values = read_rows(origin, min(end + MARGIN_ROWS, row_count))
        codes = find_faults(values, levels, known_codes, positions, interval_s, quantum, False)
        is_smoothed = (known_codes == SMOOTHED) | (codes == SMOOTHED + USED).any(axis=0)
        known_codes = codes[max(end - MARGIN_ROWS - origin, 0)].copy()
        known_codes[~np.isin(known_codes, (PER_MINUTE, RUNNING_TOTAL, COPIED))] = HEALTHY
        known_codes[is_smoothed & (known_codes == HEALTHY)] = SMOOTHED
        rows = slice(first - origin, end - origin)
        yield Block(first, values[rows], codes[rows])
