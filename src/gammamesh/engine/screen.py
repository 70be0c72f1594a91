"""The coarse stage of the scan: finds the seconds and positions that need the full test.

It correlates each window's excesses with the response of a source in each coarse cell, but only in
cells next to a detector that is somewhat high, and in long windows only every few seconds. The
trigger is far enough below the alarm threshold to cover the loss from all three.
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, Indexes, Singles, Unsigned, compile_kernel
from gammamesh.engine.background import learn_blocks
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.history import BLOCK_S, FLOOR
from gammamesh.engine.windows import (
    EXCESS,
    VARIANCE,
    add_seconds,
    clear_sums,
    finish_window,
)

WINDOW_LENGTHS_S = np.array([1, 3, 7, 14, 24, 36, 54, 80, 120, 180, 270, 400, 600, 890])
WINDOW_PERIODS_S = np.array([1, 1, 1, 1, 2, 2, 4, 4, 4, 8, 16, 16, 32, 32])
TAP_COUNT = 12
SEED_COUNT = 4
SEED_SIGMAS = 2.0
DROP_SIGMAS = 6.5
"""A detector this far below its background needs attention."""

# Indexes of the scan's result: the strongest cell above its trigger and the deepest drop, each
# with its window's first second. The cell and the slot are -1 if there is none.
CELL, CELL_FIRST_S, DROP_SLOT, DROP_FIRST_S = range(4)
RESULT_LENGTH = 4
_SCORE, _WEIGHT = range(2)


class ScreenTable(NamedTuple):
    """`cells[starts[slot] : starts[slot + 1]]` are the cells to test when `slot` is high."""

    points: Floats
    slots: Unsigned
    responses: Singles
    starts: Indexes
    cells: Unsigned
    periods_s: Indexes
    seed_sigmas: float


def build_screen_table(geometry: Geometry, is_dense: bool) -> ScreenTable:
    """Return the coarse table, or one that tests all fine cells on all detectors each second."""
    step_m = geometry.cell_m * (1 if is_dense else 2)
    grid = build_grid(*geometry.build_axes(step_m, 1.25 * geometry.spacing_m))
    points = np.concatenate([grid, geometry.positions[:, :2]])
    tap_count = geometry.slot_count if is_dense else TAP_COUNT
    slots, responses = geometry.compute_nearest_responses(points, tap_count)
    seeds = slots[:, : 1 if is_dense else SEED_COUNT]
    order = np.argsort(seeds.ravel(), kind="stable")
    starts = np.searchsorted(seeds.ravel()[order], np.arange(geometry.slot_count + 1))
    return ScreenTable(
        points,
        slots.astype(np.uint16),
        responses / responses[:, :1],
        starts,
        (order // seeds.shape[1]).astype(np.uint32),
        np.ones_like(WINDOW_PERIODS_S) if is_dense else WINDOW_PERIODS_S,
        -1e9 if is_dense else SEED_SIGMAS,
    )


@compile_kernel
def find_peak(
    table: ScreenTable, triggers: Singles, measurement: Singles, terms: Singles
) -> tuple[int, float, int]:
    """Return the highest cell above its trigger, its z value, and a slot that has dropped."""
    excesses, variances = measurement[EXCESS], measurement[VARIANCE]
    scores, weights = terms[_SCORE], terms[_WEIGHT]
    for slot in range(len(excesses)):
        weights[slot] = np.float32(1) / variances[slot]
        scores[slot] = excesses[slot] * weights[slot]
    seed_square = np.float32(table.seed_sigmas * abs(table.seed_sigmas))
    best_cell, best_square, drop_slot, drop_square = (
        -1,
        0.0,
        -1,
        -(triggers[len(triggers) - 1] ** 2),
    )
    for slot in range(len(excesses)):
        signed_square = scores[slot] * abs(excesses[slot])
        if signed_square < drop_square:
            drop_slot, drop_square = slot, signed_square
        if signed_square < seed_square:
            continue
        for cell in table.cells[table.starts[slot] : table.starts[slot + 1]]:
            score, information = np.float32(0), np.float32(1e-20)
            for tap in range(table.slots.shape[1]):
                other, response = table.slots[cell, tap], table.responses[cell, tap]
                score += response * scores[other]
                information += response * response * weights[other]
            square = score * abs(score)
            if square > triggers[cell] ** 2 * information and square > best_square * information:
                best_cell, best_square = cell, float(square / information)
    return best_cell, math.sqrt(best_square), drop_slot


@compile_kernel
def _screen_second(
    counts: Counts,
    blocks: Singles,
    scalars: Singles,
    cursors: Indexes,
    table: ScreenTable,
    triggers: Singles,
    time_s: int,
    stride_s: int,
    scratch: Singles,
    result: Indexes,
) -> float:
    sums, measurement, terms = scratch[0], scratch[1], scratch[2]
    clear_sums(sums)
    result[CELL] = result[DROP_SLOT] = -1
    end_s, best_z = time_s, 0.0
    for window in range(len(table.periods_s)):
        if time_s % table.periods_s[window] >= stride_s:
            break
        first_s = time_s + 1 - WINDOW_LENGTHS_S[window]
        if WINDOW_LENGTHS_S[window] > BLOCK_S:
            first_s = (first_s + BLOCK_S // 2) // BLOCK_S * BLOCK_S
        first_s = max(first_s, cursors[FLOOR] * BLOCK_S)
        if first_s > end_s:
            break
        add_seconds(counts, blocks, cursors, first_s, end_s, True, sums)
        end_s = first_s - 1
        finish_window(blocks, scalars, cursors, first_s, time_s, True, sums, measurement)
        cell, z_value, drop_slot = find_peak(table, triggers, measurement, terms)
        if z_value > best_z:
            result[CELL], result[CELL_FIRST_S], best_z = cell, first_s, z_value
        if drop_slot >= 0 and result[DROP_SLOT] < 0:
            result[DROP_SLOT], result[DROP_FIRST_S] = drop_slot, first_s
    return best_z


@compile_kernel
def scan_seconds(
    counts: Counts,
    blocks: Singles,
    scalars: Singles,
    cursors: Indexes,
    smoother: Singles,
    table: ScreenTable,
    triggers: Singles,
    first_s: int,
    last_s: int,
    stride_s: int,
    scratch: Singles,
    result: Indexes,
) -> tuple[int, float]:
    """Learn and screen every `stride_s` seconds, and `last_s`. Stop at the first that triggers.

    Returns that second and its z value.
    """
    time_s = first_s
    while True:
        learn_blocks(counts, blocks, scalars, cursors, smoother, scratch[0], time_s)
        z_value = _screen_second(
            counts, blocks, scalars, cursors, table, triggers, time_s, stride_s, scratch, result
        )
        if time_s == last_s or result[CELL] >= 0 or result[DROP_SLOT] >= 0:
            return time_s, z_value
        time_s = min(time_s + stride_s, last_s)
