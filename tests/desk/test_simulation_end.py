"""An incident of a simulated site stays an exercise until real readings support it."""

import pytest

from gammamesh.desk.notifications import simulation
from tests.desk.scripted_desk import build_decision, build_plan, build_source, wait_until

ALARM = build_decision(0, 1, build_source("0-1"))


@pytest.fixture
def desk(create_desk, tmp_path):
    desk = create_desk(exercise_path=tmp_path / "control").start()
    desk.publish(ALARM)
    assert not is_actual(desk)
    del desk.options["exercise_path"]
    desk.restart()
    return desk


def is_actual(desk, incident="0-1"):
    response = desk.http.get(f"/api/incidents/{incident}/cap")
    return "<status>Actual</status>" in response.raise_for_status().text


def test_it_stays_an_exercise_on_a_real_plan_and_on_an_empty_disk(desk, create_desk):
    assert not is_actual(desk)
    desk.publish(build_decision(0, 2), build_decision(1, 1, build_source("1-1")))
    desk.restart()
    desk.post_action("/api/incidents/0-1/disposition", disposition="threat")
    assert (is_actual(desk), is_actual(desk, "1-1")) == (False, True)
    other = create_desk(plan=build_plan(desk_index=1)).start()
    other.merge_records(desk.desk.log.records)
    other.publish(ALARM)
    assert not is_actual(other)


def test_a_later_estimate_makes_it_real(desk):
    assert not is_actual(desk)
    last_s = int(desk.clock.read_site_time()) + 1
    desk.publish(build_decision(0, 2, build_source("0-1", last_s=last_s)))
    assert is_actual(desk)


def test_it_is_real_once_its_region_still_lists_it_on_later_readings(desk, monkeypatch):
    assert not is_actual(desk)
    monkeypatch.setattr(simulation, "MAX_ALARM_DELAY_S", 0)
    wait_until(lambda: desk.get_json("/api/regions") and is_actual(desk))
