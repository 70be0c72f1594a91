"""A cheap first look at every position and onset, which decides where the full test runs."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine import smoother
from gammamesh.engine.arrays import Counts, Flags, Floats, Indexes, Singles, compile_kernel
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.history import Fit

TAP_COUNT = 8
SLOT_SIGMAS = 1.8
"""A cell is examined only where its most responsive detector is this far up."""

CARRIED_AGES_S = np.array([8, 18, 32, 64, 128])
NEW_ONSET_PERIOD_S = 8

YOUNG_SQUARES = 6.0
"""[tuned] Added to the newest onset's trigger, a squared z."""

MARGIN_SPACINGS = 1.5
"""How far beyond the region's bounds the screen has cells."""


@compile_kernel
def _score_cells(
    scores: Floats,
    informations: Floats,
    sign: float,
    starts: Indexes,
    slots: Indexes,
    responses: Singles,
    slot_sigmas: float,
    out: Floats,
) -> float:
    """Write each slot's highest squared z among its cells and itself to `out`. Return the peak."""
    peak = 0.0
    for slot in range(len(scores)):
        score = sign * scores[slot]
        out[slot] = 0.0
        if score > 0 and score * score > slot_sigmas * slot_sigmas * informations[slot] + 1e-12:
            best = score * score / (informations[slot] + 1e-12)
            for cell in range(starts[slot], starts[slot + 1]):
                score, information = 0.0, 1e-12
                for tap in range(slots.shape[1]):
                    other, response = np.uint64(slots[cell, tap]), responses[cell, tap]
                    score += response * scores[other]
                    information += response * response * informations[other]
                best = max(best, sign * score * abs(score) / information)
            out[slot], peak = best, max(peak, best)
    return peak


@compile_kernel
def _score_onsets(
    outputs: Floats,
    is_used: Flags,
    sign: float,
    starts: Indexes,
    slots: Indexes,
    responses: Singles,
    sigmas: float,
) -> Floats:
    squares = np.empty((len(outputs), outputs.shape[2]))
    for index in range(len(outputs)):
        scores = outputs[index, 0] * is_used
        _score_cells(
            scores, outputs[index, 1], sign, starts, slots, responses, sigmas, squares[index]
        )
    return squares


@compile_kernel
def _find_trigger(
    counts: Counts,
    first_row: int,
    carried: Floats,
    model: Floats,
    starts: Indexes,
    slots: Indexes,
    responses: Singles,
    slot_sigmas: float,
    limit: float,
) -> int:
    """Add each row of `counts` to the open onsets, and return the first that exceeds `limit`.

    `model` holds the rates, their precisions, and 1 where a drop counts too.
    """
    slot_count, carried_count = counts.shape[1], len(carried)
    sums = np.zeros((carried_count + len(counts) // NEW_ONSET_PERIOD_S + 1, 2, slot_count))
    for onset in range(carried_count):
        for slot in range(slot_count):
            sums[onset, 0, slot], sums[onset, 1, slot] = (
                carried[onset, 0, slot],
                carried[onset, 1, slot],
            )
    out, terms = np.empty(slot_count), np.empty((2, slot_count))
    is_two_sided = model[2].any()
    for row in range(len(counts)):
        for slot in range(slot_count):
            terms[1, slot] = model[1, slot] if counts[row, slot] >= 0 else 0.0
            terms[0, slot] = terms[1, slot] * (counts[row, slot] - model[0, slot])
        for onset in range(carried_count + row // NEW_ONSET_PERIOD_S + 1):
            scores, informations = sums[onset, 0], sums[onset, 1]
            for slot in range(slot_count):
                scores[slot] += terms[0, slot]
                informations[slot] += terms[1, slot]
            # Old onsets gain little in a second, so they take turns.
            if row < first_row or (onset < carried_count and (row + onset) % 2):
                continue
            # A window of a few counts has a heavier upper tail than a normal has.
            young = YOUNG_SQUARES * (onset == carried_count + row // NEW_ONSET_PERIOD_S)
            peak = _score_cells(
                scores, informations, 1.0, starts, slots, responses, slot_sigmas, out
            )
            if peak > limit + young:
                return row
            for slot in range(slot_count if is_two_sided else 0):
                if -model[2, slot] * scores[slot] > math.sqrt(limit * informations[slot]) + 1e-9:
                    return row
    return -1


class ScreenCells(NamedTuple):
    """Cells from `starts[slot]` up to `starts[slot + 1]` have that slot as their first tap."""

    starts: Indexes
    slots: Indexes
    responses: Singles
    slot_sigmas: float


def build_screen_cells(geometry: Geometry, *, is_dense: bool) -> ScreenCells:
    step_m = geometry.cell_m * (1 if is_dense else 2)
    points = build_grid(*geometry.build_axes(step_m, MARGIN_SPACINGS * geometry.spacing_m))
    slots, responses = geometry.compute_nearest_responses(points, TAP_COUNT)
    order = slots[:, 0].argsort(kind="stable")
    starts = slots[order, 0].searchsorted(np.arange(geometry.slot_count + 1))
    slot_sigmas = 0.0 if is_dense else SLOT_SIGMAS
    return ScreenCells(starts, slots[order], responses[order].astype(np.float32), slot_sigmas)


class Screen:
    """Correlates the smoother's scores with a source in each cell of half a detector spacing.

    Between two fits it continues the newest onsets' scores from the raw counts.
    """

    def __init__(self, cells: ScreenCells, slot_count: int) -> None:
        self._cells = cells
        self._carried = np.zeros((0, 2, slot_count))
        self._model = np.zeros((3, slot_count))

    def score_onsets(self, fit: Fit, sign: float, is_used: Flags | None = None) -> Floats:
        """Return the squared z [onsets, slots] of a rise (`sign` 1) or drop (-1) near each slot."""
        is_used = np.ones(fit.outputs.shape[2], bool) if is_used is None else is_used
        return _score_onsets(fit.outputs, is_used, sign, *self._cells)

    def restart(self, fit: Fit, examined: Floats, watched: Floats) -> None:
        """Continue from `fit`, except at `examined` slots. At `watched` ones a drop triggers."""
        onsets = np.maximum(fit.edges_s.searchsorted(fit.end_s - CARRIED_AGES_S, "right") - 1, 0)
        self._carried = fit.outputs[onsets, : smoother.INFORMATION + 1]
        self._carried[:, smoother.SCORE] *= 1 - examined
        rates_cps, variances = fit.predict_rates()[:2]
        noise = fit.dispersion * (rates_cps + 1) + NEW_ONSET_PERIOD_S * variances
        self._model = np.array(
            [rates_cps, (fit.states[-1, smoother.REFERENCE] > 0) / noise, watched]
        )

    def find_trigger(self, counts: Counts, first_row: int, sigmas: float) -> int | None:
        """Return the first row of `counts` since the fit, from `first_row` on, that triggers."""
        row = _find_trigger(counts, first_row, self._carried, self._model, *self._cells, sigmas**2)
        return None if row < 0 else row
