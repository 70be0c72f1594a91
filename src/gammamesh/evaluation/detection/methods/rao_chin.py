"""Triangulate, prune, then one SPRT at the estimate (after Rao, Chin, Yau et al., IPSN 2008).

The paper treats one source and a few detectors. Here every detector that is a local maximum of
recent excess starts an estimate, and the SPRT uses only readings that follow that estimate.
"""

import math

import numpy as np

from gammamesh.evaluation.detection.methods.kernels import (
    MIN_SCORE,
    Indexes,
    create_trace,
    record_score,
)
from gammamesh.model.kernel import compile_cached
from gammamesh.simulator.ground_truth.detectors import Floats
from gammamesh.simulator.ground_truth.sources import REFERENCE_DISTANCE_M

_ESTIMATE_INTERVAL_S = 4
_ESTIMATE_WINDOW_S = 16
_MIN_PEAK_SIGMAS = 2.0
_TRIANGULATING_COUNT = 6
_MAX_OFFSET_M = 45.0
_KEPT_CANDIDATE_COUNT = 3
_LOWER_THRESHOLD_NATS = math.log(0.01)
_MAX_TEST_S = 600


@compile_cached
def solve_apollonius(
    first_m: Floats, second_m: Floats, excess: Floats
) -> list[tuple[float, float]]:
    """Return the points whose inverse squares match `excess` at the origin and two offsets."""
    determinant = 2 * (first_m[0] * second_m[1] - first_m[1] * second_m[0])
    roots = [(0.0, 0.0)][:0]
    if abs(determinant) < 1.0:
        return roots
    first_norm, second_norm = first_m[0] ** 2 + first_m[1] ** 2, second_m[0] ** 2 + second_m[1] ** 2
    first_gap, second_gap = 1 / excess[0] - 1 / excess[1], 1 / excess[0] - 1 / excess[2]
    ux = (first_norm * second_m[1] - second_norm * first_m[1]) / determinant
    uy = (second_norm * first_m[0] - first_norm * second_m[0]) / determinant
    vx = (first_gap * second_m[1] - second_gap * first_m[1]) / determinant
    vy = (second_gap * first_m[0] - first_gap * second_m[0]) / determinant
    a, b, c = max(vx**2 + vy**2, 1e-18), 2 * (ux * vx + uy * vy) - 1 / excess[0], ux**2 + uy**2
    # Noise can make the roots complex; their real part is then the closest approach.
    spread = math.sqrt(max(b**2 - 4 * a * c, 0.0))
    for intensity in ((-b - spread) / (2 * a), (-b + spread) / (2 * a)):
        if intensity > 0:
            roots.append((ux + intensity * vx, uy + intensity * vy))
    return roots


@compile_cached
def _estimate_offset(offsets_m: Floats, excess: Floats) -> tuple[float, float]:
    """Return the centroid of the candidates left after repeatedly pruning the farthest."""
    candidates = [(0.0, 0.0)][:0]
    count = min(_TRIANGULATING_COUNT, len(excess))
    for first in range(1, count):
        for second in range(first + 1, count):
            if excess[first] > 0 and excess[second] > 0:
                triple = np.array([excess[0], excess[first], excess[second]])
                for root in solve_apollonius(offsets_m[first], offsets_m[second], triple):
                    if math.hypot(root[0], root[1]) < _MAX_OFFSET_M:
                        candidates.append(root)
    while candidates:
        points = np.array(candidates)
        x_m, y_m = points[:, 0].mean(), points[:, 1].mean()
        if len(candidates) <= _KEPT_CANDIDATE_COUNT:
            return x_m, y_m
        candidates.pop(np.argmax((points[:, 0] - x_m) ** 2 + (points[:, 1] - y_m) ** 2))
    return math.nan, math.nan


@compile_cached
def _run_sprt(trace: Floats, totals: Floats, start: int, members: Indexes, signal: Floats) -> None:
    expected = totals[1, start][members] - totals[1, start - _ESTIMATE_WINDOW_S][members]
    rises = signal * _ESTIMATE_WINDOW_S / np.maximum(expected, 1.0)
    weights = np.log1p(rises)
    for end in range(start + 1, min(start + _MAX_TEST_S, totals.shape[1])):
        score = 0.0
        for position, member in enumerate(members):
            residual = totals[0, end, member] - totals[0, start, member]
            background = totals[1, end, member] - totals[1, start, member]
            score += (residual + background) * weights[position] - background * rises[position]
        if score < _LOWER_THRESHOLD_NATS:
            return
        if score > MIN_SCORE and score > trace[end - 1, -1]:
            record_score(trace[end - 1], score, totals, (start, end), members, weights)


@compile_cached
def trace_rao_chin(totals: Floats, points_m: Floats, neighborhoods: Indexes) -> Floats:
    """Each row of `neighborhoods` lists a detector, then its neighbors by distance."""
    trace = create_trace(totals)
    for end in range(_ESTIMATE_WINDOW_S, totals.shape[1], _ESTIMATE_INTERVAL_S):
        window = totals[:, end] - totals[:, end - _ESTIMATE_WINDOW_S]
        sigmas = window[0] / np.sqrt(np.maximum(window[1], 1.0))
        for members in neighborhoods:
            peak = sigmas[members[0]]
            if peak < _MIN_PEAK_SIGMAS or peak < sigmas[members[:_TRIANGULATING_COUNT]].max():
                continue
            excess = window[0][members] / _ESTIMATE_WINDOW_S
            offsets_m = points_m[members, :2] - points_m[members[0], :2]
            x_m, y_m = _estimate_offset(offsets_m, excess)
            if math.isnan(x_m):
                continue
            squares_m2 = (offsets_m[:, 0] - x_m) ** 2 + (offsets_m[:, 1] - y_m) ** 2
            responses = REFERENCE_DISTANCE_M**2 / (squares_m2 + points_m[members, 2] ** 2)
            strength_cps = (responses * excess).sum() / (responses**2).sum()
            if strength_cps > 0:
                _run_sprt(trace, totals, end, members, strength_cps * responses)
    return trace
