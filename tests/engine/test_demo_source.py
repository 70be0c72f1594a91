"""The source of `gammamesh demo --detectors 100 --seed 1`, which at first fits a faulty group."""

import math

import numpy as np

from gammamesh.simulator.ground_truth.layouts import generate_layout
from gammamesh.simulator.ground_truth.scenario import Scenario, SourceTruth
from gammamesh.simulator.ground_truth.world import World
from tests.importers.test_import_commands import list_alarms, run_gammamesh

POINT, CALIBRATION_S, ONSET_S = (197.87525052278613, 311.5926669028661), 1800, 1815


def test_the_source_of_the_demo_alarms_within_90_s(tmp_path):
    site = generate_layout("grid", 100, 1).site
    source = SourceTruth(x_m=POINT[0], y_m=POINT[1], strength_cps=3.5, start_s=ONSET_S)
    scenario = Scenario(seed=1, layout="grid", detector_count=100, sources=(source,))
    counts = World(site, scenario, np.arange(100)).draw_counts(0, ONSET_S + 90)
    rows = map("{},{},{},{}".format, site.ids, site.x_m, site.y_m, site.height_m)
    (tmp_path / "site.csv").write_text("\n".join(["id,x_m,y_m,height_m", *rows]))
    np.save(tmp_path / "counts.npy", counts.astype(np.int32))
    options = ["--calibration-s", CALIBRATION_S, "--workers", 1]
    alarms = list_alarms(run_gammamesh(tmp_path, "replay", "site.csv", "counts.npy", *options))
    distances_m = [math.dist((s["x_m"], s["y_m"]), POINT) for a in alarms for s in a["sources"]]
    assert distances_m
    assert min(distances_m) < 25
