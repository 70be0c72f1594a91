"""What a file states holds for it alone, and a file with two readings is refused."""

import numpy as np
import pytest

from gammamesh.cli.coverage import _measure_backgrounds
from gammamesh.importers.count_file import CountFormat, open_counts
from gammamesh.model.config import Config
from gammamesh.model.errors import InputError
from gammamesh.planning.topology.regions import plan_regions
from tests.importers.readings import Reading, read_lines
from tests.importers.test_count_import import (
    FIRST_S,
    SITE,
    check_sums,
    draw_sums,
    list_rows,
    read_all,
    write_rows,
    write_wide,
)
from tests.planning.sites import build_lattice, build_site

MARCH_1_S = 1_772_323_200


def list_changing_rows(intervals_s, jitter_s=0.0, seed=0):
    """Return the rows of one detector whose consecutive sums last `intervals_s`."""
    generator, intervals_s = np.random.default_rng(seed), np.array(intervals_s)
    times_s = FIRST_S + intervals_s.cumsum() - intervals_s
    times_s = times_s + generator.uniform(-jitter_s, jitter_s, len(times_s)).round(3)
    return list(
        zip(times_s, ["d0"] * len(times_s), generator.poisson(30 * intervals_s), strict=True)
    )


@pytest.mark.parametrize(("first_s", "second_s"), [(10, 15), (2, 3), (15, 20), (10, 12), (20, 15)])
@pytest.mark.parametrize("second_count", [20, 300, 2000])
@pytest.mark.parametrize("jitter_fraction", [0, 0.05])
def test_any_change_of_interval_is_refused(
    tmp_path, first_s, second_s, second_count, jitter_fraction
):
    rows = list_changing_rows(
        [first_s] * 300 + [second_s] * second_count, jitter_fraction * first_s
    )
    with pytest.raises(InputError, match=r"counts.csv, line \d+: detector 'd0' "):
        read_all(write_rows(tmp_path / "counts.csv", rows))


@pytest.mark.parametrize("interval_s", [2, 10, 60])
@pytest.mark.parametrize("loss_fraction", [0, 0.1, 0.5])
def test_jitter_and_lost_rows_are_no_change_of_interval(tmp_path, interval_s, loss_fraction):
    rows = list_changing_rows([interval_s] * 20_000, 0.1 * interval_s)
    is_kept = np.random.default_rng(1).random(len(rows)) >= loss_fraction
    path = write_rows(tmp_path / "counts.csv", [rows[row] for row in np.flatnonzero(is_kept)])
    assert f"sum every {interval_s} s" in open_counts([path], SITE).notes[0]


def test_a_change_of_interval_in_rates_is_refused(tmp_path):
    rows = list_changing_rows([10] * 300 + [60] * 50)
    rows = [(*row[:2], row[2] / (10 if index < 300 else 60)) for index, row in enumerate(rows)]
    with pytest.raises(InputError, match="every 60 s from here"):
        read_all(write_rows(tmp_path / "counts.csv", rows, "timestamp,id,cps"))


def test_a_change_of_interval_in_a_wide_column_is_refused(tmp_path):
    sums = draw_sums(30, 400)
    sums[300::2, 0], sums[301::2, 0] = 2 * sums[300::2, 0], -1
    with pytest.raises(InputError, match="'d0' logs every 60 s from here"):
        read_all(write_wide(tmp_path / "counts.csv", sums, 30))


@pytest.mark.parametrize("ratio", [2, 3, 4])
def test_a_sparse_wide_column_has_its_own_interval(tmp_path, ratio):
    sums = draw_sums(30, 240)
    expected = sums.reshape(-1, ratio, sums.shape[1]).sum(axis=1)
    sums[:, :3] = -1
    sums[::ratio, :3] = expected[:, :3]
    check_sums(read_all(write_wide(tmp_path / "counts.csv", sums, 30)), expected, 30 * ratio)


