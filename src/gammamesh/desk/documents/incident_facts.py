"""What a period's report and the incidents' CSV say about one incident."""

import asyncio
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from gammamesh.desk.incidents.projection import Entry
from gammamesh.desk.incidents.transitions import assess_incident
from gammamesh.desk.notifications.report_marks import has_mark
from gammamesh.desk.service import Desk
from gammamesh.desk.types.records import Record
from gammamesh.desk.types.schema import Incident

Category = Literal["operations", "tests", "exercises"]
Outcome = Literal["threat", "innocent", "false", "accepted", "known_source", "no_disposition"]
BATCH_SIZE = 500
"""Of the incidents that are read between two turns of the event loop."""


class Closing(Struct, frozen=True):
    """At the Unix time `closed_at`, the signal had ended and the outcome was recorded."""

    closed_at: float
    closed_by: str | None


class IncidentFacts(Struct, frozen=True, kw_only=True):
    """Each delay is in seconds from the alarm, or null while that has not happened.

    The `outcome` of a resolved threat is `threat`. `is_escalated`: any desk has escalated it.
    """

    incident: Incident
    category: Category
    outcome: Outcome
    is_escalated: bool
    is_dispatched: bool
    acknowledgement_delay_s: float | None
    arrival_delay_s: float | None
    closing_delay_s: float | None
    closed_by: str | None


async def list_facts(desk: Desk, incidents: Sequence[Incident]) -> list[IncidentFacts]:
    """Leave out any of `incidents` that merges into another meanwhile."""
    facts: list[IncidentFacts] = []
    for start in range(0, len(incidents), BATCH_SIZE):
        batch = incidents[start : start + BATCH_SIZE]
        entries = (desk.incidents.entries.get(item.incident) for item in batch)
        facts += (_build_facts(desk, entry) for entry in entries if entry is not None)
        await asyncio.sleep(0)
    return facts


def _list_registrations(incident: Incident) -> list[Record]:
    """Return the versions of known sources whose authors applied them to `incident`."""
    ids = {incident.incident, *incident.merged_incidents}
    return [
        item
        for item in incident.related_records
        if ids.intersection(item.covers or ())
        or (item.seen and ids.intersection(item.seen.list_incident_ids()))
    ]


def _find_closing_record(entry: Entry) -> Record | None:
    """Return the record since which the closed `entry` has needed no other to stay closed.

    A later record that only corrects or repeats its outcome is not that record. None means that
    a known source or an acceptance closed it, which nobody applied to this incident.
    """
    incident = entry.incident
    outcomes = [
        item
        for item in incident.records
        if item.disposition or (item.acceptance and item.id not in incident.void_records)
    ]
    has_acceptance = any(item.acceptance for item in outcomes)
    for index in reversed(range(len(outcomes))):
        earlier = outcomes[:index]
        is_accepted = entry.assessment.is_accepted and (
            not has_acceptance or any(item.acceptance for item in earlier)
        )
        if assess_incident(entry.evidence, earlier, is_accepted).state != "closed":
            return outcomes[index]
    return next(iter(_list_registrations(incident)), None)


def find_closing(desk: Desk, entry: Entry) -> Closing | None:
    """Return when and by whom `entry` was closed, or None while it is open."""
    incident, histories = entry.incident, entry.evidence.histories
    if incident.state != "closed":
        return None
    start_s = min(item.intervals[0].start_s for item in histories)
    end_s = max(item.source.last_s if item.is_active else item.end_s for item in histories)
    duration_s = max(0.0, end_s - start_s) / desk.clock.speed
    ended_at = min(incident.opened_at + duration_s, max(incident.opened_at, incident.updated_at))
    if (record := _find_closing_record(entry)) is None:
        return Closing(ended_at, None)
    return Closing(max(ended_at, record.created_at), record.operator)


def _build_facts(desk: Desk, entry: Entry) -> IncidentFacts:
    """Times are those of decisions and records, not of their arrival, so all desks agree."""
    incident, closing = entry.incident, find_closing(desk, entry)
    ids, records = (incident.incident, *incident.merged_incidents), incident.records
    responses = [item for item in records if item.seen] + _list_registrations(incident)
    category: Category = "tests" if incident.cause == "test" else "operations"
    return IncidentFacts(
        incident=incident,
        category="exercises" if desk.announcer.was_exercise(entry) else category,
        outcome=_select_outcome(incident),
        is_escalated=has_mark(desk.log, "escalation", ids),
        is_dispatched=any(item.kind == "dispatch" for item in records),
        acknowledgement_delay_s=_compute_delay_s(incident, [r.created_at for r in responses]),
        arrival_delay_s=_compute_delay_s(
            incident, [r.reported_at or r.created_at for r in records if r.kind == "on_scene"]
        ),
        closing_delay_s=closing.closed_at - incident.opened_at if closing else None,
        closed_by=closing.closed_by if closing else None,
    )


def _compute_delay_s(incident: Incident, unix_times: list[float]) -> float | None:
    return max(0.0, min(unix_times) - incident.opened_at) if unix_times else None


def _select_outcome(incident: Incident) -> Outcome:
    if incident.disposition is not None:
        return "threat" if incident.disposition == "resolved" else incident.disposition
    if incident.acceptance is not None:
        return "accepted"
    return "no_disposition" if incident.known_source is None else "known_source"
