"""Incidents: histories joined across regions and merges, with the operators' records. No I/O."""

import itertools
import math
import operator
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

from msgspec import structs

from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.incidents.acceptances import AcceptanceRegistry, format_acceptance_id
from gammamesh.desk.incidents.conflicts import find_void_causes, list_incident_conflicts
from gammamesh.desk.incidents.known_sources import KnownSourceRegistry
from gammamesh.desk.incidents.transitions import Assessment, Evidence, Response, assess_incident
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.history_index import (
    HistoryIndex,
    list_track_estimates,
    select_best_history,
)
from gammamesh.desk.types.records import (
    FINDING_FIELDS,
    SYSTEM_OPERATOR,
    Record,
    select_identification,
    sort_records,
)
from gammamesh.desk.types.revisions import (
    REOPENED_TEXT,
    Revision,
    build_revision,
    describe_changes,
    encode_revision,
    sort_changes,
)
from gammamesh.desk.types.schema import AcceptedBackground, Conflict, Incident, TrackPoint
from gammamesh.desk.types.wording import DISPOSITION_HEADLINES, describe_strength
from gammamesh.model.tolerances import compute_distance_m, is_displaced
from gammamesh.spectra.result import SourceClass

MIN_TRACK_STEP_M = 3.0
SUGGESTED_LIMIT_FACTOR = 2.0
MIN_SUGGESTED_RADIUS_M = 30

SeverityRank = tuple[bool, bool, int, float, float, str]


class Entry(NamedTuple):
    """An incident with what it was derived from."""

    incident: Incident
    revision: Revision
    evidence: Evidence
    assessment: Assessment


def _get_class_danger(incident: Incident) -> int:
    """A source without a class may be industrial, so only strength orders those two."""
    summary = incident.identification
    source_class = summary.source_class if summary else SourceClass.UNKNOWN
    return (source_class is SourceClass.SPECIAL) - source_class.is_harmless


def _rank_severity(incident: Incident) -> SeverityRank:
    return (
        incident.disposition != "threat",
        incident.attention == "explained",
        -_get_class_danger(incident),
        -incident.peak_strength_cps,
        incident.opened_at,
        incident.incident,
    )


