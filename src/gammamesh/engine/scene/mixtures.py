"""Finds the few sources that together explain one step of the rates best.

Births add one source at a time, so they cannot leave a fit of one source to two, or of a group's
fault to three. This is best-subset regression on a grid of positions, by exhaustive exchanges of
pairs. It is linear, so it costs about as much as a few fits.
"""

import functools
import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, compile_kernel
from gammamesh.engine.pacing import offer_pause

MIN_INDEPENDENT_SHARE = 1e-4
"""[spec] Of a template's information: with less beside the others, its level is undetermined."""

Rows = tuple[int, ...]


class Mixture(NamedTuple):
    """The templates at `rows`, with `levels`, add `gain_nats` to the best mixture of one fewer."""

    rows: list[int]
    levels: Floats
    gain_nats: float


def list_mixtures(scores: Floats, gram: Floats, costs: Floats) -> Iterator[Mixture]:
    """Yield the best mixtures of 1, 2, ... templates with positive levels, while there are any.

    Levels a have the log likelihood a' `scores` - a' `gram` a / 2. A template costs `costs` nats.
    """

    def fit_levels(rows: Rows) -> Floats:
        return np.asarray(np.linalg.solve(gram.take(rows, 0).take(rows, 1), scores.take(rows)))

    @functools.cache
    def evaluate_rows(rows: Rows) -> float:
        levels = fit_levels(rows)
        nats = levels @ scores.take(rows) / 2 - costs.take(rows).sum()
        return float(nats) if levels.min() > 0 else -np.inf

    @functools.cache
    def add_pair(rows: Rows) -> Rows:
        indexes = np.array(rows, np.int64)
        factor = np.linalg.cholesky(gram[indexes][:, indexes])
        leakage = np.ascontiguousarray(np.linalg.solve(factor, gram[indexes]))
        residuals = scores - np.linalg.solve(factor, scores[indexes]) @ leakage
        first, second = _find_best_pair(residuals, gram, leakage, costs)
        return (*rows, first, second) if first != second else rows

    gains = scores.clip(0) ** 2 / gram.diagonal().clip(1e-12) / 2 - costs
    rows: Rows = (int(gains.argmax()),)
    previous_nats = 0.0
    while gains.max() > 0 and (nats := evaluate_rows(rows)) > previous_nats:
        yield Mixture(list(rows), fit_levels(rows), nats - previous_nats)
        offer_pause()
        count, previous_nats = len(rows), nats
        grown = map(add_pair, itertools.combinations(rows, count - 1))
        rows = max([rows, *(item for item in grown if len(item) > count)], key=evaluate_rows)
        for kept in itertools.combinations(range(len(rows)), count - 1) if count > 1 else ():
            exchanged = add_pair(tuple(rows[index] for index in kept))
            if len(exchanged) == len(rows):
                rows = max(rows, exchanged, key=evaluate_rows)


@compile_kernel
def _find_best_pair(
    scores: Floats, gram: Floats, leakage: Floats, costs: Floats
) -> tuple[int, int]:
    """Return the two templates that gain most with positive levels, or (0, 0) if none do.

    Their information is `gram` less the products of their `leakage` [other levels, templates].
    """
    diagonal, precisions = np.empty(len(scores)), np.empty(len(scores))
    for row in range(len(scores)):
        diagonal[row] = precisions[row] = gram[row, row]
        for index in range(len(leakage)):
            precisions[row] -= leakage[index, row] ** 2
    best_nats, best, shared, nats = 0.0, (0, 0), np.empty(len(scores)), np.empty(len(scores))
    for row in range(len(scores)):
        score, precision, cost = scores[row], precisions[row], costs[row]
        count, floor = row if precision > 0 else 0, MIN_INDEPENDENT_SHARE * diagonal[row]
        for other in range(count):
            shared[other] = gram[row, other]
        for index in range(len(leakage)):
            factor = leakage[index, row]
            for other in range(count):
                shared[other] -= factor * leakage[index, other]
        better_count = 0
        for other in range(count):  # without branches, so that it vectorizes
            determinant = precision * precisions[other] - shared[other] ** 2
            level = precisions[other] * score - shared[other] * scores[other]
            other_level = precision * scores[other] - shared[other] * score
            is_valid = (determinant > floor * diagonal[other]) & (level > 0) & (other_level > 0)
            gain = (level * score + other_level * scores[other]) / (2 * max(determinant, 1e-300))
            gain -= cost + costs[other]
            nats[other] = gain if is_valid else 0.0
            better_count += nats[other] > best_nats
        for other in range(count if better_count else 0):
            if nats[other] > best_nats:
                best_nats, best = nats[other], (row, other)
    return best
