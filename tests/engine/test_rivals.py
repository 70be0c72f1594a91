"""What competes with a source: gradual rises, bursts on a cable, and passing vehicles."""

import numpy as np
import pytest

from tests.engine.synthetic import START_S, SyntheticSite, find_first_alarm, list_incidents

POINT, ONSET_S = (190.0, 200.0), START_S + 300


@pytest.mark.parametrize("seed", range(8))
def test_bursts_along_a_row_raise_no_alarm(seed):
    site = SyntheticSite(900, seed)
    slots = 40 + np.arange(1, 4 + seed % 5)
    for first_s in range(START_S + 100, site.end_s, 190):
        site.rates[first_s : first_s + 2 + seed % 4, slots] += 30 * 1.5**seed
    assert not list_incidents(site.replay()[1])


def test_a_strong_source_beats_bursts_within_seconds():
    delays_s = []
    for seed in range(9):
        site = SyntheticSite(330, seed)
        site.add_source(site.generator.uniform(100, 290, 2), 20.0, ONSET_S)
        delays_s.append(find_first_alarm(site.replay()[1]).time_s + 1 - ONSET_S)
    assert np.median(delays_s) <= 5


@pytest.mark.parametrize("seed", range(4))
def test_a_drifting_detector_raises_no_alarm(seed):
    site = SyntheticSite(3000, seed)
    site.rates[START_S:, 44] += np.linspace(0, 15, 3000)
    assert not list_incidents(site.replay()[1])


@pytest.mark.parametrize("duration_s", [4, 5])
def test_a_strong_burst_on_eight_detectors_is_not_taken_for_a_doubled_patch(duration_s):
    site = SyntheticSite(400, duration_s)
    site.rates[ONSET_S : ONSET_S + duration_s, 41:49] += 300
    assert not list_incidents(site.replay()[1])


@pytest.mark.parametrize("gap_s", [1, 2, 3])
def test_two_bursts_on_eight_detectors_are_not_taken_for_a_doubled_patch(gap_s):
    for seed in range(4):
        site = SyntheticSite(400, seed)
        for first_s in (ONSET_S, ONSET_S + 5 + gap_s):
            site.rates[first_s : first_s + 5, 41:49] += 250
        assert not list_incidents(site.replay()[1])


def test_nine_detectors_that_stay_doubled_alarm_without_a_source_shape():
    site = SyntheticSite(340)
    site.rates[ONSET_S:, [33, 34, 35, 43, 44, 45, 53, 54, 55]] *= 100
    assert find_first_alarm(site.replay()[1]).time_s < ONSET_S + 10
