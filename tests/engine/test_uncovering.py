"""The Bayes factors of an obstruction's departure, and the open-ground level behind them."""

import numpy as np
import pytest

from gammamesh.model.site import DetectorSpec, RegionLayout
from tests.engine import synthetic
from tests.engine.builders.uncovering import compute_shadow
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision, list_incidents


@pytest.mark.parametrize("seed", range(3))
def test_a_stack_that_returns_to_its_position_leaves_without_an_alarm_again(seed):
    site = SyntheticSite(9000, seed)
    for first_s in (START_S + 600, START_S + 5000):
        site.rates[first_s : first_s + 2600] *= 1 - compute_shadow(depth=0.35) / 30
    assert list_incidents(site.replay()[1]) == []


def test_a_source_that_adds_more_than_a_ship_can_hide_alarms(monkeypatch):
    monkeypatch.setattr(synthetic, "START_S", 1800)
    x_m = 22.9, 49.2, 99.5, 138.3, 27.5, 50.8, 88.4, 141.6, 14.5, 51.6, 97.0, 135.4
    y_m = 19.3, 13.8, 15.2, 18.9, 49.1, 49.5, 66.2, 67.3, 106.0, 103.3, 99.7, 105.3
    specs = tuple(DetectorSpec(i, f"d{i}", x_m[i], y_m[i], 4.0, 0) for i in range(12))
    layout = RegionLayout(0, (0.0, 0.0, 156.0, 120.0), specs, (), 39.0, 0.05)
    site = SyntheticSite(270, 4900010, layout)
    site.rates[:] = 36.1, 36.4, 25.8, 25.2, 35.2, 31.8, 25.5, 27.5, 31.0, 33.9, 39.8, 34.6
    distances_m = np.hypot(*(site.points - (121.4, 43.5)).T)
    site.rates[1847:] += 30 * 641 / (distances_m**2 + 16) * np.exp((25 - distances_m) / 200)
    assert get_standing_decision(site.replay()[1], 1847 + 30).sources
