"""A source arrives during an outage of two hours, and all its readings arrive afterwards."""

import math

import pytest

from tests.engine.synthetic import START_S, SyntheticSite, build_layout, list_incidents

CUT_S, RESUMED_S, BACKFILL_RATIO = START_S + 60, START_S + 7260, 48


def replay_with_backfill(site):
    """The backfill delivers BACKFILL_RATIO seconds a second, from the oldest on."""
    counts, decisions = site.draw_counts(), []
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:CUT_S])
    monitor.advance(RESUMED_S - 1)
    for time_s in range(RESUMED_S, site.end_s):
        monitor.add_counts(time_s, counts[time_s : time_s + 1])
        if (first_s := CUT_S + BACKFILL_RATIO * (time_s - RESUMED_S)) < RESUMED_S:
            monitor.add_counts(first_s, counts[first_s:RESUMED_S][:BACKFILL_RATIO])
        decisions += monitor.advance(time_s)
    return decisions


@pytest.mark.parametrize("seed", range(2))
def test_a_source_that_arrived_before_a_first_shower_is_listed_after_the_backfill(seed):
    site = SyntheticSite(RESUMED_S + 300 - START_S, seed, build_layout(6, seed=seed))
    point = site.generator.uniform(90, 140, 2)
    site.add_source(point, 3.5, RESUMED_S - 1200)
    site.add_shower(RESUMED_S - 600, 0.4)
    decisions = replay_with_backfill(site)
    (source,) = decisions[-1].sources
    assert math.dist(point, (source.x_m, source.y_m)) < 25
    assert len(list_incidents(decisions)) == 1
