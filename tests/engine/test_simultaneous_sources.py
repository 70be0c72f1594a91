"""Sources with one onset are each listed, and neither veto nor absorb each other."""

import math

import numpy as np
import pytest

from gammamesh.model.decision import EndReason
from tests.engine.builders.companions import compute_excess
from tests.engine.builders.false_clears import assert_located
from tests.engine.builders.simultaneous_sources import (
    ONSET_S,
    assert_a_pair_is_listed,
    assert_each_is_listed,
    draw_points,
)
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import (
    START_S,
    SyntheticSite,
    build_layout,
    get_standing_decision,
    list_incidents,
)


def assert_none_is_displaced(decisions, points):
    sources = [source for decision in decisions for source in decision.sources]
    assert sources
    for source in sources:
        assert min(math.dist(point, (source.x_m, source.y_m)) for point in points) < 100


@pytest.mark.parametrize("seed", range(6))
def test_sources_that_lift_the_region_together_are_not_replaced_by_a_distant_one(seed):
    site = SyntheticSite(300, seed)
    points = draw_points(site, 4, 110)
    for point in points:
        site.add_source(point, 10.0, ONSET_S)
    assert_none_is_displaced(site.replay()[1], points)


@pytest.mark.parametrize("strength_cps", [7.0, 20.0])
def test_nine_sources_that_arrive_together_in_one_region_are_listed(strength_cps):
    site = SyntheticSite(400)
    points = [(x_m, y_m) for x_m in (78, 195, 312) for y_m in (78, 195, 312)]
    for point in points:
        site.add_source(point, strength_cps, ONSET_S)
    assert_each_is_listed(site.replay()[1][-1], points)


@pytest.mark.parametrize(
    ("count", "strength_cps"), [(9, 5.0), (6, 100.0)], ids=["common level", "overloaded peaks"]
)
def test_many_scattered_sources_that_arrive_together_are_listed(count, strength_cps):
    site, points = SyntheticSite(190, 5), []
    for point in np.random.default_rng(5).uniform(25, 365, (400, 2)):
        if len(points) < count and all(math.dist(point, other) > 85 for other in points):
            points.append(point)
            site.add_source(point, strength_cps, START_S + 60)
    assert_each_is_listed(site.replay()[1][-1], points)


@pytest.mark.parametrize("seed", [121, 40])
def test_a_young_track_is_not_taken_for_the_fringe_of_sources_that_arrived_with_it(seed):
    site = SyntheticSite(240, seed)
    points = draw_points(site, 3, 120)
    for point in points:
        for delay_s in range(10):
            site.add_source(point, 2.0, ONSET_S + delay_s)
    assert_none_is_displaced(site.replay()[1], points)


@pytest.mark.parametrize("seed", [3430000, 3430002, 3430005])
def test_a_ring_of_strong_sources_is_not_taken_for_one_among_wrapped_counters(seed):
    site = SyntheticSite(300, seed)
    points = draw_points(site, 6, 85)
    for point in points:
        site.add_source(point, 100.0, ONSET_S)
    monitor, decisions = site.replay()
    assert_each_is_listed(get_standing_decision(decisions, ONSET_S + 90), points)
    assert not monitor.get_health().detector_faults


@pytest.mark.parametrize(
    ("count", "strength_cps", "seed"),
    [(2, 1000.0, 3500000), (4, 200.0, 3500007), (6, 1000.0, 3430001), (6, 1000.0, 3500011)],
)
def test_strong_sources_are_located_by_their_high_counters(count, strength_cps, seed):
    site = SyntheticSite(300, seed)
    points = draw_points(site, count, 85)
    for point in points:
        site.add_source(point, strength_cps, ONSET_S)
    monitor, decisions = site.replay()
    for decision in (get_standing_decision(decisions, ONSET_S + 30), decisions[-1]):
        assert_each_is_listed(decision, points)
        assert all(0.5 < source.strength_cps / strength_cps < 2 for source in decision.sources)
    assert not monitor.get_health().detector_faults


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("fault", ["wrap", "fold back"])
def test_the_ring_around_overloaded_counters_stays_one_incident(fault, seed):
    site = SyntheticSite(300, seed)
    site.add_source((190, 200), 7000.0 if fault == "wrap" else 30_000.0, ONSET_S)
    if fault == "fold back":
        site.rates *= np.exp(-site.rates * 200e-6)
    counts = site.draw_counts()
    assert len(list_incidents(site.replay(counts % 256 if fault == "wrap" else counts)[1])) == 1


