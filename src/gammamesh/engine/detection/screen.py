"""A cheap first look at every position and onset, which decides where the full test runs."""

from typing import Any, NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Flags, Floats, Indexes, Singles, Slots, compile_kernel
from gammamesh.engine.background import smoother
from gammamesh.engine.background.history import Fit
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.pacing import offer_pause

TAP_COUNT = 8
SLOT_SIGMAS = 1.8
"""A cell is examined only where its most responsive detector is this far up."""

CARRIED_AGES_S = (8, 18, 32, 64, 128)
NEW_ONSET_PERIOD_S = 8

YOUNG_SQUARES = 6.0
"""[tuned] Added to the newest onset's trigger, a squared z."""

MARGIN_SPACINGS = 1.5
"""How far beyond the region's bounds the screen has cells."""

MIN_SCORE, MIN_INFORMATION = 1e-6, 1e-12
"""In 1 / cps and its square. Less is the rounding error of a slot without readings."""

# Rows of the model between two fits. _WATCHED is 1 where a drop triggers too.
_RATE, _PRECISION, _WATCHED, _MODEL_ROW_COUNT = range(4)


class ScreenCells(NamedTuple):
    """Cells from `starts[slot]` up to `starts[slot + 1]` have that slot as their first tap.

    `neighbors` from `neighbor_starts[slot]` on are that slot and all taps of its cells, once each.
    """

    starts: Indexes
    slots: Slots
    responses: Singles
    neighbor_starts: Indexes
    neighbors: Slots
    slot_sigmas: float


@compile_kernel
def _score_cells(
    steps: Floats, sign: float, cells: ScreenCells, floor: float, scratch: Floats, out: Floats
) -> float:
    """Return the highest squared z of `steps` [SCORE and INFORMATION, slots], if above `floor`.

    Raise `out` [slots] to the highest among each slot's cells and itself, where that may be so.
    By Cauchy and Schwarz, a cell's is at most the sum of those of its taps with the same sign.
    """
    scores, informations = steps[smoother.SCORE], steps[smoother.INFORMATION]
    for slot in range(len(scores)):
        score = sign * scores[slot]
        square = score * score / (informations[slot] + MIN_INFORMATION)
        scratch[slot] = square if score > MIN_SCORE else 0.0
    peak = 0.0
    for slot in range(len(scores)):
        best = scratch[slot]
        if best <= cells.slot_sigmas * cells.slot_sigmas:
            continue
        bound = 0.0
        for index in range(cells.neighbor_starts[slot], cells.neighbor_starts[slot + 1]):
            bound += scratch[cells.neighbors[np.uint64(index)]]
        if bound <= floor:
            continue
        for cell in range(cells.starts[slot], cells.starts[slot + 1]):
            score, information = 0.0, MIN_INFORMATION
            for tap in range(TAP_COUNT):
                other, response = cells.slots[cell, tap], cells.responses[cell, tap]
                score += response * scores[other]
                information += response * response * informations[other]
            best = max(best, sign * score * abs(score) / information)
        out[slot], peak = best, max(peak, best)
    return peak


@compile_kernel
def _score_onsets(outputs: Floats, is_used: Flags, sign: float, *tables: Any) -> Floats:
    cells, slot_count = ScreenCells(*tables), outputs.shape[2]
    squares, scratch = np.zeros((len(outputs), slot_count)), np.empty(slot_count)
    steps = np.empty((smoother.INFORMATION + 1, slot_count))
    for index in range(len(outputs)):
        for slot in range(slot_count):
            steps[smoother.SCORE, slot] = outputs[index, smoother.SCORE, slot] * is_used[slot]
            steps[smoother.INFORMATION, slot] = outputs[index, smoother.INFORMATION, slot]
        _score_cells(steps, sign, cells, 0.0, scratch, squares[index])
    return squares


@compile_kernel
def _carry_onsets(edges_s: Indexes, outputs: Floats, examined: Floats, carried: Floats) -> None:
    """Write the steps at CARRIED_AGES_S to `carried`, without the scores of `examined` slots."""
    index = len(outputs)
    for onset, age_s in enumerate(CARRIED_AGES_S):
        while index > 0 and edges_s[index] > edges_s[-1] - age_s:
            index -= 1
        for slot in range(len(examined)):
            score = outputs[index, smoother.SCORE, slot]
            carried[onset, smoother.SCORE, slot] = score * (1 - examined[slot])
            carried[onset, smoother.INFORMATION, slot] = outputs[index, smoother.INFORMATION, slot]


@compile_kernel
def _fill_model(
    predictions: Floats, state: Floats, dispersion: float, watched: Floats, model: Floats
) -> None:
    for slot in range(len(watched)):
        rate_cps, variance = predictions[0, slot], predictions[1, slot]
        noise = dispersion * (rate_cps + 1) + NEW_ONSET_PERIOD_S * variance
        model[_RATE, slot], model[_WATCHED, slot] = rate_cps, watched[slot]
        model[_PRECISION, slot] = (state[smoother.REFERENCE, slot] > 0) / noise


