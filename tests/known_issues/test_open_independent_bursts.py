"""An open issue with adjacent counters that burst independently."""

import numpy as np
import pytest

from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-road-traffic-blinds-detectors.md")
def test_three_adjacent_counters_that_burst_independently_raise_no_alarm():
    for seed in range(6):
        site = SyntheticSite(1200, seed)
        for slot in find_nearest(site, (180, 200), 3):
            for time_s in START_S + 100 + np.cumsum(site.generator.exponential(120, 20)):
                rows = slice(int(time_s), int(time_s) + site.generator.integers(2, 8))
                site.rates[rows, slot] += site.generator.uniform(60, 300)
        assert list_incidents(site.replay()[1]) == []
