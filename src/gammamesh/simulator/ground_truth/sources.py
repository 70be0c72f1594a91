"""The excess rate that a point source causes."""

import numpy as np

from gammamesh.simulator.ground_truth.detectors import Detectors, Floats
from gammamesh.simulator.ground_truth.scenario import SourceTruth

REFERENCE_DISTANCE_M = 25.0
_MEAN_FREE_PATH_M = 108.0
_BUILDUP_PER_FREE_PATH = 0.5
_CLOSEST_DISTANCE_M = 0.3
_COLLIMATOR_LEAKAGE = 0.05


def _compute_fluence(distance_m: Floats) -> Floats:
    free_paths = distance_m / _MEAN_FREE_PATH_M
    return np.exp(-free_paths) * (1 + _BUILDUP_PER_FREE_PATH * free_paths) / distance_m**2


def compute_falloff(distance_m: Floats) -> Floats:
    """Return the excess at the slant range `distance_m`, relative to that at 25 m.

    Inverse square, times attenuation of 662 keV photons in air, times linear buildup.
    """
    reference = _compute_fluence(np.array(REFERENCE_DISTANCE_M))
    return _compute_fluence(np.maximum(distance_m, _CLOSEST_DISTANCE_M)) / reference


def compute_excess(source: SourceTruth, detectors: Detectors, elapsed_s: Floats) -> Floats:
    """Return the excess cps at `elapsed_s` after the source's start, [times, detectors]."""
    east_m = detectors.x_m - (source.x_m + source.velocity_m_s[0] * elapsed_s[:, None])
    north_m = detectors.y_m - (source.y_m + source.velocity_m_s[1] * elapsed_s[:, None])
    distance_m = np.sqrt(east_m**2 + north_m**2 + (detectors.height_m - source.height_m) ** 2)
    alignment = np.cos(np.arctan2(north_m, east_m) - source.bearing_rad)
    shielding = 1 + source.anisotropy * alignment
    if source.beam_width_rad is not None:
        is_in_beam = alignment >= np.cos(min(source.beam_width_rad / 2, np.pi))
        shielding *= np.where(is_in_beam, 1, _COLLIMATOR_LEAKAGE)
    excess: Floats = source.strength_cps * detectors.efficiency * shielding
    return excess * compute_falloff(distance_m)
