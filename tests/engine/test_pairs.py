"""Two faint sources that arrive together are two incidents, not a ship that has left."""

import math

import numpy as np
import pytest
from scipy.stats import multivariate_normal

from gammamesh.engine.pairs import STRENGTH_SD, _sum_pairs
from tests.engine.synthetic import START_S, SyntheticSite

ONSET_S = START_S + 300


@pytest.mark.parametrize("seed", range(8))
def test_two_target_sources_100_m_apart_are_two_incidents(seed):
    site = SyntheticSite(600, seed)
    bearing = 0.8 * seed
    points = 176 + np.outer((50, -50), (math.cos(bearing), math.sin(bearing)))
    for point in points:
        site.add_source(point, 3.5, ONSET_S)
    sources = site.replay()[1][-1].sources
    assert len(sources) == 2
    for point in points:
        assert min(math.dist(point, (source.x_m, source.y_m)) for source in sources) < 25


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
