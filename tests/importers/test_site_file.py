import gzip

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.importers.site_file import MAX_SIZE_BYTES, read_site, write_site
from gammamesh.model.errors import InputError
from tests.planning.sites import UNEVEN_SITES


@pytest.fixture(scope="module")
def read_content(tmp_path_factory):
    path = tmp_path_factory.mktemp("site") / "site.csv"

    def read(content, crs=None):
        path.write_bytes(content.encode() if isinstance(content, str) else content)
        return read_site(path, crs)

    return read


@pytest.mark.parametrize(
    "content",
    [
        "id,x_m,y_m\na,1200.5,-3\nb,1240,7.25\n",
        "\ufeffID,X_M,Y_M\r\na,1200.5,-3\r\nb,1240,7.25",
        "id,x_m,y_m\ra,1200.5,-3\rb,1240,7.25\r",
        "Port survey, 2026\n\nId;X (m);Y (m);;\na;1200,5;-3;;\n;;\nb;1240;7,25;;\n\n",
        "sep=;\nid;x_m;y_m\na;1.200,5;\u22123\nb;1\u00a0240;7,25\n",
        'note\ty_m\tid\tx_m\theight_m\n"two\nlines"\t-3\t a \t1.2005E+03\t\n\t7.25\tb\t1240\t4\n',
        'id,x_m,y_m\na,"1,200.5",-3\nid,x_m,y_m\nb,1240,7.25\n',
        "X,Y,fid,Name\n1200.5,-3,1,a\n1240,7.25,2,b\n",
        "OBJECTID,Name,POINT_X,POINT_Y,POINT_Z\n1,a,1200.5,-3,31\n2,b,1240,7.25,31\n",
        'WKT,name\n"POINT (1200.5 -3)",a\nMultiPoint Z ((1240 7.25 9)),b\n',
        "DetectorID,X (m),Y (m),Height\na,1200.5 m,-3m,4 m\nb,1240 m,7.25 m,400 cm\n",
        "id,x_m,y_m,note\na,1200.5,-3,café\nb,1240,7.25\n".encode("cp1252"),
    ],
)
def test_saved_forms_give_the_same_site(read_content, content):
    site = read_content(content)
    assert site.ids == ("a", "b")
    assert site.x_m.tolist() == [1200.5, 1240]
    assert site.y_m.tolist() == [-3, 7.25]
    assert site.height_m.tolist() == [4, 4]


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        ("", "line 1: .*the file is empty"),
        ("id,u,v\na,1,2\n", "line 1: expected a header.*--column.*found 'id,u,v'"),
        ("id,x_m,y_m\n", "line 1: no detectors"),
        ("id,x_m,X_M,y_m\na,1,1,2\n", "line 1: column x_m appears twice"),
        ("id,x_m,y_m\na,1,2\n\na,3,4\n", "line 4: duplicate id 'a', first on line 2"),
        ("id,x_m,y_m\n,1,2\n", "line 2: id is empty"),
        ("id,x_m,y_m\na,nan,2\n", "line 2: x_m 'nan' is not a plain number"),
        ("id,x_m,y_m\na,1e999,2\n", "line 2: x_m 1e999 is outside"),
        ("id,x_m,y_m\na,1\n", "line 2: y_m is empty"),
        ("id,x_m,y_m\na,1,5,2,5\n", "line 2: 5 cells, but the header has 3"),
        ('id,x_m,y_m\na,900,2\nb,"1,234",2\n', "line 3: x_m '1,234' is ambiguous"),
        ("id;x_m;y_m\na;900;2\nb;1.234;2\n", "line 3: x_m '1.234' is ambiguous"),
        ("id;x_m;y_m\na;1,5;2\nb;1.234;2\n", "line 3: x_m '1.234' is ambiguous"),
        ("id,x_m,y_m,height_m\na,1,2,-4\n", "line 2: height_m -4 is outside"),
        ("id,x_m,y_m\na,1,2\nb,9,9\nTotal,10,11\n", "line 4: 'Total' is a summary row"),
        ("id,x_m,y_m\na,4.051,51.95\nb,4.052,51.96\n", "line 1: .*for degrees"),
        ("id,x_m,y_m\na,0,0\nb,0,0\n", "line 2: 2 of 2 detectors are at 0,0"),
        ("id,lat,lon\na,0,0\n", "line 2: 1 of 1 detectors are at 0,0"),
        ("Name,X,Y\na,4,52\nb,4.001,52\nc,0,0\n", "line 4: 1 of 3 detectors are at 0,0"),
        ('Name,WKT\na,"LINESTRING (4 52, 5 53)"\n', "line 2: wkt .*not one POINT"),
        ("id,x_m,y_m,place\na,1,2,\x1b[32mGate\n", "line 2: place .*control character"),
        ("id,x_m,y_m\na,591200,5.75E+06\n", "line 2: y_m .*rounded by a spreadsheet"),
        ("id,lat,lon\na,51.95,4.05\nb,51.95,4.05\n", "line 1: .*2 detectors share 1 positions"),
        ("id,lat,lon\na,4.05 E,51.95 N\n", "line 2: longitude '51.95 N' is not"),
        ("id,latitude,longitude\na,95,4\n", "line 2: latitude 95 is outside"),
        ("id,lat,lon\na,52,4\nb,52.001,4\nc,4,52\n", "line 4: .*'c' is more than 500 km"),
        ("id,x_m,y_m\ncafé,1,2\n".encode("cp1252"), "line 2: .*not UTF-8"),
        ("id,x_m,y_m\na,1,2\n".encode("utf-16"), "line 1: not UTF-8"),
    ],
)
def test_invalid_file_names_the_line_and_cause(read_content, content, expected_message):
    with pytest.raises(InputError, match=f"site.csv, {expected_message}"):
        read_content(content)


