"""What a file states, such as a time zone or a length unit, is used, reported or refused."""

import pytest

from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError
from tests.importers.readings import read_files, read_lines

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


def test_a_lower_case_remark_in_a_cell_is_no_zone(tmp_path):
    lines = "time,detector_id,count", "2026-03-24 11:00:00 (est),d0,30"
    assert read_lines(tmp_path, *lines, time_zone="UTC")[1][0].time_s == 1_774_350_000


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


@pytest.mark.parametrize(
    ("qualifier", "is_zone"),
    [
        *((text, True) for text in ("Eastern", "PT", "New York", "Amsterdam time")),
        *((text, False) for text in ("hh:mm:ss", "start", "local", "UTC")),
    ],
)
def test_an_informal_time_zone_in_a_header_is_reported(tmp_path, qualifier, is_zone):
    lines = f"Time ({qualifier}),d0,d1", "2026-03-24 14:00,30,31"
    reader, _ = read_lines(tmp_path, *lines, time_zone="Europe/London")
    assert any(f"so ignored: '{qualifier}'" in note for note in reader.notes) == is_zone


def format_spans(step_s, span_s):
    return "start,end,id,count", *(f"{t},{t + span_s},d0,30" for t in range(0, 20 * step_s, step_s))


@pytest.mark.parametrize("step_s", [5, 60])
def test_an_end_that_may_be_inclusive_is_refused(tmp_path, step_s):
    lines = format_spans(step_s, step_s - 1)
    with pytest.raises(InputError, match=r"line 2: each row ends 1 s before .*end_time="):
        read_lines(tmp_path, *lines)
    for name, expected_s in (("", None), ("end", step_s - 1)):
        readings = read_lines(tmp_path, *lines, columns={"end_time": name})[1]
        assert readings[0].duration_s == expected_s


@pytest.mark.parametrize(("step_s", "span_s"), [(1, 1), (10, 10), (10, 8), (10, 9.999)])
def test_other_ends_give_the_duration(tmp_path, step_s, span_s):
    readings = read_lines(tmp_path, *format_spans(step_s, span_s))[1]
    assert readings[0].duration_s == pytest.approx(span_s)


def format_durations(name, step_s, cell):
    return f"time,id,count,{name}", *(f"{step_s * row},d0,30,{cell}" for row in range(20))


def test_a_live_time_that_may_be_a_fraction_is_refused(tmp_path):
    lines = format_durations("live_time", 10, 0.998)
    with pytest.raises(InputError, match=r"line 2: .*a fraction of the 10 s.*live_time="):
        read_lines(tmp_path, *lines)
    for name, expected_s in (("", None), ("live_time", pytest.approx(0.998))):
        readings = read_lines(tmp_path, *lines, columns={"live_time": name})[1]
        assert readings[0].duration_s == expected_s


@pytest.mark.parametrize(
    ("name", "step_s", "cell", "expected_s"),
    [
        ("live_time", 1, "0.998", 0.998),
        ("live_time", 10, "9.98", 9.98),
        ("live_time", 10, "1", 1),
        ("live_time", 10, "998 ms", 0.998),
        ("live_time_s", 10, "0.998", 0.998),
        ("duration", 10, "0.5", 0.5),
    ],
)
def test_other_measuring_times_are_seconds(tmp_path, name, step_s, cell, expected_s):
    readings = read_lines(tmp_path, *format_durations(name, step_s, cell))[1]
    assert readings[0].duration_s == pytest.approx(expected_s)


def read_qualified_site(directory, header, cells, crs=None):
    rows = [f"{name},{cells.format(digit)}" for name, digit in (("a", 1), ("b", 9))]
    (directory / "site.csv").write_text("\n".join([f"id,{header}", *rows]))
    return read_site(directory / "site.csv", crs)


@pytest.mark.parametrize(
    ("header", "cells", "column"),
    [
        ("x,y,units", "{}00,0,ft", "units"),
        ("x_m,y_m,height,height_unit", "{}00,0,20,Feet", "height_unit"),
        ("x_m,y_m,height,unit", "{}00,0,400,cm", "unit"),
        ("lat,NS,lon,EW", "33.900{}1,S,18.40001,E", "NS"),
        ("lat,N/S,lon,E/W", "40.700{}1,N,74.00001,W", "E/W"),
    ],
)
def test_a_unit_or_hemisphere_column_that_is_not_read_is_refused(tmp_path, header, cells, column):
    with pytest.raises(InputError, match=rf"line \d: column '{column}' is not"):
        read_qualified_site(tmp_path, header, cells)


@pytest.mark.parametrize(
    ("header", "cells", "crs"),
    [
        ("x,y,height,units", "{}00,0,4,m", None),
        ("x,y,height,unit", "{}00,0,4,North", None),
        ("x,y,units", "988{}00,190000,ft", "EPSG:2263"),
        ("x_m,y_m,Height (ft),units", "{}00,0,20,ft", None),
        ("x_m,y_m,height,height_unit", "{}00,0,20 ft,ft", None),
        ("x_m,y_m,height,height_unit", "{}00,0,,ft", None),
        ("lat,NS,lon,EW", "51.900{}1,N,4.00001,E", None),
        ("lat,NS,lon,EW", "-33.900{}1,S,70.60001 W,W", None),
    ],
)
def test_a_unit_or_hemisphere_column_that_agrees_is_ignored(tmp_path, header, cells, crs):
    assert read_qualified_site(tmp_path, header, cells, crs).ids == ("a", "b")
