"""What a desk still gets wrong after a restart."""

import shutil

import pytest

from tests.desk.scripted_desk import build_decision, build_source

ALARM = build_decision(0, 1, build_source("0-1"))


@pytest.mark.xfail(strict=True, reason="only the unreachable region has the newer decision")
def test_desk_without_its_disk_or_region_serves_no_older_sequence(desk, monkeypatch):
    monkeypatch.setattr("gammamesh.desk.mirror.statuses.START_WAIT_S", 0.0)
    desk.publish(ALARM)
    desk.stop()
    shutil.rmtree(desk.directory)
    desk.start().link.lost_regions.add(0)
    response = desk.http.get("/api/regions/0")
    assert response.status_code == 503 or response.json()["sequence"] == 1
