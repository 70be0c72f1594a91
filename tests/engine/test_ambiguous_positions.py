"""The circle and the strength hold for a source in a street, and for one beside a row."""

import math

import numpy as np
import pytest

from gammamesh.model.site import DetectorSpec, RegionLayout
from tests.engine.builders.backfill import add_passing_source
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, list_incidents

BLOCK_M, STREET_WIDTH_M, ONSET_S = 90, 20, START_S + 60


def build_site(points, bounds_m, seed):
    specs = tuple(
        DetectorSpec(i, f"d{i}", x, y, 4.0, 0) for i, (x, y) in enumerate(points.tolist())
    )
    return SyntheticSite(400, seed, RegionLayout(0, bounds_m, specs, (), 33.0, 0.005))


def build_streets(seed):
    """Return 4 by 4 blocks, with a detector every 30 m on either side of each street."""
    generator = np.random.default_rng(seed)
    nodes = 30 * np.indices((13, 13)).reshape(2, -1).T
    nodes = nodes[(nodes % BLOCK_M == 0).any(axis=1)]
    points = nodes + np.where(nodes % BLOCK_M == 0, 7, 3) * generator.choice([-1, 1], nodes.shape)
    return build_site(points.astype(float), (0.0, 0.0, 360.0, 360.0), seed)


def count_facades(site, point):
    """Return the number of facades between `point` and each detector."""
    rays = np.linspace(np.broadcast_to(point, site.points.shape), site.points, 200)
    is_indoors = (np.abs(rays % BLOCK_M - BLOCK_M / 2) < (BLOCK_M - STREET_WIDTH_M) / 2).all(axis=2)
    return np.diff(is_indoors, axis=0).sum(axis=0)


def add_source(site, point, strength_cps, transmissions=1.0):
    distances_m = np.hypot(np.hypot(*(site.points - point).T), 2.5)
    excess_cps = strength_cps * (25 / distances_m) ** 2 * np.exp((25 - distances_m) / 200)
    scatter = site.generator.lognormal(0, 0.1, len(excess_cps))
    site.rates[ONSET_S:] += excess_cps * transmissions * scatter


def assert_one_true_incident(decisions, point, strength_cps):
    assert len(list_incidents(decisions)) == 1
    (source,) = decisions[-1].sources
    assert math.dist((source.x_m, source.y_m), point) <= source.radius_m
    assert source.strength_low_cps <= strength_cps <= source.strength_high_cps


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("strength_cps", "transmission"), [(300, 0.17), (100, 0.3)])
def test_a_source_in_a_street_is_one_incident_of_its_strength(strength_cps, transmission, seed):
    site, point = build_streets(seed), (181.0, 125.0 + 10 * seed)
    add_source(site, point, strength_cps, transmission ** count_facades(site, point))
    decisions = site.replay()[1]
    assert_one_true_incident(decisions, point, strength_cps)
    assert decisions[-1].sources[0].radius_m < 25


@pytest.mark.parametrize("seed", range(3))
def test_the_circle_of_a_source_beside_a_row_holds_both_sides(seed):
    offsets_m = np.random.default_rng(seed).uniform((-4, -0.5), (4, 0.5), (40, 2))
    points = offsets_m + np.outer(np.arange(40), (30, 0))
    site = build_site(points, (0.0, -20.0, 1170.0, 20.0), seed)
    add_source(site, (610, 30), 60)
    decisions = site.replay()[1]
    for point in (610, 30), (610, -30):
        assert_one_true_incident(decisions, point, 60)


def test_the_mirror_image_of_a_new_walker_gives_it_no_second_incident():
    site = SyntheticSite(280, 2, build_layout(7, seed=2))
    add_passing_source(site, (120, 270), (0, -1.6), 60, ONSET_S, 90)
    site.add_source((130, 130), 5, ONSET_S + 80)
    decisions = site.replay()[1]
    assert len(list_incidents([item for item in decisions if item.time_s < ONSET_S + 80])) == 1
