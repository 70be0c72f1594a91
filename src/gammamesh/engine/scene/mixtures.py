"""Finds the few sources that together explain one step of the rates best.

Births add one source at a time, so they cannot leave a fit of one source to two, or of a group's
fault to three. This is best-subset regression on a grid of positions, by exhaustive exchanges of
pairs. It is linear, so it costs about as much as a few fits.
"""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, compile_kernel

MIN_INDEPENDENT_SHARE = 1e-4
"""[spec] Of a template's information: with less beside the others, its level is undetermined."""


class Mixture(NamedTuple):
    """The templates at `rows`, with `levels`, add `gain_nats` to the best mixture of one fewer."""

    rows: list[int]
    levels: Floats
    gain_nats: float


def list_mixtures(scores: Floats, gram: Floats, costs: Floats) -> Iterator[Mixture]:
    """Yield the best mixtures of 1, 2, ... templates with positive levels, while there are any.

    Levels a have the log likelihood a' `scores` - a' `gram` a / 2. A template costs `costs` nats.
    """

    def fit_levels(rows: list[int]) -> Floats:
        return np.asarray(np.linalg.solve(gram[np.ix_(rows, rows)], scores[rows]))

    def evaluate_rows(rows: list[int]) -> float:
        levels = fit_levels(rows)
        return levels @ scores[rows] / 2 - costs[rows].sum() if levels.min() > 0 else -np.inf

    def add_pair(rows: list[int]) -> list[int]:
        factor = np.linalg.cholesky(gram[np.ix_(rows, rows)])
        leakage = np.ascontiguousarray(np.linalg.solve(factor, gram[rows]).T)
        residuals = scores - leakage @ np.linalg.solve(factor, scores[rows])
        first, second = _find_best_pair(residuals, gram, leakage, costs)
        return [*rows, first, second] if first != second else rows

    gains = scores.clip(0) ** 2 / gram.diagonal().clip(1e-12) / 2 - costs
    rows, previous_nats = [int(gains.argmax())], 0.0
    while gains.max() > 0 and (nats := evaluate_rows(rows)) > previous_nats:
        yield Mixture(rows, fit_levels(rows), nats - previous_nats)
        count, previous_nats = len(rows), nats
        grown = [add_pair(list(kept)) for kept in itertools.combinations(rows, count - 1)]
        rows = max([rows, *(item for item in grown if len(item) > count)], key=evaluate_rows)
        for kept in itertools.combinations(range(len(rows)), count - 1) if count > 1 else ():
            exchanged = add_pair([rows[index] for index in kept])
            if len(exchanged) == len(rows):
                rows = max(rows, exchanged, key=evaluate_rows)


@compile_kernel
def _find_best_pair(
    scores: Floats, gram: Floats, leakage: Floats, costs: Floats
) -> tuple[int, int]:
    """Return the two templates that gain most with positive levels, or (0, 0) if none do.

    Their information is `gram` less the products of their `leakage` [templates, other levels].
    """
    precisions = np.empty(len(scores))
    for row in range(len(scores)):
        precisions[row] = gram[row, row]
        for index in range(leakage.shape[1]):
            precisions[row] -= leakage[row, index] ** 2
    best_nats, best = 0.0, (0, 0)
    for row in range(len(scores)):
        for other in range(row if precisions[row] > 0 else 0):
            shared = gram[row, other]
            for index in range(leakage.shape[1]):
                shared -= leakage[row, index] * leakage[other, index]
            determinant = precisions[row] * precisions[other] - shared**2
            level = precisions[other] * scores[row] - shared * scores[other]
            other_level = precisions[row] * scores[other] - shared * scores[row]
            is_determined = (
                determinant > MIN_INDEPENDENT_SHARE * gram[row, row] * gram[other, other]
            )
            if is_determined and level > 0 and other_level > 0:
                nats = (level * scores[row] + other_level * scores[other]) / (2 * determinant)
                if nats - costs[row] - costs[other] > best_nats:
                    best_nats, best = nats - costs[row] - costs[other], (row, other)
    return best
