"""Builders and checks that test_incidents.py shares with other modules."""

from gammamesh.engine import RegionMonitor
from tests.engine.synthetic import CONFIG


def restart_monitor(site, state, decision, counts):
    monitor = RegionMonitor(site.layout, CONFIG, state)
    monitor.apply_decision(decision)
    monitor.add_counts(monitor.resume_s, counts[monitor.resume_s :])
    return monitor
