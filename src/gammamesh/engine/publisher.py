"""Turns changes of a region's incidents and verdict into its sequence of decisions."""

import math
from collections import deque

import msgspec

from gammamesh.engine.arrays import Point
from gammamesh.engine.assessment import Assessment
from gammamesh.engine.evidence import build_batches
from gammamesh.engine.incidents import Incidents, Publication
from gammamesh.engine.verdict import Condition, choose_verdict
from gammamesh.model.decision import Decision, Reason, Verdict
from gammamesh.model.site import RegionLayout

COVERAGE_CHANGE = 0.15
"""A change of the covered or blind fraction by this much repeats a standing `clear`."""

COVERAGE_INTERVAL_S = 60

FLAP_COUNT, FLAP_WINDOW_S = 3, 900
"""After this many separate suspicions within the window, `suspect` stands between them.

A bursting detector would otherwise log two decisions for each burst.
"""


class Publisher:
    """`last` is the region's newest decision."""

    def __init__(self, layout: RegionLayout, incidents: Incidents) -> None:
        self._layout = layout
        self._incidents = incidents
        self._suspicion_times_s: deque[int] = deque(maxlen=FLAP_COUNT)
        self._has_suspect = False
        self.last: Decision | None = None

    @property
    def is_alarm(self) -> bool:
        return self.last is not None and self.last.verdict is Verdict.ALARM

    def publish_alarm(
        self, publication: Publication, assessment: Assessment, time_s: int
    ) -> Decision:
        tracks, reason = publication
        decision = self._build(Verdict.ALARM, reason or Reason.INCIDENT_UPDATED, assessment, time_s)
        citations = [track.citation for track in tracks if track.citation is not None]
        batches, checksum = build_batches(citations)
        if not batches and self.last is not None:
            batches, checksum = self.last.batches, self.last.evidence_checksum
        self.last = msgspec.structs.replace(
            decision,
            sources=self._incidents.publish(tracks, decision.sequence, time_s),
            batches=batches,
            evidence_checksum=checksum,
        )
        return self.last

    def publish_condition(
        self, condition: Condition, suspect: Point | None, time_s: int
    ) -> Decision | None:
        """Return the decision of a region without an incident, if it differs from the last."""
        verdict, reason = choose_verdict(condition)
        if self._track_flapping(reason, time_s):
            return None
        suspect_m = None
        if suspect is not None and reason is Reason.SUSPECT:
            suspect_m = round(suspect[0], 2), round(suspect[1], 2)
        decision = self._build(verdict, reason, condition.assessment, time_s, suspect_m)
        if (
            self.last is not None
            and not self.is_alarm
            and not self._is_material(self.last, decision, time_s)
        ):
            return None
        self._incidents.publish([], decision.sequence, time_s)
        self.last = decision
        return decision

    def publish_gap(self, assessment: Assessment, first_s: int, last_s: int) -> Decision:
        decision = self._build(Verdict.UNDECIDED, Reason.EVIDENCE_GAP, assessment, last_s)
        if self.last is not None and self.is_alarm:
            sources = tuple(source for source in self.last.sources if source.merged_into is None)
            decision = msgspec.structs.replace(
                decision,
                verdict=Verdict.ALARM,
                sources=sources or self.last.sources,
                batches=self.last.batches,
                evidence_checksum=self.last.evidence_checksum,
            )
        self.last = msgspec.structs.replace(decision, gap_s=(first_s, last_s))
        return self.last

    def _track_flapping(self, reason: Reason, time_s: int) -> bool:
        """Return whether a standing `suspect` is kept in place of `reason`."""
        times_s = self._suspicion_times_s
        if reason is Reason.SUSPECT and not self._has_suspect:
            times_s.append(time_s)
        self._has_suspect = reason is Reason.SUSPECT
        return (
            reason in (Reason.SOURCE_EXCLUDED, Reason.GATHERING_EVIDENCE)
            and self.last is not None
            and self.last.reason is Reason.SUSPECT
            and len(times_s) == FLAP_COUNT
            and time_s - times_s[0] < FLAP_WINDOW_S
        )

    def _is_material(self, last: Decision, decision: Decision, time_s: int) -> bool:
        if time_s < last.time_s:
            return False  # a new leader is rescoring seconds that the log already speaks for
        if decision.reason is not last.reason:
            is_waiting = decision.reason is Reason.GATHERING_EVIDENCE
            return not (is_waiting and last.reason is Reason.SIGNAL_LOST)
        if decision.suspect_m is not None and last.suspect_m is not None:
            return math.dist(decision.suspect_m, last.suspect_m) > 2 * self._layout.spacing_m
        change = max(
            abs(decision.covered_fraction - last.covered_fraction),
            abs(decision.blind_fraction - last.blind_fraction),
        )
        is_due = decision.time_s >= last.time_s + COVERAGE_INTERVAL_S
        return decision.verdict is Verdict.CLEAR and is_due and change >= COVERAGE_CHANGE

    def _build(
        self,
        verdict: Verdict,
        reason: Reason,
        assessment: Assessment,
        time_s: int,
        suspect_m: Point | None = None,
    ) -> Decision:
        return Decision(
            region=self._layout.region,
            sequence=self.last.sequence + 1 if self.last else 1,
            time_s=max(time_s, self.last.time_s) if self.last else time_s,
            verdict=verdict,
            reason=reason,
            covered_fraction=round(assessment.covered_fraction, 3),
            slow_fraction=round(assessment.slow_fraction, 3),
            blind_fraction=round(assessment.blind_fraction, 3),
            suspect_m=suspect_m,
        )
