"""Incidents of a drill or a simulation that are announced as real, and a finished run's times."""

import io
import re
import zipfile
from datetime import datetime

import pytest

from gammamesh.planning.deployment.plan_files import read_desk_plan
from gammamesh.runtime.files import write_json
from gammamesh.simulator.control import ControlDirectory
from gammamesh.simulator.processes import ClusterFile, build_process_record
from tests.compatibility.release import extract_release
from tests.desk.conftest import create_desk, isolated_pair  # noqa: F401
from tests.desk.scripted_desk import wait_until
from tests.desk.test_exercise import run_desk
from tests.desk.test_exercise_status import read_cap_status, start_exercise


@pytest.mark.xfail(raises=AssertionError, reason="a drill ends without a question")
def test_an_open_incident_of_a_drill_stays_an_exercise(isolated_pair):  # noqa: F811
    desk = isolated_pair.desks[0]
    start_exercise(desk, is_drill=True)
    desk.options["is_drill"] = False
    desk.restart()
    desk.post_action("/api/incidents/0-1/disposition", disposition="threat")
    wait_until(lambda: len(desk.desk.outbox.notifications) > 1)
    assert read_cap_status(desk) == "Exercise"


@pytest.mark.xfail(raises=AssertionError, reason="the console anchors its clock at the present")
def test_the_console_dates_an_alarms_readings_before_the_alarm(tmp_path):
    directory = extract_release(tmp_path) / "cluster"
    record = build_process_record(read_desk_plan(directory / "plan")[0], directory)
    clock = ControlDirectory(directory / "control").read_clock()
    write_json(directory / "cluster.json", ClusterFile("", "", "", "", clock, [record]))
    with run_desk(directory, directory / "desk-0/desk.json", "console", ".") as (_, client):
        incident = wait_until(lambda: client.get("/api/incidents").json())[0]["incident"]
        response = client.get(f"/api/incidents/{incident}/package").raise_for_status()
    with zipfile.ZipFile(io.BytesIO(response.content)) as archive:
        text = archive.read(next(name for name in archive.namelist() if ".n42" in name)).decode()
    first_reading_at, alarm_at = (
        datetime.fromisoformat(re.search(f"{tag}>([^<]+)", text)[1])
        for tag in (r"Foreground</MeasurementClassCode>\s*<StartDateTime", "<RadAlarmDateTime")
    )
    assert first_reading_at <= alarm_at
