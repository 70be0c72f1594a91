"""Timestamps give the true instant, or a message that says why they cannot."""

from datetime import UTC, date, datetime, time
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.parquet
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.importers.counts import blocks
from gammamesh.importers.counts.clock_wraps import CLOCK_NOTE
from gammamesh.importers.counts.format import DateOrder
from gammamesh.model.errors import InputError
from tests.importers.readings import LONG_HEADER, Reading, read_files, read_lines

AMSTERDAM = "Europe/Amsterdam"
TIME_S = datetime(2026, 3, 24, 13, 5, tzinfo=UTC).timestamp()
AUTUMN_S = int(datetime(2026, 10, 25, 1, tzinfo=UTC).timestamp())
"""Clocks in Amsterdam go back from 03:00 to 02:00."""


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    return tmp_path_factory.mktemp("times")


def read_times(directory, *texts, name="timestamp", **options):
    rows = [f'"{text}",d0,30' for text in texts]
    readings = read_lines(directory, f'"{name}",detector_id,count', *rows, **options)[1]
    return [reading.time_s for reading in readings]


def format_local(time_s, zone=AMSTERDAM):
    return f"{datetime.fromtimestamp(time_s, ZoneInfo(zone)):%Y-%m-%d %H:%M:%S}"


@pytest.mark.parametrize(
    "text",
    [
        *("2026-03-24 14:05:00", "2026-03-24T14:05", "2026/3/24 14:05:00.000", "20260324140500"),
        *("24-03-2026 14:05:00", "24/3/2026 14:05", "24.03.26, 14:05:00,0", "24.3.2026 14.05.00"),
        *("3/24/2026 2:05:00 PM", "03/24/26 02:05 p.m.", "24-Mar-26 14:05:00", "20260324T140500"),
        *("March 24, 2026 2:05 pm", "Tue Mar 24 14:05:00 2026", "2026-03-24_14-05-00"),
    ],
)
def test_local_time_is_read_in_the_given_zone(directory, text):
    assert read_times(directory, text, time_zone=AMSTERDAM) == [TIME_S]


@pytest.mark.parametrize(
    "text",
    [
        *("2026-03-24T14:05:00+01:00", "2026-03-24 08:05:00 -0500", "2026-03-24 18:35:00 GMT+5:30"),
        *("2026-03-24 14:05:00 CET", "24.03.2026 14:05:00 MEZ", "3/24/2026 9:05:00 AM EDT"),
        *("Tue, 24 Mar 2026 13:05:00 GMT", "Tue Mar 24 14:05:00 CET 2026", "20260324T130500Z"),
        "2026-03-24 14:05:00 Europe/Amsterdam",
        "2026-03-24T14:05:00+01:00[Europe/Amsterdam]",
        "2026-03-24 14:05:00.000000000 +0100 CET",
        "Tue Mar 24 2026 14:05:00 GMT+0100 (Central European Standard Time)",
        "24.03.2026 08:05-05",
        "1774357500",
    ],
)
def test_zone_in_a_cell_overrides_the_given_zone(directory, text):
    assert read_times(directory, text, time_zone="Asia/Tokyo") == [TIME_S]


