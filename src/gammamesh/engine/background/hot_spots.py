"""Compares each detector's learned level with those of its neighbors."""

import numpy as np

from gammamesh.engine.arrays import Floats, compute_medians
from gammamesh.engine.geometry import Geometry

NEIGHBOR_COUNT = 16
MIN_LEARNED_COUNT = 8
"""Fewer levels do not measure the spread of siting."""

MAD_TO_SD = 1.4826
"""The standard deviation of a normal distribution over its median absolute deviation."""

MIN_SIGMAS, MIN_RATIO = 5.0, 1.25
"""[tuned] A hot spot exceeds its neighbors' median by both."""


def compute_log_ratios(geometry: Geometry, levels_cps: Floats) -> tuple[Floats, float]:
    """Return log(level / median of the nearest levels) [slots], and its robust spread.

    `levels_cps` are those of nominal detectors. One of 0 is unlearned, and has a log ratio of 0.
    """
    is_learned = levels_cps > 0
    logs = np.log(np.where(is_learned, levels_cps, compute_medians(levels_cps[is_learned])))
    medians = compute_medians(logs[geometry.nearest_slots[:, :NEIGHBOR_COUNT]])
    log_ratios = (logs - medians) * is_learned
    return log_ratios, MAD_TO_SD * float(compute_medians(np.abs(log_ratios[is_learned])))


def find_hot_spots(geometry: Geometry, levels_cps: Floats) -> tuple[int, ...]:
    """Return the own slots whose level stands out from their neighbors' more than siting explains.

    One such detector may be larger than declared, so it is an inspection item and no more.
    """
    if np.count_nonzero(levels_cps) < MIN_LEARNED_COUNT:
        return ()
    log_ratios, spread = compute_log_ratios(geometry, levels_cps)
    is_hot = log_ratios > max(MIN_SIGMAS * spread, np.log(MIN_RATIO))
    return tuple(np.flatnonzero(is_hot & geometry.own).tolist())
