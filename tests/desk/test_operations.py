"""Operator records, their revisions, and their exchange between desks."""

import contextlib
import json
import re
import shutil
import sqlite3
from concurrent.futures import ThreadPoolExecutor

import pytest

from gammamesh.desk.store.database import FILE_NAME
from tests.desk.scripted_desk import CREDENTIALS, build_decision, build_source, wait_until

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
    response = desk.http.post(f"{INCIDENT}/notes", content=body)
    assert response.status_code == 422
    assert re.fullmatch(r"[A-Z][^`$^\\]+\.", response.json()["detail"])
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


@pytest.mark.usefixtures("long_replication_timeout")
def test_answer_is_200_only_once_the_peer_has_the_record_on_its_disk(desk_pair):
    first, second = desk_pair
    first.publish(ALARM)
    for index in range(10):
        body = {"operator": "Operator 1", "text": str(index)}
        response = first.http.post(f"{INCIDENT}/notes", json=body)
        assert response.status_code == 200
        with contextlib.closing(sqlite3.connect(second.directory / FILE_NAME)) as connection:
            assert (response.json()["id"],) in connection.execute("SELECT id FROM records")
    first.stop()
    shutil.rmtree(first.directory)
    first.start()
    wait_until(lambda: len(list_texts(first)) == 10)


def test_record_that_only_this_desk_holds_is_answered_202_and_shown(desk_pair):
    def sign_handover():
        body, headers = {"operator": "Operator 1", "text": "b"}, {"Idempotency-Key": "request-1"}
        return first.http.post("/api/handover", json=body, headers=headers).status_code

    first, second = desk_pair
    first.post_action("/api/handover", text="a")
    # A peer with a slow disk confirms it after the answer's 2 s.
    wait_until(lambda: first.get_json("/api/overview")["unreplicated_record_ids"] == [])
    second.stop()
    assert sign_handover() == 202
    first.restart()
    wait_until(first.desk.list_problems)
    overview = first.get_json("/api/overview")
    assert overview["unreplicated_record_ids"] == ["request-1"]
    assert overview["peers"] == [{"url": second.url, "is_reachable": False}]
    assert f"The other desk, at {second.url}" in overview["attention"]["conditions"][0]["detail"]
    second.start()
    wait_until(lambda: first.get_json("/api/overview")["unreplicated_record_ids"] == [])
    assert sign_handover() == 200


def test_neither_a_reader_nor_the_desk_itself_confirms_a_record(create_desk):
    desk = create_desk()
    desk.options["peer_urls"] = (desk.url,)
    assert desk.start().http.post("/api/handover", json={"operator": "A"}).status_code == 202
    page = desk.get_json("/api/records")
    position = {"epoch": page["epoch"], "offset": page["offset"]}
    desk.get_json("/api/records", **position)
    viewer = {"Authorization": f"Bearer {CREDENTIALS.viewer_token}"}
    response = desk.http.get("/api/records", params=position | {"stored_by": "x"}, headers=viewer)
    assert response.status_code == 403
    assert len(desk.get_json("/api/overview")["unreplicated_record_ids"]) == 1


def post_all_clear(desk, revision, path=INCIDENT, **options):
    body = {"operator": "Operator 1", "disposition": "false", "revision": revision}
    return desk.http.post(f"{path}/disposition", json=body, **options)


@pytest.mark.usefixtures("long_replication_timeout")
def test_all_clear_is_refused_after_the_other_desk_records_a_threat(desk_pair):
    first, second = desk_pair
    for desk in desk_pair:
        desk.publish(ALARM)
    revision = first.get_json(INCIDENT)["revision"]
    second.post_action(f"{INCIDENT}/disposition", "Operator 2", disposition="threat")
    response = post_all_clear(first, revision)
    assert (response.status_code, response.json()["changes"]) == (
        409,
        ["Operator 2 recorded it as threat"],
    )
    assert first.get_json(INCIDENT)["disposition"] == "threat"
    assert post_all_clear(second, response.json()["incident"]["revision"]).status_code == 200


