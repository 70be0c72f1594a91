"""Names each counter's fault from the codes of its readings, and measures the healthy ones."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, Indexes, compile_kernel
from gammamesh.engine.counters.codes import CATCH_UP, CORRUPT, NOISY, OFFLINE, USED, WITHHELD, Codes
from gammamesh.engine.counters.runs import MIN_RATE_FRACTION
from gammamesh.engine.counters.signatures import compute_ratio, compute_repeat_nats, find_median
from gammamesh.model.signature import FAULTS, HEALTHY, STUCK
from gammamesh.model.status import DetectorFault

MIN_FAULT_S = 16
"""[tuned] A fault that lasts is named once its readings cover this time."""
MIN_NOISY_S = 48
"""[tuned] Chance marks shorter segments as noisy now and then."""
NAMED_NATS = 22.0
"""[spec] The evidence that names a fault. Chance gives it to 20,000 detectors about once a week."""
OVERLOAD_CPS, OVERLOAD_RATIO = 200.0, 4.0
"""[physics] From this rate and multiple of its level, a counter may wrap or a tube stop."""
OVERLOAD_NEIGHBOR_COUNT = 24
MAX_RECOVERED_ROWS = 4
"""A wrong unit or noise has not ended before this many healthy readings."""
MAX_TYPICAL_RATIO, LOW_SIGMAS = 1.4, 10.0
"""[physics] Of the site's level, a usual detector's. A vehicle's shadow stays within that z."""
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


@compile_kernel
def _list_marked_slots(codes: Codes) -> Indexes:
    marks = np.zeros(codes.shape[1], np.uint8)
    for row in range(len(codes)):
        for slot in range(len(marks)):
            marks[slot] |= codes[row, slot] * (codes[row, slot] != WITHHELD)
    return np.flatnonzero(marks)


def _compute_outlier_nats(values: Counts, codes: Codes, code: int) -> float:
    """Return the Poisson evidence against one slot's readings with `code`, and its zeros."""
    healthy = values[(codes == HEALTHY) & (values >= 0)]
    rate = max(float(np.median(healthy)) if len(healthy) else 0.0, 1.0)
    outliers = values[np.isin(codes, (code, OFFLINE)) & (values >= 0)]
    return float((outliers * (np.log(outliers.clip(1) / rate) - 1) + rate).sum())


def list_findings(
    values: Counts, codes: Codes, interval_s: int = 1, quantum: int = 1
) -> Iterator[Finding]:
    """Yield the faults in `codes` [rows, slots]: a slot's single readings first, then by end."""
    for slot in _list_marked_slots(codes).tolist():
        column, findings = codes[:, slot], []
        row_counts = np.bincount(column)
        for code in np.flatnonzero(row_counts).tolist():
            is_single = code in (CORRUPT, CATCH_UP)
            min_s = 1 if is_single else MIN_NOISY_S if code == NOISY else MIN_FAULT_S
            min_count = math.ceil(min_s / interval_s)
            if code in (HEALTHY, WITHHELD) or row_counts[code] < min_count:
                continue
            if is_single and _compute_outlier_nats(values[:, slot], column, code) < NAMED_NATS:
                continue
            rows = np.flatnonzero(column == code)
            is_run = code % USED in (STUCK, OFFLINE)
            if is_run:  # chance gives short runs, so only consecutive readings add up
                ranks = np.cumsum((values[:, slot] >= 0) & (column != code))[rows]
                if code != OFFLINE:
                    nats = compute_repeat_nats(float(values[rows[-1], slot]), quantum)
                    min_count = max(min_count, math.ceil(NAMED_NATS / nats) + 1)
                rows = rows[np.bincount(ranks)[ranks] >= min_count]
                if len(rows) == 0:
                    continue
            later_count = int(np.count_nonzero(values[rows[-1] + 1 :, slot] >= 0))
            is_current = not is_single and later_count < (1 if is_run else MAX_RECOVERED_ROWS)
            span = int(rows[0]), int(rows[-1]) + 1
            findings.append(Finding(slot, FAULTS[code % USED], *span, is_current, code >= USED))
        yield from sorted(findings, key=lambda item: (item.is_current, item.end_row))


@compile_kernel
def find_low_slots(
    sums: Floats, levels_cps: Floats, efficiencies: Floats, min_sigmas: float = LOW_SIGMAS
) -> Indexes:
    """Return the slots whose `sums` [2, slots], counts and seconds, no obstruction explains.

    They must also be low for the site, because a level may have been learned beside a source.
    """
    slots = np.flatnonzero(sums[0] < MIN_RATE_FRACTION * levels_cps * sums[1])
    if len(slots) == 0:
        return slots
    limits_cps = MAX_TYPICAL_RATIO * find_median(levels_cps / efficiencies) * efficiencies
    expected = np.minimum(levels_cps, limits_cps) * sums[1]
    is_certain = expected - sums[0] > min_sigmas * np.sqrt(expected)
    return np.flatnonzero(is_certain & (sums[0] < MIN_RATE_FRACTION * expected))


def is_beside_source(
    finding: Finding, values: Counts, codes: Codes, positions: Floats, interval_s: int
) -> bool:
    """Return whether `finding` lies beside a healthy detector that a strong source lifts."""
    distances_m = np.hypot(*(positions[:, :2] - positions[finding.slot, :2]).T)
    row = (finding.first_row + finding.end_row - 1) // 2
    slots = np.flatnonzero((values[row] > 0) & (codes[row] == HEALTHY))
    nearest = slots[distances_m[slots].argsort()[:OVERLOAD_NEIGHBOR_COUNT]]
    rates_cps = values[:, nearest] / interval_s
    is_high = rates_cps[row] > np.maximum(OVERLOAD_CPS, OVERLOAD_RATIO * rates_cps.min(axis=0))
    return bool(is_high.any())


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
