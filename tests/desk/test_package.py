"""The evidence package, as SandiaSpecUtils and `sha256sum` read it."""

import io
import json
import subprocess
import zipfile

import pytest
import SpecUtils
from lxml import etree, html
from msgspec.structs import replace

from gammamesh.desk.documents.cited_readings import select_decisions
from gammamesh.model.checksum import SHORT_MODULUS, compute_evidence_checksum
from gammamesh.model.decision import BatchReference
from gammamesh.simulator.processes import GAMMAMESH_COMMAND
from tests.desk.scripted_desk import (
    CREDENTIALS,
    build_decision,
    build_plan,
    build_source,
    wait_until,
)
from tests.desk.test_attachments import CONTENT, SHA256, SPECTRUM, attach_file

MARKUP = '</Remark><script>alert("&")</script>'
N42_NAME = "incident-0-1.n42"


def compute_count(slot, time_s):
    return 0 if time_s % 11 == 0 else (slot * 131 + time_s) % 50_000


def list_cited_keys(decision):
    return [(b.slot, at_s) for b in decision.batches for at_s in range(b.first_s, b.last_s + 1)]


def build_alarm(sequence, first_s, slots=(0, 1, 62), duration_s=30, region=0):
    """The last of `slots` is not cited in the middle third."""
    last_s, third_s = first_s + duration_s - 1, duration_s // 3
    batches = (
        *(BatchReference(slot, first_s, last_s) for slot in slots[:-1]),
        BatchReference(slots[-1], first_s, first_s + third_s - 1),
        BatchReference(slots[-1], last_s - third_s + 1, last_s),
    )
    source = build_source("0-1", first_s=first_s, last_s=last_s)
    decision = build_decision(region, sequence, source, batches=batches)
    readings = [(*key, compute_count(*key)) for key in list_cited_keys(decision)]
    checksum = compute_evidence_checksum(*zip(*readings, strict=True), SHORT_MODULUS)
    return replace(decision, evidence_checksum=checksum)


ALARMS = [build_alarm(1, 3500), build_alarm(2, 3520), build_alarm(3, 3600), build_alarm(4, 3700)]


def serve_readings(desk, missing_keys=(), silent_regions=(), silent_second=-1):
    """Return the list that collects each requested (slot, second)."""
    requested_keys = []

    def request_readings(region, slots, first_s, last_s, now, callback, time_mapping):
        keys = [(slot, time_s) for slot in slots for time_s in range(first_s, last_s + 1)]
        requested_keys.extend(keys)
        readings = [(*key, compute_count(*key)) for key in keys if key not in missing_keys]
        if region not in silent_regions and not first_s <= silent_second <= last_s:
            callback(None if region in desk.link.lost_regions else readings)

    desk.link.request_readings = request_readings
    return requested_keys


def fetch_package(desk, **parameters):
    response = desk.http.get("/api/incidents/0-1/package", params=parameters).raise_for_status()
    archive = zipfile.ZipFile(io.BytesIO(response.content))
    assert ("X-Omission-Count" in response.headers) == ("INCOMPLETE.txt" in archive.namelist())
    return archive


def read_measurements(archive, directory, name=N42_NAME):
    """Return the foreground's and the background's measurements."""
    file = SpecUtils.SpecFile()
    file.loadFile(archive.extract(name, directory), SpecUtils.ParserType.Auto)
    return (
        [item for item in file.measurements() if item.sourceType() == source_type]
        for source_type in (SpecUtils.SourceType.Foreground, SpecUtils.SourceType.Background)
    )


def list_counts(measurements):
    remarks = (next(r for r in item.remarks() if "Site second" in r) for item in measurements)
    return sorted(
        (item.detectorName(), int(remark.split()[-1]), item.gammaCountSum())
        for item, remark in zip(measurements, remarks, strict=True)
    )


