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
