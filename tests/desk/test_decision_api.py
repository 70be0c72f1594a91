"""Statuses, decision logs, cursors and durability, through HTTP."""

import itertools
import json
import shutil
import sqlite3
import threading

import httpx
import msgspec
import pytest
from msgspec.structs import replace

from gammamesh.desk.client import DeskClient, parse_events
from gammamesh.desk.mirror.decision_mirror import PAGE_SIZE
from gammamesh.desk.store.database import FILE_NAME, DeskStore
from gammamesh.desk.types.schema import DecisionRecord
from gammamesh.model.decision import Reason
from gammamesh.model.errors import InputError
from gammamesh.protocol.codec.desk_messages import WitnessedCommits
from tests.desk.scripted_desk import CREDENTIALS, HEALTHY, build_decision, build_source, wait_until
from tests.desk.test_attachments import attach_file
from tests.desk.test_patrol import request_as_patrol


def read_events(desk, count, last_event_id=None, **parameters):
    """Return (id, name, data) of the next `count` events."""
    headers = {"Last-Event-ID": last_event_id} if last_event_id else {}
    with desk.http.stream("GET", "/api/events", params=parameters, headers=headers) as response:
        events = (fields for fields in parse_events(response.iter_bytes()) if "data" in fields)
        return [
            (fields.get("id"), fields["event"], json.loads(fields["data"]))
            for fields in itertools.islice(events, count)
        ]


def list_positions(events):
    return [(data["region"], data["sequence"]) for _, _, data in events]


def test_decision_record_has_the_documented_fields(desk):
    desk.publish(build_decision(0, 1), build_decision(0, 2, build_source(x_m=0.0, y_m=0.0)))
    response = desk.http.get("/api/regions/0/decisions", params={"after": 1})
    (record,) = msgspec.json.decode(response.content, type=list[DecisionRecord])
    assert (record.sequence, record.verdict, record.received_s >= 3800) == (2, "alarm", True)
    assert (record.sources[0].latitude, record.sources[0].longitude) == (51.9, 4.1)
    assert record.batches[0].detector == desk.plan.layouts[0].detectors[0].id


def test_open_incidents_stay_listed_beside_an_undecided_status(desk):
    desk.publish(build_decision(1, 1, build_source("1-1")))
    status = desk.get_json("/api/regions")[1]
    assert (status["verdict"], status["leader"]) == ("alarm", "node-3")
    desk.link.lost_regions.add(1)
    status = desk.get_json("/api/regions/1", confirm=True)
    assert (status["verdict"], status["reason"], status["leader"]) == (
        "undecided",
        "no_quorum",
        None,
    )
    assert (status["open_incidents"], status["evidence_age_s"]) == (["1-1"], 42.0)


def test_ordinary_reads_send_no_radio_requests(desk):
    desk.publish(build_decision(0, 1, build_source("0-1", first_s=3000, last_s=3030)))
    paths = desk.get_json("/openapi.json")["paths"]
    url = desk.post_action("/api/incidents/0-1/dispatches")["url"]
    request_as_patrol(desk, url).raise_for_status()
    ids = {
        "dispatch_id": desk.desk.log.by_kind["dispatch"][0].dispatch,
        "sha256": attach_file(desk, b"a").json()["attachment"]["sha256"],
    }
    for path in paths.keys() - {"/api/events", "/api/cap/{key}", "/api/patrol"}:
        if "get" in paths[path] and not path.endswith(
            ("/readings", "/counts", "/evidence", "/package")
        ):
            desk.http.get(path.format(region=0, incident_id="0-1", **ids)).raise_for_status()
    assert desk.link.request_count == 0
    for _ in range(3):
        assert len(desk.get_json("/api/incidents/0-1/counts")) == 4
    assert desk.link.request_count == 1


