"""Counters whose output becomes wrong counts."""

import pytest

from tests.runtime.test_stream_conversion import convert, draw_counts, sum_window


@pytest.mark.xfail(raises=AssertionError, reason="only later lines show a change of the format")
def test_a_counter_that_changes_to_a_running_mean_sends_no_mean():
    counts = draw_counts(0)
    means = sum_window(counts, 10)[191:] // 10
    sent = convert([*counts[:200], *means])
    assert [time_s for time_s, count in sent.items() if count != counts[time_s]] == []
