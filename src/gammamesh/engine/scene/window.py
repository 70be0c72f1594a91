"""The likelihood of one review's binned counts, with each detector's background marginalized.

A detector's level is a random walk from a wide prior around the typical level. Its response to the
region's mean rain has a normal prior. Both are marginalized exactly, slot by slot. The rain field's
departures from that mean are shared by the slots, so they are parameters of every fit. Only the
mean rain's time course is a plug-in estimate.
"""

from dataclasses import dataclass
from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, compute_medians
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.scene.detectors import MAX_LEVEL_RATIO, Detectors
from gammamesh.engine.scene.kernels import absorb_steps, compute_step_information, reserve_terms
from gammamesh.engine.scene.priors import Priors
from gammamesh.engine.scene.time_axis import TimeAxis

if TYPE_CHECKING:
    from gammamesh.engine.scene.components import Component

LEVEL_SD, LEVEL_OUTLIER_SIGMAS = 0.25, 2.5
"""[physics] The spread of the levels in a region. It widens to hold each within these sigmas."""

RUNOFF_SD = 0.07
"""[physics] How much a detector's share of the rain changes during a shower."""

TRAFFIC_VARIANCE_S, FLICKER_VARIANCE_S = 0.002, 0.01
"""[physics] The relative variance, times seconds, that traffic gives a level and an excess."""

DRY_RISE = PARAMETERS.dry_field / 2
"""[tuned] A common rise below this is drift."""

FIELD_MEMORY_S = 1000.0
"""[tuned] The time in which the rain field's shape is renewed."""

COMMON_DRIFT_RATIO, COMMON_LEVEL_VARIANCE = 4.0, 0.1
"""[physics] The variances of the drift, and of the first level, that all detectors share."""

FIELD_STEP_SDS = 0.25, 0.25, 0.06, 0.06, 0.06
"""[tuned] Of the linear and quadratic modes of each step of the rain, relative to that step."""

MAX_MERGE_SQUARES = 1.0
"""[spec] A mode's steps are one parameter while that misplaces less than this chi-square."""

FIELD_SHAPE_SDS = 0.2, 0.06
"""[tuned] Of those modes, and of the higher ones, throughout a shower."""

RISE_KERNEL_S, RISE_SIGMAS, EXCESS_ERROR_SD = 5.0, 2.5, 0.2
"""[tuned] The mean rain is smoothed over this time, must be this significant, and discounts a
detector by this error of its excess."""


class Readings(NamedTuple):
    """Per bin and slot: the sum of the counts, and the seconds that were read.

    `variances` is that of the part of the mean rate that no component describes.
    """

    totals: Floats
    exposures_s: Floats
    variances: Floats | float = 0.0


@dataclass
class Work:
    """The fits of a window and of its copies."""

    fit_count: float = 0.0


