"""Status lines between the counts of a serial counter."""

import pytest

from gammamesh.model.reading import NO_READING
from gammamesh.runtime.instrument.timing import BurstAssembler


@pytest.mark.parametrize("lead_s", [0.01, 0.4])
def test_status_line_before_a_count_takes_no_second(lead_s):
    assembler, lines = BurstAssembler(0.0), []
    for count, now in [(31, 1), (32, 2), (NO_READING, 3 - lead_s), (33, 3), (34, 4)]:
        if assembler.deadline <= now:
            lines += assembler.release_counts()
        lines += assembler.add_counts([count], now)
    assert lines == [(31, 1), (32, 2), (33, 3), (34, 4)]


def test_continuous_invalid_lines_are_released():
    assembler = BurstAssembler(0.0)
    assembler.add_counts([31], 1.0)
    assembler.release_counts()
    released = [assembler.add_counts([NO_READING], 2 + index / 4) for index in range(40)]
    assert sum(map(len, released)) >= 9


OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-status-lines-misdate-counts.md"
)


@pytest.mark.parametrize("status_lines", [[], pytest.param([NO_READING], marks=OPEN_BUG)])
def test_status_lines_in_a_burst_do_not_shift_counts(status_lines):
    assembler = BurstAssembler(0.0)
    assembler.add_counts([31], 1.0)
    assembler.release_counts()
    burst = [value for count in (32, 33, 34, 35) for value in (*status_lines, count)]
    lines = [line for value in burst for line in assembler.add_counts([value], 5.0)]
    lines += assembler.release_counts()
    assert lines == [(32, 2), (33, 3), (34, 4), (35, 5)]


@pytest.mark.parametrize("has_status_lines", [False, pytest.param(True, marks=OPEN_BUG)])
def test_timely_counts_after_a_silence_keep_their_seconds(has_status_lines):
    events = [(1.0, 1), *((float(second), second) for second in range(21, 60))]
    events += [(second + 0.5, NO_READING) for second in range(21, 60)] * has_status_lines
    assembler, lines = BurstAssembler(0.0), []
    for now, count in sorted(events):
        if assembler.deadline <= now:
            lines += assembler.release_counts()
        lines += assembler.add_counts([count], now)
    assert max(abs(count - time_s) for count, time_s in lines if count != NO_READING) < 1
