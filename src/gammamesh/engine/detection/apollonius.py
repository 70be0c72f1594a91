"""Candidate source positions from ratios of excess rates.

Under the inverse-square law the ratio of two detectors' excesses confines a source to a circle of
Apollonius. The circles of three detectors meet in the source and in one ghost (Rao, Chin, Yau et
al., IPSN 2008).
"""

from itertools import combinations

import numpy as np

from gammamesh.engine.arrays import Floats
from gammamesh.engine.pacing import offer_pause

DETECTOR_COUNT = 5


def intersect_circles(positions: Floats, excesses: Floats) -> Floats:
    """Return the points [roots, 2] of triples `positions` [triples, 3, 3] and `excesses` > 0.

    With q_j = |p_j - p_0|^2 + h_j^2 - h_0^2, the source x - p_0 = u + A v solves
    2 (p_j - p_0) . (x - p_0) = q_j + A (1 / e_0 - 1 / e_j), and |x - p_0|^2 + h_0^2 = A / e_0 is
    then a quadratic in A. Where noise leaves it without a real root, its vertex is used.
    """
    edges = positions[:, 1:, :2] - positions[:, :1, :2]
    is_triangle = np.abs(np.linalg.det(edges)) > 0.01 * (edges**2).sum(axis=(1, 2))
    positions, excesses, edges = positions[is_triangle], excesses[is_triangle], edges[is_triangle]
    squared_heights = positions[..., 2] ** 2
    squares = (edges**2).sum(axis=2) + squared_heights[:, 1:] - squared_heights[:, :1]
    inverses = 1 / excesses[:, :1] - 1 / excesses[:, 1:]
    solutions = np.linalg.solve(2 * edges, np.stack([squares, inverses], axis=2))
    u, v = solutions[..., 0], solutions[..., 1]
    quadratic = (v * v).sum(axis=1)
    linear = 2 * (u * v).sum(axis=1) - 1 / excesses[:, 0]
    constant = (u * u).sum(axis=1) + squared_heights[:, 0]
    root = np.sqrt(np.maximum(linear**2 - 4 * quadratic * constant, 0))
    with np.errstate(divide="ignore", invalid="ignore"):
        amplitudes = np.stack([2 * constant / (root - linear), (root - linear) / (2 * quadratic)])
        points = positions[:, 0, :2] + u + amplitudes[..., None] * v
    roots: Floats = points[np.isfinite(amplitudes) & (amplitudes > 0)]
    return roots


def list_candidates(positions: Floats, excesses: Floats) -> Floats:
    """Return the roots of all triples among the detectors with the highest positive excess."""
    offer_pause()
    highest = np.argsort(-excesses)[:DETECTOR_COUNT]
    triples = np.array(list(combinations(highest[excesses[highest] > 0], 3)), np.int64)
    if len(triples) == 0:
        return np.empty((0, 2))
    return intersect_circles(positions[triples], excesses[triples])
