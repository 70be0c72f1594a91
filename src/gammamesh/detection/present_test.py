"""The present test: is the excess near a trigger a source, or noise, weather or a faulty detector?

The statistic is Shiryaev-Roberts: the likelihood ratio summed over onsets, and averaged over
positions and strengths. Both hypotheses are mixtures over what the background filter may have
missed: a smooth field of unknown amplitude, and independent scatter between detectors.
Corroboration is the ratio of the source's likelihood to that of a step in one or two detectors.
"""

import math
from typing import NamedTuple

import numpy as np

from gammamesh.detection.arrays import Floats, Indexes, Point
from gammamesh.detection.geometry import Geometry
from gammamesh.detection.history import BLOCK_S, OFFSET
from gammamesh.detection.scanner import Learner, Measurement, Trigger
from gammamesh.detection.strength_prior import compute_log_density, get_typical_strength
from gammamesh.model.config.detection import DetectionConfig

NEIGHBOR_COUNT = 48
WINDOW_LENGTHS_S = np.unique(np.geomspace(1, 890, 48).round().astype(np.int64))
BAND_EDGES_S = np.array([20, 150])
"""Nuisances are evaluated in the best window of each band of window lengths."""

LONG_WINDOW_PENALTY_NATS = 1.5
"""Lowers the prior of onsets older than the last band edge, where model errors weigh most."""

RADII = np.geomspace(0.04, 5, 18)
"""Of the rings of candidate positions around the highest detector, in detector spacings."""

BEARING_COUNT = 14
FIELD_AMPLITUDES = np.geomspace(0.004, 1, 9)
DRY_FIELD_NATS = 9.0
"""Minus the log prior probability of an untracked field in dry weather."""

SOURCE_SCATTER = 0.25
DOUBLE_FAULT_NATS = 3.0
UNMEASURED = 1e30


class Evidence(NamedTuple):
    """The test's result. `slot` is the highest detector, and `first_s` the likeliest onset.

    `statistic` and `corroboration` are in nats. `slot_sigmas` is the z value of `slot` alone.
    """

    point: Point
    slot: int
    slot_excess_cps: float
    slot_sigmas: float
    first_s: int
    statistic: float
    corroboration: float


class _Neighborhood(NamedTuple):
    """Candidate `points`, their `responses` [points, slots] and log prior probabilities."""

    slots: Indexes
    points: Floats
    responses: Floats
    log_priors: Floats
    step_log_priors: Floats
    step_log_responses: Floats
    correlation: Floats


def sum_logs(values: Floats, axis: int | None = None) -> Floats:
    """Return log(sum(exp(values)))."""
    peak = values.max(axis=axis, keepdims=True)
    total: Floats = np.log(np.exp(values - peak).sum(axis=axis)) + peak.squeeze(axis)
    return total


def _build_neighborhood(geometry: Geometry, slot: int) -> _Neighborhood:
    center = geometry.get_point(slot)
    distances_m = geometry.compute_distances_m(center)
    distances_m[slot] = -1
    slots = np.argsort(distances_m)[:NEIGHBOR_COUNT]
    radii_m = RADII * geometry.spacing_m
    turns = (np.arange(BEARING_COUNT) + np.arange(len(RADII))[:, None] / 2) / BEARING_COUNT
    offsets_m = (radii_m[:, None] * np.exp(2j * np.pi * turns)).ravel()
    points = np.column_stack([offsets_m.real, offsets_m.imag]) + center
    ring_areas_m2 = np.pi * np.diff(radii_m**2 * (RADII[1] / RADII[0]), prepend=0)
    log_priors = np.log(ring_areas_m2 / (BEARING_COUNT * geometry.area_m2)).repeat(BEARING_COUNT)
    responses = geometry.compute_responses(points, slots)
    # A fault's step has the prior that sources which this detector sees best would give it.
    best_counts = (responses.argmax(axis=1) == 0).reshape(len(RADII), -1).sum(axis=1)
    step_log_priors = log_priors[::BEARING_COUNT] + np.log(best_counts + 0.01)
    x_m, y_m = geometry.positions[slots, :2].T
    squares_m2 = np.subtract.outer(x_m, x_m) ** 2 + np.subtract.outer(y_m, y_m) ** 2
    squares = squares_m2 / max(60.0, 1.5 * geometry.spacing_m) ** 2
    correlation = 0.3 + 0.5 * np.exp(-squares / 8) + 0.2 * np.exp(-squares / 2.7)
    step_log_responses = np.log(responses[::BEARING_COUNT, 0])
    return _Neighborhood(
        slots, points, responses, log_priors, step_log_priors, step_log_responses, correlation
    )


