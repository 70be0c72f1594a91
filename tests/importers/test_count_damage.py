"""Each row of a damaged table is read, or counted in a message with its line."""

import re

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.importers.count_file import open_counts
from gammamesh.importers.counts import blocks
from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError
from tests.importers.readings import LONG_HEADER, SITE, Reading, read_lines

FIRST_S = 1_772_373_900
NOTES = st.sampled_from(
    [
        *("", "ok", '"a, b"', '"two\nlines"', '"say ""hi"""', ' "spaced, quoted"'),
        *('"mast bent', '12"', '12" pipe', '"', '"bent, see log', '"a" b', 'a "b" c'),
    ]
)


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("tables")


@pytest.fixture(autouse=True, scope="module", params=[0, blocks.MAX_GRID_ROW_COUNT])
def use_each_splitter(request):
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(blocks, "MAX_GRID_ROW_COUNT", request.param)
        yield


def list_rows(row_count=10):
    return [f"{FIRST_S + row},d0,{30 + row}" for row in range(row_count)]


@settings(max_examples=300)
@given(st.lists(NOTES, min_size=1, max_size=8), st.integers(0, 3), st.sampled_from(["", '"']))
def test_quotes_in_an_ignored_column_lose_no_row(directory, notes, position, quote):
    def join_cells(cells, note):
        cells = [f"{quote}{cell}{quote}" for cell in cells]
        return ",".join([*cells[:position], note, *cells[position:]])

    rows = [join_cells([row, 30 + row, 60 + row], note) for row, note in enumerate(notes)]
    reader, readings = read_lines(directory, join_cells(["time_s", "d0", "d1"], "note"), *rows)
    assert readings == [
        Reading(row, detector, 30 + 30 * detector + row)
        for row in range(len(notes))
        for detector in (0, 1)
    ]
    assert reader.notes == []

    rows = [join_cells([f"d{row}", row, 40], note) for row, note in enumerate(notes)]
    path = directory / "site.csv"
    path.write_text("\n".join([join_cells(["id", "x_m", "y_m"], "note"), *rows]))
    assert read_site(path).x_m.tolist() == list(range(len(notes)))


@pytest.mark.parametrize("block_length", [200, 1 << 20])
def test_unclosed_quote_keeps_every_count(tmp_path, monkeypatch, block_length):
    monkeypatch.setattr(blocks, "MAX_BLOCK_LENGTH", block_length)
    rows = [f"{row},{row % 7},{row % 5}," + '"mast bent' * (row == 3) for row in range(500)]
    (tmp_path / "counts.csv").write_text("\n".join(["time_s,d0,d1,note", *rows]))
    counts = open_counts([tmp_path / "counts.csv"], SITE).read_seconds(0, 500)
    assert counts.tolist() == [[row % 7, row % 5] for row in range(500)]


def test_quotes_after_spaces_are_not_part_of_a_cell(tmp_path):
    assert read_lines(tmp_path, LONG_HEADER, '0, "d1", "31"')[1] == [Reading(0, 1, 31)]


@pytest.mark.parametrize("text", ["ERR", "#VALUE!", "-999", "4294967295", "inf", "3\0\0", ">9999"])
def test_unreadable_cell_is_one_missing_reading(tmp_path, text):
    path = tmp_path / "counts.csv"
    path.write_text(f"time_s,d0,d1\n0,30,31\n\n1,{text},32\n2,33,34\n")
    log = open_counts([path], SITE)
    assert log.read_seconds(0, 3).tolist() == [[30, 31], [-1, 32], [33, 34]]
    assert log.notes[-1].startswith(
        f"Unreadable cells, taken as missing readings (1): {path}, line 4: count {text!r}"
    )


@pytest.mark.parametrize(
    "damaged",
    [
        "ERR,d0,30",
        ",d0,30",
        "# logger restarted",
        "Total,,345",
        "17723",
        "5,d0,30",
        f"{FIRST_S},,30",
        f"{FIRST_S},d0",
        f"{FIRST_S},d0,3{FIRST_S},d0,30",
        f"\0\0\0{FIRST_S},d0,30",
    ],
)
def test_unreadable_row_is_skipped_and_reported(tmp_path, damaged):
    rows = list_rows()
    reader, readings = read_lines(tmp_path, LONG_HEADER, *rows[:4], damaged, *rows[4:], damaged)
    assert readings == [Reading(FIRST_S + row, 0, 30 + row) for row in range(10)]
    (note,) = reader.notes
    assert re.fullmatch(r"Unreadable rows, skipped \(2\): .*csv, line 6: .*; also line 13", note)


