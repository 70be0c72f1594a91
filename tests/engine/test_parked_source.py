"""Each source that drove in and stands has a standing incident at its position."""

import math

import numpy as np
import pytest

from tests.engine.builders.parked_source import PARKED_S, POINT, add_parking_source
from tests.engine.synthetic import START_S, SyntheticSite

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


def assert_sources_stand(decision, expected):
    assert len(decision.sources) == len(expected)
    for point, strength_cps, *_ in expected:
        (source,) = (s for s in decision.sources if math.dist((s.x_m, s.y_m), point) < 20)
        assert not source.is_moving
        assert source.strength_cps == pytest.approx(strength_cps, rel=0.4)


@pytest.mark.parametrize(
    "vehicles",
    [
        [((118, 168), 39, (1.2, 4.1), PARKED_S), ((251, 195), 42, (4.6, 2.8), PARKED_S + 60)],
        [((177, 264), 82, (-1.6, 5.8), PARKED_S), ((194, 95), 111, (-0.9, -2.7), PARKED_S + 40)],
        [((268, 181), 140, (2.0, 1.2), PARKED_S), ((132, 182), 305, (-3.8, -2.1), PARKED_S + 40)],
        [((124, 257), 728, (0.3, -3.2), PARKED_S), ((203, 213), 576, (2.5, -2.7), PARKED_S + 40)],
    ],
)
def test_two_sources_that_park_in_turn_are_listed_and_mask_no_later_one(vehicles):
    site, later = SyntheticSite(450), ((320, 320), 20, START_S + 350)
    for vehicle in vehicles:
        add_parking_source(site, *vehicle)
    site.add_source(*later)
    assert_sources_stand(site.replay()[1][-1], [*vehicles, later])


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("strength_cps", [270, 3000])
def test_a_source_that_parks_beyond_the_site_stops_moving(seed, strength_cps):
    site = SyntheticSite(400, seed)
    add_parking_source(site, (611, 34), strength_cps, (7.3, 1.9), PARKED_S)
    decisions = site.replay()[1]
    assert any(source.is_moving for decision in decisions for source in decision.sources)
    assert not any(source.is_moving for source in decisions[-1].sources)


@pytest.mark.parametrize("seed", range(16))
def test_the_lobe_of_a_shielded_source_is_no_source_when_another_parks_too(seed):
    site, point = SyntheticSite(300, seed), (235, 81)
    add_parking_source(site, point, 385, (3.0, -2.0), PARKED_S)
    factors = 1 + 0.75 * np.cos(2 * np.arctan2(*(site.points - point).T) + seed)
    site.rates = site.background_cps + factors * (site.rates - site.background_cps)
    add_parking_source(site, (89, 291), 164, (-1.0, 3.0), PARKED_S)
    assert len(site.replay()[1][-1].sources) == 2


def test_two_sources_that_park_70_m_apart_have_two_incidents():
    site = SyntheticSite(300)
    add_parking_source(site, (313, 281), 87, (6.0, 4.8), PARKED_S)
    add_parking_source(site, (247, 298), 43, (-6.0, 2.6), PARKED_S)
    assert len(site.replay()[1][-1].sources) == 2
