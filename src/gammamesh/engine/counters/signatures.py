"""The statistics of consecutive Poisson counts, as kernels."""

import math

from gammamesh.engine.arrays import compile_kernel
from gammamesh.model import signature

find_signature = compile_kernel(signature.find_signature)


@compile_kernel
def compute_ratio(before: float, value: float) -> float:
    """Return (a - b)^2 / (a + b), whose mean is 1 for Poisson counts of any equal mean."""
    return (value - before) * (value - before) / max(value + before, 1.0)


@compile_kernel
def compute_repeat_nats(value: float, quantum: int) -> float:
    """Return -log of the highest probability that a Poisson count is rounded to `value` > 0."""
    return -math.log(math.erf(quantum / math.sqrt(8 * value)))
