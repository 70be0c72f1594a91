"""The steps of all detectors at one onset, with the change of the rain field marginalized.

The estimated steps are d = t + r * g + e: a hypothesis's template t, the responses r times a
smooth change g of the field, and independent errors e of precision w. With a Gaussian prior on
g, the log likelihood ratio of a template is t' s - t' Q t / 2, where Q = diag(w) - U U' and
s = Q d (Rasmussen and Williams, Gaussian Processes for Machine Learning, section 2.1). The prior
is a mixture over amplitudes and lengths, and every hypothesis may use every component.
"""

import copy
import math
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, compile_kernel
from gammamesh.engine.background import smoother
from gammamesh.engine.background.field import (
    COMMON_VARIANCE_PER_S,
    MAX_RISE,
    OUTLIER_SIGMAS,
    WET_CHANGE_SHARE,
    FieldModel,
)
from gammamesh.engine.background.history import Fit
from gammamesh.engine.background.smoother import (
    BAND_VARIANCES,
    EXCESS,
    FIELD,
    REFERENCE,
    RESPONSE,
    RESPONSE_FLOOR,
)
from gammamesh.engine.detection.hypotheses import IMPOSSIBLE, sum_logs
from gammamesh.engine.parameters import PARAMETERS

STEP_ERROR_SD = 0.1
"""Of the part of a step that exceeds the rate before it. It bounds one detector's influence."""

MAX_RISE_PER_S = PARAMETERS.max_rise_per_s
RAIN_START_NATS = PARAMETERS.rain_start_nats
DRY_FIELD = PARAMETERS.dry_field

PLAUSIBLE_NATS = PARAMETERS.exclusion_nats / 2
"""[spec] The counts allow a component within this of the likeliest."""

MIN_INFORMATION = 1e-2
"""A slot whose step has an error of more than 10 times its level is left out."""

FAST_DRIFT_SD, FAST_DRIFT_NATS = 0.005, 2.5
"""[tuned] A sudden common change in dry weather, and the odds against it."""

AMPLITUDE_NATS, ROUGHNESS_NATS = 2.0, 1.5
"""[tuned] Odds against any one amplitude of rain's pattern, and against each shorter length."""

MAX_AMPLITUDE_PER_LIMIT = 1.5
OPEN_LIMIT = 0.8
"""[tuned] Once rain may have changed by this much, the start of a shower costs no more odds."""

RISE_SD = 0.25
"""[spec] Of a rise about the nearest of a ladder whose rungs are a factor of 1.5 apart."""

MIN_MODE_SNR = 0.02
"""Modes whose prior variance is below this share of the noise are not marginalized."""


@compile_kernel
def _build_steps(outputs: Floats, before: Floats, modes: Floats) -> Floats:
    """Return [3, slots]: d, w and r, from the smoother's score, information and field.

    The filter's field holds a part of any source, so its smooth change is added back. The
    variance grows by a third of a positive step, which is the Poisson deviance to third order.
    """
    slot_count = outputs.shape[1]
    out, changes = np.zeros((3, slot_count)), np.zeros(slot_count)
    total = count = 0.0
    for slot in range(slot_count):
        reference = before[REFERENCE, slot]
        if outputs[1, slot] * reference * reference > MIN_INFORMATION:
            out[0, slot] = step = outputs[0, slot] / outputs[1, slot]
            rate = reference + max(before[EXCESS, slot], 0.0)
            variance = (1 + max(step, 0.0) / (3 * rate)) / outputs[1, slot]
            out[1, slot] = 1 / (variance + (STEP_ERROR_SD * max(abs(step) - rate, 0.0)) ** 2)
            out[2, slot] = max(before[RESPONSE, slot], RESPONSE_FLOOR * reference)
            changes[slot] = min(max(outputs[2, slot] - before[FIELD, slot], -1.0), 1.0)
            total, count = total + changes[slot], count + 1
    mean = total / max(count, 1.0)
    smooth = np.full(slot_count, mean)
    for mode in range(1, len(modes)):
        coefficient = 0.0
        for slot in range(slot_count):
            coefficient += modes[mode, slot] * (changes[slot] - mean) * (out[1, slot] > 0)
        for slot in range(slot_count):
            smooth[slot] += coefficient * modes[mode, slot]
    for slot in range(slot_count):
        out[0, slot] += out[2, slot] * smooth[slot]
    return out


