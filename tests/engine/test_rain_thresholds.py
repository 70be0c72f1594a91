"""Errors of rain and traffic that are near the size of a source."""

import dataclasses
import math

import pytest
from msgspec.structs import replace

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.evaluation.composed.runner import run_scenario
from gammamesh.model.decision import Verdict
from gammamesh.simulator.composed.sites import SiteLayout
from tests.engine.synthetic import (
    START_S,
    SyntheticSite,
    build_layout,
    find_first_alarm,
    list_incidents,
)

LARGE_SLOTS, LARGE_SIZE = [44, 45], 4.0
EVENT_S = START_S + 200


def build_mixed_site(seed):
    layout = build_layout(seed=seed)
    specs = tuple(
        replace(spec, efficiency=LARGE_SIZE) if spec.index in LARGE_SLOTS else spec
        for spec in layout.detectors
    )
    return SyntheticSite(300, seed, replace(layout, detectors=specs))


@pytest.mark.parametrize("seed", range(30))
def test_mineral_cargo_at_large_detectors_raises_no_alarm(seed):
    site = build_mixed_site(seed)
    site.rates[:, LARGE_SLOTS] *= LARGE_SIZE
    site.rates[EVENT_S : EVENT_S + 12, LARGE_SLOTS] *= (1.15, 1.12)
    assert not list_incidents(site.replay()[1])


@pytest.mark.parametrize("seed", range(3))
def test_a_target_source_between_large_detectors_alarms_within_30_s(seed):
    site = build_mixed_site(seed)
    point = site.points[LARGE_SLOTS].mean(axis=0)
    site.add_source(point, 3.5, EVENT_S)
    site.rates[:, LARGE_SLOTS] *= LARGE_SIZE
    alarm = find_first_alarm(site.replay()[1])
    assert EVENT_S < alarm.time_s < EVENT_S + 30
    assert math.dist((alarm.sources[0].x_m, alarm.sources[0].y_m), point) < 25


@pytest.mark.parametrize(
    ("seed", "layout", "ground_truth", "end_s"),
    [(1000117, "grid", "fixed", 14_500), (1000123, "harbor", "composed", 50_000)],
)
def test_a_patch_of_high_responses_in_rising_rain_raises_no_alarm(
    seed, layout, ground_truth, end_s
):
    scenario = compose_scenario("false-alarm", SiteLayout(layout), seed)
    scenario = dataclasses.replace(scenario, layouts=scenario.layouts[3:], end_s=end_s)
    decisions = run_scenario(scenario, GROUND_TRUTHS[ground_truth]).decisions
    assert decisions[-1].verdict is Verdict.UNDECIDED
    assert not list_incidents(decisions)
