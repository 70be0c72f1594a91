"""The joint fit of the paths in a window: Gauss-Newton steps on one Laplace integral.

A slot's levels and its scatter about each path are its *own* terms. They affect no other slot, so
they are eliminated slot by slot, and only the paths' parameters share one linear system (the Schur
complement, as in bundle adjustment).
"""

import itertools
import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace
from scipy.linalg import lapack

from gammamesh.engine.arrays import Floats
from gammamesh.engine.pacing import is_behind, offer_pause
from gammamesh.engine.scene.path import (
    BEAMS,
    MOVING_SPREADS,
    SCATTER_TERMS,
    TERM_COUNT,
    Path,
    Spreads,
    X,
    Y,
    join_blocks,
)
from gammamesh.engine.scene.path_kernels import sum_bins, whiten_terms
from gammamesh.engine.scene.path_window import HUBER_SIGMAS, PathWindow, compute_costs
from gammamesh.engine.scene.priors import ABSENT, Prior

STEP_COUNT, HURRIED_STEP_COUNT = 10, 2
"""[spec] The most steps of one fit. A scene that has been fitted before takes about two."""

CONVERGED_NATS = 0.5
"""[tuned] A fit ends once a step is expected to gain less."""

DAMPINGS = 1.0, 0.4, 0.12, 0.03
"""The shares of a step that are tried in turn."""

SPREAD_WEIGHTS = Spreads(4.0, 4.0, 2.0, 2.0, 6.0)
"""[tuned] The degrees of freedom of each spread's prior."""

MIN_SPREADS = Spreads(0.04, 0.02, 0.03, 0.02, 0.04)
MAX_SPREADS = Spreads(0.5, 0.4, 1.0, 1.0, 0.5)
"""[physics] From open ground and no shield, to a collimated source among buildings."""


class PathScene:
    """`paths` and `levels` [terms, slots] in `window`. `cost` is -log(likelihood times prior)."""

    def __init__(
        self, window: PathWindow, prior: Prior, paths: Sequence[Path], levels: Floats | None = None
    ) -> None:
        offer_pause()
        self.window, self.prior, self.paths = window, prior, list(paths)
        self.levels = np.zeros_like(window.loadings[:, 0]) if levels is None else levels
        self.signatures = [
            path.compute_signature(window.detectors, window.times_s) for path in paths
        ]
        self.rates_cps = [
            cps * path.compute_presence(window.edges_s)
            for path, (cps, _) in zip(paths, self.signatures, strict=True)
        ]
        self.excess_cps = np.einsum("tbn,tn->bn", window.loadings, self.levels)
        self.excess_cps += sum(self.rates_cps)
        self.residuals, self.weights = window.compute_residuals(self.excess_cps)
        self.priors = [path.compute_prior(window.detectors, prior) for path in paths]
        self.cost = float(compute_costs(self.residuals).sum() + (self.levels**2).sum() / 2)
        self.cost += sum(item.cost for item in self.priors)

    def replace_paths(self, paths: Sequence[Path]) -> "PathScene":
        return PathScene(self.window, self.prior, paths, self.levels)

    def add_step(self, first_s: int, steps_cps: Floats) -> "PathScene":
        """Return the scene with `steps_cps` [slots] at `first_s`, each with that as its sd."""
        levels = np.vstack([self.levels, steps_cps != 0])
        return PathScene(self.window.add_step(first_s, steps_cps), self.prior, self.paths, levels)

    def compute_gains(self, index: int) -> Floats:
        """Return the log likelihood ratio of the presence of path `index`, in each bin."""
        others_cps = self.excess_cps - self.rates_cps[index]
        absent, present = (
            compute_costs(self.window.compute_residuals(others_cps + cps)[0])
            for cps in (0.0, self.signatures[index][0])
        )
        return absent - present


