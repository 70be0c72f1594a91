"""A count table is refused, or read by its other column, if two columns compete for a field."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gammamesh.importers.counts.format import CountFormat
from gammamesh.importers.counts.reader import CountReader
from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError
from tests.importers.readings import read_files, read_lines

FIRST_S = 1_774_350_000
COUNTS = np.random.default_rng(3700100).poisson(30, (40, 60))


def read_numbered_site(directory, id_header, format_ids, **options):
    """Return the detector of each row of 10 seconds, on a site with the ids 1 to 8."""
    site_path, path = directory / "site.csv", directory / "counts.csv"
    site_path.write_text("id,x_m,y_m\n" + "".join(f"{i},{35 * i},0\n" for i in range(1, 9)))
    rows = [f"{FIRST_S + row // 8},{format_ids(row, row % 8 + 1)},30" for row in range(80)]
    path.write_text("\n".join([f"timestamp,{id_header},count", *rows]))
    batches = CountReader([path], read_site(site_path), CountFormat(**options)).read_batches()
    return np.concatenate([batch.detectors for batch in batches]).tolist()


@pytest.mark.parametrize("header", ["device_id,sensor_id", "name,id"])
def test_id_columns_that_name_different_detectors_are_refused(tmp_path, header):
    def format_ids(_, number):
        return f"{number},{number % 8 + 1}"

    with pytest.raises(InputError, match=r"line 2: .*different detectors.*--column detector_id="):
        read_numbered_site(tmp_path, header, format_ids)
    columns = {"detector_id": header.split(",")[0]}
    assert read_numbered_site(tmp_path, header, format_ids, columns=columns) == [*range(8)] * 10


@pytest.mark.parametrize(
    "format_other",
    [
        lambda row, number: row + 3,
        lambda row, number: row % 7,
        lambda row, number: number,
        lambda row, number: number // 4 + 1,
        lambda row, number: f"gate {number}",
    ],
    ids=["row", "cycle", "equal", "gateway", "name"],
)
def test_a_further_id_column_that_names_no_other_detector_is_ignored(tmp_path, format_other):
    detectors = read_numbered_site(
        tmp_path, "detector_id,id", lambda row, number: f"{number},{format_other(row, number)}"
    )
    assert detectors == [*range(8)] * 10


def test_a_binary_id_column_is_ignored(tmp_path):
    columns = {"time_s": [0, 1], "detector_id": ["d0"] * 2, "count": [3, 4], "id": [b"\xff"] * 2}
    pq.write_table(pa.table(columns), tmp_path / "counts.parquet")
    assert len(read_files([tmp_path / "counts.parquet"])[1]) == 2


@pytest.mark.parametrize("name", ["measured_at", "recorded_at", "timestamp", "Zeitstempel"])
def test_the_time_of_an_upload_is_not_that_of_its_reading(tmp_path, name):
    lines = f"created_at,{name},detector_id,count", f"{FIRST_S + 600},{FIRST_S},d0,30"
    assert read_lines(tmp_path, *lines)[1][0].time_s == FIRST_S


@pytest.mark.parametrize(
    "header",
    ["Time (d0),d0,Time (d1),d1", "Time,d0,Time 2,d1", "time,d0,time.1,d1", "time,d0,d1 time,d1"],
)
def test_loggers_side_by_side_need_equal_times(tmp_path, header):
    rows = [f"{FIRST_S + index},30,{FIRST_S + index},31" for index in range(5)]
    assert len(read_lines(tmp_path, header, *rows, f"{FIRST_S + 5},30,,")[1]) == 11
    rows.append(f"{FIRST_S + 5},30,{FIRST_S + 65},31")
    with pytest.raises(InputError, match=r"line 7: the times in .* differ.*--column timestamp="):
        read_lines(tmp_path, header, *rows)
    assert len(read_lines(tmp_path, header, *rows, columns={"timestamp": header.split(",")[0]})[1])


def test_other_times_in_a_wide_table_are_ignored(tmp_path):
    header = "timestamp,d0,d0 dead time,d1,created_at"
    assert len(read_lines(tmp_path, header, f"{FIRST_S},30,0.01,31,{FIRST_S + 9}")[1]) == 2


def read_two_columns(directory, header, step_s, values, others, **options):
    rows = [
        f"{FIRST_S + step_s * index},{value},{other}"
        for index, (value, other) in enumerate(zip(values, others, strict=True))
    ]
    _, readings = read_lines(directory, f"timestamp,{header}", *rows, name="d0.csv", **options)
    return [reading.value for reading in readings]


@pytest.mark.parametrize("numbers", [range(1, 41), range(400, 0, -10), [10] * 40])
def test_a_sample_number_is_not_read_in_place_of_a_rate(tmp_path, numbers):
    arguments = tmp_path, "count,cps", 1, numbers, COUNTS[:, 0]
    with pytest.raises(InputError, match="line 2: 'count' is constant or numbers the rows"):
        read_two_columns(*arguments)
    assert read_two_columns(*arguments, columns={"count": "cps"}) == COUNTS[:, 0].tolist()


def test_one_second_is_not_read_in_place_of_its_minute(tmp_path):
    arguments = tmp_path, "CPS,CPM", 60, COUNTS[:, -1], COUNTS.sum(axis=1)
    with pytest.raises(InputError, match=r"'CPS' and 'CPM' give different rates.*--column count="):
        read_two_columns(*arguments)
    assert read_two_columns(*arguments, columns={"count": "CPM"}) == COUNTS.sum(axis=1).tolist()


@pytest.mark.parametrize(
    ("header", "step_s", "values", "others"),
    [
        ("cps,cpm", 1, COUNTS[:, 0], COUNTS.sum(axis=1)),
        ("cps,cpm", 60, COUNTS.sum(axis=1) // 60, COUNTS.sum(axis=1)),
        ("count,cps", 60, COUNTS.sum(axis=1), COUNTS.mean(axis=1)),
        ("count,cps", 1, [0] * 40, [0] * 40),
        ("count,value", 1, COUNTS[:, 0], ["ok"] * 40),
    ],
)
def test_consistent_count_columns_are_read(tmp_path, header, step_s, values, others):
    assert read_two_columns(tmp_path, header, step_s, values, others) == list(values)


@pytest.mark.parametrize("header", ["counts,gross_counts", "count,Gamma count"])
def test_net_counts_are_not_read_in_place_of_gross_ones(tmp_path, header):
    gross = COUNTS[:, 0]
    arguments = tmp_path, header, 1, (gross - 30).clip(0), gross
    with pytest.raises(InputError, match=r"line 2: .*net or neutron counts; --column count="):
        read_two_columns(*arguments)
    assert read_two_columns(*arguments, columns={"count": header.split(",")[1]}) == gross.tolist()


@pytest.mark.parametrize(("row_count", "text"), [(40, "0"), (3, "0"), (40, "")])
def test_net_counts_are_refused_after_a_dead_detector_and_in_short_files(tmp_path, row_count, text):
    site_path, path = tmp_path / "site.csv", tmp_path / "counts.csv"
    site_path.write_text("id,x_m,y_m\n" + "".join(f"d{i},{35 * i},0\n" for i in range(8)))
    rows = [
        f"{FIRST_S + second},d{index},{text},{COUNTS[second, index] if index else 0}"
        for second in range(row_count)
        for index in range(8)
    ]
    path.write_text("\n".join(["timestamp,detector_id,counts,gamma_counts", *rows]))
    with pytest.raises(InputError, match=r"line 3: .*net or neutron counts; --column count="):
        list(CountReader([path], read_site(site_path), CountFormat()).read_batches())


@pytest.mark.parametrize(
    ("header", "values", "others"),
    [
        ("counts,gamma_counts", COUNTS[:, 0], [""] * 40),
        ("counts,gross_counts", COUNTS[:, 0], COUNTS[:, 0].cumsum()),
        ("count,value", [0] * 40, COUNTS[:, 0] / 2),
    ],
    ids=["empty", "total", "dead"],
)
def test_a_column_that_is_no_better_count_is_ignored(tmp_path, header, values, others):
    assert read_two_columns(tmp_path, header, 1, values, others) == list(values)


def test_one_frozen_detector_is_no_sample_number(tmp_path):
    rows = [
        f"{FIRST_S + row},d{index},{count},{COUNTS[row, 9]}"
        for row in range(40)
        for index, count in enumerate((31, COUNTS[row, 0]))
    ]
    assert len(read_lines(tmp_path, "timestamp,detector_id,count,value", *rows)[1]) == 80


def test_id_columns_of_all_files_are_judged_together(tmp_path):
    (tmp_path / "site.csv").write_text(
        "id,x_m,y_m\n" + "".join(f"{i},{35 * i},0\n" for i in range(1, 9))
    )
    paths = [tmp_path / f"log-{number}.csv" for number in range(1, 9)]

    def read_logs(devices):
        for number, (path, device) in enumerate(zip(paths, devices, strict=True), 1):
            rows = [f"{FIRST_S + row},{device},{number},30" for row in range(10)]
            path.write_text("\n".join(["timestamp,device,sensor_id,count", *rows]))
        site = read_site(tmp_path / "site.csv")
        return list(CountReader(paths, site, CountFormat()).read_batches())

    assert len(read_logs([1, 1, 1, 2, 2, 2, 3, 3])) == 8
    with pytest.raises(InputError, match=r"log-1\.csv, line 2: .*different detectors"):
        read_logs([2, 3, 4, 5, 6, 7, 8, 1])


def test_loggers_side_by_side_may_have_dates_and_fractions_of_a_second(tmp_path):
    header, cells = "Date,Time,d0,Date.1,Time.1,d1", "2026-03-24,14:00:00.003,30"
    assert len(read_lines(tmp_path, header, f"{cells},2026-03-24,14:00:00.120,31")[1]) == 2
    with pytest.raises(InputError, match=r"the times in .* differ"):
        read_lines(tmp_path, header, f"{cells},2026-03-25,14:00:00.003,31")
