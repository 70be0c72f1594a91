"""The joint fit of a scene's components: Gauss-Newton steps on one Laplace integral."""

import copy
import itertools
from collections.abc import Sequence

import numpy as np
from scipy.linalg import lapack

from gammamesh.engine.arrays import Floats, Singles
from gammamesh.engine.pacing import offer_pause
from gammamesh.engine.scene.components import Component, Linearization, Posterior
from gammamesh.engine.scene.kernels import absorb_steps, compute_gram, multiply_profile
from gammamesh.engine.scene.priors import ABSENT, Kind
from gammamesh.engine.scene.window import Window

CONVERGED_NATS, CONVERGED_SHARE = 0.1, 0.08
"""[tuned] A fit ends once a step gains less, or is expected to and changes no scale by more."""

COMPONENTS_PER_FIT = 8
"""[spec] A fit of more components counts as several, in proportion to its cost."""

MIN_DAMPING = 0.2
"""[tuned] Each step that loses halves the damping, and a fit ends below this."""

HOPELESS_FACTOR, HOPELESS_NATS = 3.0, 3.0
"""[tuned] A fit ends if this multiple of its expected gain, and this much more, is too little."""


class SceneFit:
    """`nats` is the log posterior of `scene`, up to a constant of `window`.

    With g the gradient and H the Gauss-Newton Hessian of all parameters, it is the log of
    likelihood times prior, less log|H| / 2, with the rain field at its optimum. `pending_nats`
    is what the step H^-1 g is expected to add. `scores` and `information` are those of further
    steps of the rates, given the scene. `posteriors` has an item for each component.
    The `removed` components leave only the typical scatter of sources with their rates.
    """

    def __init__(
        self, window: Window, scene: Sequence[Component], removed: Sequence[Component] = ()
    ) -> None:
        offer_pause()
        window.work.fit_count += max(len(scene) / COMPONENTS_PER_FIT, 1)
        self.window, self.scene = window, list(scene)
        parts = [component.linearize(window) for component in scene]
        profiles = np.vstack([window.profiles, *(part.profiles for part in parts)])
        first_rows = np.cumsum([len(window.profiles), *(len(part.profiles) for part in parts)])
        rows = [part.rows + first for part, first in zip(parts, first_rows, strict=False)]
        self._rows = np.concatenate([window.rows, *rows])
        self._columns = np.vstack([window.columns, *(part.columns for part in parts)])
        # The first profiles are the unit steps, so their products are the information itself.
        self._products = np.empty((len(profiles), *window.scores.shape))
        self.information = information = self._products[: window.axis.bin_count]
        information[:], scores = window.information, window.scores.copy()
        nats = sum(part.nats for part in parts) - 0.5 * np.log(window.variances).sum()
        for part in parts:
            nats += _absorb_component(information, scores, part)
        for part in (component.linearize(window) for component in removed):
            variances = (window.priors[Kind.SOURCE].scatter_sd * part.rates_cps) ** 2
            absorb_steps(information, scores, part.profiles[0], 0 * variances, variances)
        for row in range(len(information), len(profiles)):
            multiply_profile(information, profiles[row], self._products[row])

        field_count = len(window.rows)
        hessian = compute_gram(self._products, profiles, self._rows, self._columns)
        precisions = np.concatenate([1 / window.variances, *(part.precisions for part in parts)])
        gradient = np.concatenate([np.zeros(field_count), *(part.gradient for part in parts)])
        gradient += ((profiles @ scores)[self._rows] * self._columns).sum(axis=1)
        hessian += np.diag(precisions + 1e-9 * hessian.diagonal())
        factor, status = lapack.dpotrf(hessian, lower=True)
        if status or not np.isfinite(factor.diagonal()).all():
            factor, gradient, nats = np.eye(len(hessian)), np.zeros(len(hessian)), ABSENT
        self._whitener: Floats = lapack.dtrtri(factor, lower=True)[0]
        whitened = self._whitener @ gradient
        step = whitened @ self._whitener
        self.pending_nats = 0.5 * float(np.sum(whitened[field_count:] ** 2))
        shifts = (self._rows == np.arange(len(self._products))[:, None]) * step @ self._columns
        self.scores: Floats = scores - np.einsum("tn,tbn->bn", shifts, self._products)

        firsts = np.cumsum([field_count, *(len(part.rows) for part in parts)]).tolist()
        indexes = itertools.starmap(slice, itertools.pairwise(firsts))
        self.posteriors = [
            Posterior(
                window, scene, part, information, self.scores, step[own], self._whitener[:, own]
            )
            for part, own in zip(parts, indexes, strict=True)
        ]
        timings = [c.retime(item) for c, item in zip(scene, self.posteriors, strict=True)]
        self._retimed = [component for _, component in timings]
        self.is_timed = all(new is old for new, old in zip(self._retimed, scene, strict=True))
        nats += sum(timing_nats for timing_nats, _ in timings)
        nats += 0.5 * np.sum(whitened[:field_count] ** 2) - np.log(factor.diagonal()).sum()
        self.nats = float(nats)

    def update_scene(self, damping: float) -> list[Component]:
        """Return the scene after a retiming and a Gauss-Newton step."""
        return [
            component.apply_step(posterior, damping)
            for component, posterior in zip(self._retimed, self.posteriors, strict=True)
        ]

    def freeze_components(self, frozen: list[Component]) -> "SceneFit":
        """Return the fit of the other components, in a window that holds `frozen` as they are."""
        if not frozen:
            return self
        window = copy.copy(self.window)
        window.information, window.scores = window.information.copy(), window.scores.copy()
        window.frozen = frozen
        for component, posterior in zip(self.scene, self.posteriors, strict=True):
            if component in frozen:
                _absorb_component(window.information, window.scores, posterior.linearization)
        return SceneFit(window, [c for c in self.scene if c not in frozen])

    def project_templates(self, templates: Floats | Singles, index: int) -> tuple[Floats, Floats]:
        """Return the score and the information of each of `templates` as a step at bin `index`.

        All parameters are marginalized, so score / information estimates the template's level.
        """
        leakage = self._whitener @ (self._columns * self._products[self._rows, index])
        precisions = templates**2 @ self.information[index, index]
        precisions -= ((templates @ leakage.T.astype(templates.dtype)) ** 2).sum(axis=1)
        return templates @ self.scores[index], precisions.clip(1e-12)

    def compute_gram(self, templates: Floats, profile: Floats) -> tuple[Floats, Floats]:
        """Return the scores of `templates` with the steps `profile`, and their information."""
        products = np.einsum("b,tbn->tn", profile, self._products)
        leakage = templates @ (self._whitener @ (self._columns * products[self._rows])).T
        gram = templates * (profile @ products[: len(profile)]) @ templates.T - leakage @ leakage.T
        return templates @ (profile @ self.scores), gram