class IncidentProjection:
    """Call `add_histories` or `invalidate` for each change, and then `refresh`.

    It rebuilds only the incidents that changed, those that share a known source with them, and
    those whose match has expired. So the cost grows neither with the history nor with the site.
    """

    _build_context: tuple[KnownSourceRegistry, AcceptanceRegistry, float]
    """The arguments of the last `refresh`."""

    def __init__(
        self,
        geocoder: ReverseGeocoder,
        target_strength_cps: float,
        records_by_subject: Mapping[str, Sequence[Record]],
    ) -> None:
        self._geocoder = geocoder
        self._target_strength_cps = target_strength_cps
        self._records_by_subject = records_by_subject
        self._stale_ids: set[str] = set()
        self._changed_ids: list[str] = []
        self._escalated_ids: set[str] = set()
        self._matched_ids: dict[str, set[str]] = {}
        """The concerned known sources of each entry that one explains, or that violates one."""
        self._added: list[tuple[float, list[RegionIncidentHistory]]] = []
        """Since `refresh`: a change's first site time, and its incident's histories around it."""
        self._ranked: list[tuple[SeverityRank, Incident]] = []
        self._refreshed_at = -math.inf
        self.deferred_ids: dict[str, None] = {}
        """Of the closed incidents that `entries` still lacks after a start, oldest first."""
        self.attention_times: dict[str, float] = {}
        """The `attention_at` of each incident that has one."""
        self.index = HistoryIndex()
        self.entries: dict[str, Entry] = {}
        self.open_incidents: dict[str, Incident] = {}
        self.conflicts: dict[str, list[Conflict]] = {}

    def add_histories(self, histories: Iterable[RegionIncidentHistory]) -> None:
        first_s = math.inf
        for history in histories:
            incident_id = history.source.incident
            earlier = self.index.list_histories(incident_id) if self._matched_ids else []
            self.index.add_history(history)
            self._stale_ids.add(incident_id)
            is_new = history.last_sequence == history.intervals[-1].first.sequence
            first_s = min(first_s, history.first_s if is_new else history.source.last_s)
            if self._matched_ids:
                self._added.append((first_s, earlier + self.index.list_histories(incident_id)))
        if first_s < math.inf and self.deferred_ids:
            self._stale_ids |= self.deferred_ids.keys() & self._list_since(first_s)

    def _list_since(self, first_s: float) -> set[str]:
        """A known source limits the count of simultaneous incidents, ended ones included."""
        return self.index.list_nearby_in_time(first_s, math.inf)

    def _invalidate_matches(self, known_sources: KnownSourceRegistry, unix_time: float) -> None:
        added, self._added = self._added, []
        if ids := {key for _, items in added for key in known_sources.find_concerned_ids(items)}:
            nearby_ids = self._list_since(min(first_s for first_s, _ in added))
            self._stale_ids.update(
                key for key in nearby_ids if not ids.isdisjoint(self._matched_ids.get(key, ()))
            )
        has_stepped_back, self._refreshed_at = unix_time < self._refreshed_at, unix_time
        for key in self.open_incidents.keys() & self._matched_ids:
            incident, match = self.open_incidents[key], self.entries[key].evidence.match
            is_due = has_stepped_back or match.review_at <= unix_time
            if is_due and (incident.state == "active" or match.is_class_pending):
                self._stale_ids.add(key)

    def defer_incidents(self, open_ids: Iterable[str], updated_before_at: float) -> None:
        """Keep the first `refresh` from building the incidents that are known to be closed.

        Those are all but `open_ids`, and but any that a decision since `updated_before_at` affects.
        """
        histories = self.index.list_all_histories()
        self.deferred_ids = dict.fromkeys(item.source.incident for item in histories)
        self._stale_ids.clear()
        self.add_histories(item for item in histories if item.updated_at >= updated_before_at)
        self.invalidate([*open_ids, *self.index.list_accepted_ids()])

    def invalidate_deferred(self, count: int) -> None:
        """Have the next `refresh` build the `count` newest deferred incidents."""
        for _ in range(min(count, len(self.deferred_ids))):
            self._stale_ids.add(self.deferred_ids.popitem()[0])

    def invalidate(self, subjects: Iterable[str]) -> None:
        self._stale_ids.update(subject for subject in subjects if subject in self.index)

    def invalidate_explained(self, is_affected: Callable[[RegionIncidentHistory], bool]) -> None:
        """Invalidate each incident that a known source explains, if a history `is_affected`."""
        self.invalidate(
            key
            for key, entry in self.entries.items()
            if entry.evidence.match.limits and any(map(is_affected, entry.evidence.histories))
        )
        self.invalidate(
            key
            for key in self.deferred_ids
            if any(map(is_affected, self.index.list_histories(key)))
        )

    def mark_escalated(self, incident_id: str) -> None:
        """The mark lasts until the incident no longer needs attention."""
        self._escalated_ids.add(incident_id)
        self.invalidate([incident_id])

    def find_entry(self, incident_id: str) -> Entry | None:
        """Return the incident that `incident_id` names or was merged into."""
        members = self.index.list_members(incident_id)
        if not self.deferred_ids.keys().isdisjoint(members):
            self._rebuild_incident(members)
        return self.entries.get(members[0])

    def list_by_severity(self) -> list[Incident]:
        """Return the open incidents: threats first, explained last, else by class and strength.

        No acknowledgement, escalation or loss of signal changes a source's danger, or its position.
        """
        # Unchanged incidents keep their rank and their order, so the sort has little to do.
        unranked = dict(self.open_incidents)
        ranked = [pair for pair in self._ranked if unranked.get(pair[1].incident) is pair[1]]
        for _, incident in ranked:
            del unranked[incident.incident]
        ranked += ((_rank_severity(incident), incident) for incident in unranked.values())
        self._ranked = sorted(ranked, key=operator.itemgetter(0))
        return [incident for _, incident in self._ranked]

    def refresh(
        self, known_sources: KnownSourceRegistry, acceptances: AcceptanceRegistry, unix_time: float
    ) -> list[str]:
        """Rebuild the incidents that may have changed, and return the ids of those that did."""
        self._invalidate_matches(known_sources, unix_time)
        groups = {tuple(self.index.list_members(item)) for item in self._stale_ids}
        self._stale_ids.clear()
        self._build_context = known_sources, acceptances, unix_time
        for members in sorted(groups):
            self._rebuild_incident(members)
        changed_ids, self._changed_ids = self._changed_ids, []
        return changed_ids

    def _rebuild_incident(self, members: Sequence[str]) -> None:
        incident_id, (known_sources, acceptances, unix_time) = members[0], self._build_context
        histories = self.index.list_histories(incident_id)
        match = known_sources.match_incident(histories, self.index, unix_time)
        is_reopening = acceptances.is_any_revoking(_list_ending_keys(histories))
        is_reopening |= not self.index.has_history(incident_id)
        evidence = Evidence(histories, match, is_reopening)
        entry = self._build_entry(members, evidence, known_sources, acceptances, unix_time)
        if entry != self.entries.get(incident_id):
            self._changed_ids.append(incident_id)
        for absorbed_id in members[1:]:
            for mapping in (self.entries, self.open_incidents, self.conflicts):
                mapping.pop(absorbed_id, None)
        for member in members:
            self.attention_times.pop(member, None)
            self.deferred_ids.pop(member, None)
            self._matched_ids.pop(member, None)
        if match.limits or match.violations:
            self._matched_ids[incident_id] = known_sources.find_concerned_ids(histories)
        if entry.incident.attention_at is not None:
            self.attention_times[incident_id] = entry.incident.attention_at
        self.entries[incident_id] = entry
        if entry.incident.state == "closed":
            self.open_incidents.pop(incident_id, None)
        else:
            self.open_incidents[incident_id] = entry.incident
        self.conflicts.pop(incident_id, None)
        if conflicts := list_incident_conflicts(entry.incident, entry.assessment.disposition):
            self.conflicts[incident_id] = conflicts

    def _build_entry(
        self,
        members: Sequence[str],
        evidence: Evidence,
        known_sources: KnownSourceRegistry,
        acceptances: AcceptanceRegistry,
        unix_time: float,
    ) -> Entry:
        histories = evidence.histories
        records = sort_records(
            record for member in members for record in self._records_by_subject.get(member, ())
        )
        identification = select_identification(records)
        records = [record for record in records if record.identification is None]
        accepted_keys = [item.acceptance.key for item in records[::-1] if item.acceptance]
        keys = [*accepted_keys, *_list_ending_keys(histories)]
        background = acceptances.find_in_force(keys)
        endings = [] if evidence.is_reopening else _list_endings(histories)
        is_accepted = any(acceptances.is_logged(key, endings) for key in keys)
        assessment = assess_incident(evidence, records, is_accepted)
        if assessment.attention != "alarm":
            self._escalated_ids.difference_update(members)
        elif not self._escalated_ids.isdisjoint(members):
            assessment = assessment._replace(attention="escalated")
        dispositions = (record.id for record in records if record.disposition is not None)
        revision = build_revision(histories, dispositions, evidence.match.violations)
        known_ids = known_sources.list_ids(members)
        revision = structs.replace(revision, is_active=evidence.is_active, known_sources=known_ids)
        incident = self._build_incident(
            members, evidence, records, assessment, revision, background
        )
        subjects = {format_acceptance_id(key) for key in keys if key is not None}
        revocations = (item for key in subjects for item in self._records_by_subject.get(key, ()))
        incident = structs.replace(
            _name_revoker(incident, acceptances.find_revoker(accepted_keys[:1])),
            related_records=sort_records((*known_sources.list_records(members), *revocations)),
            void_records=find_void_causes(records, assessment.disposition, acceptances),
            identification=identification and identification.summarize(),
        )
        if incident.needs_attention:
            # A record from a cut-off desk can be hours old, and nobody here has heard its alarm.
            shown = (self.entries[item].incident for item in members if item in self.entries)
            has_new_record = any(
                (item.records, item.related_records) != (records, incident.related_records)
                for item in shown
            )
            attention_at = min(
                unix_time
                if has_new_record
                else _find_attention_time(incident, evidence, assessment),
                unix_time,
                *(self.attention_times.get(item, math.inf) for item in members),
            )
            incident = structs.replace(incident, attention_at=attention_at)
        return Entry(incident, revision, evidence, assessment)

    def _build_incident(
        self,
        members: Sequence[str],
        evidence: Evidence,
        records: list[Record],
        assessment: Assessment,
        revision: Revision,
        background: AcceptedBackground | None,
    ) -> Incident:
        histories, best = evidence.histories, select_best_history(evidence.histories)
        source, position = best.source, (best.region, best.source.x_m, best.source.y_m)
        geography = self._geocoder.geography
        latitude, longitude = geography.convert_to_degrees(source.x_m, source.y_m)
        velocity_m_s = source.velocity_m_s if evidence.is_active else (0.0, 0.0)
        location_text = self._geocoder.describe_position(*position)
        opened_at = min(item.opened_at for item in histories)
        needs_attention = assessment.attention in ("alarm", "escalated")
        disposition = assessment.disposition.disposition if assessment.disposition else None
        limits = evidence.match.limits if disposition != "threat" else None
        acknowledgement, change = assessment.acknowledgement, best.find_last_change()
        is_awaiting_region = evidence.is_reopening or (
            background is not None and background.state == "pending"
        )
        return Incident(
            incident=members[0],
            revision=encode_revision(revision),
            state=assessment.state,
            attention=assessment.attention,
            needs_attention=needs_attention,
            headline=f"{_describe_state(assessment, evidence, background)}: {location_text}",
            changes=describe_changes(assessment.changes, revision.estimate),
            region=best.region,
            sequence=best.last_sequence,
            regions=sorted({item.region for item in histories}),
            merged_incidents=list(members[1:]),
            x_m=source.x_m,
            y_m=source.y_m,
            latitude=latitude,
            longitude=longitude,
            radius_m=source.radius_m,
            nearest_detector=geography.find_nearest_detectors(*position, 1)[0].id,
            place=self._geocoder.find_place(*position),
            location_text=location_text,
            is_moving=revision.is_moving,
            heading_deg=geography.compute_heading_deg(source.x_m, source.y_m, velocity_m_s),
            speed_m_s=round(math.hypot(*velocity_m_s), 2),
            strength_cps=source.strength_cps,
            strength_low_cps=source.strength_low_cps,
            strength_high_cps=source.strength_high_cps,
            peak_strength_cps=max(item.peak_strength_cps for item in histories),
            saturated=source.saturated,
            may_be_fault=source.may_be_fault,
            strength_text=describe_strength(source, self._target_strength_cps),
            statistic=source.statistic,
            first_s=min(item.first_s for item in histories),
            last_s=source.last_s,
            last_seen_s=max(
                (int(item.end_s) - item.unseen_s for item in _list_endings(histories)), default=None
            ),
            opened_at=opened_at,
            updated_at=max(item.updated_at for item in histories),
            track=_build_track(histories),
            displacement_m=_compute_displacement_m(histories, revision, assessment),
            changed_s=None if change is best.opening else change.time_s,
            known_source=limits.name if limits else None,
            violation=_find_violation(evidence, records, assessment, revision),
            acknowledged_by=acknowledgement.operator if acknowledgement else None,
            escalated=assessment.attention == "escalated",
            disposition=disposition,
            disposition_by=assessment.disposition.operator if assessment.disposition else None,
            acceptance=background.id if background else None,
            can_accept=assessment.state == "active"
            and not all(item.is_past_source for item in histories)
            and not (disposition == "threat" or revision.is_moving or is_awaiting_region),
            suggested_max_strength_cps=math.ceil(
                max(source.strength_high_cps, SUGGESTED_LIMIT_FACTOR * source.strength_cps)
            ),
            suggested_radius_m=min(
                500,
                max(MIN_SUGGESTED_RADIUS_M, math.ceil(SUGGESTED_LIMIT_FACTOR * source.radius_m)),
            ),
            records=records,
            **_collect_finding(records, assessment.disposition),
        )


