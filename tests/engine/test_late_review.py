"""The tests of late readings are spread over time, and none is left out."""

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor
from tests.engine.builders.late_review import POINTS, start_backfill
from tests.engine.synthetic import CONFIG, list_incidents


@pytest.mark.parametrize("has_restart", [False, True])
def test_every_source_of_a_deferred_page_alarms(has_restart):
    site, monitor = start_backfill()
    monitor.advance_as_follower(monitor.time_s + 2)
    if has_restart:
        monitor = RegionMonitor(site.layout, CONFIG, monitor.export_state())
    decisions = monitor.advance(site.end_s - 1)
    found = np.array([(item.x_m, item.y_m) for decision in decisions for item in decision.sources])
    assert all(np.linalg.norm(found - point, axis=1).min() < 30 for point in POINTS)
    assert len(list_incidents(decisions)) == len(POINTS)
