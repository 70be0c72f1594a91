"""A source parks just beyond the border of a region that has stopped."""

import pytest

from tests.engine.border_restart import (
    SITE_LAYOUT,
    replay_with_stop,
)
from tests.engine.synthetic import START_S, SyntheticSite

OPEN_BUG = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-parked-beyond-stopped-region.md"
)


@pytest.mark.parametrize("is_neighbor_stopped", [False, pytest.param(True, marks=OPEN_BUG)])
def test_a_source_that_parks_beyond_the_border_keeps_its_id(is_neighbor_stopped):
    site, stop_s = SyntheticSite(150, 0, SITE_LAYOUT), START_S + 28
    for elapsed_s, time_s in enumerate(range(START_S + 20, site.end_s)):
        site.add_source((min(90 + 2 * elapsed_s, 170), 165.0), 15, time_s, time_s + 1)
    first, sources = replay_with_stop(site, stop_s, is_neighbor_stopped=is_neighbor_stopped)
    assert [source.incident for source in sources] == [first.incident]
