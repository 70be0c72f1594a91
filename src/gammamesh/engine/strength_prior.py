"""The prior distribution of a source's strength."""

import numpy as np

from gammamesh.engine.arrays import Floats
from gammamesh.engine.geometry import Geometry
from gammamesh.model.config.detection import DetectionConfig

TARGET_SHARE, TARGET_LOG_SD = 0.55, 0.25
"""The promise is about the target strength, so that much of the prior lies close around it."""

LOG_SCALE = 0.9


def get_typical_strength(geometry: Geometry, config: DetectionConfig) -> float:
    """Return the prior's median: the target, or less where detectors are close enough to see it."""
    closeness = geometry.spacing_m / config.reference_distance_m
    return config.target_strength_cps * min(closeness**2, 1.0)


def compute_log_density(log_ratios: Floats) -> Floats:
    """Return the log density of log(strength / typical strength): a normal plus a Cauchy tail."""
    squares = log_ratios * log_ratios
    core = np.exp(np.maximum(squares * (-0.5 / TARGET_LOG_SD**2), -30))
    tail = ((1 - TARGET_SHARE) * LOG_SCALE / np.pi) / (LOG_SCALE**2 + squares)
    densities: Floats = np.log(core * (TARGET_SHARE / (TARGET_LOG_SD * np.sqrt(2 * np.pi))) + tail)
    return densities
