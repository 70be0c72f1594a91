"""What a period's report and the incidents' CSV say about one incident."""

import asyncio
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from gammamesh.desk.incidents.projection import Entry
from gammamesh.desk.notifications.report_marks import has_mark
from gammamesh.desk.service import Desk
from gammamesh.desk.types.schema import Incident

Category = Literal["operations", "tests", "exercises"]
Outcome = Literal["threat", "innocent", "false", "accepted", "known_source", "no_disposition"]
BATCH_SIZE = 500
"""Of the incidents that are read between two turns of the event loop."""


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


def _build_facts(desk: Desk, entry: Entry) -> IncidentFacts:
    """Times are those of decisions and records, not of their arrival, so all desks agree."""
    incident = entry.incident
    ids, records = (incident.incident, *incident.merged_incidents), incident.records
    responses = [item for item in records + incident.related_records if item.seen is not None]
    closings = [
        item
        for item in records
        if (item.disposition or item.acceptance) and item.id not in incident.void_records
    ]
    closing_delay_s = None
    if incident.state == "closed":
        histories = entry.evidence.histories
        start_s = min(item.intervals[0].start_s for item in histories)
        end_s = max(item.source.last_s if item.is_active else item.end_s for item in histories)
        delays_s = (item.created_at - incident.opened_at for item in closings)
        duration_s = (end_s - start_s) / desk.clock.speed
        closing_delay_s = max(
            [0.0, min(duration_s, incident.updated_at - incident.opened_at), *delays_s]
        )
    category: Category = "tests" if incident.cause == "test" else "operations"
    return IncidentFacts(
        incident=incident,
        category="exercises" if desk.announcer.was_exercise(entry) else category,
        outcome=_select_outcome(incident),
        is_escalated=has_mark(desk.log, "escalation", ids),
        is_dispatched=any(item.kind == "dispatch" for item in records),
        acknowledgement_delay_s=_compute_delay_s(incident, [r.created_at for r in responses]),
        arrival_delay_s=_compute_delay_s(
            incident, [item.created_at for item in records if item.kind == "on_scene"]
        ),
        closing_delay_s=closing_delay_s,
        closed_by=closings[-1].operator if closings and closing_delay_s is not None else None,
    )


def _compute_delay_s(incident: Incident, unix_times: list[float]) -> float | None:
    return max(0.0, min(unix_times) - incident.opened_at) if unix_times else None


def _select_outcome(incident: Incident) -> Outcome:
    if incident.disposition is not None:
        return "threat" if incident.disposition == "resolved" else incident.disposition
    if incident.acceptance is not None:
        return "accepted"
    return "no_disposition" if incident.known_source is None else "known_source"
