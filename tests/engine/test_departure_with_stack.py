"""A source beyond the site's edge leaves together with a stack."""

import json
from pathlib import Path

import numpy as np
import pytest
from typer.testing import CliRunner

from gammamesh.cli.main import build_application
from tests.engine.synthetic import SyntheticSite, build_layout


def test_an_alarm_cites_no_readings_from_after_its_source_left(tmp_path, monkeypatch):
    """40 cps stand at (-28, 118) from 1,317 to 1,417 s."""
    monkeypatch.chdir(tmp_path)
    data = np.load(Path(__file__).parent / "data/departed-beyond-edge.npz")
    rows = [f"d{index},{x_m},{y_m}\n" for index, (x_m, y_m) in enumerate(data["points"])]
    Path("site.csv").write_text("".join(["id,x_m,y_m\n", *rows]))
    np.save("counts.npy", data["counts"].astype(np.int32))
    arguments = ["replay", "site.csv", "counts.npy", "--calibration-s", "776"]
    output = CliRunner().invoke(build_application("replay"), arguments, catch_exceptions=False)
    decisions = list(map(json.loads, output.stdout.splitlines()))
    sources = [source for decision in decisions for source in decision["sources"]]
    assert max(source["first_s"] for source in sources if source["x_m"] < 0) < 1417
    assert all(source["x_m"] > 0 for source in decisions[-1]["sources"])


def list_sources_after_departure(seed):
    site = SyntheticSite(1000, seed, build_layout(7, 35.0, seed))
    squares_m2 = ((site.points - (16.11, 61.79)) ** 2).sum(axis=1)
    site.rates[1000:1409] -= 0.2614 * site.background_cps * np.exp(-squares_m2 / (2 * 45**2))
    site.add_source((-13.02, 87.42), 39.72, 1309, 1409)
    return site.replay()[1][-1].sources


def test_a_departed_source_that_is_fitted_as_a_weaker_standing_one_ends():
    assert not list_sources_after_departure(3680036)


@pytest.mark.xfail(raises=AssertionError, reason="journal/bug-departed-source-is-cited-again.md")
def test_a_departed_source_ends_on_every_layout():
    assert not any(map(list_sources_after_departure, (5900002, 5900012, 5900017)))
