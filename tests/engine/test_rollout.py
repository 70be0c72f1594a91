"""Sources that stand or arrive while a plan revision moves, adds or transfers detectors."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine.monitor import RegionMonitor
from gammamesh.model.decision import Verdict
from tests.engine.synthetic import (
    CONFIG,
    START_S,
    SyntheticSite,
    build_layout,
    get_standing_decision,
)

LAYOUT = build_layout(7)
POINT = 120.0, 150.0
NODES_S, DETECTORS_S = START_S + 300, START_S + 400
"""When the nodes and the detectors restart with the revised plan."""
ALL_SLOTS = list(range(len(LAYOUT.detectors)))


def list_nearest_slots(count):
    specs = sorted(LAYOUT.detectors, key=lambda spec: math.dist(POINT, (spec.x_m, spec.y_m)))
    return [spec.index for spec in specs[:count]]


def retire_slots(slots):
    return [replace(spec, retired=spec.index in slots) for spec in LAYOUT.detectors]


def revise_layout(slots, offset_m=0.2, **fields):
    successors = [
        replace(spec, index=100 + spec.index, x_m=spec.x_m + offset_m, **fields)
        for spec in map(LAYOUT.detectors.__getitem__, slots)
    ]
    return replace(LAYOUT, detectors=(*retire_slots(slots), *successors))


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


def test_a_source_that_arrives_while_moved_detectors_are_off_is_located():
    site = SyntheticSite(1500, layout=LAYOUT)
    site.add_source(POINT, 4.0, DETECTORS_S + 10)
    decisions = replay_rollout(site, revise_layout(ALL_SLOTS), ALL_SLOTS, downtime_s=60)
    first = get_standing_decision(decisions, DETECTORS_S + 100).sequence
    assert Verdict.CLEAR not in {item.verdict for item in decisions if item.sequence >= first}
    (item,) = decisions[-1].unverified
    assert math.dist((item.x_m, item.y_m), POINT) < item.radius_m
