import os
from pathlib import Path

import numpy as np
import pytest

from gammamesh.cli.generate import read_scenario, run_command
from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError
from gammamesh.simulator.ground_truth.presets import PRESETS
from gammamesh.simulator.ground_truth.world import World


@pytest.mark.parametrize("name", PRESETS)
def test_truth_and_site_files_reproduce_the_counts(name: str, tmp_path: Path) -> None:
    run_command(name, tmp_path, layout="harbor", detectors=60, seed=4, calibration_s=100)
    counts = np.load(tmp_path / "counts.npy")
    assert (counts.shape, counts.dtype) == ((700, 60), np.int32)
    world = World(read_site(tmp_path / "site.csv"), read_scenario(tmp_path / "truth.json"))
    np.testing.assert_array_equal(world.draw_counts(0, 700), counts)


def test_a_toml_scenario_is_generated(tmp_path: Path) -> None:
    path = tmp_path / "scenario.toml"
    path.write_text(
        "detector_count = 9\ncalibration_s = 10\nduration_s = 20\n"
        "[[sources]]\nx_m = 50\ny_m = 50\nstrength_cps = 1000\nstart_s = 10\n"
    )
    run_command(str(path), tmp_path / "output")
    counts = np.load(tmp_path / "output" / "counts.npy")
    assert counts[:10].max() < 100 < counts[10:].mean()


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (None, "named scenarios are quiet"),
        ('{"seed": ', "truncated"),
        ('{"sources": [{"x_m": 1}]}', "y_m"),
        ('{"shower": []}', "unknown field"),
        ('{"faults": [{"detector": 400, "kind": "hot", "start_s": 0}]}', "detector 400"),
        ('{"duration_s": 100}', "calibration_s 1800 exceeds"),
        ('{"duration_s": 100000000}', "readings"),
    ],
)
def test_a_bad_scenario_names_the_cause(text: str | None, cause: str, tmp_path: Path) -> None:
    path = tmp_path / "scenario.json"
    if text:
        path.write_text(text)
    with pytest.raises(InputError, match=cause):
        run_command(str(path), tmp_path / "output")
    assert not (tmp_path / "output").exists()


@pytest.mark.parametrize(
    "name", ["site.csv", "site.prj", "counts.npy", "truth.json", "outlines.geojson"]
)
def test_an_existing_file_is_replaced_only_with_force(name, tmp_path):
    (tmp_path / name).write_text("the user's")
    with pytest.raises(InputError, match=f"{name}: exists"):
        run_command("quiet", tmp_path, detectors=9, calibration_s=10)
    assert {path.name: path.read_text() for path in tmp_path.iterdir()} == {name: "the user's"}
    run_command("quiet", tmp_path, detectors=9, calibration_s=10, force=True)
    assert np.load(tmp_path / "counts.npy").shape == (610, 9)


@pytest.mark.parametrize("preset", PRESETS)
def test_an_earlier_output_is_replaced_unless_it_was_edited(preset, tmp_path):
    run_command(preset, tmp_path, layout="harbor", detectors=60, calibration_s=10)
    run_command("quiet", tmp_path, detectors=9, calibration_s=10)
    np.save(tmp_path / "counts.npy", np.zeros((610, 9), np.int32))
    with pytest.raises(InputError, match=r"counts\.npy: exists"):
        run_command("quiet", tmp_path)
    (tmp_path / "site.csv").write_text((tmp_path / "site.csv").read_text() + "added,1,1,4\n")
    with pytest.raises(InputError, match=r"site\.csv: exists"):
        run_command("quiet", tmp_path)


def test_an_edited_truth_file_is_kept(tmp_path):
    run_command("source", tmp_path, detectors=9, calibration_s=10)
    path = tmp_path / "truth.json"
    path.write_text(path.read_text().replace('"duration_s": 610', '"duration_s": 900'))
    os.utime(path, (0, path.stat().st_mtime + 1))
    with pytest.raises(InputError, match=r"truth\.json: exists"):
        run_command("quiet", tmp_path)
