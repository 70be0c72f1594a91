"""Count files with two meanings are refused with the cause, and their neighbors are read."""

import tracemalloc

import numpy as np
import pytest

from gammamesh.importers.count_file import open_counts
from gammamesh.importers.counts import blocks
from gammamesh.importers.counts.format import CountFormat, CountUnit
from gammamesh.importers.counts.reader import CountReader
from gammamesh.importers.site_file import read_site
from gammamesh.model.errors import InputError

FIRST_S = 1_774_350_000
HEADER = "timestamp,detector_id,count"


def write_files(directory, *tables, detector_count=6):
    site_path = directory / "site.csv"
    rows = (f"d{index},{35 * index},0" for index in range(detector_count))
    site_path.write_text("\n".join(["id,x_m,y_m", *rows]))
    paths = [directory / f"counts-{index}.csv" for index in range(len(tables))]
    for path, rows in zip(paths, tables, strict=True):
        path.write_text("\n".join(rows))
    return paths, read_site(site_path)


def read_rows(directory, *tables, **options):
    return list(
        CountReader(*write_files(directory, *tables), CountFormat(**options)).read_batches()
    )


def import_rows(directory, rows, **options):
    return open_counts(*write_files(directory, rows), CountFormat(**options))


def test_a_sample_count_that_varies_is_not_read_in_place_of_a_rate(tmp_path):
    generator = np.random.default_rng(0)
    rows = [
        f"{1_774_350_000 + 10 * step},d{index},{10 - (index > 3) * generator.integers(2)},"
        f"{generator.poisson(30)}"
        for step in range(60)
        for index in range(6)
    ]
    with pytest.raises(InputError, match="--column count="):
        read_rows(tmp_path, ["timestamp,detector_id,count,cps", *rows])


def test_lower_case_zones_in_brackets_are_read(tmp_path):
    rows = [
        f"2027-01-09 {hour}:00:{second:02} ({zone}),{detector},{30 + second % 7}"
        for second in range(40)
        for hour, zone, detector in ((11, "utc", "d0"), (12, "cet", "d1"))
    ]
    batches = read_rows(tmp_path, ["timestamp,detector_id,count", *rows])
    assert np.ptp(np.concatenate([batch.times_s for batch in batches])) == 39


@pytest.mark.parametrize("name", ["cpm", "value"])
def test_a_steady_mean_rate_is_read_beside_another_column_of_the_same_pulses(tmp_path, name):
    sums = np.random.default_rng(0).poisson(1800, 60)
    rows = [f"{FIRST_S + 60 * row},d0,{value / 60:.0f},{value}" for row, value in enumerate(sums)]
    (batch,) = read_rows(tmp_path, [f"{HEADER},{name}", *rows])
    assert batch.values == pytest.approx(sums / 60, abs=0.5)


@pytest.mark.parametrize("is_split", [False, True])
def test_a_lower_case_word_is_a_zone_only_if_that_aligns_its_rows(tmp_path, is_split):
    def read_times(*cells):
        rows = [f"2027-01-09 {cell},d{index},30" for index, cell in enumerate(cells)]
        tables = [[HEADER, row] for row in rows] if is_split else [[HEADER, *rows]]
        times_s = np.concatenate([batch.times_s for batch in read_rows(tmp_path, *tables)])
        return (times_s - times_s[0]).tolist()

    assert read_times("11:00:00 (utc)", "12:00:01 (cet)", "15:00:00 (cet)") == [0, 1, 3 * 3600]
    assert read_times("11:00:00 (utc)", "11:00:01 (est)") == [0, 1]


def format_span_rows(inclusive_id):
    return [
        f"{FIRST_S + 10 * step},{FIRST_S + 10 * step + 10 - (name == inclusive_id)},{name},300"
        for step in range(12)
        for name in ("d0", "d1", "d2")
    ]


@pytest.mark.parametrize("split", ["none", "blocks", "files"])
def test_inclusive_ends_of_any_detector_are_refused(tmp_path, monkeypatch, split):
    def read_spans(rows):
        parts = [rows[row : row + 3] for row in range(0, 36, 3)] if split == "files" else [rows]
        return read_rows(tmp_path, *(["start,end,id,count", *part] for part in parts))

    if split == "blocks":
        monkeypatch.setattr(blocks, "BLOCK_LENGTH", 100)
        monkeypatch.setattr(blocks, "BLOCK_LENGTH_PER_COLUMN", 1)
    assert sum(len(batch.times_s) for batch in read_spans(format_span_rows(None))) == 36
    with pytest.raises(InputError, match=r"line \d: each row ends 1 s before the next starts"):
        read_spans(format_span_rows("d2"))


def test_a_live_fraction_of_a_later_detector_is_refused(tmp_path):
    cells = (("d0", 9.98), ("d1", 0.998))
    rows = [f"{10 * step},{name},300,{cell}" for step in range(12) for name, cell in cells]
    with pytest.raises(InputError, match=r"line 3: .*a fraction of the 10 s"):
        read_rows(tmp_path, [f"{HEADER},live_time", *rows])


def test_a_live_fraction_in_a_wide_table_is_refused_until_it_has_a_unit(tmp_path):
    rows = [f"{10 * step},300,9.98,300,0.998" for step in range(12)]
    header = "time_s,d0,d0 live time,d1,d1 live time"
    with pytest.raises(InputError, match="'d1 live time' may be seconds, or a fraction"):
        read_rows(tmp_path, [header, *rows])
    assert read_rows(tmp_path, [f"{header} (s)", *rows])[1].durations_s == pytest.approx(0.998)


