"""Known issues: limits in the manual that break a promise."""

import pytest

from tests.engine.builders.simultaneous_sources import assert_a_pair_is_listed

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-limits-that-break-promises.md"
)


def test_two_faint_sources_that_arrive_together_100_m_apart_are_listed():
    assert_a_pair_is_listed(3.5)
