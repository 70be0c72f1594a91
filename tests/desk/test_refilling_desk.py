"""A desk that has lost its database, but knows the sequence that it had published."""

from pathlib import Path

import pytest

from tests.desk.scripted_desk import build_decision, build_source

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-refilling-desk-omits-incidents.md"
)


@pytest.mark.parametrize("is_database_lost", [False, pytest.param(True, marks=OPEN_BUG)])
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