class PresentTest:
    def __init__(self, learner: Learner, config: DetectionConfig) -> None:
        self._learner = learner
        self._log_typical = math.log(get_typical_strength(learner.geometry, config))
        self._neighborhoods: dict[int, _Neighborhood] = {}

    def evaluate(self, trigger: Trigger, time_s: int, min_statistic: float) -> Evidence | None:
        """Return the evidence near `trigger`, or None if it is below `min_statistic`."""
        learner = self._learner
        firsts_s = learner.list_onsets(WINDOW_LENGTHS_S, time_s)
        windows = learner.measure(firsts_s, time_s, is_net=True)
        row = int(np.abs(firsts_s - trigger.first_s).argmin())
        sigmas = windows.excess[row] / np.sqrt(windows.variance[row])
        responses = learner.geometry.compute_responses(np.array([trigger.point]))[0]
        slot = int((sigmas * responses / np.sqrt(windows.variance[row])).argmax())
        near = self._get_neighborhood(slot)
        local = windows.select((slice(None), near.slots))
        lengths_s = time_s + 1 - firsts_s
        onset_log_priors = np.log(np.gradient(lengths_s) if len(lengths_s) > 1 else [1.0])
        onset_log_priors[lengths_s > BAND_EDGES_S[-1]] -= LONG_WINDOW_PENALTY_NATS
        sources, faults = self._score_windows(near, local)
        if sum_logs(sum_logs(sources, 1) + onset_log_priors) < min_statistic:
            return None
        if self._drop_outliers(near, local, sources):
            sources, faults = self._score_windows(near, local)
        source_sums = sum_logs(sources, 1) + onset_log_priors
        fault_sums = faults + onset_log_priors
        bands = np.searchsorted(BAND_EDGES_S, lengths_s)
        results = []
        for band in range(bands[-1] + 1):
            rows = np.flatnonzero(bands == band)
            source_sum = float(sum_logs(source_sums[rows]))
            if source_sum < min_statistic - 2:
                continue
            row = int(rows[np.maximum(source_sums[rows], fault_sums[rows]).argmax()])
            field_nats = self._get_field_nats(near.slots, int(firsts_s[row]), time_s)
            ratios, fault = self._score_nuisances(near, local.select(row), field_nats)
            source_sum += float(sum_logs(ratios) - sum_logs(sources[row]))
            fault_sum = float(sum_logs(fault_sums[rows])) + fault - faults[row]
            results.append((source_sum, fault_sum, row, int(ratios.argmax())))
        if not results:
            return None
        statistic, fault_statistic = sum_logs(np.array([result[:2] for result in results]), 0)
        *_, row, point = max(results, key=lambda result: max(result[:2]))
        return Evidence(
            point=tuple(near.points[point].tolist()),
            slot=slot,
            slot_excess_cps=float(local.excess[row, 0]),
            slot_sigmas=float(local.excess[row, 0] / math.sqrt(local.variance[row, 0])),
            first_s=int(firsts_s[row]),
            statistic=float(statistic),
            corroboration=float(statistic - fault_statistic),
        )

    def _get_neighborhood(self, slot: int) -> _Neighborhood:
        if slot not in self._neighborhoods:
            if len(self._neighborhoods) >= 3:
                del self._neighborhoods[next(iter(self._neighborhoods))]
            self._neighborhoods[slot] = _build_neighborhood(self._learner.geometry, slot)
        return self._neighborhoods[slot]

    def _get_field_nats(self, slots: Indexes, first_s: int, last_s: int) -> float:
        """Return minus the log prior of a smooth residual, which rain and known sources raise."""
        offsets = self._learner.history.get_block(last_s // BLOCK_S)[OFFSET, slots[:4]]
        disturbance = max(3 * self._learner.get_activity(first_s, last_s), float(offsets.mean()))
        return DRY_FIELD_NATS * max(1 - disturbance, 0)

    def _integrate_strength(self, scores: Floats, informations: Floats) -> Floats:
        """Return the log likelihood ratio averaged over strength, by Laplace's approximation."""
        roots = np.sqrt(informations)
        sigmas = np.maximum(scores / roots, 1.0)
        log_density = compute_log_density(np.log(sigmas / roots) - self._log_typical)
        ratios: Floats = 0.5 * sigmas**2 + log_density - np.log(sigmas / math.sqrt(2 * math.pi))
        return ratios

    def _integrate_steps(self, near: _Neighborhood, scores: Floats, informations: Floats) -> Floats:
        """Return the log likelihood ratio [rows] of a step in one or two of [rows, slots]."""
        highest = np.argsort(-scores / np.sqrt(informations), axis=1)[:, :2]
        rows = np.arange(len(scores))[:, None]
        responses = np.exp(near.step_log_responses)
        ratios = self._integrate_strength(
            scores[rows, highest, None] * responses,
            informations[rows, highest, None] * responses**2,
        )
        steps = sum_logs(ratios + near.step_log_priors, 2)
        second = steps[:, -1] - DOUBLE_FAULT_NATS if scores.shape[1] > 1 else -np.inf
        return steps[:, 0] + np.logaddexp(0, second)

    def _score_windows(self, near: _Neighborhood, local: Measurement) -> tuple[Floats, Floats]:
        """Return log ratios without nuisances: of sources [windows, points] and of faults."""
        weights = 1 / local.variance
        scores = local.excess * weights
        sources = self._integrate_strength(scores @ near.responses.T, weights @ near.responses.T**2)
        return sources + near.log_priors, self._integrate_steps(near, scores, weights)

    def _drop_outliers(self, near: _Neighborhood, local: Measurement, sources: Floats) -> bool:
        """Mask detectors far above the best source's prediction: other faults or other sources."""
        row, point = np.unravel_index(sources.argmax(), sources.shape)
        excess, variance, responses = local.excess[row], local.variance[row], near.responses[point]
        predicted = (
            responses * max(excess @ (responses / variance), 0) / (responses**2 @ (1 / variance))
        )
        is_outlier = excess - 3 * predicted - 2 * max(np.median(excess), 0) > 3.5 * np.sqrt(
            variance
        )
        is_outlier[0] = False
        if np.count_nonzero(is_outlier) > 3:
            return False  # a field or a second source, which the nuisances must explain
        local.excess[:, is_outlier], local.variance[:, is_outlier] = 0, UNMEASURED
        return bool(is_outlier.any())

    def _score_nuisances(
        self, near: _Neighborhood, window: Measurement, field_nats: float
    ) -> tuple[Floats, float]:
        """Return the log ratios of sources [points] and of faults, with nuisances averaged."""
        excess, variance = window.excess, window.variance
        level = self._estimate_smooth_level(near, window)
        texture = variance + (0.2 * level) ** 2
        is_measured = variance < UNMEASURED / 2
        amplitudes = FIELD_AMPLITUDES * max(np.abs(level).max() / window.background.mean(), 0.3)
        field_prior = -field_nats - math.log(len(amplitudes))
        # Each variant: variances, field amplitudes, its log prior, and whether the null has it.
        variants = [(variance, np.zeros(1), 0.0, True), (texture, amplitudes, field_prior, True)]
        if is_measured.sum() >= 12:
            residuals = ((excess - level) / np.sqrt(texture))[is_measured]
            spread = 1.48 * np.median(np.abs(residuals))
            if spread > 1.25:
                variants.append((texture * spread**2, amplitudes, field_prior - 1, True))
        if (excess**2 > 64 * variance).any():
            scatter = variance + (SOURCE_SCATTER * np.maximum(excess, 0)) ** 2
            variants.append((scatter, np.zeros(1), -1.0, False))
        nulls, sources, faults = [], [], []
        for variances, variant_amplitudes, log_prior, has_null in variants:
            null, scores, informations = self._project(near, window, variances, variant_amplitudes)
            null += log_prior
            count = len(near.points)
            ratios = self._integrate_strength(scores[:, :count], informations[:, :count])
            sources.append(ratios + null[:, None])
            if has_null:
                nulls.append(null)
                steps = self._integrate_steps(near, scores[:, count:], informations[:, count:])
                faults.append(steps + null)
        null_sum = sum_logs(np.concatenate(nulls))
        source_ratios = sum_logs(np.concatenate(sources), 0) + near.log_priors - null_sum
        return source_ratios, float(sum_logs(np.concatenate(faults)) - null_sum)

    def _estimate_smooth_level(self, near: _Neighborhood, window: Measurement) -> Floats:
        """Return the median excess of each detector's most correlated measured neighbors."""
        measured = np.flatnonzero(window.variance < UNMEASURED / 2)
        if len(measured) < 7:
            return np.zeros(len(near.slots))
        nearest = np.argsort(-near.correlation[:, measured], axis=1)[:, :9]
        level: Floats = np.sort(window.excess[measured][nearest], axis=1)[:, nearest.shape[1] // 2]
        return level

    def _project(
        self, near: _Neighborhood, window: Measurement, variances: Floats, amplitudes: Floats
    ) -> tuple[Floats, Floats, Floats]:
        """Return the null's log likelihood, and each template's score and information.

        The covariance is diag(`variances`) plus a field of each of the relative `amplitudes`.
        The templates are the candidate points and then a step in each detector.
        """
        scales = 1 / np.sqrt(variances)
        whitened = window.excess * scales
        templates = np.concatenate([near.responses * scales, np.diag(scales)])
        is_measured = window.variance < UNMEASURED / 2
        log_determinant = np.log(variances[is_measured]).sum()
        shrinkage = np.ones((1, len(scales)))
        if amplitudes.any():
            loadings = window.background * scales
            values, vectors = np.linalg.eigh(near.correlation * np.outer(loadings, loadings))
            whitened, templates = whitened @ vectors, templates @ vectors
            shrinkage = 1 / (1 + np.outer(amplitudes**2, np.maximum(values, 0)))
        null = -0.5 * (shrinkage @ whitened**2 + log_determinant - np.log(shrinkage).sum(axis=1))
        return null, (shrinkage * whitened) @ templates.T, shrinkage @ templates.T**2 + 1e-40
