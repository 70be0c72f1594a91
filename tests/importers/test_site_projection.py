"""Every accepted coordinate system gives true distances and bearings."""

import math
from dataclasses import replace

import numpy as np
import pyproj
import pytest

from gammamesh.desk.geography import Geography
from gammamesh.importers.site_file import read_site, write_site
from gammamesh.model.errors import InputError

ROTTERDAM, NEW_YORK, DURBAN, PRAGUE = (4.05, 51.95), (-74.0, 40.7), (31.02, -29.87), (14.4, 50.1)


def write_pair(path, origin, file_crs, header="Name,X,Y", row_format="{},{},{}"):
    """Write two detectors, the second 40 m northeast of the first."""
    points = [origin, pyproj.Geod(ellps="WGS84").fwd(*origin, 45, 40)[:2]]
    transformer = pyproj.Transformer.from_crs("EPSG:4326", file_crs, always_xy=True)
    rows = [
        row_format.format(n, *transformer.transform(*p)) for n, p in zip("ab", points, strict=True)
    ]
    path.write_text("\n".join([header, *rows]))
    return path


def check_pair(site, origin):
    east_m, north_m = np.diff([site.x_m, site.y_m]).ravel()
    assert math.hypot(east_m, north_m) == pytest.approx(40, abs=0.1)
    assert math.degrees(math.atan2(east_m, north_m)) == pytest.approx(45, abs=3)
    transformer = pyproj.Transformer.from_crs(site.crs, "EPSG:4326", always_xy=True)
    assert transformer.transform(site.x_m[0], site.y_m[0]) == pytest.approx(origin, abs=1e-5)


@pytest.mark.parametrize(
    ("origin", "file_crs", "crs", "header", "expected_crs"),
    [
        (ROTTERDAM, "EPSG:4326", None, "Name,X,Y", "EPSG:32631"),
        (ROTTERDAM, "EPSG:4326", "EPSG:4326", "Name,POINT_X,POINT_Y", "EPSG:32631"),
        (ROTTERDAM, "EPSG:4326", "EPSG:28992", "id,lon,lat", "EPSG:28992"),
        (ROTTERDAM, "EPSG:28992", "EPSG:28992", "Name,X,Y", "EPSG:28992"),
        (ROTTERDAM, "EPSG:3857", "EPSG:3857", "id,x_m,y_m", "EPSG:32631"),
        (NEW_YORK, "EPSG:2263", "EPSG:2263", "Name,X,Y", "EPSG:32618"),
    ],
)
def test_positions_are_true_to_the_ground(tmp_path, origin, file_crs, crs, header, expected_crs):
    site = read_site(write_pair(tmp_path / "site.csv", origin, file_crs, header), crs)
    assert site.crs == expected_crs
    check_pair(site, origin)


def test_crs_is_taken_from_a_prj_file(tmp_path):
    (tmp_path / "site.prj").write_text(pyproj.CRS("EPSG:3857").to_wkt("WKT1_ESRI"))
    check_pair(read_site(write_pair(tmp_path / "site.csv", ROTTERDAM, "EPSG:3857")), ROTTERDAM)


@pytest.mark.parametrize(
    ("prj_crs", "column_crs"),
    [("EPSG:4230", "EPSG:4230"), ("EPSG:23031", "EPSG:4326"), ("EPSG:2054", "EPSG:4326")],
)
def test_latitudes_take_the_datum_of_a_prj_file_in_degrees(tmp_path, prj_crs, column_crs):
    (tmp_path / "site.prj").write_text(pyproj.CRS(prj_crs).to_wkt())
    path = write_pair(tmp_path / "site.csv", ROTTERDAM, column_crs, "id,lon,lat")
    check_pair(read_site(path), ROTTERDAM)


def test_crs_is_taken_from_an_srid(tmp_path):
    row_format = "{},SRID=3857;POINT({} {})"
    path = write_pair(tmp_path / "site.csv", ROTTERDAM, "EPSG:3857", "id,geom", row_format)
    check_pair(read_site(path), ROTTERDAM)


def test_revision_is_converted_to_the_plans_crs(tmp_path):
    path = write_pair(tmp_path / "site.csv", ROTTERDAM, "EPSG:3857")
    site = read_site(path, "EPSG:3857", target_crs="EPSG:28992")
    assert site.crs == "EPSG:28992"
    check_pair(site, ROTTERDAM)


