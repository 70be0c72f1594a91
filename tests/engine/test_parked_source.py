"""A source that drove in and stands keeps its incident when another appears elsewhere."""

import math

import pytest

from tests.engine.synthetic import START_S, SyntheticSite

POINT, PARKED_S = (270, 200), START_S + 80
OUTAGE_S, HEALED_S = START_S + 250, START_S + 302


@pytest.mark.parametrize(("seed", "strength_cps"), [(3474001, 20), (3474002, 8)])
def test_a_past_source_does_not_take_the_incident_of_a_parked_one(seed, strength_cps):
    site = SyntheticSite(450, seed)
    for time_s in range(PARKED_S - 40, PARKED_S):
        point = POINT[0], POINT[1] + 4 * (time_s - PARKED_S)
        site.add_source(point, strength_cps, time_s, time_s + 1)
    site.add_source(POINT, strength_cps, PARKED_S)
    site.add_source((130, 160), 14, OUTAGE_S + 25, HEALED_S - 4)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:OUTAGE_S])
    (parked,) = monitor.advance(OUTAGE_S - 1)[-1].sources
    monitor.declare_gap(OUTAGE_S, HEALED_S - 1)
    monitor.add_counts(HEALED_S, counts[HEALED_S:])
    monitor.advance_as_follower(HEALED_S - 1)
    decisions = monitor.advance(HEALED_S + 3)
    monitor.add_counts(OUTAGE_S, counts[OUTAGE_S:HEALED_S])
    decisions += monitor.advance(site.end_s - 1)
    assert any(len(decision.sources) == 2 for decision in decisions)
    for decision in decisions:
        (source,) = (item for item in decision.sources if item.incident == parked.incident)
        assert math.dist((source.x_m, source.y_m), POINT) < 20
