"""Names each counter's fault from the codes of its readings, and measures the healthy ones."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, compile_kernel
from gammamesh.engine.counters.codes import (
    CATCH_UP,
    CORRUPT,
    FAULTS,
    HEALTHY,
    NOISY,
    OFFLINE,
    STUCK,
    USED,
    WITHHELD,
    Codes,
)
from gammamesh.engine.counters.signatures import compute_ratio
from gammamesh.model.status import DetectorFault

MIN_FAULT_ROWS = 16
"""[tuned] A fault that lasts is named after this many readings. Shorter runs can be chance."""
MIN_LOGGED_FAULT_ROWS = 6
"""The same for a logger's rows, whose larger sums repeat less often."""
NOISY_ROW_FACTOR = 3
"""[tuned] Noise needs this many times the readings, because each says less."""
MAX_RECOVERED_ROWS = 4
"""A wrong unit or noise has not ended before this many healthy readings."""
MIN_PAIR_SUM = 10
"""Below it, a pair's ratio is too coarse for a dispersion."""
MAX_RATIO, CAPPED_MEAN = 9.0, 0.995
"""[physics] The cap on a ratio, and the mean that it leaves to Poisson counts."""


class Finding(NamedTuple):
    """`slot` had `fault` in the rows from `first_row` up to `end_row`.

    `is_current`: it lasts to the newest reading. `is_used`: those readings are not masked.
    """

    slot: int
    fault: DetectorFault
    first_row: int
    end_row: int
    is_current: bool
    is_used: bool


def list_findings(
    values: Counts, codes: Codes, min_rows: int = MIN_FAULT_ROWS
) -> Iterator[Finding]:
    """Yield the faults in `codes` [rows, slots]: a slot's single readings first, then by end."""
    for slot in np.flatnonzero(codes.any(axis=0)).tolist():
        column, findings = codes[:, slot], []
        row_counts = np.bincount(column)
        for code in np.flatnonzero(row_counts).tolist():
            is_single = code in (CORRUPT, CATCH_UP)
            min_count = 1 if is_single else min_rows * (NOISY_ROW_FACTOR if code == NOISY else 1)
            if code in (HEALTHY, WITHHELD) or row_counts[code] < min_count:
                continue
            rows = np.flatnonzero(column == code)
            is_run = code % USED in (STUCK, OFFLINE)
            if is_run:  # chance gives short runs, so only consecutive readings add up
                ranks = np.cumsum((values[:, slot] >= 0) & (column != code))[rows]
                rows = rows[np.bincount(ranks)[ranks] >= min_rows]
                if len(rows) == 0:
                    continue
            later_count = int(np.count_nonzero(values[rows[-1] + 1 :, slot] >= 0))
            is_current = not is_single and later_count < (1 if is_run else MAX_RECOVERED_ROWS)
            span = int(rows[0]), int(rows[-1]) + 1
            findings.append(Finding(slot, FAULTS[code % USED], *span, is_current, code >= USED))
        yield from sorted(findings, key=lambda item: (item.is_current, item.end_row))


@compile_kernel
def measure_dispersion(values: Counts, codes: Codes) -> tuple[float, int]:
    """Return the mean ratio of consecutive healthy readings, and the number of those pairs."""
    total, count = 0.0, 0
    for row in range(1, len(values)):
        for slot in range(values.shape[1]):
            before, value = values[row - 1, slot], values[row, slot]
            is_pair = (min(before, value) >= 0) & (before + value >= MIN_PAIR_SUM)
            is_pair &= codes[row - 1, slot] | codes[row, slot] == HEALTHY
            total += is_pair * min(compute_ratio(before, value), MAX_RATIO)
            count += is_pair
    return total / (CAPPED_MEAN * max(count, 1)), count
