"""Detectors that share a mast or a portal do not set a region's spacing."""

import math
import tracemalloc

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.model.config import Config
from gammamesh.planning.topology.regions import plan_regions
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout, list_incidents
from tests.planning.sites import build_lattice, build_site


def plan_region(points):
    (layout,) = plan_regions(build_site(points), Config().planner)
    return layout


@pytest.mark.parametrize("spacing_m", [0.5, 1.5, 39.0])
def test_a_lattice_has_its_spacing_at_any_scale(spacing_m):
    assert plan_region(build_lattice(9, 9, spacing_m)).spacing_m == pytest.approx(spacing_m)


def test_six_detectors_on_each_mast_have_the_spacing_of_the_masts():
    offsets_m = np.random.default_rng(0).random((96, 2))
    layout = plan_region(build_lattice(4, 4, 40.0).repeat(6, axis=0) + offsets_m)
    assert 38 < layout.spacing_m < 48


def test_a_source_among_the_detectors_around_a_cluster_is_one_located_incident():
    cluster = 70 + np.random.default_rng(0).random((80, 2))
    layout = plan_region(np.vstack([cluster, build_lattice(5, 4, 45.0)]))
    assert layout.spacing_m > 20
    site, point = SyntheticSite(200, layout=layout), (160.0, 20.0)
    site.add_source(point, 15, START_S + 100)
    _, decisions = site.replay()
    (source,) = decisions[-1].sources
    assert list_incidents(decisions) == [source.incident]
    assert math.dist((source.x_m, source.y_m), point) < 25


def test_the_engines_memory_is_bounded_whatever_the_spacing_of_a_stored_plan():
    RegionMonitor(build_layout(), CONFIG, None)
    tracemalloc.start()
    try:
        RegionMonitor(replace(build_layout(), spacing_m=1.0), CONFIG, None)
        assert tracemalloc.get_traced_memory()[1] < 200e6
    finally:
        tracemalloc.stop()