@compile_kernel
def _build_priors(
    spectra: Floats,
    amplitudes: Floats,
    roughness: Floats,
    bands: Indexes,
    band_variances: Floats,
    slot_count: float,
    elapsed_s: float,
    wetness: float,
    unobserved_rise: float,
) -> tuple[Floats, Floats, float]:
    """Return each component's mode variances and log weight, and the most that rain can change.

    Component 0 is the filter's own uncertainty, 1 adds a fast drift, and the others add rain.
    """
    limit = MAX_RISE_PER_S * (elapsed_s + 2) + OUTLIER_SIGMAS * math.sqrt(
        band_variances[0] / slot_count
    )
    limit = min(limit + WET_CHANGE_SHARE * wetness + unobserved_rise, MAX_RISE)
    variances = np.zeros((len(spectra) + 2, spectra.shape[1]))
    log_weights = np.zeros(len(variances))
    drift = COMMON_VARIANCE_PER_S * elapsed_s / 3 * slot_count
    possible_wetness = max(wetness, WET_CHANGE_SHARE * (limit - OPEN_LIMIT))
    rain_nats = RAIN_START_NATS * max(1 - possible_wetness / DRY_FIELD, 0.0)
    for component in range(len(variances)):
        for band in range(len(bands) - 1):
            variances[component, bands[band] : bands[band + 1]] = band_variances[band] + 1e-14
        for mode in range(spectra.shape[1] if component > 0 else 0):
            variances[component, mode] += spectra[max(component - 2, 0), mode]
        if component < 2:
            variances[component, 0] += drift + component * FAST_DRIFT_SD**2 * slot_count
            log_weights[component] = -FAST_DRIFT_NATS * component
        else:
            variances[component, 0] += (limit / 2) ** 2 * slot_count
            log_weights[component] = -rain_nats - AMPLITUDE_NATS
            log_weights[component] -= ROUGHNESS_NATS * roughness[component - 2]
            if amplitudes[component - 2] > MAX_AMPLITUDE_PER_LIMIT * limit:
                log_weights[component] = -1e9
    return variances, log_weights, limit


@compile_kernel
def _rank_priors(
    steps: Floats,
    weights: Floats,
    responses: Floats,
    modes: Floats,
    variances: Floats,
    log_weights: Floats,
) -> Floats:
    """Return [2, components]: log posterior weights and log determinants, mode by mode."""
    total = information = 1e-30
    for slot in range(len(steps)):
        total += weights[slot] * responses[slot] * steps[slot]
        information += weights[slot] * responses[slot] ** 2
    out = np.zeros((2, len(variances)))
    determinants = np.ones(len(variances))
    for mode in range(len(modes)):
        score = precision = 0.0
        mean = total / information if mode > 0 else 0.0
        for slot in range(len(steps)):
            loading = responses[slot] * modes[mode, slot]
            score += weights[slot] * loading * (steps[slot] - mean * responses[slot])
            precision += weights[slot] * loading * loading
        for component in range(len(variances)):
            ratio = 1 + precision * variances[component, mode]
            out[0, component] += 0.5 * score * score * variances[component, mode] / ratio
            determinants[component] = min(determinants[component] * ratio, 1e250)
    for component in range(len(variances)):
        out[1, component] = math.log(determinants[component])
        out[0, component] += log_weights[component] - 0.5 * out[1, component]
    return out


@compile_kernel
def _marginalize(
    steps: Floats, weights: Floats, responses: Floats, modes: Floats, variances: Floats
) -> tuple[Floats, Floats, float]:
    """Return s, U [slots, modes] and the log marginal likelihood, by Cholesky's method."""
    slot_count, information, count = len(steps), 0.0, 1
    for slot in range(slot_count):
        information += weights[slot] * responses[slot] ** 2 / slot_count
    for mode in range(len(modes)):
        if variances[mode] * information > MIN_MODE_SNR:
            count = mode + 1
    rows, loadings = np.empty((count, slot_count)), np.empty(slot_count)
    factors = np.empty(count)
    scores, log_likelihood = weights * steps, 0.0
    for mode in range(count):
        pivot = 1 / variances[mode]
        for slot in range(slot_count):
            loadings[slot] = responses[slot] * modes[mode, slot]
            rows[mode, slot] = weights[slot] * loadings[slot]
            pivot += rows[mode, slot] * loadings[slot]
        for other in range(mode):
            factor = 0.0
            for slot in range(slot_count):
                factor += rows[other, slot] * loadings[slot]
            factors[other] = factor
            pivot -= factor * factor
        for other in range(mode):
            factor = factors[other]
            for slot in range(slot_count):
                rows[mode, slot] -= factor * rows[other, slot]
        pivot = max(pivot, 1 / variances[mode])
        scale, projection = 1 / math.sqrt(pivot), 0.0
        for slot in range(slot_count):
            rows[mode, slot] *= scale
            projection += rows[mode, slot] * steps[slot]
        for slot in range(slot_count):
            scores[slot] -= projection * rows[mode, slot]
        log_likelihood += 0.5 * (projection * projection - math.log(pivot * variances[mode]))
    leakage = np.empty((slot_count, count))
    for slot in range(slot_count):
        for mode in range(count):
            leakage[slot, mode] = rows[mode, slot]
    return scores, leakage, log_likelihood


