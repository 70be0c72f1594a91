"""Dates a fall of the counts that has a known shape. It may be a step, or take minutes."""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Counts, Floats, Span
from gammamesh.engine.parameters import PARAMETERS

MIN_SHARE = 0.5
"""A fall is that of an excess if it has this share of its size."""


class _Step(NamedTuple):
    """The weighted counts fell by `size` a second, in one of the likely `rows`."""

    rows: Span
    size: float


def find_fall(
    counts: Counts, levels_cps: Floats, excess_cps: Floats, dispersion: float
) -> Span | None:
    """Return the rows of `counts` in which `excess_cps` above `levels_cps` ended, if any.

    They extend from the likeliest step over each further one, before and after it.
    """
    weights = np.log1p(excess_cps / levels_cps)
    step = _find_step(counts, weights, dispersion)
    if step is None or step.size < MIN_SHARE * weights @ (excess_cps * (counts >= 0).mean(axis=0)):
        return None
    first, end = step.rows
    while step := _find_step(counts[: first + 1], weights, dispersion):
        first = step.rows[0]
    while step := _find_step(counts[end:], weights, dispersion):
        end += step.rows[1]
    return first, end


def _find_step(counts: Counts, weights: Floats, dispersion: float) -> _Step | None:
    """Return the likeliest step down of `counts` [rows, slots], if it is significant."""
    is_read = counts >= 0
    means_cps = (counts * is_read).sum(axis=0) / is_read.sum(axis=0).clip(1)
    scores = ((counts - means_cps) * is_read @ weights).cumsum()[:-1]
    totals = (is_read @ (weights**2 * means_cps)).cumsum() + 1e-9
    variances = totals[:-1] * (1 - totals[:-1] / totals[-1]) + 1e-9
    nats = scores.clip(0) ** 2 / (2 * dispersion * variances)
    if nats.max(initial=0) < PARAMETERS.support_nats:
        return None
    rows, best = np.flatnonzero(nats > nats.max() - PARAMETERS.exclusion_nats), nats.argmax()
    size = scores[best] / variances[best] * totals[-1] / len(counts)
    return _Step((rows.item(0), rows.item(-1) + 1), float(size))
