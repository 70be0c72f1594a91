"""A source that was in the calibration is removed, and another one arrives."""

import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.engine.background.calibration_removal import RemovalReviewer
from tests.engine.builders.calibration_removal import REMOVAL_S, build_removal_site
from tests.engine.synthetic import CONFIG, START_S, find_first_alarm, list_incidents


@pytest.mark.parametrize("removed_cps", [35, 1000])
def test_a_removal_that_an_earlier_release_stored_is_corrected(removed_cps, monkeypatch):
    site = build_removal_site(removed_cps, REMOVAL_S, 30_000)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    with monkeypatch.context() as patch:
        patch.setattr(RemovalReviewer, "review_drops", lambda *_: False)
        monitor.add_counts(START_S, counts[START_S:28_000])
        monitor.advance(27_999)
    monitor = RegionMonitor(site.layout, CONFIG, monitor.export_state())
    monitor.add_counts(28_000, counts[28_000:])
    decisions = monitor.advance(site.end_s - 1)
    assert list_incidents(decisions) and find_first_alarm(decisions).time_s >= 30_000
