"""Detectors that are smaller than the site file says."""

import pytest

from tests.engine.synthetic import START_S, SyntheticSite, find_first_alarm


def test_a_source_among_small_detectors_has_its_true_strength():
    site, point = SyntheticSite(200), (195.0, 195.0)
    site.add_source(point, 20.0, START_S + 60)
    site.rates[:, [44, 45, 54, 55]] *= 0.35
    _, decisions = site.replay()
    assert find_first_alarm(decisions).time_s < START_S + 80
    assert decisions[-1].sources[0].strength_cps == pytest.approx(20, rel=0.25)
