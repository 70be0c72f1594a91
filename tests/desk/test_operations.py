"""Operator records, their exchange between desks, and inspection items."""

import json
import shutil

import pytest
from msgspec.structs import replace

from tests.desk.scripted_desk import HEALTHY, build_decision, build_source, wait_until

ALARM = build_decision(0, 1, build_source("0-1"))
INCIDENT = "/api/incidents/0-1"


def list_texts(desk):
    return sorted(record.get("text", "") for record in desk.get_json("/api/records")["records"])


def test_actions_are_durable_and_leave_decisions_unchanged(desk):
    desk.publish(ALARM, build_decision(0, 2))
    decisions = desk.get_json("/api/regions/0/decisions")
    desk.post_action(f"{INCIDENT}/acknowledge")
    desk.post_action(f"{INCIDENT}/notes", text="Team sent")
    assert desk.get_json("/api/handover")["incidents"][0]["state"] == "signal_lost"
    desk.post_action(f"{INCIDENT}/disposition", "Operator 2", disposition="innocent")
    desk.restart()
    incident = desk.get_json(INCIDENT)
    assert (incident["state"], incident["acknowledged_by"]) == ("closed", "Operator 1")
    assert [record["operator"] for record in incident["records"]] == [
        "Operator 1",
        "Operator 1",
        "Operator 2",
    ]
    assert desk.get_json("/api/incidents") == []
    assert desk.get_json("/api/regions/0/decisions") == decisions
    history = desk.get_json(f"{INCIDENT}/history")
    assert [entry["source"] is None for entry in history] == [False, True]


def test_idempotency_key_stores_one_record(desk):
    desk.publish(ALARM)

    def post_note(text):
        body, headers = {"operator": "Operator 1", "text": text}, {"Idempotency-Key": "request-1"}
        return desk.http.post(f"{INCIDENT}/notes", json=body, headers=headers).status_code

    assert [post_note("a"), post_note("a"), post_note("b")] == [202, 202, 409]
    assert list_texts(desk) == ["a"]


@pytest.mark.parametrize(
    "body",
    [
        b"{}",
        b"\xff",
        b'{"operator": " ", "text": "a"}',
        b'{"operator": "Operator 1\\n", "text": "a"}',
        b'{"operator": "Operator 1", "text": "\\u0000"}',
        b'{"operator": "Operator 1", "text": "\\ud800"}',
        b'{"operator": "Operator 1", "text": ""}',
        b'{"operator": "Operator 1", "txt": "a"}',
        json.dumps({"operator": "Operator 1", "text": "a" * 4001}).encode(),
    ],
)
def test_invalid_note_is_refused(desk, body):
    desk.publish(ALARM)
    assert desk.http.post(f"{INCIDENT}/notes", content=body).status_code == 422
    assert list_texts(desk) == []


def test_records_reach_the_other_desk_before_or_after_the_decision(desk_pair):
    first, second = desk_pair
    first.publish(ALARM)
    first.post_action(f"{INCIDENT}/acknowledge")
    wait_until(lambda: list_texts(second))
    second.publish(ALARM)
    assert second.get_json(INCIDENT)["acknowledged_by"] == "Operator 1"
    second.post_action(f"{INCIDENT}/disposition", "Operator 2", disposition="threat")
    wait_until(lambda: first.get_json(INCIDENT)["disposition"] == "threat")


def test_desk_with_an_empty_disk_regains_all_records(desk_pair):
    first, second = desk_pair
    second.post_action("/api/handover", text="before")
    wait_until(lambda: list_texts(first))
    second.stop()
    shutil.rmtree(second.directory)
    first.post_action("/api/handover", text="during")
    assert second.url in wait_until(lambda: first.get_json("/api/health")["problems"])[0]
    second.start().post_action("/api/handover", text="later")
    wait_until(lambda: list_texts(first) == list_texts(second) == ["before", "during", "later"])
    wait_until(lambda: first.get_json("/api/health")["problems"] == [])


def test_quarantine_opens_one_item_per_episode(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.service.INSPECTION_INTERVAL_S", 0.02)
    quarantined = replace(HEALTHY, engine=replace(HEALTHY.engine, quarantined_slots=(7,)))
    desk.link.health[1] = quarantined
    (item,) = wait_until(lambda: desk.get_json("/api/inspections"))
    detector = desk.plan.layouts[1].detectors[7]
    assert (item["detector"], item["x_m"]) == (detector.id, detector.x_m)
    desk.restart()
    assert desk.get_json("/api/handover")["inspections"] == [item]
    desk.post_action(f"/api/inspections/{item['id']}/close", text="Loose cable")
    assert desk.get_json("/api/inspections") == []
    wait_until(lambda: len(list_texts(desk)) == 3)
    desk.link.health[1] = quarantined
    (next_item,) = wait_until(lambda: desk.get_json("/api/inspections"))
    assert next_item["id"] != item["id"]


def test_exercise_controls_exist_only_with_an_exercise_file(create_desk, tmp_path):
    path = tmp_path / "exercise.jsonl"
    action = {"action": "kill_node", "name": "node-1"}
    drill, demo = create_desk(is_drill=True).start(), create_desk(exercise_path=path).start()
    assert drill.http.post("/api/exercise", json=action).status_code == 404
    assert demo.http.post("/api/exercise", json=action | {"name": "desk-0"}).status_code == 404
    assert demo.http.post("/api/exercise", json=action).status_code == 200
    assert json.loads(path.read_text()) == action
