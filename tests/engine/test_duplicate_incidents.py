"""A moving source is listed once, and what it leaves in the counts is no further source."""

import dataclasses
import math

import numpy as np
import pytest

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.evaluation.composed.runner import run_scenario
from gammamesh.simulator.composed.sites import SiteLayout
from tests.engine.builders.companions import compute_excess
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, get_standing_decision

MAX_OVERLAP_S = 20


def add_route(site, waypoints, strength_cps, speed_m_s):
    """Add a source that follows `waypoints` from START_S + 10 on. Return each second's point."""
    lengths_m = np.append(0, np.hypot(*np.diff(waypoints, axis=0).T).cumsum())
    distances_m = speed_m_s * (np.arange(site.end_s) - START_S - 10)
    points = np.transpose([np.interp(distances_m, lengths_m, axis) for axis in waypoints.T])
    for time_s in range(START_S + 10, site.end_s):
        site.rates[time_s] += compute_excess(site, points[time_s], strength_cps, scatter_sd=0)
    return points


def measure_overlap_s(site):
    """Return for how long more than one unmerged incident is listed."""
    decisions = site.replay()[1]
    assert any(source.is_moving for decision in decisions for source in decision.sources)
    listings = (get_standing_decision(decisions, s).sources for s in range(START_S, site.end_s))
    return sum(sum(not source.merged_into for source in sources) > 1 for sources in listings)


def test_a_source_that_is_found_again_after_a_sharp_turn_is_listed_once():
    seed = 5_501_008
    site = SyntheticSite(190, seed, build_layout(12, seed=seed))
    add_route(site, site.generator.uniform(20, 400, (8, 2)), 5.0, 6.0)
    assert measure_overlap_s(site) < MAX_OVERLAP_S


@pytest.mark.parametrize("seed", [5_503_000, 5_503_018])
def test_a_course_that_the_counts_do_not_show_is_not_published(seed):
    site = SyntheticSite(110, seed, build_layout(8, seed=seed))
    points = add_route(site, site.generator.uniform(10, 260, (8, 2)), 5.0, 7.0)
    sources = [source for decision in site.replay()[1] for source in decision.sources]
    assert max(math.dist((item.x_m, item.y_m), points[item.last_s]) for item in sources) < 60


@pytest.mark.parametrize("seed", [5_501_029, 5_501_042, 5_501_046])
def test_a_slow_source_that_is_first_taken_to_stand_leaves_no_second_incident(seed):
    site = SyntheticSite(150, seed, build_layout(8, seed=seed))
    add_route(site, site.generator.uniform((-10, 90), (60, 160), (8, 2)), 60.0, 0.8)
    assert measure_overlap_s(site) < MAX_OVERLAP_S


@pytest.mark.parametrize("seed", [5_501_029, 5_501_042, 5_501_046])
def test_the_scene_takes_the_drift_of_a_new_source_for_no_second_one(seed):
    site = SyntheticSite(150, seed, build_layout(8, seed=seed))
    add_route(site, site.generator.uniform((-10, 90), (60, 160), (8, 2)), 60.0, 0.8)
    assert measure_overlap_s(site) == 0


def test_the_scene_adds_no_source_where_a_moving_one_has_passed():
    """Cargo passes (322, 30) at 1,896 s, within a minute of changes far from it."""
    scenario = compose_scenario("working-port", SiteLayout("grid"), 5_060_063)
    trace = run_scenario(dataclasses.replace(scenario, end_s=2000), GROUND_TRUTHS["fixed"])
    sources = [source for decision in trace.decisions for source in decision.sources]
    nearby = [source for source in sources if math.dist((source.x_m, source.y_m), (322, 30)) < 50]
    assert nearby and all(source.is_moving for source in nearby)
