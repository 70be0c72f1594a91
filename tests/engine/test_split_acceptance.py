"""A source that the parent of a split accepts after the new region has taken its state."""

import numpy as np
import pytest
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor, calibrate_region
from gammamesh.model.decision import Acceptance, Verdict
from gammamesh.model.neighbor_context import NeighborContext
from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import CONFIG, START_S, SyntheticSite, build_layout, list_incidents

PARENT = build_layout(7)
BORDER_X_M = 195.0
CHILD = replace(
    PARENT,
    region=1,
    neighbors=(0,),
    bounds_m=(0.0, 0.0, BORDER_X_M, PARENT.bounds_m[3]),
    detectors=tuple(replace(spec, region=int(spec.x_m < BORDER_X_M)) for spec in PARENT.detectors),
)
POINT, ONSET_S = (80.0, 150.0), START_S + 100
ACCEPTANCE = Acceptance(
    key=7,
    x_m=POINT[0],
    y_m=POINT[1],
    radius_m=15.0,
    time_s=ONSET_S + 70,
    incidents=("0-5",),
    max_strength_cps=13.0,
)
NODES_S = ACCEPTANCE.time_s + 100


def replay_child(
    strength_cps, detectors_s, point=POINT, second_point=None, seed=0, is_watched=True
):
    """The new region reads its halo from NODES_S on, and its detectors from `detectors_s` on."""
    site = SyntheticSite(detectors_s + 900 - START_S, seed, PARENT)
    site.add_source(point, strength_cps, ONSET_S)
    if second_point:
        site.add_source(second_point, 5.0, detectors_s + 10)
    counts, acceptance = site.draw_counts(), replace(ACCEPTANCE, x_m=point[0], y_m=point[1])
    monitor = RegionMonitor(CHILD, CONFIG, calibrate_region(PARENT, CONFIG, counts[:START_S]))
    counts[:detectors_s, np.array(CHILD.list_owned_slots(1))] = NO_READING
    monitor.add_counts(NODES_S, counts[NODES_S:])
    monitor.observe_context(0, NeighborContext((acceptance,) * is_watched))
    decisions = [*monitor.advance(NODES_S + 20), monitor.accept_background(acceptance)]
    return monitor, decisions + monitor.advance(site.end_s - 1)


@pytest.mark.parametrize("delay_s", [150, 1500])
def test_the_new_region_is_clear_until_a_revocation_reopens_the_same_id(delay_s):
    """Just outside the accepted circle, the limit for an onset in the gap is near the target."""
    verdicts = []
    for seed in range(6):
        monitor, decisions = replay_child(10.0, NODES_S + delay_s, seed=seed)
        verdicts.append(decisions[-1].verdict)
        assert list_incidents(decisions) == []
        revocation = monitor.accept_background(replace(ACCEPTANCE, is_revoked=True))
        assert [source.incident for source in revocation.sources] == ["0-5"]
    assert verdicts.count(Verdict.CLEAR) >= 4


@pytest.mark.parametrize("point", [POINT, (40.0, 70.0)])
def test_a_source_above_the_accepted_strength_alarms_in_the_new_region(point):
    _, decisions = replay_child(20.0, NODES_S + 150, point)
    assert decisions[-1].verdict is Verdict.ALARM


def test_a_source_that_arrives_beside_it_as_the_detectors_restart_alarms():
    _, decisions = replay_child(10.0, NODES_S + 150, second_point=(100.0, 150.0))
    assert decisions[-1].verdict is Verdict.ALARM


def test_a_source_alarms_if_the_parent_has_seen_the_accepted_one_leave():
    _, decisions = replay_child(10.0, NODES_S + 150, is_watched=False)
    assert decisions[-1].verdict is Verdict.ALARM


OPEN_BUG = pytest.mark.xfail(
    raises=AssertionError, reason="journal/bug-split-misses-later-acceptance.md"
)


@pytest.mark.parametrize("seed", [0, pytest.param(5900048, marks=OPEN_BUG)])
def test_the_new_region_is_clear_15_minutes_after_its_detectors_restart(seed):
    _, decisions = replay_child(10.0, NODES_S + 150, seed=seed)
    assert decisions[-1].verdict is Verdict.CLEAR
