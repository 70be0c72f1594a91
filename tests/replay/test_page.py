"""`replay --report` from a port's files to the page."""

import base64
import csv
import json

import lxml.html
import numpy as np
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from gammamesh.cli.main import build_application
from gammamesh.engine import RegionMonitor
from gammamesh.model.errors import InputError
from gammamesh.model.status import DetectorFault

FIRST_S, CALIBRATION_S, DURATION_S = 1_800_000_000, 1200, 2400
ORIGIN_M = np.array([594_000.0, 5_748_000.0])
POSITIONS_M = 35.0 * np.array([(column, row) for column in range(7) for row in range(7)])
SOURCE_M, ONSET_S, REMOVAL_S = np.array([120.0, 90.0]), 1500, 1900
DEAD_ROW = 48
MARKUP = "<script>alert(1)</script> & $x_1$ 東"
IDS = [f"{MARKUP}{row}" for row in range(len(POSITIONS_M))]


@pytest.fixture
def directory(tmp_path):
    rates_cps = np.full((DURATION_S, len(IDS)), 30.0)
    rates_cps[ONSET_S:REMOVAL_S] += 20 * 641 / (((POSITIONS_M - SOURCE_M) ** 2).sum(axis=1) + 16)
    counts = np.random.default_rng(1).poisson(rates_cps).astype(object)
    counts[2000:, DEAD_ROW] = ""
    tables = {
        "site.csv": [("id", "x_m", "y_m"), *zip(IDS, *(POSITIONS_M + ORIGIN_M).T, strict=True)],
        "counts.csv": [("time_s", *IDS), *((FIRST_S + t, *row) for t, row in enumerate(counts))],
    }
    for name, rows in tables.items():
        with (tmp_path / name).open("w", newline="", encoding="utf-8") as file:
            csv.writer(file).writerows(rows)
    return tmp_path


def run_replay(directory, *options):
    arguments = ["replay", directory / "site.csv", directory / "counts.csv", "--crs", "EPSG:32631"]
    arguments += ["--calibration-s", CALIBRATION_S, *options]
    application = build_application("replay")
    return CliRunner().invoke(application, list(map(str, arguments)), catch_exceptions=False)


def list_rows(page, table_xpath):
    return [[cell.text_content() for cell in row] for row in page.xpath(f"{table_xpath}/tr[td]")]


def test_the_page_shows_the_incident_and_the_faults_and_loads_nothing(directory, monkeypatch):
    get_health, faults = RegionMonitor.get_health, ((3, DetectorFault.MOVING_AVERAGE),)
    monkeypatch.setattr(
        RegionMonitor, "get_health", lambda self: replace(get_health(self), detector_faults=faults)
    )
    result = run_replay(directory, "--report", directory / "report.html")
    records = [json.loads(line) for line in result.stdout.splitlines()]
    source = [item for record in records for item in record["sources"]][-1]
    page = lxml.html.parse(directory / "report.html").getroot()

    ((name, alarm_time, position, degrees, *_, outcome),) = list_rows(page, "//*[@id='incidents']")
    assert (name, position) == (source["incident"], f"{source['x_m']:.1f}, {source['y_m']:.1f}")
    assert alarm_time.startswith("2027-01-15 08:25:") and outcome.startswith("signal lost")
    assert [float(text) for text in degrees.split(",")] == pytest.approx([51.876, 4.367], abs=0.001)
    assert [row[0] for row in list_rows(page, "//*[@class='faults']")] == [IDS[3], IDS[DEAD_ROW]]
    assert not page.xpath("//script | //link | //a[not(starts-with(@href, '#'))]")
    images = [url.removeprefix("data:image/svg+xml;base64,") for url in page.xpath("//@src")]
    assert [b"<svg" in base64.b64decode(image) for image in images] == [True] * 3

    assert f"Incident {name} at {alarm_time}" in result.stderr
    assert f"Detector {IDS[3]} appears to report a moving average" in result.stderr
    assert f"Detector {IDS[DEAD_ROW]} sends no readings" in result.stderr
    assert "\x1b" not in result.stderr


