"""The statistic of two faint sources that arrive together, within one patch of detectors.

One point source fits such steps worse than a ship's departure or several faulty detectors do, so
without this hypothesis both sources would be refuted. Each strength is normal, so a pair of
positions with templates T has the Bayes factor, for s and Q as in `hypotheses`,

    log B = m' T s - m' G m / 2 + r' (G + I / sd^2)^-1 r / 2 - log det(I + sd^2 G) / 2

where G = T Q T', m holds the mean strengths, and r = T s - G m.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, compile_kernel
from gammamesh.engine.detection.classifier import PATCH_SIZE, Candidate
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE, integrate_faults, sum_logs
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.parameters import PARAMETERS

STRENGTH_SD = 0.35
"""[spec] Relative to the typical strength. Of an unequal pair, the stronger is accepted alone."""

STEP_SPACINGS, RADIUS_SPACINGS = 0.3, 3.3
"""[physics] The grid of positions around the peak's detector. It spans a patch."""

MIN_SIGMAS = 2.0
"""A position at which one source has a lower z adds nothing to the sum."""

_AXIS = np.arange(-RADIUS_SPACINGS, RADIUS_SPACINGS + STEP_SPACINGS / 2, STEP_SPACINGS)
_SQUARE = build_grid(_AXIS, _AXIS)
_OFFSETS = _SQUARE[np.hypot(*_SQUARE.T) <= RADIUS_SPACINGS]


def compute_pair_nats(geometry: Geometry, candidate: Candidate, typical_cps: float) -> float:
    """Return the statistic of two sources at the onset of `candidate`, as a part of a source's.

    `candidate.nats` are summed over onsets, and may leave out distant outliers. Faulty detectors
    can be any of those, so the odds against them carry the pair over to that scale.
    """
    slots = geometry.nearest_slots[candidate.slot, :PATCH_SIZE]
    points = geometry.positions[candidate.slot, :2] + geometry.spacing_m * _OFFSETS
    templates = typical_cps * geometry.compute_responses(points, slots)
    pairs, faults = [], []
    for marginal in candidate.contrast.marginalize_each(candidate.template):
        scores, information = marginal.select(slots)
        pairs.append(marginal.log_weight + _sum_pairs(templates, scores, information))
        ratios = integrate_faults(scores, information, geometry.groups[slots])
        faults.append(marginal.log_weight + sum_logs(ratios))
    cell_share = (STEP_SPACINGS * geometry.spacing_m) ** 2 / geometry.area_m2
    log_weight = math.log(cell_share / len(points) * max(int(geometry.own.sum()), 1))
    log_weight -= PARAMETERS.further_source_nats
    step_nats = candidate.get_stepped_fault_nats()
    return float(step_nats + log_weight + sum_logs(np.array(pairs)) - sum_logs(np.array(faults)))


def _sum_pairs(templates: Floats, scores: Floats, information: Floats) -> float:
    """Return the log of the Bayes factors' sum over all ordered pairs of `templates`."""
    weighted = templates @ information
    sds = np.sqrt(np.maximum(np.einsum("ij,ij->i", weighted, templates), 0))
    is_tested = templates @ scores > MIN_SIGMAS * sds
    if not is_tested.any():
        return IMPOSSIBLE
    gram, sums = weighted[is_tested] @ templates[is_tested].T, templates[is_tested] @ scores
    nats, ratios = _integrate_pairs(gram, sums)
    return sum_logs(nats - np.log(ratios) / 2)


@compile_kernel
def _integrate_pairs(gram: Floats, sums: Floats) -> tuple[Floats, Floats]:
    """Return n and r of the Bayes factor exp(n) / sqrt(r) of each pair, both orders together."""
    count, end = len(sums), 0
    nats, ratios = np.empty(count * (count + 1) // 2), np.empty(count * (count + 1) // 2)
    squares = np.empty(count)
    for one in range(count):
        squares[one] = gram[one, one]
    for one in range(count):
        first, end = end, end + one + 1
        row_nats, row_ratios = nats[first:end], ratios[first:end]
        for other in range(one + 1):
            cross = gram[one, other]
            diagonal = squares[one] + STRENGTH_SD**-2, squares[other] + STRENGTH_SD**-2
            residuals = sums[one] - squares[one] - cross, sums[other] - squares[other] - cross
            determinant = diagonal[0] * diagonal[1] - cross * cross
            gain = residuals[0] ** 2 * diagonal[1] + residuals[1] ** 2 * diagonal[0]
            gain = (gain / 2 - cross * residuals[0] * residuals[1]) / determinant
            typical = sums[one] + sums[other] - (squares[one] + squares[other]) / 2 - cross
            row_nats[other] = typical + gain + math.log(2)
            row_ratios[other] = determinant * STRENGTH_SD**4
        row_nats[one] -= math.log(2)
    return nats, ratios
