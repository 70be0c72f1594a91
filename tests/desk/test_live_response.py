"""One response on a live demo, through its user interfaces: class, patrol, package and report."""

import csv
import hashlib
import json
import math
import re
import subprocess
import zipfile

import httpx
import msgspec
import pytest
from playwright.sync_api import expect
from pyproj import Geod

from gammamesh.model.reading import NO_READING
from gammamesh.simulator.processes import GAMMAMESH_COMMAND, ClusterFile
from tests.desk.chromium import open_operator_console
from tests.desk.scripted_desk import wait_until
from tests.desk.test_attachments import SPECTRUM
from tests.desk.test_package import list_counts, read_measurements

pytestmark = [pytest.mark.browser, pytest.mark.live]

GEOD = Geod(ellps="WGS84")
TIMEOUT_S = 180
STRENGTH_CPS = 40
QUIET_DURATION_S = 75
"""A package's background is the 60 s that end 10 s before the onset."""
POSITIONS_M = {"patient": (70, 80), "fertilizer": (290, 90), "shielded_caesium": (170, 290)}
EXPECTED_CLASSES = {"patient": "medical", "fertilizer": "norm", "shielded_caesium": "industrial"}
DISPOSITIONS = {
    "patient": ("innocent", "medical"),
    "fertilizer": ("innocent", "norm"),
    "shielded_caesium": ("threat", "illicit"),
}


class Demo:
    def __init__(self, directory):
        self.directory = directory
        self.description = msgspec.json.decode(
            (directory / "cluster.json").read_bytes(), type=ClusterFile
        )
        headers = {"Authorization": f"Bearer {self.description.token}"}
        self.http = httpx.Client(
            base_url=self.description.desk_url, headers=headers, trust_env=False, timeout=60
        )

    def get_json(self, path):
        return self.http.get(path).raise_for_status().json()

    def post_json(self, path, **fields):
        return self.http.post(path, json=fields).raise_for_status().json()

    def run_command(self, *arguments):
        subprocess.run([*GAMMAMESH_COMMAND, *arguments, "--data", self.directory], check=True)

    def read_recorded_counts(self):
        """Return what each detector has counted so far, by (detector id, site second)."""
        with (self.directory / "site.csv").open() as file:
            ids = [row["id"] for row in csv.DictReader(file)]
        text = (self.directory / "detectors-0" / "history.csv").read_text()
        rows = csv.reader(text[: text.rindex("\n")].splitlines())
        return {
            (ids[int(row[1])], int(row[2])): int(row[3])
            for row in rows
            if row[0] == "stamp" and int(row[3]) != NO_READING
        }

    def find_incidents(self):
        """Return the open incident within 25 m of each planted source, by the source's kind."""
        return {
            kind: incident
            for incident in self.get_json("/api/incidents")
            for kind, position in POSITIONS_M.items()
            if math.dist(position, (incident["x_m"], incident["y_m"])) < 25
        }

    def read_classes(self):
        return {
            kind: incident["identification"] and incident["identification"]["class"]
            for kind, incident in self.find_incidents().items()
        }


@pytest.fixture
def demo(browser, tmp_path):
    directory = tmp_path / "demo"
    options = "--detectors 100 --sources 0 --seed 5 --port 0 --speed 4 --record-history"
    command = [*GAMMAMESH_COMMAND, "demo", *options.split(), "--data", directory]
    with subprocess.Popen(command) as process:
        try:
            wait_until((directory / "cluster.json").exists, TIMEOUT_S)
            demo = Demo(directory)
            with demo.http:
                yield demo
        finally:
            process.terminate()


def follow_bearing(phone, longitude, latitude):
    """Move as the phone's page directs, 50 m at a time. Return the last position."""
    guidance = phone.locator("#guidance strong")
    for _ in range(12):
        phone.context.set_geolocation({"latitude": latitude, "longitude": longitude, "accuracy": 4})
        expect(phone.locator("main")).to_contain_text(f"You: {latitude:.5f}, {longitude:.5f}")
        if not (match := re.match(r"(\d+) m · (\d+)°", text := guidance.inner_text())):
            break
        longitude, latitude, _ = GEOD.fwd(
            longitude, latitude, int(match[2]), min(50, int(match[1]))
        )
    assert text == "Inside the circle"
    return longitude, latitude


