"""Sources with one onset are each listed, and neither veto nor absorb each other."""

import numpy as np
import pytest

from gammamesh.engine.detection.groups import select_group
from gammamesh.model.reading import NO_READING
from tests.engine.builders.simultaneous_sources import ONSET_S, assert_each_is_listed, draw_points
from tests.engine.synthetic import SyntheticSite, get_standing_decision


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize(("count", "strength_cps"), [(2, 20.0), (3, 7.0)])
def test_sources_that_arrive_together_are_listed_without_a_quarantine(count, strength_cps, seed):
    site = SyntheticSite(300, seed)
    points = draw_points(site, count, 110)
    for point in points:
        site.add_source(point, strength_cps, ONSET_S)
    monitor, decisions = site.replay()
    assert_each_is_listed(get_standing_decision(decisions, ONSET_S + 90), points)
    assert not monitor._state.quarantines


@pytest.mark.parametrize("seed", range(6))
@pytest.mark.parametrize("strength_cps", [20.0, 1000.0])
def test_four_sources_that_arrive_during_one_outage_are_listed(strength_cps, seed):
    site = SyntheticSite(800, seed)
    points = draw_points(site, 4, 90)
    for index, point in enumerate(points):
        site.add_source(point, strength_cps, ONSET_S + 120 * index)
    counts = site.draw_counts()
    counts[ONSET_S - 20 : ONSET_S + 480] = NO_READING
    monitor, decisions = site.replay(counts)
    assert_each_is_listed(get_standing_decision(decisions, ONSET_S + 480 + 90), points)
    assert not monitor._state.quarantines


def test_a_group_is_connected_and_contains_its_first_detector():
    positions = 39.0 * np.indices((10, 10)).reshape(2, -1).T
    near, far = [11, 12, 21, 22], [16, 17, 26, 27]
    rises = np.zeros(100)
    rises[near], rises[far] = 0.5, 0.6
    members, _ = select_group(rises, np.full(100, 1e4), positions, near[0])
    assert sorted(members) == near


def test_the_item_of_a_likely_second_source_ends_with_the_first():
    site = SyntheticSite(600, 2)
    site.add_source((156, 195), 35.0, ONSET_S, ONSET_S + 300)
    site.add_source((234, 195), 4.0, ONSET_S, ONSET_S + 300)
    monitor, decisions = site.replay()
    assert get_standing_decision(decisions, ONSET_S + 300).unverified
    assert not monitor._state.scene.items