@compile_kernel
def _find_trigger(
    counts: Counts, first_row: int, carried: Floats, model: Floats, limit: float, *tables: Any
) -> int:
    """Add each row of `counts` to the open onsets, and return the first that exceeds `limit`."""
    cells, slot_count, carried_count = ScreenCells(*tables), counts.shape[1], len(carried)
    sums = np.zeros((carried_count + len(counts) // NEW_ONSET_PERIOD_S + 1, 2, slot_count))
    for onset in range(carried_count):
        for slot in range(slot_count):
            sums[onset, 0, slot] = carried[onset, 0, slot]
            sums[onset, 1, slot] = carried[onset, 1, slot]
    scratch, out, terms = np.empty(slot_count), np.empty(slot_count), np.empty((2, slot_count))
    is_two_sided = model[_WATCHED].any()
    for row in range(len(counts)):
        for slot in range(slot_count):
            precision = model[_PRECISION, slot] * (counts[row, slot] >= 0)
            terms[0, slot] = precision * (counts[row, slot] - model[_RATE, slot])
            terms[1, slot] = precision
        for onset in range(carried_count + row // NEW_ONSET_PERIOD_S + 1):
            for slot in range(slot_count):
                sums[onset, 0, slot] += terms[0, slot]
                sums[onset, 1, slot] += terms[1, slot]
            # Old onsets gain little in a second, so they take turns.
            if row < first_row or (onset < carried_count and (row + onset) % 2):
                continue
            # A window of a few counts has a heavier upper tail than a normal has.
            floor = limit + YOUNG_SQUARES * (onset == carried_count + row // NEW_ONSET_PERIOD_S)
            if _score_cells(sums[onset], 1.0, cells, floor, scratch, out) > floor:
                return row
            drop_count = 0
            for slot in range(slot_count if is_two_sided else 0):
                drop = -model[_WATCHED, slot] * sums[onset, 0, slot]
                drop_count += (drop > MIN_SCORE) & (drop * drop > limit * sums[onset, 1, slot])
            if drop_count:
                return row
    return -1


def build_screen_cells(geometry: Geometry, *, is_dense: bool) -> ScreenCells:
    offer_pause()
    step_m = geometry.cell_m * (1 if is_dense else 2)
    points = build_grid(*geometry.build_axes(step_m, MARGIN_SPACINGS * geometry.spacing_m))
    slots, responses = geometry.compute_nearest_responses(points, TAP_COUNT)
    order = slots[:, 0].argsort(kind="stable")
    starts = slots[order, 0].searchsorted(np.arange(geometry.slot_count + 1))
    slots, responses = slots[order], responses[order]
    is_neighbor = np.eye(geometry.slot_count, dtype=bool)
    is_neighbor[slots[:, :1], slots] = True
    return ScreenCells(
        starts,
        slots,
        responses,
        np.append(0, is_neighbor.sum(axis=1).cumsum()),
        is_neighbor.nonzero()[1].astype(np.uint16),
        0.0 if is_dense else SLOT_SIGMAS,
    )


class Screen:
    """Correlates the smoother's scores with a source in each cell of half a detector spacing.

    Between two fits it continues the newest onsets' scores from the raw counts.
    """

    def __init__(self, cells: ScreenCells, slot_count: int) -> None:
        self._cells = cells
        self._carried = np.zeros((len(CARRIED_AGES_S), smoother.INFORMATION + 1, slot_count))
        self._model = np.zeros((_MODEL_ROW_COUNT, slot_count))
        self._all_slots = np.ones(slot_count, bool)

    def score_onsets(self, fit: Fit, sign: float, is_used: Flags | None = None) -> Floats:
        """Return the squared z [onsets, slots] of a rise (`sign` 1) or drop (-1) near each slot."""
        is_used = self._all_slots if is_used is None else is_used
        return _score_onsets(fit.outputs, is_used, sign, *self._cells)

    def restart(self, fit: Fit, examined: Floats, watched: Floats) -> None:
        """Continue from `fit`, except at `examined` slots. At `watched` ones a drop triggers."""
        _carry_onsets(fit.edges_s, fit.outputs, examined, self._carried)
        _fill_model(fit.predict_rates(), fit.states[-1], fit.dispersion, watched, self._model)

    def find_trigger(self, counts: Counts, first_row: int, sigmas: float) -> int | None:
        """Return the first row of `counts` since the fit, from `first_row` on, that triggers."""
        row = _find_trigger(counts, first_row, self._carried, self._model, sigmas**2, *self._cells)
        return None if row < 0 else row
