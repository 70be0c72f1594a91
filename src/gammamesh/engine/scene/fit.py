"""The joint fit of a scene's components: Gauss-Newton steps on one Laplace integral."""

import copy
import math
from collections.abc import Sequence
from functools import cached_property

import numpy as np
from scipy.linalg import blas, lapack

from gammamesh.engine.arrays import Floats, Indexes, Point, Singles
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.scene.components import Component, Posterior
from gammamesh.engine.scene.kernels import (
    DIAGONAL,
    FIRST_TERM,
    absorb_steps,
    compute_gram,
    multiply_steps,
    project_steps,
    reserve_terms,
    sum_information,
    sum_steps,
)
from gammamesh.engine.scene.linearization import Linearization
from gammamesh.engine.scene.priors import ABSENT, Kind
from gammamesh.engine.scene.window import Window

CONVERGED_NATS, CONVERGED_SHARE, STALLED_NATS = 0.5, 0.08, 0.1
"""[tuned] A fit ends once a step is expected to gain less than the first and changes no scale by
more than the second, or has gained less than the third."""

UNEVEN_SCATTER_SHARE = 0.015
"""[tuned] The tolerance of an uneven source's scatter, which the z of any peak in it depends on."""

COMPONENTS_PER_FIT = 8
"""[spec] A fit of more components counts as several, in proportion to its cost."""

LARGE_PARAMETER_COUNT = 150
"""[spec] With more, as in rain, a few projections take the whole interval between two pauses."""

LOCAL_SPACINGS, LOCAL_SHARE = 4.0, 0.02
"""[tuned] A move refits the components within this distance, and those that add this share of the
background at its center."""

MIN_DAMPING = 0.2
"""[tuned] Each step that loses halves the damping, and a fit ends below this."""

HOPELESS_FACTOR, HOPELESS_NATS, UNTIMED_NATS = 2.0, 3.0, 8.0
"""[tuned] A fit ends if this multiple of its expected gain, and this much more, is too little. One
that is about to move a change in time may gain the third too."""

PROGRESS_FACTOR = 4.0
"""[tuned] No fit is expected to gain more than this multiple of the gain of its last two steps."""

MIN_PRECISION = 1e-12
"""[spec] The least information of a template whose highest value is 1."""


