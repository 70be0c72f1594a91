"""The tests of late readings are spread over time, and none is left out."""

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.engine.history import History
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, list_incidents

POINTS = (60, 60), (330, 330), (60, 330), (330, 60), (195, 195), (60, 195)
FIRST_S, END_S = START_S + 60, START_S + 300
MAX_FIT_COUNT = 60
"""Of past seconds, in one call. Each takes up to 30 ms, and the election timeout is 3 s."""


def start_backfill():
    """Return a monitor that has just got all readings of an outage, and the counts."""
    site = SyntheticSite(450)
    for index, point in enumerate(POINTS):
        site.add_source(point, 25.0, FIRST_S + 15 + 32 * index, FIRST_S + 55 + 32 * index)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:FIRST_S])
    monitor.add_counts(END_S, counts[END_S:])
    monitor.advance_as_follower(END_S + 30)
    monitor.add_counts(FIRST_S, counts[FIRST_S:END_S])
    return site, monitor


def test_a_follower_tests_a_backfill_in_short_calls(monkeypatch):
    _, monitor = start_backfill()
    fit_counts, fit_history = [], History.fit

    def count_fit(history, end_s, *, is_fine):
        fit_counts[-1] += end_s <= history.state.time_s
        return fit_history(history, end_s, is_fine=is_fine)

    monkeypatch.setattr(History, "fit", count_fit)
    for _ in range(6):
        fit_counts.append(0)
        monitor.advance_as_follower(monitor.time_s + 10)
    assert max(fit_counts) < MAX_FIT_COUNT < sum(fit_counts)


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
