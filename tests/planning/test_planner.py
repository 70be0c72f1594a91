import random
import stat
import subprocess
import sys
from collections import Counter
from itertools import count

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from scipy.sparse.csgraph import connected_components
from scipy.spatial.distance import cdist, pdist

from gammamesh.model.config import Config, PlannerConfig
from gammamesh.model.errors import InputError
from gammamesh.planning.deployment.plan_files import (
    read_process_plan,
    write_deployment,
    write_record,
)
from gammamesh.planning.deployment.planner import pack_replicas, plan_deployment, plan_network
from gammamesh.planning.topology.geometry import get_points, label_components
from gammamesh.planning.topology.network import list_active_specs
from gammamesh.planning.topology.region_topology import plan_topology
from gammamesh.planning.topology.regions import plan_regions
from gammamesh.planning.topology.routes import list_fragile_detectors, measure_depths, measure_tree
from gammamesh.protocol.mesh.downlink import BUSY_SLOT_COUNT
from gammamesh.simulator.ground_truth.layouts import generate_site
from tests.planning.invariants import check_processes, check_rectangles
from tests.planning.sites import UNEVEN_SITES, build_lattice, build_site

SITES = UNEVEN_SITES | {name: generate_site(name, 900, 5) for name in ("grid", "harbor")}


def plan_site(site, config=None, detector_host_count=3, **options):
    ports = count(1)
    return plan_deployment(
        site,
        config or Config(),
        detector_host_count=detector_host_count,
        assign_endpoint=lambda name, role: ("127.0.0.1", next(ports)),
        nonce_source=random.Random(0).randbytes,
        **options,
    )


@st.composite
def draw_clustered_points(draw):
    generator = np.random.default_rng(draw(st.integers(0, 2**32)))
    clusters = [
        generator.uniform(0, 1200, 2)
        + generator.uniform(0, 1, (generator.integers(1, 40), 2))
        * generator.choice([0, 5, 150, 900], 2)
        for _ in range(draw(st.integers(1, 8)))
    ]
    return np.vstack(clusters).round(draw(st.sampled_from([-1, 2])))


@pytest.mark.parametrize("name", SITES)
def test_every_detector_is_planned_with_valid_links(name):
    deployment = plan_site(SITES[name])
    check_processes(deployment.processes)
    check_rectangles(deployment.layouts)
    ids = [plan.id for process in deployment.processes for plan in process.detectors]
    assert sorted(ids) == sorted(SITES[name].ids)
    assert sum(layout.budget_share for layout in deployment.layouts) == pytest.approx(1)


@pytest.mark.parametrize("name", SITES)
def test_no_single_failure_disconnects_a_detector(name):
    for topology in plan_network(SITES[name], Config(), b"").topologies:
        assert list_fragile_detectors(topology.parents) == []
        child_counts = Counter(peers[0] for peers in topology.parents)
        for detector, peers in enumerate(topology.parents):
            assert len(peers) <= max(24, child_counts[detector] + 16)


@settings(max_examples=60)
@given(draw_clustered_points(), st.sampled_from([1, 10, 100]), st.sampled_from([1, 3, 5]))
def test_any_site_is_planned_or_reported(points, region_size, replica_count):
    site = build_site(points, points[0] + 1)
    planner = PlannerConfig(detectors_per_region=region_size, replica_count=replica_count)
    deployment = plan_site(site, Config(planner=planner))
    check_processes(deployment.processes)
    check_rectangles(deployment.layouts)
    ids = [plan.id for process in deployment.processes for plan in process.detectors]
    assert sorted([*ids, *deployment.unreachable_ids]) == sorted(site.ids)


@settings(max_examples=40)
@given(draw_clustered_points())
def test_components_equal_those_of_all_pairs(points):
    component_count, expected = connected_components(cdist(points, points) <= 150)
    labels = label_components(points, 150)
    assert len(set(labels)) == len(set(zip(labels, expected, strict=True))) == component_count


@settings(max_examples=20)
@given(draw_clustered_points())
def test_fragile_detectors_equal_those_of_trying_each_failure(points):
    for _, parents in plan_network(build_site(points, points[0] + 1), Config(), b"").topologies:
        detectors = set(range(len(parents)))
        expected = set()
        for failed in range(-3, len(parents)):
            expected |= detectors.difference(measure_depths(parents, {failed}), [failed])
        assert list_fragile_detectors(parents) == sorted(expected)


@pytest.mark.parametrize("layout_name", ["grid", "harbor"])
def test_city_has_200_compact_regions(layout_name):
    layouts = plan_regions(generate_site(layout_name, 20_000, 7), PlannerConfig())
    assert len(layouts) == 200
    for layout in layouts:
        extents_m = np.subtract(layout.bounds_m[2:], layout.bounds_m[:2])
        assert extents_m.max() < 2 * extents_m.min()
        assert 80 <= len(list_active_specs(layout)) <= 125
        assert len(layout.neighbors) <= 9


def test_grid_trees_are_shallow_balanced_and_survive_mass_failure():
    generator = random.Random(1)
    for _, parents in plan_network(SITES["grid"], Config(), b"").topologies:
        depth_counts = Counter(measure_tree(parents)[0])
        assert depth_counts[1] == 8 and depth_counts[2] >= 85 and max(depth_counts) <= 3
        assert max(Counter(peers[0] for peers in parents if peers[0] >= 0).values()) <= 12
        for rank in range(3):
            assert max(measure_depths(parents, {~rank}).values()) <= 3
        for _ in range(10):
            assert len(measure_depths(parents, set(generator.sample(range(100), 30)))) == 70


