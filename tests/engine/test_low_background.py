"""On open ground, a locally low background is no evidence of a ship that a source could replace."""

import numpy as np
import pytest

from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision

POINT, ONSET_S = (195.0, 195.0), START_S + 200


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize(("factor", "strength_cps"), [(0.72, 15.0), (0.8, 10.0)])
def test_a_source_among_four_detectors_with_low_levels_alarms(factor, strength_cps, seed):
    site = SyntheticSite(300, seed)
    site.rates[:] = 35 * site.generator.lognormal(0, 0.04, 100)
    site.rates[:, find_nearest(site, POINT, 4)] *= factor
    site.add_source(POINT, strength_cps, ONSET_S)
    (source,) = get_standing_decision(site.replay()[1], ONSET_S + 90).sources
    assert np.hypot(source.x_m - POINT[0], source.y_m - POINT[1]) < 25
