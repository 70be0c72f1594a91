"""Known issues: wrong verdicts after a restart, after an outage and with faulty counters."""

import math

import pytest
from msgspec.structs import replace

from gammamesh.engine.monitor import RegionMonitor
from gammamesh.model.decision import Verdict
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    list_incidents,
)

ONSET_S = START_S + 200
CENTER = (180, 200)


def mark_known_issue(reason):
    return pytest.mark.xfail(reason=reason, raises=AssertionError)


def check_precondition(is_satisfied, description):
    """Fail with an exception other than the AssertionError that the xfail mark expects."""
    if not is_satisfied:
        pytest.fail(f"precondition not satisfied: {description}")


def restart_monitor(site, counts, restart_s, old_config=CONFIG, new_config=CONFIG):
    """Return the monitor rebuilt from the calibration and the log to `restart_s`, and that log."""
    monitor = site.create_monitor(counts, old_config)
    restarted = RegionMonitor(site.layout, new_config, monitor.export_state())
    for instance in (monitor, restarted):
        instance.add_counts(START_S, counts[START_S:restart_s])
    decisions = monitor.advance(restart_s - 1)
    for decision in decisions:
        restarted.advance_as_follower(decision.time_s)
        restarted.apply_decision(decision)
    restarted.advance_as_follower(restart_s - 1)
    return restarted, decisions


@mark_known_issue("a change of excluded_strength_cps does not publish a decision")
def test_a_lowered_target_replaces_the_clear_of_the_old_target():
    # At 25 m both targets give full coverage, so no change of coverage publishes a decision.
    site, restart_s = SyntheticSite(900, layout=build_layout(spacing_m=25.0)), START_S + 600
    counts = site.draw_counts()
    old_config, new_config = (replace(CONFIG, target_strength_cps=cps) for cps in (7.0, 3.5))
    monitor, decisions = restart_monitor(site, counts, restart_s, old_config, new_config)
    check_precondition(decisions[-1].verdict is Verdict.CLEAR, "clear before the restart")
    check_precondition(decisions[-1].excluded_strength_cps == 7.0, "a limit of 7 cps")
    monitor.add_counts(restart_s, counts[restart_s:])
    last = (decisions + monitor.advance(site.end_s - 1))[-1]
    assert last.verdict is not Verdict.CLEAR or last.excluded_strength_cps <= 3.5


@mark_known_issue("the engine does not know which readings of an outage are undelivered")
def test_no_clear_precedes_the_alarm_of_a_source_in_undelivered_readings():
    site, healed_s, delivered_s = SyntheticSite(1100), ONSET_S + 500, ONSET_S + 800
    site.add_source(CENTER, 20.0, ONSET_S + 100, ONSET_S + 160)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:ONSET_S])
    monitor.advance(healed_s - 1)
    monitor.add_counts(healed_s, counts[healed_s:])
    decisions = monitor.advance(delivered_s)
    monitor.add_counts(ONSET_S, counts[ONSET_S:healed_s])
    check_precondition(list_incidents(monitor.advance(site.end_s - 1)), "the late readings alarm")
    assert Verdict.CLEAR not in [decision.verdict for decision in decisions]


@mark_known_issue("a source among the counters alarms before their neighbors refute it")
def test_eight_adjacent_counters_that_double_raise_no_alarm():
    site = SyntheticSite(400)
    check_precondition(not list_incidents(site.replay()[1]), "no alarm without the fault")
    site.rates[ONSET_S:, find_nearest(site, CENTER, 8)] *= 2
    assert list_incidents(site.replay()[1]) == []


@mark_known_issue("wrapped counts do not follow the inverse-square law")
def test_a_source_that_wraps_every_counter_is_reported_as_standing_within_its_radius():
    site = SyntheticSite(330, seed=12)
    site.add_source(CENTER, 70_000, ONSET_S)
    decisions = site.replay(site.draw_counts() % 256)[1]
    sources = [source for decision in decisions for source in decision.sources]
    check_precondition(sources, "the source alarms")
    for source in sources:
        assert math.dist((source.x_m, source.y_m), CENTER) < source.radius_m
        assert not source.is_moving