@pytest.mark.parametrize("name", ["grid", "harbor"])
def test_a_regions_nodes_stand_30_m_apart_and_share_their_heads(name):
    for node_positions, parents in plan_network(SITES[name], Config(), b"").topologies:
        assert 30 <= pdist(node_positions).min() <= pdist(node_positions).max() < 100
        node_links = [[peer for peer in peers if peer < 0] for peers in parents]
        assert [links for links in node_links if links] == [[~2, ~1, ~0]] * 16
        assert sum(peers[0] < 0 for peers in parents) == 8


@pytest.mark.parametrize("max_hop_count", [3, 8])
@pytest.mark.parametrize("shape", [(100, 1, 39.0), (100, 2, 60.0), (12, 12, 130.0)])
def test_a_long_site_is_divided_until_its_routes_are_short(shape, max_hop_count):
    config = Config(planner=PlannerConfig(max_hop_count=max_hop_count))
    network = plan_network(build_site(build_lattice(*shape)), config, b"")
    depths = [max(measure_tree(parents)[0]) for _, parents in network.topologies]
    assert max_hop_count / 2 <= max(depths) <= max_hop_count + 1


def test_distant_detectors_are_reported_and_do_not_stretch_the_region():
    site = build_site(build_lattice(5, 5), [(400, 0), (50_000, 0), (50_010, 0)])
    deployment = plan_site(site)
    assert deployment.unreachable_ids == ("d25", "d26", "d27")
    assert deployment.layouts[0].bounds_m == pytest.approx((-20, -20, 176, 176), abs=3)


@pytest.mark.parametrize(
    ("points", "expected_message"),
    [(build_lattice(3, 3, 200.0), "no two detectors"), ([(0, 0)] * 301, "position of 'd0'")],
)
def test_site_that_cannot_form_a_mesh_is_refused(points, expected_message):
    with pytest.raises(InputError, match=expected_message):
        plan_regions(build_site(points), PlannerConfig())


def test_workers_give_the_same_network(monkeypatch):
    monkeypatch.setattr("gammamesh.planning.deployment.planner.REGIONS_PER_WORKER", 2)
    site = SITES["harbor"]
    assert plan_network(site, Config(), b"", worker_count=2) == plan_network(site, Config(), b"")


def test_dense_halos_are_bounded():
    config = PlannerConfig()
    for layout in plan_regions(SITES["dense_yard"], config):
        halo = Counter(spec.region for spec in layout.detectors if spec.region != layout.region)
        assert max(halo.values()) <= config.max_link_halo_count
        assert halo.total() <= config.max_halo_count


@pytest.mark.parametrize("node_count", [None, 1, 2, 3, 4, 6, 7, 1000])
def test_packing_separates_replicas_and_balances_leaders(node_count):
    names = pack_replicas(20, 3, node_count)
    expected_count = min(node_count or 60, 60)
    loads = Counter(name for region_names in names for name in region_names)
    assert len(loads) == expected_count
    assert max(loads.values()) - min(loads.values()) <= 1
    assert all(len(set(region_names)) == min(3, expected_count) for region_names in names)
    leader_counts = Counter(region_names[0] for region_names in names)
    assert max(leader_counts.values()) <= 20 // expected_count + 2


def test_each_detector_can_have_its_own_process():
    deployment = plan_site(SITES["indoor"], detector_host_count=50)
    hosts = [process for process in deployment.processes if process.role == "detectors"]
    assert [len(process.detectors) for process in hosts] == [1] * 21


def test_plan_files_are_private_and_round_trip(tmp_path):
    deployment = plan_site(SITES["islands"], node_count=3)
    write_deployment(tmp_path, deployment)
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.iterdir()} == {0o600}
    for process in deployment.processes:
        assert read_process_plan(tmp_path, process.name) == process


@pytest.mark.parametrize(
    ("offset", "expected_message"),
    [(0, "not a gammamesh"), (4, "format version"), (50, "checksum")],
)
def test_damaged_plan_file_is_refused(tmp_path, offset, expected_message):
    write_deployment(tmp_path, plan_site(SITES["single"]))
    data = bytearray((tmp_path / "node-0.plan").read_bytes())
    data[offset] ^= 0x40
    (tmp_path / "node-0.plan").write_bytes(data)
    with pytest.raises(InputError, match=expected_message):
        read_process_plan(tmp_path, "node-0")


def test_a_plan_file_with_the_retired_radio_key_opens(tmp_path):
    write_deployment(tmp_path, plan_site(SITES["single"]))
    plan = read_process_plan(tmp_path, "node-0")
    content = msgspec.msgpack.decode(msgspec.msgpack.encode(plan))
    content["config"]["radio"]["shared_transmitter"] = False
    write_record(tmp_path / "node-0.plan", content)
    assert read_process_plan(tmp_path, "node-0") == plan


def test_reading_a_plan_does_not_import_the_planner():
    program = "import sys, gammamesh.planning.deployment.plan_files; print('scipy' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False\n"


def test_no_head_of_a_harbor_is_planned_to_be_busy():
    """Heads that were chosen by distance alone left 39 detectors of a pier behind one."""
    config = PlannerConfig()
    for layout in plan_regions(generate_site("harbor", 5000, 5_240_003), config):
        parents = plan_topology(get_points(list_active_specs(layout)), config).parents
        loads = Counter()
        for detector in range(len(parents)):
            while detector >= 0:
                loads[detector] += 1
                detector = parents[detector][0]
        assert max(loads.values()) < BUSY_SLOT_COUNT
