"""A region withdraws `clear` in the second in which its detectors count as silent."""

import numpy as np
import pytest

from gammamesh.model.decision import Cause, Reason, Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, SyntheticSite, get_standing_decision

SILENCE_S = 18
FAILURE_TIMES_S = range(START_S + 300, START_S + 332, 5)
"""They span the 32 s between two regular classifications of the cells."""


def select_slots(site, pattern):
    return {
        "patch": np.arange(30, 60),
        "scattered": site.generator.choice(100, 40, replace=False),
        "half": np.arange(50),
    }[pattern]


@pytest.mark.parametrize("pattern", ["patch", "scattered", "half"])
@pytest.mark.parametrize("failure_s", FAILURE_TIMES_S)
def test_clear_ends_with_the_silence_timeout(pattern, failure_s):
    site = SyntheticSite(450, seed=4420000 + failure_s)
    counts, slots = site.draw_counts(), select_slots(site, pattern)
    counts[failure_s:, slots] = NO_READING
    _, decisions = site.replay(counts)
    assert get_standing_decision(decisions, failure_s + SILENCE_S - 2).verdict is Verdict.CLEAR
    later = [decision for decision in decisions if decision.time_s >= failure_s]
    assert later[0].time_s == failure_s + SILENCE_S - 1
    expected = Reason.DETECTORS_SILENT if pattern == "half" else Reason.COVERAGE_LOST
    assert {(item.reason, item.cause) for item in later} == {(expected, Cause.OUTAGE)}
    assert later[0].excluded_strength_cps is None
    assert later[0].covered_fraction < decisions[1].covered_fraction


@pytest.mark.parametrize("is_frozen", [False, True], ids=["zeros", "frozen"])
@pytest.mark.parametrize("failure_s", FAILURE_TIMES_S)
def test_clear_ends_as_soon_when_counters_stall(is_frozen, failure_s):
    site = SyntheticSite(450, seed=4420000 + failure_s)
    counts = site.draw_counts()
    counts[failure_s:, 30:60] = counts[failure_s, 30:60] * is_frozen
    later = [decision for decision in site.replay(counts)[1] if decision.time_s >= failure_s]
    assert later[0].time_s < failure_s + SILENCE_S
    assert {(item.reason, item.cause) for item in later} == {(Reason.COVERAGE_LOST, Cause.DETECTOR)}


@pytest.mark.parametrize("background_cps", [0.3, 1, 2.5])
def test_the_zeros_of_a_low_background_are_no_stall(background_cps):
    decisions = SyntheticSite(3600, 4420003, background_cps=background_cps).replay()[1]
    assert decisions[-1].verdict is Verdict.CLEAR
    assert Reason.COVERAGE_LOST not in {decision.reason for decision in decisions}


def test_a_region_that_is_fed_each_second_withdraws_clear_as_soon():
    site, failure_s = SyntheticSite(400, seed=4420001), FAILURE_TIMES_S[0]
    counts = site.draw_counts()
    counts[failure_s:, 30:60] = NO_READING
    monitor, decisions = site.create_monitor(counts), []
    for time_s in range(START_S, failure_s + SILENCE_S):
        monitor.add_counts(time_s, counts[time_s : time_s + 1])
        decisions += monitor.advance(time_s)
    assert [item.reason for item in decisions[-2:]] == [
        Reason.SOURCE_EXCLUDED,
        Reason.COVERAGE_LOST,
    ]
    assert monitor.get_health().silent_slots == tuple(range(30, 60))


@pytest.mark.parametrize("failure_s", FAILURE_TIMES_S[::3])
def test_a_silent_detector_whose_neighbors_cover_its_cells_keeps_clear(failure_s):
    site = SyntheticSite(600, seed=4420002)
    counts = site.draw_counts()
    counts[failure_s:, 44] = NO_READING
    _, decisions = site.replay(counts)
    assert {decision.verdict for decision in decisions[1:]} == {Verdict.CLEAR}
