"""The tests of late readings are spread over time, and none is left out."""

from contextvars import copy_context

import numpy as np
import pytest

from gammamesh.engine import BACKLOG_READER, LATE_S, PAGE_S, RegionMonitor
from gammamesh.engine.detection import late_review
from gammamesh.model.decision import Verdict
from gammamesh.model.reading import NO_READING
from tests.engine.builders.late_review import POINTS, start_backfill
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, list_incidents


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


def has_source_near(decisions, point):
    sources = [source for decision in decisions for source in decision.sources]
    return any(np.hypot(item.x_m - point[0], item.y_m - point[1]) < 30 for item in sources)


@pytest.mark.parametrize("seed", [4, 18])
def test_a_brief_source_alarms_after_a_long_lag_beside_another_source(seed):
    site, first_s = SyntheticSite(320, seed), (START_S // PAGE_S + 3) * PAGE_S + 2
    point = site.points[66] + site.generator.uniform(-14, 14, 2)
    site.add_source((60, 60), 30.0, START_S + 10)
    site.add_source(point, 20.0, first_s, first_s + 6)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    assert monitor.advance(first_s - 20)[-1].verdict is Verdict.ALARM
    context = copy_context()
    context.run(BACKLOG_READER.set, lambda: 2.0 * LATE_S)
    context.run(monitor.catch_up, first_s + 100)
    monitor.mark_late_seconds(first_s - 19, first_s + 100 - LATE_S)
    assert has_source_near(monitor.advance(site.end_s - 1), point)
    assert not monitor.get_health().quarantined_slots


def deliver_late(site, counts, is_late, delay_s=40):
    """Return the decisions of a monitor that gets the readings `is_late` after `delay_s`."""
    monitor, decisions = site.create_monitor(counts), []
    timely = np.where(is_late, NO_READING, counts)
    for time_s in range(START_S, site.end_s):
        monitor.add_counts(time_s, timely[time_s, None])
        if time_s - delay_s >= START_S:
            monitor.add_counts(time_s - delay_s, counts[time_s - delay_s, None])
        decisions += monitor.advance(time_s)
    return decisions


def test_scattered_late_readings_beside_known_sources_start_no_rerun(monkeypatch):
    site = SyntheticSite(260)
    site.add_source((100, 100), 4.0, START_S + 10)
    site.add_source((290, 290), 5.0, START_S + 40)
    counts = site.draw_counts()
    monkeypatch.setattr(late_review, "Rerun", None)
    decisions = deliver_late(site, counts, site.generator.random(counts.shape) < 0.02)
    assert len(list_incidents(decisions)) == 2


@pytest.mark.parametrize("late_ranks", [slice(0, 1), slice(1, 9)], ids=["nearest", "neighbors"])
def test_a_brief_source_alarms_once_a_few_late_detectors_complete_its_evidence(late_ranks):
    site, first_s = SyntheticSite(180), START_S + 60
    point = site.points[66] + (10, 6)
    site.add_source(point, 8.0, first_s, first_s + 14)
    counts = site.draw_counts()
    is_late = np.zeros(counts.shape, bool)
    slots = np.hypot(*(site.points - point).T).argsort()[late_ranks]
    is_late[first_s - 2 : first_s + 16, slots] = True
    assert not list_incidents(deliver_late(site, counts, is_late, delay_s=site.end_s))
    assert has_source_near(deliver_late(site, counts, is_late), point)
