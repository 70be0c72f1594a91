"""Sources whose single pulses raise no alarm, and bursts without a source."""

import math

import numpy as np
import pytest

from gammamesh.engine import RegionMonitor
from gammamesh.model.decision import Acceptance, Cause, Verdict
from tests.engine.builders.false_clears import assert_located
from tests.engine.builders.gradual_sources import run_until
from tests.engine.misreporting import find_nearest
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    get_standing_decision,
    list_incidents,
)

PERIOD_S = 512
"""The engine compares long-term rates this often."""
ONSET_S, END_S = START_S + 200, START_S + 2000


@pytest.mark.parametrize("seed", [3, 10, 11])
def test_a_pulsed_source_beside_a_detector_is_located_until_it_stops(seed):
    site = SyntheticSite(4000, seed)
    point = site.generator.uniform(100, 290, 2)
    for first_s in range(ONSET_S, END_S, 60):
        site.add_source(point, 5.0, first_s, first_s + 10)
    _, decisions = site.replay()
    for time_s in range(ONSET_S + 2 * PERIOD_S, END_S, 100):
        assert_located(get_standing_decision(decisions, time_s), point)
    assert decisions[-1].verdict is Verdict.CLEAR


@pytest.mark.parametrize("detector_count", [1, 3])
def test_bursts_without_a_source_make_no_item(detector_count):
    site = SyntheticSite(2000)
    slots = find_nearest(site, (180, 200), detector_count)
    site.rates[np.ix_(np.arange(site.end_s) % 60 < 4, slots)] += 60
    site.rates[:ONSET_S] = site.background_cps
    monitor, decisions = site.replay()
    assert monitor.get_health().quarantined_slots
    assert not any(decision.unverified for decision in decisions)


def create_pulsed_site(seed, jitter_s):
    site, first_s = SyntheticSite(2200, seed), ONSET_S
    point = site.generator.uniform(100, 290, 2)
    while first_s < site.end_s:
        site.add_source(point, 5.0, first_s, first_s + 10)
        first_s += 60 + int(site.generator.integers(-jitter_s, jitter_s + 1))
    return site, point


@pytest.mark.parametrize(("seed", "jitter_s"), [(1, 0), (5, 0), (1, 30), (28, 30)])
def test_a_pulsed_source_between_the_detectors_is_located(seed, jitter_s):
    site, point = create_pulsed_site(seed, jitter_s)
    _, decisions = site.replay()
    for time_s in range(ONSET_S + 3 * PERIOD_S, site.end_s, 100):
        assert_located(get_standing_decision(decisions, time_s), point)


@pytest.mark.parametrize("is_earlier", [False, True])
def test_only_an_acceptance_of_its_item_covers_a_pulsed_source(is_earlier):
    site, (x_m, y_m) = create_pulsed_site(5, 0)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    decisions = run_until(monitor, counts, ONSET_S + (-50 if is_earlier else 2 * PERIOD_S))
    acceptance = Acceptance(
        key=1, x_m=x_m, y_m=y_m, radius_m=50, time_s=monitor.time_s, max_strength_cps=0
    )
    decisions += [monitor.accept_background(acceptance), *run_until(monitor, counts, site.end_s)]
    assert bool(decisions[-1].unverified) == is_earlier


@pytest.mark.parametrize("seed", range(6))
def test_a_source_that_is_on_for_ten_seconds_of_each_minute_alarms(seed):
    site = SyntheticSite(1400, seed)
    point = site.generator.uniform(100, 290, 2)
    for first_s in range(ONSET_S, site.end_s, 60):
        site.add_source(point, 5.0, first_s, first_s + 10)
    monitor, decisions = site.replay()
    assert monitor.get_health().detector_faults == ()
    source = [d for d in decisions if d.sources][-1].sources[0]
    assert math.dist((source.x_m, source.y_m), point) < 25
    assert 2.5 < source.strength_cps < 10


def test_a_series_of_pulses_alarms_once_across_a_restart():
    site = create_pulsed_site(5, 0)[0]
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    decisions = run_until(monitor, counts, ONSET_S + 2 * PERIOD_S)
    assert len(list_incidents(decisions)) == 1
    restarted = RegionMonitor(site.layout, CONFIG, monitor.export_state())
    restarted.apply_decision(decisions[-1])
    assert list_incidents(run_until(restarted, counts, site.end_s)) == []


def test_adjacent_counters_with_periodic_interference_are_quarantined():
    site = SyntheticSite(1000, 1)
    times_s, slots = np.arange(site.end_s), find_nearest(site, (180, 200), 4)
    site.rates[np.ix_((times_s % 60 < 10) & (times_s >= ONSET_S), slots)] += 10
    assert site.replay()[0].get_health().quarantined_slots == tuple(sorted(slots))


def replay_interference(seed, detector_count, excess_cps, duration_s):
    """Return the decisions if adjacent counters gain `excess_cps` each for 10 s a minute."""
    site = SyntheticSite(duration_s, seed)
    times_s, slots = np.arange(site.end_s), find_nearest(site, (180, 200), detector_count)
    site.rates[np.ix_((times_s % 60 < 10) & (times_s >= ONSET_S), slots)] += excess_cps
    return site.replay()[1]


@pytest.mark.parametrize(
    ("field_name", "seeds", "detector_count", "excess_cps", "duration_s"),
    [
        pytest.param("unverified", (1, 5), 3, 5, 800, id="item of the pulse search"),
        pytest.param("unverified", (1, 5), 3, 10, 1400, id="item of open cells"),
        pytest.param("sources", (0, 8), 4, 10, 1000, id="alarm"),
    ],
)
def test_periodic_interference_in_adjacent_counters_is_no_source(
    field_name, seeds, detector_count, excess_cps, duration_s
):
    def has_report(seed, excess_cps):
        decisions = replay_interference(seed, detector_count, excess_cps, duration_s)
        items = [item for decision in decisions for item in getattr(decision, field_name)]
        return any(field_name == "sources" or item.cause is Cause.POSSIBLE_SOURCE for item in items)

    if any(has_report(seed, 0) for seed in seeds):
        pytest.fail(f"the control, with excess_cps=0, has an entry in `{field_name}`")
    assert [seed for seed in seeds if has_report(seed, excess_cps)] == []


@pytest.mark.parametrize("seed", [5902013, 5902022, 5902054])
def test_bursts_on_a_long_cable_with_gaps_raise_no_alarm(seed):
    site = SyntheticSite(3000, seed)
    offsets_m = np.abs(site.points[:, 0] - site.generator.uniform(60, 330))
    slots = site.generator.choice(np.argsort(offsets_m)[:12], 8, replace=False)
    for first_s in range(ONSET_S, site.end_s - 5, 150):
        site.rates[first_s : first_s + site.generator.integers(1, 6), slots] *= 22
    assert list_incidents(site.replay()[1]) == []
