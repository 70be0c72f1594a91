"""The present test: is the excess near a trigger a source, or noise, weather or a faulty detector?

The statistic is Shiryaev-Roberts: the likelihood ratio summed over onsets, and averaged over
positions and strengths. Both hypotheses are mixtures over what the background filter may have
missed: a smooth field of unknown amplitude, and independent scatter between detectors.
Corroboration is the ratio of the source's likelihood to that of a step in one or two detectors.
"""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Point
from gammamesh.engine.field_model import FieldModel
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import BLOCK_S, LEVEL, OFFSET, RESPONSE
from gammamesh.engine.scanner import Learner, Measurement, Trigger
from gammamesh.engine.strength_prior import compute_log_density, get_typical_strength
from gammamesh.model.config.detection import DetectionConfig

NEIGHBOR_COUNT = 48
WINDOW_LENGTHS_S = np.unique(np.geomspace(1, 890, 48).round().astype(np.int64))
BAND_EDGES_S = np.array([20, 150])
"""Nuisances are evaluated in the best window of each band of window lengths."""

LONG_WINDOW_PENALTY_NATS = 1.5
"""Lowers the prior of onsets older than the last band edge, where model errors weigh most."""

RADII = np.geomspace(0.04, 5, 18)
"""Of the rings of candidate positions around the highest detector, in detector spacings."""

RAISED_GAINS = (4.0, 2.6, 1.7)
"""In the innermost rings the highest detector sees this much more: the source is above ground."""

BEARING_COUNT = 14
REMOTE_NATS_PER_M, MAX_REMOTE_NATS = 0.18, 14.0
"""Lowers the prior of positions beyond the bounds or far from every detector. A source there lifts
one side of the detectors smoothly, as the edge of a shower does."""

DRY_FIELD_NATS = 10.0
"""Minus the log prior probability of an untracked field in dry weather."""

DISTANT_SOURCE_NATS = 9.0
"""The same for a step in the field, which only a strong source far away can cause."""

RAIN_RISE_S = 100
"""Windows shorter than this hold a proportionally smaller change of the field."""

TEXTURE = 0.2
"""Scatter between detectors, relative to a smooth residual."""

SOURCE_SCATTER = 0.25
PENDING_NATS = (-6.0, 2.0)
MAX_GAIN_NATS = 7.0
DOUBLE_FAULT_NATS = 3.0
UNMEASURED = 1e30


class Evidence(NamedTuple):
    """The test's result. `slot` is the highest detector, and `first_s` the likeliest onset.

    `statistic` and `corroboration` are in nats. `slot_sigmas` is the z value of `slot` alone,
    and `surrounding_cps` the median excess around it.
    """

    point: Point
    slot: int
    slot_excess_cps: float
    slot_sigmas: float
    surrounding_cps: float
    first_s: int
    statistic: float
    corroboration: float


class _BandResult(NamedTuple):
    """Log ratios summed over one band's onsets: with nuisances, and `plain` without."""

    source: float
    fault: float
    plain: float
    row: int
    point: int


class _Neighborhood(NamedTuple):
    """Candidate `points`, their `responses` [points, slots] and log prior probabilities."""

    slots: Indexes
    points: Floats
    responses: Floats
    log_priors: Floats
    step_log_priors: Floats
    step_log_responses: Floats
    all_responses: Floats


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
    all_responses = geometry.compute_responses(points)
    all_responses[: len(RAISED_GAINS) * BEARING_COUNT, slot] *= np.repeat(
        RAISED_GAINS, BEARING_COUNT
    )
    responses = all_responses[:, slots]
    remote_m = np.hypot(*(points[:, None] - geometry.positions[slots[:16], :2]).T).min(axis=0) - 45
    outside_m = np.maximum(geometry.bounds_m[:2] - points, points - geometry.bounds_m[2:]).max(
        axis=1
    )
    excess_m = np.maximum(remote_m, outside_m - 5)
    penalties = np.clip(REMOTE_NATS_PER_M * excess_m, 0, MAX_REMOTE_NATS)
    # A fault's step has the prior that sources which this detector sees best would give it.
    best_counts = (responses.argmax(axis=1) == 0).reshape(len(RADII), -1).sum(axis=1)
    step_log_priors = log_priors[::BEARING_COUNT] + np.log(best_counts + 0.01)
    step_log_responses = np.log(responses[::BEARING_COUNT, 0])
    return _Neighborhood(
        slots,
        points,
        responses,
        log_priors - penalties,
        step_log_priors,
        step_log_responses,
        all_responses,
    )