def _collect_finding(records: Sequence[Record], disposition: Record | None) -> dict[str, Any]:
    """Return FINDING_FIELDS. Resolving a threat keeps what was found out about it."""
    sources = [disposition] if disposition else []
    if disposition and disposition.disposition in ("threat", "resolved"):
        sources += (
            item for item in reversed(records) if item.disposition in ("threat", "resolved")
        )
    return {
        name: value
        for record in reversed(sources)
        for name in FINDING_FIELDS
        if (value := getattr(record, name)) is not None
    }


def _list_endings(histories: Sequence[RegionIncidentHistory]) -> list[RegionIncidentHistory]:
    """Return the histories that ended last, if none is active."""
    if any(item.is_active for item in histories):
        return []
    last_end_s = max(item.end_s for item in histories)
    return [item for item in histories if item.end_s == last_end_s]


def _list_ending_keys(histories: Sequence[RegionIncidentHistory]) -> list[int | None]:
    return [item.acceptance_key for item in _list_endings(histories)]


def _name_revoker(incident: Incident, revoker: str | None) -> Incident:
    """Say that an operator's revocation has reopened `incident`, if one has."""
    if revoker in (None, SYSTEM_OPERATOR):
        return incident
    texts = {REOPENED_TEXT: f"{revoker} revoked its acceptance as background"}
    return structs.replace(
        incident,
        changes=[texts.get(text, text) for text in incident.changes],
        violation=incident.violation and texts.get(incident.violation, incident.violation),
    )


