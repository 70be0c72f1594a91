import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from hypothesis.extra.numpy import arrays

from gammamesh.importers.count_file import open_counts, read_counts
from gammamesh.importers.counts import blocks
from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError
from tests.planning.sites import UNEVEN_SITES

SITE = UNEVEN_SITES["pair"]


@pytest.fixture(scope="module")
def read_content(tmp_path_factory):
    path = tmp_path_factory.mktemp("counts") / "counts.csv"

    def read(content):
        path.write_text(content, newline="")
        return read_counts(path, SITE)

    return read


@pytest.mark.parametrize(
    ("content", "expected_first_s"),
    [
        ("time_s,d0,d1\n0,30,\n1,,1200\n3,0,7\n", 0),
        ("\ufeffCounts\r\nTime_S;D1;D0\r\n10;;30,0\r\n\r\n11;1200;\r\n13;7;0\r\n", 10),
        ("d0,note,time_s,d1\n0,x,3,7\n3E+01,,0,NaN\n-1,,1,1200.0\n", 0),
        ("time_s,d0,d1\n0,30,\n1,,1200\n2,,\n3,0,7", 0),
        (
            "time_s,d0,d1\n1970-01-02T00:00:00Z,30,\n1970-01-02 00:00:01,,1200\n"
            "1970-01-02T01:00:03+01:00,0,7\n",
            86_400,
        ),
    ],
)
def test_saved_forms_give_the_same_counts(read_content, content, expected_first_s):
    first_s, counts = read_content(content)
    assert first_s == expected_first_s
    assert counts.dtype == np.int32
    assert counts.tolist() == [[30, -1], [-1, 1200], [-1, -1], [0, 7]]


@pytest.mark.parametrize(
    ("content", "expected_message"),
    [
        ("time_s,d0\n0,1\n", "line 1: no column for detector 'd1'"),
        ("time_s,d0,d1,d0\n0,1,2,3\n", "line 1: column 'd0' appears twice"),
        ("time_s,a,b\n0,1,2\n", "line 1: no column is named after a detector"),
        ("time_s,d0,d1\n0,,-2\n1,1,-2\n", "line 2: count '-2' .*column 'd1'"),
        ("time_s,d0,d1\n0,1.5,2\n", "line 2: detector 'd0' has a fractional count"),
        ("time_s;d0;d1\n0;1.000;2\n", "line 2: count '1.000'"),
        ("time_s,d0,d1\n0,4294967297,\n", "line 2: count '4294967297'"),
        ("time,d0,d1\n46094.58681,1,2\n46094.5875,1,2\n", "line 2: .*spreadsheet's day number"),
        ('time_s,d0,d1\n999,1,2\n"1,000",1,2\n', "line 3: .*thousands separator"),
        ("time_s,d0,d1\n0,1,2,3\n", "line 2: 4 cells"),
        ("time_s,d0,d1\n0,1,2\n1,1,2\n0,1,3\n", "line 2: .*'d1' has different counts.*line 4"),
        ("time_s,d0,d1\n0,1,2\n0.1,1,2\n", "line 3: .*0.1 s apart; sum them"),
        ("time_s,d0,d1\n01/02/2026 10:00,1,2\n", "line 2: .*01 February .*or 02 January"),
        ("time_s,d0,d1\n-5,1,2\n", "line 2: timestamp '-5' is not a time"),
        ("time_s,d0,d1\n0,1,2\n10000000,1,2\n", "line 3: .*10,000,000 s apart"),
        ("time_s,d0,d1\n0,1,2\n1,1,2\n10000000,1,2\n", "line 4: .*10,000,000 s after .*line 2"),
        ("timestamp,detector_id,count\n0,,1\n1,,1\n", "line 2: detector_id is empty"),
        ("timestamp,detector_id,count\n,d0,1\n,d1,1\n", "line 2: timestamp ''"),
        ("time_s,d0,d1\n0,1,2\n1,1.000,2\n", "line 3: count '1.000' is ambiguous"),
    ],
)
def test_invalid_file_names_the_line_and_cause(read_content, content, expected_message):
    with pytest.raises(InputError, match=f"counts.csv, {expected_message}"):
        read_content(content)


