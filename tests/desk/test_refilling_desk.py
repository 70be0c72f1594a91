"""A desk that has lost its database or its disk serves nothing partial as if it were whole."""

import shutil
import threading
from pathlib import Path

import pytest

from gammamesh.cli import backup, restore
from gammamesh.protocol.codec.desk_messages import WitnessedCommits
from tests.desk.scripted_desk import build_decision, build_source, wait_until
from tests.desk.test_commands import run_command
from tests.desk.test_decision_api import list_positions, read_events


@pytest.mark.parametrize("is_database_lost", [False, True])
def test_a_refilling_desk_does_not_deny_an_open_incident(desk, monkeypatch, is_database_lost):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.stop()
    if is_database_lost:
        for path in Path(desk.directory).glob("desk.sqlite*"):
            path.unlink()
    desk.start().link.lost_regions.add(0)
    assert desk.http.get("/api/regions/0").json()["sequence"] == 1
    response = desk.http.get("/api/incidents")
    assert response.status_code == 503 or len(response.json()) == 1


@pytest.mark.parametrize("path", ["/api/incidents", "/api/regions/0", "/api/regions/0/decisions"])
def test_a_new_sites_first_request_waits_for_a_late_first_quorum(create_desk, monkeypatch, path):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.001)
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.FIRST_CONTACT_WAIT_FACTOR", 1e6)
    desk = create_desk().start(lost_regions=[0])
    threading.Timer(0.5, desk.link.lost_regions.clear).start()
    assert desk.http.get(path).status_code == 200


def test_an_alarm_is_listed_without_waiting_for_an_unheard_region(create_desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.001)
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.FIRST_CONTACT_WAIT_FACTOR", 1e6)
    desk = create_desk().start(lost_regions=[1])
    threading.Timer(0.5, desk.deliver, [build_decision(0, 1, build_source("0-1"))]).start()
    assert list_ids(desk) == ["0-1"]