def test_blank_rows_and_repeated_headers_are_not_reported(tmp_path):
    rows = list_rows()
    reader, readings = read_lines(tmp_path, LONG_HEADER, *rows[:4], ",,", LONG_HEADER, *rows[4:])
    assert (len(readings), reader.notes) == (10, [])


@pytest.mark.parametrize("line", ["time_s,d1,d0", "d1,d0,x,time_s", "# unit: cpm"])
def test_appended_table_of_another_form_is_refused(tmp_path, line):
    with pytest.raises(InputError, match=r"line 4: .* starts a table with other columns"):
        read_lines(tmp_path, "time_s,d0,d1", "0,1,2", "1,1,2", line, "2,2,1", "3,2,1")


@pytest.mark.parametrize(
    ("lines", "expected_message"),
    [
        (
            ["time_s,d0,d1", "0,30,31", "1,30 cps,31 cps", "2,30 cps,29 cps"],
            "line 3: count '30 cps' is not a plain number.*'d0'.*4 of 6 readings",
        ),
        (["time_s,d0,d1", "0,,31 cps", "1,,29 cps"], "line 2: count '31 cps'.*2 of 2 readings"),
        ([LONG_HEADER, "0,d0,30", "1,d0,ERR", "2,d0,ERR"], "line 3: count 'ERR'.*2 of 3 readings"),
        ([LONG_HEADER, "0,d0,30", "1,d0,30,5", "2,d0,29,5"], "line 3: 4 cells.*2 of 3 rows"),
        ([LONG_HEADER, "10:00:00,d0,30"], "line 2: timestamp '10:00:00' has no date"),
    ],
)
def test_mostly_unreadable_file_is_refused(tmp_path, lines, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_lines(tmp_path, *lines)


@pytest.mark.parametrize("has_own_file", [False, True])
def test_dead_detector_that_logs_errors_has_missing_readings(tmp_path, has_own_file):
    columns = {"d0": [30, 31, 32, 33], "d1": [40, "ERR", "ERR", "ERR"]}
    for names in [["d0"], ["d1"]] if has_own_file else [["d0", "d1"]]:
        rows = [["time_s", *names], *zip(range(4), *map(columns.get, names), strict=True)]
        text = "\n".join(",".join(map(str, row)) for row in rows)
        (tmp_path / f"{names[0]}.csv").write_text(text)
    log = open_counts([tmp_path], SITE)
    assert log.read_seconds(0, 4).tolist() == [[30, 40], [31, -1], [32, -1], [33, -1]]
    assert re.fullmatch(r"Unreadable cells.* \(3\): .*line 3: .*'d1'.*4; line 5", log.notes[-1])


def test_wholly_unreadable_file_is_refused_before_its_end(tmp_path, monkeypatch):
    monkeypatch.setattr(blocks, "MAX_BLOCK_LENGTH", 100_000)
    with pytest.raises(InputError, match=r"line 2: timestamp 'x' .* 14,286 of 14,286 rows"):
        read_lines(tmp_path, LONG_HEADER, *["x,d0,1"] * 50_000)


def test_cells_of_other_devices_are_not_unreadable(tmp_path):
    reader, readings = read_lines(tmp_path, LONG_HEADER, "0,door,open", "0,d0,3", "1,door,shut")
    assert readings == [Reading(0, 0, 3)]
    (note,) = reader.notes
    assert re.fullmatch(r"Rows of other detectors, skipped \(2\).* line 2: 'door' .* line 4", note)
    assert list(reader.ids.unknown_ids) == ["door"]


@pytest.mark.parametrize("text", ["1 200", "1'200", "1\u202f200", '"1,200.0"'])
def test_high_count_with_clear_grouping_is_read(tmp_path, text):
    readings = read_lines(tmp_path, LONG_HEADER, "0,d0,30", f"1,d0,{text}", "2,d0,31")[1]
    assert [reading.value for reading in readings] == [30, 1200, 31]


def test_an_inaccessible_directory_is_listed(tmp_path, monkeypatch):
    (tmp_path / "a.csv").write_text("time_s,d0,d1\n0,1,2\n")
    (tmp_path / "lost+found").mkdir()
    # No file mode refuses root, who may run the tests.
    monkeypatch.setattr("os.access", lambda path, _: path != tmp_path / "lost+found")
    log = open_counts([tmp_path], SITE)
    assert log.read_seconds(0, 1).tolist() == [[1, 2]]
    assert log.notes[-1].endswith(f"not read (1): {tmp_path / 'lost+found'}")


def test_files_that_a_directory_leaves_unread_are_listed(tmp_path):
    for name, text in {"a.csv": "time_s,d0,d1\n0,1,2\n", "b.csv": "", "c.txt": "x"}.items():
        (tmp_path / name).write_text(text)
    log = open_counts([tmp_path], SITE)
    assert log.read_seconds(0, 1).tolist() == [[1, 2]]
    assert log.notes[-1].endswith(f"not read (2): {tmp_path / 'b.csv'}, {tmp_path / 'c.txt'}")


def test_a_grouped_count_before_an_empty_last_column_is_not_read_as_its_thousands(directory):
    rows = [f"{row}," for row in list_rows()]
    rows[4] = f"{FIRST_S + 4},d0,1,523,"
    reader, readings = read_lines(directory, f"{LONG_HEADER},note", *rows)
    assert [reading.value for reading in readings] == [30, 31, 32, 33, 35, 36, 37, 38, 39]
    assert "line 6: 5 cells, but the header has 4; quote values" in reader.notes[0]


def test_a_grouped_coordinate_before_an_empty_last_column_is_refused(directory):
    path = directory / "site.csv"
    path.write_text("id,x_m,y_m,note\na,960,40,\nb,1,000.5,40,\n")
    with pytest.raises(InputError, match="line 3: 5 cells, but the header has 4"):
        read_site(path)


@pytest.mark.parametrize(
    "rows",
    [["0,310,620,", "1,311,621,"], ["0,31,62", "1,31,62,"], ["0,310,620", "1,311,621,,"]],
)
def test_trailing_delimiters_that_shift_no_cell_lose_no_row(directory, rows):
    reader, readings = read_lines(directory, "time_s,d0,d1", *rows)
    assert len(readings) == 4
    assert reader.notes == []


def test_one_cut_row_among_trailing_delimiters_loses_no_other(directory):
    rows = [f"{row}," for row in list_rows()]
    rows[4] = f"{FIRST_S + 4},d0,"
    assert len(read_lines(directory, LONG_HEADER, *rows)[1]) == 9


@pytest.mark.parametrize("header_end", ["note", "note,"])
def test_an_optional_last_field_before_a_trailing_delimiter_loses_no_row(directory, header_end):
    rows = [f"{row}," for row in list_rows()]
    rows[4] = f"{FIRST_S + 4},d0,512,HIGH,"
    reader, readings = read_lines(directory, f"{LONG_HEADER},{header_end}", *rows)
    assert (readings[4].value, reader.notes) == (512, [])


def test_an_unquoted_decimal_comma_before_an_empty_last_column_is_refused(directory):
    path = directory / "site.csv"
    path.write_text("id,x_m,y_m,note\na,35,2105,\nb,70,5,2105,\n")
    with pytest.raises(InputError, match="line 3: 5 cells, but the header has 4"):
        read_site(path)


def test_an_optional_last_field_in_most_rows_loses_none(directory):
    rows = [f"{row},{'OK,' * (index > 1)}" for index, row in enumerate(list_rows())]
    assert len(read_lines(directory, f"{LONG_HEADER},note,", *rows)[1]) == len(rows)


@pytest.mark.parametrize("first_x_m", [920, 1100])
def test_grouped_coordinates_in_most_rows_are_refused(directory, first_x_m):
    path = directory / "site.csv"
    rows = [f"d{index},{first_x_m + 40 * index:,.1f},70," for index in range(10)]
    path.write_text("\n".join(["id,x_m,y_m,note", *rows]))
    with pytest.raises(InputError, match="5 cells, but the header has 4"):
        read_site(path)


def test_a_grouped_count_under_a_header_with_a_trailing_delimiter_is_reported(directory):
    rows = [f"{row}," for row in list_rows()]
    rows[4] = f"{FIRST_S + 4},d0,1,523,"
    assert read_lines(directory, f"{LONG_HEADER},note,", *rows)[0].notes


def test_grouped_counts_in_all_rows_are_refused(directory):
    rows = [f"{FIRST_S + 60 * index},d0,{1950 + 11 * index:,}," for index in range(10)]
    with pytest.raises(InputError, match="line 2: 5 cells, but the header has 4; quote values"):
        read_lines(directory, f"{LONG_HEADER},note", *rows)


def test_a_three_digit_last_field_before_a_trailing_delimiter_loses_no_row(directory):
    rows = [f"{row},412," for row in list_rows()]
    reader, readings = read_lines(directory, f"{LONG_HEADER},voltage", *rows)
    assert (len(readings), reader.notes) == (len(rows), [])


@pytest.mark.parametrize(
    "lines",
    [
        ["id,x_m,y_m", "1,100,200,", "2,140,200,"],
        ["id,x_m,y_m,place", "a,100,200,Gate,", "b,140,200,Quay,"],
        ["id,x_m,y_m,height_m", "a,100,80,4,", "b,140,120,4,"],
    ],
)
def test_a_site_with_trailing_delimiters_is_read(directory, lines):
    path = directory / "site.csv"
    path.write_text("\n".join(lines))
    assert read_site(path).x_m.tolist() == [100, 140]


@pytest.mark.parametrize("delimiter", ",;\t")
@pytest.mark.parametrize("fields", ["", "412,", "OK,"])
def test_a_flag_after_adjacent_counts_loses_no_row(directory, delimiter, fields):
    header = f"time_s,d0,d1,{'state,' * bool(fields)}status"
    rows = [f"{index},{300 + 7 * index},{310 + index},{fields}" for index in range(10)]
    rows[4] = f"4,655,610,{fields}HIGH,"
    lines = [line.replace(",", delimiter) for line in (header, *rows)]
    reader, readings = read_lines(directory, *lines)
    assert {655, 610} <= {reading.value for reading in readings}
    assert not any("skipped" in note for note in reader.notes)


@pytest.mark.parametrize("cells", ["1,523,HIGH,", "1,523,,"])
def test_a_grouped_count_before_a_flag_is_reported(directory, cells):
    rows = [f"{row},," for row in list_rows()]
    rows[4] = f"{FIRST_S + 4},d0,{cells}"
    reader, readings = read_lines(directory, f"{LONG_HEADER},status,note", *rows)
    assert len(readings) == 9
    assert "line 6: 6 cells" in reader.notes[0]


@pytest.mark.parametrize("header_end", ["status", "status,"])
@pytest.mark.parametrize("code", [1, 12])
def test_a_status_code_after_adjacent_counts_loses_no_row(directory, header_end, code):
    rows = [f"{index},{300 + 7 * index},{310 + index}," for index in range(10)]
    rows[4] = f"4,655,610,{code},"
    reader, readings = read_lines(directory, f"time_s,d0,d1,{header_end}", *rows)
    assert [reading.value for reading in readings if reading.time_s == 4] == [655, 610]
    assert not any("skipped" in note for note in reader.notes)


def test_a_status_code_in_a_long_table_loses_no_row(directory):
    rows = [f"{row}," for row in list_rows()]
    rows[4] = f"{FIRST_S + 4},d0,655,1,"
    reader, readings = read_lines(directory, f"{LONG_HEADER},status", *rows)
    assert (readings[4].value, reader.notes) == (655, [])


@pytest.mark.parametrize(
    ("level", "cells"), [(30, "1,523,24,"), (30, "1,523,0,"), (2, "1,523,1,"), (900, "950,1,023,")]
)
def test_a_shifted_count_is_not_taken_for_a_status_code(directory, level, cells):
    rows = [f"{index},{level + index % 3},{level + index % 4}," for index in range(10)]
    rows[4] = f"4,{cells}"
    reader, readings = read_lines(directory, "time_s,d0,d1,status", *rows)
    assert len(readings) == 18
    assert any("line 6: 5 cells" in note for note in reader.notes)
