"""Two detectors show a shielded source, and its mirror image across their line fits better."""

import json
import math
import subprocess

from gammamesh.simulator.processes import GAMMAMESH_COMMAND


def test_a_generated_source_is_within_twice_the_radius_of_its_last_estimate(tmp_path):
    options = ["--detectors", "100", "--duration-s", "5400", "--seed", "4"]
    subprocess.run([*GAMMAMESH_COMMAND, "generate", "source", tmp_path, *options], check=True)
    arguments = ["site.csv", "counts.npy", "--calibration-s", "1800", "--workers", "1"]
    output = subprocess.check_output([*GAMMAMESH_COMMAND, "replay", *arguments], cwd=tmp_path)
    (truth,) = json.loads((tmp_path / "truth.json").read_text())["sources"]
    (source,) = json.loads(output.splitlines()[-1])["sources"]
    error_m = math.dist((source["x_m"], source["y_m"]), (truth["x_m"], truth["y_m"]))
    assert error_m < 2 * source["radius_m"]
