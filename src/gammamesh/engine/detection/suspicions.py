"""Holds each suspicion until its sequential test crosses a threshold.

The suspicion threshold only starts the test. It ends when the counts exclude a target source at
that position, or when a source is accepted there. A quarantine takes the suspect
detector out of the test, and the others must still exclude the source.
"""

import math
from collections.abc import Sequence

import numpy as np

from gammamesh.engine.arrays import Point, Span
from gammamesh.engine.background.changes import Change, ChangeKind
from gammamesh.engine.background.history import Fit
from gammamesh.engine.detection.classifier import PEAK_REACH
from gammamesh.engine.detection.fit import Estimate
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.lifecycle import Event, Incident, State, Suspicion, apply_event
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.tracker import Tracker
from gammamesh.engine.verdict.unverified import (
    ITEM_REACH,
    MAX_ITEM_COUNT,
    build_item,
    find_accepted,
    find_item,
)
from gammamesh.engine.verdict.verification import Verifier
from gammamesh.model.decision import Cause, Decision, UnverifiedItem, Verdict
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
        self._known_keys = self._list_keys()
        for incident, suspicion in self._list_held():  # a plan revision may have moved the bounds
            if geometry.get_distance_outside_m(suspicion.point) > geometry.spacing_m:
                self._end(incident)

    def get_newest(self) -> Suspicion | None:
        held = (suspicion for _, suspicion in self._list_held())
        return max(held, key=lambda suspicion: suspicion.last_s, default=None)

    def find_current(self, items: Sequence[UnverifiedItem]) -> Point | None:
        """Return the newest suspicion outside `items` that no track has been found since.

        The rise of a moving source is a suspicion until its track explains it.
        """
        found_s = max((track.found_s for track in self._state.tracks), default=0)
        held = [item for _, item in self._list_held() if not find_item(items, item.point)]
        newest = max(held, key=lambda suspicion: suspicion.last_s, default=None)
        return newest.point if newest and newest.last_s >= found_s else None

    def list_items(
        self,
        listed: Sequence[UnverifiedItem],
        logged: Sequence[UnverifiedItem],
        suspect: Point | None,
    ) -> tuple[UnverifiedItem, ...]:
        """Return `listed`, and a circle for each lasting suspicion that they do not hold.

        The one at the verdict's `suspect` needs none, unless it has one among `logged`. Such a
        circle stays while the suspicion is near its center, because an operator's finding names it.
        """
        radius_m, added = ITEM_REACH * self._geometry.spacing_m, list[UnverifiedItem]()
        for point, cause, onset, _ in self._list_lasting():
            known = find_item(logged, point)
            if find_item((*listed, *added), point) or (point == suspect and not known):
                continue
            is_centered = known and math.dist((known.x_m, known.y_m), point) <= radius_m / 2
            if known and is_centered and not self._is_accepted(point, known.since_s):
                added.append(known)
            elif not self._is_accepted(point, onset[0]):
                added.append(build_item(point, radius_m, onset[0], cause))
        return *listed, *sorted(added[:MAX_ITEM_COUNT], key=lambda item: (item.since_s, item.x_m))

    def _list_lasting(self) -> list[Suspicion]:
        """Return those whose evidence has lasted or whose exclusion is overdue, newest first."""
        lasting = (
            suspicion
            for incident, suspicion in self._list_held()
            if suspicion.last_s >= incident.since_s + MIN_HOLD_S
            or self._state.time_s >= incident.since_s + PARAMETERS.covered_deadline_s
        )
        return sorted(lasting, key=lambda suspicion: -suspicion.last_s)

    def _is_accepted(self, point: Point, onset_s: int) -> bool:
        acceptances = self._state.acceptances.values()
        return bool(find_accepted(self._geometry, acceptances, np.array([point]), onset_s)[0])

    def update(self, evidence: Sequence[tuple[Point, Cause]], fit: Fit) -> None:
        """Take the `evidence` of a review, and end the suspicions that the review has explained."""
        state, geometry = self._state, self._geometry
        known_keys, self._known_keys = self._known_keys, self._list_keys()
        for key, change in state.changes.items():
            for incident, suspicion in self._list_held():
                if (key, change.end) not in known_keys and self._explains(change, suspicion):
                    self._end(incident)
        for slot, item in state.quarantines.items():
            is_new = item.fault is DetectorFault.HIGH and (slot, item.first_s) not in known_keys
            if is_new and geometry.own[slot]:  # it may have been refuted in its first review
                self._hold(geometry.get_point(slot), Cause.DETECTOR, state.time_s, fit)
        for index, (point, cause) in enumerate(evidence):
            if all(math.dist(point, stronger) >= self._reach_m for stronger, _ in evidence[:index]):
                self._hold(point, cause, state.time_s, fit)

    def end_excluded(self, fit: Fit) -> None:
        for incident, (point, _, onset, last_s) in self._list_held():
            # An onset before the verified time can no longer be tested, so its evidence must lapse.
            hold_s = MIN_HOLD_S if onset[0] >= fit.edges_s[0] else PARAMETERS.slow_deadline_s
            is_due = last_s + hold_s <= self._state.time_s
            if is_due and (
                self._is_misfit(point, onset)
                or self._verifier.is_excluded(fit, point, self._widen_onset(point, onset))
            ):
                self._end(incident)

    def _widen_onset(self, point: Point, onset: Span) -> Span:
        """Return `onset`, extended to the end of each source near `point` that stayed beyond it.

        The counts after an onset must exclude a source, and those of such a stay cannot.
        """
        ends_s = (
            change.end[1]
            for change in self._state.changes.values()
            if change.kind is ChangeKind.SOURCE
            and change.end is not None
            and math.dist(change.point, point) < self._reach_m
            and change.start[0] <= onset[1]
        )
        return onset[0], max([onset[1], *ends_s])

    def _is_misfit(self, point: Point, onset: Span) -> bool:
        """Return whether a standing source near `point` arrived within `onset`.

        Evidence that has lapsed there was an error of that source's first estimates.
        """
        return any(
            change.kind is ChangeKind.SOURCE
            and change.end is None
            and math.dist(change.point, point) < self._reach_m
            and change.start[0] <= onset[1]
            and onset[0] <= change.start[1]
            for change in self._state.changes.values()
        )

    def apply_decision(self, decision: Decision) -> None:
        """Hold what the logged `decision` suspects, and drop what its leader has since excluded."""
        if decision.suspect_m is not None:
            cause = decision.cause or Cause.POSSIBLE_SOURCE
            self._hold(decision.suspect_m, cause, decision.time_s, None)
        for incident, suspicion in self._list_held():
            if decision.verdict is Verdict.CLEAR and suspicion.last_s < decision.time_s:
                self._end(incident)

    def _explains(self, change: Change, suspicion: Suspicion) -> bool:
        """Only a standing source does. With any other change, the counts must exclude one."""
        if change.kind is not ChangeKind.SOURCE or change.end is not None:
            return False
        slot = self._geometry.compute_distances_m(suspicion.point).argmin()
        is_near = math.dist(change.point, suspicion.point) < self._reach_m
        return is_near or bool(change.excess[slot] >= MIN_EXPLAINING_CPS)

    def _list_held(self) -> list[tuple[Incident, Suspicion]]:
        return [(item, item.suspicion) for item in self._state.incidents if item.suspicion]

    def _list_keys(self) -> set[tuple[int, Span | int | None]]:
        """Return a key for each start or end of a change, and for each quarantine."""
        changes, quarantines = self._state.changes.items(), self._state.quarantines.items()
        return {(key, change.end) for key, change in changes} | {
            (slot, quarantine.first_s) for slot, quarantine in quarantines
        }

    def _hold(self, point: Point, cause: Cause, time_s: int, fit: Fit | None) -> None:
        """Without a `fit` that shows the onset, it is within the slow deadline."""
        state, geometry = self._state, self._geometry
        onset = max(int(state.edges_s[0]), time_s - PARAMETERS.slow_deadline_s), time_s + 1
        nearby = [
            pair for pair in self._list_held() if math.dist(pair[1].point, point) < self._reach_m
        ]
        if nearby:
            incident, held = nearby[0]
            onset, time_s = held.onset, max(time_s, held.last_s)
            if held.cause is Cause.POSSIBLE_SOURCE:  # a quarantine does not locate that source
                point, cause = held.point if cause is Cause.DETECTOR else point, held.cause
        else:
            state.incidents.append(incident := Incident(state=State.SUSPECT, since_s=time_s))
        if fit is not None:
            unit_source = Estimate(point, 0.0, 1.0, 0.0, 0.0, geometry.attenuation_per_m)
            onset = self._tracker.find_start(unit_source, fit, onset)
        incident.suspicion = Suspicion(point, cause, onset, time_s)

    def _end(self, incident: Incident) -> None:
        incident.suspicion = None
        apply_event(incident, Event.VANISHED, self._state.time_s)
