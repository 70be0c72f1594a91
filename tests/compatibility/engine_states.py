"""Loads the files of record_engine_state.py through the engine's interface."""

import math

import msgspec

from gammamesh.engine import RegionMonitor
from gammamesh.protocol.codec.decision_codec import decode_decision
from tests.compatibility.record_engine_state import RECORDED_S, REPORT, get_state_path
from tests.engine.synthetic import CONFIG

FULL, COMPACT = 0, 1
"""Indexes of a node's checkpoint, and of the snapshot that it sends over the radio."""


def read_recording(release, scenario):
    """Return the release's exported states and its decisions."""
    recorded = msgspec.msgpack.decode(get_state_path(release, scenario).read_bytes())
    return recorded["states"], [decode_decision(data, 0) for data in recorded["decisions"]]


def resume_monitor(site, counts, state, last_decision, time_s=RECORDED_S):
    """Return a monitor that has all of `counts`, and has followed its log through `time_s`."""
    monitor = RegionMonitor(site.layout, CONFIG, state)
    monitor.apply_decision(last_decision)
    monitor.observe_neighbor(1, (REPORT,))
    monitor.add_counts(monitor.resume_s, counts[monitor.resume_s :])
    monitor.advance_as_follower(time_s)
    return monitor


def find_incident(decisions, point):
    sources = [source for decision in decisions for source in decision.sources]
    (incident,) = {s.incident for s in sources if math.dist((s.x_m, s.y_m), point) < 25}
    return incident