class Window:
    """`information` and `scores` are those of `kernels`, given the background alone.

    The first bin holds the rates before all changes. `excess_cps` [bins, slots] is what the scene
    adds, and sets only the variances and the mean rain. Parameter p of the rain field has the steps
    `profiles[rows[p]]` x `columns[p]`, and the prior N(0, `variances[p]`). The leading ones are a
    step in one bin. Their information is `sum_information` with the weights `mode_products`, at the
    flat `gram_indexes`. The information and the scores are given any `frozen` components too.
    """

    def __init__(
        self,
        detectors: Detectors,
        priors: Priors,
        axis: TimeAxis,
        readings: Readings,
        excess_cps: Floats,
    ) -> None:
        self.detectors, self.priors, self.axis = detectors, priors, axis
        self.frozen: list[Component] = []
        self.work = Work()
        self.timing_priors: dict[object, Floats] = {}
        self.readings = readings = readings._replace(
            exposures_s=readings.exposures_s * detectors.is_used
        )
        background, exposures_s = detectors.background, readings.exposures_s
        rates_cps = readings.totals / exposures_s.clip(1e-9) * (exposures_s > 0)
        dry_cps = detectors.dry_cps + excess_cps - excess_cps[0]
        self.rise = rise = self._estimate_rise(rates_cps - dry_cps, excess_cps)
        self.rain_start_s = int(axis.edges_s[:-1][rise > 3 * DRY_RISE].min(initial=axis.end_s))
        self.expected_cps = dry_cps + np.outer(rise, detectors.responses_cps)
        steps = np.diff(rise, prepend=0.0)
        elapsed_s = np.diff(axis.centers_s, prepend=axis.centers_s[0])
        wet_variances = np.abs(steps * np.abs(rise).max()) + rise**2 * elapsed_s / FIELD_MEMORY_S
        drift_variances = background.drift_variance_per_s * elapsed_s
        walk = np.outer(drift_variances + RUNOFF_SD**2 * wet_variances, detectors.levels_cps**2)
        outliers_cps = np.abs(detectors.dry_cps - detectors.typical_cps) / LEVEL_OUTLIER_SIGMAS
        walk[0] = np.maximum(LEVEL_SD * detectors.typical_cps, outliers_cps) ** 2
        # Adding 1/3 count removes the bias of weights that depend on the counts.
        observed_cps = rates_cps + 1 / (3 * exposures_s.clip(1))
        self.weights = self._compute_weights(rates_cps, dry_cps)
        self.information, self.scores = compute_step_information(
            observed_cps - detectors.typical_cps, self.weights, walk
        )
        if rise.any():
            variances = background.response_sds_cps**2
            self.information = reserve_terms(self.information, 1)
            absorb_steps(self.information, self.scores, steps, 0 * variances, variances)
        common_variances = COMMON_DRIFT_RATIO * drift_variances + wet_variances
        common_variances[0] += COMMON_LEVEL_VARIANCE
        rain_modes = detectors.rain_modes if rise.any() else detectors.responses_cps[None]
        rows, modes, field_variances = zip(
            *self._list_field_terms(common_variances, wet_variances, len(rain_modes)), strict=True
        )
        self.rows, self.variances = np.array(rows), np.array(field_variances)
        self.field_nats = -float(np.log(self.variances).sum()) / 2
        self.profiles = np.vstack([np.eye(axis.bin_count), steps])
        self.columns = rain_modes[list(modes)]
        count = rows.index(axis.bin_count) if axis.bin_count in rows else len(rows)
        step_rows, step_modes = self.rows[:count], np.array(modes[:count])
        firsts, seconds = np.tril_indices(mode_count := step_modes.max() + 1)
        self.mode_products = rain_modes[firsts] * rain_modes[seconds]
        pairs = np.empty((mode_count, mode_count), np.int64)
        pairs[firsts, seconds] = pairs[seconds, firsts] = np.arange(len(firsts))
        offsets = pairs[step_modes][:, step_modes] * axis.bin_count + step_rows[:, None]
        self.gram_indexes = offsets * axis.bin_count + step_rows

    def _compute_weights(self, rates_cps: Floats, dry_cps: Floats) -> Floats:
        """Return the precision of each rate.

        A variance of (2 expected + observed) / 3 matches the Poisson deviance to third order.
        """
        detectors, (_, exposures_s, variances) = self.detectors, self.readings
        floors_cps = detectors.levels_cps / 30
        sds_cps = np.sqrt(np.maximum(rates_cps, dry_cps).clip(floors_cps) / exposures_s.clip(1e-9))
        expected_cps = self.expected_cps.clip(rates_cps - 4 * sds_cps, rates_cps + 4 * sds_cps)
        excess_cps = (expected_cps - MAX_LEVEL_RATIO * detectors.levels_cps).clip(0)
        noise = detectors.background.dispersion * ((2 * expected_cps + rates_cps) / 3)
        noise = noise.clip(floors_cps) + TRAFFIC_VARIANCE_S * detectors.levels_cps**2
        noise += FLICKER_VARIANCE_S * excess_cps**2
        weights: Floats = exposures_s / (noise + exposures_s * variances)
        return weights

    def _list_field_terms(
        self, common_variances: Floats, wet_variances: Floats, mode_count: int
    ) -> list[tuple[int, int, float]]:
        """Return the profile's row, the mode and the variance of each parameter of the field."""
        shower_row = self.axis.bin_count
        terms = [(index, 0, variance) for index, variance in enumerate(common_variances.tolist())]
        precisions = (self.weights @ self.detectors.responses_cps**2).tolist()
        terms += sorted(
            (index, mode, variance)
            for mode, sd in enumerate(FIELD_STEP_SDS[: mode_count - 1], 1)
            for index, variance in _merge_steps(
                (wet_variances * sd**2).tolist(), precisions
            ).items()
        )
        terms += [
            (shower_row, mode, FIELD_SHAPE_SDS[mode > len(FIELD_STEP_SDS)] ** 2)
            for mode in range(1, mode_count)
        ]
        return terms

    def _estimate_rise(self, residuals_cps: Floats, excess_cps: Floats) -> Floats:
        """Return the common relative rise [bins], or 0 where it is not significant."""
        detectors, centers_s = self.detectors, self.axis.centers_s
        typical_cps, (_, exposures_s, variances) = detectors.typical_cps, self.readings
        errors = (DRY_RISE * typical_cps) ** 2 + (EXCESS_ERROR_SD * excess_cps) ** 2 + variances
        weights = exposures_s * detectors.responses_cps**2 / (typical_cps + exposures_s * errors)
        kernel = np.exp(-(np.abs(centers_s[:, None] - centers_s) / RISE_KERNEL_S).clip(0, 60))
        precisions = kernel @ weights.sum(axis=1) + 1e-9
        rises = (residuals_cps / detectors.responses_cps).clip(-1, 1.5)
        means = kernel @ (weights * rises).sum(axis=1) / precisions
        limits = DRY_RISE + RISE_SIGMAS / np.sqrt(precisions)
        limits += EXCESS_ERROR_SD / 4 * compute_medians(excess_cps / typical_cps).clip(0)
        rise: Floats = np.where(np.abs(means) > limits, means, 0.0)
        if not rise.any():
            return rise
        is_read = precisions >= min(precisions.max(), 1)
        rise = np.interp(centers_s, centers_s[is_read], rise[is_read])
        ceilings = PARAMETERS.max_rise_per_s * (centers_s - centers_s[0])
        return np.where(rise != 0, np.minimum.accumulate(rise - ceilings) + ceilings, 0.0)


def _merge_steps(variances: list[float], precisions: list[float]) -> dict[int, float]:
    """Return the variance of each step of a random walk that the bins' `precisions` can resolve.

    Each other step joins the one before it, so it comes too early for the bins in between.
    """
    merged: dict[int, float] = {}
    first, precision, squares = None, 0.0, 0.0
    for index, variance in enumerate(variances):
        if variance > 0:
            squares += variance * precision
            if first is None or squares > MAX_MERGE_SQUARES:
                first, precision, squares = index, 0.0, 0.0
            merged[first] = merged.get(first, 0.0) + variance
        precision += precisions[index]
    return merged