def _absorb_component(information: Floats, scores: Floats, part: Linearization) -> float:
    variances = part.scatter_variances * part.rates_cps**2
    return absorb_steps(information, scores, part.profiles[0], part.rates_cps, variances)


def _has_same_scales(one: Component, other: Component) -> bool:
    ratios = one.scatter_sd / other.scatter_sd, one.beam_sd / other.beam_sd
    return all(abs(ratio - 1) < CONVERGED_SHARE for ratio in ratios)


def fit_scene(
    window: Window, scene: Sequence[Component], iteration_count: int, target_nats: float = ABSENT
) -> SceneFit:
    """Return the best of `iteration_count` damped steps. Stop if `target_nats` is unreachable."""
    best = fit = SceneFit(window, scene)
    damping = 1.0
    for _ in range(iteration_count if scene else 0):
        updated = fit.update_scene(damping)
        is_scaled = all(map(_has_same_scales, updated, fit.scene))
        if fit.pending_nats < CONVERGED_NATS and fit.is_timed and is_scaled:
            break
        previous_nats, fit = fit.nats, SceneFit(window, updated)
        best = max(best, fit, key=lambda item: item.nats)
        damping *= 1 if fit.nats > previous_nats else 0.5
        change_nats = abs(fit.nats - previous_nats)
        reachable_nats = best.nats + HOPELESS_FACTOR * (fit.pending_nats + change_nats)
        is_hopeless = fit.is_timed and reachable_nats + HOPELESS_NATS < target_nats
        if change_nats < CONVERGED_NATS or damping < MIN_DAMPING or is_hopeless:
            break
    return best