class SceneFit:
    """`nats` is the log posterior of `scene`, up to a constant of `window`.

    With g the gradient and H the Gauss-Newton Hessian of all parameters, it is the log of
    likelihood times prior, less log|H| / 2, with the rain field at its optimum. `pending_nats`
    is what the step H^-1 g is expected to add, and `nats` includes up to CONVERGED_NATS of that.
    `scores` are those of further steps of the rates, given the scene after that step.
    `posteriors` has an item for each component.
    The `removed` components leave only the scatter about their rates.
    """

    def __init__(
        self, window: Window, scene: Sequence[Component], removed: Sequence[Component] = ()
    ) -> None:
        offer_pause()
        window.work.fit_count += max(len(scene) / COMPONENTS_PER_FIT, 1)
        self.window, self.scene, self._fitted = window, list(scene), tuple(scene)
        parts = [component.linearize(window) for component in scene]
        absent = [component.linearize(window) for component in removed]
        self._offer_inner_pause()
        self._information, scores, nats = _absorb_components(window, parts, absent)
        self._offer_inner_pause()
        profiles, rows, first_rows = [window.profiles], [window.rows], [len(window.profiles)]
        for part in parts:
            profiles.append(part.profiles)
            rows.append(part.rows + first_rows[-1])
            first_rows.append(first_rows[-1] + len(part.profiles))
        columns = np.concatenate([window.columns, *[part.columns for part in parts]])
        self._steps = steps = np.concatenate(profiles), np.concatenate(rows), columns

        field_count, step_count = len(window.rows), len(window.gram_indexes)
        hessian, slot_precisions = compute_gram(self._information, *steps, step_count)
        self._offer_inner_pause()
        weights = np.vstack([window.mode_products, *[part.rates_cps**2 for part in parts]])
        sums = sum_information(self._information, weights)
        hessian[:step_count, :step_count] = sums.take(window.gram_indexes)
        self._offer_inner_pause()
        diagonal = hessian.ravel()[:: len(hessian) + 1]
        diagonal *= 1 + 1e-9
        diagonal += np.concatenate([1 / window.variances, *[part.precisions for part in parts]])
        gradient = project_steps(scores, *steps).sum(axis=1)
        gradient += np.concatenate([np.zeros(field_count), *[part.gradient for part in parts]])
        factor, status = lapack.dpotrf(hessian.T, lower=True, overwrite_a=True)  # no copy
        if status or not math.isfinite(factor.trace()):
            factor, gradient, nats = np.eye(len(hessian)), np.zeros(len(hessian)), ABSENT
        self._factor: Floats = factor
        whitened = blas.dtrsv(factor, gradient, lower=True)
        step = blas.dtrsv(factor, whitened, lower=True, trans=1)
        field, pending = whitened[:field_count], whitened[field_count:]
        self.pending_nats = float(pending @ pending) / 2
        nats += float(field @ field / 2 - np.log(factor.diagonal()).sum())
        nats += min(self.pending_nats, CONVERGED_NATS)
        self._untimed_nats = nats + window.field_nats + sum(part.nats for part in parts)
        ones = np.ones(len(scores))
        scores -= multiply_steps(self._information, ones, sum_steps(*steps, step))
        self.scores: Floats = scores
        self._offer_inner_pause()

        self._leakages: dict[int, tuple[Floats, Floats]] = {}
        self.posteriors: list[Posterior] = []
        if parts:  # their covariance needs only the trailing block of the factor
            whitener = lapack.dtrtri(factor[field_count:, field_count:], lower=True)[0]
            step, variances, first = step[field_count:], np.vecdot(whitener.T, whitener.T), 0
            for part, row, gram in zip(parts, first_rows, sums[-len(parts) :], strict=False):
                own = slice(first, first := first + len(part.rows))
                shared = window, self._fitted, part, gram, scores
                errors = whitener[:, own], variances[own]
                self.posteriors.append(Posterior(*shared, step[own], *errors, slot_precisions[row]))

    def _offer_inner_pause(self) -> None:
        """The fit of a large scene takes several times the interval between two pauses."""
        if len(self.scene) + len(self.window.frozen) > 2 * COMPONENTS_PER_FIT:
            offer_pause()

    @cached_property
    def _timings(self) -> list[tuple[float, Component, float]]:
        return list(map(Component.retime, self._fitted, self.posteriors))

    @cached_property
    def nats(self) -> float:
        return self._untimed_nats + sum(timing_nats for timing_nats, *_ in self._timings)

    @property
    def is_timed(self) -> bool:
        return all(new is old for (_, new, _), old in zip(self._timings, self._fitted, strict=True))

    @property
    def retiming_nats(self) -> float:
        """What the changes are expected to gain at their likeliest times."""
        return sum(gain_nats for *_, gain_nats in self._timings)

    @cached_property
    def precisions(self) -> Floats:
        """The information [bins, slots] of a further step at each bin, given the scene."""
        terms = self._information[FIRST_TERM:]
        precisions: Floats = self._information[DIAGONAL] - np.einsum("tbn,tbn->bn", terms, terms)
        return precisions

    def update_scene(self, damping: float) -> list[Component]:
        """Return the scene after a retiming and a Gauss-Newton step."""
        self._offer_inner_pause()
        return [
            component.apply_step(posterior, damping)
            for (_, component, _), posterior in zip(self._timings, self.posteriors, strict=True)
        ]

    def localize_fit(self, center: Point) -> "SceneFit":
        """Return the fit of the components that a move at `center` can affect."""
        window, scene = self.freeze_distant_components(center)
        return self if window is self.window else SceneFit(window, scene)

    def freeze_distant_components(self, center: Point) -> tuple[Window, list[Component]]:
        """Return a window that holds those far from `center` as they are, and the other ones."""
        parts = [posterior.linearization for posterior in self.posteriors]
        return _freeze_components(self.window, self.scene, parts, [center])

    def project_templates(
        self,
        templates: Floats | Singles,
        index: int,
        slots: Indexes | slice = slice(None),
        min_precisions: Floats | float = MIN_PRECISION,
    ) -> tuple[Floats, Floats]:
        """Return the score and the information of each of `templates` as a step at bin `index`.

        All parameters are marginalized, so score / information estimates the template's level.
        The templates' columns are `slots`, and they are 0 elsewhere.
        """
        if index not in self._leakages:
            self._leakages[index] = self._compute_leakage(self.window.profiles[index])
        precisions, leakage = (part[slots] for part in self._leakages[index])
        if leakage.shape[1] > len(leakage) < len(templates):  # the slots' information is smaller
            information = np.diag(precisions) - leakage @ leakage.T
            totals = np.vecdot(templates @ information.astype(templates.dtype), templates)
        else:
            leaked = templates @ leakage.astype(templates.dtype, copy=False)
            totals = templates**2 @ precisions.astype(templates.dtype) - np.vecdot(leaked, leaked)
        scores = templates @ self.scores[index, slots].astype(templates.dtype, copy=False)
        return scores.astype(float, copy=False), np.maximum(totals, min_precisions, dtype=float)

    def compute_gram(self, templates: Floats, profile: Floats) -> tuple[Floats, Floats]:
        """Return the scores of `templates` with the steps `profile`, and their information."""
        precisions, leakage = self._compute_leakage(profile)
        information = np.diag(precisions) - leakage @ leakage.T
        return templates @ (profile @ self.scores), templates @ information @ templates.T

    def _compute_leakage(self, profile: Floats) -> tuple[Floats, Floats]:
        """Return p [slots] and L [slots, parameters] of further steps `profile`.

        Their information between the slots is diag(p) - L L', with all parameters marginalized.
        """
        if len(self._factor) > LARGE_PARAMETER_COUNT:
            offer_pause()
        products = multiply_steps(self._information, profile, np.ones((1, self.scores.shape[1])))
        couplings = project_steps(products, *self._steps)
        leakage = blas.dtrsm(1.0, self._factor, couplings.T, side=1, lower=True, trans_a=1)
        return profile @ products, leakage


