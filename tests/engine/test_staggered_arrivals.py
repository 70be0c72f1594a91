"""Sources that arrive seconds apart each keep one incident, without a rise or an end."""

import math

import numpy as np
import pytest

from gammamesh.engine.arrival_times import find_last_arrival_row, score_separate_arrival
from tests.engine.synthetic import SyntheticSite, list_incidents
from tests.engine.test_companions import compute_excess
from tests.engine.test_simultaneous_sources import ONSET_S, assert_each_is_listed


def add_staggered_sources(site):
    """Add 3 to 8 sources, 85 m or more apart, that arrive within 1 to 60 s. Return the points."""
    generator, points = site.generator, []
    count = generator.integers(3, 9)
    range_cps = [(50, 3000), (50, 3000), (10, 300), (500, 3000)][generator.integers(4)]
    max_lag_s, has_buildup = [1, 4, 9, 9, 20, 60][generator.integers(6)], generator.integers(2)
    while len(points) < count:
        point = generator.uniform(20, 370, 2)
        if all(math.dist(point, other) > 85 for other in points):
            points.append(point)
    for point in points:
        strength_cps = np.exp(generator.uniform(*np.log(range_cps)))
        excess_cps = compute_excess(site, point, strength_cps, scatter_sd=0.15, path_m=100)
        if has_buildup:
            excess_cps *= (100 + np.hypot(*(site.points - point).T)) / 125
        site.rates[ONSET_S + generator.integers(max_lag_s) :] += excess_cps
    return points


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


@pytest.mark.parametrize(("rows", "expected"), [([], 0), ([20], 20), ([5, 20, 23], 23)])
def test_the_last_of_several_arrivals_is_found(rows, expected):
    rates_cps = np.full((40, 100), 30.0)
    for row in rows:
        rates_cps[row:, row : row + 6] += 3000 / row
    assert find_last_arrival_row(np.random.default_rng(0).poisson(rates_cps)) == expected


@pytest.mark.parametrize("is_separate", [False, True])
def test_scatter_that_ramps_with_its_source_is_no_separate_arrival(is_separate):
    site = SyntheticSite(0)
    cause_cps = compute_excess(site, (100, 100), 2000, scatter_sd=0.15)
    excess_cps = compute_excess(site, (280, 280), 100, scatter_sd=0.15)
    ramp = (np.arange(-4, 16) / 6).clip(0, 1)
    shape = np.arange(20) >= 14 if is_separate else ramp
    counts = site.generator.poisson(30 + np.outer(ramp, cause_cps) + np.outer(shape, excess_cps))
    assert (score_separate_arrival(counts, excess_cps, cause_cps, []) > 25) == is_separate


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
