"""The error of a slot's first level does not turn open ground into a yard."""

import pytest

from gammamesh.engine import RegionMonitor
from tests.engine.builders.first_levels import JOIN_S, build_site, list_nearest_slots
from tests.engine.builders.yards import add_stack
from tests.engine.synthetic import CONFIG, SyntheticSite, list_incidents

OPEN_BUG = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-first-level-becomes-yard.md"
)


@pytest.mark.parametrize("is_calibrated", [False, True])
@pytest.mark.parametrize("depth", [0.4, pytest.param(0.25, marks=OPEN_BUG)])
def test_a_stack_that_arrives_in_the_first_readings_leaves_without_an_alarm(is_calibrated, depth):
    for seed in range(12):
        site = SyntheticSite(3000, seed)
        point = site.points[44] + (10, 10)
        add_stack(site, point, JOIN_S + 50 if is_calibrated else 100, 3000, depth)
        counts, monitor = site.draw_counts(), RegionMonitor(site.layout, CONFIG, None)
        if is_calibrated:
            counts[:JOIN_S, list_nearest_slots(site, point, 9)] = -1
            monitor = site.create_monitor(counts)
        monitor.add_counts(monitor.time_s + 1, counts[monitor.time_s + 1 :])
        assert list_incidents(monitor.advance(site.end_s - 1)) == [], f"seed {seed}"


def test_a_source_alarms_after_a_calibration_in_decaying_rain():
    site, _ = build_site(3560201, 14_000)
    site.add_shower(-200, 0.6, edge_m=1e9)
    assert len(list_incidents(site.replay()[1])) == 1
