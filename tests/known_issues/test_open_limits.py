"""Known issues: limits in the manual that break a promise."""

import pytest

from gammamesh.evaluation.simulation.records import InvariantError
from tests.engine.builders.simultaneous_sources import assert_a_pair_is_listed
from tests.region import test_region_time

pytestmark = pytest.mark.xfail(
    raises=(AssertionError, InvariantError), reason="journal/bug-limits-that-break-promises.md"
)


def test_two_faint_sources_that_arrive_together_100_m_apart_are_listed():
    assert_a_pair_is_listed(3.5)


def test_an_oscillator_that_gains_20_percent_moves_no_stamp():
    test_region_time.test_one_fast_drifting_oscillator_moves_no_stamp_and_is_the_one_reported(
        is_leader=True, rate=0.2
    )
