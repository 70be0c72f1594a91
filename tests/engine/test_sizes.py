"""Detectors that are smaller than the site file says."""

import numpy as np
import pytest

from gammamesh.engine.sizes import infer_sizes
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout, find_first_alarm


def list_efficiencies(levels_cps):
    return [spec.efficiency for spec in infer_sizes(build_layout(), CONFIG, levels_cps).detectors]


def test_only_a_much_lower_background_changes_a_size():
    levels_cps = np.full(100, 30.0)
    levels_cps[[11, 33, 55, 77]] = 11, 18, 120, 0
    expected = np.ones(100)
    expected[11] = 11 / 30
    assert list_efficiencies(levels_cps) == pytest.approx(expected, abs=0.02)


def test_a_district_with_a_low_background_keeps_its_sizes():
    assert list_efficiencies(np.repeat([12.0, 30.0], [40, 60])) == [1] * 100


def test_a_source_among_small_detectors_has_its_true_strength():
    site, point = SyntheticSite(200), (195.0, 195.0)
    site.add_source(point, 20.0, START_S + 60)
    site.rates[:, [44, 45, 54, 55]] *= 0.35
    _, decisions = site.replay()
    assert find_first_alarm(decisions).time_s < START_S + 80
    assert decisions[-1].sources[0].strength_cps == pytest.approx(20, rel=0.25)
