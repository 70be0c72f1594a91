"""The loops that the practical methods share.

Each method writes a trace [seconds, levels]: the highest score of any hypothesis whose
corroboration reaches that level. An alarm is a score above the threshold tuned for a level.
"""

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.kernel import compile_cached
from gammamesh.simulator.ground_truth.detectors import Floats

Indexes = NDArray[np.int64]

CORROBORATION_LEVELS = np.array([0.0, 3.0, 4.5, 6.0, 8.0, 10.0, 13.0, 17.0, 22.0, 30.0])
"""z^2 / 2 of the weighted excess without the strongest detector. Level 0 is the plain method."""

MIN_SCORE = 6.0
"""Lower scores are not recorded. Every tuned threshold is far above it."""


@compile_cached
def record_score(
    row: Floats,
    score: float,
    totals: Floats,
    span: tuple[int, int],
    members: Indexes,
    weights: Floats,
) -> None:
    """Record a hypothesis over the seconds [span) in one row of a trace.

    `totals` [2, seconds + 1, detectors] holds cumulative residuals and expected counts.
    """
    excess = variance = strongest = strongest_excess = strongest_variance = 0.0
    for position, member in enumerate(members):
        weight = weights[position]
        own_excess = weight * (totals[0, span[1], member] - totals[0, span[0], member])
        own_variance = weight**2 * (totals[1, span[1], member] - totals[1, span[0], member])
        excess += own_excess
        variance += own_variance
        if own_excess > 0 and own_excess**2 > strongest * own_variance:
            strongest = own_excess**2 / max(own_variance, 1e-9)
            strongest_excess, strongest_variance = own_excess, own_variance
    others = max(excess - strongest_excess, 0.0)
    corroboration = others**2 / (2 * max(variance - strongest_variance, 1e-9))
    for level, least in enumerate(CORROBORATION_LEVELS):
        if corroboration >= least:
            row[level] = max(row[level], score)


@compile_cached
def create_trace(totals: Floats) -> Floats:
    return np.zeros((totals.shape[1] - 1, len(CORROBORATION_LEVELS)))


@compile_cached
def trace_cusums(
    steps: NDArray[np.floating], totals: Floats, members: Indexes, weights: Floats
) -> Floats:
    """Run Page's CUSUM on the log likelihood ratios `steps` [seconds, hypotheses]."""
    trace = create_trace(totals)
    sums, onsets = np.zeros(steps.shape[1]), np.zeros(steps.shape[1], np.int64)
    for second in range(len(steps)):
        for index in range(len(sums)):
            sums[index] = max(sums[index] + steps[second, index], 0.0)
            onsets[index] = onsets[index] if sums[index] > 0 else second + 1
        for index in range(len(sums)):
            if sums[index] > MIN_SCORE and sums[index] > trace[second, -1]:
                span = (onsets[index], second + 1)
                record_score(
                    trace[second], sums[index], totals, span, members[index], weights[index]
                )
    return trace


@compile_cached
def trace_windows(totals: Floats, groups: Floats, members: Indexes, window_s: int) -> Floats:
    """Score z^2 / 2 of each group's excess over the last `window_s`. `groups` sums `totals`."""
    trace = create_trace(totals)
    weights = np.ones(members.shape[1])
    for end in range(window_s, totals.shape[1]):
        start = end - window_s
        for index in range(len(members)):
            excess = max(groups[0, end, index] - groups[0, start, index], 0.0)
            score = excess**2 / (2 * max(groups[1, end, index] - groups[1, start, index], 1.0))
            if score > MIN_SCORE:
                record_score(trace[end - 1], score, totals, (start, end), members[index], weights)
    return trace
