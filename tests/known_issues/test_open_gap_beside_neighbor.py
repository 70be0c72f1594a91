"""A source arrives in a gap of its region's readings, with a stronger one in the next region."""

import json
import math

import numpy as np
import pytest
from typer.testing import CliRunner

from gammamesh.cli.main import build_application
from tests.engine.synthetic import START_S, SyntheticSite, build_layout

POINT = (318.8, 313.5)


@pytest.mark.timeout(1200)
def test_a_source_that_arrives_in_a_gap_beside_a_stronger_one_alarms(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    site = SyntheticSite(210, 1, build_layout(20, 39.0, 8462))
    site.add_source(POINT, 35.0, START_S + 34)
    site.add_source((438.9, 249.9), 500.0, START_S + 34)
    counts = site.draw_counts()
    counts[START_S + 20 : START_S + 60, (site.points < 390).all(axis=1)] = -1
    rows = [f"d{index},{x_m},{y_m}\n" for index, (x_m, y_m) in enumerate(site.points)]
    (tmp_path / "site.csv").write_text("id,x_m,y_m\n" + "".join(rows))
    np.save("counts.npy", counts)
    arguments = ["replay", "site.csv", "counts.npy", "--calibration-s", str(START_S)]
    output = CliRunner().invoke(build_application("replay"), arguments, catch_exceptions=False)
    decisions = map(json.loads, output.stdout.splitlines())
    points = [(item["x_m"], item["y_m"]) for decision in decisions for item in decision["sources"]]
    assert min(math.dist(point, POINT) for point in points) < 40