def _freeze_components(
    window: Window, scene: list[Component], parts: list[Linearization], centers: list[Point]
) -> tuple[Window, list[Component]]:
    """Return a window that holds the components far from all `centers`, and the other ones."""
    detectors = window.detectors
    slots = [detectors.find_nearest_slot(center) for center in centers]
    frozen = {
        c: part
        for c, part in zip(scene, parts, strict=True)
        if all(
            math.dist(c.point, center) > LOCAL_SPACINGS * detectors.spacing_m
            and math.exp(c.log_levels.max()) * abs(part.rates_cps[slot])
            < LOCAL_SHARE * detectors.levels_cps[slot]
            for center, slot in zip(centers, slots, strict=True)
        )
    }
    if not frozen:
        return window, scene
    offer_pause()
    window = copy.copy(window)
    window.information, window.scores, _ = _absorb_components(window, [*frozen.values()], [])
    window.frozen = list(frozen)
    return window, [c for c in scene if c not in frozen]


def _absorb_components(
    window: Window, parts: list[Linearization], removed: list[Linearization]
) -> tuple[Floats, Floats, float]:
    """Return the information and the scores given `parts`, and the log Bayes factor of those."""
    information = reserve_terms(window.information, len(parts) + len(removed))
    scores, end, nats = window.scores.copy(), len(window.information), 0.0
    for index, part in enumerate(parts + removed):
        variances, end = part.scatter_variances * part.rates_cps**2, end + 1
        means_cps = part.rates_cps * (index < len(parts))
        part_nats = absorb_steps(information[:end], scores, part.profiles[0], means_cps, variances)
        nats += part_nats * (index < len(parts))
    return information, scores, nats


def _has_same_scales(one: Component, other: Component) -> bool:
    ratios = one.scatter_sd / other.scatter_sd, one.beam_sd / other.beam_sd
    shares = UNEVEN_SCATTER_SHARE if other.is_uneven else CONVERGED_SHARE, CONVERGED_SHARE
    return all(abs(ratio - 1) < share for ratio, share in zip(ratios, shares, strict=True))


def fit_scene(
    window: Window, scene: Sequence[Component], iteration_count: int, target_nats: float = ABSENT
) -> SceneFit:
    return refine_fit(SceneFit(window, scene), iteration_count, target_nats)


def refine_fit(fit: SceneFit, iteration_count: int, target_nats: float) -> SceneFit:
    """Return the best of `iteration_count` damped steps. Stop if `target_nats` is unreachable.

    A last step that loses is followed by a shorter one. Otherwise each review would repeat it.
    """
    best, damping, best_nats = fit, 1.0, [fit.nats]
    while fit.scene and iteration_count > 0:
        gain_nats = HOPELESS_FACTOR * (fit.pending_nats + fit.retiming_nats)
        gain_nats += UNTIMED_NATS * (not fit.is_timed)
        if len(best_nats) > 3:  # a bound on a parameter keeps `pending_nats` high
            gain_nats = min(gain_nats, PROGRESS_FACTOR * (best.nats - best_nats[-3]))
        if best.nats + gain_nats + HOPELESS_NATS < target_nats:
            break
        updated = fit.update_scene(damping)
        is_scaled = all(map(_has_same_scales, updated, fit.scene))
        if fit.pending_nats < CONVERGED_NATS and fit.is_timed and is_scaled:
            break
        previous_nats, fit = fit.nats, SceneFit(fit.window, updated)
        best = fit if fit.nats > best.nats else best
        best_nats.append(best.nats)
        damping *= 1 if fit.nats > previous_nats else 0.5
        iteration_count -= fit.nats > previous_nats or iteration_count > 1
        if abs(fit.nats - previous_nats) < STALLED_NATS or damping < MIN_DAMPING:
            break
    return best


def fit_seeded_scene(
    window: Window, scene: list[Component], iteration_count: int, seed_iteration_count: int
) -> SceneFit:
    """Return `fit_scene`, after `seed_iteration_count` steps of new sources and their neighbors."""
    if centers := [c.point for c in scene if c.due_s == 0 and c.kind is Kind.SOURCE]:
        parts = [component.linearize(window) for component in scene]
        local_window, local_scene = _freeze_components(window, scene, parts, centers)
        local = fit_scene(local_window, local_scene, seed_iteration_count)
        if local_window is window:
            return local
        fitted = dict(zip(local_scene, local.scene, strict=True))
        scene = [fitted.get(component, component) for component in scene]
    return fit_scene(window, scene, iteration_count)