def check_package(demo, incident_id, directory):
    path = directory / "package.zip"
    demo.run_command("package", incident_id, "--output", path)
    archive, recorded_counts = zipfile.ZipFile(path), demo.read_recorded_counts()
    checksums = dict(
        line.split("  ")[::-1] for line in archive.read("SHA256SUMS").decode().splitlines()
    )
    assert checksums == {
        name: hashlib.sha256(archive.read(name)).hexdigest()
        for name in archive.namelist()
        if name != "SHA256SUMS"
    }
    assert archive.read("attachments/01-van.spe") == SPECTRUM
    assert json.loads(archive.read("identification.json"))["result"]["class"] == "industrial"
    decisions = json.loads(archive.read("decisions.json"))
    first_alarm = demo.get_json(f"/api/incidents/{incident_id}/history")[0]
    assert decisions[0]["sequence"] == first_alarm["sequence"]
    cited_keys = {
        (batch["detector"], time_s)
        for decision in decisions
        for batch in decision["batches"]
        for time_s in range(batch["first_s"], batch["last_s"] + 1)
    }
    foreground, background = read_measurements(archive, directory, f"incident-{incident_id}.n42")
    assert list_counts(foreground) == sorted((*key, recorded_counts[key]) for key in cited_keys)
    onset_s = json.loads(archive.read("incident.json"))["first_s"]
    assert {item.detectorName() for item in background} >= {key[0] for key in cited_keys}
    for item in background:
        keys = ((item.detectorName(), time_s) for time_s in range(onset_s - 70, onset_s - 10))
        counts = [recorded_counts[key] for key in keys if key in recorded_counts]
        assert (item.gammaCountSum(), item.liveTime()) == (sum(counts), len(counts))


def test_three_sources_are_classified_reached_packaged_and_reported(demo, page, phone, tmp_path):
    demo.description.clock.sleep_until(demo.description.clock.site_origin_s + QUIET_DURATION_S)
    for kind, (x_m, y_m) in POSITIONS_M.items():
        position = {"x_m": x_m, "y_m": y_m, "strength_cps": STRENGTH_CPS}
        demo.post_json("/api/exercise", action="plant_source", kind=kind, **position)
    wait_until(lambda: demo.read_classes() == EXPECTED_CLASSES, TIMEOUT_S)
    incidents = demo.find_incidents()
    threat = incidents["shielded_caesium"]

    open_operator_console(page, demo.description.desk_url, demo.description.token)
    page.locator(".card.incident", has_text="Cs-137").get_by_role("button", name="Dispatch").click()
    phone.goto(page.locator("#panel").get_by_role("link", name="Open").get_attribute("href"))
    expect(phone.locator("main")).to_contain_text("Cs-137")
    center = threat["longitude"], threat["latitude"]
    arrival = follow_bearing(phone, *GEOD.fwd(*center, 130, 300)[:2])
    assert GEOD.inv(*center, *arrival)[2] < 25
    phone.get_by_role("button", name="On scene").tap()
    expect(page.locator("#panel")).to_contain_text("Patrol 1 on scene")
    file = {"name": "van.spe", "mimeType": "text/plain", "buffer": SPECTRUM}
    phone.get_by_label("Send a file").set_input_files(file)
    expect(phone.locator("#reports .record")).to_have_count(2)

    for kind, (disposition, cause) in DISPOSITIONS.items():
        path = f"/api/incidents/{incidents[kind]['incident']}/disposition"
        demo.post_json(path, operator="Operator 1", disposition=disposition, cause=cause)
    check_package(demo, threat["incident"], tmp_path)

    demo.run_command("report", "--output", tmp_path / "report")
    with (tmp_path / "report.csv").open(encoding="utf-8-sig") as report_file:
        rows = list(csv.reader(report_file))
    counts = {
        (table, row): int(value)
        for category, table, row, column, value in rows
        if (category, column) == ("exercises", "count") and table in ("cause", "class")
    }
    assert counts == {
        **{("cause", cause): 1 for _, cause in DISPOSITIONS.values()},
        **{("class", name): 1 for name in EXPECTED_CLASSES.values()},
    }
