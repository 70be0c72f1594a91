"""A desk copies the records of a peer of an earlier protocol version, and gives it none."""

import json

import pytest

from gammamesh.model.version import PROTOCOL_VERSION
from tests.desk.scripted_desk import wait_until

RECORD = {"id": "a", "kind": "note", "subject": "", "operator": "A", "created_at": 1, "desk": 1}


@pytest.mark.parametrize(
    ("fields", "expected_text", "expected_records"),
    [
        ({}, "runs release 0.4.0 or earlier. Upgrade the desk at http://127.0.0.1", [RECORD]),
        (
            {"protocol_version": PROTOCOL_VERSION + 1, "records": [RECORD | {"kind": "later"}]},
            f"uses protocol version {PROTOCOL_VERSION + 1}. Upgrade this desk.",
            [],
        ),
    ],
)
def test_a_peer_of_another_version_is_refused_until_it_has_the_same(
    create_desk, start_server, fields, expected_text, expected_records
):
    page = {"epoch": "e", "offset": 1, "records": [RECORD]}
    peer = start_server(body=json.dumps(page | fields).encode())
    desk = create_desk(peer_urls=(peer.url,)).start()
    (problem,) = wait_until(lambda: desk.get_json("/api/health")["problems"])
    assert "has another version" in problem
    assert expected_text in problem
    assert desk.get_json("/api/records")["records"] == expected_records
    peer.body = json.dumps(page | {"protocol_version": PROTOCOL_VERSION}).encode()
    wait_until(lambda: not desk.get_json("/api/health")["problems"])
    assert desk.get_json("/api/records")["records"] == [RECORD]


def test_a_desk_of_another_version_gets_and_confirms_no_record(desk):
    record_id = desk.post_action("/api/handover")["id"]
    parameters = {"epoch": desk.desk.log.epoch, "offset": 1, "stored_by": "peer"}
    response = desk.http.get("/api/records", params=parameters)
    assert response.status_code == 409
    assert "0.4.0 or earlier" in response.json()["detail"]
    for offset in (0, 1):
        fields = parameters | {"offset": offset, "protocol_version": PROTOCOL_VERSION + 1}
        page = desk.get_json("/api/records", **fields)
        assert (page["protocol_version"], page["records"]) == (PROTOCOL_VERSION, [])
    assert desk.get_json("/api/overview")["unreplicated_record_ids"] == [record_id]


def test_nodes_of_another_version_are_a_fault_of_the_desk(desk):
    desk.link.refusals = ["Upgrade replica 0 of region 1.", "Upgrade replica 1 of region 1."]
    expected = ["Nodes of another version (2): Upgrade replica 0 of region 1."]
    wait_until(lambda: desk.get_json("/api/health")["problems"] == expected)