def test_sampling_the_health_changes_no_decision(directory, monkeypatch):
    expected = run_replay(directory).stdout
    monkeypatch.setattr("gammamesh.cli.replay.HEALTH_SAMPLE_COUNT", 1)
    assert run_replay(directory).stdout == expected


def test_a_replay_of_one_second_has_a_page(directory):
    run_replay(directory, "--calibration-s", DURATION_S - 1, "--report", directory / "report.html")
    assert "No alarm was raised" in (directory / "report.html").read_text()


@pytest.mark.parametrize("name", ["counts.csv", "missing/report.html"])
def test_a_bad_report_path_is_refused_and_no_input_is_overwritten(directory, name):
    data = (directory / "counts.csv").read_bytes()
    with pytest.raises(InputError, match=f"--report .*{name}"):
        run_replay(directory, "--report", directory / name)
    assert (directory / "counts.csv").read_bytes() == data


@pytest.mark.parametrize(
    ("options", "expected_zone", "expected_shift_s"),
    [([], "", 3600), (["--time-zone", "Europe/Amsterdam"], " CET", 0)],
)
def test_local_times_are_shown_as_logged(directory, options, expected_zone, expected_shift_s):
    header, *rows = (directory / "counts.csv").read_text("utf-8").splitlines()
    del rows[2100:2200]
    for index, (time_s, _, cells) in enumerate(row.partition(",") for row in rows):
        rows[index] = f"{np.datetime64(int(time_s) + 3600, 's')},{cells}"
    (directory / "counts.csv").write_text("\n".join([header, *rows]), "utf-8")
    result = run_replay(directory, "--report", directory / "report.html", *options)
    page = lxml.html.parse(directory / "report.html").getroot()

    first_s = json.loads(result.stdout.splitlines()[0])["time_s"] - expected_shift_s
    assert 0 <= first_s - FIRST_S - CALIBRATION_S < 100
    period = f"from 2027-01-15 09:35:00{expected_zone} to 2027-01-15 09:36:39{expected_zone}"
    assert list_rows(page, "//*[@id='outages']") == [[period, "100 s"]]
    ((detector_id, *_, seen),) = list_rows(page, "//*[@class='faults']")
    assert detector_id == IDS[DEAD_ROW]
    assert seen.startswith(f"from 2027-01-15 09:33:20{expected_zone} to ")
    assert f"Site outage: no detector works {period}." in result.stderr


def test_a_source_among_dead_detectors_is_unwatched(directory):
    rows = list(csv.reader((directory / "counts.csv").read_text("utf-8").splitlines()))
    for row in rows[1 + 1400 : 1 + 2000]:
        row[1:36] = [""] * 35
    with (directory / "counts.csv").open("w", newline="", encoding="utf-8") as file:
        csv.writer(file).writerows(rows)
    result = run_replay(directory, "--report", directory / "report.html")
    page = lxml.html.parse(directory / "report.html").getroot()
    period = "from 2027-01-15 08:23:20 UTC to 2027-01-15 08:33:19 UTC"
    assert "unwatched 50.0%" in result.stderr
    assert f"Region 0 is unwatched {period}" in result.stderr
    assert page.xpath("//div[b='50.0%']")[0].text_content().endswith("unwatched in some region")
    assert [(row[0], row[-1]) for row in list_rows(page, "//*[@id='unwatched']")] == [("0", period)]


def test_outlines_name_the_place_of_an_incident(directory):
    ring = np.add(ORIGIN_M, [(60, 30), (180, 30), (180, 150), (60, 150), (60, 30)]).tolist()
    geometry = {"type": "Polygon", "coordinates": [ring]}
    feature = {"type": "Feature", "properties": {"name": MARKUP}, "geometry": geometry}
    (directory / "outlines.json").write_text(json.dumps(feature))
    options = ["--report", directory / "report.html", "--outlines", directory / "outlines.json"]
    result = run_replay(directory, *options)
    page = lxml.html.parse(directory / "report.html").getroot()
    ((*_, location, _),) = list_rows(page, "//*[@id='incidents']")
    assert location.startswith(f"{MARKUP}, ") and f" cps, {location}; " in result.stderr
    assert not page.xpath("//script")
