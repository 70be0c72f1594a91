"""The likelihood of a source at given points, with its strength fitted and counters that overload.

Each mean excess is normal. Its variance is the background's, plus the Poisson variance of the
model, plus a scatter that applies to the mean of the model and the data. That bounds the pull of a
detector that another source lifts or that an obstacle shields.

A counter with a ceiling wraps, clips or folds back. Where the model nears the ceiling, any reading
below it is equally likely, so only the detectors farther out locate the source.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, compile_kernel
from gammamesh.engine.counters.overload import LINEAR_FRACTION

ITERATION_COUNT = 4
UNIFORM_VARIANCE = 1 / (2 * math.pi)
"""A normal density with this variance peaks at that of a uniform distribution of width 1."""
CEILING_SPAN = 1.2
"""[physics] The ceiling lies a little above the highest reading."""
OVERLOAD_SQUARES = 9.0
"""[tuned] The cost of a counter that reads under half of a high model, without a ceiling."""
START_RATIO, START_COUNT = 2.0, 16
"""With a ceiling the likelihood has several peaks, so strengths this far apart are tried."""
MAX_DETERMINANT = 1e200


@compile_kernel
def _score_strength(
    strength: float, responses: Floats, slots: Floats, ceiling: float, variances: Floats
) -> tuple[float, float, float]:
    """Return the squared errors of `strength`, and the weighted fit that improves on it.

    The rows of `slots` are the excess, variance, share, scatter and overload rate. The errors'
    `variances` [slots] are filled. The loop has no branch, so that it vectorizes.
    """
    squares, score, information = 0.0, 0.0, 1e-40
    uniform_variance = UNIFORM_VARIANCE * (CEILING_SPAN * ceiling) ** 2
    for slot in range(len(responses)):
        excess, noise, response = slots[0, slot], slots[1, slot], responses[slot]
        model = strength * response
        spread = slots[3, slot] * 0.5 * (model + max(excess, 0.0))
        variance = noise + model * slots[2, slot] + spread * spread
        is_clipped = (ceiling > 0) & (LINEAR_FRACTION * ceiling < model)
        is_overloaded = (model > slots[4, slot]) & (model > 2 * excess)
        precision = 1 / variance
        square = OVERLOAD_SQUARES if is_overloaded else (excess - model) ** 2 * precision
        squares += 0.0 if is_clipped else square
        variance = noise + (model / 2) ** 2 if is_overloaded else variance
        variances[slot] = noise + uniform_variance if is_clipped else variance
        weight = response * precision * (1e-6 if is_clipped | is_overloaded else 1.0)
        score += weight * excess
        information += weight * response
    return squares, max(score / information, 0.0), information


@compile_kernel
def _compute_nats(
    strength: float, responses: Floats, slots: Floats, ceiling: float, variances: Floats
) -> float:
    """Return the log likelihood of `strength`. The arguments are those of `_score_strength`."""
    total, determinant = _score_strength(strength, responses, slots, ceiling, variances)[0], 1.0
    for slot in range(len(responses)):
        variances[slot] /= slots[1, slot]
    for ratio in variances:
        determinant *= ratio
        if determinant > MAX_DETERMINANT:
            total, determinant = total + math.log(determinant), 1.0
    return -0.5 * (total + math.log(determinant))


@compile_kernel
def _find_start(responses: Floats, slots: Floats, ceiling: float, variances: Floats) -> float:
    """Return a first strength: with a ceiling the best of a series, else a weighted mean."""
    if ceiling > 0:
        best, best_nats, strength = 0.0, -1e300, ceiling / responses.max()
        for _ in range(START_COUNT):
            nats = _compute_nats(strength, responses, slots, ceiling, variances)
            best, best_nats = (strength, nats) if nats > best_nats else (best, best_nats)
            strength *= START_RATIO
        return best
    score, information = 0.0, 1e-40
    for slot in range(len(responses)):
        observed = max(slots[0, slot], 0.0)
        variance = slots[1, slot] + observed * slots[2, slot] + (slots[3, slot] * observed) ** 2
        # A tube that reads nothing would pull the start to 0.
        weight = responses[slot] / variance * (min(observed / slots[4, slot], 1.0) ** 2 + 1e-3)
        score += weight * slots[0, slot]
        information += weight * responses[slot]
    return max(score / information, 0.0)


@compile_kernel
def fit_strengths(responses: Floats, slots: Floats, ceiling: float, out: Floats) -> None:
    """Fill `out` [3, points] with the log likelihood, strength and information of each point.

    `responses` is [points, slots], and `slots` is as for `_score_strength`. `ceiling` is the
    highest excess that a counter can show, or 0 if there is none.
    """
    variances = np.empty(responses.shape[1])
    for point in range(len(responses)):
        row = responses[point]
        strength, information = _find_start(row, slots, ceiling, variances), 0.0
        for _ in range(ITERATION_COUNT - 1):
            _, strength, information = _score_strength(strength, row, slots, ceiling, variances)
        out[0, point] = _compute_nats(strength, row, slots, ceiling, variances)
        out[1, point], out[2, point] = strength, information
