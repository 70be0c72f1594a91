"""Estimates of one source, and the tests of whether two differ by more than their errors.

See journal/incident-revisions.md for the thresholds.
"""

import math
from collections.abc import Sequence

from msgspec import Struct, structs

from gammamesh.model.decision import RISE_TOLERANCE_S, Source
from gammamesh.model.tolerances import MIN_STRENGTH_FACTOR, compute_distance_m

LIKELY_STRENGTH_FACTOR = 1.5
CERTAIN_STRENGTH_FACTOR = 2.0
MAX_SPEED_M_S = 20.0
MOTION_TIMEOUT_S = 60
"""Estimates that are farther apart in time are not of one continuous track."""

OMISSION_CELL_M = 2.0
METRES_PER_LOG_STRENGTH = 40.0
"""Makes a significant change of strength as long as a significant displacement, for thinning."""


class Estimate(Struct, frozen=True, kw_only=True, gc=False):
    """A source as decision `sequence` gave it. `time_s` is the end of its evidence.

    `time_s` and `risen_s` are site time, whereas `Source.risen_s` is log time.
    """

    sequence: int
    time_s: int
    received_at: float
    x_m: float
    y_m: float
    radius_m: float
    strength_cps: float
    strength_low_cps: float
    strength_high_cps: float
    saturated: bool
    risen_s: int = 0

    @classmethod
    def from_source(
        cls, source: Source, sequence: int, received_at: float, correction_s: int = 0
    ) -> "Estimate":
        """`correction_s` is the `time_correction_s` of decision `sequence`."""
        return cls(
            sequence=sequence,
            time_s=source.last_s,
            received_at=received_at,
            x_m=source.x_m,
            y_m=source.y_m,
            radius_m=source.radius_m,
            strength_cps=source.strength_cps,
            strength_low_cps=source.strength_low_cps,
            strength_high_cps=source.strength_high_cps,
            saturated=source.saturated,
            risen_s=source.risen_s and source.risen_s - correction_s,
        )


class OmittedEstimate(Estimate, frozen=True, kw_only=True, gc=False, array_like=True):
    """One that a history's track leaves out. It is stored without its field names."""


def has_risen(before: Estimate, after: Estimate) -> bool:
    """Return whether the counts rose between them by enough for the alarm of a further source."""
    return after.risen_s > before.risen_s + RISE_TOLERANCE_S


def is_stronger(before: Estimate, after: Estimate, is_moving: bool) -> bool:
    """Return true for new saturation, a doubling, or a rise that intervals or counts support.

    A moving source's estimates vary with the detectors that it passes, so it has to double and
    leave the earlier interval.
    """
    if after.saturated and not before.saturated:
        return True
    is_doubled = after.strength_cps > CERTAIN_STRENGTH_FACTOR * before.strength_cps
    is_outside = after.strength_cps > before.strength_high_cps
    if is_moving:
        return is_doubled and is_outside
    if has_risen(before, after):
        return True
    factor = MIN_STRENGTH_FACTOR if is_outside else LIKELY_STRENGTH_FACTOR
    return is_doubled or (
        after.strength_cps > factor * before.strength_cps
        and after.strength_low_cps > before.strength_cps
    )


def is_compatible(before: Estimate, after: Estimate) -> bool:
    """Return whether the 95% intervals overlap, without a doubling, saturation or further rise."""
    return (
        after.strength_low_cps <= before.strength_high_cps
        and after.strength_cps <= CERTAIN_STRENGTH_FACTOR * before.strength_cps
        and after.saturated <= before.saturated
        and not has_risen(before, after)
    )


def is_reachable(first: Estimate, second: Estimate) -> bool:
    """Return whether one moving source can account for both estimates."""
    duration_s = abs(second.time_s - first.time_s)
    range_m = MAX_SPEED_M_S * duration_s + first.radius_m + second.radius_m
    return duration_s <= MOTION_TIMEOUT_S and compute_distance_m(first, second) <= range_m


def add_omitted_estimate(
    omitted: Sequence[OmittedEstimate], estimate: Estimate
) -> tuple[OmittedEstimate, ...]:
    """Return `omitted` with `estimate`, by sequence. Its length is bounded by the area visited.

    An estimate is dropped only for a later one that is as strong, and in the same cell. Any limit
    or revision that it exceeds is then still exceeded, unless its boundary cuts that cell.
    """

    def get_cell(item: Estimate) -> tuple[float, float]:
        return item.x_m // OMISSION_CELL_M, item.y_m // OMISSION_CELL_M

    cell = get_cell(estimate)
    kept = [item for item in omitted if get_cell(item) != cell]
    rivals = [item for item in omitted if get_cell(item) == cell]
    rivals.append(OmittedEstimate(**structs.asdict(estimate)))
    peak = False, -math.inf
    for item in sorted(rivals, key=lambda item: -item.sequence):
        if (item.saturated, item.strength_cps) > peak:
            peak = item.saturated, item.strength_cps
            kept.append(item)
    return tuple(sorted(kept, key=lambda item: item.sequence))


def find_least_detour(estimates: Sequence[Estimate]) -> int:
    """Return the index of the one that adds least to the path through position and log strength."""
    points = [
        (
            item.x_m,
            item.y_m,
            METRES_PER_LOG_STRENGTH * (math.log(max(item.strength_cps, 1e-6)) + item.saturated),
        )
        for item in estimates
    ]
    detours_m = [
        math.dist(before, middle) + math.dist(middle, after) - math.dist(before, after)
        for before, middle, after in zip(points, points[1:], points[2:], strict=False)
    ]
    return 1 + detours_m.index(min(detours_m))
