"""Two faint sources that arrive together are two incidents, not a ship that has left."""

import numpy as np
import pytest
from scipy.stats import multivariate_normal

from gammamesh.engine.detection.pairs import STRENGTH_SD, _sum_pairs


def test_the_sum_over_pairs_equals_that_of_their_normal_likelihoods():
    generator = np.random.default_rng(0)
    templates, variances = generator.uniform(0, 3, (3, 6)), generator.uniform(0.5, 2, 6)
    steps, noise = templates[0] + templates[1], np.diag(variances)
    expected = np.logaddexp.reduce(
        [
            multivariate_normal.logpdf(
                steps, a + b, noise + STRENGTH_SD**2 * (np.outer(a, a) + np.outer(b, b))
            )
            for a in templates
            for b in templates
        ]
    ) - multivariate_normal.logpdf(steps, cov=noise)
    nats = _sum_pairs(templates, steps / variances, np.diag(1 / variances))
    assert nats == pytest.approx(expected)
