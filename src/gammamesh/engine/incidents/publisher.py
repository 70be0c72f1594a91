"""Turns changes of a region's incidents and verdict into its sequence of decisions."""

import math
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from gammamesh.engine.arrays import Point
from gammamesh.engine.background.history import History
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.incidents.association import GRACE_S, LATE_S, widen_estimate
from gammamesh.engine.incidents.events import REVISION_S, Incidents
from gammamesh.engine.incidents.evidence import CitedReadings, build_citation, convert_to_source
from gammamesh.engine.incidents.lifecycle import (
    END_REASONS,
    LISTED_STATES,
    Incident,
    State,
    build_incident_id,
)
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.state.structures import EngineState
from gammamesh.engine.tracking.track import Track, TrackState
from gammamesh.engine.verdict.table import Condition, choose_verdict
from gammamesh.engine.verdict.verification import Assessment
from gammamesh.model.citations import attach_citations, find_citation, list_citations
from gammamesh.model.decision import (
    RISE_TOLERANCE_S,
    Cause,
    Citation,
    Decision,
    EndedIncident,
    EndReason,
    Reason,
    Source,
    UnverifiedItem,
    Verdict,
)
from gammamesh.model.site import RegionLayout

COVERAGE_CHANGE = 0.15
"""[spec] A change of the covered or blind fraction by this much repeats a standing `clear`."""
DETAIL_INTERVAL_S, REASON_INTERVAL_S, UPDATE_INTERVAL_S = 60, 15, 4
"""[spec] For the radio: the least time between decisions that differ only in coverage, cause,
items or an alarm's suspect; only in one of `_STANDING_REASONS`; only in an estimate."""
SUSPECT_STEP, POSITION_STEP, RADIUS_STEP = 2.0, 0.25, 0.05
"""[spec] In spacings: the least changes of a suspect's position, a source's, and its radius."""
MIN_STRENGTH_CHANGE, STRENGTH_CHANGE_SIGMAS = 0.3, 2.5
"""[spec] A change of the log strength is published once it exceeds both."""
SOURCES_PER_UPDATE_INTERVAL = 8
"""[spec] For the radio: each further group of this many sources adds UPDATE_INTERVAL_S."""
MAX_GAP_COUNT = 2400
"""[spec] Of the citations that one decision encodes, unless it has only one: about 1.5 kB."""
FREE_GAP_COUNT, GAPS_PER_S = 100, 60
"""[spec] A citation with more gaps is renewed only for a material change, and at this rate."""

_STANDING_REASONS = {
    Reason.SUSPECT,
    Reason.GATHERING_EVIDENCE,
    Reason.COVERAGE_LOST,
    Reason.NEIGHBOR_SOURCE,
    Reason.UNVERIFIED,
}
"""These can alternate every second during a backfill."""


def restate_decision(last: Decision | None, region: int, reason: Reason, time_s: int) -> Decision:
    """Return the successor of `last`, with its verdict and open incidents. It needs no engine."""
    if last is None:
        return _build_decision(None, region, Verdict.UNDECIDED, reason, None, Assessment(), time_s)
    sources = tuple(source for source in last.sources if source.merged_into is None)
    pairs = zip(last.sources, list_citations(last), strict=True)
    citations = [citation for source, citation in pairs if source.merged_into is None]
    merged = [source.incident for source in last.sources if source.merged_into]
    decision = replace(
        last,
        sequence=last.sequence + 1,
        time_s=max(time_s, last.time_s),
        reason=reason,
        sources=sources,
        ended=tuple(EndedIncident(incident=item, reason=EndReason.MERGED) for item in merged),
        gap_s=None,
        acceptance=None,
    )
    decision = attach_citations(decision, citations)
    return mark_outage(decision) if merged and not sources else decision


def mark_outage(decision: Decision) -> Decision:
    """Return `decision` for a region that lacks evidence. An alarm stays one."""
    verdict, cause = (
        (Verdict.ALARM, None) if decision.sources else (Verdict.UNDECIDED, Cause.OUTAGE)
    )
    return replace(decision, verdict=verdict, cause=cause, excluded_strength_cps=None)


def _build_decision(
    last: Decision | None,
    region: int,
    verdict: Verdict,
    reason: Reason,
    cause: Cause | None,
    assessment: Assessment,
    time_s: int,
) -> Decision:
    return Decision(
        region=region,
        sequence=last.sequence + 1 if last else 1,
        time_s=max(time_s, last.time_s) if last else time_s,
        verdict=verdict,
        reason=reason,
        covered_fraction=round(assessment.covered_fraction, 3),
        slow_fraction=round(assessment.slow_fraction, 3),
        blind_fraction=round(assessment.blind_fraction, 3),
        excluded_strength_cps=None if verdict is Verdict.ALARM else assessment.limit_cps,
        cause=cause,
        unverified=assessment.items,
        epoch=last.epoch if last else 0,
    )