def write_labelled_and_plain(directory, plain_divisor):
    rows = list_rows(draw_sums(10), 10)
    labelled = [(*row[:2], row[2] / 10) for row in rows[:1080]]
    plain = [(*row[:2], row[2] / plain_divisor) for row in rows[1080:]]
    return (
        write_rows(directory / "a.csv", labelled, "timestamp,id,cps"),
        write_rows(directory / "b.csv", plain, "timestamp,id,counts"),
    )


def test_a_file_of_sums_does_not_take_the_unit_of_another(tmp_path):
    with pytest.raises(InputError, match=r"b.csv, line 2: .* state no unit"):
        read_all(*write_labelled_and_plain(tmp_path, 1))


def test_a_file_of_equal_values_shares_the_unit_of_another(tmp_path):
    check_sums(read_all(*write_labelled_and_plain(tmp_path, 10)), draw_sums(10), 10)


@pytest.mark.parametrize(("stated_s", "unstated_s"), [(10, 60), (60, 10), (10, 15)])
def test_a_file_does_not_take_the_duration_of_another(tmp_path, stated_s, unstated_s):
    rows = list_changing_rows([stated_s] * 300 + [unstated_s] * 40)
    stated = [(*row, stated_s) for row in rows[:300]]
    first = write_rows(tmp_path / "a.csv", stated, "timestamp,id,count,duration")
    with pytest.raises(InputError, match=r"b.csv, line 2: .* state no measuring time"):
        read_all(first, write_rows(tmp_path / "b.csv", rows[300:]))


@pytest.mark.parametrize("interval_s", [6, 10, 20, 30])
def test_rounded_minute_rates_are_not_sums(tmp_path, interval_s):
    sums = draw_sums(interval_s)
    rates = np.rint(sums * 60 / np.random.default_rng(1).normal(interval_s, 0.02, sums.shape))
    path = write_wide(tmp_path / "counts.csv", rates.astype(int), interval_s)
    with pytest.raises(InputError, match="--count-unit cpm"):
        open_counts([path], SITE)


