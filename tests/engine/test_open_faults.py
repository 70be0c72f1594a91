"""Known issue: a healthy detector is named faulty."""

import pytest

from tests.engine.synthetic import START_S, SyntheticSite

XFAIL = pytest.mark.xfail(reason="one reading suffices to name a stall", raises=AssertionError)


@pytest.mark.parametrize("is_lost", [False, pytest.param(True, marks=XFAIL)])
def test_one_high_reading_after_a_lost_second_is_no_fault(is_lost):
    site = SyntheticSite(400)
    site.rates[:, 44] = 30
    counts = site.draw_counts()
    counts[START_S + 101, 44] = 60  # A healthy 30 cps detector reaches this once in 13 days.
    if is_lost:
        counts[START_S + 100, 44] = -1
    assert site.replay(counts)[0].get_health().detector_faults == ()
