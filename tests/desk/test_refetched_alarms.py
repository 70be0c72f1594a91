"""A desk that restarts without decisions that it had published keeps their escalation times."""

import time

import pytest
from msgspec.structs import replace

from gammamesh.desk.link.status import RegionStatus
from gammamesh.desk.store.database import DeskStore
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from tests.desk.scripted_desk import build_decision, build_source, wait_until

SOURCE = build_source("0-1", first_s=2970, last_s=3000)
ALARM = build_decision(0, 1, SOURCE)


@pytest.fixture
def restart_on_full_disk(create_desk, monkeypatch):
    """Return a function that publishes decisions from memory, and then restarts that desk."""
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    monkeypatch.setattr(DeskStore, "_try_commit", lambda *_: "database or disk is full")
    monkeypatch.setattr(RegionStatus, "is_current", False)

    def restart_desk(*decisions, escalation_s=600):
        desk = create_desk(config=Config(desk=DeskConfig(escalation_s=escalation_s))).start()
        desk.publish(*decisions)
        desk.restart()
        return desk

    return restart_desk


def is_escalated(desk, incident_id="0-1"):
    return desk.get_json(f"/api/incidents/{incident_id}")["escalated"]


def test_an_overdue_alarm_is_escalated_again_and_a_new_one_is_not(restart_on_full_disk):
    desk = restart_on_full_disk(ALARM)
    new_source = build_source("0-2", x_m=300.0, first_s=2980, last_s=3010)
    desk.publish(ALARM, build_decision(0, 2, SOURCE, new_source))
    wait_until(lambda: is_escalated(desk), 20)
    assert not is_escalated(desk, "0-2")


def test_a_half_fetched_handover_between_regions_pages_nobody(restart_on_full_disk):
    ending, successor = build_decision(0, 2, time_s=3002), build_decision(1, 1, SOURCE)
    desk = restart_on_full_disk()
    desk.publish(ALARM, successor, ending)
    seen = desk.desk.incidents.entries["0-1"].revision
    record = desk.desk.log.build_record("acknowledgement", "0-1", "A", None, seen=seen)
    desk.merge_records([replace(record, created_at=desk.clock.convert_site_time(3010))])
    desk.restart()
    desk.publish(ALARM, ending)
    time.sleep(1.5)
    assert desk.get_json("/api/incidents/0-1")["attention"] == "alarm"
    desk.publish(successor)
    assert desk.get_json("/api/incidents/0-1")["attention"] == "acknowledged"
    assert desk.get_json("/api/incidents/0-1/escalations") == []


def test_an_unreachable_region_delays_an_escalation_by_one_timeout(restart_on_full_disk):
    desk = restart_on_full_disk(ALARM, build_decision(1, 1), escalation_s=2)
    desk.publish(ALARM)
    wait_until(lambda: is_escalated(desk), 20)
    assert desk.desk.statuses.is_lagging(1)


def test_the_cursor_of_a_lagging_desk_has_the_sequences_of_its_statuses(
    restart_on_full_disk, create_desk
):
    desk, other = restart_on_full_disk(ALARM), create_desk().start()
    response = desk.http.get("/api/regions")
    assert response.json()[0]["sequence"] == 1
    cursor = response.headers["X-Cursor"]
    assert other.http.get("/api/regions", params={"cursor": cursor}).status_code == 503
    assert desk.get_json("/api/regions", cursor=cursor)[0]["sequence"] == 1
