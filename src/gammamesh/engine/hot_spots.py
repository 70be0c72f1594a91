"""Finds sources that were already there when the background was learned."""

import numpy as np

from gammamesh.engine.arrays import Floats
from gammamesh.engine.geometry import Geometry

RING_COUNT = 16
MIN_SIGMAS = 5.0
MIN_RATIO = 1.25


def find_hot_spots(geometry: Geometry, levels_cps: Floats) -> tuple[int, ...]:
    """Return the own slots whose level stands out from their neighbors' more than siting explains.

    A level is compared with the median of the nearest detectors, in units of the region's robust
    spread of that ratio. A source that adds less than the spread cannot be told from siting.
    """
    is_learned = levels_cps > 0
    if np.count_nonzero(is_learned) < 8:
        return ()
    log_levels = np.log(np.where(is_learned, levels_cps, np.median(levels_cps[is_learned])))
    slots, _ = geometry.compute_nearest_responses(geometry.positions[:, :2].copy(), RING_COUNT)
    log_ratios = log_levels - np.median(log_levels[slots], axis=1)
    spread = 1.48 * np.median(np.abs(log_ratios[is_learned]))
    is_hot = log_ratios > max(MIN_SIGMAS * spread, np.log(MIN_RATIO))
    return tuple(np.flatnonzero(is_hot & geometry.own & is_learned).tolist())