def test_specutils_returns_every_cited_count_and_no_other(desk, tmp_path):
    requested_keys = serve_readings(desk, missing_keys={(0, 3450)})
    desk.publish(*ALARMS)
    archive = fetch_package(desk)
    foreground, background = read_measurements(archive, tmp_path)
    detectors = desk.plan.layouts[0].detectors
    keys = {key for decision in ALARMS for key in list_cited_keys(decision)}
    assert list_counts(foreground) == sorted(
        (detectors[slot].id, time_s, compute_count(slot, time_s)) for slot, time_s in keys
    )
    assert len(requested_keys) == len(set(requested_keys))
    assert "INCOMPLETE.txt" not in archive.namelist()
    first = next(item for item in background if item.detectorName() == detectors[0].id)
    total = sum(compute_count(0, time_s) for time_s in range(3430, 3490) if time_s != 3450)
    assert (first.gammaCountSum(), first.liveTime(), len(background)) == (total, 59, 3)
    positions = {(item.detectorName(), item.latitude(), item.longitude()) for item in foreground}
    convert = desk.desk.geography.convert_to_degrees
    assert positions == {
        (item.id, *convert(item.x_m, item.y_m)) for item in map(detectors.__getitem__, (0, 1, 62))
    }
    decisions = json.loads(archive.read("decisions.json"))
    assert decisions == desk.get_json("/api/regions/0/decisions")


@pytest.mark.parametrize("crs", [build_plan().crs, None], ids=["crs", "no-crs"])
def test_any_detector_id_and_text_stays_text(create_desk, tmp_path, crs):
    plan, ids = build_plan(crs=crs), ["12", "Gate <1>", "Gate &1;", "neutron", "AaN", "Aa", "é"]
    detectors = list(plan.layouts[0].detectors)
    for slot, detector_id in enumerate(ids):
        detectors[slot] = replace(detectors[slot], id=detector_id, place=MARKUP)
    layouts = (replace(plan.layouts[0], detectors=tuple(detectors)), *plan.layouts[1:])
    desk = create_desk(plan=replace(plan, layouts=layouts)).start()
    serve_readings(desk)
    alarm = build_alarm(1, 3500, range(len(ids)))
    desk.publish(alarm)
    desk.post_action("/api/incidents/0-1/notes", MARKUP, text=MARKUP)
    archive = fetch_package(desk)
    foreground, _ = read_measurements(archive, tmp_path)
    assert sorted(item.gammaCountSum() for item in foreground) == sorted(
        compute_count(*key) for key in list_cited_keys(alarm)
    )
    root = etree.fromstring(archive.read(N42_NAME))
    assert [item.text for item in root.iter("{*}RadDetectorName")] == ids
    locations = {item.text for item in root.iter("{*}LocationDescription")}
    assert ("Site grid x_m=100.00,y_m=120.00" in locations) == (crs is None)
    page = html.fromstring(archive.read("report.html"))
    assert (page.findall(".//script"), page.text_content().count(MARKUP)) == ([], 2)


def test_a_missing_second_is_absent_and_is_reported(desk, tmp_path):
    serve_readings(desk, missing_keys={(1, 3510)})
    desk.publish(ALARMS[0])
    archive = fetch_package(desk)
    keys = [item[:2] for item in list_counts(next(read_measurements(archive, tmp_path)))]
    assert (len(keys), ("d1", 3510) in keys) == (79, False)
    assert b"0/1: 1 cited readings are missing" in archive.read("INCOMPLETE.txt")


def test_counts_that_differ_from_the_alarms_are_reported(desk):
    desk.publish(ALARMS[0])
    assert b"the cited counts have changed" in fetch_package(desk).read("INCOMPLETE.txt")


def test_a_silent_region_costs_only_its_own_readings(desk, tmp_path):
    serve_readings(desk, silent_regions={1})
    desk.publish(ALARMS[0], build_alarm(1, 3600, region=1))
    archive = fetch_package(desk, timeout_s=1)
    assert len(next(read_measurements(archive, tmp_path))) == 80
    expected_text = (
        "The readings of decisions 1/1 are missing: region 1 had not sent them after 1 s."
    )
    assert archive.read("INCOMPLETE.txt").decode() == expected_text + "\n"
    assert expected_text in archive.read("report.html").decode()


