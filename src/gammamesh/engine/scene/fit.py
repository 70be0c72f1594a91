"""The joint fit of a scene's terms: Gauss-Newton steps on one Laplace integral."""

from collections.abc import Generator, Sequence
from typing import Generic, TypeVar

import numpy as np
from scipy.linalg import lapack

from gammamesh.engine.arrays import Floats, Indexes
from gammamesh.engine.scene.kernels import (
    absorb_steps,
    compute_gram,
    multiply_profile,
    multiply_steps,
)
from gammamesh.engine.scene.priors import ABSENT
from gammamesh.engine.scene.terms import Linearization, Posterior, Term
from gammamesh.engine.scene.window import Window

CONVERGED_NATS = 0.1
"""[tuned] A fit ends once a step gains less, or is expected to."""

MIN_DAMPING = 0.2
"""[tuned] Each step that loses halves the damping, and a fit ends below this."""

HOPELESS_FACTOR, HOPELESS_NATS = 3.0, 3.0
"""[tuned] A fit ends if this multiple of its expected gain, and this much more, is too little."""

Result = TypeVar("Result")
Work = Generator[None, None, Result]
"""A computation that yields after each `SceneFit`, so that its caller can count or suspend it."""

TermType = TypeVar("TermType", bound=Term)


class SceneFit(Generic[TermType]):
    """`nats` is the log posterior of `scene`, up to a constant of `window`.

    With g the gradient and H the Gauss-Newton Hessian of all parameters, it is the log of
    likelihood times prior, less log|H| / 2, with the rain field at its optimum. `pending_nats`
    is what the step H^-1 g is expected to add. `scores` and `information` are those of further
    steps of the rates, given the scene. `posteriors` has an item for each term.
    """

    def __init__(self, window: Window, scene: Sequence[TermType]) -> None:
        self.window, self.scene = window, list(scene)
        parts = [term.linearize(window) for term in scene]
        dense = np.concatenate(
            [np.empty((0, *window.scores.shape)), *(p.dense for p in parts if p.dense is not None)]
        )
        profiles = np.vstack([window.profiles, *(part.profiles for part in parts)])
        indexes = self._arrange_parameters(parts, len(dense))
        # The first profiles are the unit steps, so their products are the information itself.
        self._products = np.empty((len(profiles) + len(dense), *window.scores.shape))
        self.information = information = self._products[: window.axis.bin_count]
        information[:], scores = window.information, window.scores.copy()
        nats = sum(part.nats for part in parts) - 0.5 * np.log(window.variances).sum()
        for part in parts:
            nats += sum(absorb_steps(information, scores, *term) for term in part.slot_terms)
        for row in range(len(information), len(profiles)):
            multiply_profile(information, profiles[row], self._products[row])
        for row, steps in enumerate(dense, len(profiles)):
            multiply_steps(information, steps, self._products[row])

        field_count = len(window.rows)
        hessian = compute_gram(self._products, profiles, self._rows, self._columns, dense)
        hessian[np.diag_indices(field_count)] += 1 / window.variances
        totals = np.vstack([profiles @ scores, np.einsum("pbn,bn->pn", dense, scores)])
        gradient = (totals[self._rows] * self._columns).sum(axis=1)
        for part, own in zip(parts, indexes, strict=True):
            hessian[own[:, None], own] += part.precision
            gradient[own] += part.gradient
        hessian[np.diag_indices(len(hessian))] *= 1 + 1e-9
        factor, status = lapack.dpotrf(hessian, lower=True)
        if status or not np.isfinite(factor.diagonal()).all():
            factor, gradient, nats = np.eye(len(hessian)), np.zeros(len(hessian)), ABSENT
        self._whitener: Floats = lapack.dtrtri(factor, lower=True)[0]
        whitened = self._whitener @ gradient
        step = whitened @ self._whitener
        self.pending_nats = 0.5 * float(np.sum(whitened[field_count:] ** 2))
        shifts = (self._rows == np.arange(len(self._products))[:, None]) * step @ self._columns
        self.scores: Floats = scores - np.einsum("tn,tbn->bn", shifts, self._products)

        self.posteriors = [
            Posterior(
                window, scene, part, information, self.scores, step[own], self._whitener[:, own]
            )
            for part, own in zip(parts, indexes, strict=True)
        ]
        timings = [term.retime(item) for term, item in zip(scene, self.posteriors, strict=True)]
        self._retimed = [term for _, term in timings]
        self.is_timed = all(new is old for new, old in zip(self._retimed, scene, strict=True))
        nats += sum(timing_nats for timing_nats, _ in timings)
        nats += 0.5 * np.sum(whitened[:field_count] ** 2) - np.log(factor.diagonal()).sum()
        self.nats = float(nats)

    def _arrange_parameters(self, parts: list[Linearization], dense_count: int) -> list[Indexes]:
        """Order the parameters: the field's, the separable, the dense. Return each part's own."""
        window = self.window
        rows, row_count = [window.rows], len(window.profiles)
        first = len(window.rows)
        first_dense = first + sum(len(part.rows) for part in parts)
        indexes = []
        for part in parts:
            rows.append(part.rows + row_count)
            end, end_dense = first + len(part.rows), first_dense + len(part.gradient)
            end_dense -= len(part.rows)
            indexes.append(np.append(np.arange(first, end), np.arange(first_dense, end_dense)))
            first, first_dense, row_count = end, end_dense, row_count + len(part.profiles)
        self._rows = np.concatenate([*rows, row_count + np.arange(dense_count)])
        dense_columns = np.ones((dense_count, window.scores.shape[1]))
        self._columns = np.vstack([window.columns, *(p.columns for p in parts), dense_columns])
        return indexes

    def update_scene(self, damping: float) -> list[TermType]:
        """Return the scene after a retiming and a Gauss-Newton step."""
        return [
            term.apply_step(posterior, damping)
            for term, posterior in zip(self._retimed, self.posteriors, strict=True)
        ]

    def project_templates(self, templates: Floats, index: int) -> tuple[Floats, Floats]:
        """Return the score and the information of each of `templates` as a step at bin `index`.

        All parameters are marginalized, so score / information estimates the template's level.
        """
        leakage = self._whitener @ (self._columns * self._products[self._rows, index])
        precisions = templates**2 @ self.information[index, index]
        precisions -= ((templates @ leakage.T) ** 2).sum(axis=1)
        return templates @ self.scores[index], precisions.clip(1e-12)


def fit_scene(
    window: Window, scene: Sequence[TermType], iteration_count: int, target_nats: float = ABSENT
) -> Work[SceneFit[TermType]]:
    """Return the best of `iteration_count` damped steps. Stop if `target_nats` is unreachable."""
    best = fit = SceneFit(window, scene)
    yield
    damping = 1.0
    for _ in range(iteration_count if scene else 0):
        if fit.pending_nats < CONVERGED_NATS and fit.is_timed:
            break
        previous_nats, fit = fit.nats, SceneFit(window, fit.update_scene(damping))
        yield
        best = max(best, fit, key=lambda item: item.nats)
        damping *= 1 if fit.nats > previous_nats else 0.5
        change_nats = abs(fit.nats - previous_nats)
        reachable_nats = best.nats + HOPELESS_FACTOR * (fit.pending_nats + change_nats)
        is_hopeless = fit.is_timed and reachable_nats + HOPELESS_NATS < target_nats
        if change_nats < CONVERGED_NATS or damping < MIN_DAMPING or is_hopeless:
            break
    return best


def finish_work(work: Work[Result]) -> Result:
    """Run `work` to its end without suspending it."""
    while True:
        try:
            next(work)
        except StopIteration as stop:
            result: Result = stop.value
            return result
