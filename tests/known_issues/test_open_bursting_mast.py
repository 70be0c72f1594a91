"""Eight counters on one cable burst for hours, and three of them share a mast."""

import pytest

from gammamesh.evaluation.composed.campaigns import compose_scenario
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.replay.network import OfflineNetwork, calibrate_regions
from gammamesh.simulator.composed.counters import ReportedCounts
from gammamesh.simulator.composed.physics import RandomPhysics
from gammamesh.simulator.composed.sites import SiteLayout

FIRST_S, END_S, STEP_S = 311_296, 338_000, 1024
"""The fault begins at 312,026 s."""


@pytest.mark.timeout(3000)
@pytest.mark.xfail(raises=AssertionError, reason="journal/false-alarm-rate.md")
def test_bursts_on_a_cable_through_a_mast_raise_no_alarm():
    scenario, config = compose_scenario("false-alarm", SiteLayout.GRID, 5140564), DetectionConfig()
    detectors = ReportedCounts(scenario, RandomPhysics(scenario))
    calibration = detectors.generate_counts(FIRST_S - STEP_S, FIRST_S)
    states = calibrate_regions(scenario.layouts, config, calibration, FIRST_S - STEP_S)
    network = OfflineNetwork(scenario.layouts, config, states)
    for time_s in range(FIRST_S, END_S, STEP_S):
        counts = detectors.generate_counts(time_s, time_s + STEP_S)
        assert not any(decision.sources for decision in network.process_counts(time_s, counts))
