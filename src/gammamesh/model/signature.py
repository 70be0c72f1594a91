"""Tells from consecutive readings of one counter what it reports, if not Poisson counts.

For Poisson counts a and b of equal mean, the ratio (a - b)^2 / (a + b) has the mean 1 at any rate.
The engine compiles `find_signature`. A detector runs it as it is, and so loads no compiler.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from gammamesh.model.status import DetectorFault

FAULTS = dict(enumerate(DetectorFault, 1))
CODES = {fault: code for code, fault in FAULTS.items()}
HEALTHY = 0
STUCK = CODES[DetectorFault.STUCK]
PER_MINUTE = CODES[DetectorFault.COUNTS_PER_MINUTE]
SMOOTHED = CODES[DetectorFault.MOVING_AVERAGE]
RUNNING_TOTAL = CODES[DetectorFault.RUNNING_TOTAL]

MINUTE_S = 60
SMOOTHED_RATIO = 0.1
"""[physics] The mean ratio of a moving average over three readings; longer ones have less."""
TOTAL_RISE_SHARE = 0.9
"""[physics] Of the steps of a running total. The others are its resets."""
TOTAL_NATS_PER_RISE = math.log(4)
"""[physics] Odds against each rise of Poisson counts that also keeps the slope of the last."""
COUNT_CURVATURE_VARIANCE = 6.0
"""[physics] Variance of the second difference of Poisson counts, over their mean."""
TOTAL_CURVATURE_VARIANCE = 4.0
"""[physics] The same of a total, over its step, for a counter of twice the Poisson dispersion."""
RATE_CHANGE_NATS = 3.0
"""[physics] Odds against a sudden change of the rate at any one step of a total."""


def find_signature(
    values: Sequence[int] | NDArray[np.int32], interval_s: int, quantum: int, min_nats: float
) -> int:
    """Return the code of the fault that all of `values` show by `min_nats`, or HEALTHY.

    Each is a sum of `interval_s`, rounded to a multiple of `quantum`. Missing readings and zeros
    are skipped, and any constant is STUCK. A rate that changes, as a source's does, adds to the
    differences, so it cannot pass for one of these faults. A total and an approaching source both
    rise at every step, but only the source's second differences scatter like its whole value.
    """
    count = change_count = rise_count = divisor = 0
    before = step = 0
    smoothed_nats = total_nats = 0.0
    for index in range(len(values)):
        value = int(values[index])
        if value <= 0:
            continue
        count += 1
        divisor = math.gcd(divisor, value) if divisor != 1 else 1
        if before and value != before:
            ratio = float(value - before) ** 2 / (value + before)
            smoothed_nats -= 0.5 * (math.log(SMOOTHED_RATIO) + ratio * (1 / SMOOTHED_RATIO - 1))
            change_count += 1
            rise_count += value > before
            if step > 0 and value > before:
                curvature = float(value - before - step) ** 2
                count_variance = COUNT_CURVATURE_VARIANCE * before + quantum**2
                total_variance = TOTAL_CURVATURE_VARIANCE * (value - before + step) / 2 + quantum**2
                nats = math.log(count_variance / total_variance) + curvature * (
                    1 / count_variance - 1 / total_variance
                )
                total_nats += max(nats / 2, -RATE_CHANGE_NATS)
            step = value - before
        before = value
    if change_count == 0:
        return STUCK if count > 1 else HEALTHY
    for factor in (MINUTE_S, MINUTE_S // math.gcd(interval_s, MINUTE_S)):
        odds = factor // math.gcd(factor, quantum)
        if divisor % factor == 0 and (change_count + 1) * math.log(odds) >= min_nats:
            return PER_MINUTE
    if (
        rise_count >= TOTAL_RISE_SHARE * (count - 1)
        and rise_count * TOTAL_NATS_PER_RISE >= min_nats
        and total_nats > 0
    ):
        return RUNNING_TOTAL
    return SMOOTHED if smoothed_nats >= min_nats else HEALTHY
