"""`gammamesh replay` on several regions."""

import json
import math
from pathlib import Path

import numpy as np
import pytest

from gammamesh.cli.replay import run_command
from gammamesh.model.errors import InputError
from tests.engine.synthetic import START_S, SyntheticSite, build_layout

IRSS_DIRECTORY = Path(__file__).parents[3] / "shared/data/irss"
ONSET_S = START_S + 150


def write_files(directory, site, counts):
    rows = [f"{spec.id},{spec.x_m},{spec.y_m}" for spec in site.layout.detectors]
    (directory / "site.csv").write_text("\n".join(["id,x_m,y_m", *rows]))
    np.save(directory / "counts.npy", counts)
    return directory / "site.csv", [directory / "counts.npy"]


def replay(capsys, *arguments, **options):
    run_command(*arguments, **options)
    return [json.loads(line) for line in capsys.readouterr().out.splitlines()]


def list_sources(records):
    return [source for record in records for source in record["sources"]]


@pytest.mark.parametrize("strength_cps", [5, 2000])
def test_a_source_on_a_corner_of_four_regions_is_one_incident(tmp_path, capsys, strength_cps):
    site = SyntheticSite(400, layout=build_layout(20))
    site.add_source((390, 390), strength_cps, ONSET_S)
    counts = site.draw_counts()
    counts[site.generator.random(counts.shape) < 0.02] = -1
    paths = write_files(tmp_path, site, counts)
    records = replay(capsys, *paths, calibration_s=START_S)
    assert records == replay(capsys, *paths, calibration_s=START_S, workers=1)
    assert {record["region"] for record in records} == {0, 1, 2, 3}
    sources = list_sources(records)
    assert len({source["incident"] for source in sources}) == 1
    assert math.dist((sources[-1]["x_m"], sources[-1]["y_m"]), (390, 390)) < 25
    first_totals = {r["region"]: r["reading_total"] for r in records if r["time_s"] == START_S}
    assert sum(first_totals.values()) == (counts[START_S] >= 0).sum()


def test_a_calibration_that_takes_all_seconds_is_refused(tmp_path):
    site = SyntheticSite(0, layout=build_layout(3))
    with pytest.raises(InputError, match="leaves none to test"):
        run_command(*write_files(tmp_path, site, site.draw_counts()), calibration_s=START_S)


@pytest.mark.skipif(not IRSS_DIRECTORY.exists(), reason="needs the IRSS data")
@pytest.mark.parametrize("run", range(1, 5))
def test_an_indoor_irss_source_is_one_incident_within_a_meter(capsys, run):
    directory = IRSS_DIRECTORY / f"LSI_A_04_run0{run}"
    truth = json.loads((directory / "truth.json").read_text())
    paths = directory / "site.csv", [directory / "counts.csv"]
    records = replay(capsys, *paths, calibration_s=truth["calibration_s"])
    assert min(r["time_s"] for r in records if r["sources"]) >= truth["source_start_s"]
    sources = list_sources(records)
    assert len({source["incident"] for source in sources}) == 1
    assert math.hypot(sources[-1]["x_m"], sources[-1]["y_m"]) < 1
