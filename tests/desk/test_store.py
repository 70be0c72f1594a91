"""The desk's file: a full disk, and the migration from release 0.1.0."""

import asyncio
import contextlib
import lzma
import sqlite3
from pathlib import Path

import pytest

from gammamesh.desk.link.status import RegionStatus
from gammamesh.desk.mirror.decision_mirror import RECENT_DECISION_COUNT
from gammamesh.desk.store.database import FILE_NAME, _decode_row, _encode_row, open_store
from gammamesh.model.config import Config
from gammamesh.model.config.desk import DeskConfig
from gammamesh.runtime.clock import SiteClock
from gammamesh.storage.sqlite_file import compute_checksum
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_decision_api import list_positions, read_events

RELEASED_PATH = Path(__file__).parent / "data" / "desk-0.1.0.sqlite.xz"


@contextlib.contextmanager
def fill_disk(desk):
    """SQLite reports a file at its page limit as it does a full disk."""
    store = desk.desk.store

    def execute(script):
        store._write_executor.submit(store._file.writer.executescript, script).result()

    execute("PRAGMA max_page_count = 1")
    yield
    execute("PRAGMA max_page_count = 1000000")


def test_full_disk_hides_no_alarm_and_loses_nothing(create_desk, receiver):
    config = Config(desk=DeskConfig(webhook_url=receiver.url, escalation_s=1e6))
    desk = create_desk(config=config).start()
    desk.publish(build_decision(0, 1))
    count = 20 * RECENT_DECISION_COUNT
    with fill_disk(desk):
        desk.publish(*(build_decision(0, sequence) for sequence in range(2, count)))
        desk.publish(build_decision(0, count, build_source("0-1")))
        attention = desk.get_json("/api/overview")["attention"]
        assert attention["sound"] == "alarm"
        assert "disk is full" in attention["conditions"][1]["detail"]
        assert desk.get_json("/api/regions/0")["verdict"] == "alarm"
        decisions = desk.get_json("/api/regions/0/decisions")
        assert [item["sequence"] for item in decisions] == list(range(1, count + 1))
        assert wait_until(receiver.list_events) == [("0-1", "opened")]
        response = desk.http.post("/api/incidents/0-1/acknowledge", json={"operator": "Operator 1"})
        assert (response.status_code, desk.get_json("/api/incidents/0-1")["attention"]) == (
            202,
            "acknowledged",
        )
        wait_until(lambda: not desk.desk.outbox.pending_keys)
    wait_until(lambda: desk.get_json("/api/health")["problems"] == [])
    desk.restart()
    assert desk.get_json("/api/regions/0/decisions") == decisions
    assert desk.get_json("/api/incidents/0-1")["acknowledged_by"] == "Operator 1"
    assert desk.desk.store.initial.pending_notification_keys == []


