"""A component's steps, their derivatives and its prior, as the joint fit needs them."""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, compile_kernel

DEAD_TIME_S, MAX_DEAD_SHARE = 1.5e-5, 0.5
"""[physics] The uncertainty of a counter's dead time, and the most of a rate that it is worth."""


class Linearization(NamedTuple):
    """A component at its present parameters: its shape, unless it has members, and its log levels.

    Its steps are `profiles[0]` x `rates_cps`, times a factor N(1, `scatter_variances`) for each
    slot. Their derivative by parameter p is `profiles[rows[p]]` x `columns[p]`. `nats` is the log
    prior density, plus log(2 pi) / 2 for each parameter, with its `gradient` and `precisions`.
    """

    nats: float
    rates_cps: Floats
    scatter_variances: Floats
    profiles: Floats
    rows: Indexes
    columns: Floats
    precisions: Floats
    gradient: Floats


@compile_kernel
def build_linearization(
    rates_cps: Floats,
    slopes: Floats,
    sds: Floats,
    shape: Floats,
    levels: Floats,
    indicators: Floats,
    level_priors: Floats,
    position_precision: float,
    scatter_sd: float,
) -> tuple[float, Floats, Floats, Floats, Indexes, Floats, Floats, Floats]:
    """Return the fields of a `Linearization`, with the priors of the shape's terms and the levels.

    The first three arguments are a `Signature`. `indicators` are the steps of each of `levels`.
    `level_priors` has a row of `Prior.evaluate_levels` for each level that is not 0. A single such
    level has the component's own profile.
    """
    level_count, count = len(level_priors), len(slopes) + len(level_priors)
    profiles = np.zeros((1 + level_count * (level_count > 1), indicators.shape[1]))
    rows, columns = np.zeros(count, np.int64), np.empty((count, len(rates_cps)))
    precisions, gradient, nats = np.empty(count), np.zeros(count), 0.0
    for index in range(len(slopes)):
        for slot in range(len(rates_cps)):
            columns[index, slot] = slopes[index, slot] * rates_cps[slot]
        precisions[index] = position_precision
        if index >= 2:
            precisions[index] = 1 / sds[index - 2] ** 2
            gradient[index] = -shape[index] * precisions[index]
            nats += shape[index] * gradient[index] / 2 - math.log(sds[index - 2])
    row, max_level = 0, 0.0
    for segment in range(len(levels)):
        if levels[segment] > 0:
            index, max_level = len(slopes) + row, max(max_level, levels[segment])
            nats += level_priors[row, 0]
            gradient[index], precisions[index] = level_priors[row, 1], level_priors[row, 2]
            row += 1
            rows[index] = row * (level_count > 1)
            for slot in range(len(rates_cps)):
                columns[index, slot] = rates_cps[slot]
            for other in range(profiles.shape[1]):
                step = levels[segment] * indicators[segment, other]
                profiles[0, other] += step
                profiles[rows[index], other] = step
    variances = np.empty(len(rates_cps))
    for slot in range(len(rates_cps)):
        dead_share = min(DEAD_TIME_S * max_level * rates_cps[slot], MAX_DEAD_SHARE)
        variances[slot] = scatter_sd**2 + dead_share**2
    return nats, rates_cps, variances, profiles, rows, columns, precisions, gradient
