"""Dates a fall of the counts that has a known shape. It may be a step, or take minutes."""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Span
from gammamesh.engine.detection.obstruction_removal import MIN_DEFICIT_SD_COUNT
from gammamesh.engine.parameters import PARAMETERS

MIN_SHARE = 0.5
"""A fall is that of an excess if it has this share of its size."""


class _Step(NamedTuple):
    """The weighted counts fell by `size` a second, in the bins from `first` up to `end`."""

    first: int
    end: int
    size: float


def find_fall(
    edges_s: Indexes, sums: Floats, levels_cps: Floats, excess_cps: Floats, dispersion: float
) -> Span | None:
    """Return when `excess_cps` above `levels_cps` [slots] ended, if the bins show that.

    `sums` [2, bins, slots] holds their counts and exposures. The span extends from the likeliest
    step over each further one before and after it, unless that is within the levels' drift.
    """
    weights = np.log1p(excess_cps / levels_cps)
    shares = sums[1].sum(axis=0) / (sums[1].max(axis=1).sum() + 1e-9)
    step = _find_step(sums, weights, dispersion, MIN_SHARE * weights @ (shares * excess_cps))
    if step is None:
        return None
    first, end, _ = step
    min_size = MIN_DEFICIT_SD_COUNT * PARAMETERS.open_level_sd * weights @ (shares * levels_cps)
    while step := _find_step(sums[:, : first + 1], weights, dispersion, min_size):
        first = step.first
    while step := _find_step(sums[:, end - 1 :], weights, dispersion, min_size):
        end += step.end - 1
    return edges_s.item(first), edges_s.item(end)


def _find_step(sums: Floats, weights: Floats, dispersion: float, min_size: float) -> _Step | None:
    """Return the likeliest step down in `sums`, if it is significant and exceeds `min_size`."""
    totals, exposures_s = sums
    means_cps = totals.sum(axis=0) / exposures_s.sum(axis=0).clip(1)
    scores = ((totals - exposures_s * means_cps) @ weights).cumsum()[:-1]
    summed = (exposures_s @ (weights**2 * means_cps)).cumsum() + 1e-9
    variances = summed[:-1] * (1 - summed[:-1] / summed[-1]) + 1e-9
    nats = scores.clip(0) ** 2 / (2 * dispersion * variances)
    if nats.max(initial=0) < PARAMETERS.support_nats:
        return None
    likely, best = np.flatnonzero(nats > nats.max() - PARAMETERS.exclusion_nats), nats.argmax()
    size = float(scores[best] / variances[best] * summed[-1] / exposures_s.max(axis=1).sum())
    return _Step(likely.item(0), likely.item(-1) + 2, size) if size > min_size else None
