"""The rule by which every harness decides which true source an incident describes."""

import math
from collections.abc import Sequence

from gammamesh.simulator.ground_truth.scenario import SourceTruth

MIN_MATCH_DISTANCE_M = 60.0
MAX_MATCH_DISTANCE_M = 75.0


def compute_match_distance(radius_m: float, max_distance_m: float = MAX_MATCH_DISTANCE_M) -> float:
    """Return the distance in meters up to which an estimate with a 95% `radius_m` can match."""
    return min(max(1.5 * radius_m, MIN_MATCH_DISTANCE_M), max_distance_m)


def find_nearest_source(
    position_m: tuple[float, float], time_s: float, truths: Sequence[SourceTruth]
) -> tuple[int, float]:
    """Return the index and the distance of the nearest of `truths` that has appeared by `time_s`.

    The distance is infinite if none has.
    """
    distances_m = (
        (math.dist(position_m, truth.get_position(time_s)), index)
        for index, truth in enumerate(truths)
        if truth.start_s <= time_s
    )
    distance_m, index = min(distances_m, default=(math.inf, 0))
    return index, distance_m
