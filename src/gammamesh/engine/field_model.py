"""Smooth fields over a region, and the likelihood of excesses when one of unknown shape is present.

A field is a quadratic polynomial plus Gaussian-process modes. The variances of its coefficients
are unknown, so the likelihood is a mixture over a ladder of them, from a dry day to a sharp edge.
"""

import math
from functools import cached_property
from typing import NamedTuple

import numpy as np

from gammamesh.engine.arrays import Floats, Indexes, Singles
from gammamesh.engine.geometry import Geometry

POLYNOMIAL_COUNT = 6
POLYNOMIAL_UNIT_M = 200.0
SMOOTHING_M = 60.0
MAX_MODE_COUNT = 34

DRY_SD = 0.0015
"""Of the region's common level in dry weather, relative to the background."""

# Standard deviations of the constant, linear and quadratic terms.
_LIGHT, _PLANAR, _CURVED = (0.01, 0.003, 0.001), (0.2, 0.02, 0.002), (0.2, 0.05, 0.015)
_LADDER = (
    # The polynomial's standard deviations, the modes', their smoothness, and the prior weight.
    (_LIGHT, 0.0, 1, 4.0),
    (_PLANAR, 0.0, 1, 4.0),
    (_CURVED, 0.0, 1, 3.0),
    (_LIGHT, 0.008, 1, 1.0),
    (_LIGHT, 0.03, 1, 1.0),
    (_CURVED, 0.008, 1, 1.0),
    (_CURVED, 0.025, 1, 0.3),
    (_CURVED, 0.08, 1, 0.1),
    (_LIGHT, 0.01, 3, 1.0),
    (_CURVED, 0.03, 3, 1.0),
    (_CURVED, 0.1, 3, 0.3),
    (_CURVED, 0.012, 3, 1.5),
    (_CURVED, 0.02, 7, 1.5),
    (_CURVED, 0.08, 7, 1.0),
)


class Projection(NamedTuple):
    """Per field variance: the null's log likelihood, and each template's score and information."""

    nulls: Floats
    scores: Floats
    informations: Floats


def build_polynomials(geometry: Geometry) -> Floats:
    """Return 1, x, y, and the centered quadratic terms, [POLYNOMIAL_COUNT, slots]."""
    unit_m = max(POLYNOMIAL_UNIT_M, 4 * geometry.spacing_m)
    points = geometry.positions[:, :2]
    x, y = (points - points.mean(axis=0)).T / unit_m
    terms = np.stack([np.ones_like(x), x, y, x * x, x * y, y * y])
    terms[1:] -= terms[1:].mean(axis=1, keepdims=True)
    return terms


def build_smoother(geometry: Geometry) -> Singles:
    """Return the Gaussian weights [slots, slots] of a local average."""
    length_m = max(SMOOTHING_M, 1.5 * geometry.spacing_m)
    x, y = (geometry.positions[:, :2] - geometry.positions[0, :2]).T.astype(np.float32) / length_m
    exponents = -0.5 * (np.subtract.outer(x, x) ** 2 + np.subtract.outer(y, y) ** 2)
    smoother: Singles = np.exp(np.maximum(exponents, -30), dtype=np.float32)
    return smoother


class FieldModel:
    def __init__(self, geometry: Geometry) -> None:
        self._geometry = geometry

    @cached_property
    def _basis(self) -> tuple[Floats, Floats]:
        """The functions [functions, slots], and their variances [rungs, functions]."""
        values, vectors = np.linalg.eigh(build_smoother(self._geometry).astype(np.float64))
        mode_count = min(int(np.count_nonzero(values > 0.003 * values[-1])), MAX_MODE_COUNT)
        values, modes = values[-mode_count:], vectors[:, -mode_count:].T
        variances = []
        for polynomial_sds, mode_sd, smoothness, _ in _LADDER:
            spectrum = values**smoothness * (len(vectors) / (values**smoothness).sum())
            variances.append([*np.repeat(polynomial_sds, (1, 2, 3)) ** 2, *(mode_sd**2 * spectrum)])
        return np.vstack([build_polynomials(self._geometry), modes]), np.array(variances) + 1e-12

    def project(
        self,
        excess: Floats,
        variances: Floats,
        loadings: Floats,
        templates: Floats,
        step_slots: Indexes,
        scale: float | None,
    ) -> Projection:
        """Marginalize the field, which adds `loadings` cps per unit to `excess` [slots].

        The templates are `templates` [count, slots] and then a step in each of `step_slots`.
        `scale` multiplies the ladder's standard deviations; None gives the dry field only.
        The nulls include each rung's log prior, but not the log determinant of `variances`.
        """
        if scale is None:
            basis, priors = loadings[None], np.array([[DRY_SD**2]])
            log_priors = np.zeros(1)
        else:
            basis, priors = self._basis[0] * loadings, self._basis[1] * scale**2
            rung_weights = np.array([rung[3] for rung in _LADDER])
            log_priors = np.log(rung_weights) - math.log(rung_weights.sum())
        weights = 1 / variances
        weighted = basis * weights
        sds = np.sqrt(priors)
        precisions = sds[:, :, None] * (weighted @ basis.T) * sds[:, None, :] + np.eye(len(basis))
        factors = np.linalg.cholesky(precisions)
        whiteners = np.linalg.inv(factors) * sds[:, None, :]
        data = whiteners @ (weighted @ excess)
        columns = np.hstack([weighted @ templates.T, weighted[:, step_slots]], dtype=np.float32)
        # The largest product of the test, and single precision suffices for it.
        overlaps = whiteners.reshape(-1, len(basis)).astype(np.float32) @ columns
        overlaps = overlaps.reshape(len(priors), len(basis), -1)
        scores = np.concatenate([templates @ (weights * excess), (weights * excess)[step_slots]])
        informations = np.concatenate([templates**2 @ weights, weights[step_slots]])
        nulls = log_priors - 0.5 * (weights @ excess**2 - (data * data).sum(axis=1))
        return Projection(
            nulls - np.log(np.einsum("rii->ri", factors)).sum(axis=1),
            scores - (data[:, None, :].astype(np.float32) @ overlaps)[:, 0],
            np.maximum(
                informations - np.einsum("rft,rft->rt", overlaps, overlaps), 1e-5 * informations
            ),
        )
