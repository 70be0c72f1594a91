"""Times the arrivals of sources that are seconds apart, from the raw counts.

A source's scatter has the time course of that source. So a step in another second separates two
sources even where one adds less than the scatter of the other.
"""

import numpy as np

from gammamesh.engine.arrays import Counts, Floats
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.source_meter import TRAFFIC_SD

FLANK_S = 8
"""[physics] A step is measured over this long on each side, in which rain adds little."""
STEP_SIGMAS, STEP_SLOT_COUNT = 4.0, 4
"""[spec] An arrival lifts this many slots by this z. Noise and one faulty mast do not."""
MIN_STEP_SHARE = 0.5
"""[physics] Of a source's excess. A smaller step is a modulation of the fringe, not its arrival."""


def find_last_arrival_row(counts: Counts) -> int:
    """Return the row of the last sharp rise of several slots of `counts`, or 0 without one."""
    offer_pause()
    if len(counts) < 2 or counts.shape[1] < STEP_SLOT_COUNT:
        return 0
    sums = np.pad(np.array([counts.clip(0), counts >= 0]).cumsum(axis=1), ((0, 0), (1, 0), (0, 0)))
    rows = np.arange(1, len(counts))
    edges = np.array([rows - FLANK_S, rows, rows + FLANK_S]).clip(0, len(counts))
    totals, exposures_s = np.diff(sums[:, edges], axis=1)
    means_cps = totals / exposures_s.clip(1)
    variances = ((means_cps + 1) / exposures_s.clip(1) + (TRAFFIC_SD * means_cps) ** 2).sum(axis=0)
    sigmas = (means_cps[1] - means_cps[0]).clip(0) * exposures_s.all(axis=0) / np.sqrt(variances)
    is_arrival = (sigmas > STEP_SIGMAS).sum(axis=1) >= STEP_SLOT_COUNT
    if not is_arrival.any():
        return 0
    row = int(rows[((sigmas**2).sum(axis=1) * is_arrival).argmax()])
    return row + find_last_arrival_row(counts[row:])


def find_arrival_rows(counts: Counts, excesses_cps: Floats) -> list[int]:
    """Return the row of `counts` in which each of `excesses_cps` [sources, slots] begins, or 0."""
    rows, amplitudes, variances = _fit_amplitudes(counts, excesses_cps)
    steps = [_fit_step(*item, amplitudes[:0]) for item in zip(amplitudes, variances, strict=True)]
    return [rows[index] if nats >= PARAMETERS.support_nats else 0 for index, nats in steps]


def score_separate_arrival(
    counts: Counts, excess_cps: Floats, cause_cps: Floats, others_cps: list[Floats]
) -> float:
    """Return the nats of a step of `excess_cps` that the time course of `cause_cps` lacks."""
    offer_pause()
    excesses_cps = np.array([excess_cps, cause_cps, *others_cps])
    _, amplitudes, variances = _fit_amplitudes(counts, excesses_cps)
    return _fit_step(amplitudes[0], variances[0], amplitudes[1:2])[1]


def _fit_amplitudes(counts: Counts, excesses_cps: Floats) -> tuple[list[int], Floats, Floats]:
    """Return the rows that most slots have, each source's amplitude in those, and its variance."""
    sizes = (counts >= 0).sum(axis=1)
    rows = np.flatnonzero(2 * sizes > sizes.max(initial=0))
    is_complete = (counts[rows] >= 0).all(axis=0)
    counts, templates = counts[rows][:, is_complete], excesses_cps[:, is_complete]
    rates_cps = counts.max(axis=0, initial=1)
    noises = rates_cps + (TRAFFIC_SD * rates_cps) ** 2
    if len(counts) > FLANK_S:  # wrapped counts are not Poisson
        noises = np.maximum(noises, np.median(np.diff(counts, axis=0) ** 2.0, axis=0))
    weighted = templates / (noises + (PARAMETERS.source_scatter_sd * templates.sum(axis=0)) ** 2)
    filters = np.linalg.solve(weighted @ templates.T + 1e-9 * np.eye(len(templates)), weighted)
    return rows.tolist(), filters @ counts.T, filters**2 @ noises


def _fit_step(values: Floats, variance: float, nuisances: Floats) -> tuple[int, float]:
    """Return the index and nats of the likeliest step of `values`, given `nuisances`."""
    if len(values) < len(nuisances) + 2:
        return 0, 0.0
    basis = np.linalg.qr(np.vstack([np.ones(len(values)), nuisances]).T)[0]
    shapes = np.triu(np.ones((len(values), len(values))))
    shapes -= shapes @ basis @ basis.T
    scores, informations = shapes @ values, (shapes**2).sum(axis=1) + 1e-9
    sizes = np.maximum(scores / informations, MIN_STEP_SHARE)
    nats = sizes * (scores - sizes * informations / 2) / (variance + 1e-30)
    return int(nats.argmax()), float(nats.max())
