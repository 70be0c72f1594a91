"""A source alarms although its evidence levels off before the 15 minute deadline."""

import numpy as np
import pytest

from tests.engine.synthetic import START_S, SyntheticSite, list_incidents


@pytest.mark.parametrize("seed", [4, 11])
def test_a_source_in_steady_first_rain_alarms_within_140_s(seed):
    """The background has risen by 60%, and each detector's response is known only from 220 s."""
    site = SyntheticSite(640, seed)
    rise = np.clip((np.arange(site.end_s)[:, None] - START_S - 100) / 180, 0, 1)
    site.rates *= 1 + 0.6 * rise * site.generator.normal(1, 0.2, len(site.points))
    point = 0.6 * site.points[[44, 45, 54, 55]].mean(axis=0) + 0.4 * site.points[44]
    site.add_source(point, 3.5, START_S + 500)
    assert len(list_incidents(site.replay()[1])) == 1


@pytest.mark.parametrize("seed", [10, 12])
def test_a_shielded_source_that_slowly_beats_a_fault_alarms(seed):
    site = SyntheticSite(750, seed)
    squares_m2 = ((site.points - site.points[44] - (3, 0)) ** 2).sum(axis=1) + 16
    transmissions = np.where(np.arange(len(site.points)) == 44, 0.2, 0.4)
    site.rates[START_S + 100 :] += 3.5 * 625 / squares_m2 * transmissions
    assert len(list_incidents(site.replay()[1])) == 1
