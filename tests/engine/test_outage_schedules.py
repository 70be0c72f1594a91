"""After outages, lags and failovers, each source is listed once, where and when it was."""

import pytest

from tests.engine.builders.outages import Schedule, Visit, draw_schedule, list_errors, run_schedule
from tests.engine.synthetic import START_S


@pytest.mark.parametrize(
    ("seed", "error"),
    [
        pytest.param(6_870_031, "missed", id="a rerun's track slides from a neighbor's source"),
        pytest.param(6_870_008, "shared", id="a neighbor's source stood at the same time"),
        pytest.param(6_870_011, "not_past", id="the classifier dilutes a past source"),
        pytest.param(6_870_028, "not_past", id="the scene dilutes a past source"),
        pytest.param(6_870_038, "stale", id="the scene keeps its fit of a partial backfill"),
        pytest.param(6_870_084, "stale", id="the scene misdates a departure in an outage"),
    ],
)
def test_a_schedule_has_no_such_error(seed, error):
    schedule = draw_schedule(seed)
    assert error not in list_errors(schedule, run_schedule(schedule))


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-rerun-repeats-known-source.md")
def test_a_passage_through_three_regions_in_an_outage_has_one_id():
    outage, visit = range(START_S + 70, START_S + 200), Visit((0, 80), 30, 980, 1112, (3.5, 0))
    outages = [(region, outage) for region in range(3)]
    schedule = Schedule(0, outage.stop + 150, [visit], (468.0, 156.0), outages)
    assert "repeated" not in list_errors(schedule, run_schedule(schedule))
