"""Random values and smooth random fields."""

import numpy as np
from numpy.random import Generator

from gammamesh.simulator.composed.events import Floats

WAVE_COUNT = 24


def draw_log_uniform(generator: Generator, low: float, high: float) -> float:
    return float(np.exp(generator.uniform(np.log(low), np.log(high))))


def draw_factors(generator: Generator, sigma: float, count: int) -> Floats:
    """Return `count` independent lognormal factors with mean 1."""
    return generator.lognormal(-(sigma**2) / 2, sigma, count)


def draw_field(generator: Generator, points_m: Floats, sigma: float, length_m: float) -> Floats:
    """Return a lognormal field of mean 1 at `points_m`, correlated over `length_m`.

    Its logarithm is a sum of plane waves, with covariance sigma^2 exp(-d^2 / (2 length_m^2)).
    """
    wave_vectors = generator.normal(0, 1 / length_m, (2, WAVE_COUNT))
    waves = np.cos(points_m @ wave_vectors + generator.uniform(0, 2 * np.pi, WAVE_COUNT))
    return np.asarray(np.exp(sigma * np.sqrt(2 / WAVE_COUNT) * waves.sum(axis=1) - sigma**2 / 2))
