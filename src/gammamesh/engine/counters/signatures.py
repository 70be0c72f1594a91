"""Tells from consecutive readings of one counter what it reports, if not Poisson counts.

For Poisson counts a and b of equal mean, the ratio (a - b)^2 / (a + b) has the mean 1 at any rate.
"""

import math

from gammamesh.engine.arrays import Counts, compile_kernel
from gammamesh.engine.counters.codes import HEALTHY, PER_MINUTE, RUNNING_TOTAL, SMOOTHED, STUCK

MINUTE_S = 60
SMOOTHED_RATIO = 0.1
"""[physics] The mean ratio of a moving average over three readings; longer ones have less."""
TOTAL_RISE_SHARE = 0.9
"""[physics] Of the steps of a running total. The others are its resets."""
TOTAL_NATS_PER_RISE = math.log(2)
"""[physics] A Poisson count exceeds the one before it at most half of the time."""
CURVATURE_RATIO = 6.0
"""[physics] The variance of the second difference of Poisson counts, over their mean."""


@compile_kernel
def compute_ratio(before: float, value: float) -> float:
    return (value - before) * (value - before) / max(value + before, 1.0)


@compile_kernel
def compute_repeat_nats(value: float) -> float:
    """Return -log of the highest probability that a Poisson count of any mean is `value` > 0."""
    return 0.5 * math.log(2 * math.pi * value)


@compile_kernel
def find_signature(values: Counts, interval_s: int, min_nats: float) -> int:
    """Return the code of the fault that all of `values` show by `min_nats`, or HEALTHY.

    Missing readings and zeros are skipped. A rate that changes, as a source's does, adds to the
    differences, so it cannot pass for any of these faults.
    """
    count = change_count = rise_count = divisor = 0
    before = step = 0
    smoothed_nats = curvature = total = 0.0
    for index in range(len(values)):
        value = int(values[index])
        if value <= 0:
            continue
        count += 1
        divisor = math.gcd(divisor, value) if divisor != 1 else 1
        if before and value != before:
            ratio = compute_ratio(before, value)
            smoothed_nats -= 0.5 * (math.log(SMOOTHED_RATIO) + ratio * (1 / SMOOTHED_RATIO - 1))
            change_count += 1
            rise_count += value > before
            if step > 0 and value > before:
                curvature += float(value - before - step) ** 2
                total += value
            step = value - before
        before = value
    if count < 2:
        return HEALTHY
    if change_count == 0:
        return STUCK if (count - 1) * compute_repeat_nats(before) >= min_nats else HEALTHY
    factor = MINUTE_S if divisor % MINUTE_S == 0 else MINUTE_S // math.gcd(interval_s, MINUTE_S)
    if divisor % factor == 0 and (change_count + 1) * math.log(factor) >= min_nats:
        return PER_MINUTE
    if (
        rise_count >= TOTAL_RISE_SHARE * (count - 1)
        and rise_count * TOTAL_NATS_PER_RISE >= min_nats / 2
        and curvature < CURVATURE_RATIO * total / 2
    ):
        return RUNNING_TOTAL
    return SMOOTHED if smoothed_nats >= min_nats else HEALTHY
