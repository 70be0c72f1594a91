"""40 cps at (-28, 118), beyond the site's edge, from 1,317 to 1,417 s. A stack leaves with it."""

import json
from pathlib import Path

import numpy as np
import pytest
from typer.testing import CliRunner

from gammamesh.cli.main import build_application


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-departed-source-is-cited-again.md")
def test_an_alarm_cites_no_readings_from_after_its_source_left(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    data = np.load(Path(__file__).parent / "data/departed-beyond-edge.npz")
    rows = [f"d{index},{x_m},{y_m}\n" for index, (x_m, y_m) in enumerate(data["points"])]
    Path("site.csv").write_text("".join(["id,x_m,y_m\n", *rows]))
    np.save("counts.npy", data["counts"].astype(np.int32))
    arguments = ["replay", "site.csv", "counts.npy", "--calibration-s", "776"]
    output = CliRunner().invoke(build_application("replay"), arguments, catch_exceptions=False)
    decisions = map(json.loads, output.stdout.splitlines())
    sources = [source for decision in decisions for source in decision["sources"]]
    assert max(source["first_s"] for source in sources if source["x_m"] < 0) < 1417