def test_all_clear_is_refused_after_a_stronger_source_arrives(desk):
    desk.publish(ALARM)
    revision = desk.get_json(INCIDENT)["revision"]
    desk.publish(build_decision(0, 2, build_source("0-1", strength_cps=2100.0)))
    response = post_all_clear(desk, revision)
    assert response.status_code == 409
    assert "The strength rose from 3.6 to 2,100 cps." in response.json()["detail"]
    assert (desk.get_json(INCIDENT)["needs_attention"], list_texts(desk)) == (True, [])


def test_routine_update_or_a_retry_does_not_make_a_revision_stale(desk):
    desk.publish(ALARM)
    revision = desk.get_json(INCIDENT)["revision"]
    desk.post_action(f"{INCIDENT}/acknowledge", "Operator 2")
    desk.publish(build_decision(0, 2, build_source("0-1", x_m=104.0, strength_cps=4.2)))
    for _ in range(2):
        response = post_all_clear(desk, revision, headers={"Idempotency-Key": "request-1"})
        assert response.status_code == 202
    assert (desk.get_json(INCIDENT)["disposition"], len(list_texts(desk))) == ("false", 2)


def test_revision_of_another_incident_or_of_a_desk_that_is_ahead_is_refused(create_desk):
    first, second = create_desk().start(), create_desk().start()
    first.publish(ALARM, build_decision(0, 2, build_source("0-1", x_m=101.0)))
    second.publish(ALARM, build_decision(1, 1, build_source("1-1")))
    revision = first.get_json(INCIDENT)["revision"]
    assert post_all_clear(second, revision).status_code == 503
    assert post_all_clear(second, revision, "/api/incidents/1-1").status_code == 422
    for text in ("", "3", "e30", "\u00e9"):
        assert post_all_clear(second, text).status_code == 422
    assert list_texts(second) == []


def test_double_click_signs_one_handover_and_all_stay_searchable(desk):
    def sign_handover(text):
        return desk.post_action("/api/handover", text=text)["id"]

    with ThreadPoolExecutor(2) as executor:
        assert len({*executor.map(sign_handover, ["Gate 3 is shut"] * 2), sign_handover("")}) == 1
    for index in range(4):
        sign_handover(f"Shift {index}")
    assert len(desk.get_json("/api/handovers")) == 5
    assert [item["text"] for item in desk.get_json("/api/handovers", q="GATE")] == [
        "Gate 3 is shut"
    ]


def test_exercise_controls_exist_only_with_an_exercise_file(create_desk, tmp_path):
    path = tmp_path / "exercise.jsonl"
    action = {"action": "kill_node", "name": "node-1"}
    drill, demo = create_desk(is_drill=True).start(), create_desk(exercise_path=path).start()
    assert drill.http.post("/api/exercise", json=action).status_code == 404
    assert demo.http.post("/api/exercise", json=action | {"name": "desk-0"}).status_code == 404
    assert demo.http.post("/api/exercise", json=action).status_code == 200
    assert json.loads(path.read_text()) == action


def test_a_search_for_an_incidents_id_finds_only_that_incident(desk):
    ids = ["0-8", "0-80", "10-8", "0-9"]
    desk.publish(build_decision(0, 1, *map(build_source, ids)))
    body, headers = {"operator": "A", "text": "Gate 12-34"}, {"Idempotency-Key": "request-0-8"}
    desk.http.post("/api/incidents/0-9/notes", json=body, headers=headers)
    for text, expected in {"0-8": ["0-8"], "request": [], "request-0-8 ate": ["0-9"]}.items():
        assert [item["incident"] for item in desk.get_json("/api/incidents", q=text)] == expected


@pytest.mark.parametrize("incident_id", ["0-1", "0-1.1", "0-1.1000"])
def test_a_search_tells_an_id_from_those_with_a_suffix(desk, incident_id):
    ids = "0-1", "0-1.1", "0-1.1000"
    desk.publish(build_decision(0, 1, *map(build_source, ids)))
    found = desk.get_json("/api/incidents", q=incident_id)
    assert [item["incident"] for item in found] == [incident_id]


@pytest.mark.parametrize("search_text", ["555-123", "123-4567", "01-09"])
def test_a_search_finds_each_part_of_a_hyphenated_number(desk, search_text):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.post_action("/api/incidents/0-1/notes", text="Driver 555-123-4567, on 2027-01-09.")
    assert [item["incident"] for item in desk.get_json("/api/incidents", q=search_text)] == ["0-1"]
