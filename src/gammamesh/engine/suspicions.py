"""Holds each suspicion until its sequential test crosses a threshold.

The suspicion threshold only starts the test. It ends when the counts exclude a target source at
that position, or when a change, a quarantine or a track is accepted there.
"""

import math

from gammamesh.engine.arrays import Floats, Point
from gammamesh.engine.classifier import PEAK_REACH
from gammamesh.engine.fit import Estimate
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit
from gammamesh.engine.lifecycle import Event, Incident, State, Suspicion, apply_event
from gammamesh.engine.state import EngineState
from gammamesh.engine.tracker import Tracker
from gammamesh.engine.verification import Verifier
from gammamesh.model.decision import Cause, Decision, Verdict
from gammamesh.model.status import DetectorFault

MIN_HOLD_S = 60
"""[spec] For the radio and the operator: evidence that recurs within this time is one suspicion."""
MIN_EXPLAINING_CPS = 1.0
"""[physics] A distant change explains a suspicion if it adds this much to the nearest detector."""


class Suspicions:
    def __init__(
        self, geometry: Geometry, state: EngineState, tracker: Tracker, verifier: Verifier
    ) -> None:
        self._geometry, self._state = geometry, state
        self._tracker, self._verifier = tracker, verifier
        self._reach_m = PEAK_REACH * geometry.spacing_m
        self._known_keys = set(self._list_explanations())
        for incident, suspicion in self._list_held():  # a plan revision may have moved the bounds
            if geometry.get_distance_outside_m(suspicion.point) > geometry.spacing_m:
                self._end(incident)

    def get_newest(self) -> Suspicion | None:
        held = (suspicion for _, suspicion in self._list_held())
        return max(held, key=lambda suspicion: suspicion.last_s, default=None)

    def update(self, evidence: tuple[Point, Cause] | None, fit: Fit) -> None:
        """Take the `evidence` of a review, and end the suspicions that the review has explained."""
        explanations = self._list_explanations()
        new = {key: explanations[key] for key in explanations.keys() - self._known_keys}
        self._known_keys, held = set(explanations), self._list_held()
        for key, (point, excess) in new.items():
            explained = [
                item for item, suspicion in held if self._explains(point, excess, suspicion)
            ]
            for incident in explained:
                self._end(incident)
            is_inside = self._geometry.get_distance_outside_m(point) < 0
            if key[-1] is DetectorFault.HIGH and is_inside and not explained:
                # A step that is refuted in its first review is a suspect until the next one.
                self._hold(point, Cause.DETECTOR, self._state.time_s, fit)
                self._known_keys.remove(key)
        if evidence is not None:
            self._hold(*evidence, self._state.time_s, fit)

    def end_excluded(self, fit: Fit) -> None:
        for incident, (point, _, onset, last_s) in self._list_held():
            is_due = last_s + MIN_HOLD_S <= self._state.time_s
            if is_due and self._verifier.is_excluded(fit, point, onset):
                self._end(incident)

    def apply_decision(self, decision: Decision) -> None:
        """Hold what the logged `decision` suspects, and drop what its leader has since excluded."""
        if decision.suspect_m is not None:
            cause = decision.cause or Cause.POSSIBLE_SOURCE
            self._hold(decision.suspect_m, cause, decision.time_s, None)
        for incident, suspicion in self._list_held():
            if decision.verdict is Verdict.CLEAR and suspicion.last_s < decision.time_s:
                self._end(incident)

    def _explains(self, point: Point, excess: Floats | None, suspicion: Suspicion) -> bool:
        slot = self._geometry.compute_distances_m(suspicion.point).argmin()
        is_reached = excess is not None and bool(excess[slot] >= MIN_EXPLAINING_CPS)
        return is_reached or math.dist(point, suspicion.point) < self._reach_m

    def _list_held(self) -> list[tuple[Incident, Suspicion]]:
        return [(item, item.suspicion) for item in self._state.incidents if item.suspicion]

    def _list_explanations(self) -> dict[tuple[object, ...], tuple[Point, Floats | None]]:
        """Return the position and excess of each start or end of a change, and each quarantine."""
        state = self._state
        explanations: dict[tuple[object, ...], tuple[Point, Floats | None]] = {
            (key, change.end): (change.point, change.excess)
            for key, change in state.changes.items()
        }
        for slot, quarantine in state.quarantines.items():
            key = slot, quarantine.first_s, quarantine.fault
            explanations[key] = self._geometry.get_point(slot), None
        return explanations

    def _hold(self, point: Point, cause: Cause, time_s: int, fit: Fit | None) -> None:
        """Without a `fit` that shows the onset, it may be anywhere in the open history."""
        state, geometry = self._state, self._geometry
        onset = min(int(state.edges_s[0]), time_s), time_s + 1
        nearby = [
            pair for pair in self._list_held() if math.dist(pair[1].point, point) < self._reach_m
        ]
        if nearby:
            incident, held = nearby[0]
            onset, time_s = held.onset, max(time_s, held.last_s)
            cause = held.cause if held.cause is Cause.POSSIBLE_SOURCE else cause
        else:
            state.incidents.append(incident := Incident(state=State.SUSPECT, since_s=time_s))
        if fit is not None:
            unit_source = Estimate(point, 0.0, 1.0, 0.0, 0.0, geometry.attenuation_per_m)
            onset = self._tracker.find_start(unit_source, fit, onset)
        incident.suspicion = Suspicion(point, cause, onset, time_s)

    def _end(self, incident: Incident) -> None:
        incident.suspicion = None
        apply_event(incident, Event.VANISHED, self._state.time_s)
