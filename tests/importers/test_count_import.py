"""Count tables as loggers write them give the counts that were measured."""

import gzip
from datetime import UTC, datetime

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.importers.count_file import CountFormat, open_counts
from gammamesh.importers.counts import blocks, spool
from gammamesh.importers.counts.format import CountUnit
from gammamesh.model.errors import InputError
from tests.planning.sites import build_lattice, build_site

SITE = build_site(build_lattice(3, 2))
FIRST_S = 1_772_373_900
LONG_HEADER = "timestamp,detector_id,count"


def draw_sums(interval_s=1, row_count=200, seed=0, rate_cps=30):
    return np.random.default_rng(seed).poisson(rate_cps * interval_s, (row_count, len(SITE.ids)))


def list_rows(values, interval_s=1, offsets_s=0):
    """Return (time_s, id, value) of the values that are not negative."""
    times_s = FIRST_S + interval_s * np.arange(len(values))[:, None] + offsets_s
    times_s = np.broadcast_to(times_s, values.shape)
    return [
        (times_s[row, column].item(), SITE.ids[column], values[row, column].item())
        for row, column in np.argwhere(values >= 0)
    ]


def write_rows(path, rows, header=LONG_HEADER):
    text = "\n".join([header, *(",".join(map(str, row)) for row in rows)]).encode()
    path.write_bytes(gzip.compress(text) if path.suffix == ".gz" else text)
    return path


def write_wide(path, values, interval_s=1):
    rows = [
        (FIRST_S + interval_s * row, *(value if value >= 0 else "" for value in cells))
        for row, cells in enumerate(values.tolist())
    ]
    return write_rows(path, rows, ",".join(["time_s", *SITE.ids]))


def read_all(*paths, **options):
    log = open_counts(paths, SITE, CountFormat(**options))
    return log.first_s, log.read_seconds(log.first_s, log.end_s)


def check_sums(result, expected_sums, interval_s=1):
    first_s, counts = result
    assert first_s == FIRST_S
    sums = counts.reshape(-1, interval_s, len(SITE.ids)).sum(axis=1)
    assert np.array_equal(np.maximum(sums, -1), expected_sums)


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    return tmp_path_factory.mktemp("counts") / "counts.csv"


def format_iso(time_s):
    return datetime.fromtimestamp(time_s, UTC).isoformat()


@pytest.mark.parametrize(
    "format_time",
    [
        str,
        lambda time_s: time_s * 1000,
        lambda time_s: time_s * 10**9,
        format_iso,
        lambda time_s: datetime.fromtimestamp(time_s, UTC).strftime("%d.%m.%Y %H:%M:%S"),
        lambda time_s: format_iso(time_s + 3600).replace("+00", "+01"),
        lambda time_s: format_iso(time_s)[:19].replace("T", " ").replace("-", "/") + " UTC",
    ],
)
def test_long_format_takes_any_timestamp(path, format_time):
    sums = draw_sums()
    check_sums(
        read_all(write_rows(path, [(format_time(t), *r) for t, *r in list_rows(sums)])), sums
    )


def test_date_and_time_columns_are_joined(path):
    sums = draw_sums()
    rows = [(*format_iso(time_s)[:19].split("T"), *rest) for time_s, *rest in list_rows(sums)]
    check_sums(read_all(write_rows(path, rows, "Date,Time,Sensor,Counts")), sums)


def test_columns_can_be_mapped(path):
    sums = draw_sums()
    write_rows(path, list_rows(sums), "Tijd,Meter,Aantal")
    columns = {"timestamp": "tijd", "detector_id": "Meter", "count": "Aantal"}
    check_sums(read_all(path, columns=columns), sums)


@settings(max_examples=60)
@given(
    interval_s=st.sampled_from([1, 2, 5, 10, 60]),
    jitter_s=st.sampled_from([0, 0.02, 0.3, 0.45]),
    loss_fraction=st.sampled_from([0, 0.02, 0.5]),
    is_rate=st.booleans(),
    seed=st.integers(0, 2**32),
)
def test_each_sum_fills_its_interval(path, interval_s, jitter_s, loss_fraction, is_rate, seed):
    generator, sums = np.random.default_rng(seed), draw_sums(interval_s, seed=seed)
    sums[1:-1][generator.random(sums.shape)[1:-1] < loss_fraction] = -1
    values = (sums / interval_s).round(3) if is_rate else sums
    rows = list_rows(
        values, interval_s, generator.uniform(-jitter_s, jitter_s, sums.shape).round(3)
    )
    shuffled = [rows[index] for index in generator.permutation(len(rows))]
    check_sums(read_all(write_rows(path, shuffled)), sums, interval_s)


