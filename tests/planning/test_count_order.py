"""A log that proves its clock is read in any order of rows."""

import random
from datetime import datetime, timedelta

import pytest

from gammamesh.model.errors import InputError
from tests.planning.readings import LONG_HEADER, read_lines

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
