"""A log that proves its clock is read in any order of rows."""

import random
from datetime import datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from gammamesh.importers.counts.format import CountFormat
from gammamesh.importers.counts.reader import CountReader
from gammamesh.model.errors import InputError
from tests.importers.readings import LONG_HEADER, SITE, read_lines

PATTERNS = ["%Y-%m-%d %H:%M:%S", "%m/%d/%Y %I:%M:%S %p"]


def format_row(time_s, detector_id, pattern):
    return f"{datetime(2026, 3, 24) + timedelta(seconds=time_s):{pattern}},{detector_id},30"


@pytest.mark.parametrize("pattern", PATTERNS)
def test_table_by_detector_with_a_missing_row_is_read(tmp_path, pattern):
    rows = [
        format_row(60 * minute, detector_id, pattern)
        for detector_id in ("d0", "d1")
        for minute in range(776)
        if (detector_id, minute) != ("d0", 63)
    ]
    assert len(read_lines(tmp_path, LONG_HEADER, *rows)[1]) == len(rows)


@pytest.mark.parametrize("pattern", PATTERNS)
def test_unordered_day_is_read(tmp_path, pattern):
    rows = [format_row(time_s, "d0", pattern) for time_s in range(86_400)]
    random.Random(1).shuffle(rows)
    assert len(read_lines(tmp_path, LONG_HEADER, *rows)[1]) == len(rows)


def test_table_by_detector_with_staggered_times_is_read(tmp_path):
    rows = [
        format_row(60 * minute + index, f"d{index}", PATTERNS[0])
        for index in range(2)
        for minute in range(60, 780)
    ]
    assert len(read_lines(tmp_path, LONG_HEADER, *rows)[1]) == len(rows)


@pytest.mark.parametrize("pattern", PATTERNS)
def test_a_half_day_by_detector_is_read_in_several_blocks(tmp_path, pattern):
    rows = [
        format_row(time_s, f"d{index}", pattern)
        for index in (2, 3, 4, 0, 1)  # The site has d0 and d1. The second block starts in d0.
        for time_s in range(3600, 46_800)
    ]
    assert len(read_lines(tmp_path, LONG_HEADER, *rows)[1]) == 2 * 43_200


def test_a_12_hour_table_by_detector_with_staggered_times_is_refused(tmp_path):
    rows = [
        format_row(60 * minute + index, f"d{index}", "%Y-%m-%d %I:%M:%S")
        for index in range(2)
        for minute in range(690, 840)
    ]
    with pytest.raises(InputError, match="wraps"):
        read_lines(tmp_path, LONG_HEADER, *rows)


def read_files(directory, pattern, *file_minutes):
    """Return the number of readings in one file for each range of minutes."""
    paths = [directory / f"{index}.csv" for index in range(len(file_minutes))]
    for path, minutes in zip(paths, file_minutes, strict=True):
        rows = [format_row(60 * minute, "d0", pattern) for minute in minutes]
        path.write_text("\n".join([LONG_HEADER, *rows, ""]))
    batches = CountReader(paths, SITE, CountFormat()).read_batches()
    return sum(len(batch.times_s) for batch in batches)


@pytest.mark.parametrize(
    "file_minutes",
    [
        (range(720, 780), range(780, 840)),
        (range(780, 840), range(720, 780)),
        (range(1380, 1470),),
        (range(720, 780), range(780, 1470)),
        (range(1380, 1440), range(1440, 1500), range(1500, 1560)),
    ],
)
def test_a_12_hour_clock_that_wraps_between_files_or_at_midnight_is_refused(tmp_path, file_minutes):
    with pytest.raises(InputError, match=r"\.csv, line 2: .*AM or PM"):
        read_files(tmp_path, "%Y-%m-%d %I:%M:%S", *file_minutes)
    for pattern in PATTERNS:
        assert read_files(tmp_path, pattern, *file_minutes) == sum(map(len, file_minutes))


@pytest.mark.parametrize(
    "file_minutes",
    [
        (range(60, 400), range(400, 780)),
        (range(60, 120), range(720, 770)),
        (range(660, 720), range(2165, 2200)),
        (range(540, 720), range(1980, 2160)),
    ],
)
def test_morning_logs_on_a_24_hour_clock_are_read(tmp_path, file_minutes):
    assert read_files(tmp_path, PATTERNS[0], *file_minutes) == sum(map(len, file_minutes))


AMBIGUOUS_MINUTES = [*range(540, 720), *range(2160, 2220)]
"""09:00 to 11:59, and 12:00 to 12:59 of the next day."""


def test_a_24_hour_log_with_the_text_of_a_12_hour_one_is_refused(tmp_path):
    rows = [format_row(60 * minute, "d0", PATTERNS[0]) for minute in AMBIGUOUS_MINUTES]
    night_rows = [format_row(60 * index, "d0", "%Y-%m-%d %I:%M:%S") for index in range(1260, 1500)]
    assert rows == night_rows
    with pytest.raises(InputError, match="AM or PM"):
        read_lines(tmp_path, LONG_HEADER, *rows)


@pytest.mark.parametrize("zone", [None, "UTC", "date column"])
@pytest.mark.parametrize("minutes", [AMBIGUOUS_MINUTES, [*range(720, 780), *range(60, 120)]])
def test_parquet_time_types_have_no_12_hour_clock(tmp_path, zone, minutes):
    times = [datetime(2026, 3, 24) + timedelta(minutes=minute) for minute in minutes]
    if zone == "date column":
        columns = {"date": [t.date() for t in times], "time": [t.time() for t in times]}
    else:
        columns = {"timestamp": pa.array(times, pa.timestamp("ms", zone))}
    path = tmp_path / "d0.parquet"
    pq.write_table(pa.table({**columns, "count": [30] * len(times)}), path)
    batches = CountReader([path], SITE, CountFormat()).read_batches()
    assert sum(len(batch.times_s) for batch in batches) == len(times)
