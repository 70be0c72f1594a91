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
