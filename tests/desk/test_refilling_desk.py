"""A desk that has lost its database, but knows the sequence that it had published."""

from pathlib import Path

import pytest

from tests.desk.scripted_desk import build_decision, build_source
from tests.desk.test_commands import run_command

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-refilling-desk-omits-incidents.md"
)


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


@pytest.mark.parametrize("incident_id", ["1-1", pytest.param("0-1", marks=OPEN_BUG)])
def test_a_refilling_desk_lists_each_open_incident(refilling_desk, incident_id):
    refilling_desk.publish(build_decision(1, 1, build_source("1-1")))
    assert incident_id in [item["incident"] for item in refilling_desk.get_json("/api/incidents")]
