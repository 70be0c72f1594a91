"""A shower's corner lifts adjacent detectors alike, as a fault of that group would."""

import dataclasses

from gammamesh.evaluation.composed.campaigns import GROUND_TRUTHS, compose_scenario
from gammamesh.evaluation.composed.runner import run_scenario
from gammamesh.model.decision import Verdict
from gammamesh.simulator.composed.sites import SiteLayout


def test_every_region_is_clear_again_eight_hours_after_a_shower_has_grazed_one():
    week = compose_scenario("false-alarm", SiteLayout("grid"), 2_000_002)
    trace = run_scenario(dataclasses.replace(week, end_s=75_000), GROUND_TRUTHS["fixed"], False)
    verdicts = {decision.region: decision.verdict for decision in trace.decisions}
    assert list(verdicts.values()) == [Verdict.CLEAR] * 4
