"""Only a classified change alters a known source's estimate, or ends it."""

import numpy as np
import pytest
from scipy.stats import multivariate_normal

from gammamesh.engine.tracking.step_evidence import _add_step


def test_a_step_with_signed_variances_has_the_ratio_of_two_normal_densities():
    generator = np.random.default_rng(0)
    loadings = generator.normal(size=(6, 2))
    covariance = loadings @ loadings.T + np.eye(6)
    steps, mean = generator.normal(size=(2, 6))
    variances = np.array([-0.9, -0.3, 0, 0.5, 2, 7])
    information = np.linalg.inv(covariance)
    nats, scores, _ = _add_step(information @ steps, information, mean, variances)
    changed = covariance + np.diag(variances)
    expected = multivariate_normal(mean, changed).logpdf(steps)
    expected -= multivariate_normal(0 * mean, covariance).logpdf(steps)
    assert nats == pytest.approx(expected)
    assert scores == pytest.approx(np.linalg.solve(changed, steps - mean))