@compile_kernel
def _find_roughest(ranks: Floats) -> int:
    """Return the component of the highest determinant, among the plausible ones of `ranks`."""
    peak, roughest, highest = ranks[0, 0], 0, -1.0
    for component in range(ranks.shape[1]):
        peak = max(peak, ranks[0, component])
    for component in range(ranks.shape[1]):
        if ranks[0, component] >= peak - PLAUSIBLE_NATS and ranks[1, component] > highest:
            roughest, highest = component, ranks[1, component]
    return roughest


class Marginal(NamedTuple):
    """s, w and U under one component, and the log of its weight times its marginal likelihood."""

    scores: Floats
    weights: Floats
    leakage: Floats
    log_weight: float

    def select(self, slots: Indexes) -> tuple[Floats, Floats]:
        """Return s and Q for templates that are zero outside `slots`."""
        leakage = self.leakage.take(slots, axis=0)
        information = -leakage @ leakage.T
        information.ravel()[:: len(slots) + 1] += self.weights[slots]
        return self.scores[slots], information

    def project_templates(self, templates: Floats) -> Floats:
        """Return `hypotheses.project_templates` for `templates` over all slots."""
        informations = templates**2 @ self.weights - ((templates @ self.leakage) ** 2).sum(axis=1)
        return np.array([templates @ self.scores, np.maximum(informations, 1e-30)])

    def apply_information(self, templates: Floats) -> Floats:
        """Return `templates` [..., slots] times Q."""
        return templates * self.weights - (templates @ self.leakage) @ self.leakage.T

    def subtract_steps(self, steps: Floats) -> "Marginal":
        """Return the marginal given `steps` [slots], whose nats are added to `log_weight`."""
        weighted = self.apply_information(steps)
        nats = float(steps @ (self.scores - weighted / 2))
        return self._replace(scores=self.scores - weighted, log_weight=self.log_weight + nats)


def _average_template(marginals: list[Marginal], template: Floats) -> float:
    """Return the nats of the likeliest multiple of `template`, averaged over `marginals`."""
    log_weights = np.array([marginal.log_weight for marginal in marginals])
    scores, informations = np.hstack([m.project_templates(template[None]) for m in marginals])
    return sum_logs(log_weights + scores.clip(0) ** 2 / informations / 2) - sum_logs(log_weights)


