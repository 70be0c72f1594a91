"""The tests of late readings are spread over time, and none is left out."""

from contextvars import copy_context

from gammamesh.engine import BACKLOG_READER, PAUSE_HANDLER
from gammamesh.engine.background.history import History
from gammamesh.engine.background.readings import PAGE_S
from gammamesh.engine.detection import late_review
from tests.engine.builders.late_review import POINTS, start_backfill
from tests.engine.synthetic import START_S, SyntheticSite, list_incidents

MAX_FIT_COUNT = 30
"""Of past seconds, in one call of a follower."""


def test_a_follower_tests_a_backfill_in_short_calls(monkeypatch):
    _, monitor = start_backfill()
    fit_counts, fit_history = [], History.fit

    def count_fit(history, end_s, **options):
        fit_counts[-1] += end_s <= monitor.time_s
        return fit_history(history, end_s, **options)

    monkeypatch.setattr(History, "fit", count_fit)
    for _ in range(6):
        fit_counts.append(0)
        monitor.advance_as_follower(monitor.time_s + 10)
    assert max(fit_counts) < MAX_FIT_COUNT < sum(fit_counts)


def test_a_backlog_that_drains_in_time_order_starts_at_most_two_reruns_a_page(monkeypatch):
    site, rerun_starts_s, create_rerun = SyntheticSite(200), [], late_review.Rerun
    first_s, end_s = START_S + 28, START_S + 28 + 2 * PAGE_S
    site.add_source((195, 195), 20, first_s + 2, first_s + 20)

    def record_rerun(geometry, state, start_s, create_engine):
        rerun_starts_s.append(start_s)
        return create_rerun(geometry, state, start_s, create_engine)

    monkeypatch.setattr(late_review, "Rerun", record_rerun)
    counts, decisions = site.draw_counts(), []
    monitor = site.create_monitor(counts)
    for time_s in range(START_S, site.end_s):
        if not first_s <= time_s < end_s:
            monitor.add_counts(time_s, counts[time_s : time_s + 1])
        if first_s <= (late_s := time_s - 3 * PAGE_S) < end_s:
            monitor.add_counts(late_s, counts[late_s : late_s + 1])
        decisions += monitor.advance(time_s)
    assert len(list_incidents(decisions)) == 1
    assert len(rerun_starts_s) <= 4


def test_a_rerun_pauses_within_a_review_once_the_present_waits(monkeypatch):
    site, monitor = start_backfill()
    pause_counts, rerun_backlogs_s, decisions, fit_history = [], [], [], History.fit

    def read_backlog_s():
        return 0.04 * pause_counts[-1]

    def count_pause():
        pause_counts[-1] += 1

    def record_fit(history, end_s, **options):
        fit = fit_history(history, end_s, **options)
        if history is not monitor.review.history:
            rerun_backlogs_s.append(read_backlog_s())
        return fit

    monkeypatch.setattr(History, "fit", record_fit)
    context = copy_context()
    context.run(BACKLOG_READER.set, read_backlog_s)
    context.run(PAUSE_HANDLER.set, count_pause)
    for time_s in range(monitor.time_s + 1, monitor.time_s + PAGE_S):
        pause_counts.append(0)
        decisions += context.run(monitor.advance, time_s)
    assert 0 < max(rerun_backlogs_s) < late_review.LEADER_BACKLOG_S
    decisions += monitor.advance(site.end_s - 1)
    assert len(list_incidents(decisions)) == len(POINTS)
