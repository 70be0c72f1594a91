"""Faults of a logger's rows that need less evidence once they have been seen nearby.

A row sums many seconds, so a few faulty rows that the other rules leave can raise an alarm.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, compile_kernel
from gammamesh.engine.counters.codes import CORRUPT, NOISY, WITHHELD, Codes, is_usable
from gammamesh.engine.counters.runs import (
    CONTEXT_COUNT,
    EARLY_NOISY_NATS,
    MIN_VALLEY_COUNT,
    SIGMAS,
    compute_noise_nats,
    find_valleys,
    mark_valleys,
)
from gammamesh.engine.counters.signatures import compute_ratio
from gammamesh.engine.counters.surroundings import RING_COUNT, find_neighbors
from gammamesh.model.signature import HEALTHY

SUSPECT_ROWS = 16
"""[tuned] For this many rows on both sides of a corrupt one, a counter is not trusted."""
MIN_NOISY_ROWS = 8
"""[tuned] A shorter masked segment is not noise."""
SHARED_NOISY_RATIO = 3.0
"""[tuned] The dispersion of a noisy counter's neighbor that shares its fault."""
MIN_GROUP_SIZE, GROUP_VALLEY_SIGMAS = 3, 4.0
"""[tuned] The counters of a noisy group, and the depth of its dips. Chance gives less."""


@compile_kernel
def _is_outlier(values: Counts, codes: Codes, row: int, dispersion: float) -> bool:
    """Return whether `row` is above the rows on both sides, and unlike the adjacent ones."""
    value, limit = float(values[row]), SIGMAS**2 * dispersion / 2
    for step in (-1, 1):
        has_reading = has_lower = False
        for other in range(row + step, row + step * (CONTEXT_COUNT + 1), step):
            if 0 <= other < len(values) and is_usable(values[other], codes[other]):
                is_alike = compute_ratio(values[other], value) < limit
                if is_alike and not has_reading:
                    return False
                has_reading, has_lower = True, has_lower or (values[other] < value and not is_alike)
        if has_reading and not has_lower:
            return False
    return True


@compile_kernel
def mark_further_outliers(values: Counts, codes: Codes, dispersion: float) -> None:
    """Mark the high rows of one counter near its corrupt ones, whatever the ring shows.

    The ring may be as corrupt. A source that stays for two rows is kept, and a briefer one is
    left to the healthy counters.
    """
    for step in (1, -1):
        age = SUSPECT_ROWS
        for row in np.arange(len(values))[::step]:
            is_suspect = age < SUSPECT_ROWS and is_usable(values[row], codes[row])
            if is_suspect and _is_outlier(values, codes, row, dispersion):
                codes[row] = CORRUPT
            age = 0 if codes[row] == CORRUPT else age + 1


@compile_kernel
def _measure_noise(values: Counts, dispersion: float, first: int, end: int) -> tuple[float, float]:
    """Return the mean ratio of the rows' pairs in units of `dispersion`, and its evidence."""
    total, nats, count = 0.0, 0.0, 0
    for row in range(first + 1, end):
        if min(values[row - 1], values[row]) >= 0:
            ratio = compute_ratio(values[row - 1], values[row]) / dispersion
            total, nats, count = total + ratio, nats + compute_noise_nats(ratio), count + 1
    return total / max(count, 1), nats


@compile_kernel
def share_noise(
    values: Counts, codes: Codes, levels: Floats, dispersion: float, positions: Floats
) -> None:
    """Mask the neighbors of a noisy counter that vary too much in the same rows [rows, slots].

    Noise that is too weak for a name is chance, unless the neighbors give as much evidence again.
    It is then used, since one counter raises no alarm.
    """
    is_noisy = (codes == NOISY) | (codes == WITHHELD)
    for slot in range(values.shape[1]):
        first = 0
        for end in range(len(values) + 1):
            if end < len(values) and is_noisy[end, slot]:
                continue
            if end - first >= MIN_NOISY_ROWS:
                ring = find_neighbors(positions, levels, slot)[0][:RING_COUNT]
                is_shared, shared_nats = np.zeros(len(ring), np.bool_), 0.0
                for index, other in enumerate(ring):
                    ratio, nats = _measure_noise(values[:, other], dispersion, first, end)
                    is_shared[index] = ratio > SHARED_NOISY_RATIO
                    shared_nats += max(nats - math.log(RING_COUNT), 0.0)
                if shared_nats < EARLY_NOISY_NATS and (codes[first:end, slot] == WITHHELD).all():
                    codes[first:end, slot], is_shared[:] = HEALTHY, False
                for other in ring[is_shared]:
                    series, marks = values[:, other].copy(), codes[:, other].copy()
                    level, weight = levels[other], MIN_VALLEY_COUNT
                    mark_valleys(series, marks, level, dispersion, first, end, WITHHELD, weight)
                    codes[:, other] = marks
            first = end + 1


@compile_kernel
def mark_noisy_groups(
    values: Counts, codes: Codes, levels: Floats, dispersion: float, positions: Floats
) -> None:
    """Mask adjacent counters that vary too much in MIN_NOISY_ROWS, if they dip at different times.

    A source never lowers a count, and weather or a shadow lowers them in the same row. So the dips
    of some counters also mask the others, whose few rows may show only rises.
    """
    dip_codes = np.where(codes == CORRUPT, codes, 0 * codes).astype(np.uint8)
    for first in range(len(values) - MIN_NOISY_ROWS + 1):
        end, is_varying = first + MIN_NOISY_ROWS, np.zeros(len(levels), np.bool_)
        for slot in range(len(levels)):
            ratio = _measure_noise(values[:, slot], dispersion, first, end)[0]
            is_varying[slot] = ratio > SHARED_NOISY_RATIO
        for slot in range(len(levels)):
            if not is_varying[slot]:
                continue
            ring = find_neighbors(positions, levels, slot)[0][:RING_COUNT]
            members = np.append(ring[is_varying[ring]], slot)
            if len(members) < MIN_GROUP_SIZE:
                continue
            is_dip = np.zeros((len(members), len(values)), np.bool_)
            for index, member in enumerate(members):
                series, marks = values[:, member].copy(), dip_codes[:, member].copy()
                level = levels[member]
                floor = level - GROUP_VALLEY_SIGMAS * math.sqrt(dispersion * level)
                # Beside a source's rows, the background itself passes for a valley.
                for row in find_valleys(series, marks, level, dispersion, first, end)[0]:
                    is_alone = (values[row][ring] >= levels[ring]).any()
                    rise = compute_ratio(series[row - 1 : row + 2].max(), series[row]) / dispersion
                    is_deep = series[row] < floor and rise > GROUP_VALLEY_SIGMAS**2
                    is_dip[index, row] = is_alone and is_deep
            row_count, member_count = (is_dip.sum(axis=0) > 0).sum(), (is_dip.sum(axis=1) > 0).sum()
            for member in members[: len(members) * (min(row_count, member_count) > 1)]:
                for row in range(first, end):
                    if is_usable(values[row, member], codes[row, member]):
                        codes[row, member] = WITHHELD
