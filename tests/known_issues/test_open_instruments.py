"""Counters whose output becomes wrong counts."""

from datetime import timedelta
from types import SimpleNamespace
from unittest import mock

import numpy as np
import pytest

from gammamesh.model.reading import NO_READING
from gammamesh.runtime.instrument import drivers
from tests.runtime.test_drivers import clock, take_counts  # noqa: F401
from tests.runtime.test_stream_conversion import convert, draw_counts, sum_window


@pytest.mark.xfail(raises=AssertionError, reason="two polls are taken to be 1 s of counts apart")
def test_a_radiacode_that_is_polled_at_its_update_gives_whole_seconds(clock):  # noqa: F811
    """The device counts 30 cps, and updates its spectrum every 0.5 s. Polls vary by 4 ms."""
    generator = np.random.default_rng(0)

    def read_spectrum():
        update_count = int(2 * (100 + clock.now + generator.uniform(-0.004, 0.004)))
        duration, counts = timedelta(seconds=update_count // 2), [15 * update_count, *[0] * 1023]
        return SimpleNamespace(duration=duration, a0=0, a1=2.4, a2=0, counts=counts)

    device = mock.Mock(spectrum=read_spectrum)
    assert set(take_counts(drivers.read_radiacode(lambda: device, None), 40)) <= {30, NO_READING}


@pytest.mark.xfail(raises=AssertionError, reason="only later lines show a change of the format")
def test_a_counter_that_changes_to_a_running_mean_sends_no_mean():
    counts = draw_counts(0)
    means = sum_window(counts, 10)[191:] // 10
    sent = convert([*counts[:200], *means])
    assert [time_s for time_s, count in sent.items() if count != counts[time_s]] == []
