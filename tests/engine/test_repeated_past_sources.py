"""A rerun's source that the region already knows is neither listed nor subtracted again."""

import math

import numpy as np
import pytest

from gammamesh.model.reading import NO_READING
from tests.engine.builders.backfill import add_passing_source, replay_with_outage
from tests.engine.synthetic import START_S, SyntheticSite, build_layout, list_incidents

PARKING_POINT = 260.0, 170.0


def replay_walk(seed):
    """An outage ends while a source of 150 cps walks through the region. It then parks."""
    site, end_s = SyntheticSite(620, seed), START_S + 300
    add_passing_source(site, (-100, PARKING_POINT[1]), (1.3, 0), 150.0, end_s - 192, 277)
    site.add_source(PARKING_POINT, 150.0, end_s + 85)
    return replay_with_outage(site, START_S + 20, end_s, runs_per_s=5)


@pytest.mark.parametrize("seed", [0, 5])
def test_a_backfill_of_a_walking_source_leaves_no_ghost(seed):
    (source,) = replay_walk(seed)[-1].sources
    assert math.dist((source.x_m, source.y_m), PARKING_POINT) < 10
    assert source.strength_cps == pytest.approx(150, rel=0.2)


@pytest.mark.parametrize("seed", [0, 5])
def test_a_backfill_of_a_walking_source_opens_no_second_incident(seed):
    assert len(list_incidents(replay_walk(seed))) == 1


@pytest.mark.parametrize("duration_s", [15, 40])
@pytest.mark.parametrize("seed", range(2))
def test_a_follower_does_not_list_a_past_source_again_after_a_failover(seed, duration_s):
    """The follower gets the late readings only after the leader has ended their incident."""
    site = SyntheticSite(420, seed, build_layout(4, seed=seed))
    outage_s, failover_s = range(START_S + 70, START_S + 132), START_S + 330
    site.add_source((129, 40), 40, outage_s.start + 10, outage_s.start + 10 + duration_s)
    counts, log = site.draw_counts(), []
    leader, follower = (site.create_monitor(counts) for _ in range(2))
    for time_s in range(START_S, failover_s):
        for monitor, backfill_s in (
            (leader, outage_s.stop + 20),
            (follower, outage_s.stop + 24 + 30 * seed),
        ):
            if time_s not in outage_s:
                monitor.add_counts(time_s, counts[time_s : time_s + 1])
            if time_s == backfill_s:
                monitor.add_counts(outage_s.start, counts[outage_s])
        log += (decisions := leader.advance(time_s))
        for decision in decisions:
            follower.advance_as_follower(decision.time_s)
            follower.apply_decision(decision)
        if time_s % 10 == 0:
            follower.advance_as_follower(time_s)
    follower.add_counts(failover_s, counts[failover_s:])
    assert any(decision.sources for decision in log) and not log[-1].sources
    assert not any(decision.sources for decision in follower.advance(site.end_s - 1))


def test_a_past_alarm_cites_the_readings_that_arrived_after_its_rerun():
    """A follower finds the source, gets three more readings, and is elected."""
    site, point = SyntheticSite(330, 0, build_layout(5)), (95.0, 95.0)
    outage_s = range(START_S + 70, START_S + 150)
    site.add_source(point, 20, outage_s.start + 24, outage_s.stop - 10)
    counts, slot = site.draw_counts(), int(np.hypot(*(site.points - point).T).argmin())
    monitor, backlog = site.create_monitor(counts), counts[outage_s].copy()
    backlog[26:29, slot] = NO_READING
    for time_s in range(START_S, site.end_s - 1):
        if time_s not in outage_s:
            monitor.add_counts(time_s, counts[time_s : time_s + 1])
        if time_s == outage_s.stop + 20:
            monitor.add_counts(outage_s.start, backlog)
        monitor.advance_as_follower(time_s)
    monitor.add_counts(outage_s.start, counts[outage_s.start :])
    (alarm,) = monitor.advance(site.end_s - 1)
    assert sum(batch.slot == slot for batch in alarm.batches) == 1