@pytest.mark.parametrize("seed", [1, 5])
def test_a_faint_source_stands_out_from_the_scatter_of_open_ground(seed):
    site, points = SyntheticSite(400, seed), [(156, 195), (234, 195)]
    for point, strength_cps in zip(points, (35.0, 4.0), strict=True):
        site.add_source(point, strength_cps, ONSET_S)
    assert_each_is_listed(site.replay()[1][-1], points)


@pytest.mark.parametrize("seed", [3, 5, 7])
def test_a_group_that_steps_after_a_source_is_no_part_of_its_sum(seed):
    site = SyntheticSite(600, seed)
    site.add_source((90, 90), 15.0, ONSET_S)
    site.rates[ONSET_S + 40 :, find_nearest(site, (280, 280), 5)] *= 1.2
    assert len(list_incidents(site.replay()[1])) == 1


def test_two_strong_sources_that_arrive_together_100_m_apart_are_listed():
    assert_a_pair_is_listed(2000)


@pytest.mark.parametrize("seed", [2, 11])
def test_a_likely_second_source_is_published_under_the_alarm_of_the_first(seed):
    site, faint_point = SyntheticSite(500, seed), (234, 195)
    site.add_source((156, 195), 35.0, ONSET_S)
    site.add_source(faint_point, 4.0, ONSET_S)
    assert_located(site.replay()[1][-1], faint_point)


@pytest.mark.parametrize("seed", range(4))
def test_a_vehicle_that_leaves_as_a_source_arrives_is_no_second_incident(seed):
    site = SyntheticSite(400, seed)
    site.add_source((90, 90), 10.0, ONSET_S)
    site.rates[ONSET_S - 60 : ONSET_S, find_nearest(site, (280, 280), 2)] *= 0.72
    assert len(list_incidents(site.replay()[1])) == 1


def assert_simultaneous_rises_are_published(seed, lag_s, share):
    site = SyntheticSite(400 + lag_s, seed, build_layout(12, seed=seed))
    corners = [(x_m, y_m) for x_m in (100, 360) for y_m in (100, 360)]
    points = corners + site.generator.uniform(-20, 20, (4, 2))
    for (x_m, y_m), strength_cps in zip(points, (40.0, 100.0, 15.0, 40.0), strict=True):
        site.add_source((x_m, y_m), strength_cps, ONSET_S)
        site.add_source((x_m + 8, y_m), share * strength_cps, ONSET_S + lag_s)
    sources = site.replay()[1][-1].sources
    assert [source.risen_s >= ONSET_S + lag_s - 10 for source in sources] == [True] * 4


@pytest.mark.parametrize(("seed", "lag_s"), [(5, 200), (2, 600), (5, 600)])
def test_each_of_several_known_sources_that_rise_together_is_updated(seed, lag_s):
    assert_simultaneous_rises_are_published(seed, lag_s, 0.6)


def replay_staggered_arrivals(seed, *, is_simultaneous=False):
    """Return the positions of five sources of 50 to 3,000 cps, and the decisions.

    They arrive within 8 s, or in one second if `is_simultaneous`. Their excess has an attenuation
    length of 100 m and a linear buildup factor.
    """
    site, points = SyntheticSite(350, seed), []
    while len(points) < 5:
        point = site.generator.uniform(20, 370, 2)
        if all(math.dist(point, other) > 85 for other in points):
            points.append(point)
    for point in points:
        strength_cps = np.exp(site.generator.uniform(np.log(50), np.log(3000)))
        excess_cps = compute_excess(site, point, strength_cps, scatter_sd=0.15, path_m=100)
        buildup_factors = (100 + np.hypot(*(site.points - point).T)) / 125
        lag_s = site.generator.integers(9) * (not is_simultaneous)
        site.rates[ONSET_S + lag_s :] += excess_cps * buildup_factors
    return points, site.replay()[1]