@pytest.mark.parametrize(
    "text",
    [
        "DateTime,Time (s),id,count\n2026-03-01T08:30:00,0,d0,30",
        "time_s,timestamp,id,count\n0,1772353800,d0,30",
        "Elapsed,Date,id,count\n0,2026-03-01 08:30:00,d0,30",
        "Date,Time,Time (s),id,count\n2026-03-01,08:30:00,0,d0,30",
        "Date,Time,id,count\n2026-03-01,83000,d0,30",
        "Date,Time,id,count\n2026-03-01 00:00:00,08:30:00,d0,30",
    ],
)
def test_a_date_with_a_time_dates_the_row(tmp_path, text):
    assert read_lines(tmp_path, text)[1] == [Reading(MARCH_1_S + 8.5 * 3600, 0, 30)]


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("Date,Time,id,count\n2026-03-01,830,d0,30", "line 2: .* may be a time of day"),
        ("Time (m),id,count\n5,d0,30", "line 2: .* unknown unit 'm'"),
        ("Elapsed (min.),id,count\n5,d0,30", "line 2: .* unknown unit 'min.'"),
        ("time,id,count\n2603010830,d0,30", "line 2: .* date without separators"),
        ("time,id,count\n202603010830,d0,30", "line 2: .* date without separators"),
        ("Date,Time,,id,count\n2026-03-01,2:05:00,PM,d0,30", "line 1: .* AM or PM"),
        ("time,utc_offset,id,count\n2026-03-01 08:30,-300,d0,30", "line 2: .* zone '-300'"),
        ("time,utc_offset,id,count\n2026-03-01 08:30,3600,d0,30", "line 2: .* zone '3600'"),
    ],
)
def test_a_time_with_two_readings_is_refused(tmp_path, text, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_lines(tmp_path, text)


def test_a_short_row_is_skipped_and_reported(tmp_path):
    reader, readings = read_lines(tmp_path, "time_s,d0,d1", "0,30,31", "1,32", "2,,33")
    assert [reading.value for reading in readings] == [30, 31, 33]
    assert "line 3: 2 cells, but the header has 3" in reader.notes[0]


def test_a_column_that_is_not_read_is_listed(tmp_path):
    header = ",".join(["time_s", *SITE.ids, "d0-renamed"])
    path = write_rows(tmp_path / "counts.csv", [[0] + [30] * 7], header)
    assert "Columns that are not read (1): 'd0-renamed'" in open_counts([path], SITE).notes


def test_a_file_and_a_directory_that_name_two_detectors_are_refused(tmp_path):
    site = build_site(build_lattice(2, 1))
    (tmp_path / "d1").mkdir()
    path = write_rows(tmp_path / "d1/d0.csv", [(0, 30)], "time,count")
    with pytest.raises(InputError, match="different detectors"):
        open_counts([path], site)


def test_linked_directories_are_read_once(tmp_path):
    rows = list_rows(draw_sums())
    for name, part in (("logs", rows[:600]), ("archive", rows[600:])):
        (tmp_path / name).mkdir()
        write_rows(tmp_path / name / "counts.csv", part)
    (tmp_path / "logs/link").symlink_to(tmp_path / "archive")
    (tmp_path / "archive/cycle").symlink_to(tmp_path / "logs")
    check_sums(read_all(tmp_path / "logs"), draw_sums())


@pytest.mark.parametrize("interval_s", [1, 2])
def test_two_loggers_under_one_id_are_refused(tmp_path, interval_s):
    rows = [row for seed in (0, 1) for row in list_rows(draw_sums(seed=seed), interval_s)]
    with pytest.raises(InputError, match="different counts with one timestamp"):
        read_all(write_rows(tmp_path / "counts.csv", rows))


def test_a_fast_clock_in_whole_seconds_loses_only_what_overlaps(tmp_path):
    rows = [(int(FIRST_S + 0.9 + 0.9995 * row), "d0", 20 + row % 17) for row in range(3000)]
    log = open_counts([write_rows(tmp_path / "counts.csv", rows)], SITE)
    assert np.count_nonzero(log.read_seconds(log.first_s, log.end_s) >= 0) >= 2999


def test_overlapping_downloads_with_jitter_are_used_once(tmp_path):
    offsets_s = np.random.default_rng(1).normal(0, 0.2, (1000, 1)).clip(-0.45, 0.45)
    rows = [(int(row[0]), *row[1:]) for row in list_rows(draw_sums(1, 1000), 1, offsets_s)]
    first, second = (
        write_rows(tmp_path / "a.csv", rows[:3000]),
        write_rows(tmp_path / "b.csv", rows),
    )
    both, alone = read_all(first, second)[1], read_all(second)[1]
    assert 0.98 * (alone >= 0).sum() <= (both >= 0).sum() <= (alone >= 0).sum()


def test_the_head_of_unordered_files_is_that_of_the_earliest(tmp_path):
    paths = [
        write_rows(tmp_path / f"{day}.csv", list_rows(draw_sums(10), 10, day * 86_400))
        for day in (5, 0)
    ]
    first_s, counts = read_all(*paths, head_s=600)
    assert first_s == FIRST_S and len(counts) < 700


def test_coverage_measures_loggers_that_start_late(tmp_path):
    rows = [row for row in list_rows(draw_sums(10), 10) if row[1] == "d0" or row[0] > FIRST_S + 900]
    log = open_counts([write_rows(tmp_path / "counts.csv", rows)], SITE, CountFormat(head_s=600))
    config = Config()
    backgrounds_cps, _ = _measure_backgrounds(
        log, plan_regions(SITE, config.planner), config.detection
    )
    assert backgrounds_cps == pytest.approx([30] * 6, rel=0.05)


@pytest.mark.parametrize(
    ("text", "expected_s"),
    [
        ("local_time,utc_time,id,count\n2026-02-28 19:00:00,2026-03-01 00:00:00,d0,30", MARCH_1_S),
        ("time_s,timestamp,id,count\n0,2026-03-01 00:00:00,d0,30", MARCH_1_S),
        ("Time (sec.),id,count\n5,d0,30", 5),
        ("Time (s since start),id,count\n5,d0,30", 5),
    ],
)
def test_midnight_and_spelled_seconds_are_read(tmp_path, text, expected_s):
    assert read_lines(tmp_path, text)[1] == [Reading(expected_s, 0, 30)]
