"""Revisions that add districts, split regions, and add detectors without changing the others."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from scipy.spatial.distance import cdist

from gammamesh.model.config import Config, PlannerConfig
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.planner import plan_network
from gammamesh.planning.topology.geometry import get_points, measure_rectangle_distances
from gammamesh.planning.topology.network import list_active_specs
from gammamesh.planning.topology.revision import revise_network
from gammamesh.planning.topology.routes import list_fragile_detectors, measure_depths
from gammamesh.simulator.ground_truth.layouts import generate_site
from tests.planning.invariants import (
    check_disjoint_rectangles,
    check_history_is_kept,
    check_processes,
    list_joined_keys,
    list_processes,
)
from tests.planning.sites import build_lattice, build_site, edit_site, extend_site

PILOT = build_site(build_lattice(10, 10))
NETWORK = plan_network(PILOT, Config(), b"secret")


def revise_and_check(network, site, *split_regions, **options):
    revised, changes = revise_network(network, site, split_regions, **options)
    processes = list_processes(revised)
    check_processes(processes)
    check_history_is_kept(network, revised)
    check_disjoint_rectangles(revised.layouts)
    assert sum(layout.budget_share for layout in revised.layouts) == pytest.approx(1)
    ids = [plan.id for process in processes for plan in process.detectors]
    assert sorted([*ids, *revised.unreachable_ids]) == sorted(site.ids)
    return revised, changes


def list_detector_plans(network):
    return {plan.id: plan for process in list_processes(network) for plan in process.detectors}


def measure_area_m2(layouts):
    return sum(np.subtract(item.bounds_m[2:], item.bounds_m[:2]).prod() for item in layouts)


@pytest.mark.parametrize("origin_m", [(390, 0), (397, 170), (-400, -400), (0, 480), (5000, 900)])
def test_district_becomes_a_region_and_changes_no_pilot_detector(origin_m):
    site = extend_site(PILOT, build_lattice(10, 10, origin_m=origin_m))
    revised, changes = revise_and_check(NETWORK, site)
    assert [len(list_active_specs(layout)) for layout in revised.layouts] == [100, 100]
    assert changes == (list(site.ids[100:]), [], [], [], [], {})
    assert list_detector_plans(revised).items() >= list_detector_plans(NETWORK).items()


def test_city_around_the_pilot_leaves_no_gap_between_rectangles():
    city = build_lattice(30, 30, origin_m=(-390, -390))
    city = city[measure_rectangle_distances(city, NETWORK.layouts[0].bounds_m) > 0]
    city += np.random.default_rng(1).uniform(-8, 8, city.shape)
    revised, changes = revise_and_check(NETWORK, extend_site(PILOT, city))
    assert not changes.outside_ids
    assert all(80 <= len(list_active_specs(layout)) <= 120 for layout in revised.layouts)
    rectangles = np.array([layout.bounds_m for layout in revised.layouts])
    extents_m = rectangles[:, 2:].max(axis=0) - rectangles[:, :2].min(axis=0)
    assert measure_area_m2(revised.layouts) == pytest.approx(extents_m.prod())
    assert len(revised.layouts[0].neighbors) >= 4


def test_small_group_gets_a_region_only_if_none_can_adopt_it():
    adjacent, remote = (build_lattice(2, 2, origin_m=(x_m, 0)) for x_m in (400, 2000))
    revised, changes = revise_and_check(NETWORK, extend_site(PILOT, [*adjacent, *remote]))
    assert [len(list_active_specs(layout)) for layout in revised.layouts] == [104, 4]
    assert changes.outside_ids == ["d100", "d101", "d102", "d103"]


def test_full_region_is_split_within_its_rectangle():
    site = extend_site(PILOT, np.random.default_rng(2).uniform(0, 351, (201, 2)))
    revised, changes = revise_and_check(NETWORK, site)
    assert changes == (list(site.ids[100:]), [], [], [], [], {1: 0, 2: 0})
    assert all(90 <= len(list_active_specs(layout)) <= 110 for layout in revised.layouts)
    assert measure_area_m2(revised.layouts) == pytest.approx(measure_area_m2(NETWORK.layouts))
    assert revised.layouts[0].earlier_bounds_m == (NETWORK.layouts[0].bounds_m,)


def test_split_changes_only_its_region_and_the_neighbors():
    site = generate_site("grid", 1600, 4)
    network = plan_network(site, Config(), b"")
    revised, _ = revise_and_check(network, site, 0)
    changed = {region for region in range(16) if revised.layouts[region] != network.layouts[region]}
    assert changed <= {0, *network.layouts[0].neighbors}


def test_split_moves_a_node_that_no_detector_would_reach():
    site = build_site(build_lattice(50, 2))
    planner = PlannerConfig(max_hop_count=20, spread_nodes=True)
    network = plan_network(site, Config(planner=planner), b"")
    revised, _ = revise_and_check(network, site, 0)
    old_positions, new_positions = (n.topologies[0].node_positions for n in (network, revised))
    assert 1 <= len(set(old_positions) & set(new_positions)) < len(set(new_positions)) == 3
    points = get_points(list_active_specs(revised.layouts[0]))
    assert cdist(new_positions, points).min(axis=1).max() <= 150


def test_impossible_splits_are_refused():
    with pytest.raises(InputError, match="--split 1: regions are 0 to 0"):
        revise_network(NETWORK, PILOT, [1])
    site = build_site([(7, 7)] * 20)
    with pytest.raises(InputError, match="too few distinct positions"):
        revise_network(plan_network(site, Config(), b""), site, [0])


@settings(max_examples=15)
@given(st.integers(0, 2**32))
def test_added_detectors_change_no_other_detector(seed):
    generator = np.random.default_rng(seed)
    site, network = PILOT, NETWORK
    for count in (1, 1, 30):
        site = extend_site(site, generator.uniform(-19, 370, (count, 2)))
        revised, _ = revise_and_check(network, site)
        assert list_detector_plans(revised).items() >= list_detector_plans(network).items()
        assert list_fragile_detectors(revised.topologies[0].parents) == []
        network = revised


def test_joined_keys_are_revoked_with_their_detector():
    site = edit_site(PILOT, gate=(10, 340))
    network, _ = revise_and_check(NETWORK, site)
    joined_keys = list_joined_keys(list_processes(network))
    relay_ids = {f"d{relay}" for relay, _ in joined_keys}
    assert len(relay_ids) >= 3
    replaced = replace(network, key_generations={100: 1})
    check_processes(list_processes(replaced))
    assert set(list_detector_plans(replaced)["gate"].link_keys.values()).isdisjoint(
        joined_keys.values()
    )
    relinked, _ = revise_and_check(network, site, should_relink=True)
    for revised in (replaced, *(revise_and_check(n, PILOT)[0] for n in (network, relinked))):
        plans = list_detector_plans(revised)
        assert {name for name in plans if plans[name].revoked_addresses == (100,)} == relay_ids


def test_relinking_lets_an_added_detector_relay_for_an_earlier_one():
    site = extend_site(PILOT, [(480, 0), (620, 0)])
    network, _ = revise_and_check(NETWORK, site)
    site = edit_site(site, relay=(485, 40))
    joined, _ = revise_and_check(network, site)
    assert list_fragile_detectors(joined.topologies[0].parents) == [101]
    relinked, _ = revise_and_check(joined, site, should_relink=True)
    assert list_fragile_detectors(relinked.topologies[0].parents) == []


@settings(max_examples=40)
@given(st.integers(0, 2**32))
def test_any_growth_keeps_history_and_valid_plans(seed):
    generator = np.random.default_rng(seed)
    site = build_site(generator.uniform(0, 300, (40, 2)))
    network = plan_network(site, Config(planner=PlannerConfig(detectors_per_region=20)), b"")
    for _ in range(4):
        extents_m = generator.choice([0, 60, 300, 900], 2)
        points = generator.uniform(0, 1, (generator.integers(1, 60), 2)) * extents_m
        site = extend_site(site, (points + generator.uniform(-500, 500, 2)).round())
        split_regions = [0] * (not network.layouts[0].earlier_bounds_m and generator.random() < 0.5)
        is_relinked = generator.random() < 0.2
        network, changes = revise_and_check(
            network, site, *split_regions, should_relink=is_relinked
        )
        assert not changes.retired_ids
        for _, parents in network.topologies:
            assert len(measure_depths(parents, set())) == len(parents)
