"""Campaign seeds that once gave a ghost, a displaced or ended incident, or a second id."""

import dataclasses
import math

import pytest

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario, run_seed
from gammamesh.evaluation.composed.runner import run_scenario
from gammamesh.evaluation.composed.timeline import Timeline
from gammamesh.simulator.composed.sites import SiteLayout

SEEDS = {
    "wrong_attenuation": ("hotspot", "composed", "harbor", 2_000_062),
    "inferred_size_in_fringe": ("hotspot", "composed", "harbor", 2_000_011),
    "rain_on_fringe": ("hotspot", "fixed", "harbor", 2_000_179),
    "hotspot_split_into_sources": ("hotspot", "fixed", "harbor", 3_120_022),
    "fringe_of_unread_hotspot": ("hotspot", "composed", "grid", 3_120_016),
    "own_step_beside_hotspot": ("beside-hotspot", "fixed", "harbor", 2_000_118),
    "excess_above_fringe": ("beside-hotspot", "fixed", "harbor", 2_000_444),
    "late_arrival": ("false-clear", "fixed", "grid", 2_000_661),
    "newest_first_backlog": ("false-clear", "fixed", "harbor", 2_001_193),
    "late_departure": ("false-clear", "composed", "harbor", 2_001_531),
    "absorbed_arrival": ("simultaneous", "composed", "harbor", 3_640_100),
}


@pytest.mark.parametrize("case", SEEDS)
def test_seed_has_no_violation(case):
    kind, ground_truth, layout, seed = SEEDS[case]
    result, _ = run_seed(kind, ground_truth, SiteLayout(layout), seed)
    assert result.findings.violations == []


def test_rain_after_a_hotspot_does_not_replace_it_by_a_distant_source():
    result, _ = run_seed("hotspot", "composed", SiteLayout("harbor"), 2_000_139)
    assert result.findings.tallies["hotspot not in alarm"][0] == 0


def test_a_standing_source_keeps_its_incident_beside_a_disturbance_in_decaying_rain():
    day = compose_scenario("standing", SiteLayout("grid"), 2_000_034)
    scenario = dataclasses.replace(day, end_s=21_000)
    timeline = Timeline(scenario, run_scenario(scenario, GROUND_TRUTHS["fixed"]))
    for emitter in timeline.emitters:
        assert timeline.compute_alarm_mask(emitter)[20_000:].all()


def test_an_estimate_from_a_part_of_a_backlog_is_corrected():
    scenario = compose_scenario("false-clear", SiteLayout("harbor"), 2_000_137)
    trace = run_scenario(dataclasses.replace(scenario, end_s=3850), GROUND_TRUTHS["fixed"])
    (source,) = [decision for decision in trace.decisions if decision.region == 2][-1].sources
    assert math.dist((source.x_m, source.y_m), (577.4, 21.7)) < 10
    assert 3.5 / 1.5 < source.strength_cps < 3.5 * 1.5


def test_a_source_that_arrives_seconds_after_another_has_left_gets_its_own_incident():
    result, _ = run_seed("succession", "fixed", SiteLayout("harbor"), 2_000_211)
    assert result.findings.violations == []


def test_a_first_shower_before_a_hotspot_raises_no_alarm():
    result, _ = run_seed("hotspot", "composed", SiteLayout("harbor"), 2_000_139)
    assert result.findings.tallies["ghost incident"][0] == 0


def test_a_neighbors_hotspot_gives_no_brief_ghost():
    result, _ = run_seed("hotspot", "fixed", SiteLayout("harbor"), 3_120_035)
    assert result.findings.violations == []
