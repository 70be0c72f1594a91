"""A standing source and one that moves beside it never share an id."""

import dataclasses
import math

import pytest

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.evaluation.composed.runner import run_scenario
from gammamesh.simulator.composed.sites import SiteLayout
from tests.engine.builders.backfill import add_passing_source
from tests.engine.synthetic import START_S, SyntheticSite, build_layout

POINT, CHANGE_S = (130.0, 130.0), START_S + 150
OPEN_BUG = pytest.mark.xfail(raises=AssertionError, reason="journal/incident-identity.md")


def build_site(seed, duration_s):
    return SyntheticSite(duration_s, seed, build_layout(7, seed=seed))


def list_shared_ids(site, is_standing, is_other):
    """Return the ids that are listed for both sources. Each must be listed."""
    sources = [source for decision in site.replay()[1] for source in decision.sources]
    own_ids, other_ids = (
        {s.incident for s in sources if test(s)} for test in (is_standing, is_other)
    )
    assert own_ids and other_ids
    return sorted(own_ids & other_ids)


@pytest.mark.parametrize("seed", range(3))
def test_a_strong_source_that_appears_beside_a_settled_one_gets_its_own_id(seed):
    site = build_site(seed, 200)
    site.add_source(POINT, 5, START_S + 10)
    add_passing_source(site, (160, 135), (1.3, 0), 70, CHANGE_S, 50)
    assert not list_shared_ids(site, lambda s: s.last_s < CHANGE_S, lambda s: s.strength_cps > 40)


@pytest.mark.parametrize("seed", range(3))
def test_a_faint_source_where_a_strong_one_vanished_gets_its_own_id(seed):
    site = build_site(seed, 280)
    add_passing_source(site, (120, 270), (0, -1.6), 60, CHANGE_S - 90, 90)
    site.add_source(POINT, 5, CHANGE_S - 10)
    assert not list_shared_ids(site, lambda s: s.strength_cps > 40, lambda s: s.strength_cps < 10)


@pytest.mark.parametrize("seed", [0, pytest.param(1, marks=OPEN_BUG), 2])
def test_a_source_that_stands_does_not_continue_a_distant_lost_one(seed):
    site = build_site(seed, 300)
    add_passing_source(site, (20, 40), (1.5, 0), 6, CHANGE_S - 90, 90)
    site.add_source((170, 130), 3.5, CHANGE_S + 50)
    assert not list_shared_ids(site, lambda s: s.y_m < 80, lambda s: s.y_m > 100)


def measure_excursion_m(scenario, point):
    """Return the largest distance from `point` of an id that is listed within 25 m of it."""
    trace = run_scenario(scenario, GROUND_TRUTHS["composed"])
    sources = [source for decision in trace.decisions for source in decision.sources]
    pairs = [(s.incident, math.dist((s.x_m, s.y_m), point)) for s in sources]
    own_ids = {incident for incident, distance_m in pairs if distance_m < 25}
    return max(distance_m for incident, distance_m in pairs if incident in own_ids)


@pytest.mark.long
def test_the_path_of_a_faint_settled_source_does_not_jump_to_a_patient():
    """From 2,738 s on, a patient of 5.9 cps walks 80 m from a source of 3.5 cps."""
    scenario = compose_scenario("working-port", SiteLayout.GRID, 6_300_006)
    assert measure_excursion_m(dataclasses.replace(scenario, end_s=2830), (631, 780)) < 60


@pytest.mark.long
def test_the_refit_of_a_new_faint_source_does_not_jump_to_a_distant_patient():
    """A source of 3.5 cps is found at 2,451 s, while two patients walk 190 m from it."""
    scenario = compose_scenario("working-port", SiteLayout.GRID, 6_871_002)
    assert measure_excursion_m(scenario, (766, 543)) < 60


@pytest.mark.parametrize(("speed_m_s", "delay_s"), [(1.5, 0), (3, 10), (6, 20), (6, 45)])
def test_a_vehicle_that_enters_where_another_has_left_gets_its_own_id(speed_m_s, delay_s):
    site, duration_s = build_site(0, 240), int(135 / speed_m_s)
    add_passing_source(site, (200, 130), (speed_m_s, 0), 25, START_S + 20, duration_s)
    entry_s = START_S + 20 + duration_s + delay_s
    add_passing_source(site, (335, 135), (-speed_m_s, 0), 25, entry_s, duration_s)
    assert not list_shared_ids(
        site, lambda s: s.last_s < entry_s, lambda s: s.last_s > entry_s and s.x_m < 250
    )


@pytest.mark.parametrize(("point", "delay_s"), [((125, 135), 55), ((190, 190), 45)])
def test_a_source_that_appears_off_the_course_of_a_vanished_one_gets_its_own_id(point, delay_s):
    site = build_site(0, 240)
    add_passing_source(site, (20, 130), (3, 0), 28, CHANGE_S - 43, 43)
    site.add_source(point, 30, CHANGE_S + delay_s)
    assert not list_shared_ids(
        site, lambda s: s.last_s < CHANGE_S, lambda s: s.last_s > CHANGE_S + delay_s
    )