class PathFit:
    """`nats` is the log posterior of `scene`, up to a constant of the counts.

    With H the Gauss-Newton Hessian of all parameters and own terms, it is -cost - log|H| / 2, plus
    the priors' normalizers. `pending_nats` is what the next step is expected to add.
    """

    def __init__(self, scene: PathScene) -> None:
        offer_pause()
        self.scene, window, paths = scene, scene.window, scene.paths
        self._roots = roots = np.sqrt(HUBER_SIGMAS / np.abs(scene.residuals).clip(HUBER_SIGMAS))
        self._weights, self._residuals = scene.weights * roots, scene.residuals * roots
        rows = np.empty((TERM_COUNT * len(paths), *roots.shape))
        own = [self._weights * window.loadings]
        for index, (path, (_, slopes)) in enumerate(zip(paths, scene.signatures, strict=True)):
            out = rows[TERM_COUNT * index :][:TERM_COUNT]
            np.multiply(self._weights * scene.rates_cps[index], slopes, out=out)
            pairs = zip(path.scatter_sds.tolist(), SCATTER_TERMS, strict=False)
            own += [sd * out[term, None] for sd, term in pairs]
        self._whitened = np.concatenate(own)  # [own terms, bins, slots]
        self._factors = whiten_terms(self._whitened)
        self._own_scores = self._score_own_terms(scene)

        bases = [basis for path in paths for basis in path.build_bases(window.times_s)]
        terms = np.arange(len(bases)).repeat([basis.shape[1] for basis in bases])
        basis = np.concatenate(bases, axis=1)
        hessian, cross, score = sum_bins(rows, basis, terms, self._whitened, self._residuals)
        self._cross = cross.reshape(len(terms), -1)
        hessian.ravel()[:: len(hessian) + 1] *= 1 + 1e-9
        hessian += join_blocks([block for item in scene.priors for block in item.blocks])
        score -= np.concatenate([item.gradient for item in scene.priors])
        score -= self._cross @ self._own_scores.ravel()
        self._factor, status = lapack.dpotrf(hessian - self._cross @ self._cross.T, lower=True)
        self.nats = sum(item.log_normalizer for item in scene.priors) - scene.cost
        if status:
            self._factor, score, self.nats = np.eye(len(hessian)), 0 * score, ABSENT
        self._step = lapack.dpotrs(self._factor, score, lower=True)[0]
        self.pending_nats = float(self._step @ score + (self._own_scores**2).sum()) / 2
        self.nats += float(np.log(self._factors.diagonal()).sum())
        self.nats += min(self.pending_nats, CONVERGED_NATS) - np.log(self._factor.diagonal()).sum()

    def _split_parameters(self, values: Floats) -> list[Floats]:
        return _split_rows(values, [len(item.gradient) for item in self.scene.priors])

    def _split_own_terms(self, values: Floats) -> list[Floats]:
        """Split `values` [own terms, slots] into the levels' and each path's."""
        counts = [len(self.scene.levels), *(len(path.scatter) for path in self.scene.paths)]
        return _split_rows(values, counts)

    def _score_own_terms(self, scene: PathScene) -> Floats:
        """Return the whitened gradient [own terms, slots] of the log posterior of `scene`."""
        values = np.concatenate([scene.levels, *(path.scatter for path in scene.paths)])
        scores: Floats = np.einsum("tbn,bn->tn", self._whitened, scene.residuals * self._roots)
        scores -= np.einsum("tun,un->tn", self._factors, values)
        return scores

    def _apply_step(self, scene: PathScene, step: Floats, own_scores: Floats) -> PathScene:
        steps = np.einsum("tun,tn->un", self._factors, own_scores)
        level_steps, *own_steps = self._split_own_terms(steps)
        paths = list(map(Path.apply_step, scene.paths, self._split_parameters(step), own_steps))
        return PathScene(scene.window, scene.prior, paths, scene.levels + level_steps)

    def find_better_scene(self) -> PathScene | None:
        """Return the scene after the first of DAMPINGS that lowers its cost.

        Beside a detector the optimum lies on a ring around it, which a straight step leaves. So
        the own terms take a second step if the first gains too little (a second-order correction).
        """
        scene = self.scene
        scores = self._own_scores - (self._step @ self._cross).reshape(self._own_scores.shape)
        for damping in DAMPINGS:
            trial = self._apply_step(scene, damping * self._step, damping * scores)
            if scene.cost - trial.cost < damping * self.pending_nats / 2:
                corrected = self._apply_step(trial, 0 * self._step, self._score_own_terms(trial))
                trial = min(trial, corrected, key=lambda item: item.cost)
            if trial.cost < scene.cost:
                return trial
        return None

    def score_steps(self) -> tuple[Floats, Floats]:
        """Return the score and the information [onset bins, slots] of a step of 1 cps.

        The own terms are marginalized, and the paths are fixed.
        """
        projections = _sum_suffixes((self._whitened * self._weights).swapaxes(0, 1))
        scores = _sum_suffixes(self._weights * self._residuals)
        scores -= np.einsum("btn,tn->bn", projections, self._own_scores)
        removed = np.einsum("btn,btn->bn", projections, projections)
        return scores, np.maximum(_sum_suffixes(self._weights**2) - removed, 0)

    def summarize_paths(self) -> list[Path]:
        """Return the moving sources, with the errors of their knots and with updated spreads.

        For terms u in units of their spread s, of which the counts determine g, the new variance
        is (s^2 sum(u^2) + n s0^2) / (g + n), under a prior of n degrees of freedom about s0
        (MacKay, Bayesian interpolation, Neural Computation 4, 1992).
        """
        scene, paths = self.scene, []
        whitener = lapack.dtrtri(self._factor, lower=True)[0]
        shares = self._split_own_terms(1 - (self._factors**2).sum(axis=0))[1:]
        squares = scene.residuals.clip(-HUBER_SIGMAS, HUBER_SIGMAS) ** 2
        for index, rows in enumerate(self._split_parameters(whitener.T)):
            path, covariance = scene.paths[index], rows @ rows.T
            if path.anchor is None:
                continue
            terms, variances = path.terms, covariance.diagonal()
            prior, is_beam = scene.priors[index], terms >= BEAMS
            energies = (prior.gradient[is_beam] * path.beams.ravel()).reshape(2, -1)
            counts = (1 - (join_blocks(prior.blocks) * covariance).sum(axis=1)[is_beam]).reshape(
                2, -1
            )
            flickers = (scene.window.flicker * scene.rates_cps[index] * scene.weights) ** 2
            flicker_count = (flickers**2).sum()
            moments = (
                ((path.scatter[0] ** 2).sum(), shares[index][0].sum()),
                ((path.scatter[1:] ** 2).sum(), shares[index][1:].sum()),
                *zip(energies.sum(axis=1), counts.sum(axis=1), strict=True),
                (max(flicker_count + (flickers * (squares - 1)).sum(), 0), flicker_count),
            )
            present = path.spreads._replace(flicker=scene.window.flicker)
            spreads = [
                math.sqrt((sd**2 * energy + weight * mode**2) / (max(count, 0) + weight))
                for sd, (energy, count), weight, mode in zip(
                    present, moments, SPREAD_WEIGHTS, MOVING_SPREADS, strict=True
                )
            ]
            path = path.replace_spreads(
                Spreads(*np.clip(spreads, MIN_SPREADS, MAX_SPREADS).tolist())
            )
            sds_m = np.sqrt((variances[terms == X] + variances[terms == Y]) / 2)
            paths.append(replace(path, sds_m=sds_m, fitted_s=scene.window.edges_s.item(-1)))
        return paths


def _split_rows(values: Floats, counts: list[int]) -> list[Floats]:
    ends = itertools.accumulate(counts)
    return [values[end - count : end] for end, count in zip(ends, counts, strict=True)]


def _sum_suffixes(values: Floats) -> Floats:
    return values[::-1].cumsum(axis=0)[::-1]


def fit_paths(scene: PathScene) -> PathFit:
    """Return the fit after at most STEP_COUNT steps."""
    fit = PathFit(scene)
    for _ in range(HURRIED_STEP_COUNT if is_behind() else STEP_COUNT):
        if fit.pending_nats < CONVERGED_NATS or (better := fit.find_better_scene()) is None:
            break
        fit = PathFit(better)
    return fit
