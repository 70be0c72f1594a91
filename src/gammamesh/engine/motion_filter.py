"""A bootstrap particle filter on a source's position, velocity and strength.

A faint moving source is invisible in any window short enough to treat it as stationary. The
filter adds up its evidence along the path. Its random numbers have a fixed seed.
"""

import math

import numpy as np

from gammamesh.engine.arrays import Floats, Point
from gammamesh.engine.fit import Estimate, Measurement
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS

PARTICLE_COUNT = 800
MIN_EFFECTIVE_COUNT = 30
SLOT_COUNT = 28
MAX_PRESENCE_NATS = 10.0
MIN_NATS_PER_S = 0.05

MANEUVER_PROBABILITY = 0.02
"""Of a new, unrelated velocity in one second. A quarter of them are stops."""

STRENGTH_JUMP_PROBABILITY, STRENGTH_JUMP_SD, STRENGTH_WALK_SD = 0.01, 0.4, 0.01
STRENGTH_REVERSION = 0.05
POSITION_WALK, VELOCITY_WALK = 0.015, 0.06
"""Standard deviations per second, in detector spacings and as a fraction of the speed."""


class MotionFilter:
    """Follows the source `estimate` from the second after `time_s`.

    `presence_nats` is a CUSUM of the log likelihood ratio of this source against none, between 0
    and MAX_PRESENCE_NATS. `nats_per_s` is that ratio's recent mean.
    """

    def __init__(self, geometry: Geometry, estimate: Estimate, time_s: int) -> None:
        self._geometry = geometry
        self._generator = np.random.default_rng(0)
        self._attenuation_per_m = estimate.attenuation_per_m
        spread_m = 0.5 * min(estimate.radius_m, geometry.spacing_m) + 0.1 * geometry.spacing_m
        # Positions and velocities are complex numbers, x + iy.
        self._positions_m = complex(*estimate.point) + spread_m * self._draw_offsets()
        self._velocities_m_s = self._draw_velocities(PARTICLE_COUNT)
        spread = max(estimate.log_sd, 0.25) * self._generator.standard_normal(PARTICLE_COUNT)
        self._log_typical = math.log(estimate.strength_cps)
        self._log_strengths = self._log_typical + spread
        self.time_s = time_s
        self.presence_nats = MAX_PRESENCE_NATS
        self.nats_per_s = 0.0

    def get_point(self, earlier_s: float = 0.0) -> Point:
        """Return the mean position `earlier_s` before the last second."""
        position_m = (self._positions_m - earlier_s * self._velocities_m_s).mean()
        return float(position_m.real), float(position_m.imag)

    def get_spread_m(self) -> float:
        return float(self._positions_m.std())

    def get_speed_m_s(self) -> float:
        return float(abs(self._velocities_m_s.mean()))

    def update(self, second: Measurement) -> None:
        """Advance by one second, whose excess is `second` [slots]."""
        self._predict()
        log_ratios = self._compute_log_ratios(second)
        peak = log_ratios.max()
        weights = np.exp(log_ratios - peak)
        log_ratio = float(peak + math.log(weights.mean()))
        presence_nats = self.presence_nats + log_ratio - MIN_NATS_PER_S
        self.presence_nats = min(max(presence_nats, 0.0), MAX_PRESENCE_NATS)
        if log_ratio > 0 and presence_nats > MAX_PRESENCE_NATS:
            self._log_typical += min(log_ratio / 50, 1) * (
                self._log_strengths.mean() - self._log_typical
            )
        self.nats_per_s += 0.25 * (min(log_ratio, 50.0) - self.nats_per_s)
        # Tempering: one second beside a detector would otherwise leave a single particle.
        while weights.sum() ** 2 < MIN_EFFECTIVE_COUNT * (weights @ weights):
            log_ratios /= 2
            weights = np.exp(log_ratios - log_ratios.max())
        totals = weights.cumsum()
        levels = (np.arange(PARTICLE_COUNT) + self._generator.random()) / PARTICLE_COUNT
        kept = np.searchsorted(totals, levels * totals[-1])
        self._positions_m = self._positions_m[kept]
        self._velocities_m_s = self._velocities_m_s[kept]
        self._log_strengths = self._log_strengths[kept]
        self.time_s += 1

    def include(self, estimate: Estimate, earlier_s: float) -> None:
        """Move half of the particles to `estimate`, made `earlier_s` ago, if they disagree."""
        spread_m = 0.5 * estimate.radius_m + 0.1 * self._geometry.spacing_m
        distance_m = math.dist(self.get_point(earlier_s), estimate.point)
        if distance_m > 2 * math.hypot(spread_m, self.get_spread_m()):
            self._velocities_m_s[::4] = self._draw_velocities(PARTICLE_COUNT // 4)
            offsets_m = spread_m * self._draw_offsets() + earlier_s * self._velocities_m_s
            self._positions_m[::2] = complex(*estimate.point) + offsets_m[::2]

    def _draw_offsets(self) -> np.ndarray[tuple[int], np.dtype[np.complex128]]:
        return self._generator.standard_normal(2 * PARTICLE_COUNT).view(np.complex128)

    def _draw_velocities(self, count: int) -> np.ndarray[tuple[int], np.dtype[np.complex128]]:
        magnitudes, bearings, stops = self._generator.random((3, count))
        speeds_m_s = PARAMETERS.max_speed_m_s * magnitudes**2 * (stops > 0.25)
        return np.asarray(speeds_m_s * np.exp(2j * np.pi * bearings))

    def _predict(self) -> None:
        maneuvers, jumps = self._generator.random((2, PARTICLE_COUNT))
        is_maneuver = maneuvers < MANEUVER_PROBABILITY
        self._velocities_m_s += (
            VELOCITY_WALK * (abs(self._velocities_m_s) + 0.5) * self._draw_offsets()
        )
        self._velocities_m_s[is_maneuver] = self._draw_velocities(int(is_maneuver.sum()))
        walk_m = POSITION_WALK * self._geometry.spacing_m * self._draw_offsets()
        self._positions_m += self._velocities_m_s + walk_m
        steps = np.where(jumps < STRENGTH_JUMP_PROBABILITY, STRENGTH_JUMP_SD, STRENGTH_WALK_SD)
        self._log_strengths += steps * self._generator.standard_normal(PARTICLE_COUNT)
        # Without this, the particles of a source that has gone would weaken until they fit noise.
        self._log_strengths += STRENGTH_REVERSION * (self._log_typical - self._log_strengths)

    def _compute_log_ratios(self, second: Measurement) -> Floats:
        """Return each particle's log likelihood ratio against no source.

        Counts are compared on the square-root scale, where Poisson noise has a constant variance.
        """
        slots = np.argsort(self._geometry.compute_distances_m(self.get_point()))[:SLOT_COUNT]
        slots = slots[second.reading_count[slots] > 0]
        excess, variance, _, background = second.select(slots)
        points = self._positions_m.view(np.float64).reshape(-1, 2)
        models = self._geometry.compute_responses(points, slots, self._attenuation_per_m)
        models *= np.exp(self._log_strengths)[:, None]
        floor = background + 0.375
        observed = np.sqrt(np.maximum(floor + excess, 0))
        null_variances = variance / (4 * floor)
        variances = null_variances + (PARAMETERS.source_scatter_sd * models) ** 2 / (
            4 * (floor + models)
        )
        squares = (observed - np.sqrt(floor + models)) ** 2 / variances + np.log(variances)
        null_squares = (observed - np.sqrt(floor)) ** 2 / null_variances + np.log(null_variances)
        log_ratios: Floats = 0.5 * (null_squares.sum() - squares.sum(axis=1))
        return log_ratios