def test_a_restart_on_a_full_disk_serves_no_older_sequence_during_an_outage(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    decisions = [build_decision(0, sequence) for sequence in range(1, 81)]
    desk.publish(decisions[0])
    fill_disk(desk).__enter__()  # It stays full until the restart.
    desk.publish(*decisions[1:])
    with monkeypatch.context() as patch:
        patch.setattr(RegionStatus, "is_current", False)
        desk.restart()
        stored_count = desk.link.get_sequence(0)
        assert stored_count < 79
        for status in (desk.get_json("/api/regions/0"), desk.get_json("/api/regions")[0]):
            assert (status["sequence"], status["verdict"]) == (80, "undecided")
        assert desk.http.get("/api/regions/0/decisions").status_code == 503
        desk.publish(build_decision(1, 1))
        assert list_positions(read_events(desk, 1)) == [(1, 1)]
        desk.publish(*decisions[stored_count:])
        assert len(desk.get_json("/api/regions/0/decisions")) == 80


def test_peer_with_a_full_disk_confirms_no_record(desk_pair):
    first, second = desk_pair
    with fill_disk(second):
        body = {"operator": "Operator 1", "text": "a" * 4000}
        response = first.http.post("/api/handover", json=body)
        assert response.status_code == 202
        # The peer shows it after syncing its reserve file, which can outlast the answer's 2 s.
        assert len(wait_until(lambda: second.get_json("/api/handovers"))) == 1
        assert first.get_json("/api/overview")["unreplicated_record_ids"] == [response.json()["id"]]
    wait_until(lambda: first.get_json("/api/overview")["unreplicated_record_ids"] == [])


@pytest.fixture
def released_desk(create_desk, receiver):
    """A desk on the file of data/record_desk.py, whose notifications were all undelivered."""
    desk = create_desk(config=Config(desk=DeskConfig(webhook_url=receiver.url, escalation_s=1e12)))
    desk.directory.mkdir()
    (desk.directory / FILE_NAME).write_bytes(lzma.decompress(RELEASED_PATH.read_bytes()))
    return desk


def test_released_file_opens_whole_and_only_a_silenced_source_sounds(released_desk, receiver):
    def read_state():
        incidents = desk.get_json("/api/incidents", all=True)
        cells = {item["incident"]: (item["attention"], item["disposition"]) for item in incidents}
        return cells, desk.get_json("/api/records")["records"]

    desk = released_desk
    with contextlib.closing(sqlite3.connect(desk.directory / FILE_NAME)) as connection:
        keys = [key for (key,) in connection.execute("SELECT key FROM notices ORDER BY rowid")]
    desk.clock = SiteClock(site_origin_s=1e6, unix_origin_s=desk.clock.unix_origin_s)
    desk.start()
    cells, records = read_state()
    assert cells == {
        "closed": ("closed", "innocent"),
        "lost-threat": ("threat", "threat"),
        "innocent": ("explained", "innocent"),
        "wrongly-quiet": ("alarm", None),
        "known": ("explained", None),
    }
    texts = [record.get("text", "") for record in records]
    assert texts == [*["Caf\u00e9"] * 3, "", "", "One threat is open"]
    assert len(desk.get_json("/api/regions/0/decisions")) == 10
    desk.http.get("/api/incidents/closed/cap").raise_for_status()
    wait_until(lambda: not desk.desk.outbox.pending_keys)
    payloads = receiver.list_kept_payloads()
    for incident_id in cells:
        expected = [key for key in keys if key.split(".")[1] == incident_id]
        actual = [item["key"] for item in payloads if item["incident"]["incident"] == incident_id]
        assert expected and actual[: len(expected)] == expected
        assert (actual == expected) == (incident_id == "closed")
    assert set(keys) <= {payload["key"] for payload in payloads}
    new_ids = {item["incident"]["incident"] for item in payloads if item["key"] not in keys}
    assert new_ids == cells.keys() - {"closed"}
    desk.restart()
    assert read_state() == (cells, records)
    desk.publish(build_decision(0, 11, build_source("closed", x_m=60.0, y_m=300.0)))
    assert desk.get_json("/api/incidents/closed")["needs_attention"]


def test_records_of_a_corrupt_released_file_are_salvaged(released_desk):
    with contextlib.closing(sqlite3.connect(released_desk.directory / FILE_NAME)) as connection:
        connection.execute("UPDATE decisions SET body = zeroblob(40) WHERE sequence = 1")
        connection.commit()
    assert len(released_desk.start().get_json("/api/records")["records"]) == 6


def test_version_2_keeps_its_decisions_and_the_motion_of_its_incidents(desk):
    desk.publish(build_decision(0, 1, build_source("0-1")))
    expected_decisions = desk.get_json("/api/regions/0/decisions")
    desk.stop()
    with contextlib.closing(sqlite3.connect(desk.directory / FILE_NAME)) as connection, connection:
        ((body,),) = connection.execute("SELECT body FROM sightings")
        history = _decode_row(body, dict)
        history["motion"]["step_count"] = 2
        connection.execute("UPDATE sightings SET body = ?", [_encode_row(history)])
        connection.execute("DROP TABLE lost_decisions")
        connection.execute("DROP TABLE watch_log")
        checksum = compute_checksum(2, "test")
        connection.execute("UPDATE format SET version = 2, checksum = ?", [checksum])
    desk.start()
    assert desk.get_json("/api/regions/0/decisions") == expected_decisions
    assert desk.get_json("/api/incidents/0-1")["is_moving"]


def test_the_rows_of_many_regions_are_written_in_a_few_statements(tmp_path):
    """Each statement waits for the GIL, so their number sets the delay of a busy desk's commit."""
    times_s, statements = {region: 1000 + region for region in range(500)}, []
    with contextlib.closing(open_store(tmp_path, "test", len(times_s))) as store:
        store._file.writer.set_trace_callback(statements.append)
        asyncio.run(store.write_evidence_times(times_s))
    assert len(statements) < 10
    with contextlib.closing(open_store(tmp_path, "test", len(times_s))) as store:
        assert store.initial.evidence_times_s == times_s
