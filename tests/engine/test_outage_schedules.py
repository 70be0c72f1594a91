"""After outages, lags and failovers, each source is listed once, where and when it was."""

import pytest

from tests.engine.builders.outages import draw_schedule, list_errors, run_schedule


@pytest.mark.parametrize(
    ("seed", "error"),
    [
        pytest.param(6_870_031, "missed", id="a rerun's track slides from a neighbor's source"),
        pytest.param(6_870_008, "shared", id="a neighbor's source stood at the same time"),
        pytest.param(6_870_011, "not_past", id="the classifier dilutes a past source"),
        pytest.param(6_870_028, "not_past", id="the scene dilutes a past source"),
        pytest.param(6_870_038, "stale", id="the scene keeps its fit of a partial backfill"),
    ],
)
def test_a_schedule_has_no_such_error(seed, error):
    schedule = draw_schedule(seed)
    assert error not in list_errors(schedule, run_schedule(schedule))
