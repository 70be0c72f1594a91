"""Open bugs of the operator's tools."""

import json
from dataclasses import replace

import pyproj
import pytest

from gammamesh.planning.files.site_file import write_site
from tests.planning.sites import build_lattice, build_site
from tests.planning.test_coverage_command import run_coverage
from tests.planning.test_plan_command import read_processes, run_plan

SITE = build_site(build_lattice(8, 8, 35.0))


@pytest.fixture(autouse=True)
def site_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_site(tmp_path / "site.csv", SITE)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-outline-crs-ignored.md")
def test_outlines_are_converted_from_their_stated_crs(tmp_path):
    transform = pyproj.Transformer.from_crs("EPSG:32631", "EPSG:3857", always_xy=True).transform
    x_m, y_m = transform(SITE.x_m + 591_200, SITE.y_m + 5_750_100)
    write_site(tmp_path / "site.csv", replace(SITE, x_m=x_m, y_m=y_m))
    corners_m = (-50, -50), (120, -50), (120, 400), (-50, 400), (-50, -50)
    ring = [transform(591_200 + east_m, 5_750_100 + north_m) for east_m, north_m in corners_m]
    feature = {
        "type": "Feature",
        "crs": {"type": "name", "properties": {"name": "urn:ogc:def:crs:EPSG::3857"}},
        "properties": {"kind": "water"},
        "geometry": {"type": "Polygon", "coordinates": [ring]},
    }
    (tmp_path / "water.geojson").write_text(json.dumps(feature))
    report = run_coverage("--crs EPSG:3857 --outlines water.geojson")
    assert report["excluded_m2"] == pytest.approx(report["land_m2"], rel=0.1)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-region-key-not-revoked.md"
)
def test_a_replaced_nodes_region_key_is_revoked(tmp_path):
    run_plan("plan --local")
    revoked_key = read_processes(tmp_path)["node-0"].replicas[0].region_key
    run_plan("plan --revise --replace node-0")
    assert read_processes(tmp_path)["node-1"].replicas[0].region_key != revoked_key
