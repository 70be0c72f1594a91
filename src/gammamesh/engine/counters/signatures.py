"""The statistics of consecutive Poisson counts, as kernels."""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, compile_kernel
from gammamesh.model import signature

find_signature = compile_kernel(signature.find_signature)


@compile_kernel
def find_median(values: Floats) -> float:
    """Return the lower median of the positive `values`, or 0."""
    positive = np.sort(values[values > 0])
    return float(positive[(len(positive) - 1) // 2]) if len(positive) else 0.0


@compile_kernel
def compute_ratio(before: float, value: float) -> float:
    """Return (a - b)^2 / (a + b), whose mean is 1 for Poisson counts of any equal mean."""
    return (value - before) * (value - before) / max(value + before, 1.0)


@compile_kernel
def compute_repeat_nats(value: float, quantum: int) -> float:
    """Return -log of the highest probability that a Poisson count is rounded to `value` > 0."""
    return -math.log(math.erf(quantum / math.sqrt(8 * value)))
