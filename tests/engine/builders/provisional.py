"""Builders and checks that test_provisional.py shares with other modules."""

import numpy as np

from gammamesh.model.reading import NO_READING
from tests.engine.synthetic import START_S, list_incidents

SLOT, ONSET_S, BACKFILL_S = 44, START_S + 200, START_S + 1400


def replay_partial_readings(site, low_m, high_m):
    """Withhold the detectors between `low_m` and `high_m` from SLOT until BACKFILL_S."""
    counts = site.draw_counts()
    distances_m = np.hypot(*(site.points - site.points[SLOT]).T)
    partial = counts[:BACKFILL_S].copy()
    partial[ONSET_S - 60 :, (low_m < distances_m) & (distances_m < high_m)] = NO_READING
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, partial[START_S:])
    assert not list_incidents(monitor.advance(BACKFILL_S - 1))
    assert monitor.get_health().quarantined_slots == (SLOT,)
    monitor.add_counts(START_S, counts[START_S:])
    return monitor
