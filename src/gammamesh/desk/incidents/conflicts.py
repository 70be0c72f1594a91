"""Records that lost to one that their author had not seen. Both are kept, and she is told."""

from collections.abc import Collection, Sequence

from gammamesh.desk.incidents.acceptances import AcceptanceRegistry, format_acceptance_id
from gammamesh.desk.types.records import (
    SYSTEM_OPERATOR,
    Record,
    find_most_severe,
    format_conflict_id,
    list_concurrent_records,
    list_current_records,
)
from gammamesh.desk.types.schema import Conflict, Incident, VoidCause
from gammamesh.desk.types.wording import DISPOSITION_LABELS


def build_conflict(
    subject_text: str, overruled: Record, standing: Record, replaced_ids: Collection[str] = ()
) -> Conflict:
    outcome = "prevailed, and has since been replaced" if standing.id in replaced_ids else "stands"
    return Conflict(
        id=format_conflict_id(overruled.id),
        title=f"{subject_text}: {_name_record(overruled)} was overruled",
        detail=f"The {_name_record(standing)} {outcome}. Both are kept.",
        overruled=overruled,
        standing=standing,
    )


def list_incident_conflicts(incident: Incident, standing: Record | None) -> list[Conflict]:
    """Return each overruled record of `incident`, whatever has been recorded since."""
    dispositions = {item.id: item for item in incident.records if item.disposition is not None}
    replaced_ids = {key for item in dispositions.values() for key in item.supersedes}
    threat_ids = {
        item.subject: item.overruled_by for item in incident.related_records if item.overruled_by
    }
    conflicts = []
    for record in incident.records:
        winner = None
        if incident.void_records.get(record.id) == "overruled":
            winner = standing
        elif record.acceptance is not None:
            subject = format_acceptance_id(record.acceptance.key)
            winner = dispositions.get(threat_ids.get(subject, ""))
            if _is_own_correction(record, winner):
                continue
        elif record.disposition is not None:
            winner = find_most_severe(list_concurrent_records(record, dispositions.values()))
        if winner is not None and winner.disposition != record.disposition:
            subject_text = f"Incident {incident.incident}"
            conflicts.append(build_conflict(subject_text, record, winner, replaced_ids))
    return conflicts


def _is_own_correction(acceptance: Record, threat: Record | None) -> bool:
    """Return whether the author of `acceptance` went on to record `threat` at the same desk."""
    return (
        threat is not None
        and (threat.operator, threat.desk) == (acceptance.operator, acceptance.desk)
        and threat.created_at > acceptance.created_at
    )


def _name_record(record: Record) -> str:
    nouns = {
        "inspection_closed": "finding",
        "known_source": "edit" if record.subject else "registration",
    }
    noun = nouns.get(record.kind, record.kind)
    if record.disposition is not None:
        noun = f'"{DISPOSITION_LABELS[record.disposition]}"'
    return f"{noun} by {record.operator}"


def find_void_causes(
    records: Sequence[Record], standing: Record | None, acceptances: AcceptanceRegistry
) -> dict[str, VoidCause]:
    """Return by id why an incident's `records` do not stand beside the disposition `standing`."""
    dispositions = [record for record in records if record.disposition is not None]
    causes: dict[str, VoidCause] = {record.id: "replaced" for record in dispositions}
    for record in list_current_records(dispositions):
        if standing is not None and record.disposition == standing.disposition:
            del causes[record.id]
        else:
            causes[record.id] = "lapsed" if standing is None else "overruled"
    for record in dispositions:
        successor = next((item for item in dispositions if record.id in item.supersedes), record)
        if (record.disposition, successor.disposition) == ("threat", "resolved"):
            del causes[record.id]  # A resolution confirms the finding of its threat.
    is_threat = standing is not None and standing.disposition == "threat"
    automatic_cause: VoidCause = "overruled" if is_threat else "lapsed"
    for record in records:
        if record.acceptance and not acceptances.find_in_force([record.acceptance.key]):
            background = acceptances.backgrounds.get(format_acceptance_id(record.acceptance.key))
            is_automatic = background is not None and background.revoked_by == SYSTEM_OPERATOR
            causes[record.id] = automatic_cause if is_automatic else "revoked"
            if causes[record.id] == "overruled" and _is_own_correction(record, standing):
                causes[record.id] = "replaced"
    return causes