def test_list_never_shows_an_older_status_than_a_single_read_did(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.SNAPSHOT_LIFETIME_S", 1e6)
    desk.publish(build_decision(1, 1))
    assert desk.get_json("/api/regions")[1]["verdict"] == "clear"
    desk.link.lost_regions.add(1)
    assert desk.get_json("/api/regions/1")["verdict"] == "undecided"
    assert desk.get_json("/api/regions")[1]["verdict"] == "undecided"


def test_shared_snapshot_expires_with_its_oldest_confirmation(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.SNAPSHOT_LIFETIME_S", 1e6)
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.CONFIRMATION_LIFETIME_S", 1.0)
    desk.publish(build_decision(1, 1))
    assert desk.get_json("/api/regions")[1]["confirmed_age_s"] == 1.0
    desk.link.lost_regions.add(1)
    assert desk.get_json("/api/regions")[1]["verdict"] == "undecided"


def test_map_never_shows_more_coverage_than_the_region_reports(desk):
    engine = replace(HEALTHY.engine, covered_fraction=0.2, blind_fraction=0.1)
    desk.link.health[0] = replace(HEALTHY, engine=engine)
    cells = "".join(desk.get_json("/api/regions/0/coverage")["rows"])
    shares = [cells.count(cell_class) / len(cells) for cell_class in "012"]
    assert shares == pytest.approx([0.1, 0.7, 0.2], abs=0.002)


def test_long_log_is_complete_after_a_restart(desk):
    count = 2 * PAGE_SIZE + 7
    desk.desk.mirror.handle_witness(0, WitnessedCommits(3, 99, 7, b"tag"))
    desk.publish(*(build_decision(0, sequence) for sequence in range(1, count + 1)))
    expected = desk.get_json("/api/regions/0/decisions")
    desk.restart()
    assert [record["sequence"] for record in expected] == list(range(1, count + 1))
    assert desk.get_json("/api/regions/0/decisions") == expected
    assert desk.get_json("/api/regions/0/decisions", after=5, limit=3) == expected[5:8]
    assert desk.desk.store.initial.witnesses == {0: WitnessedCommits(3, 99, 7, b"tag")}


def test_lagging_desk_refuses_a_reader_that_is_ahead(create_desk):
    first, second = create_desk().start(), create_desk().start()
    first.publish(build_decision(2, 1), build_decision(2, 2, build_source()))
    second.publish(build_decision(2, 1))
    cursor = first.http.get("/api/regions").headers["X-Cursor"]
    paths = (
        "/api/regions/2/decisions?after=2",
        "/api/regions/2?after=2",
        f"/api/regions?cursor={cursor}",
    )
    assert [second.http.get(path).status_code for path in paths] == [503] * 3
    second.publish(build_decision(2, 2, build_source()))
    assert [second.http.get(path).status_code for path in paths] == [200] * 3


def test_every_event_id_resumes_exactly_on_another_desk(create_desk):
    decisions = [
        build_decision(region, sequence) for sequence in range(1, 8) for region in range(3)
    ]
    first, second = create_desk().start(), create_desk().start()
    first.publish(*decisions)
    second.publish(*sorted(decisions, key=lambda decision: -decision.region))
    events = read_events(first, len(decisions), start="beginning")
    for seen_count in range(1, len(decisions)):
        rest = read_events(second, len(decisions) - seen_count, events[seen_count - 1][0])
        positions = list_positions(events[:seen_count] + rest)
        for region in range(3):
            assert [item[1] for item in positions if item[0] == region] == list(range(1, 8))


def test_stream_of_a_lagging_desk_skips_older_decisions_and_statuses(create_desk):
    first, second = create_desk().start(), create_desk().start()
    log = [build_decision(0, 1), build_decision(0, 2), build_decision(0, 3, build_source())]
    first.publish(*log)
    second.publish(log[0], build_decision(1, 1))
    ((event_id, _, _),) = read_events(first, 1)
    events = read_events(second, 5, event_id, statuses=True)
    assert [name for _, name, _ in events] == ["decision", *["status"] * 4]
    assert list_positions(events) == [(1, 1), (0, 3), (1, 1), (2, 0), (3, 0)]
    assert (events[1][2]["verdict"], events[1][2]["reason"]) == ("undecided", "catching_up")
    second.publish(*log[1:], build_decision(0, 4))
    assert list_positions(read_events(second, 1, events[0][0])) == [(0, 4)]


def test_client_gets_each_decision_once_across_a_restart(desk):
    desk.publish(build_decision(0, 1))
    decisions = DeskClient(desk.url, CREDENTIALS.viewer_token).follow_decisions()
    assert next(decisions)["sequence"] == 1
    desk.restart()
    desk.publish(build_decision(0, 2), build_decision(0, 3))
    assert [next(decisions)["sequence"] for _ in range(2)] == [2, 3]


def test_no_reader_sees_a_decision_or_a_stale_clear_before_the_fsync(desk, monkeypatch):
    desk.publish(build_decision(0, 1))
    is_writing, may_finish = threading.Event(), threading.Event()
    commit = DeskStore._commit

    def commit_slowly(store, statements):
        is_writing.set()
        may_finish.wait()
        commit(store, statements)

    monkeypatch.setattr(DeskStore, "_commit", commit_slowly)
    desk.deliver(build_decision(0, 2, build_source()))
    try:
        is_writing.wait()
        assert desk.get_json("/api/regions/0/decisions", after=1) == []
        assert desk.get_json("/api/incidents") == []
        for status in (desk.get_json("/api/regions")[0], desk.get_json("/api/regions/0")):
            assert (status["verdict"], status["sequence"]) == ("undecided", 1)
    finally:
        may_finish.set()
    wait_until(lambda: desk.get_json("/api/regions/0")["verdict"] == "alarm")


def test_corrupt_decision_is_never_served_and_operator_records_survive(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")), build_decision(0, 2))
    record = desk.post_action("/api/incidents/0-1/notes", text="irreplaceable")
    desk.stop()
    with sqlite3.connect(desk.directory / FILE_NAME) as connection:
        connection.execute("UPDATE decisions SET body = zeroblob(40) WHERE sequence = 1")
    connection.close()
    desk.start()
    assert desk.http.get("/api/regions/0/decisions").status_code == 503
    wait_until(lambda: desk.failure)
    desk.restart()
    assert desk.get_json("/api/regions/0/decisions") == []
    assert desk.get_json("/api/records")["records"] == [record]


def test_second_process_cannot_use_the_same_data_directory(desk, create_desk):
    other = create_desk()
    other.directory = desk.directory
    with pytest.raises(InputError, match="another process"):
        other.start()


@pytest.mark.parametrize(
    ("path", "status_code", "cause"),
    [
        ("/api/regions/4", 404, "regions are 0 to 3"),
        ("/api/regions/-1/decisions", 404, "no region -1"),
        ("/api/regions/0/decisions?after=-1", 422, "after"),
        (f"/api/regions/0/decisions?after={10**30}", 503, "behind"),
        ("/api/events?cursor=1abc", 400, "cursor"),
        ("/api/incidents/9-9/history", 404, "no incident 9-9"),
        ("/api/regions/0/readings?first_s=9&last_s=1", 422, "must cover"),
        ("/api/regions/0/readings?first_s=0&last_s=1&detector=x", 404, "detector x"),
    ],
)
def test_bad_request_names_its_cause(desk, path, status_code, cause):
    response = desk.http.get(path)
    assert (response.status_code, cause in response.json()["detail"]) == (status_code, True)


def test_every_route_needs_a_token_and_every_write_the_operator_token(desk):
    viewer = {"Authorization": f"Bearer {CREDENTIALS.viewer_token}"}
    with httpx.Client(base_url=desk.url, trust_env=False) as client:
        for template, operations in client.get("/openapi.json").json()["paths"].items():
            path = template.replace("{", "").replace("}", "")
            if path == "/api/session/end":  # It takes a session's token, in its body.
                for token in "", "wrong", CREDENTIALS.viewer_token:
                    assert client.post(path, json={"token": token}).status_code == 401
                continue
            for method in operations:
                for headers in ({}, {"Authorization": "Bearer wrong"}):
                    assert client.request(method, path, headers=headers).status_code == 401
            if "post" in operations and path != "/api/session":  # A viewer signs in too.
                expected_code = 401 if path.startswith("/api/patrol/") else 403
                assert client.post(path, headers=viewer).status_code == expected_code


@pytest.mark.parametrize("path", ["/docs", "/redoc"])
def test_no_page_loads_scripts_from_the_internet(desk, path):
    assert desk.http.get(path).status_code == 404


def test_openapi_types_every_response_and_resolves_every_reference(desk):
    document = desk.get_json("/openapi.json")
    for operations in document["paths"].values():
        for operation in operations.values():
            assert all(item["schema"] for item in operation["responses"]["200"]["content"].values())
    references = json.dumps(document).split("#/components/schemas/")[1:]
    assert {text.split('"')[0] for text in references} <= document["components"]["schemas"].keys()


@pytest.mark.parametrize("covered_fraction", [0.0, 0.3, 1.0])
def test_a_clear_status_has_its_decisions_limit_and_area_whatever_the_health_says(
    desk, covered_fraction
):
    """Health travels at a lower priority than decisions, and a follower reports no limit."""
    engine = replace(HEALTHY.engine, covered_fraction=covered_fraction)
    desk.link.health[0] = replace(HEALTHY, engine=engine)
    desk.link.status_changes[0] = {"excluded_strength_cps": None}
    desk.publish(build_decision(0, 1, excluded_strength_cps=3.25))
    for status in (desk.get_json("/api/regions")[0], desk.get_json("/api/regions/0", confirm=True)):
        assert status["verdict"] == "clear"
        assert (status["excluded_strength_cps"], status["covered_fraction"]) == (3.25, 0.93)


def test_earlier_counts_of_a_second_that_passed_twice_are_returned(desk):
    def request_readings(region, slots, first_s, last_s, now, callback, correction_s):
        callback([(slots[0], 5, 31), (slots[0], 5, 32), (slots[0], 5, 33), (slots[0], 7, 34)])

    desk.link.request_readings = request_readings
    series = desk.get_json("/api/regions/0/readings", first_s=5, last_s=7)[0]
    assert (series["counts"], series["earlier_counts"]) == ([33, -1, 34], [[5, 31], [5, 32]])


def test_a_first_start_names_the_awaited_node_and_can_be_resumed(desk):
    waiting = {"reason": Reason.AWAITING_NODES, "leader_rank": None, "awaited_ranks": (2,)}
    desk.link.status_changes[1] = waiting
    status = desk.get_json("/api/regions/1")
    assert (status["reason"], status["awaited_nodes"]) == ("awaiting_nodes", ["node-5"])
    desk.post_action("/api/regions/1/resume")
    assert desk.get_json("/api/regions/1")["awaited_nodes"] == []


def test_a_desk_that_is_catching_up_with_its_reader_sends_heartbeats(create_desk):
    first, second = create_desk().start(), create_desk().start()
    log = [build_decision(0, sequence) for sequence in range(1, 301)]
    first.publish(*log)
    headers = {"Last-Event-ID": first.http.get("/api/regions").headers["X-Cursor"]}
    has_heartbeat = threading.Event()

    def publish_slowly():
        for decision in log:
            if not has_heartbeat.wait(0.1):
                second.publish(decision)

    with second.http.stream("GET", "/api/events", headers=headers) as response:
        publisher = threading.Thread(target=publish_slowly)
        publisher.start()
        assert ": heartbeat" in response.iter_lines()
        has_heartbeat.set()
        publisher.join()
    assert second.link.get_sequence(0) < len(log)


def test_client_outlasts_a_desk_that_refuses_its_login_until_it_has_copied_it(desk):
    token = desk.post_action("/api/logins", name="Viewer", role="viewer")["token"]
    records, causes = list(desk.desk.log.records), []

    def handle_disconnection(cause):
        causes.append(cause)
        if "HTTP 401" in cause:
            desk.merge_records(records)

    desk.publish(build_decision(0, 1))
    events = DeskClient(desk.url, token).follow_events(handle_disconnection)
    assert next(events)[1]["sequence"] == 1
    desk.stop()
    shutil.rmtree(desk.directory)
    desk.start().publish(build_decision(0, 1), build_decision(0, 2))
    assert next(events)[1]["sequence"] == 2
    assert sum("HTTP 401" in cause for cause in causes) == 1