def test_degrees_are_projected_to_the_utm_zone(read_content):
    site = read_content("id,Latitude,Longitude\na,0,3\nb,0.001,3\n")
    assert site.crs == "EPSG:32631"
    assert site.x_m == pytest.approx([500_000, 500_000])
    # One degree of latitude is 110,574 m at the equator, and UTM's scale is 0.9996.
    assert site.y_m == pytest.approx([0, 110.574 * 0.9996], abs=0.01)


@pytest.mark.parametrize(
    "cells",
    [
        "33.8625° S;70.5125° W",
        "S 33,8625;W 70,5125",
        "33°51'45\"S;70°30'45.0\"W",
        "-33 51.75;-70 30.75",
        "33:51:45S;70:30:45W",
    ],
)
def test_degrees_may_have_minutes_and_a_hemisphere(read_content, cells):
    expected = read_content("id,lat,lon\na,-33.8625,-70.5125\n")
    site = read_content(f"id;Latitude (WGS 84);Longitude (°)\na;{cells}\n")
    assert [*site.x_m, *site.y_m] == pytest.approx([*expected.x_m, *expected.y_m], abs=0.001)


def test_seconds_of_arc_may_be_rounded_up_to_60(read_content):
    expected = read_content("id,lat,lon\na,-23.95,-46.3\n")
    site = read_content("id;lat;lon\na;23°56'60.00\"S;46°17'60.00\"W\n")
    assert [*site.x_m, *site.y_m] == pytest.approx([*expected.x_m, *expected.y_m], abs=0.001)


@pytest.mark.parametrize("crs", ["EPSG:4326", "EPSG:2263", "rotterdam"])
def test_crs_must_be_a_metric_projection(read_content, crs):
    with pytest.raises(InputError, match=crs):
        read_content("id,x_m,y_m\na,1,2\n", crs)


def test_oversized_and_missing_files_are_refused(tmp_path):
    path = tmp_path / "site.csv"
    with pytest.raises(InputError, match="No such file"):
        read_site(path)
    with path.open("wb") as file:
        file.truncate(MAX_SIZE_BYTES + 1)
    with pytest.raises(InputError, match="exceed the limit"):
        read_site(path)


def test_written_site_reads_back_exactly(tmp_path):
    site = UNEVEN_SITES["indoor"]
    write_site(tmp_path / "site.csv", site)
    loaded = read_site(tmp_path / "site.csv")
    assert loaded.ids == site.ids
    assert np.array_equal([loaded.x_m, loaded.y_m], [site.x_m, site.y_m])


@settings(max_examples=200)
@given(st.text('ab019.,;-e" \n\r\t\0', max_size=40))
def test_arbitrary_rows_give_finite_positions_or_an_input_error(read_content, rows):
    try:
        site = read_content(f"id,x_m,y_m\n{rows}")
    except InputError as error:
        assert "site.csv, line " in str(error)
    else:
        assert np.isfinite([site.x_m, site.y_m]).all()


