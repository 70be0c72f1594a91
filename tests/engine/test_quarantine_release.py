"""A quarantine ends once its counter has recovered, also beside a source, and no sooner."""

import math

import numpy as np
import pytest

from tests.engine.misreporting import find_nearest, sum_window
from tests.engine.synthetic import START_S, SyntheticSite

POINT = 190, 200
FAULT_S, RECOVERY_S, ONSET_S = START_S + 100, START_S + 200, START_S + 260


@pytest.mark.parametrize("fault", ["overloaded", "counts_per_minute", "low", "noisy"])
def test_a_source_alarms_among_counters_that_await_their_release(fault):
    site = SyntheticSite(900)
    site.add_source(POINT, 100, ONSET_S)
    rows, slots = slice(FAULT_S, RECOVERY_S), find_nearest(site, POINT, 25)
    noise = site.generator.gamma(2, 0.5, (RECOVERY_S - FAULT_S, len(slots)))
    site.rates[rows, slots] *= {"low": 0.3, "noisy": noise}.get(fault, 1)
    site.add_source(POINT, 30_000 * (fault == "overloaded"), FAULT_S, RECOVERY_S)
    counts = np.minimum(site.draw_counts(), 4095)
    counts[rows, slots] *= 60 if fault == "counts_per_minute" else 1
    monitor, decisions = site.replay(counts)
    assert [math.dist((item.x_m, item.y_m), POINT) < 25 for item in decisions[-1].sources] == [True]
    assert not set(monitor.get_health().quarantined_slots) & set(slots[:9])


def test_a_counter_that_reports_counts_a_minute_stays_quarantined_in_heavy_rain():
    site = SyntheticSite(1000)
    site.add_shower(START_S + 400, 0.9, edge_m=1e9)
    counts, (slot,) = site.draw_counts(), find_nearest(site, POINT, 1)
    counts[FAULT_S:, [slot]] = sum_window(counts[:, [slot]], 60)[FAULT_S:]
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    for time_s in range(FAULT_S + 200, site.end_s, 32):
        assert not any(decision.sources for decision in monitor.advance(time_s))
        assert slot in monitor.get_health().quarantined_slots, f"at {time_s} s"