def count_displaced_sources(points, decisions):
    return sum(
        min(math.dist(point, (source.x_m, source.y_m)) for point in points) > 25
        for source in decisions[-1].sources
    )


def count_lost_signals(_points, decisions):
    return sum(item.reason is EndReason.SIGNAL_LOST for d in decisions for item in d.ended)


@pytest.mark.parametrize("count_errors", [count_displaced_sources, count_lost_signals])
def test_strong_sources_that_arrive_seconds_apart_stay_listed_at_their_positions(count_errors):
    seeds = 61, 68
    if any(count_errors(*replay_staggered_arrivals(seed, is_simultaneous=True)) for seed in seeds):
        pytest.fail("the control, with is_simultaneous=True, has the same error")
    assert [count_errors(*replay_staggered_arrivals(seed)) for seed in seeds] == [0, 0]


def list_items_beside_shielded_source(seed, transmission):
    """Return the items around 500 cps, of which one half-plane gets the share `transmission`."""
    site = SyntheticSite(700, seed)
    point = site.generator.uniform(100, 290, 2)
    bearings = np.arctan2(*(site.points - point).T) + seed
    factors = np.where(np.cos(bearings) > 0, 1, transmission)
    site.rates[ONSET_S:] += factors * compute_excess(site, point, 500, scatter_sd=0.1)
    return [item for decision in site.replay()[1] for item in decision.unverified]


def test_the_scatter_of_a_shielded_source_makes_no_item():
    seeds = 2, 4, 7, 8
    if any(list_items_beside_shielded_source(seed, transmission=1.0) for seed in seeds):
        pytest.fail("the control, with transmission=1.0, has an `unverified` item")
    assert [seed for seed in seeds if list_items_beside_shielded_source(seed, 0.2)] == []


def test_four_known_sources_that_rise_together_by_30_percent_are_updated():
    assert_simultaneous_rises_are_published(9, 600, 0.3)


def test_a_faint_source_that_arrives_with_a_stronger_one_nearby_is_listed():
    site, points = SyntheticSite(400), [(156, 195), (234, 195)]
    for point, strength_cps in zip(points, (35.0, 4.0), strict=True):
        site.add_source(point, strength_cps, ONSET_S)
    assert_each_is_listed(site.replay()[1][-1], points)


def test_two_sources_that_arrive_together_60_m_apart_are_listed():
    site, points = SyntheticSite(300), [(156, 195), (216, 195)]
    for point in points:
        site.add_source(point, 60.0, ONSET_S)
    assert_each_is_listed(site.replay()[1][-1], points)


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("rows", "detector_count", "factor"),
    [(slice(ONSET_S + 40, None), 5, 1.15), (slice(ONSET_S - 60, ONSET_S + 5), 2, 0.72)],
    ids=["later step of a group", "departure of an obstruction"],
)
def test_a_change_without_a_source_is_no_companion(rows, detector_count, factor, seed):
    site = SyntheticSite(500, seed)
    site.add_source((120, 120), 80.0, ONSET_S)
    site.rates[rows, find_nearest(site, (280, 280), detector_count)] *= factor
    assert len(list_incidents(site.replay()[1])) == 1


@pytest.mark.parametrize("seed", range(3))
def test_a_further_source_beside_a_known_one_is_no_motion_and_hides_no_other_rise(seed):
    site = SyntheticSite(800, seed, build_layout(12, seed=seed))
    points = [(114, 113), (90, 344), (396, 128), (388, 370)]
    for (x_m, y_m), strength_cps in zip(points, (14.0, 15.0, 63.0, 8.0), strict=True):
        site.add_source((x_m, y_m), strength_cps, ONSET_S)
        site.add_source((x_m + 11, y_m - 9), 0.6 * strength_cps, ONSET_S + 400)
    decisions = site.replay()[1]
    assert not any(source.is_moving for item in decisions for source in item.sources)
    assert [source.risen_s >= ONSET_S + 390 for source in decisions[-1].sources] == [True] * 4
