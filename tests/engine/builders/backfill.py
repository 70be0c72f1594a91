"""Builders and checks that test_backfill.py shares with other modules."""

import numpy as np

from tests.engine.synthetic import START_S

RUN_S = 45


def replay_with_outage(site, first_s, end_s, runs_per_s=2):
    """After the outage, `runs_per_s` detectors a second deliver RUN_S of their readings."""
    counts, decisions = site.draw_counts(), []
    monitor, slots = site.create_monitor(counts), np.arange(len(site.points))
    order = np.random.default_rng(1).permutation(slots)
    runs = [(slot, start_s) for start_s in range(first_s, end_s, RUN_S) for slot in order]
    for time_s in range(START_S, site.end_s):
        if not first_s <= time_s < end_s:
            monitor.add_counts(time_s, counts[time_s : time_s + 1])
        for slot, start_s in runs[runs_per_s * (time_s - end_s) :][
            : runs_per_s * (time_s >= end_s)
        ]:
            times_s = np.arange(start_s, min(start_s + RUN_S, end_s))
            monitor.add_readings(
                np.full(len(times_s), slot), times_s, counts[times_s, slot].astype(int)
            )
        decisions += monitor.advance(time_s)
    return decisions


def add_passing_source(site, origin, velocity_m_s, strength_cps, first_s, duration_s):
    for step in range(duration_s):
        point = np.add(origin, np.multiply(velocity_m_s, step))
        site.add_source(point, strength_cps, first_s + step, first_s + step + 1)
