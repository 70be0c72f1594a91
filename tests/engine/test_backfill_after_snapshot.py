"""Late readings from before a standing source's last change do not list it again."""

import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout, list_incidents

SEED = 5_590_615
LATE_FIRST_S, LATE_END_S, EXPORT_S = START_S + 20, START_S + 160, START_S + 280


def list_restored_incidents(export_state):
    """Return all ids of a source that doubles, if a restored engine gets the late readings."""
    site = SyntheticSite(450, SEED, build_layout(7, seed=SEED))
    point, strength_cps = site.generator.uniform(100, 180, 2), site.generator.uniform(3.5, 8)
    site.add_source(point, strength_cps, START_S + 40)
    site.add_source(point, strength_cps, START_S + 170)
    counts = site.draw_counts()
    timely_counts = counts.copy()
    timely_counts[LATE_FIRST_S:LATE_END_S, ::2] = NO_READING
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, timely_counts[START_S : EXPORT_S + 1])
    decisions = monitor.advance(EXPORT_S)

    restored = RegionMonitor(site.layout, CONFIG, export_state(monitor))
    restored.apply_decision(decisions[-1])
    restored.add_counts(restored.resume_s, counts[restored.resume_s :])
    restored.add_counts(LATE_FIRST_S, counts[LATE_FIRST_S:LATE_END_S])
    return list_incidents([*decisions, *restored.advance(site.end_s - 1)])


@pytest.mark.parametrize(
    "export_state", [RegionMonitor.export_state, RegionMonitor.export_compact_state]
)
def test_a_backfill_after_a_restore_gives_a_standing_source_no_second_id(export_state):
    assert len(list_restored_incidents(export_state)) == 1
