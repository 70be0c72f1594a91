"""Sources that grow or decay without a step, and the slow changes that are no source."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.model.decision import Acceptance, EndReason, Reason, Verdict
from tests.engine.builders.false_clears import assert_located
from tests.engine.builders.gradual_sources import (
    HOUR_S,
    ONSET_S,
    POINT,
    add_course,
    assert_estimate,
    build_site,
    replay_acceptance_in_rain,
    run_until,
)
from tests.engine.builders.verified_history import assert_never_clear
from tests.engine.synthetic import get_standing_decision, list_incidents


@pytest.mark.parametrize("seed", range(2))
def test_a_source_that_grows_over_hours_alarms_and_frees_its_detectors(seed):
    site = build_site(7, seed)
    add_course(site, (0, 6), (0, 20))
    monitor, decisions = site.replay()
    assert len(list_incidents(decisions)) == 1
    assert_estimate(decisions[-1], 20)
    assert decisions[-1].sources[0].onset_s < ONSET_S + HOUR_S
    assert monitor.get_health().quarantined_slots == ()


def test_an_alarmed_source_that_grows_is_estimated_again_and_ends_with_its_removal():
    site = build_site(6.2)
    add_course(site, (0, 0.3, 5, 6, 6.0003), (5, 5, 40, 40, 0))
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    decisions = run_until(monitor, counts, ONSET_S + 6 * HOUR_S)
    assert_estimate(decisions[-1], 40)
    assert not any(decision.ended for decision in decisions)
    assert monitor.get_health().quarantined_slots == ()
    decisions += run_until(monitor, counts, site.end_s)
    assert len(list_incidents(decisions)) == 1
    assert get_standing_decision(decisions, ONSET_S + 6 * HOUR_S + 60).sources == ()


@pytest.mark.parametrize("seed", range(2))
def test_the_alarm_of_a_decaying_source_ends_and_the_region_is_clear(seed):
    site = build_site(21, seed)
    add_course(site, (0, 20), (5, 0))
    _, decisions = site.replay()
    (end,) = (decision for decision in decisions if decision.ended)
    assert end.ended[0].reason is EndReason.SIGNAL_LOST
    assert ONSET_S + 10 * HOUR_S < end.time_s < ONSET_S + 20.5 * HOUR_S
    assert len(list_incidents(decisions)) == 1
    assert decisions[-1].verdict is Verdict.CLEAR


def test_a_source_keeps_its_estimate_at_detectors_that_were_below_their_baseline():
    site = build_site(14)
    add_course(site, (0, 12, 12.0003), (0, -6, 5))
    _, decisions = site.replay()
    assert not any(decision.ended for decision in decisions)
    assert_estimate(decisions[-1], 11)


def test_an_accepted_source_that_grows_slowly_alarms_again():
    site = build_site(10)
    add_course(site, (0, 2, 10), (5, 5, 12))
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    alarm = run_until(monitor, counts, ONSET_S + 900)[-1]
    x_m, y_m = POINT
    acceptance = Acceptance(key=1, x_m=x_m, y_m=y_m, radius_m=25, time_s=monitor.time_s)
    assert alarm.sources
    assert monitor.accept_background(acceptance).sources == ()
    assert run_until(monitor, counts, ONSET_S + 2 * HOUR_S)[-1].verdict is Verdict.CLEAR
    assert_estimate(run_until(monitor, counts, site.end_s)[-1], 12)


@pytest.mark.parametrize("sequel", ["revocation", "growth"])
def test_an_accepted_slow_excess_is_clear_until_it_grows_or_is_revoked(sequel):
    site = build_site(22 if sequel == "revocation" else 38)
    add_course(site, (0, 18, 22, 38), (0, 3.5, 3.5, 7.5))
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    (item,) = run_until(monitor, counts, ONSET_S + 19 * HOUR_S)[-1].unverified
    acceptance = Acceptance(
        key=1,
        x_m=item.x_m,
        y_m=item.y_m,
        radius_m=item.radius_m,
        time_s=monitor.time_s,
        max_strength_cps=0,
    )
    monitor.accept_background(acceptance)
    decisions = run_until(monitor, counts, ONSET_S + 21 * HOUR_S)
    assert decisions[-1].verdict is Verdict.CLEAR
    if sequel == "revocation":
        decisions.append(monitor.accept_background(replace(acceptance, is_revoked=True)))
    decisions += run_until(monitor, counts, site.end_s)
    assert_never_clear(decisions, ONSET_S + (21 if sequel == "revocation" else 37) * HOUR_S)
    assert_located(decisions[-1], POINT)


@pytest.mark.parametrize("final_cps", [3.5, 8])
def test_an_acceptance_in_rain_covers_no_later_growth(final_cps):
    decisions = replay_acceptance_in_rain(final_cps)
    assert (decisions[-1].verdict is Verdict.CLEAR) == (final_cps == 3.5)


def compute_slow_change(site, kind):
    """Return the relative change [slots] of the backgrounds."""
    distances_m = np.hypot(*(site.points - POINT).T)
    return {
        "snow": -0.25 * site.generator.uniform(0.6, 1.2, len(distances_m)),
        "tide": 0.1 * np.exp(-site.points[:, 0] / 40),
        "local rise": 0.2 * np.exp(-0.5 * (distances_m / 80) ** 2),
        "drift": site.generator.normal(0, 0.03, len(distances_m)),
        "failing detector": 0.3 * (distances_m == distances_m.min()),
    }[kind]


@pytest.mark.parametrize("kind", ["snow", "tide", "local rise", "drift", "failing detector"])
def test_a_slow_change_that_is_no_source_raises_no_alarm_and_no_lasting_item(kind):
    site = build_site(20)
    course = np.interp(np.arange(site.end_s), (ONSET_S, ONSET_S + 16 * HOUR_S), (0, 1))
    site.rates *= 1 + np.outer(course, compute_slow_change(site, kind))
    _, decisions = site.replay()
    assert list_incidents(decisions) == []
    assert decisions[-1].reason is Reason.SOURCE_EXCLUDED
