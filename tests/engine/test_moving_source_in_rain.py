"""The path of a moving source does not absorb a shower."""

import math

import numpy as np
import pytest

from tests.engine.builders.backfill import add_passing_source
from tests.engine.synthetic import START_S, SyntheticSite

ORIGIN, STRENGTH_CPS, DURATION_S = (30, 60), 140, 220


@pytest.mark.parametrize("seed", range(3))
def test_a_path_in_a_first_shower_subtracts_no_rain_from_distant_detectors(seed):
    """The source adds about 1 cps to those detectors, and the shower 18 cps."""
    site = SyntheticSite(DURATION_S, seed)
    rises = np.clip((np.arange(site.end_s) - START_S - 10) / 180, 0, 1)
    site.rates *= 1 + 0.6 * rises[:, None]
    add_passing_source(site, ORIGIN, (1.1, 0), STRENGTH_CPS, START_S + 40, DURATION_S - 40)
    monitor, decisions = site.replay()
    is_distant = site.points[:, 1] > ORIGIN[1] + 250
    passages = monitor.review.history.passages
    edges_s = np.array([site.end_s - 32, site.end_s - 8])
    subtracted_cps = passages.predict(edges_s, np.full((1, len(site.points)), 24.0))[0]
    assert 0 < subtracted_cps[0, is_distant].mean() < 3
    assert monitor.get_health().rain_fraction == pytest.approx(0.6, abs=0.1)
    (source,) = decisions[-1].sources
    assert abs(math.log(source.strength_cps / STRENGTH_CPS)) < math.log(1.5)