@pytest.mark.parametrize(
    "lines",
    [
        ["Time (CET),d0,d1", "2026-03-24 14:05:00,30,"],
        ["timestamp_utc,d0,d1", "2026-03-24 13:05:00,30,"],
        ['"Date Time, GMT-05:00",d0,d1', "2026-03-24 08:05:00,30,"],
        ["Time [Europe/Amsterdam],d0,d1", "2026-03-24 14:05:00,30,"],
        ["Local time,Time (UTC),d0,d1", "2026-03-24 22:05:00,2026-03-24 13:05:00,30,"],
        ["# Time zone: Europe/Amsterdam", "time,d0,d1", "2026-03-24 14:05:00,30,"],
        ["time,tz,d0,d1", "2026-03-24 14:05:00,+01:00,30,"],
        ["Date (UTC),Time,d0,d1", "24/03/2026,1:05:00 PM,30,"],
        [",d0,d1", "2026-03-24 14:05:00+01:00,30,"],
        ["Datum;Uhrzeit (MEZ);d0;d1", "24.03.2026;14:05:00:000;30;"],
        ["Time constant (s),UTC offset (h),time_ms,datetime,d0,d1", "5,1,7,1774357500,30,"],
        ["date,time_utc,d0,d1", "20260324,130500,30,"],
    ],
)
def test_zone_that_a_file_states_is_used(directory, lines):
    reader, readings = read_lines(directory, *lines)
    expected_notes = [CLOCK_NOTE] if "08:05:00" in lines[-1] else []
    assert (readings, reader.notes) == ([Reading(TIME_S, 0, 30)], expected_notes)


def test_times_without_a_zone_claim_none(directory):
    reader, readings = read_lines(directory, LONG_HEADER, "2026-03-24 13:05:00,d0,30")
    assert (readings[0].time_s, reader.get_zone()) == (TIME_S, None)
    assert "--time-zone" in reader.notes[0]


@pytest.mark.parametrize(
    ("name", "text", "zone", "expected_utc"),
    [
        ("Time (CET)", "2026-07-01 14:00", AMSTERDAM, "12:00"),
        ("Time (CET)", "2026-07-01 14:00", "+01:00", "13:00"),
        ("Time (CET/CEST)", "2026-07-01 14:00", None, "12:00"),
        ("time", "2026-07-01 14:00 CEST", None, "12:00"),
        ("time", "2026-07-01 14:00 CST", "Asia/Shanghai", "06:00"),
        ("time", "2026-07-01 14:00 CDT", "America/Chicago", "19:00"),
    ],
)
def test_given_zone_settles_an_abbreviation(directory, name, text, zone, expected_utc):
    expected_s = datetime.fromisoformat(f"2026-07-01T{expected_utc}Z").timestamp()
    assert read_times(directory, text, name=name, time_zone=zone) == [expected_s]


@pytest.mark.parametrize(
    ("texts", "options", "expected_message"),
    [
        (["2026-07-01 14:00"], {"name": "Time (CET)"}, "line 2: .*zones called CET differ"),
        (["2026-01-05 14:00 CST"], {}, "line 2: .*zones called CST differ"),
        (["2026-03-29 02:30"], {"time_zone": AMSTERDAM}, "line 2: .*does not exist in Europe"),
        (["2026-03-24 14:05", "2026-03-24 13:04Z"], {}, "14:05:00, are 1 h off those with one"),
        (
            ["2026-03-24 10:00Z", "2026-03-24 13:20Z", "2026-03-24 12:00", "2026-03-24 15:20"],
            {},
            "12:00:00 to 2026-03-24 15:20:00, are 2 h off those with one",
        ),
        (["04/03/2026 23:59", "05/03/2026 00:00"], {}, r"line 2: .*04 March 2026 \(--date-order"),
        (["24-03-26 10:00"], {}, "24 March 2026 .* or 26 March 2024"),
        (["24/03/2026 10:00", "03/25/2026 10:00"], {}, "line 3: .*no date in the order dmy"),
        (["03/25/2026 10:00"], {"date_order": DateOrder.DMY}, "order dmy of --date-order"),
        (["2026-10-25 02:30"], {"time_zone": AMSTERDAM}, "line 2: .*the hour that repeats"),
        (["2026-10-25 02:59", "2026-10-25 02:00"], {}, "line 3: .*goes back an hour.*--time-zone"),
        (["01.11.2026 01:55", "01.11.2026 01:05"], {}, "line 3: .*goes back an hour"),
        (["0"], {"time_zone": "localtime"}, "--time-zone localtime: expected a zone"),
    ],
)
def test_ambiguous_time_is_refused_with_its_cause(directory, texts, options, expected_message):
    with pytest.raises(InputError, match=expected_message):
        read_times(directory, *texts, **options)


