"""Detectors that trucks lift in turn are healthy, and stay in use for the next source."""

import numpy as np
import pytest

from gammamesh.model.status import DetectorFault
from tests.engine.synthetic import START_S, SyntheticSite

ROW_SLOTS, FAULTY_SLOT, GAP_S = slice(4, None, 10), 44, 100


def add_truck(site, first_s, strength_cps, speed_m_s, stop_s=0):
    """Drive along the detectors ROW_SLOTS, and stop at the fourth for `stop_s`."""
    row = site.points[ROW_SLOTS]
    y_m, gate_m = row[:, 1].mean() + 5, row[3, 0] - 3
    approach_m, exit_m = np.arange(-100, gate_m, speed_m_s), np.arange(gate_m, 490, speed_m_s)
    for time_s, x_m in enumerate([*approach_m, *[gate_m] * stop_s, *exit_m], first_s):
        site.add_source((x_m, y_m), strength_cps, time_s, time_s + 1)


def add_traffic(site, first_s, truck_count, strengths_cps=(3, 10), stop_s=0):
    for index in range(truck_count):
        time_s = first_s + index * (GAP_S + stop_s) + int(site.generator.integers(30))
        strength_cps, speed_m_s = site.generator.uniform(*np.transpose([strengths_cps, (6, 12)]))
        add_truck(site, time_s, strength_cps, speed_m_s, stop_s)


def add_bursts(site, first_s, end_s):
    for time_s in range(first_s, end_s, 37):
        site.rates[time_s : time_s + 3, FAULTY_SLOT] += 100


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(
    ("strengths_cps", "stop_s"), [((3, 10), 0), ((1, 3), 0), ((3, 10), 30)], ids=str
)
def test_traffic_quarantines_no_detector_and_delays_no_alarm(strengths_cps, stop_s, seed):
    threat_s = START_S + 10 * (GAP_S + stop_s) + 240
    site = SyntheticSite(threat_s + 40 - START_S, seed)
    add_traffic(site, START_S + 60, 10, strengths_cps, stop_s)
    add_truck(site, threat_s, 10, 9)
    monitor, decisions = site.replay()
    faults = {fault for _, fault in monitor.get_health().detector_faults}
    assert faults.isdisjoint({DetectorFault.BURSTING, DetectorFault.HIGH})
    # It reaches the first detector after 13 s, and the third after 22 s.
    assert any(threat_s < item.time_s <= threat_s + 22 and item.sources for item in decisions)


def test_a_lagged_peak_counts_although_it_is_dropped_as_corrupt():
    site = SyntheticSite(500)
    for time_s in range(START_S + 100, START_S + 400, GAP_S):
        site.rates[time_s : time_s + 3, FAULTY_SLOT] += 60
        site.rates[time_s + 5, FAULTY_SLOT + 10] += 120
    faults = dict(site.replay()[0].get_health().detector_faults)
    assert faults == {FAULTY_SLOT + 10: DetectorFault.CORRUPT_READINGS}


def test_a_neighbor_with_frequent_corrupt_readings_prevents_no_quarantine():
    site = SyntheticSite(300)
    add_bursts(site, START_S + 100, site.end_s)
    counts = site.draw_counts()
    counts[START_S + 5 :: 29, FAULTY_SLOT + 10] = 65_535
    assert FAULTY_SLOT in site.replay(counts)[0].get_health().quarantined_slots


@pytest.mark.parametrize("seed", range(2))
def test_only_the_bursting_detector_beside_a_busy_road_is_quarantined(seed):
    site = SyntheticSite(800, seed)
    add_traffic(site, START_S + 60, 7)
    add_bursts(site, START_S + 200, site.end_s)
    assert site.replay()[0].get_health().quarantined_slots == (FAULTY_SLOT,)


@pytest.mark.parametrize("seed", range(2))
def test_traffic_does_not_extend_the_quarantine_of_a_recovered_detector(seed):
    """Its first hold is 8 minutes, which do not include the seconds in which trucks pass."""
    site = SyntheticSite(1200, seed)
    add_bursts(site, START_S + 30, START_S + 150)
    add_traffic(site, START_S + 200, 10)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(START_S + 400)
    assert monitor.get_health().quarantined_slots == (FAULTY_SLOT,)
    monitor.advance(site.end_s - 1)
    assert monitor.get_health().quarantined_slots == ()


def test_chance_does_not_keep_restarting_a_long_hold():
    """A detector's third quarantine as `bursting` lasts 7,680 s, or 240 tests."""
    site, slots = SyntheticSite(7900), range(1, 100, 8)
    counts = site.draw_counts()
    monitor = site.create_monitor(counts)
    for slot in slots:
        monitor.review.quarantines.add(slot, DetectorFault.BURSTING, START_S)
        monitor.review.history.state.quarantines[slot].count = 3
    monitor.add_counts(START_S, counts[START_S:])
    monitor.advance(START_S + 7600)
    assert len(monitor.get_health().quarantined_slots) == len(slots)
    monitor.advance(site.end_s - 1)
    assert len(monitor.get_health().quarantined_slots) <= 1
