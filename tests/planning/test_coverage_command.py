import dataclasses
import json
import math

import numpy as np
import pytest
import shapely
from scipy.spatial.distance import pdist
from typer.testing import CliRunner

from gammamesh.cli.main import build_application
from gammamesh.importers.site_file import write_site
from gammamesh.model.errors import InputError
from gammamesh.planning.topology.land import LandMask
from tests.planning.sites import UNEVEN_SITES, build_lattice, build_site

HOLE_CENTER_M = (165, 165)
LATTICE = build_lattice(12, 12, 30.0)
IS_IN_HOLE = np.abs(LATTICE - HOLE_CENTER_M).max(axis=1) < 30


@pytest.fixture(autouse=True)
def site_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", build_site(LATTICE[~IS_IN_HOLE], [(5000, 0)]))


def run_coverage(options: str) -> dict:
    arguments = ["coverage", "site.csv", "--json", *options.split()]
    result = CliRunner().invoke(build_application("coverage"), arguments, catch_exceptions=False)
    return json.loads(result.stdout)


def test_first_suggestion_fills_the_hole(tmp_path):
    report = run_coverage("--add 2")
    first = report["suggestions"][0]
    assert math.dist((first["x_m"], first["y_m"]), HOLE_CENTER_M) < 30
    assert report["fractions_with_suggestions"]["covered"] > report["fractions"]["covered"]
    assert sum(report["fractions"].values()) == pytest.approx(1, abs=1e-4)
    assert report["unreachable_ids"] == ["d140"]
    assert (tmp_path / "coverage.png").read_bytes().startswith(b"\x89PNG")


def test_target_is_stated_in_dose_rate_and_activity():
    target = run_coverage("--cps-per-usv-h 350")["target"]
    assert target["dose_rate_usv_h"] == pytest.approx(0.01)
    # 1 MBq of Cs-137 gives 0.093 µSv/h at 1 m. The air takes 12% over 25 m.
    assert target["cs137_activity_bq"] == pytest.approx(0.01 / 0.093 * 25**2 / 0.88 * 1e6, rel=0.05)


def test_nothing_is_suggested_on_water(tmp_path):
    ring = [[110, 110], [220, 110], [220, 220], [110, 220], [110, 110]]
    geometry = {"type": "Polygon", "coordinates": [ring]}
    feature = {"type": "Feature", "properties": {"kind": "water"}, "geometry": geometry}
    (tmp_path / "water.geojson").write_text(json.dumps(feature))
    suggestions = run_coverage("--add 3 --outlines water.geojson")["suggestions"]
    assert len(suggestions) == 3
    assert not any(110 < item["x_m"] < 220 and 110 < item["y_m"] < 220 for item in suggestions)


def test_silent_detectors_of_a_count_file_are_not_counted(tmp_path):
    counts = np.full((5, 141), 30, np.int32)
    counts[:, :60] = -1
    np.save(tmp_path / "counts.npy", counts)
    assert run_coverage("--counts counts.npy")["fractions"]["covered"] < 0.6


def test_a_source_in_the_counts_is_reported(tmp_path):
    points = np.vstack([LATTICE[~IS_IN_HOLE], (5000, 0)])
    rates_cps = np.full((60, len(points)), 30.0)
    np.save(tmp_path / "counts.npy", np.random.default_rng(0).poisson(rates_cps))
    assert run_coverage("--counts counts.npy")["possible_sources"] == []
    rates_cps += 50 * 25**2 / (((points - (75, 255)) ** 2).sum(axis=1) + 9)
    np.save(tmp_path / "counts.npy", np.random.default_rng(0).poisson(rates_cps))
    (source,) = run_coverage("--counts counts.npy")["possible_sources"]
    assert math.dist((source["x_m"], source["y_m"]), (75, 255)) < 10
    assert source["strength_cps"] == pytest.approx(50, rel=0.35)


