"""How far a source's estimates may differ before it counts as moved, or as stronger.

See journal/incident-revisions.md for the values. The campaign's harness uses this module with
engines of any release, so it imports nothing from the package.
"""

import math
from typing import Protocol

MIN_DISPLACEMENT_M = 15.0
MIN_STRENGTH_FACTOR = 1.3


class Circle(Protocol):
    """A position with its 95% radius."""

    @property
    def x_m(self) -> float: ...

    @property
    def y_m(self) -> float: ...

    @property
    def radius_m(self) -> float: ...


def compute_distance_m(first: Circle, second: Circle) -> float:
    return math.hypot(first.x_m - second.x_m, first.y_m - second.y_m)


def is_displaced(before: Circle, after: Circle) -> bool:
    """Test the distance against both 95% radii, added in quadrature."""
    tolerance_m = max(MIN_DISPLACEMENT_M, math.hypot(before.radius_m, after.radius_m))
    return compute_distance_m(before, after) > tolerance_m


def compute_acceptance_radius_m(circle: Circle) -> float:
    return max(circle.radius_m, MIN_DISPLACEMENT_M)


def compute_acceptance_limit_cps(strength_cps: float, strength_high_cps: float) -> float:
    """Return the `max_strength_cps` of the acceptance of that estimate and its 95% upper bound."""
    return max(strength_high_cps, MIN_STRENGTH_FACTOR * strength_cps)


def compute_max_accepted_cps(limit_cps: float) -> float:
    """Return the strongest estimate for which `compute_acceptance_limit_cps` gives `limit_cps`.

    It is the accepted estimate itself, unless that one's upper bound was over 30% above it.
    """
    return limit_cps / MIN_STRENGTH_FACTOR