def test_line_numbers_continue_across_blocks(read_content, monkeypatch):
    monkeypatch.setattr(blocks, "MAX_BLOCK_LENGTH", 9)
    rows = "".join(f"{time_s},1,2\n" for time_s in range(10))
    with pytest.raises(InputError, match=r"line 14: count '1\.000'"):
        read_content(f"Title\ntime_s,d0,d1\n{rows}\n10,1.000,2\n")


@settings(max_examples=60)
@given(arrays(np.int32, (5, 2), elements=st.integers(-1, 2**31 - 1)), st.sampled_from(["", '"']))
def test_plain_and_quoted_cells_round_trip(read_content, counts, quote):
    rows = [
        ",".join([str(time_s), *("" if count < 0 else f"{quote}{count}{quote}" for count in row)])
        for time_s, row in enumerate(counts)
    ]
    assert np.array_equal(read_content("\n".join(["time_s,d0,d1", *rows]))[1], counts)


def test_array_is_converted_to_int32(tmp_path):
    np.save(tmp_path / "counts.npy", np.array([[3, -1]], np.int64))
    first_s, counts = read_counts(tmp_path / "counts.npy", SITE)
    assert (first_s, counts.dtype, counts.tolist()) == (0, np.int32, [[3, -1]])


@pytest.mark.parametrize(
    ("array", "expected_message"),
    [
        (np.zeros((2, 3), np.int32), r"shape is \(2, 3\); expected \(seconds, 2\)"),
        (np.zeros((0, 2), np.int32), "shape|not a complete"),
        (np.zeros((2, 2)), "dtype is float64"),
        (np.array([[1, 2], [3, -2]], np.int32), "row 1, column 1: count -2"),
        (np.array([[2**31, 2]], np.int64), "row 0, column 0"),
        (np.array([[None, None]]), "dtype is object"),
    ],
)
def test_invalid_array_is_refused(tmp_path, array, expected_message):
    np.save(tmp_path / "counts.npy", array)
    with pytest.raises(InputError, match=expected_message):
        read_counts(tmp_path / "counts.npy", SITE)


@pytest.mark.parametrize("size_bytes", [0, 20, 200])
def test_truncated_array_is_refused(tmp_path, size_bytes):
    path = tmp_path / "counts.npy"
    np.save(path, np.zeros((100, 2), np.int32))
    path.write_bytes(path.read_bytes()[:size_bytes])
    with pytest.raises(InputError, match="not a complete"):
        read_counts(path, SITE)


def test_header_without_rows_is_refused(read_content):
    with pytest.raises(InputError, match=r"counts\.csv: no counts follow the header"):
        read_content("time_s,d0,d1\n\n")


def test_quoted_line_breaks_do_not_end_a_block(read_content, monkeypatch):
    monkeypatch.setattr(blocks, "MAX_BLOCK_LENGTH", 3)
    counts = read_content('time_s,note,d0,d1\n0,"a\n7,,8,9\nb",1,2\n1,,3,4\n')[1]
    assert counts.tolist() == [[1, 2], [3, 4]]


def test_arrays_follow_one_another(tmp_path):
    counts = np.arange(24, dtype=np.int32).reshape(12, 2)
    np.save(tmp_path / "day2.npy", counts[:5])
    np.save(tmp_path / "day10.npy", np.asfortranarray(counts[5:]))
    log = open_counts([tmp_path], SITE)
    assert np.array_equal(log.read_seconds(-3, 99), counts)
    assert np.array_equal(log.read_seconds(3, 8, [1]), counts[3:8, 1:])


@pytest.mark.parametrize("other_id", ["d1", "K\u00d6LN"])
def test_a_file_name_with_separate_accents_names_its_detector(tmp_path, other_id):
    site_path, directory = tmp_path / "site.csv", tmp_path / "logs"
    site_path.write_text(f"id,x_m,y_m\nK\u00f6ln,0,0\n{other_id},40,0\n", encoding="utf-8")
    directory.mkdir()
    (directory / "Ko\u0308ln.csv").write_text("time_s,count\n0,30\n1,28\n")
    (directory / f"{other_id}.csv").write_text("time_s,count\n0,31\n1,35\n")
    assert read_counts(directory, read_site(site_path))[1].tolist() == [[30, 31], [28, 35]]