def _find_attention_time(incident: Incident, evidence: Evidence, assessment: Assessment) -> float:
    """Return the Unix time of the first uncovered change, or of a later record that exposed it.

    An edit or a revocation can make an incident sound for evidence that is hours old.
    """
    responses = [record for record in incident.records if record.seen is not None]
    received_at = min(item.opening.received_at for item in evidence.histories)
    return max(
        received_at,
        min((change.received_at for change in assessment.changes), default=received_at),
        *(record.created_at for record in (*responses, *incident.related_records)),
    )


def _describe_state(
    assessment: Assessment, evidence: Evidence, background: AcceptedBackground | None
) -> str:
    if assessment.disposition is not None:
        if headline := DISPOSITION_HEADLINES.get(str(assessment.disposition.disposition)):
            return headline
        return "Threat" if evidence.is_active else "Threat, signal lost"
    if assessment.response is Response.ACCEPTED:
        return "Accepted as background"
    if (limits := evidence.match.limits) is not None:
        return f"Known source {limits.name}" + " has left" * (not evidence.is_active)
    if evidence.is_active:
        return "Alarm"
    is_ended_as_accepted = background is not None and any(_list_ending_keys(evidence.histories))
    return "Changed before its acceptance" if is_ended_as_accepted else "Signal lost"


