"""Outlines that state their coordinate system."""

import json
from dataclasses import replace

import pyproj
import pytest

from gammamesh.desk.geography import Geography
from gammamesh.desk.site_map import read_outlines
from gammamesh.importers.site_file import write_site
from gammamesh.model.errors import InputError
from tests.planning.sites import build_lattice, build_site
from tests.planning.test_coverage_command import run_coverage

SITE = build_site(build_lattice(8, 8, 35.0))
UTM = "EPSG:32631"
CRS84 = "urn:ogc:def:crs:OGC:1.3:CRS84"


def test_outlines_are_converted_from_their_stated_crs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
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


def read_point(directory, point, stated_crs, site_crs):
    path, crs = directory / "point.geojson", {"type": "name", "properties": {"name": stated_crs}}
    path.write_text(json.dumps({"type": "Point", "coordinates": point, "crs": crs}))
    return read_outlines(path, Geography([], site_crs))[0].paths[0][0]


@pytest.mark.parametrize(
    ("point", "stated_crs", "site_crs"),
    [
        ((3, 0), CRS84, UTM),
        ((3, 0), "CRS:84", UTM),
        ((3, 0), "EPSG:4326", UTM),
        ((500_000, 0), UTM, UTM),
        ((500_000, 0), UTM, None),
        ((500_000, 0), CRS84, UTM),
        ((500_000, 10_000_000), "EPSG:32731", UTM),
    ],
)
def test_a_point_is_read_in_site_metres(tmp_path, point, stated_crs, site_crs):
    assert read_point(tmp_path, point, stated_crs, site_crs) == pytest.approx(
        (500_000, 0), abs=0.01
    )


def test_an_unknown_crs_is_refused(tmp_path):
    with pytest.raises(InputError, match=r"point\.geojson: crs 'EPSG:1' is unknown"):
        read_point(tmp_path, (500_000, 0), "EPSG:1", UTM)


@pytest.mark.parametrize("crs", ["EPSG:32731", {"properties": {"urn": "EPSG:32731"}}])
def test_other_forms_of_the_crs_member_are_read(tmp_path, crs):
    path = tmp_path / "point.geojson"
    path.write_text(json.dumps({"type": "Point", "coordinates": (5e5, 1e7), "crs": crs}))
    (outline,) = read_outlines(path, Geography([], UTM))
    assert outline.paths[0][0] == pytest.approx((5e5, 0), abs=0.01)
