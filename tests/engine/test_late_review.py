"""The tests of late readings are spread over time, and none is left out."""

from contextvars import copy_context

import numpy as np
import pytest

from gammamesh.engine import BACKLOG_READER, LATE_S, PAGE_S, RegionMonitor
from gammamesh.engine.second_review import SecondReview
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


def test_an_engine_that_is_behind_reviews_only_page_ends_and_defers_the_past(monkeypatch):
    site, monitor = start_backfill()
    reviewed_s, review_second = [], SecondReview.review_second

    def record_and_review(review, *arguments):
        reviewed_s.append(review.time_s)
        review_second(review, *arguments)

    monkeypatch.setattr(SecondReview, "review_second", record_and_review)
    first_s, last_s = monitor.time_s + 1, monitor.time_s + PAGE_S
    context = copy_context()
    context.run(BACKLOG_READER.set, lambda: LATE_S + 1)
    context.run(monitor.catch_up, last_s)
    assert reviewed_s == [
        time_s for time_s in range(first_s, last_s + 1) if (time_s + 1) % PAGE_S == 0
    ]
    decisions = context.run(monitor.advance, last_s)
    assert all(decision.verdict is not Verdict.CLEAR for decision in decisions)
    assert len(list_incidents(decisions + monitor.advance(site.end_s - 1))) == len(POINTS)
