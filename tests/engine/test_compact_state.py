"""The state that a snapshot carries over the radio."""

import numpy as np

from gammamesh.engine import RegionMonitor
from tests.engine.builders.compact_state import MAX_STATE_BYTES
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, list_incidents


def test_the_state_after_many_visits_is_small_and_keeps_the_standing_source():
    site, export_s = SyntheticSite(1300), START_S + 1000
    points = [(39 * x, 39 * y) for x in (1, 5, 9) for y in (1, 9, 5)][:-1]
    for index, onset_s in enumerate(np.linspace(START_S + 100, START_S + 850, 40).astype(int)):
        site.add_source(points[index % len(points)], 20, onset_s, onset_s + 60)
    site.add_source((351, 195), 10, START_S + 50, export_s + 150)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:export_s])
    decisions = monitor.advance(export_s - 1)
    state = monitor.export_compact_state()
    assert len(list_incidents(decisions)) > 5 and len(state) < MAX_STATE_BYTES

    restored = RegionMonitor(site.layout, CONFIG, state)
    restored.apply_decision(last := decisions[-1])
    restored.add_counts(restored.resume_s, counts[restored.resume_s :])
    standing = [last, *restored.advance(export_s + 149)]
    assert list_incidents(standing) == list_incidents([last])
    assert all(decision.sources for decision in standing)
    assert not restored.advance(site.end_s - 1)[-1].sources


def test_the_state_after_a_long_walk_is_small_and_gives_no_further_incident():
    site, export_s = SyntheticSite(800), START_S + 520
    for time_s in range(START_S + 20, export_s + 60):
        point = 40 + 0.5 * (time_s - START_S), 200 + 80 * np.sin(time_s / 90)
        site.add_source(point, 30, time_s, time_s + 1)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:export_s])
    last = monitor.advance(export_s - 1)[-1]
    state = monitor.export_compact_state()
    assert len(last.sources) == 1 and len(state) < 4500

    restored = RegionMonitor(site.layout, CONFIG, state)
    restored.apply_decision(last)
    restored.add_counts(restored.resume_s, counts[restored.resume_s :])
    decisions = restored.advance(site.end_s - 1)
    assert list_incidents([last, *decisions]) == list_incidents([last])
    assert not decisions[-1].sources


def test_the_state_after_ninety_visits_is_small():
    site = SyntheticSite(1800)
    points = [(39 * x, 39 * y) for x in (1, 5, 9) for y in (1, 9, 5)]
    for index, onset_s in enumerate(np.linspace(START_S + 50, START_S + 1700, 90).astype(int)):
        site.add_source(points[index % len(points)], 20, onset_s, onset_s + 60)
    assert len(site.replay()[0].export_compact_state()) < MAX_STATE_BYTES