@pytest.mark.parametrize("interval_s", [5, 60])
def test_dealt_seconds_are_independent_and_poisson(path, interval_s):
    write_wide(path, draw_sums(interval_s, 30_000 // interval_s), interval_s)
    counts = read_all(path)[1]
    assert np.array_equal(counts, read_all(path)[1])
    assert (counts.mean(), counts.var()) == pytest.approx((30, 30), rel=0.015)
    for left, right in ((counts[1:], counts[:-1]), (counts[:, 1:], counts[:, :-1])):
        assert abs(np.corrcoef(left.ravel(), right.ravel())[0, 1]) < 0.01


@pytest.mark.parametrize(
    ("interval_s", "name", "convert"),
    [
        (5, "count", lambda sums: np.rint(sums / 5).astype(int)),
        (60, "count", lambda sums: np.rint(sums / 60).astype(int)),
        (60, "cps", lambda sums: sums / 60),
        (5, "count", lambda sums: sums * 12),
        (1, "CPM", lambda sums: sums * 60),
        (60, "cpm", lambda sums: sums),
        (300, "cpm", lambda sums: sums / 5),
        (5, "count", lambda sums: sums * 1.0003),
    ],
)
def test_dispersion_tells_rates_from_sums(path, interval_s, name, convert):
    rows = list_rows(convert(draw_sums(interval_s)), interval_s)
    counts = read_all(write_rows(path, rows, f"timestamp,detector_id,{name}"))[1]
    assert counts.mean() == pytest.approx(30, rel=0.02)


def test_weather_does_not_change_the_unit_of_long_intervals(path):
    factors = 1 + 0.05 * np.random.default_rng(0).normal(size=(200, 1))
    rows = list_rows(draw_sums(900, rate_cps=30 * factors) / 900, 900)
    with pytest.raises(InputError, match="--count-unit"):
        read_all(write_rows(path, rows))
    counts = read_all(write_rows(path, rows, "timestamp,detector_id,cps"))[1]
    assert counts.mean() == pytest.approx(30, rel=0.01)


def test_one_second_samples_keep_their_exposure(path):
    samples = draw_sums()
    counts = read_all(write_rows(path, list_rows(samples, 10), "timestamp,detector_id,cps"))[1]
    assert np.array_equal(counts[::10], samples)
    assert (counts >= 0).sum() == samples.size


@pytest.mark.parametrize(
    ("convert", "expected_message"),
    [
        (lambda sums: sums / 1500, "line 2: .*dose rates"),
        (lambda sums: sums.cumsum(axis=0), "line 2: .*running total"),
        (lambda sums: np.where(np.arange(200)[:, None] == 9, 7.5, sums), "line 56: .*7.5 among"),
    ],
)
def test_values_that_are_not_counts_are_refused(path, convert, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_all(write_rows(path, list_rows(convert(draw_sums(5)), 5)))


def test_options_override_inference(path):
    samples = draw_sums()
    write_rows(path, list_rows(samples, 10))
    assert np.array_equal(read_all(path, interval_s=1)[1][::10], samples)
    check_sums(read_all(path, unit=CountUnit.CPS), 10 * samples, 10)


@pytest.mark.parametrize("is_wide", [False, True])
def test_detectors_may_have_different_intervals_and_phases(path, is_wide):
    values = draw_sums(row_count=1200)
    for column, interval_s, phase_s in ((0, 5, 0), (1, 60, 17)):
        values[:, column] = -1
        values[phase_s::interval_s, column] = draw_sums(interval_s, 1200 // interval_s)[:, 0]
    log = open_counts(
        [write_wide(path, values) if is_wide else write_rows(path, list_rows(values))], SITE
    )
    counts = log.read_seconds(FIRST_S, FIRST_S + 1200)
    assert np.array_equal(counts[:, 2:], values[:, 2:])
    assert counts[5:10, 0].sum() == values[5, 0]
    assert counts[77:137, 1].sum() == values[77, 1]
    assert [log.get_available_s(FIRST_S + t) - FIRST_S for t in (3, 17, 74, 77)] == [5, 77, 77, 137]


@pytest.mark.parametrize("loss_fraction", [0.7, 0.95])
def test_lost_seconds_are_not_taken_for_an_interval(path, loss_fraction):
    sums = draw_sums(row_count=1000)
    sums[1:-1, :4][np.random.default_rng(1).random((998, 4)) < loss_fraction] = -1
    check_sums(read_all(write_rows(path, list_rows(sums))), sums)
    check_sums(read_all(write_wide(path, sums)), sums)


@pytest.mark.parametrize(
    ("interval_s", "draw_offsets"),
    [
        (1, lambda noise, rows: np.floor(0.4 * noise - 0.2).astype(int)),
        (1, lambda noise, rows: 0.999 * noise),
        (1, lambda noise, rows: 0.6 + 0.6 * noise),
        (1, lambda noise, rows: 0.004 * rows + 0.1 * noise),
        (1, lambda noise, rows: -0.002 * rows + 0.1 * noise),
        (5, lambda noise, rows: np.floor(0.4 * noise - 0.2).astype(int)),
        (5, lambda noise, rows: 0.03 * rows + noise),
        (60, lambda noise, rows: 6 * noise - 3),
        (60, lambda noise, rows: np.where(rows > 500, -25, 0) + noise),
    ],
)
def test_jitter_and_drift_lose_only_what_overlaps(path, interval_s, draw_offsets):
    sums = draw_sums(interval_s, 1000)
    offsets_s = draw_offsets(np.random.default_rng(2).random(sums.shape), np.arange(1000)[:, None])
    counts = read_all(write_rows(path, list_rows(sums, interval_s, offsets_s)))[1]
    second_counts = (counts >= 0).sum(axis=0)
    assert (second_counts >= 998 * interval_s).all()
    assert counts.clip(0).sum(axis=0) / second_counts == pytest.approx(
        sums.mean(axis=0) / interval_s, rel=0.002
    )
    span_s = 1000 * interval_s + offsets_s[-1].max() - offsets_s[0].min()
    # One second of rounding at each end, and the longest delay of a reading.
    assert abs(len(counts) - span_s) <= 2 + max(1, interval_s / 4)


@pytest.mark.parametrize("row_counts", [(300, 20), (20, 300), (100, 100)])
def test_changed_interval_is_refused(path, row_counts):
    rows = list_rows(draw_sums(5, row_counts[0]), 5)
    rows += list_rows(draw_sums(60, row_counts[1]), 60, 5 * row_counts[0])
    with pytest.raises(InputError, match=r"every (60|5) s from here"):
        read_all(write_rows(path, rows))


def test_irregular_timestamps_are_refused(path):
    offsets_s = np.random.default_rng(0).uniform(0, 20, (200, 1)).cumsum(axis=0)
    with pytest.raises(InputError, match="not at a regular"):
        read_all(write_rows(path, list_rows(draw_sums(10), 8, offsets_s)))


def test_repeated_daylight_saving_hour_is_refused(path):
    rows = list_rows(draw_sums(60), 60) + list_rows(draw_sums(60, seed=1), 60, 140 * 60)
    with pytest.raises(InputError, match="daylight saving"):
        read_all(write_rows(path, rows))


def test_overlapping_files_of_all_formats_merge(tmp_path, monkeypatch):
    monkeypatch.setattr(spool, "RUN_READING_COUNT", 150)
    monkeypatch.setattr(blocks, "MAX_BLOCK_LENGTH", 700)
    sums = draw_sums(5)
    rows = list_rows(sums, 5)
    times_s, ids, values = zip(*rows[900:], strict=True)
    columns = {
        "timestamp": pa.array(times_s, pa.timestamp("s", "Europe/Amsterdam")),
        "detector_id": pa.array(ids).dictionary_encode(),
        "count": values,
    }
    pyarrow.parquet.write_table(pa.table(columns), tmp_path / "a.parquet")
    write_rows(tmp_path / "b.csv.gz", [*rows[300:950], (10**9, "spare", 1)])
    write_wide(tmp_path / "c.csv", sums[:60], 5)
    check_sums(read_all(tmp_path), sums, 5)
    assert open_counts([tmp_path], SITE).notes[:2] == [
        "Logged as sum every 5 s by 6 detectors",
        "Not in the site file, so ignored (1): 'spare'",
    ]


def test_file_name_can_be_the_detector_id(tmp_path):
    sums = draw_sums()
    for name in SITE.ids[:-1]:
        rows = [(time_s, value) for time_s, other, value in list_rows(sums) if other == name]
        write_rows(tmp_path / f"{name}.csv.gz", rows, "timestamp,count")
    sums[:, -1] = -1
    check_sums(read_all(tmp_path), sums)
    assert "Without readings (1): 'd5'" in open_counts([tmp_path], SITE).notes


def test_wide_parquet_takes_nulls_and_mixed_types(tmp_path):
    path = tmp_path / "counts.parquet"
    columns = {name: [3, 4] for name in SITE.ids} | {"d0": [None, 1.0], "d1": [None, None]}
    pyarrow.parquet.write_table(pa.table({"time_s": [7, 8], **columns}), path)
    assert read_all(path)[1][:, :3].tolist() == [[-1, -1, 3], [1, -1, 4]]
    pyarrow.parquet.write_table(pa.table({"time_s": [7, 8], **columns, "d4": [1, -7]}), path)
    assert read_all(path)[1][:, 4].tolist() == [1, -1]
    assert "counts.parquet, row 2: count '-7' is not" in open_counts([path], SITE).notes[-1]


@pytest.mark.parametrize(
    ("name", "expected_message"), [("a.csv.gz", "complete gzip"), ("a.parquet", "not a Parquet")]
)
def test_truncated_file_is_refused(tmp_path, name, expected_message):
    data = write_rows(tmp_path / "whole.csv.gz", list_rows(draw_sums())).read_bytes()
    (tmp_path / name).write_bytes(data[:-20])
    with pytest.raises(InputError, match=expected_message):
        read_all(tmp_path / name)


def test_ids_of_another_site_are_refused(path):
    with pytest.raises(InputError, match="the counts have '7' and the site 'd0'"):
        read_all(write_rows(path, [(0, 7, 30)]))


@settings(max_examples=300)
@given(
    st.lists(
        st.tuples(
            st.sampled_from(["0", "1", "1.4", "2", "7", "60", "1e7", "9e18", "-0.5", "", "x"]),
            st.sampled_from(["d0", "d1", "D1", "e", '"']),
            st.sampled_from(["0", "30", "2.5", "", "2147483647", "1,5"]),
        ),
        max_size=8,
    )
)
def test_arbitrary_rows_give_counts_or_an_input_error(path, rows):
    try:
        counts = read_all(write_rows(path, rows))[1]
    except InputError as error:
        assert "counts.csv" in str(error)
    else:
        assert len(counts) and counts.min() >= -1


@pytest.mark.parametrize("seed", range(5))
def test_rolling_sums_are_read_without_their_overlap(path, seed):
    sums = draw_sums(10, 605, seed)
    rolling = np.lib.stride_tricks.sliding_window_view(sums, 6, axis=0).sum(axis=2)
    write_rows(path, list_rows(rolling, 10), f"Integration time: 60 s\n{LONG_HEADER}")
    counts = open_counts([path], SITE).read_seconds(FIRST_S, FIRST_S + 6000)
    np.testing.assert_array_equal(counts.reshape(100, 60, -1).sum(axis=1), rolling[::6])


@pytest.mark.parametrize("is_row_number", [False, True])
def test_independent_rows_are_not_taken_for_rolling_sums(path, is_row_number):
    rows = list_rows(draw_sums(10, 360), 10)
    rows = [(*row, (row[0] - FIRST_S) // 10 + 1 if is_row_number else 300) for row in rows]
    write_rows(path, rows, f"{LONG_HEADER},interval")
    with pytest.raises(InputError, match=r"independent rows every 10 s.*--column duration="):
        open_counts([path], SITE)


@pytest.mark.parametrize("seed", range(3))
def test_short_log_with_a_source_and_a_shower_is_no_moving_average(path, seed):
    site, rates_cps = build_site(build_lattice(10, 5)), np.full((25, 50), 30.0)
    rates_cps += np.clip(3 * np.arange(-7, 18), 0, 9)[:, None]
    rates_cps[18:] += np.linspace(1, 10, 50)
    sums = np.random.default_rng(seed).poisson(60 * rates_cps)
    rows = [(60 * row, *cells) for row, cells in enumerate((sums / 60).round(3).tolist())]
    log = open_counts([write_rows(path, rows, ",".join(["time_s", *site.ids]))], site)
    assert log.notes[0] == "Logged as cps every 60 s by 50 detectors"


def test_high_background_is_not_taken_for_another_unit(path):
    sums = draw_sums(30, 600, rate_cps=np.array([90, 30, 30, 30, 30, 30]))
    log = open_counts([write_wide(path, sums, 30)], SITE)
    counts = log.read_seconds(FIRST_S, FIRST_S + 18_000)
    np.testing.assert_array_equal(counts.reshape(600, 30, -1).sum(axis=1), sums)