def test_a_long_incident_adds_the_newest_decisions_that_fit():
    first, *others = (build_alarm(i + 1, 100 * i, range(50), 60) for i in range(10))
    selected = select_decisions([first, others[-1]], reversed(others))
    assert [item.sequence for item in selected] == [9]


def test_a_long_incident_has_the_readings_of_the_decisions_that_it_lists(
    desk, tmp_path, monkeypatch
):
    """The desk reads its newest decisions from memory, and returns those before the stored ones."""
    monkeypatch.setattr("gammamesh.desk.documents.cited_readings.MAX_READING_COUNT", 250)
    serve_readings(desk)
    alarms = [build_alarm(index + 1, 3000 + 50 * index) for index in range(12)]
    desk.publish(*alarms)
    archive = fetch_package(desk)
    assert [item["sequence"] for item in json.loads(archive.read("decisions.json"))] == [1, 11, 12]
    seconds = {item[1] for item in list_counts(next(read_measurements(archive, tmp_path)))}
    assert seconds == {key[1] for index in (0, 10, 11) for key in list_cited_keys(alarms[index])}


def test_a_slow_radio_costs_first_the_optional_readings(desk):
    serve_readings(desk, silent_second=3600)
    desk.publish(*ALARMS)
    archive = fetch_package(desk, timeout_s=2)
    assert [item["sequence"] for item in json.loads(archive.read("decisions.json"))] == [1, 4]
    assert archive.read("report.html").count(b"Not included") == 2
    assert "INCOMPLETE.txt" not in archive.namelist()


def run_package_command(desk, directory, *arguments):
    options = ["--url", desk.url, "--token", CREDENTIALS.viewer_token]
    command = [*GAMMAMESH_COMMAND, "package", *arguments, *options]
    return subprocess.run(command, cwd=directory, capture_output=True, text=True)


def test_the_command_writes_a_package_whose_checksums_cover_every_file(desk, tmp_path):
    serve_readings(desk)
    desk.publish(*ALARMS)
    for content, name in (CONTENT, "é" * 250 + ".bin"), (SPECTRUM, "a.spe"), (b"<", "a.spe"):
        attach_file(desk, content, name).raise_for_status()
    result = run_package_command(desk, tmp_path, "0-1")
    assert (result.returncode, result.stdout) == (0, "incident-0-1.zip\n")
    archive = zipfile.ZipFile(tmp_path / "incident-0-1.zip")
    archive.extractall(tmp_path / "files")
    output = subprocess.check_output(["sha256sum", "--check", "SHA256SUMS"], cwd=tmp_path / "files")
    assert output.count(b": OK\n") == len(archive.namelist()) - 1 == 9
    assert archive.read(f"attachments/01-{'é' * 50}.bin") == CONTENT
    assert archive.read("report.html").count(b'alt="Spectrum"') == 1
    for arguments, cause in (["0-1"], "or --force"), (["../a"], "expected an incident's id"):
        result = run_package_command(desk, tmp_path, *arguments)
        assert (result.returncode, cause in result.stderr) == (2, True)


def test_the_command_keeps_an_incomplete_package_and_says_what_it_lacks(desk, tmp_path):
    desk.publish(ALARMS[0])
    attach_file(desk).raise_for_status()
    (desk.directory / "attachments" / SHA256).unlink()
    desk.link.lost_regions.add(0)
    result = run_package_command(desk, tmp_path, "0-1", "-o", "a.zip")
    assert result.returncode == 1
    for cause in "region 0 or a neighbor did not answer", "no intact copy of photo.bin":
        assert cause in result.stderr
    assert "records.json" in zipfile.ZipFile(tmp_path / "a.zip").namelist()


@pytest.mark.parametrize("is_drill", [False, True])
def test_a_package_is_an_exercise_if_its_incident_was_one(create_desk, is_drill):
    desk = create_desk(is_drill=is_drill).start()
    desk.publish(build_alarm(1, 3700))
    wait_until(
        lambda: desk.desk.log.by_kind["drill"] if is_drill else desk.desk.outbox.notifications
    )
    desk.options["is_drill"] = not is_drill
    desk.restart()
    serve_readings(desk)
    assert (b"EXERCISE" in fetch_package(desk).read("report.html")) == is_drill