@pytest.mark.parametrize("values", [(30, 31, 29), (30.2, 30.9, 29.4)])
def test_the_unit_of_a_few_rows_is_not_guessed(tmp_path, values):
    rows = [HEADER, *(f"{FIRST_S + 10 * row},d0,{value}" for row, value in enumerate(values))]
    with pytest.raises(InputError, match=r"too few values.*--count-unit"):
        import_rows(tmp_path, rows)
    log = import_rows(tmp_path, rows, unit=CountUnit.CPS)
    assert log.read_seconds(FIRST_S, FIRST_S + 30)[:, 0].sum() == round(10 * sum(values))


def test_a_few_whole_values_have_the_unit_that_gives_the_other_detectors_rate(tmp_path):
    sums = np.random.default_rng(0).poisson(300, 60)
    rows = [f"{FIRST_S + 10 * row},d0,{value / 10}" for row, value in enumerate(sums)]
    log = import_rows(tmp_path, [HEADER, *rows, f"{FIRST_S},d1,30", f"{FIRST_S + 10},d1,32"])
    assert log.read_seconds(FIRST_S, FIRST_S + 20)[:, 1].sum() == 620


@pytest.mark.parametrize("rate_cps", [0.2, 1, 30])
@pytest.mark.parametrize("digit_count", [0, 3])
@pytest.mark.parametrize(("name", "cell"), [("count", 1), ("energy_kev", 662)])
def test_a_row_for_each_pulse_is_refused(tmp_path, rate_cps, digit_count, name, cell):
    times_s = FIRST_S + np.random.default_rng(0).exponential(1 / rate_cps, 2000).cumsum()
    rows = [f"{time_s:.{digit_count}f},d0,{cell}" for time_s in times_s]
    with pytest.raises(InputError, match=r"pulse.*counts per second"):
        import_rows(tmp_path, [f"timestamp,detector_id,{name}", *rows])


def test_a_counter_that_is_stuck_at_one_is_no_list_of_pulses(tmp_path):
    rows = [f"{FIRST_S + row},d0,1" for row in range(100) if row % 10]
    log = import_rows(tmp_path, [HEADER, *rows, *rows[40:]])
    assert np.count_nonzero(log.read_seconds(FIRST_S, FIRST_S + 100) == 1) == 90


@pytest.mark.parametrize(("interval_s", "step_s"), [(1, 7), (1, 100), (10, 30), (10, 205)])
@pytest.mark.parametrize("is_wide", [False, True])
def test_a_clock_that_steps_back_is_named(tmp_path, interval_s, step_s, is_wide):
    sums = np.random.default_rng(0).poisson(30 * interval_s, 900)
    times_s = FIRST_S + interval_s * np.arange(900) - step_s * (np.arange(900) >= 500)
    rows = [f"{t},{'' if is_wide else 'd0,'}{n}" for t, n in zip(times_s, sums, strict=True)]
    with pytest.raises(InputError, match=f"line 502: the clock of .*'d0' steps back {step_s} s"):
        import_rows(tmp_path, ["time_s,d0" if is_wide else HEADER, *rows], is_partial=True)


def test_short_lines_under_a_wide_header_are_refused_in_bounded_memory(tmp_path):
    header = ",".join(["time_s", *(f"d{index}" for index in range(500))])
    paths, site = write_files(tmp_path, [header, '1,"x', *["x"] * 100_000], detector_count=500)
    tracemalloc.start()
    try:
        with pytest.raises(InputError, match="rows are unreadable"):
            open_counts(paths, site, CountFormat())
        assert tracemalloc.get_traced_memory()[1] < 200e6
    finally:
        tracemalloc.stop()


def test_an_unclosed_quote_in_the_header_ends_with_its_line(tmp_path):
    (batch,) = read_rows(tmp_path, ['timestamp,"detector_id,count', "5,d1,30"])
    assert (batch.detectors.tolist(), batch.values.tolist()) == ([1], [30])


@pytest.mark.parametrize(
    ("name", "time_format", "interval_s", "expected"),
    [
        ("time", "2027-01-09 14:{:02}:{:02}", 1, []),
        ("start", "2027-01-09 14:{:02}:{:02}", 10, []),
        ("time", "2027-01-09 14:{:02}:{:02}", 10, ["read as the starts of the readings"]),
        ("time", "2027-01-09 02:{:02}:{:02}", 1, ["read on a 24-hour clock"]),
        ("time", "2027-01-09 02:{:02}:{:02} PM", 1, []),
        ("created_at", "2027-01-09 14:{:02}:{:02}", 1, ["may be those of an upload"]),
    ],
)
def test_a_note_says_how_unstated_times_are_read(tmp_path, name, time_format, interval_s, expected):
    sums = np.random.default_rng(0).poisson(30 * interval_s, 60)
    rows = [f"{time_format.format(*divmod(interval_s * i, 60))},d0,{n}" for i, n in enumerate(sums)]
    notes = import_rows(tmp_path, [f"{name},id,count", *rows], time_zone="UTC").notes[2:]
    assert len(notes) == len(expected)
    assert all(text in note for text, note in zip(expected, notes, strict=True))
