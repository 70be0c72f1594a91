"""The dates and the exercise mark of a run that is opened later."""

import io
import re
import zipfile
from datetime import datetime
from unittest import mock

from gammamesh.cli import console
from gammamesh.planning.deployment.plan_files import read_desk_plan
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.files import write_json
from gammamesh.simulator.control import ControlDirectory
from gammamesh.simulator.processes import ClusterFile, build_process_record
from tests.compatibility.release import extract_release
from tests.desk.scripted_desk import wait_until
from tests.desk.test_exercise import run_desk


def extract_run(tmp_path):
    directory = extract_release(tmp_path) / "cluster"
    record = build_process_record(read_desk_plan(directory / "plan")[0], directory)
    clock = ControlDirectory(directory / "control").read_clock()
    write_json(directory / "cluster.json", ClusterFile("", "", "", "", clock, [record]))
    return directory


def test_the_console_dates_an_alarms_readings_before_the_alarm(tmp_path):
    directory = extract_run(tmp_path)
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


def test_the_console_does_not_end_a_runs_simulation(tmp_path):
    """A desk that is not simulated stores the record `simulation_end`."""
    with mock.patch.object(console, "run_desk") as run_desk_mock:
        console.run_command(extract_run(tmp_path), port=0)
    assert run_desk_mock.call_args.args[2].is_simulated


def test_a_resumed_clock_converts_each_time_by_its_own_run():
    clock = SiteClock(1.0, 300, 9000, SiteClock(2.0, 200, 5000, SiteClock(10.0, 100, 1000)))
    site_times_s, unix_times_s = [50, 150, 250, 350], [995, 1005, 5025, 9050]
    assert list(map(clock.convert_site_time, site_times_s)) == unix_times_s
    assert list(map(clock.convert_unix_time, unix_times_s)) == site_times_s
    assert clock.convert_unix_time(3000) == 200
