"""Sources that arrive seconds apart each keep one incident, without a rise or an end."""

import numpy as np
import pytest

from gammamesh.engine.arrival_times import find_last_arrival_row, score_separate_arrival
from tests.engine.builders.companions import compute_excess
from tests.engine.synthetic import SyntheticSite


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