@pytest.fixture
def refilling_desk(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.stop()
    for path in Path(desk.directory).glob("desk.sqlite*"):
        path.unlink()
    desk.start().link.lost_regions.add(0)
    return desk


def test_no_incident_is_denied_until_the_decisions_are_back(refilling_desk):
    desk = refilling_desk
    for path in ("/0-1", "/0-9", ".csv", ".geojson"):
        assert desk.http.get(f"/api/incidents{path}").status_code == 503
    result = run_command(desk, "status")
    assert (result.returncode, "incidents UNKNOWN" in result.stdout) == (0, True)
    desk.publish(build_decision(0, 1, build_source("0-1")))
    assert desk.http.get("/api/incidents/0-9").status_code == 404


def list_ids(desk):
    response = desk.http.get("/api/incidents")
    return response.is_success and [item["incident"] for item in response.json()]


def test_a_partial_list_is_marked_in_every_form(refilling_desk):
    desk = refilling_desk
    desk.publish(build_decision(1, 1, build_source("1-1")))
    paths = "incidents", "incidents.csv", "incidents.geojson", "cap", "unverified"

    def list_marks():
        return [desk.http.get(f"/api/{p}").headers.get("X-Incomplete-Regions") for p in paths]

    assert (list_ids(desk), list_marks()) == (["1-1"], ["1"] * 5)
    assert desk.get_json("/api/incidents.geojson")["incomplete_regions"] == [0]
    assert [item["is_complete"] for item in desk.get_json("/api/regions")] == [0, 1, 1, 1]
    assert 'gammamesh_region_incomplete{region="0"} 1.0' in desk.http.get("/metrics").text
    assert "decisions of region 0" in desk.get_json("/api/handover")["problems"][0]
    assert "INCOMPLETE: " in run_command(desk, "status").stdout
    desk.link.lost_regions.clear()
    desk.publish(build_decision(0, 1, build_source("0-1")))
    assert (sorted(list_ids(desk)), list_marks()) == (["0-1", "1-1"], [None] * 5)
    assert desk.get_json("/api/handover")["problems"] == []


def test_a_desk_without_its_disk_region_or_peer_serves_no_older_sequence(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    desk.publish(build_decision(0, 1, build_source("0-1")))
    desk.stop()
    shutil.rmtree(desk.directory)
    desk.start(lost_regions=[0])
    paths = "regions/0", "regions/0?confirm=true", "regions/0/decisions", "incidents", "cap"
    assert [desk.http.get(f"/api/{path}").status_code for path in paths] == [503] * 5
    assert [item["is_complete"] for item in desk.get_json("/api/regions")] == [0, 1, 1, 1]
    result = run_command(desk, "status", "0")
    assert (result.returncode, "INCOMPLETE: " in result.stdout) == (0, True)
    desk.link.lost_regions.clear()
    desk.publish(build_decision(0, 1, build_source("0-1")))
    assert [desk.http.get(f"/api/{path}").status_code for path in paths] == [200] * 5


DECISIONS = [
    build_decision(0, sequence, build_source("0-1", strength_cps=strength_cps))
    for sequence, strength_cps in enumerate((3.6, 40.0), 1)
]


@pytest.fixture
def emptied_pair(desk_pair, monkeypatch):
    """The second desk has lost its disk and region 0, whose incident the first has acknowledged."""
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    monkeypatch.setattr("gammamesh.desk.incidents.peers.WAIT_S", 0.2)
    first, second = desk_pair
    for desk in desk_pair:
        desk.publish(*DECISIONS)
    first.post_action("/api/incidents/0-1/acknowledge")
    second.stop()
    shutil.rmtree(second.directory)
    second.start(lost_regions=[0])
    wait_until(lambda: list_ids(second))
    return desk_pair


def test_a_refilling_desk_takes_the_open_incidents_and_sequences_of_its_peer(emptied_pair):
    first, second = emptied_pair
    second.publish(build_decision(1, 1, build_source("1-1", y_m=600.0)))
    assert list_ids(second) == ["0-1", "1-1"]
    assert second.get_json("/api/incidents/0-1") == first.get_json("/api/incidents/0-1")
    assert "<alert" in second.http.get("/api/incidents/0-1/cap").text
    assert second.http.get("/api/incidents/0-1/history").status_code == 503
    status = second.get_json("/api/regions/0")
    assert (status["sequence"], status["verdict"], status["is_complete"]) == (2, "undecided", False)
    assert status["open_incidents"] == ["0-1"]
    first.stop()
    second.stop()
    assert second.start(lost_regions=[0]).get_json("/api/regions/0")["sequence"] == 2


def test_a_copied_incident_follows_the_peer_until_it_closes(emptied_pair):
    first, second = emptied_pair
    first.publish(build_decision(0, 3, build_source("0-1", strength_cps=400.0)))
    wait_until(lambda: second.get_json("/api/incidents/0-1")["needs_attention"])
    second.post_action("/api/incidents/0-1/disposition", disposition="innocent")
    first.publish(build_decision(0, 4))
    wait_until(lambda: second.get_json("/api/incidents/0-1")["state"] == "closed")


def test_older_decisions_do_not_take_a_copied_incident_back(emptied_pair):
    _, second = emptied_pair
    for decision in DECISIONS:
        second.publish(decision)
        incident = second.get_json("/api/incidents/0-1")
        assert (incident["strength_cps"], incident["attention"]) == (40.0, "acknowledged")
    second.publish(build_decision(0, 3))
    assert second.get_json("/api/incidents/0-1")["state"] == "signal_lost"


def restore_backup(desk, directory):
    """Put `desk` on a new disk, with a backup that lacks its last decision and incident."""
    desk.publish(build_decision(0, 1))
    backup.run_command(directory, desk.directory)
    desk.publish(build_decision(0, 2, build_source("0-2")))
    desk.stop()
    shutil.rmtree(desk.directory)
    restore.run_command(directory, desk.directory)


def test_a_restored_desk_serves_no_older_sequence(desk, monkeypatch, tmp_path):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    monkeypatch.setattr("gammamesh.desk.service.INSPECTION_INTERVAL_S", 0.05)
    restore_backup(desk, tmp_path / "backup")
    paths = "regions/0", "regions/0/decisions", "incidents", "cap"
    for _ in range(2):
        desk.stop()
        desk.start(lost_regions=[0])
        assert [desk.http.get(f"/api/{path}").status_code for path in paths] == [503] * 4
        assert [item["is_complete"] for item in desk.get_json("/api/regions")] == [0, 1, 1, 1]
    desk.publish(build_decision(1, 1))
    assert list_positions(read_events(desk, 1)) == [(1, 1)]
    desk.publish(build_decision(0, 2, build_source("0-2")))
    desk.link.lost_regions.clear()
    assert list_ids(desk) == ["0-2"]
    wait_until(lambda: not desk.desk.store._load_state(4).unknown_regions)
    desk.stop()
    assert desk.start(lost_regions=[0]).get_json("/api/regions/0")["is_complete"]


def test_two_restored_desks_do_not_vouch_for_each_other(desk_pair, monkeypatch, tmp_path):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    for index, desk in enumerate(desk_pair):
        restore_backup(desk, tmp_path / f"backup-{index}")
    first, second = desk_pair
    second.start(lost_regions=[0]).publish(build_decision(0, 2))
    first.start(lost_regions=[0])
    wait_until(lambda: first.get_json("/api/regions")[0]["sequence"] == 2)
    assert first.http.get("/api/regions/0").status_code == 503


def test_a_desk_that_restarts_during_its_refill_serves_no_older_sequence(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    desk.desk.mirror.handle_witness(0, WitnessedCommits(1, 900, 9))
    desk.publish(build_decision(0, 1))
    desk.stop()
    assert desk.start(lost_regions=[0]).http.get("/api/incidents").status_code == 503
