"""A source parks just beyond the border of a region that has stopped."""

import pytest

from gammamesh.engine.monitor import RegionMonitor, calibrate_region
from gammamesh.model.reading import NO_READING
from gammamesh.region.halo_subscriber import DROP_TIMEOUT_S
from tests.engine.border_restart import BORDER_X_M, COLUMNS, LAYOUTS, SITE_LAYOUT, advance_regions
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite

OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-parked-beyond-stopped-region.md"
)


@pytest.mark.parametrize("is_neighbor_stopped", [False, pytest.param(True, marks=OPEN_BUG)])
def test_a_source_that_parks_beyond_the_border_keeps_its_id(is_neighbor_stopped):
    site, stop_s = SyntheticSite(150, 0, SITE_LAYOUT), START_S + 28
    for elapsed_s, time_s in enumerate(range(START_S + 20, site.end_s)):
        site.add_source((min(90 + 2 * elapsed_s, 170), 165.0), 15, time_s, time_s + 1)
    counts, logs = site.draw_counts(), [[], []]
    monitors = [
        RegionMonitor(layout, CONFIG, calibrate_region(layout, CONFIG, counts[:START_S, columns]))
        for layout, columns in zip(LAYOUTS, COLUMNS, strict=True)
    ]
    advance_regions(monitors, logs, counts, START_S, stop_s)
    (first,) = logs[0][-1].sources
    if is_neighbor_stopped:
        counts[stop_s:, site.points[:, 0] < BORDER_X_M] = NO_READING
        for time_s in range(stop_s, site.end_s):
            if time_s == stop_s + DROP_TIMEOUT_S:
                monitors[1].observe_neighbor(0, ())  # As `HaloSubscriber.poll` does.
            monitors[1].add_counts(time_s, counts[time_s : time_s + 1, COLUMNS[1]])
            logs[1] += monitors[1].advance(time_s)
    else:
        advance_regions(monitors, logs, counts, stop_s, site.end_s)
    assert [source.incident for source in logs[1][-1].sources] == [first.incident]
