"""Builders and checks that test_lifecycle.py shares with other modules."""

import numpy as np

from gammamesh.engine import Geometry
from gammamesh.engine.detection.fit import Estimate, predict_excess
from gammamesh.engine.incidents.events import Incidents
from gammamesh.engine.incidents.evidence import CitedReadings
from gammamesh.engine.incidents.identity import IncidentRegistry
from gammamesh.engine.incidents.publisher import Publisher
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.verdict.table import Condition
from gammamesh.engine.verdict.verification import Assessment
from tests.engine.builders.lifecycle import GEOMETRY, LAYOUT
from tests.engine.synthetic import CONFIG


def build_estimate(point):
    return Estimate(point, 8.0, 10.0, 0.1, 50.0, GEOMETRY.attenuation_per_m)


class ScriptedReplica:
    """`Incidents` and `Publisher`, with a tracker and a history that the test controls."""

    def __init__(self, state, layout=LAYOUT):
        geometry = GEOMETRY if layout is LAYOUT else Geometry(layout, CONFIG)
        self.state, self.fading = state, set()
        registry = IncidentRegistry(geometry, state, self)
        self.incidents = Incidents(layout, geometry, state, self, registry)
        self.publisher = Publisher(layout, geometry, state, self, self.incidents)

    @property
    def end_s(self):
        return self.state.time_s + 1

    def read_counts(self, first_s, end_s):
        return np.full((end_s - first_s, GEOMETRY.slot_count), 30, np.int32)

    def add_track(self, estimate, steps, start, first_s, last_s, is_external=False):
        signal, time_s = predict_excess(GEOMETRY, estimate), self.state.time_s
        times_s = {"first_s": first_s, "last_s": last_s, "found_s": time_s, "changed_s": first_s}
        track = Track(state=TrackState.STANDING, estimate=estimate, signal=signal, **times_s)
        self.state.tracks.append(track)
        return track

    def support(self, track):
        track.last_s = time_s = self.state.time_s
        track.citation = CitedReadings(np.arange(3), time_s, np.full((1, 3), 30, np.int32))

    def discard(self, track):
        self.state.tracks.remove(track)

    def replace_estimate(self, track, estimate, span, fit):
        track.estimate, track.citation = estimate, None

    def start_motion(self, track, velocity_m_s):
        track.state = TrackState.MOVING

    def find_start(self, estimate, fit, default):
        return default

    def is_fading(self, track):
        return track in self.fading

    def is_fringe(self, track, excess, onset):
        return False

    def is_in_view(self, track):
        return False

    def review(self):
        self.incidents.dequeue_due_reports(self)
        if self.incidents.has_pending_reports:
            self.incidents.apply_neighbor_reports(self)
        while self.incidents.merge_tracks():
            pass
        self.incidents.update()

    def publish(self, reason):
        self.incidents.assign_ownership(self)
        if self.publisher.list_incidents():
            return self.publisher.publish_alarm(Assessment(), reason)
        return self.publisher.publish_condition(Condition(Assessment()), None, reason)

    def apply_decision(self, decision):
        self.publisher.last = decision
        self.incidents.queue_decision(decision, self)


def run_reviews(replica, duration_s):
    """Return the decisions of `duration_s` in which the counts support each standing track."""
    decisions = []
    for _ in range(duration_s // 2):
        replica.state.time_s += 2
        for track in replica.state.tracks:
            if track.citation and track.state is TrackState.STANDING:
                replica.support(track)
        replica.review()
        decisions += filter(None, [replica.publish(None)])
    return decisions
