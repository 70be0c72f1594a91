"""What a file states, such as a time zone or a length unit, is used, reported or refused."""

import pytest

from gammamesh.model.errors import InputError
from gammamesh.planning.files.site_file import read_site
from tests.planning.readings import read_files, read_lines

WINDOWS_NAMES = ("(UTC+01:00) Amsterdam", "(UTC) Coordinated Universal Time")


def write_logs(directory, names, is_column):
    paths = [directory / "d0.csv", directory / "d1.csv"]
    for path, name in zip(paths, names, strict=True):
        header = "time,count,tz" if is_column else f"Time zone: {name}\ntime,count"
        rows = [f"2026-03-24 14:0{minute},30{f',{name}' * is_column}" for minute in range(2)]
        path.write_text("\n".join([header, *rows]))
    return paths


@pytest.mark.parametrize("is_column", [False, True])
def test_two_unknown_time_zones_are_refused(tmp_path, is_column):
    paths = write_logs(tmp_path, WINDOWS_NAMES, is_column)
    with pytest.raises(InputError, match=r"d1\.csv, line \d: .*Amsterdam.* are not recognized"):
        read_files(paths)
    assert len(read_files(paths, time_zone="UTC")[1]) == 4


@pytest.mark.parametrize("is_column", [False, True])
@pytest.mark.parametrize("time_zone", [None, "UTC"])
def test_one_unknown_time_zone_is_reported(tmp_path, is_column, time_zone):
    paths = write_logs(tmp_path, ["W. Europe Standard Time"] * 2, is_column)
    reader, readings = read_files(paths, time_zone=time_zone)
    assert len(readings) == 4
    assert "not recognized, so ignored: 'W. Europe Standard Time'" in reader.notes[-1]


def read_coordinates(directory, unit, fields, crs=None):
    names = f"Easting{unit}", f"Northing{unit}"
    (directory / "site.csv").write_text(f"id,{','.join(names)}\na,988000,190000\nb,988100,190000\n")
    site = read_site(directory / "site.csv", crs, dict(zip(fields, names, strict=True)))
    return site.x_m[1] - site.x_m[0]


@pytest.mark.parametrize(
    ("unit", "length_m"), [(" (ft)", 30.48), ("_ftUS", 30.48), (" [cm]", 1), (" (m)", 100)]
)
def test_mapped_coordinates_have_the_unit_of_their_header(tmp_path, unit, length_m):
    assert read_coordinates(tmp_path, unit, ("x_m", "y_m")) == pytest.approx(length_m)


def test_x_in_feet_needs_a_projection_in_feet(tmp_path):
    for crs in (None, "EPSG:32631"):
        with pytest.raises(InputError, match=r"line 1: column 'Easting \(ft\)' is not in meters"):
            read_coordinates(tmp_path, " (ft)", "xy", crs)
    assert read_coordinates(tmp_path, " (ft)", "xy", "EPSG:2263") == pytest.approx(30.48, abs=0.05)


@pytest.mark.parametrize(
    ("name", "height_m"),
    [
        ("Height (in)", 0.508),
        ("PoleHeightFt", 6.096),
        ("Pole height (foot)", 6.096),
        ("Height (in m)", 20),
        ("Height in yard", 20),
        ("Height (above foot)", 20),
    ],
)
def test_a_mapped_height_has_the_unit_of_its_header(tmp_path, name, height_m):
    (tmp_path / "site.csv").write_text(f"id,x_m,y_m,{name}\na,0,0,20\nb,40,0,20\n")
    site = read_site(tmp_path / "site.csv", columns={"height_m": name})
    assert site.height_m[0] == pytest.approx(height_m)


@pytest.mark.parametrize("suffix", ["(UTC)", "[Z]", "(GMT+00:00)"])
def test_a_bracketed_zone_in_a_cell_precedes_the_given_one(tmp_path, suffix):
    lines = "time,detector_id,count", f"2026-03-24 11:00:00 {suffix},d0,30"
    assert read_lines(tmp_path, *lines, time_zone="+04:00")[1][0].time_s == 1_774_350_000


def read_rows(directory, header, *rows):
    (directory / "site.csv").write_text("\n".join([f"id,x_m,y_m,{header}", *rows]))
    return read_site(directory / "site.csv")


@pytest.mark.parametrize("marker", ["NULL", "NA", "\\N", "<Null>"])
def test_a_missing_value_marks_no_yard(tmp_path, marker):
    site = read_rows(tmp_path, "yard", "a,0,0,yes", f"b,40,0,{marker}", f"c,80,0,{marker}")
    assert site.yards == (True, False, False)
    site = read_rows(tmp_path, "yard", "a,0,0,North", f"b,40,0,{marker}", f"c,80,0,{marker}")
    assert site.yards is None


@pytest.mark.parametrize("name", ["Grand Total", "Total:", "Subtotal", "SUM:"])
def test_a_summary_row_is_refused(tmp_path, name):
    with pytest.raises(InputError, match="is a summary row"):
        read_rows(tmp_path, "place", "a,0,0,", "Total Quay 1,40,0,", f"{name},40,0,")
