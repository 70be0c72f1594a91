"""An incident of a drill that is announced as real."""

import pytest

from tests.desk.conftest import create_desk, isolated_pair  # noqa: F401
from tests.desk.scripted_desk import wait_until
from tests.desk.test_exercise_status import read_cap_status, start_exercise


@pytest.mark.xfail(raises=AssertionError, reason="a drill ends without a question")
def test_an_open_incident_of_a_drill_stays_an_exercise(isolated_pair):  # noqa: F811
    desk = isolated_pair.desks[0]
    start_exercise(desk, is_drill=True)
    desk.options["is_drill"] = False
    desk.restart()
    desk.post_action("/api/incidents/0-1/disposition", disposition="threat")
    wait_until(lambda: len(desk.desk.outbox.notifications) > 1)
    assert read_cap_status(desk) == "Exercise"
