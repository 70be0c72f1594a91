"""Two faint sources that arrive together are two incidents, not a ship that has left."""

import math

import numpy as np
import pytest

from tests.engine.builders.simultaneous_sources import assert_a_pair_is_listed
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


def test_two_faint_sources_that_pass_for_a_ship_at_first_are_listed():
    assert_a_pair_is_listed(3.5)