class Contrast:
    """The onset at the start of bin `index` of `fit`, or with `is_inside`, anywhere in that bin."""

    def __init__(self, field: FieldModel, fit: Fit, index: int, *, is_inside: bool = False) -> None:
        self._modes = field.modes
        row = smoother.INSIDE_SCORE if is_inside else smoother.SCORE
        self.steps, self.weights, self.responses = _build_steps(
            fit.outputs[index, row : row + 3], fit.states[index], field.modes
        )
        self._variances, self._log_weights, self.field_limit = _build_priors(
            field.spectra,
            field.amplitudes,
            field.roughness,
            field.bands,
            fit.weathers[index, BAND_VARIANCES:],
            field.active_count,
            float(fit.end_s - fit.edges_s.item(index)),
            fit.get_peak_wetness(index),
            fit.weathers.item(index, smoother.UNOBSERVED_RISE),
        )

    @classmethod
    def from_steps(
        cls, field: FieldModel, steps: Floats, weights: Floats, responses: Floats
    ) -> "Contrast":
        """Return the contrast of two times between which the field may have changed in any way."""
        contrast = cls.__new__(cls)
        contrast._modes = field.modes
        contrast.steps, contrast.weights, contrast.responses = steps, weights, responses
        contrast._variances, contrast._log_weights, contrast.field_limit = _build_priors(
            field.spectra,
            field.amplitudes,
            field.roughness,
            field.bands,
            np.zeros(len(field.bands)),
            field.active_count,
            smoother.MAX_DRIFT_S,
            DRY_FIELD,
            MAX_RISE,
        )
        return contrast

    @classmethod
    def from_rise(
        cls, field: FieldModel, steps: Floats, weights: Floats, responses: Floats, rise: float
    ) -> "Contrast":
        """Return the contrast of two times between which the field's mean rose by about `rise`."""
        contrast = cls.from_steps(field, steps - rise * responses, weights, responses)
        limit = rise + DRY_FIELD
        contrast._variances[:, 0] = (RISE_SD**2 * rise**2 + DRY_FIELD**2) * field.active_count
        contrast._log_weights[2:][field.amplitudes > MAX_AMPLITUDE_PER_LIMIT * limit] = -1e9
        return contrast

    def omit_patterns(self) -> "Contrast":
        """Return a copy whose field is the same at all detectors, and of any size."""
        contrast = copy.copy(self)
        contrast._variances = np.full((1, len(self._modes)), 1e-14)
        contrast._variances[0, 0], contrast._log_weights = len(self.steps), np.zeros(1)
        return contrast

    def add_steps(self, steps: Floats, variances: Floats | float = 0.0) -> "Contrast":
        """Return a copy whose steps [slots] are higher by `steps`, with errors of `variances`."""
        contrast = copy.copy(self)
        contrast.steps = self.steps + steps * (self.weights > 0)
        contrast.weights = self.weights / (1 + self.weights * variances)
        return contrast

    def marginalize_likeliest(self, template: Floats | float = 0.0) -> Marginal:
        """Return the likeliest component, given `template` [slots].

        Its `log_weight` compares with that of other weights.
        """
        marginal = self._marginalize(int(self._rank(self.steps - template)[0].argmax()))
        weights, steps = self.weights[self.weights > 0], self.steps[self.weights > 0]
        log_density = float((np.log(weights) - weights * steps**2).sum()) / 2
        return marginal._replace(log_weight=marginal.log_weight + log_density)

    def marginalize_each(self, template: Floats) -> list[Marginal]:
        """Return the likeliest component without `template` [slots], and that with it.

        Their `log_weight`s are posterior probabilities without it.
        """
        components = {
            int(self._rank(steps)[0].argmax()) for steps in (self.steps, self.steps - template)
        }
        marginals = [self._marginalize(component) for component in components]
        total = np.logaddexp.reduce([marginal.log_weight for marginal in marginals])
        return [item._replace(log_weight=item.log_weight - total) for item in marginals]

    def measure_truncation(self, template: Floats) -> float:
        """Return the nats that `template` [slots] gains if every component is summed.

        `marginalize_each` keeps only two, by an approximate rank. At a shower's front it can drop
        the one that explains the steps without `template`, so the result is then negative.
        """
        components = np.flatnonzero(self._log_weights > IMPOSSIBLE / 2).tolist()
        exact_nats = _average_template(list(map(self._marginalize, components)), template)
        return exact_nats - _average_template(self.marginalize_each(template), template)

    def marginalize_common(self) -> Marginal:
        """Return the marginal of a uniform field of any size, with a `log_weight` of 0."""
        loadings = self.weights * self.responses
        loadings /= math.sqrt(loadings @ self.responses)
        scores = self.weights * self.steps - loadings * (loadings @ self.steps)
        return Marginal(scores, self.weights, loadings[:, None], 0.0)

    def marginalize_roughest(self) -> Marginal:
        """Return the component that can hide most, among those that the counts allow."""
        return self._marginalize(_find_roughest(self._rank(self.steps)))

    def _rank(self, steps: Floats) -> Floats:
        return _rank_priors(
            steps, self.weights, self.responses, self._modes, self._variances, self._log_weights
        )

    def _marginalize(self, component: int) -> Marginal:
        scores, leakage, log_likelihood = _marginalize(
            self.steps, self.weights, self.responses, self._modes, self._variances[component]
        )
        return Marginal(
            scores, self.weights, leakage, log_likelihood + self._log_weights[component]
        )
