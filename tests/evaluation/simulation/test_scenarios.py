"""One trial of the short full-size fault scenarios, against the limits of docs/reliability.md."""

import math

import pytest

from gammamesh.evaluation.simulation.scenarios import SCENARIOS, summarize_trials

LIMITS = {
    "leader-failure": {"commits_resume_s": 8, "alarm_later_by_s": 10},
    "lost-quorum": {"undecided_s": 10, "later_verdict_count": 0, "missing_evidence_age_count": 0},
    "second-restart": {"commits_resume_s": 60},
    "detector-deaths": {"region_rerouted_s": 30},
    "bad-clocks": {"stamp_error_s": 3, "acknowledgement_lag_s": 60, "alarm_count": 0},
    "forged-frames": {"uncounted_frame_count": 0, "changed_decision_log_count": 0},
}


@pytest.mark.parametrize("name", LIMITS)
def test_scenario_stays_within_its_limits(name):
    summary = summarize_trials([SCENARIOS[name](0)])
    exceeded = {
        key: summary[key]["max"]
        for key, limit in LIMITS[name].items()
        if summary[key]["max"] > limit
    }
    assert not exceeded


def test_summary_keeps_a_miss_as_an_infinite_delay():
    row = summarize_trials([{"delay_s": [1, 2]}, {"delay_s": [3, math.inf]}])["delay_s"]
    assert (row["count"], row["p50"], row["p99"]) == (4, 2, math.inf)
