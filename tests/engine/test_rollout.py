"""Sources that stand or arrive while a plan revision moves, adds or transfers detectors."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.model.decision import Reason, Verdict
from tests.engine.builders.rollout import LAYOUT, retire_slots, revise_layout
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    find_first_alarm,
    get_standing_decision,
    list_incidents,
)

POINT = 120.0, 150.0
NODES_S, DETECTORS_S = START_S + 300, START_S + 400
"""When the nodes and the detectors restart with the revised plan."""
ALL_SLOTS = list(range(len(LAYOUT.detectors)))


def list_nearest_slots(count):
    specs = sorted(LAYOUT.detectors, key=lambda spec: math.dist(POINT, (spec.x_m, spec.y_m)))
    return [spec.index for spec in specs[:count]]


def replay_rollout(site, revised, slots, restarts_s=DETECTORS_S, downtime_s=0):
    """The detectors `slots` leave them at `restarts_s`, for any that `revised` has appended."""
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:NODES_S])
    decisions = monitor.advance(NODES_S - 1)
    monitor = RegionMonitor(revised, CONFIG, monitor.export_state())
    monitor.apply_decision(decisions[-1])
    ages_s = np.arange(site.end_s)[:, None] - np.broadcast_to(restarts_s, len(slots))
    later = np.where(ages_s >= downtime_s, counts[:, slots], -1)
    counts[:, slots] = np.where(ages_s < 0, counts[:, slots], -1)
    counts = np.hstack([counts, later])[:, : len(revised.detectors)]
    for time_s in range(NODES_S, site.end_s):
        read = np.flatnonzero(counts[time_s] >= 0)
        monitor.add_readings(read, np.full(len(read), time_s), counts[time_s, read].astype(int))
        decisions += monitor.advance(time_s)
    return decisions


@pytest.mark.parametrize("restarts_s", [DETECTORS_S, DETECTORS_S + 7 * np.array(ALL_SLOTS)])
@pytest.mark.parametrize("offset_m", [0.2, 3.0])
def test_a_source_alarms_before_moved_detectors_restart_and_stays_in_alarm(restarts_s, offset_m):
    site = SyntheticSite(1500, layout=LAYOUT)
    site.add_source(POINT, 10.0, NODES_S + 5)
    decisions = replay_rollout(site, revise_layout(ALL_SLOTS, offset_m), ALL_SLOTS, restarts_s)
    alarm = find_first_alarm(decisions)
    assert alarm.time_s < NODES_S + 25
    assert Reason.DETECTORS_SILENT not in {item.reason for item in decisions}
    assert {batch.slot for batch in alarm.batches} <= set(ALL_SLOTS)
    assert all(item.sources for item in decisions if item.sequence > alarm.sequence)
    assert len(list_incidents(decisions)) == 1


def test_a_split_region_scores_the_detectors_that_it_gave_away_until_they_restart():
    slots = [spec.index for spec in LAYOUT.detectors if spec.x_m > 117]
    halo = [
        replace(spec, index=100 + spec.index, region=1)
        for spec in map(LAYOUT.detectors.__getitem__, slots)
    ]
    revised = replace(
        LAYOUT,
        neighbors=(1,),
        bounds_m=(0.0, 0.0, 117.0, LAYOUT.bounds_m[3]),
        earlier_bounds_m=(LAYOUT.bounds_m,),
        detectors=(*retire_slots(slots), *halo),
    )
    site = SyntheticSite(1200, layout=LAYOUT)
    site.add_source((235.0, 150.0), 6.0, NODES_S + 10, NODES_S + 70)
    decisions = replay_rollout(site, revised, slots, DETECTORS_S + 100)
    (source,) = find_first_alarm(decisions).sources
    assert math.dist((source.x_m, source.y_m), (235, 150)) < 25
    assert decisions[-1].verdict is Verdict.CLEAR


@pytest.mark.parametrize("strength_cps", [8.0, 100.0])
@pytest.mark.parametrize("offset_m", [0.2, 3.0])
def test_detectors_that_learn_beside_a_source_find_the_next_one(strength_cps, offset_m):
    site, slots = SyntheticSite(2400, layout=LAYOUT), list_nearest_slots(12)
    site.add_source(POINT, strength_cps, START_S + 200, START_S + 1200)
    site.add_source(POINT, 8.0, START_S + 2200)
    decisions = replay_rollout(site, revise_layout(slots, offset_m), slots)
    assert get_standing_decision(decisions, START_S + 1190).sources
    assert not get_standing_decision(decisions, START_S + 2190).sources
    assert get_standing_decision(decisions, START_S + 2290).sources


@pytest.mark.parametrize(("offset_m", "field"), [(0.2, "sources"), (3.0, "unverified")])
def test_a_source_that_arrives_while_moved_detectors_are_off_is_located(offset_m, field):
    site = SyntheticSite(1500, layout=LAYOUT)
    site.add_source(POINT, 4.0, DETECTORS_S + 10)
    decisions = replay_rollout(site, revise_layout(ALL_SLOTS, offset_m), ALL_SLOTS, downtime_s=60)
    first = get_standing_decision(decisions, DETECTORS_S + 100).sequence
    assert Verdict.CLEAR not in {item.verdict for item in decisions if item.sequence >= first}
    (item,) = getattr(decisions[-1], field)
    assert math.dist((item.x_m, item.y_m), POINT) < item.radius_m


@pytest.mark.parametrize("count", [8, len(ALL_SLOTS)])
@pytest.mark.parametrize("efficiency", [1.0, 1.3, 2.0])
def test_a_declared_efficiency_raises_no_alarm(count, efficiency):
    site, slots = SyntheticSite(2200, layout=LAYOUT), list_nearest_slots(count)
    site.rates[DETECTORS_S:, slots] *= efficiency
    revised = revise_layout(slots, 0.2 * (efficiency == 1), efficiency=efficiency)
    decisions = replay_rollout(site, revised, slots)
    assert list_incidents(decisions) == []
    assert decisions[-1].verdict is Verdict.CLEAR


@pytest.mark.parametrize("revision", [{"offset_m": 0, "height_m": 4.1}, {"offset_m": 0.1}])
def test_a_source_that_arrives_as_resurveyed_detectors_restart_alarms(revision):
    site = SyntheticSite(500, layout=LAYOUT)
    site.add_source(POINT, 5.0, DETECTORS_S + 13)
    decisions = replay_rollout(site, revise_layout(ALL_SLOTS, **revision), ALL_SLOTS, downtime_s=10)
    (source,) = decisions[-1].sources
    assert math.dist((source.x_m, source.y_m), POINT) < 20
    for batch in find_first_alarm(decisions).batches:
        assert (batch.slot in ALL_SLOTS) == (batch.first_s < DETECTORS_S)


@pytest.mark.parametrize("revision", [{"offset_m": 0, "height_m": 8.0}, {"offset_m": 3.0}])
def test_a_source_that_arrives_as_detectors_relearn_is_located(revision):
    site = SyntheticSite(600, layout=LAYOUT)
    site.add_source(POINT, 3.5, DETECTORS_S + 13)
    decisions = replay_rollout(site, revise_layout(ALL_SLOTS, **revision), ALL_SLOTS, downtime_s=10)
    (item,) = decisions[-1].unverified
    assert math.dist((item.x_m, item.y_m), POINT) < item.radius_m


@pytest.mark.parametrize(
    ("revision", "expected"),
    [
        ({"offset_m": 0.2}, Verdict.CLEAR),
        ({"offset_m": 3.0}, Verdict.UNDECIDED),
        ({"offset_m": 0, "height_m": 8.0}, Verdict.UNDECIDED),
    ],
)
def test_a_source_that_leaves_as_revised_detectors_restart_leaves_the_alarm(revision, expected):
    site, slots = SyntheticSite(1100, layout=LAYOUT), list_nearest_slots(12)
    site.add_source(POINT, 10.0, START_S + 150, DETECTORS_S + 5)
    decisions = replay_rollout(site, revise_layout(slots, **revision), slots, downtime_s=10)
    assert get_standing_decision(decisions, DETECTORS_S).sources
    assert not get_standing_decision(decisions, DETECTORS_S + 150).sources
    assert decisions[-1].verdict is expected
    assert bool(decisions[-1].unverified) == (expected is Verdict.UNDECIDED)


def test_a_region_is_clear_soon_after_a_staggered_resurvey():
    site, restarts_s = SyntheticSite(700, layout=LAYOUT), DETECTORS_S + 2 * np.array(ALL_SLOTS)
    decisions = replay_rollout(site, revise_layout(ALL_SLOTS), ALL_SLOTS, restarts_s, 10)
    assert decisions[-1].verdict is Verdict.CLEAR


def test_a_source_that_leaves_as_detectors_relearn_was_last_seen_at_their_restart():
    site, slots = SyntheticSite(1300, layout=LAYOUT), list_nearest_slots(12)
    restart_s = START_S + 1100
    site.add_source(POINT, 10.0, START_S + 20, restart_s + 5)
    decisions = replay_rollout(site, revise_layout(slots, 3.0), slots, restart_s, downtime_s=10)
    (last_seen_s,) = (item.time_s - one.unseen_s for item in decisions for one in item.ended)
    assert abs(last_seen_s - restart_s) < 80
