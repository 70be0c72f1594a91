from contextlib import suppress
from itertools import chain, compress

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from gammamesh.model.config import Config
from gammamesh.model.config.planner import PlannerConfig
from gammamesh.model.errors import InputError
from gammamesh.model.site import Site
from gammamesh.planning.deployment.planner import plan_network
from gammamesh.planning.topology.revision import revise_network
from gammamesh.simulator.ground_truth.layouts import generate_site
from tests.planning.invariants import check_history_is_kept, check_processes, list_processes
from tests.planning.sites import UNEVEN_SITES, build_site, edit_site

SITE = generate_site("harbor", 400, 3)
NETWORK = plan_network(SITE, Config(), b"secret")


def test_reordered_rows_change_no_process():
    site = Site(SITE.ids[::-1], SITE.x_m[::-1] + 0.004, SITE.y_m[::-1], SITE.height_m)
    revised, changes = revise_network(NETWORK, site)
    assert changes == ([], [], [], [], [], {})
    assert list_processes(revised) == list_processes(NETWORK)


def test_add_move_and_retire_are_reported():
    site = edit_site(SITE, ["d7"], d8=(400, 600), gate=(300, 500), outside=(-60, 500), far=(9e3, 0))
    revised, changes = revise_network(NETWORK, site)
    assert changes == (["gate", "outside"], ["d8"], [], ["d7"], ["outside"], {})
    assert revised.unreachable_ids == ("far",)
    specs = {spec for layout in revised.layouts for spec in layout.detectors if spec.id == "d8"}
    assert {(spec.index, spec.retired) for spec in specs} == {(8, True), (400, False)}


@settings(max_examples=12)
@given(st.integers(0, 2**32), st.sampled_from([1, 20, 120]))
def test_successive_revisions_keep_history_and_valid_links(seed, change_count):
    generator = np.random.default_rng(seed)
    site, network = SITE, NETWORK
    for step in range(2):
        names = generator.permutation(site.ids).tolist()
        moved_ids = names[: change_count // 2] + [f"new{step}-{n}" for n in range(change_count)]
        positions = {name: generator.uniform(-100, 1000, 2) for name in moved_ids}
        site = edit_site(site, names[-change_count:], **positions)
        revised, _ = revise_network(network, site)
        processes = list_processes(revised)
        check_processes(processes)
        check_history_is_kept(network, revised)
        ids = [plan.id for process in processes for plan in process.detectors]
        assert sorted([*ids, *revised.unreachable_ids]) == sorted(site.ids)
        network = revised


def test_retiring_relays_reports_the_detectors_behind_them():
    site = UNEVEN_SITES["fence"]
    network = plan_network(site, Config(), b"")
    revised, changes = revise_network(network, edit_site(site, site.ids[2:8]))
    assert revised.unreachable_ids == ("d0", "d1")
    assert set(changes.retired_ids) == set(site.ids[:8])
    check_processes(list_processes(revised))


def test_emptying_a_region_is_refused():
    ids = [spec.id for spec in NETWORK.layouts[1].detectors]
    with pytest.raises(InputError, match="region 1"):
        revise_network(NETWORK, edit_site(SITE, ids))


@pytest.mark.parametrize("seed", range(90, 125))
def test_splits_retire_no_detector_and_every_node_keeps_a_link_on_a_sparse_site(seed):
    generator = np.random.default_rng(seed)
    count = generator.integers(20, 120)
    site = build_site(generator.uniform(0, 1, (count, 2)) * generator.uniform(200, 1100, 2))
    network = plan_network(site, Config(), b"")
    for _ in range(5):
        regions = (
            [int(generator.integers(len(network.layouts)))] if generator.random() < 0.6 else []
        )
        is_kept = [True] * len(site.ids) if regions else generator.random(len(site.ids)) > 0.15
        edited = edit_site(site, set(site.ids) - set(compress(site.ids, is_kept)))
        with suppress(InputError):
            (network, changes), site = revise_network(network, edited, regions), edited
            assert not (regions and changes.retired_ids)
    for topology in network.topologies:
        assert {-1, -2, -3} <= set(chain(*topology.parents))
    check_processes(list_processes(network))


@pytest.mark.timeout(120)
@pytest.mark.parametrize(
    ("first_column", "is_centered"), [(8, False), (5, False), (11, True), (4, True)]
)
def test_a_group_that_reaches_only_a_node_gets_a_route_in_range(first_column, is_centered):
    site = build_site(np.array([(39.0 * x, 39.0 * y) for x in range(18) for y in range(5)]))
    network = plan_network(site, Config(planner=PlannerConfig(spread_nodes=is_centered)), b"")
    site = edit_site(site, site.ids[5 * first_column : 5 * first_column + 15])
    network, _ = revise_network(network, site)
    check_processes(list_processes(network))
    if is_centered:
        with pytest.raises(InputError, match="would reach no fusion node"):
            revise_network(network, site, centered_regions=[0])
