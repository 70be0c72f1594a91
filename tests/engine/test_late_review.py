"""The tests of late readings are spread over time, and none is left out."""

from contextvars import copy_context

import numpy as np
import pytest

from gammamesh.engine import BACKLOG_READER, PAGE_S, RegionMonitor
from gammamesh.model.decision import Verdict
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


def test_an_engine_with_a_backlog_defers_the_past_and_withholds_clear():
    site, monitor = start_backfill()
    context = copy_context()
    context.run(BACKLOG_READER.set, lambda: 1.0)
    deferred = context.run(monitor.advance, monitor.time_s + PAGE_S)
    assert {decision.verdict for decision in deferred} <= {Verdict.UNDECIDED}
    assert len(list_incidents(monitor.advance(site.end_s - 1))) == len(POINTS)