def test_optional_columns_are_read_and_written(read_content, tmp_path):
    site = read_content(
        'id,x_m,y_m,Efficiency,Mast,Place\na,0,0,0.8,m1,"Gate 7,\n north"\nb,40,0,,,=1+1\n'
    )
    write_site(tmp_path / "site.csv", site)
    assert ",'=1+1" in (tmp_path / "site.csv").read_text()
    for loaded in (site, read_site(tmp_path / "site.csv")):
        assert loaded.efficiency.tolist() == [0.8, 1]
        assert (loaded.masts, loaded.places) == (("m1", ""), ("Gate 7, north", "=1+1"))


@pytest.mark.parametrize(
    ("yes", "no"),
    [("yes", "no"), ("TRUE", "FALSE"), ("1", "0"), ("x", ""), ("Y", "N"), ("WAAR", "ONWAAR")],
)
def test_yard_column_is_read_and_written(read_content, tmp_path, yes, no):
    site = read_content(f"id,x_m,y_m,Yard?\na,0,0,{yes}\nb,40,0,{no}\n")
    write_site(tmp_path / "site.csv", site)
    assert site.yards == read_site(tmp_path / "site.csv").yards == (True, False)
    assert [site.build_spec(row, row, 0).is_yard for row in (0, 1)] == [True, False]


def test_yard_is_false_without_its_column(read_content):
    site = read_content("id,x_m,y_m\na,0,0\n")
    assert (site.yards, site.build_spec(0, 0, 0).is_yard) == (None, False)


def test_yard_that_is_not_boolean_is_refused(read_content):
    with pytest.raises(InputError, match="line 2: yard 'yse' is neither yes nor no"):
        read_content("id,x_m,y_m,yard\na,0,0,yse\nb,40,0,yes\nc,80,0,no\n")


def test_column_of_yard_names_is_ignored_with_a_note(tmp_path):
    path, notes = tmp_path / "site.csv", []
    path.write_text("id,x_m,y_m,Yard\na,0,0,Block A\nb,40,0,\n")
    assert read_site(path, report_note=notes.append).yards is None
    assert notes[-1].startswith("Column 'Yard' holds names, so it is ignored")
    with pytest.raises(InputError, match="line 2: yard 'Block A' is neither yes nor no"):
        read_site(path, columns={"yard": "Yard"})


@pytest.mark.parametrize(
    ("name", "text"),
    [("Height", "12.192"), ("Mounting height (m)", "12.192"), ("Height [ft]", "40")],
)
def test_height_is_read_under_its_usual_names(read_content, name, text):
    assert read_content(f"id,x_m,y_m,{name}\na,1,2,{text}\n").height_m == pytest.approx([12.192])


def test_row_of_units_is_applied(read_content):
    site = read_content("id,x_m,y_m,height\n,m,m,[ft]\nGate\u00a07,1,2,40\n")
    assert (site.ids, *site.height_m) == (("Gate 7",), pytest.approx(12.192))


def test_efficiency_in_percent_is_converted(read_content):
    assert read_content("id,x_m,y_m,Efficiency (%)\na,1,2,80\n").efficiency == pytest.approx([0.8])
    assert read_content("id,x_m,y_m,Efficiency\na,1,2,80%\n").efficiency == pytest.approx([0.8])


def test_mapped_columns_replace_recognized_ones(tmp_path):
    path = tmp_path / "site.csv.gz"
    path.write_bytes(gzip.compress(b"id,Name,x_m,y_m,Oost,Noord,Height,Hoogte\n1,a,0,0,5,7,90,6\n"))
    site = read_site(path, None, {"id": "name", "x": "Oost", "y": "Noord", "height_m": "Hoogte"})
    assert (site.ids, *site.x_m, *site.y_m, *site.height_m) == (("a",), 5, 7, 6)
    assert read_site(path, None, {"height_m": ""}).height_m.tolist() == [4]
    with pytest.raises(InputError, match="no column 'Mast 2', which --column names for mast"):
        read_site(path, None, {"mast": "Mast 2"})


def test_ignored_field_is_not_read_from_an_unnamed_column(tmp_path):
    (tmp_path / "site.csv").write_text(",id,x_m,y_m,height\n17,a,0,0,90\n")
    assert read_site(tmp_path / "site.csv", None, {"height_m": ""}).height_m.tolist() == [4]


def test_blank_lines_are_refused_before_the_file_ends(tmp_path):
    path = tmp_path / "site.csv"
    path.write_bytes(b"id,x_m,y_m\n" + b"\n" * (8 << 20) + b"\0")
    with pytest.raises(InputError, match="more than 2,097,152 blank lines"):
        read_site(path)
