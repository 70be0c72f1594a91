"""What the scene knows of each detector: its position, its size and its background."""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Point, compute_medians
from gammamesh.engine.geometry import Geometry

RAIN_DEGREE = 4
"""[tuned] Of the polynomial that describes the rain field over a region."""

MAX_LEVEL_RATIO = 1.5
"""[physics] A background above this multiple of the typical one holds a source."""

OUTSIDE_SPACINGS_PER_NAT, MAX_OUTSIDE_NATS = 0.4, 8.0
"""[tuned] The cost of a position beyond the outermost detectors, where shapes are ambiguous."""


class Background(NamedTuple):
    """Per slot: the dry rate, and the rise in cps for a unit of rain with its standard deviation.

    A slot that is not in use has a `dry_cps` of 0. `drift_variance_per_s` is relative to the
    squared level, and `dispersion` is the variance of a count over its mean. `yard_nats` is how
    much likelier than on open ground it is that a stack has stood at a slot all along.
    """

    dry_cps: Floats
    responses_cps: Floats
    response_sds_cps: Floats
    drift_variance_per_s: float
    dispersion: float = 1.0
    yard_nats: Floats | None = None


class Detectors:
    """`typical_cps` [slots] is the background of a detector of that size at a typical position.

    `levels_cps` is the part of each dry rate that an obstruction can hide. `rain_modes`
    [modes, slots] are orthogonal polynomials of unit variance, times the responses.
    `coordinates` is the transpose of `Geometry.positions`.
    """

    def __init__(self, geometry: Geometry, background: Background) -> None:
        self.geometry, self.background = geometry, background
        self.spacing_m = geometry.spacing_m
        self.points_m, self.coordinates = geometry.positions[:, :2], geometry.positions.T.copy()
        self.is_used = background.dry_cps > 0
        nominal_cps = (background.dry_cps / geometry.efficiency)[self.is_used]
        self.typical_cps = float(compute_medians(nominal_cps)) * geometry.efficiency
        self.dry_cps = np.where(self.is_used, background.dry_cps, self.typical_cps)
        self.levels_cps = np.minimum(self.dry_cps, MAX_LEVEL_RATIO * self.typical_cps)
        self.responses_cps = np.where(self.is_used, background.responses_cps, self.typical_cps)
        used_m = self.points_m[self.is_used]
        self.bounds_m = used_m.min(axis=0).tolist(), used_m.max(axis=0).tolist()
        self.area_m2 = float(np.ptp(used_m, axis=0).clip(self.spacing_m).prod())

    @cached_property
    def rain_modes(self) -> Floats:
        return self._build_polynomials() * self.responses_cps

    def compute_flux(self, ranges_m: Floats) -> Floats:
        """Return the cps [..., slots] that a source of strength 1 adds at the slant `ranges_m`.

        flux = efficiency (reference / range)^2 exp((reference - range) / attenuation length)
        """
        geometry = self.geometry
        attenuations = np.exp((geometry.reference_m - ranges_m) * geometry.attenuation_per_m)
        flux: Floats = geometry.efficiency * (geometry.reference_m / ranges_m) ** 2 * attenuations
        return flux

    def find_nearest_slot(self, point: Point) -> int:
        return int(
            np.where(self.is_used, self.geometry.compute_distances_m(point), np.inf).argmin()
        )

    def get_yard_nats(self, point: Point) -> float:
        yard_nats = self.background.yard_nats
        return 0.0 if yard_nats is None else yard_nats.item(self.find_nearest_slot(point))

    def measure_outside_m(self, point: Point) -> float:
        """Return the distance from `point` to the rectangle around the detectors."""
        (low_x, low_y), (high_x, high_y), (x_m, y_m) = *self.bounds_m, point
        return math.hypot(max(low_x - x_m, x_m - high_x, 0), max(low_y - y_m, y_m - high_y, 0))

    def evaluate_position(self, point: Point) -> float:
        """Return log(2 pi p(`point`)), for a source's prior density p per square metre."""
        outside_nats = self.measure_outside_m(point) / (OUTSIDE_SPACINGS_PER_NAT * self.spacing_m)
        return math.log(math.tau / self.area_m2) - min(outside_nats, MAX_OUTSIDE_NATS)

    def _build_polynomials(self) -> Floats:
        """Return the monomials up to RAIN_DEGREE that the positions determine, orthogonalized."""
        used_m = self.points_m[self.is_used]
        u, v = ((used_m - used_m.mean(axis=0)) / used_m.std(axis=0).clip(self.spacing_m)).T
        monomials = [
            u**power * v ** (degree - power)
            for degree in range(RAIN_DEGREE + 1)
            for power in range(degree + 1)
        ]
        basis, triangle = np.linalg.qr(np.transpose(monomials))
        basis = basis[:, np.abs(triangle.diagonal()) > 1e-6]
        polynomials = np.zeros((basis.shape[1], len(self.points_m)))
        polynomials[:, self.is_used] = basis.T * math.sqrt(len(u))
        return polynomials
