"""Readings reach the engine as the cluster events prescribe."""

import numpy as np
import pytest

from gammamesh.evaluation.composed.delivery import NEVER_S, compute_arrival_times
from gammamesh.evaluation.composed.runner import declare_yard, run_scenario
from gammamesh.evaluation.composed.timeline import Timeline
from gammamesh.simulator.composed.composer import Composer
from gammamesh.simulator.composed.events import Backlog, Outage, Survey
from gammamesh.simulator.composed.physics import RandomPhysics
from gammamesh.simulator.composed.sites import SiteLayout

POSITION_M = (200.0, 200.0)


@pytest.fixture
def composer():
    return Composer(np.random.default_rng(0), SiteLayout.GRID)


def test_outage_delays_own_readings_and_withholds_them_from_neighbors(composer):
    composer.events.append(Outage(first_s=2000, end_s=2300, region=0, backlog_delay_s=5))
    scenario = composer.build_scenario(2400)
    own, other = scenario.layouts[:2]
    arrivals_s = compute_arrival_times(scenario, own)[[1999, 2000, 2200, 2300]]
    assert arrivals_s[:, own.list_owned_slots(0)[0]].tolist() == [1999, 2305, 2305, 2300]
    assert arrivals_s[:, own.list_owned_slots(1)[0]].tolist() == [1999, NEVER_S, 2300, 2300]
    arrivals_s = compute_arrival_times(scenario, other)[[1999, 2200, 2300]]
    assert arrivals_s[:, other.list_owned_slots(0)[0]].tolist() == [1999, NEVER_S, 2300]


def test_late_readings_alarm_only_once_they_arrive(composer):
    columns = composer.list_columns(POSITION_M, np.inf)
    composer.add_emitter("dry", POSITION_M, 50, 2100, 2130)
    composer.events.append(
        Backlog(first_s=2090, end_s=2150, columns=columns, drain_s=1, is_newest_first=False)
    )
    scenario = composer.build_scenario(2300)
    timeline = Timeline(scenario, run_scenario(scenario, RandomPhysics))
    assert timeline.list_reports(timeline.emitters[0])[0].first_s >= 2150


@pytest.mark.parametrize("is_restart", [False, True])
def test_failover_continues_the_log_and_the_incident(composer, is_restart):
    composer.add_emitter("dry", POSITION_M, 50, 2100)
    composer.add_failover(POSITION_M, 2400, is_restart)
    scenario = composer.build_scenario(2600)
    timeline = Timeline(scenario, run_scenario(scenario, RandomPhysics))
    sequences = [d.sequence for d in timeline.trace.decisions if d.region == 0]
    assert sequences == list(range(1, len(sequences) + 1))
    assert len(timeline.incidents) == 1
    assert timeline.compute_alarm_mask(timeline.emitters[0])[2130:].all()


def test_operator_accepts_an_incident_and_revokes_that(composer):
    composer.add_emitter("dry", POSITION_M, 50, 2100)
    composer.events.append(Survey(first_s=2301, end_s=2451, position_m=POSITION_M))
    trace = run_scenario(composer.build_scenario(2500), RandomPhysics)
    actions = [(d.time_s, d.acceptance.is_revoked) for d in trace.decisions if d.acceptance]
    assert actions == [(2301, False), (2451, True)]


def test_declared_yard_reaches_every_detector(composer):
    layouts = declare_yard(composer.build_scenario(2000)).layouts
    assert all(spec.is_yard for layout in layouts for spec in layout.detectors)