class Publisher:
    """`last` is the region's newest decision."""

    def __init__(
        self,
        layout: RegionLayout,
        geometry: Geometry,
        state: EngineState,
        history: History,
        incidents: Incidents,
    ) -> None:
        self._layout, self._geometry, self._state = layout, geometry, state
        self._history, self._incidents = history, incidents
        self.last: Decision | None = None
        self._renewal_due_s = 0
        """When a citation with over FREE_GAP_COUNT gaps may next be renewed."""

    @property
    def is_alarm(self) -> bool:
        return self.last is not None and self.last.verdict is Verdict.ALARM

    def list_incidents(self) -> list[Incident]:
        """Return the incidents of the next decision. A merged one is listed once more."""
        return [
            item
            for item in self._state.incidents
            if (item.state in LISTED_STATES and (item.record or _get_citation(item)))
            or (item.state is State.MERGED and item.record and not item.record.merged_into)
        ]

    def has_unpublished_incidents(self) -> bool:
        """Return whether the last decision had no room for the citation of a new incident."""
        return any(item.record is None for item in self.list_incidents())

    def list_ended(self) -> tuple[EndedIncident, ...]:
        listed = self.list_incidents()
        return tuple(
            EndedIncident(
                incident=item.record.incident,
                reason=END_REASONS.get(item.state, EndReason.SIGNAL_LOST),
                acceptance_key=item.acceptance_key,
                unseen_s=self._compute_unseen_s(item),
            )
            for item in self._state.incidents
            if item.record and item not in listed
        )

    def _compute_unseen_s(self, incident: Incident) -> int:
        """Return the time since the earliest second in which a lost source may have left."""
        state, track = self._state, incident.track
        if track is None or track.state is not TrackState.ENDED or incident.state in END_REASONS:
            return 0
        changes = (state.changes[key] for key in state.changes.keys() & track.earlier_change_ids)
        last_s = max([track.last_s, *(change.end[0] for change in changes if change.end)])
        return max(int(state.time_s - last_s), 0)

    def publish_alarm(self, assessment: Assessment, reason: Reason | None) -> Decision | None:
        """Return the decision that lists the incidents, for `reason` or a material change."""
        listed = self.list_incidents()
        if (reason := reason or self._find_alarm_reason(listed, assessment)) is None:
            return None
        decision = self._build(Verdict.ALARM, reason, None, assessment)
        decision = replace(decision, suspect_m=_round_point(assessment.suspect_point))
        renewed = self._select_citations(listed)
        listed = [item for item in listed if item.record or item in renewed]
        for index, incident in enumerate(item for item in listed if item.id is None):
            incident.id = build_incident_id(decision, index)
        sources, citations = zip(
            *(self._describe_incident(item, renewed.get(item), decision) for item in listed),
            strict=True,
        )
        return self._commit(attach_citations(replace(decision, sources=sources), citations))

    def publish_condition(
        self, condition: Condition, suspect: Point | None, reason: Reason | None
    ) -> Decision | None:
        """Return the decision of a region that lists nothing, for `reason` or a material change."""
        assessment = condition.assessment
        if reason is not None:
            return self._commit(
                self._build(Verdict.UNDECIDED, reason, assessment.cause, assessment)
            )
        decision = self._build(*choose_verdict(condition), assessment)
        if decision.reason is Reason.SUSPECT:
            decision = replace(decision, suspect_m=_round_point(suspect))
        last = None if self.is_alarm else self.last
        is_material = last is None or self._is_material(last, decision, self._state.time_s)
        return self._commit(decision) if is_material else None

    def _build(
        self, verdict: Verdict, reason: Reason, cause: Cause | None, assessment: Assessment
    ) -> Decision:
        region, time_s = self._layout.region, self._state.time_s
        decision = _build_decision(self.last, region, verdict, reason, cause, assessment, time_s)
        return replace(decision, ended=self.list_ended())

    def _commit(self, decision: Decision) -> Decision:
        self.last = decision
        self._incidents.apply_decision(decision, None)
        return decision

    def _find_alarm_reason(self, listed: list[Incident], assessment: Assessment) -> Reason | None:
        time_s, last = self._state.time_s, self.last
        new = [item for item in listed if item.record is None]
        if any(item.state is State.MERGED for item in listed):
            return Reason.INCIDENT_MERGED
        if any(item.report is None for item in new):
            is_past = all(item.track and _is_past(item.track) for item in new)
            return Reason.PAST_SOURCE if is_past else Reason.THRESHOLD_CROSSED
        if last is None or new or self.list_ended():
            return Reason.INCIDENT_UPDATED
        interval_s = UPDATE_INTERVAL_S * math.ceil(len(listed) / SOURCES_PER_UPDATE_INTERVAL)
        is_due = time_s >= last.time_s + interval_s and any(
            self._has_changed(item) and self._can_renew(item) for item in listed
        )
        if time_s >= last.time_s + DETAIL_INTERVAL_S:
            is_due |= not _are_same_items(last.unverified, assessment.items)
            is_due |= not self._is_same_suspect(last.suspect_m, assessment.suspect_point)
        return Reason.INCIDENT_UPDATED if is_due else None

    def _is_frozen(self, incident: Incident) -> bool:
        """Return whether the record of `incident` stands, because its source may have left."""
        is_revisable = incident.track is not None and self._incidents.is_revisable(incident.track)
        return not (incident.state is State.OPEN or is_revisable)

    def _can_renew(self, incident: Incident) -> bool:
        """Return whether the radio has room for the track's citation in place of the record's."""
        readings = _get_citation(incident)
        if readings is None or self._is_frozen(incident):
            return False
        return readings.count_gaps() <= FREE_GAP_COUNT or (
            self._state.time_s >= self._renewal_due_s and self._has_changed(incident)
        )

    def _select_citations(self, listed: list[Incident]) -> dict[Incident, CitedReadings]:
        """Return the incidents that get a new estimate, each with the readings behind it.

        Any other keeps its record. If it has none, the next decision lists it.
        """
        selected: dict[Incident, CitedReadings] = {}
        gap_total, time_s = 0, self._state.time_s
        for incident in sorted(listed, key=self._rank_incident):
            readings, track = _get_citation(incident), incident.track
            if not (readings and track) or (incident.record and not self._can_renew(incident)):
                continue
            if incident.record is None and track.changed_s == track.first_s:
                readings = self._extend_citation(readings, track)
            gap_count = readings.count_gaps()
            if not selected or gap_total + gap_count <= MAX_GAP_COUNT:
                selected[incident], gap_total = readings, gap_total + gap_count
                if gap_count > FREE_GAP_COUNT:
                    self._renewal_due_s = max(self._renewal_due_s, time_s + gap_total // GAPS_PER_S)
        return selected

    def _rank_incident(self, incident: Incident) -> tuple[bool, bool, int]:
        """New incidents come first, and then the changed ones, from the oldest record on."""
        record = incident.record
        return record is not None, not self._has_changed(incident), record.last_s if record else 0

    def _has_changed(self, incident: Incident) -> bool:
        record, track, spacing_m = incident.record, incident.track, self._layout.spacing_m
        citation = _get_citation(incident)
        if not (record and track and citation) or self._is_frozen(incident):
            return False
        estimate = widen_estimate(self._geometry, track)
        is_moving = track.state is TrackState.MOVING
        distance_m = math.dist(estimate.point, (record.x_m, record.y_m))
        travel_m = math.hypot(*track.velocity_m_s) * (citation.last_s - record.last_s)
        strength_change = abs(math.log(estimate.strength_cps / record.strength_cps))
        is_sharper = estimate.radius_m < record.radius_m / 2 - RADIUS_STEP * spacing_m
        # A new leader may have located the source far better, from about the same seconds.
        is_current = citation.last_s > record.last_s - GRACE_S * is_sharper
        is_current |= self._incidents.is_revisable(track)
        return is_current and (
            record.last_s < track.found_s + REVISION_S <= citation.last_s
            or is_moving != record.is_moving
            or distance_m > max(estimate.radius_m - travel_m, POSITION_STEP * spacing_m)
            or is_sharper
            or _find_rise_time_s(track, record) > record.risen_s
            or _may_be_fault(track, record) != record.may_be_fault
            or strength_change > max(STRENGTH_CHANGE_SIGMAS * estimate.log_sd, MIN_STRENGTH_CHANGE)
        )

    def _describe_incident(
        self, incident: Incident, readings: CitedReadings | None, decision: Decision
    ) -> tuple[Source, Citation]:
        """Return its entries in `decision`. Without `readings`, those of the last one stand."""
        record, track = incident.record, incident.track
        previous = find_citation(self.last, record.incident) if self.last and record else None
        if record and readings is None:
            merged_into = incident.merged_into if incident.state is State.MERGED else None
            previous = previous or Citation(decision.sequence)
            return replace(record, merged_into=merged_into), previous
        assert track and readings and incident.id, "`list_incidents` requires a record or citation"
        citation = build_citation(readings, decision.sequence, self._geometry)
        is_same_incident = record is not None and record.incident == incident.id
        if is_same_incident and previous:
            repeated = replace(citation, sequence=previous.sequence)
            citation = previous if repeated == previous else citation
        known_onset_s = incident.source.onset_s if incident.source else track.first_s
        first_s = readings.first_s
        estimate = widen_estimate(self._geometry, track)
        source = convert_to_source(estimate, incident.id, first_s, readings.last_s)
        is_moving = track.state is TrackState.MOVING
        x_m_s, y_m_s = (round(float(speed), 1) * is_moving or 0.0 for speed in track.velocity_m_s)
        return replace(
            source,
            is_moving=is_moving,
            velocity_m_s=(x_m_s, y_m_s),
            prior_duration_s=first_s - int(min(known_onset_s, track.first_s, first_s)),
            risen_s=_find_rise_time_s(track, record),
            may_be_fault=_may_be_fault(track, record),
        ), citation

    def _extend_citation(self, citation: CitedReadings, track: Track) -> CitedReadings:
        """Add the readings since the onset, which the alarm's test used, up to MAX_GAP_COUNT."""
        slots, end_s, counts = citation
        first_s = min(max(track.first_s, end_s - PARAMETERS.history_s), end_s)
        earlier = self._history.read_counts(first_s, end_s)[:, slots]
        extended = CitedReadings(slots, first_s, np.concatenate([earlier, counts]))
        return extended.limit_gaps(MAX_GAP_COUNT, end_s).trim() or citation

    def _is_same_suspect(self, before: Point | None, after: Point | None) -> bool:
        if before is None or after is None:
            return before == after
        return math.dist(before, after) <= SUSPECT_STEP * self._layout.spacing_m

    def _is_material(self, last: Decision, decision: Decision, time_s: int) -> bool:
        if decision.reason is not last.reason:
            is_detail = decision.verdict is last.verdict and last.reason in _STANDING_REASONS
            if (
                is_detail
                and decision.reason in _STANDING_REASONS
                and time_s < last.time_s + REASON_INTERVAL_S
            ):
                return False
            is_waiting = decision.reason is Reason.GATHERING_EVIDENCE
            return not (
                is_waiting
                and last.reason is Reason.SIGNAL_LOST
                and time_s < last.time_s + PARAMETERS.covered_deadline_s
            )
        if not self._is_same_suspect(last.suspect_m, decision.suspect_m):
            return True
        coverage_change = max(
            abs(decision.covered_fraction - last.covered_fraction),
            abs(decision.blind_fraction - last.blind_fraction),
        )
        return time_s >= last.time_s + DETAIL_INTERVAL_S and (
            (decision.verdict is Verdict.CLEAR and coverage_change >= COVERAGE_CHANGE)
            or decision.cause is not last.cause
            or not _are_same_items(last.unverified, decision.unverified)
        )


def _round_point(point: Point | None) -> Point | None:
    return None if point is None else (round(point[0], 2), round(point[1], 2))


def _are_same_items(before: Sequence[UnverifiedItem], after: Sequence[UnverifiedItem]) -> bool:
    return len(before) == len(after) and all(
        any(math.dist((new.x_m, new.y_m), (old.x_m, old.y_m)) < old.radius_m for old in before)
        for new in after
    )


def _is_past(track: Track) -> bool:
    return track.last_s < (track.ended_s or track.found_s) - LATE_S


def _get_citation(incident: Incident) -> CitedReadings | None:
    """Return the readings behind the estimate of the incident's track, if there are any."""
    track = incident.track
    return track.citation.trim() if track and track.citation else None


def _may_be_fault(track: Track, record: Source | None) -> bool:
    """Return whether this or an earlier leader has refuted `track` since it last changed."""
    logged_s = record.last_s if record and record.may_be_fault else 0
    is_standing = track.state is not TrackState.MOVING
    return is_standing and max(track.refuted_s, logged_s) > max(track.changed_s, track.risen_s)


def _find_rise_time_s(track: Track, record: Source | None) -> int:
    """Return the `risen_s` to publish. Another leader may have dated the same rise differently."""
    logged_s = record.risen_s if record else 0
    return track.risen_s if track.risen_s > logged_s + RISE_TOLERANCE_S else logged_s