def _find_violation(
    evidence: Evidence, records: Sequence[Record], assessment: Assessment, revision: Revision
) -> str | None:
    if assessment.state == "closed":
        return None
    changes = sort_changes(evidence.match.violations.values())
    if not changes and assessment.disposition is None and evidence.match.limits is None:
        changes = evidence.list_uncovered([item for item in records if item.disposition])
    return next(iter(describe_changes(changes, revision.estimate)), None)


def _compute_displacement_m(
    histories: Sequence[RegionIncidentHistory], revision: Revision, assessment: Assessment
) -> float:
    """Return the longest displacement from the shown, the most precise or an answered estimate."""
    estimates = [revision.estimate, *list_track_estimates(histories)]
    origins = [revision.estimate, min(estimates, key=lambda item: item.radius_m)]
    for change in assessment.changes:
        if change.kind == "displacement" and change.before is not None:
            origins.append(change.before)
            estimates = [item for history in histories for item in history.estimates]
    pairs = (pair for pair in itertools.product(origins, estimates) if is_displaced(*pair))
    return round(max(itertools.starmap(compute_distance_m, pairs), default=0.0), 1)


def _build_track(histories: Sequence[RegionIncidentHistory]) -> list[TrackPoint]:
    points = {
        TrackPoint(item.time_s, item.x_m, item.y_m, item.radius_m)
        for item in list_track_estimates(histories)
    }
    track: list[TrackPoint] = []
    for point in sorted(points):
        if not track or math.dist(track[-1][1:3], point[1:3]) >= MIN_TRACK_STEP_M:
            track.append(point)
    return track
