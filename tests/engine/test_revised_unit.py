"""A plan revision changes reference_distance_m."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.model.decision import Verdict
from tests.engine.builders.acceptances import accept_source
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout, list_incidents

RESTART_S = START_S + 2200


def replay_revision(reference_m, *, is_accepted=False):
    """Return the source before the restart, the ratio of the units, and the later decisions."""
    site = SyntheticSite(2600, layout=build_layout(7))
    site.add_source((120.0, 150.0), 10.0, START_S + 100)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:RESTART_S])
    decisions = monitor.advance(RESTART_S - 100)
    (source,) = decisions[-1].sources
    if is_accepted:
        decisions.append(monitor.accept_background(accept_source(source, monitor.time_s)))
    decisions += monitor.advance(RESTART_S - 1)
    ratio = (25 / reference_m) ** 2 * math.exp((25 - reference_m) / CONFIG.attenuation_length_m)
    config = replace(CONFIG, reference_distance_m=reference_m, target_strength_cps=3.5 * ratio)
    monitor = RegionMonitor(site.layout, config, monitor.export_state())
    monitor.apply_decision(decisions[-1])
    monitor.add_counts(RESTART_S, counts[RESTART_S:])
    return source, ratio, monitor.advance(site.end_s - 1)


@pytest.mark.parametrize("reference_m", [10.0, 50.0])
def test_an_open_incident_is_restated_in_the_new_unit(reference_m):
    source, ratio, decisions = replay_revision(reference_m)
    assert list_incidents(decisions) == [source.incident]
    assert decisions[0].time_s < RESTART_S + 32
    for decision in decisions:
        assert decision.sources[0].strength_cps == pytest.approx(10 * ratio, rel=0.25)


@pytest.mark.parametrize("reference_m", [10.0, 50.0])
def test_an_accepted_source_stays_background(reference_m):
    _, _, decisions = replay_revision(reference_m, is_accepted=True)
    assert list_incidents(decisions) == []
    assert decisions[-1].verdict is Verdict.CLEAR


def test_an_acceptance_that_was_logged_after_the_checkpoint_is_converted():
    site = SyntheticSite(700, layout=build_layout(7))
    site.add_source((120.0, 150.0), 10.0, START_S + 100)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    decisions = monitor.advance(START_S + 300)
    config = replace(CONFIG, reference_distance_m=10.0, target_strength_cps=23.6)
    restarted = RegionMonitor(site.layout, config, monitor.export_state())
    restarted.apply_decision(decisions[-1])
    acceptance = accept_source(*decisions[-1].sources, monitor.time_s)
    restarted.apply_decision(monitor.accept_background(acceptance))
    assert list_incidents(restarted.advance(site.end_s - 1)) == []
