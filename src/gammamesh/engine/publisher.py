"""Turns changes of a region's incidents and verdict into its sequence of decisions."""

import math

from msgspec.structs import replace

from gammamesh.engine.arrays import Point
from gammamesh.engine.evidence import build_batches
from gammamesh.engine.incidents import Incidents, Publication
from gammamesh.engine.verdict import Condition, choose_verdict
from gammamesh.engine.verification import Assessment
from gammamesh.model.decision import Cause, Decision, Reason, Verdict
from gammamesh.model.site import RegionLayout

COVERAGE_CHANGE = 0.15
"""A change of the covered or blind fraction by this much repeats a standing `clear`."""

DETAIL_INTERVAL_S = 60
"""The least time between two decisions that differ only in coverage, cause or items."""


_STANDING_REASONS = {
    Reason.SUSPECT,
    Reason.GATHERING_EVIDENCE,
    Reason.COVERAGE_LOST,
    Reason.NEIGHBOR_SOURCE,
    Reason.UNVERIFIED,
}
"""These can alternate every second during a backfill, so changes among them are spaced out."""


class Publisher:
    """`last` is the region's newest decision."""

    def __init__(self, layout: RegionLayout, incidents: Incidents) -> None:
        self._layout = layout
        self._incidents = incidents
        self.last: Decision | None = None

    @property
    def is_alarm(self) -> bool:
        return self.last is not None and self.last.verdict is Verdict.ALARM

    def publish_alarm(
        self, publication: Publication, assessment: Assessment, time_s: int
    ) -> Decision:
        tracks, reason = publication
        decision = self._build(
            Verdict.ALARM, reason or Reason.INCIDENT_UPDATED, None, assessment, time_s
        )
        citations = [track.citation for track in tracks if track.citation is not None]
        batches, checksum = build_batches(citations)
        if not batches and self.last is not None:
            batches, checksum = self.last.batches, self.last.evidence_checksum
        sources = self._incidents.publish(tracks, decision.sequence)
        self.last = replace(decision, sources=sources, batches=batches, evidence_checksum=checksum)
        return self.last

    def publish_condition(
        self, condition: Condition, suspect: Point | None, time_s: int
    ) -> Decision | None:
        """Return the decision of a region without an incident, if it differs from the last."""
        decision = self._build(*choose_verdict(condition), condition.assessment, time_s)
        if suspect is not None and decision.reason is Reason.SUSPECT:
            decision = replace(decision, suspect_m=(round(suspect[0], 2), round(suspect[1], 2)))
        if (
            self.last is not None
            and not self.is_alarm
            and not self._is_material(self.last, decision, time_s)
        ):
            return None
        self._incidents.publish([], decision.sequence)
        self.last = decision
        return decision

    def publish_without_incidents(
        self, reason: Reason, assessment: Assessment, time_s: int
    ) -> Decision:
        self.last = self._build(Verdict.UNDECIDED, reason, assessment.cause, assessment, time_s)
        self._incidents.publish([], self.last.sequence)
        return self.last

    def publish_notice(
        self, reason: Reason, cause: Cause, assessment: Assessment, time_s: int
    ) -> Decision:
        """Return a decision that logs an event and leaves the open incidents as they are."""
        decision = self._build(Verdict.UNDECIDED, reason, cause, assessment, time_s)
        if self.last is not None and self.is_alarm:
            sources = tuple(source for source in self.last.sources if source.merged_into is None)
            decision = replace(
                decision,
                verdict=Verdict.ALARM,
                cause=None,
                sources=sources or self.last.sources,
                batches=self.last.batches,
                evidence_checksum=self.last.evidence_checksum,
            )
        self.last = decision
        return decision

    def _is_material(self, last: Decision, decision: Decision, time_s: int) -> bool:
        if decision.reason is not last.reason:
            is_detail = decision.verdict is last.verdict and last.reason in _STANDING_REASONS
            if (
                is_detail
                and decision.reason in _STANDING_REASONS
                and time_s < last.time_s + DETAIL_INTERVAL_S / 4
            ):
                return False
            is_waiting = decision.reason is Reason.GATHERING_EVIDENCE
            return not (
                is_waiting
                and last.reason is Reason.SIGNAL_LOST
                and time_s < last.time_s + 3 * DETAIL_INTERVAL_S
            )
        if decision.suspect_m is not None and last.suspect_m is not None:
            return math.dist(decision.suspect_m, last.suspect_m) > 2 * self._layout.spacing_m
        coverage_change = max(
            abs(decision.covered_fraction - last.covered_fraction),
            abs(decision.blind_fraction - last.blind_fraction),
        )
        return time_s >= last.time_s + DETAIL_INTERVAL_S and (
            (decision.verdict is Verdict.CLEAR and coverage_change >= COVERAGE_CHANGE)
            or decision.cause is not last.cause
            or not self._are_same_items(last, decision)
        )

    def _are_same_items(self, last: Decision, decision: Decision) -> bool:
        return len(last.unverified) == len(decision.unverified) and all(
            any(
                math.dist((new.x_m, new.y_m), (old.x_m, old.y_m)) < old.radius_m
                for old in last.unverified
            )
            for new in decision.unverified
        )

    def _build(
        self,
        verdict: Verdict,
        reason: Reason,
        cause: Cause | None,
        assessment: Assessment,
        time_s: int,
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
            excluded_strength_cps=None if verdict is Verdict.ALARM else assessment.limit_cps,
            cause=cause,
            unverified=assessment.items,
        )
