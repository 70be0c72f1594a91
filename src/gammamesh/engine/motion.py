"""Tests on an accepted source: has it moved, changed or gone, and where has it reappeared?"""

from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Point
from gammamesh.engine.fit import Estimate
from gammamesh.engine.geometry import Geometry, build_grid
from gammamesh.engine.scanner import Measurement

MAX_SPEED_M_S = 15.0
SEPARATION = 1.2
"""Sources closer together than this many detector spacings are one source."""

STRENGTH_CHANGE_SD = 0.5
"""Of log(strength) between the positions of a moving source."""

SCATTER = 0.15
_UNIT_GRID = build_grid(np.linspace(-2.5, 2.5, 21), np.linspace(-2.5, 2.5, 21))


class Finding(NamedTuple):
    """The likeliest window and position, with the log likelihood ratio in nats.

    `robust_statistic` leaves out the detector that contributes most.
    """

    window: int
    point: Point
    statistic: float
    robust_statistic: float


class Surroundings:
    """Positions near `estimate`, or only its own if `is_fixed`, and their responses at `slots`."""

    def __init__(
        self, geometry: Geometry, estimate: Estimate, slots: Indexes, is_fixed: bool
    ) -> None:
        offsets_m = np.zeros((1, 2))
        if not is_fixed:
            offsets_m = np.concatenate([offsets_m, _UNIT_GRID * geometry.spacing_m])
        point, strength_cps = estimate.mode or (estimate.point, estimate.strength_cps)
        self._points = offsets_m + point
        self._distances_m = np.hypot(*offsets_m.T)
        self._responses = geometry.compute_responses(
            self._points, slots, estimate.attenuation_per_m
        )
        self._squares = self._responses**2
        self._strength_cps = max(strength_cps, 1e-9)
        self._model = strength_cps * self._responses[0]
        self._spacing_m = geometry.spacing_m
        self._slack_m = min(estimate.radius_m, geometry.spacing_m) + 0.2 * geometry.spacing_m

    def find_change(self, windows: Measurement, elapsed_s: Floats) -> Finding | None:
        """Compare each window but the last with the earlier part of the last.

        Comparing readings with readings cancels whatever the model gets wrong about a stationary
        source. Returns None if a second source explains the difference better.
        """
        counts = windows.reading_count
        earlier_counts = counts[-1] - counts[:-1]
        is_measured = (counts[:-1] > 0) & (earlier_counts > 0)
        shares = 1 / np.maximum(counts[:-1], 1), 1 / np.maximum(earlier_counts, 1)
        differences = (windows.excess[:-1] - windows.excess[-1]) * counts[-1] * shares[1]
        observed = self._model + differences
        peak = np.maximum(self._model, observed)
        variances = (windows.background[:-1] + peak) * (shares[0] + shares[1]) + (
            SCATTER * peak
        ) ** 2
        variances += np.maximum(
            windows.variance[-1] - windows.background[-1] / np.maximum(counts[-1], 1) - 1, 0
        )
        weights = is_measured / variances
        informations = weights @ self._squares.T + 1e-30
        scores = np.maximum((weights * observed) @ self._responses.T, 0)
        baseline = (weights * self._model * (observed - 0.5 * self._model)).sum(axis=1)
        gains = 0.5 * scores**2 / informations - baseline[:, None]
        gains -= self._compute_penalties(scores / informations, elapsed_s)
        window, point = np.unravel_index(gains.argmax(), gains.shape)
        added_scores = np.maximum(self._responses @ (weights[window] * differences[window]), 0)
        added_gains = 0.5 * added_scores**2 / informations[window]
        is_separate = self._distances_m > SEPARATION * self._spacing_m
        if added_gains.max(initial=0, where=is_separate) > gains[window, point] + 2:
            return None
        fitted = self._responses[point] * scores[window, point] / informations[window, point]
        terms = (
            0.5 * weights[window] * (differences[window] ** 2 - (observed[window] - fitted) ** 2)
        )
        return self._build_finding(int(window), int(point), float(gains[window, point]), terms)

    def find_source(self, windows: Measurement, elapsed_s: float) -> Finding:
        """Search the positions that the source can have reached in `elapsed_s`."""
        positive = np.maximum(windows.excess, 0)
        variances = windows.variance + positive / (3 * np.maximum(windows.reading_count, 1))
        weights = 1 / (variances + (SCATTER * positive) ** 2)
        informations = weights @ self._squares.T
        scores = np.maximum((weights * windows.excess) @ self._responses.T, 0)
        elapsed = np.full(len(weights), elapsed_s)
        gains = 0.5 * scores**2 / informations - self._compute_penalties(
            scores / informations, elapsed
        )
        window, point = np.unravel_index(gains.argmax(), gains.shape)
        fitted = self._responses[point] * scores[window, point] / informations[window, point]
        terms = weights[window] * fitted * (windows.excess[window] - 0.5 * fitted)
        return self._build_finding(int(window), int(point), float(gains[window, point]), terms)

    def compute_absence(self, window: Measurement, fraction: float) -> tuple[float, float]:
        """Return the nats against `fraction` of the source, with and without the best detector."""
        model = fraction * self._model
        variances = window.variance + (SCATTER * model) ** 2
        terms = model * (0.5 * model - window.excess) / variances
        return float(terms.sum()), float(terms.sum() - terms.max())

    def _compute_penalties(self, strengths_cps: Floats, elapsed_s: Floats) -> Floats:
        """Return minus the log prior [windows, points] of a move and a new strength."""
        log_ratios = np.log(np.maximum(strengths_cps / self._strength_cps, 1e-3))
        penalties: Floats = 3 + 0.5 * (log_ratios / STRENGTH_CHANGE_SD) ** 2
        penalties[:, 0] = 0
        penalties[self._distances_m > self._slack_m + MAX_SPEED_M_S * elapsed_s[:, None]] = np.inf
        return penalties

    def _build_finding(self, window: int, point: int, statistic: float, terms: Floats) -> Finding:
        x_m, y_m = self._points[point].tolist()
        return Finding(window, (x_m, y_m), statistic, float(terms.sum() - terms.max()))
