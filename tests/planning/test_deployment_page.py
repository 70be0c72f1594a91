"""Runs the manual's deployment commands, from a GIS export and a week of logs."""

import csv
import json
import math
import os
import re
import signal
import subprocess
import sys
import textwrap
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyproj
import pytest

from gammamesh.planning.deployment.plan_files import read_calibration, read_process_plan
from tests.planning.sites import build_lattice

pytestmark = [pytest.mark.live, pytest.mark.long]

DOCS_DIRECTORY = Path(__file__).parents[2] / "docs"
PAGES = ("quickstart.md", "deployment.md", "site-changes.md")
HEADINGS = ("Try your own site", "1. Check", "2. Plan", "Revise the plan")
"""The other sections show a file, or change the machine as root."""
ORIGIN_M = np.array([592_000.0, 5_750_000.0])
SOURCE_M = np.add(ORIGIN_M, (200, 150))
FIRST_S, DAY_S, INTERVAL_S = 1_790_035_200, 86_400, 60
ONSET_S = FIRST_S + 3 * DAY_S + 7200
END_S = ONSET_S + 3600
FILL_HOSTS = r"""
fill_hosts() {
    awk -F, -v OFS=, '$3 == "" { $3 = $1 ".test"; if ($2 == "node") $5 = $1 } 1' "$1" > filled
    mv filled "$1"
}
"""


def extract_script():
    """Return the pages' code blocks, with a command for each `# fill in FILE`."""
    manual = "".join((DOCS_DIRECTORY / page).read_text() for page in PAGES)
    sections = re.split(r"^#+ ", manual, flags=re.MULTILINE)
    text = "".join(section for section in sections if section.startswith(HEADINGS))
    code = textwrap.dedent("".join(re.findall(r"^    .*\n", text, flags=re.MULTILINE)))
    return FILL_HOSTS + re.sub(r"# fill in (\S+)", r"\nfill_hosts \1", code)


def list_names(count):
    return [f"Quay {row // 10 + 1}/{row % 10 + 1}" for row in range(count)]


def write_gis_export(path, points_m):
    to_degrees = pyproj.Transformer.from_crs("EPSG:32631", "EPSG:4326", always_xy=True)
    with path.open("w", encoding="utf-8-sig", newline="") as file:
        writer = csv.writer(file)
        writer.writerow(["X", "Y", "fid", "Name", "Height", "Installed"])
        for row, name in enumerate(list_names(len(points_m))):
            degrees = [f"{value:.8f}" for value in to_degrees.transform(*points_m[row])]
            writer.writerow([*degrees, row + 1, name, 5, "2026/03/01"])


def write_logs(directory, points_m, generator):
    """Write a file a day of sums over INTERVAL_S, with jittered Unix milliseconds."""
    directory.mkdir()
    backgrounds_cps = generator.uniform(25, 35, len(points_m))
    excess_cps = 15 * 25**2 / (((points_m - SOURCE_M) ** 2).sum(axis=1) + 5**2)
    for day in range(7):
        times_s = FIRST_S + day * DAY_S + np.arange(0, DAY_S, INTERVAL_S)[:, None]
        is_present = (times_s >= ONSET_S) & (times_s < END_S)
        sums = generator.poisson(INTERVAL_S * (backgrounds_cps + is_present * excess_cps))
        columns = {
            "timestamp": (1000 * times_s + generator.integers(0, 300, sums.shape)).ravel(),
            "detector_id": list_names(len(points_m)) * len(times_s),
            "count": sums.ravel(),
        }
        with pa.CompressedOutputStream(directory / f"day-{day + 1}.csv.gz", "gzip") as file:
            pyarrow.csv.write_csv(pa.table(columns), file)


def run_script(directory, script):
    """Return stdout. The script's own process group ends with it, also after a failure."""
    path = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    with (directory / "stdout").open("w") as output:
        shell = subprocess.Popen(
            ["bash", "-e", "-x", "-c", script],
            cwd=directory,
            env=os.environ | {"PATH": path},
            stdout=output,
            process_group=0,
        )
    try:
        assert shell.wait() == 0
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    return (directory / "stdout").read_text()


def test_page_leads_from_a_gis_export_to_a_report_a_pilot_and_a_second_district(tmp_path):
    generator = np.random.default_rng(12)
    city_m = np.vstack([build_lattice(10, 10), build_lattice(10, 6, origin_m=(0, 390))])
    city_m += ORIGIN_M + generator.uniform(-6, 6, city_m.shape)
    write_gis_export(tmp_path / "site.csv", city_m[:100])
    write_gis_export(tmp_path / "city.csv", city_m)
    write_logs(tmp_path / "logs", city_m[:100], generator)
    (tmp_path / "config.toml").write_text('desk.site_name = "Port"')
    (tmp_path / "outlines.geojson").write_text('{"type": "FeatureCollection", "features": []}')

    output = run_script(tmp_path, extract_script())

    decisions = list(map(json.loads, (tmp_path / "decisions.jsonl").read_text().splitlines()))
    alarms = [decision for decision in decisions if decision["sources"]]
    (source,) = {item["incident"]: item for alarm in alarms for item in alarm["sources"]}.values()
    assert ONSET_S <= alarms[0]["time_s"] < END_S
    assert math.dist((source["x_m"], source["y_m"]), SOURCE_M) < 25
    assert source["incident"] in (tmp_path / "report.html").read_text()
    assert (tmp_path / "coverage.png").stat().st_size

    assert "Detectors: 100; regions: 1;" in output
    assert output.count("Region 1: a new district, 60 detectors") == 2
    assert "restart (6): desk-0 desk-1 node-0 node-1 node-2 detectors-1\n" in output
    path = tmp_path / "trial-counts/counts.csv"
    assert path.read_text().partition("\n")[0].split(",")[1:] == list_names(160)
    table = np.genfromtxt(path, delimiter=",", skip_header=1)
    assert (np.diff(table[:, 0]) == 1).all()
    has_reading = ~np.isnan(table[:, 1:])
    assert has_reading[:10, :100].any()
    assert not has_reading[:10, 100:].any()
    assert has_reading[:, 100:].any(axis=0).mean() > 0.9  # Some simulated detectors are dead.
    logged = (tmp_path / "trial-counts/decisions.jsonl").read_text().splitlines()
    assert {json.loads(line)["region"] for line in logged} == {0, 1}

    new_names = [*(f"node-{n}" for n in (3, 4, 5)), *(f"detector-{n}" for n in range(100, 160))]
    assert f"restart (68): desk-0 desk-1 node-0 node-1 node-2 {' '.join(new_names)}\n" in output
    assert read_process_plan(tmp_path / "plan", "desk-0").desk.crs == "EPSG:32631"
    assert read_calibration(tmp_path / "plan", 0)