@pytest.mark.parametrize("time_zone", [None, AMSTERDAM])
@pytest.mark.parametrize("step_s", [1, 60, -60])
@pytest.mark.parametrize("pattern", ["%Y-%m-%d %I:%M:%S", "%m/%d/%Y %I:%M:%S"])
def test_12_hour_clock_without_am_or_pm_is_refused(directory, pattern, step_s, time_zone):
    times = (datetime.fromtimestamp(TIME_S - 300 + step_s * index, UTC) for index in range(-3, 4))
    with pytest.raises(InputError, match=r"line [56]: .*AM or PM"):
        read_times(directory, *(f"{time:{pattern}}" for time in times), time_zone=time_zone)


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize("minutes", [range(60, 780), [58, 59, 60, 779, 780, 781]])
def test_log_or_outage_from_hour_1_to_hour_12_is_read(directory, minutes, direction):
    rows = [
        f"2026-03-24 {minute // 60:02}:{minute % 60:02}:00,{detector_id},30"
        for detector_id in ("d0", "d1")
        for minute in minutes[::direction]
    ]
    assert len(read_lines(directory, LONG_HEADER, *rows)[1]) == len(rows)


def test_rows_may_go_back_an_hour_on_an_ordinary_night(directory):
    later_s, earlier_s = read_times(directory, "2026-10-20 02:59", "2026-10-20 02:00")
    assert later_s - earlier_s == 3540


@pytest.mark.parametrize("zoned", ["2026-03-24T13:05Z", "2026-03-24 14:05+01:00", int(TIME_S)])
def test_time_without_a_zone_among_others_is_utc(directory, zoned):
    reader, readings = read_lines(directory, LONG_HEADER, f"{zoned},d0,3", "2026-03-24 13:06,d0,4")
    assert readings == [Reading(TIME_S, 0, 3), Reading(TIME_S + 60, 0, 4)]
    (note,) = reader.notes
    assert note.startswith("Timestamps without a time zone, taken as UTC: 2026-03-24 13:06:00 to")


@pytest.mark.parametrize("zone", [AMSTERDAM, "W. Europe Standard Time"])
def test_time_without_a_zone_is_refused_if_a_file_names_a_local_zone(tmp_path, zone):
    paths = [tmp_path / name for name in ("a.csv", "b.csv", "c.csv")]
    paths[0].write_text(f"{LONG_HEADER}\n2026-03-24 13:05Z,d0,3\n")
    paths[1].write_text(f"Time zone: {zone}\n{LONG_HEADER}\n2026-03-24 14:06,d0,3\n")
    paths[2].write_text(f"{LONG_HEADER}\n2026-03-24 14:07,d0,3\n")
    with pytest.raises(InputError, match="has no known time zone, unlike others"):
        read_files(paths)


@pytest.mark.parametrize(("order", "expected_month"), [(DateOrder.DMY, 3), (DateOrder.MDY, 4)])
def test_given_date_order_is_used(directory, order, expected_month):
    (time_s,) = read_times(directory, "04/03/2026 10:00", date_order=order)
    assert datetime.fromtimestamp(time_s, UTC).month == expected_month


def test_later_file_settles_the_date_order(tmp_path):
    paths = [tmp_path / f"{day}.csv" for day in (12, 13)]
    for path in paths:
        path.write_text(f"{LONG_HEADER}\n{path.stem}/03/2026 13:05,d0,30\n")
    times_s = [reading.time_s for reading in read_files(paths)[1]]
    assert times_s == [TIME_S - 12 * 86_400, TIME_S - 11 * 86_400]


