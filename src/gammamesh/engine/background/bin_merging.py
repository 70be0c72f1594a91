"""Merges adjacent bins of the history, so that they widen with age."""

import numpy as np

from gammamesh.engine.arrays import Flags, Floats, Indexes, Singles, compile_kernel
from gammamesh.engine.background.smoother import FIELD, RESPONSE, TRANSIENT_VARIANCE

MAX_WIDTH_PER_AGE, STEADY_FIELD = 0.4, 0.03
"""[tuned] Two bins merge up to this width, or half of it if the field changes by this much."""

OPEN_COST, GAP_COST, TRANSIENT_COST = 3.0, 6.0, 12.0
"""[tuned] Further factors on the cost of merging two bins of which only one is of that kind."""

STEP_COST = 12.0
"""[tuned] A further factor if a source steps in either bin. The scene tells sources apart by it."""


@compile_kernel
def _compute_kind(
    limits: Singles, exposures_s: Floats, transients: Floats, width_s: int, target_cps: float
) -> float:
    """Return the sum of a bin's OPEN_COST, GAP_COST and TRANSIENT_COST, as far as each applies."""
    is_open = is_transient = False
    for cell in range(len(limits)):
        is_open |= limits[cell] > target_cps
    exposure_s = 0.0
    for slot in range(len(exposures_s)):
        exposure_s += exposures_s[slot]
        is_transient |= transients[slot] != 0
    read_share = exposure_s / (len(exposures_s) * width_s)
    return OPEN_COST * is_open + GAP_COST * read_share + TRANSIENT_COST * is_transient


@compile_kernel
def _find_cheapest_merge(
    edges_s: Indexes,
    rows: Indexes,
    fields: Floats,
    kinds: Floats,
    has_step: Flags,
    end_s: int,
    count: int,
) -> tuple[int, float]:
    """Return the first of two adjacent `rows`, among the oldest `count`, and their merging cost.

    Below a cost of 1, a merge loses little: the result is narrow for its age, the field is steady
    in it, and both bins are of the same `kinds`, and neither `has_step`.
    """
    best, lowest = -1, 1e30
    for index in range(count - 1):
        older, newer, edge_s = rows[index], rows[index + 1], edges_s[rows[index + 2]]
        change = 0.0
        for slot in range(fields.shape[1]):
            change = max(change, abs(fields[newer, slot] - fields[older, slot]))
        cost = (edge_s - edges_s[older]) / (end_s - edge_s + 1) / MAX_WIDTH_PER_AGE
        cost *= (1 + change / STEADY_FIELD) * (1 + abs(kinds[newer] - kinds[older]))
        cost *= 1 + STEP_COST * (has_step[older] or has_step[newer])
        if cost < lowest:
            best, lowest = index, cost
    return best, lowest


@compile_kernel
def merge_bins(
    edges_s: Indexes,
    sums: Floats,
    limits: Singles,
    states: Floats,
    inputs: Floats,
    has_step: Flags,
    end_s: int,
    target_cps: float,
    reserved_count: int,
    max_count: int,
) -> tuple[Indexes, Floats, Singles]:
    """Return `edges_s`, `sums` and `limits` after the merges. The last two are overwritten.

    The newest `reserved_count` bins stay. `states` are the smoother's at the end of each bin, and
    the last one is at `end_s`. `inputs` are the smoother's for each bin. `has_step` marks the bins
    in which a source has changed, and is overwritten too.
    """
    count, slot_count = len(limits), sums.shape[2]
    kinds = np.empty(max(count - reserved_count, 0))
    fields = np.empty((len(kinds), slot_count))
    for row in range(len(kinds)):
        transients, width_s = inputs[row, TRANSIENT_VARIANCE], edges_s[row + 1] - edges_s[row]
        kinds[row] = _compute_kind(limits[row], sums[1, row], transients, width_s, target_cps)
        for slot in range(slot_count):
            fields[row, slot] = states[row, FIELD, slot]
    rows = np.arange(count + 1)  # a merged bin stays in the row of its oldest part
    while True:
        index, cost = _find_cheapest_merge(
            edges_s, rows, fields, kinds, has_step, end_s, count - reserved_count
        )
        if index < 0 or (cost >= 1 and count <= max_count):
            break
        older, newer = rows[index], rows[index + 1]
        share = (edges_s[newer] - edges_s[older]) / (edges_s[rows[index + 2]] - edges_s[older])
        for slot in range(slot_count):
            field = share * fields[older, slot] + (1 - share) * fields[newer, slot]
            # A detector that missed a part of the merged bin also missed that part's rain.
            missed = sums[1, older, slot] * (field - fields[older, slot])
            missed += sums[1, newer, slot] * (field - fields[newer, slot])
            total = sums[0, older, slot] + sums[0, newer, slot]
            sums[0, older, slot] = max(total + states[-1, RESPONSE, slot] * missed, 0.0)
            sums[1, older, slot] += sums[1, newer, slot]
            fields[older, slot] = field
        for cell in range(limits.shape[1]):
            limits[older, cell] = max(limits[older, cell], limits[newer, cell])
        kinds[older] = max(kinds[older], kinds[newer])
        has_step[older] |= has_step[newer]
        for later in range(index + 1, count):
            rows[later] = rows[later + 1]
        count -= 1
    merged_edges_s, merged_sums = np.empty(count + 1, np.int64), np.empty((2, count, slot_count))
    merged_edges_s[count] = edges_s[-1]
    for index in range(count):
        row = rows[index]
        merged_edges_s[index] = edges_s[row]
        for slot in range(slot_count):
            merged_sums[0, index, slot] = sums[0, row, slot]
            merged_sums[1, index, slot] = sums[1, row, slot]
        for cell in range(limits.shape[1] if row > index else 0):
            limits[index, cell] = limits[row, cell]
    return merged_edges_s, merged_sums, limits[:count]
