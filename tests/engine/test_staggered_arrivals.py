"""Sources that arrive seconds apart each keep one incident, without a rise or an end."""

import math

import numpy as np
import pytest

from tests.engine.builders.companions import compute_excess
from tests.engine.builders.simultaneous_sources import assert_each_is_listed
from tests.engine.builders.staggered_arrivals import add_staggered_sources
from tests.engine.synthetic import SyntheticSite, list_incidents


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(3570016, id="mean across an arrival"),
        pytest.param(3570014, id="track reassigned to a later source"),
        pytest.param(3570125, id="later source taken for a fringe"),
        pytest.param(3570127, id="earlier source merged"),
        pytest.param(3570141, id="end within the arrival"),
    ],
)
def test_each_staggered_source_keeps_one_incident(seed):
    site = SyntheticSite(400, seed)
    points = add_staggered_sources(site)
    decisions = site.replay()[1]
    assert_each_is_listed(decisions[-1], points)
    assert len(list_incidents(decisions)) == len(points)
    assert not any(source.risen_s for source in decisions[-1].sources)


def test_a_later_source_is_not_fitted_as_the_cause_of_an_earlier_step():
    site, points = SyntheticSite(450, 3620406), np.zeros((2, 2))
    generator = site.generator
    first_cps = np.exp(generator.uniform(*np.log([100, 5000])))
    while not 70 < math.dist(*points) < 160:
        points = generator.uniform(40, 350, (2, 2))
    second_cps = np.exp(generator.uniform(*np.log([5, 50]))) * generator.uniform(2.5, 10)
    site.rates[1000:] += compute_excess(site, points[0], first_cps, scatter_sd=0.1)
    site.rates[1250:] += compute_excess(site, points[1], second_cps, scatter_sd=0.1)
    assert len(list_incidents(site.replay()[1])) == 2