def test_the_cost_of_a_yard_is_reported(tmp_path):
    plain = run_coverage("")
    assert plain["fractions"]["covered"] == plain["covered_without_yard_margin"]
    assert plain["covered_with_yard_margin"] < plain["covered_without_yard_margin"] - 0.3
    site = build_site(LATTICE[~IS_IN_HOLE], [(5000, 0)])
    write_site(tmp_path / "site.csv", dataclasses.replace(site, yards=(True,) * len(site.ids)))
    fractions = run_coverage("")["fractions"]
    assert fractions["covered"] == plain["covered_with_yard_margin"]
    assert fractions["blind"] == plain["fractions"]["blind"]


def test_unknown_picture_format_is_refused():
    with pytest.raises(InputError, match=r"expected \.png"):
        run_coverage("--output coverage.docx")


def write_outlines(path, *rectangles):
    features = [
        {
            "type": "Feature",
            "properties": {"kind": kind},
            "geometry": shapely.geometry.mapping(shapely.box(*bounds)),
        }
        for kind, bounds in rectangles
    ]
    path.write_text(json.dumps({"type": "FeatureCollection", "features": features}))


def test_water_between_islands_is_not_blind(tmp_path):
    islands = build_lattice(7, 7, 30.0), build_lattice(7, 7, 30.0, (700, 500))
    write_site(tmp_path / "site.csv", build_site(*islands))
    report = run_coverage("")
    assert report["fractions"]["blind"] < 0.01
    assert 2 * 180**2 < report["land_m2"] < 2 * 240**2 < report["excluded_m2"]
    write_outlines(tmp_path / "land.geojson", ("yard", (-900, -900, 1900, 1900)))
    assert run_coverage("--outlines land.geojson")["fractions"]["blind"] > 0.3


def test_declared_land_outside_every_region_is_blind(tmp_path):
    write_site(tmp_path / "site.csv", build_site(build_lattice(6, 6)))
    pier, basin = ("pier", (-20, -20, 780, 780)), ("water", (380, 380, 780, 780))
    for outlines, land_m2 in ([pier], 800**2), ([pier, basin], 800**2 - 400**2):
        write_outlines(tmp_path / "land.geojson", *outlines)
        report = run_coverage("--outlines land.geojson")
        assert report["land_m2"] == pytest.approx(land_m2, rel=0.01)
        assert report["fractions"]["blind"] == pytest.approx(1 - 235**2 / land_m2, abs=0.03)
        assert 0 <= report["excluded_m2"] < 0.01 * land_m2


def test_enclosed_gap_is_blind_unless_it_is_outlined_as_water(tmp_path):
    lattice = build_lattice(18, 18, 30.0)
    write_site(tmp_path / "site.csv", build_site(lattice[np.abs(lattice - 255).max(axis=1) > 180]))
    assert run_coverage("")["fractions"]["blind"] > 0.1
    write_outlines(tmp_path / "basin.geojson", ("water", (70, 70, 440, 440)))
    assert run_coverage("--outlines basin.geojson")["fractions"]["blind"] < 0.01


@pytest.mark.parametrize("name", UNEVEN_SITES)
def test_detectors_stand_on_land_and_far_points_do_not(name):
    points = np.column_stack([UNEVEN_SITES[name].x_m, UNEVEN_SITES[name].y_m])
    land = LandMask(points, 150.0)
    assert land.find_land(points).all()
    assert not land.find_land(points - (0, 50_000)).any()


def test_coverage_lists_a_source_that_arrives_during_the_counts(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", site := build_site(build_lattice(10, 10, 35.0)))
    rates_cps = np.full((600, 100), 30.0)
    rates_cps[200:] += 60 * 625 / ((site.x_m - 150) ** 2 + (site.y_m - 150) ** 2 + 9)
    np.save("counts.npy", np.random.default_rng(1).poisson(rates_cps))
    assert run_coverage("--counts counts.npy")["possible_sources"]


def test_each_suggestion_among_sparse_masts_is_another_position_that_gains_area(tmp_path):
    lattice = build_lattice(10, 8, 90.0)
    write_site(tmp_path / "site.csv", build_site(lattice))
    suggestions = run_coverage("--add 5")["suggestions"]
    assert [item["gain_m2"] > 0 for item in suggestions] == [True] * 5
    points = np.vstack([lattice, [(item["x_m"], item["y_m"]) for item in suggestions]])
    assert pdist(points).min() > 20