@settings(max_examples=40)
@given(
    interval_s=st.sampled_from([60, 300, 900]),
    span_s=st.sampled_from(
        [(-7200, 7200), (-7200, -1200), (-7200, 1800), (-1800, 7200), (900, 7200)]
    ),
    is_by_detector=st.booleans(),
    is_reversed=st.booleans(),
    file_count=st.sampled_from([1, 5]),
    block_length=st.sampled_from([500, 1 << 20]),
)
def test_repeated_autumn_hour_follows_the_order_of_the_rows(
    directory, interval_s, span_s, is_by_detector, is_reversed, file_count, block_length
):
    times_s = range(AUTUMN_S + span_s[0], AUTUMN_S + span_s[1], interval_s)
    expected = [Reading(t, detector, t % 997) for t in times_s for detector in (0, 1)]
    expected.sort(key=lambda item: (item.detector * is_by_detector, item), reverse=is_reversed)
    rows = [f"{format_local(item.time_s)},d{item.detector},{item.value}" for item in expected]
    paths, step = [], len(rows) // file_count + 1
    for start in range(0, len(rows), step):
        paths.append(directory / f"part{start}.csv")
        paths[-1].write_text("\n".join([LONG_HEADER, *rows[start : start + step]]))
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setattr(blocks, "MAX_BLOCK_LENGTH", block_length)
        assert read_files(paths, time_zone=AMSTERDAM)[1] == expected


def test_repeated_hour_sorted_by_wall_clock_is_skipped_with_its_cause(directory):
    times_s = range(AUTUMN_S - 7200, AUTUMN_S + 7200, 60)
    rows = sorted(f"{format_local(time_s)},d0,30" for time_s in times_s)
    reader, readings = read_lines(directory, LONG_HEADER, *rows, time_zone=AMSTERDAM)
    assert [item.time_s for item in readings] == [*times_s[:60], *times_s[180:]]
    assert "(120)" in reader.notes[0]
    assert "line 62: timestamp '2026-10-25 02:00:00' is in the hour that repeats" in reader.notes[0]


@pytest.mark.parametrize(
    ("columns", "expected_s"),
    [
        ({"time": pa.array([1_500], pa.duration("ms"))}, 1.5),
        ({"time": pa.array([60 * 10**9], pa.duration("ns"))}, 60),
        ({"time": [datetime(2026, 3, 24, 14, 5)]}, TIME_S),
        ({"time": pa.array([int(TIME_S)], pa.timestamp("s", "Asia/Tokyo"))}, TIME_S),
        ({"date": [date(2026, 3, 24)], "time": [time(14, 5)]}, TIME_S),
        ({"date": [datetime(2026, 3, 24)], "time": ["14:05:00"]}, TIME_S),
        ({"Time (min)": [1.5]}, 90),
    ],
)
def test_parquet_time_types(tmp_path, columns, expected_s):
    pyarrow.parquet.write_table(pa.table({**columns, "count": [30]}), tmp_path / "d1.parquet")
    readings = read_files([tmp_path / "d1.parquet"], time_zone=AMSTERDAM)[1]
    assert readings == [Reading(expected_s, 1, 30)]


@settings(max_examples=200)
@given(st.lists(st.text("0123-/.: TZ+PMar", max_size=22), min_size=1, max_size=3))
def test_arbitrary_timestamps_give_times_or_an_input_error(directory, texts):
    try:
        times_s = read_times(directory, *texts, time_zone=AMSTERDAM)
    except InputError as error:
        assert "counts.csv, line " in str(error)
    else:
        assert all(-1 < time_s < 2**33 for time_s in times_s)


@pytest.mark.parametrize("interval_s", [1, 300])
@pytest.mark.parametrize("year", [1601, 1])
def test_ticks_of_100_ns_are_refused_as_such(directory, year, interval_s):
    first_s = int(TIME_S - datetime(year, 1, 1, tzinfo=UTC).timestamp())
    ticks = [(first_s + index * interval_s) * 10**7 for index in range(20)]
    with pytest.raises(InputError, match=f"ticks of 100 ns since the year {year};"):
        read_times(directory, *ticks)


def test_stated_nanoseconds_are_not_taken_for_ticks(directory):
    assert read_times(directory, 134 * 10**15, name="timestamp (ns)") == [134 * 10**6]
