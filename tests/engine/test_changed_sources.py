"""Sources that weaken, leave beside a strong one, or stand while others come and go."""

import math

import numpy as np
import pytest

from tests.engine.builders.changed_sources import AttenuatedSite, list_sources_beside_strong_one


@pytest.mark.parametrize("seed", [2, 4])
def test_a_weakened_source_keeps_its_incident(seed):
    site = AttenuatedSite(seed, 2800)
    site.add_source(point := site.generator.uniform(70, 320, 2), 20_000, 2000, 2100)
    site.add_source(point, 400, 2100)
    assert not [item.ended for item in site.score_counts() if item.ended]


@pytest.mark.parametrize("seed", [1, 2])
def test_a_listed_source_is_not_merged_as_others_arrive(seed):
    site = AttenuatedSite(seed, 2900)
    site.add_source((225, 79), 20, 2298)
    site.add_source((98, 139), 1000, 2295, 2795)
    site.add_source((321, 223), 1000, 2741)
    site.add_source((200, 177), 1000, 2344, 2544)
    decisions = site.score_counts()
    assert not [source for item in decisions for source in item.sources if source.merged_into]


@pytest.mark.parametrize("seed", [3, 5])
def test_a_source_that_left_beside_a_strong_one_ends(seed):
    site = AttenuatedSite(seed, 3300)
    site.add_source((88, 318), 5000, 2257)
    site.add_source((168, 278), 20, 2705, 2905)
    source_counts = [len(decision.sources) for decision in site.score_counts()]
    assert (max(source_counts), source_counts[-1]) == (2, 1)


def test_a_source_that_replaces_another_nearby_has_one_incident():
    site = AttenuatedSite(4, 2500)
    site.add_source((201, 119), 12_000, 2007, 2107)
    site.add_source((226, 200), 12_000, 2107)
    assert len(site.score_counts()[-1].sources) == 1


@pytest.mark.parametrize("seed", range(2))
def test_a_source_that_weakens_beside_a_strong_one_is_listed_under_its_id(seed):
    incidents, sources = list_sources_beside_strong_one(seed, 15)
    assert len(incidents) == len(sources) == 2
    assert min(source.strength_cps for source in sources) == pytest.approx(15, rel=0.4)


@pytest.mark.parametrize("has_fault", [False, True])
def test_a_source_that_leaves_beside_a_strong_one_has_no_remnant(has_fault):
    assert len(list_sources_beside_strong_one(0, 0, has_fault=has_fault)[1]) == 1


@pytest.mark.parametrize("seed", range(3))
def test_an_old_stack_that_leaves_after_a_source_is_unverified_and_no_remnant(seed):
    site, point = AttenuatedSite(seed, 2900), (230, 200)
    site.rates[:2400] *= 1 - 0.35 * np.exp(-((site.points - point) ** 2).sum(axis=1) / 2 / 22**2)
    site.add_source((130, 180), 400, 1850)
    site.add_source(point, 40, 2100, 2300)
    decisions = site.score_counts(is_yard=True)
    assert all(len(item.sources) == 1 for item in decisions if item.time_s > 2400)
    (source,) = decisions[-1].sources
    assert source.strength_cps > 200
    assert any(math.dist((i.x_m, i.y_m), point) < i.radius_m for i in decisions[-1].unverified)
