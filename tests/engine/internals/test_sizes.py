"""Detectors that are smaller than the site file says."""

import numpy as np
import pytest

from gammamesh.engine.background.sizes import infer_sizes
from tests.engine.synthetic import CONFIG, build_layout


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
