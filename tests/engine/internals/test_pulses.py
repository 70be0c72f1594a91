"""Sources whose single pulses raise no alarm, and bursts without a source."""

import numpy as np
import pytest

from tests.engine.synthetic import START_S, SyntheticSite

PERIOD_S = 512
"""The engine compares long-term rates this often."""
ONSET_S, END_S = START_S + 200, START_S + 2000


@pytest.mark.parametrize("duration_s", [10, 20, 60, 200])
def test_one_visit_is_no_series_of_pulses(duration_s):
    site, first_s = SyntheticSite(1200), 2 * PERIOD_S + 120
    site.add_source((180, 200), 30.0, first_s, first_s + duration_s)
    assert not site.replay()[0]._state.site_memory.long_term_excesses


def assert_periodic_shadows_make_no_item(first_s):
    site = SyntheticSite(2200)
    times_s = np.arange(site.end_s)
    depths = 0.25 * np.exp(-((site.points - (180, 200)) ** 2).sum(axis=1) / (2 * 20**2))
    site.rates[(times_s % 46 > 12) & (times_s >= first_s)] *= 1 - depths
    assert not site.replay()[0]._state.site_memory.long_term_excesses


def test_the_seconds_between_periodic_shadows_are_no_pulses():
    assert_periodic_shadows_make_no_item(ONSET_S)


def test_periodic_shadows_that_the_calibration_includes_are_no_pulses():
    assert_periodic_shadows_make_no_item(0)
