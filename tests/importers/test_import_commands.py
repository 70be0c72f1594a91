"""The commands on a GIS export and interval logs."""

import json
import subprocess
import sys
import time

import numpy as np
import pytest

from tests.planning.sites import build_lattice

FIRST_S, CALIBRATION_S, ONSET_S, END_S = 1_772_373_900, 1800, 2040, 2340
POINTS = build_lattice(6, 6, 30.0)
SOURCE_M, STRENGTH_CPS = (75, 80), 7.0
INPUT_OPTIONS = ["--column", "id=Tag", "--calibration-s", CALIBRATION_S]


def write_inputs(directory, interval_s, first_s=FIRST_S):
    rows = [f"t{index},POINT ({x} {y})" for index, (x, y) in enumerate(POINTS.tolist())]
    (directory / "site.csv").write_text("\n".join(["Tag,WKT", *rows]))
    rates_cps = np.full((END_S, len(POINTS)), 30.0)
    rates_cps[ONSET_S:] += STRENGTH_CPS * 25**2 / (((POINTS - SOURCE_M) ** 2).sum(axis=1) + 3**2)
    counts = np.random.default_rng(0).poisson(rates_cps)
    sums = counts.reshape(-1, interval_s, len(POINTS)).sum(axis=1)
    rows = [
        f"{(first_s + row * interval_s) * 1000},t{column},{value}"
        for (row, column), value in np.ndenumerate(sums)
    ]
    for name, part in (("a.csv", rows[500:]), ("b.csv", rows[:500])):
        (directory / name).write_text("\n".join(["timestamp,detector_id,count", *part]))


def run_gammamesh(directory, *arguments, expected_status=0):
    command = [sys.executable, "-m", "gammamesh", *map(str, arguments)]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
    assert result.returncode == expected_status, result.stderr
    return result


def list_alarms(result):
    records = map(json.loads, result.stdout.splitlines())
    return [record for record in records if record["verdict"] == "alarm"]


@pytest.mark.parametrize("interval_s", [5, 60])
def test_replay_reports_the_strength_after_the_interval_ends(tmp_path, interval_s):
    write_inputs(tmp_path, interval_s)
    result = run_gammamesh(tmp_path, "replay", "site.csv", "a.csv", "b.csv", *INPUT_OPTIONS)
    assert f"sum every {interval_s} s" in result.stderr
    alarms = list_alarms(result)
    assert alarms[0]["time_s"] >= FIRST_S + ONSET_S + interval_s
    for alarm in alarms:
        last_used_s = max(batch["last_s"] for batch in alarm["batches"])
        assert alarm["time_s"] >= (last_used_s // interval_s + 1) * interval_s
    assert alarms[-1]["sources"][0]["strength_cps"] == pytest.approx(STRENGTH_CPS, rel=0.4)


def test_plan_calibrates_on_tables(tmp_path):
    write_inputs(tmp_path, 60)
    options = ["--local", "--counts", "a.csv", "--counts", "b.csv", *INPUT_OPTIONS]
    run_gammamesh(tmp_path, "plan", "site.csv", "plan", *options)
    assert (tmp_path / "plan/region-0.calibration").exists()


def test_plan_refuses_a_calibration_that_ends_in_the_future(tmp_path):
    write_inputs(tmp_path, 60, int(time.time()) - CALIBRATION_S + 7200)
    options = ["--local", "--counts", "a.csv", "--counts", "b.csv", *INPUT_OPTIONS]
    result = run_gammamesh(tmp_path, "plan", "site.csv", "plan", *options, expected_status=2)
    assert "--time-zone" in result.stderr
    assert not (tmp_path / "plan").exists()


@pytest.mark.live
def test_up_passes_a_confirmed_column_on_to_its_detectors(tmp_path):
    write_inputs(tmp_path, 60)
    header, *rows = (tmp_path / "site.csv").read_text().splitlines()
    (tmp_path / "site.csv").write_text(f"{header},mast\n" + "".join(f"{row},a\n" for row in rows))
    options = ["--site", "site.csv", "--counts", "a.csv", "--counts", "b.csv", "--data", "data"]
    options += ["--column", "id=Tag", "--calibration-s", ONSET_S - 60, "--duration-s", 150]
    options += ["--speed", 10, "--port", 0]
    assert "mast" in run_gammamesh(tmp_path, "up", *options, expected_status=2).stderr
    result = run_gammamesh(tmp_path, "up", *options, "--column", "mast=mast")
    assert json.loads(result.stdout.splitlines()[-1])["reading_total"] > 0


@pytest.mark.live
def test_up_plays_tables_at_their_site_time(tmp_path):
    write_inputs(tmp_path, 60)
    options = ["--site", "site.csv", "--counts", "a.csv", "--counts", "b.csv", "--data", "data"]
    options += ["--column", "id=Tag", "--calibration-s", ONSET_S - 60, "--duration-s", 150]
    alarms = list_alarms(run_gammamesh(tmp_path, "up", *options, "--speed", 10, "--port", 0))
    assert FIRST_S + ONSET_S <= alarms[0]["time_s"] < FIRST_S + ONSET_S + 90


def test_field_processes_do_not_load_the_table_library():
    modules = ", ".join(f"gammamesh.cli.{name}" for name in ("node", "detector", "detectors"))
    code = f"import sys, {modules}; sys.exit('pyarrow' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)