@pytest.mark.parametrize(
    ("origin", "crs", "header", "expected_message"),
    [
        (DURBAN, "EPSG:2054", "id,lon,lat", "point west and south"),
        (PRAGUE, "EPSG:5513", "id,lon,lat", "point south and west"),
        (ROTTERDAM, "EPSG:3857", "id,lon,lat", "100 m on the ground measure 162.*EPSG:32631"),
        (ROTTERDAM, "EPSG:32613", "id,lon,lat", "outside the area"),
        (ROTTERDAM, "EPSG:32631", "id,lat,lon", "4.0500 N, 51.9500 E, outside .*swapped"),
    ],
)
def test_unfit_crs_is_refused(tmp_path, origin, crs, header, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_site(write_pair(tmp_path / "site.csv", origin, "EPSG:4326", header), crs)


@pytest.mark.parametrize(
    ("header", "expected_text"),
    [
        ("id,lon,lat", "51.9500 N, 4.0500 E, 74 km SW of Amsterdam (Europe)"),
        ("id,lat,lon", "km E of Mogadishu (Africa)"),
    ],
)
def test_note_says_where_on_earth_the_site_is(tmp_path, header, expected_text):
    notes = []
    path = write_pair(tmp_path / "site.csv", ROTTERDAM, "EPSG:4326", header)
    read_site(path, report_note=notes.append)
    assert expected_text in notes[0]


RD_WITHOUT_DATUM = (
    "+proj=sterea +lat_0=52.1561605555556 +lon_0=5.38763888888889 +k=0.9999079 +x_0=155000 "
    "+y_0=463000 +ellps=bessel"
)


@pytest.mark.parametrize(
    ("origin", "crs", "expected_message"),
    [
        (
            ROTTERDAM,
            RD_WITHOUT_DATUM,
            "datum 'Unknown based on Bessel 1841 ellipsoid', whose shift",
        ),
        ((-96.0, 50.0), "EPSG:2026", "needs the grid ca_nrc_MAY76V20.tif"),
    ],
)
@pytest.mark.parametrize("is_in_degrees", [False, True])
def test_ballpark_transformation_is_refused(tmp_path, origin, crs, expected_message, is_in_degrees):
    path = write_pair(tmp_path / "site.csv", origin, "EPSG:4326" if is_in_degrees else crs)
    with pytest.raises(InputError, match=expected_message):
        read_site(path, crs)


def test_prj_file_with_an_unknown_datum_is_refused(tmp_path):
    wkt = pyproj.CRS("EPSG:28992").to_wkt("WKT1_ESRI").replace("Amersfoort", "Harbour")
    (tmp_path / "site.prj").write_text(wkt.replace("RD_New", "Harbour_Grid"))
    with pytest.raises(InputError, match=r"datum '\w*Harbour', whose shift"):
        read_site(write_pair(tmp_path / "site.csv", ROTTERDAM, "EPSG:28992"))


@pytest.mark.parametrize(
    ("origin", "crs"),
    [
        (ROTTERDAM, "+proj=utm +zone=31 +ellps=WGS84"),
        (ROTTERDAM, "+proj=utm +zone=31 +ellps=intl +towgs84=-87,-98,-121"),
        ((120.3, 36.0), "EPSG:4549"),
    ],
)
def test_datum_without_a_listed_transformation_may_still_be_exact(tmp_path, origin, crs):
    check_pair(read_site(write_pair(tmp_path / "site.csv", origin, crs), crs), origin)


def test_desk_gives_no_degrees_for_a_stored_ballpark_crs(capsys):
    assert Geography([], RD_WITHOUT_DATUM).convert_to_degrees(63_073, 441_000) == (None, None)
    assert "Bessel" in capsys.readouterr().err


def test_revision_replaces_a_ballpark_crs_and_keeps_the_coordinates(tmp_path):
    (tmp_path / "site.csv").write_text("id,x_m,y_m\na,63073,441000\n")
    site = read_site(tmp_path / "site.csv", "EPSG:28992", target_crs=RD_WITHOUT_DATUM)
    assert (site.crs, *site.x_m, *site.y_m) == ("EPSG:28992", 63_073, 441_000)


@pytest.mark.parametrize("unit_name", ["Meter", "m"])
def test_meters_are_recognized_by_their_length(tmp_path, unit_name):
    wkt = pyproj.CRS("+proj=tmerc +lon_0=4 +datum=WGS84").to_wkt().replace("metre", unit_name)
    site = read_site(write_pair(tmp_path / "site.csv", ROTTERDAM, wkt, "id,x_m,y_m"), wkt)
    assert site.crs == wkt


@pytest.mark.parametrize("crs", ["EPSG:28992", RD_WITHOUT_DATUM + " +towgs84=565.4,50.3,465.6"])
def test_written_site_keeps_its_coordinate_system(tmp_path, crs):
    site = read_site(write_pair(tmp_path / "site.csv", ROTTERDAM, crs), crs)
    write_site(tmp_path / "copy.csv", site)
    copy = read_site(tmp_path / "copy.csv")
    assert np.array_equal([copy.x_m, copy.y_m], [site.x_m, site.y_m])
    check_pair(copy, ROTTERDAM)
    write_site(tmp_path / "copy.csv", replace(site, crs=None))
    assert read_site(tmp_path / "copy.csv").crs is None


def test_prj_file_of_other_columns_does_not_apply_to_local_meters(tmp_path):
    (tmp_path / "site.prj").write_text(pyproj.CRS("EPSG:28992").to_wkt("WKT1_ESRI"))
    (tmp_path / "site.csv").write_text("id,X,Y,x_m,y_m\na,63073,441000,10,20\n")
    site = read_site(tmp_path / "site.csv")
    assert (site.crs, *site.x_m, *site.y_m) == (None, 10, 20)
