"""An incident outside its region is handed over only to a region that lists its source."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.model.decision import EndReason
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, SyntheticSite, build_layout

BORDER_M, RETURN_S = 156.0, START_S + 130


@pytest.mark.parametrize("is_reported", [False, True])
def test_an_incident_outlasts_the_return_of_a_neighbor_until_that_lists_its_source(is_reported):
    layout = build_layout(7)
    specs = tuple(replace(spec, region=int(spec.x_m > BORDER_M)) for spec in layout.detectors)
    bounds_m = 0.0, 0.0, BORDER_M, layout.bounds_m[3]
    site = SyntheticSite(
        320, 0, replace(layout, detectors=specs, bounds_m=bounds_m, neighbors=(1,))
    )
    site.add_source((240, 135), 1500, START_S + 20)
    counts = site.draw_counts()
    counts[START_S:RETURN_S, np.flatnonzero(site.points[:, 0] > BORDER_M)] = NO_READING
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    (source,) = monitor.advance(RETURN_S + 10)[-1].sources
    if is_reported:
        monitor.observe_neighbor(1, (replace(source, incident="1-1"),), RETURN_S + 10)
    decisions = monitor.advance(site.end_s - 1)
    assert bool(monitor.review.publisher.last.sources) != is_reported
    assert all(item.reason is not EndReason.SIGNAL_LOST for d in decisions for item in d.ended)
