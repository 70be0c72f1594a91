"""Readings that repeat another detector's, or old seconds, are named and masked."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.engine import find_cycles
from gammamesh.model.decision import Verdict
from gammamesh.model.status import DetectorFault
from tests.engine.builders.cleaning_stage import CENTER, score_in_steps
from tests.engine.misreporting import copy_rows, find_nearest
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision, list_incidents

ONSET_S = START_S + 330


def list_copies(faults):
    return {slot for slot, fault in faults if fault is DetectorFault.COPIED_READINGS}


@pytest.mark.parametrize("lag_s", [0, 3])
@pytest.mark.parametrize("first_s", [600, ONSET_S], ids=["calibration", "after"])
def test_copies_of_a_brighter_detector_raise_no_alarm_and_spare_the_original(first_s, lag_s):
    site = SyntheticSite(500, seed=1)
    *slots, original = find_nearest(site, CENTER, 5)
    site.rates[:, original] = 45
    counts = copy_rows(site.draw_counts(), first_s, slots, [original], lag_s)
    decisions, faults = score_in_steps(site, counts, 2)
    assert list_incidents(decisions) == []
    assert list_copies(faults) == set(slots)


@pytest.mark.parametrize(("lag_s", "is_cycle"), [(0, False), (7, True), (60, True), (300, True)])
def test_a_source_among_repeating_loggers_is_not_cleared(lag_s, is_cycle):
    site = SyntheticSite(1500, seed=3)
    site.add_source(CENTER, 3.5, ONSET_S)
    slots = find_nearest(site, CENTER, 20)
    counts = copy_rows(site.draw_counts(), ONSET_S, slots, slots if is_cycle else [0], lag_s)
    decisions, faults = score_in_steps(site, counts, 32)
    assert list_copies(faults) - {0} == set(slots)
    for time_s in range(ONSET_S + 180, site.end_s, 10):
        assert get_standing_decision(decisions, time_s).verdict is not Verdict.CLEAR


def test_a_logger_that_stops_cycling_is_used_again():
    site = SyntheticSite(1000, seed=4)
    counts = site.draw_counts()
    counts[:1400] = copy_rows(counts[:1400], 1100, [5], [5], 150)
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(1399)
    assert monitor.get_health().quarantined_slots == (5,)
    monitor.advance(site.end_s - 1)
    assert monitor.get_health().quarantined_slots == ()


@settings(max_examples=60, derandomize=True, deadline=None)
@given(st.integers(5, 900), st.sampled_from([3, 30, 2000]), st.sampled_from([0, 0.05]))
def test_a_cycle_of_any_period_is_found_and_its_first_pass_is_kept(period, rate_cps, missing_share):
    generator = np.random.default_rng(period)
    series = copy_rows(generator.poisson(rate_cps, (2000, 1)), 1000, [0], [0], period)[:, 0]
    series[generator.random(2000) < missing_share] = -1
    rows = find_cycles(series, 1, 1)
    assert rows.min() >= 995
    assert set(rows) >= {row for row in range(1005, 1995) if series[row] >= 0}


@pytest.mark.parametrize("rate_cps", [0.2, 3, 30, 2000])
def test_a_day_of_poisson_counts_has_no_cycle(rate_cps):
    assert len(find_cycles(np.random.default_rng(5).poisson(rate_cps, 86_400), 1, 1)) == 0
