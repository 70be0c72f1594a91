"""The prior distribution of a source's strength."""

import numpy as np

from gammamesh.detection.arrays import Floats
from gammamesh.detection.geometry import Geometry
from gammamesh.model.config.detection import DetectionConfig

LOG_SCALE = 0.8


def get_typical_strength(geometry: Geometry, config: DetectionConfig) -> float:
    """Return the prior's median: the target, or less where detectors are close enough to see it."""
    closeness = geometry.spacing_m / config.reference_distance_m
    return config.target_strength_cps * min(closeness**2, 1.0)


def compute_log_density(log_ratios: Floats) -> Floats:
    """Return the log density of log(strength / typical strength), a Cauchy distribution."""
    densities: Floats = -np.log((np.pi * LOG_SCALE) * (1 + (log_ratios / LOG_SCALE) ** 2))
    return densities