class PresentTest:
    def __init__(self, learner: Learner, config: DetectionConfig) -> None:
        self._learner = learner
        self._log_typical = math.log(get_typical_strength(learner.geometry, config))
        self._field = FieldModel(learner.geometry)
        self._neighborhoods: dict[int, _Neighborhood] = {}

    @cached_property
    def _nearest_slots(self) -> Indexes:
        geometry = self._learner.geometry
        return geometry.compute_nearest_responses(geometry.positions[:, :2].copy(), 9)[0]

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
        # Nuisances matter little to one high detector whose neighbors have not yet spoken.
        is_pending = (
            PENDING_NATS[0] < sum_logs(source_sums) - sum_logs(fault_sums) < PENDING_NATS[1]
            and sigmas[slot] > 7
            and learner.get_activity(trigger.first_s, time_s) < 0.03
        )
        results = []
        for band in range(bands[-1] + 1):
            rows = np.flatnonzero(bands == band)
            source_sum = float(sum_logs(source_sums[rows]))
            if source_sum < max(min_statistic - 2, 0.25 * source_sums.max()):
                continue
            row = int(rows[np.maximum(source_sums[rows], fault_sums[rows]).argmax()])
            window = windows.select(row)
            window.excess[near.slots] = local.excess[row]
            window.variance[near.slots] = local.variance[row]
            ratios, fault = sources[row], faults[row]
            if not is_pending:
                ratios, fault = self._score_nuisances(near, window, int(firsts_s[row]), time_s)
            gain = float(sum_logs(ratios) - sum_logs(sources[row]))
            fault_sum = float(sum_logs(fault_sums[rows])) + fault - faults[row]
            # A large gain comes from a field that the ladder fits badly, not from the source.
            surplus = max(gain - MAX_GAIN_NATS, 0)
            result = _BandResult(
                source_sum + gain - surplus,
                fault_sum - surplus,
                source_sum,
                row,
                int(ratios.argmax()),
            )
            results.append(result)
        if not results:
            return None
        statistic, fault_statistic = sum_logs(np.array([result[:2] for result in results]), 0)
        # Scatter caps a strong source's ratio in every window, so the plain one dates its onset.
        cutoff = min(max(result.source for result in results), 40) - 1
        *_, row, point = max(results, key=lambda result: (result.source >= cutoff, result.plain))
        return Evidence(
            point=tuple(near.points[point].tolist()),
            slot=slot,
            slot_excess_cps=float(local.excess[row, 0]),
            slot_sigmas=float(local.excess[row, 0] / math.sqrt(local.variance[row, 0])),
            surrounding_cps=float(np.median(local.excess[row, :20])),
            first_s=int(firsts_s[row]),
            statistic=float(statistic),
            corroboration=float(statistic - fault_statistic),
        )

    def _get_neighborhood(self, slot: int) -> _Neighborhood:
        if slot not in self._neighborhoods:
            if len(self._neighborhoods) >= 4:
                del self._neighborhoods[next(iter(self._neighborhoods))]
            self._neighborhoods[slot] = _build_neighborhood(self._learner.geometry, slot)
        return self._neighborhoods[slot]

    def _get_disturbance(self, slots: Indexes, first_s: int, last_s: int) -> float:
        """Return how likely rain or a known source is to leave a smooth residual, from 0 to 1."""
        offsets = self._learner.history.get_block(last_s // BLOCK_S)[OFFSET, slots[:4]]
        disturbance = max(
            10 * self._learner.get_activity(first_s - BLOCK_S, first_s - 1), float(offsets.mean())
        )
        return min(disturbance, 1.0)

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
        self, near: _Neighborhood, window: Measurement, first_s: int, time_s: int
    ) -> tuple[Floats, float]:
        """Return the log ratios of sources [points] and of faults, with the field marginalized.

        The filter's field has absorbed part of any source, so its change inside the window is
        put back into the excess, and is estimated again under each hypothesis.
        """
        history = self._learner.history
        state = history.get_block(min(first_s // BLOCK_S - 1, history.learned_block))
        variance, is_measured = window.variance, window.variance < UNMEASURED / 2
        level = np.median(window.excess[self._nearest_slots], axis=1)
        limit = 4 * np.sqrt(variance) + np.abs(level)
        residual = np.clip(window.excess - level, -limit, limit) + level
        # Vehicles and unlearned shelter only ever lower a detector.
        residual[near.slots] = np.maximum(window.excess, level - 0.75 * limit)[near.slots]
        excess = np.where(is_measured, residual + window.background - state[LEVEL], 0)
        loadings = np.maximum(state[RESPONSE], 0).astype(np.float64)
        # A smooth residual that is not rain reaches sheltered detectors too.
        shelter = 1 - loadings / np.maximum(loadings[near.slots].mean(), 1e-3)
        texture = variance + (TEXTURE**2 + np.clip(shelter - 0.3, 0, 1) ** 2) * level**2
        scale = min(max((time_s - first_s + 30) / RAIN_RISE_S, 0.4), 1.0)
        disturbance = self._get_disturbance(near.slots, first_s, time_s)
        field_prior = -DRY_FIELD_NATS * (1 - disturbance)
        variants = [
            (variance, None, -0.6 * DRY_FIELD_NATS * disturbance),
            (variance, scale, field_prior),
        ]
        step = np.abs(level).max() / window.background.mean()
        if np.count_nonzero(level**2 > 9 * variance) >= 5:
            scale, field_prior = max(step / 0.2, 1.0), min(field_prior, -DISTANT_SOURCE_NATS)
            variants.append((texture, scale, field_prior))
        measured_slots = near.slots[is_measured[near.slots]]
        if len(measured_slots) >= 12:
            spread = 1.48 * np.median(np.abs((residual - level) / np.sqrt(texture))[measured_slots])
            if spread > 1.2:
                inflated = texture.copy()
                inflated[near.slots] *= spread**2
                variants.append((inflated, scale, field_prior - 1))
        if np.count_nonzero((residual > 4.5 * np.sqrt(variance))[near.slots]) >= 5:
            variants.append((variance + (SOURCE_SCATTER * np.maximum(excess, 0)) ** 2, None, -1.0))
        step_slots = near.slots[np.argsort(-(residual / np.sqrt(variance))[near.slots])[:6]]
        parts = []
        for variances, variant_scale, log_prior in variants:
            part = self._field.project(
                excess, variances, loadings, near.all_responses, step_slots, variant_scale
            )
            log_prior -= 0.5 * np.log(variances[is_measured]).sum()
            parts.append(part._replace(nulls=part.nulls + log_prior))
        nulls, scores, informations = map(np.concatenate, zip(*parts, strict=True))
        nulls -= sum_logs(nulls)
        count = len(near.points)
        sources = self._integrate_strength(scores[:, :count], informations[:, :count])
        faults = self._integrate_steps(near, scores[:, count:], informations[:, count:])
        return sum_logs(sources + nulls[:, None], 0) + near.log_priors, float(
            sum_logs(faults + nulls)
        )
