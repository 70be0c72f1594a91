"""Registering, editing and revoking known sources."""

import time
from datetime import UTC, datetime
from typing import Any

from fastapi import APIRouter, HTTPException, Request, Response
from msgspec import Struct, field, structs

from gammamesh.desk.api.access import OperatorDesk, ViewerDesk
from gammamesh.desk.api.actions import (
    Action,
    IncidentAction,
    Operator,
    RevisionText,
    describe_action,
    resolve_revision,
)
from gammamesh.desk.api.incidents import require_entry
from gammamesh.desk.api.search import Search
from gammamesh.desk.api.support import (
    IncludeClosed,
    build_json_response,
    describe_route,
    read_body,
)
from gammamesh.desk.incidents.known_sources import KnownSourceRegistry, Match, find_mismatch
from gammamesh.desk.incidents.projection import Entry
from gammamesh.desk.service import Desk
from gammamesh.desk.types.limits import KnownSourceLimits
from gammamesh.desk.types.records import SYSTEM_OPERATOR, Record
from gammamesh.desk.types.revisions import Revision
from gammamesh.desk.types.schedule import PORTABLE_ZONES
from gammamesh.desk.types.schema import Incident, KnownSource

EXPIRY_TOLERANCE_S = 60.0
"""A form gives a duration, so its repeated submission has a slightly later expiry."""

router = APIRouter(prefix="/api/known-sources", tags=["operations"])


class Proposal(Struct, kw_only=True, forbid_unknown_fields=True):
    """`incident` is the one for which they would be registered."""

    limits: KnownSourceLimits
    incident: str | None = None


class Registration(IncidentAction, kw_only=True):
    """With `incident`, the limits must hold its estimate in `revision`, and apply from there.

    Any other open alarm keeps sounding, unless `covers` maps its id to the revision that was seen.
    """

    limits: KnownSourceLimits
    incident: str | None = None
    covers: dict[str, RevisionText] = field(default_factory=dict)


class Edit(Registration, kw_only=True):
    """`revision` is the known source's."""

    incident_revision: RevisionText | None = None


def require_known_source(desk: Desk, known_source_id: str) -> KnownSource:
    if (known := desk.supervisor.known_sources.known_sources.get(known_source_id)) is None:
        raise HTTPException(404, f"There is no known source {known_source_id}.")
    return known


def supersede_versions(desk: Desk, known_source_id: str) -> dict[str, Any]:
    """Return the fields that list the versions and the decisions that this desk holds."""
    records = require_known_source(desk, known_source_id).records
    return {
        "supersedes": tuple(item.id for item in records if item.kind == "known_source"),
        "sequences": desk.get_held_sequences(),
    }


def check_limits(desk: Desk, limits: KnownSourceLimits) -> None:
    if limits.expires_at <= time.time():
        expiry = f"{datetime.fromtimestamp(limits.expires_at, UTC):%Y-%m-%d %H:%M} UTC"
        raise HTTPException(422, f"The field expires_at, {expiry}, is in the past.")
    if limits.schedule is not None and limits.schedule.time_zone not in PORTABLE_ZONES:
        name = limits.schedule.time_zone
        raise HTTPException(422, f"time_zone {name!r} is not a name such as Europe/Amsterdam.")
    points = limits.polygon_m or limits.route_m or [(limits.x_m or 0.0, limits.y_m or 0.0)]
    for point in points:
        if position := desk.geography.find_position_in_degrees(*point):
            message = (
                "{}, {} is a latitude and longitude. Give the area in site metres, in which "
                "that position is x {:.1f}, y {:.1f}.".format(*point, *position)
            )
            raise HTTPException(422, message)
    if not any(limits.is_near(layout.bounds_m) for layout in desk.plan.layouts):
        raise HTTPException(422, "The area is outside the site. Give it in site metres.")


def require_seen(desk: Desk, incident_id: str, revision_text: str | None) -> tuple[Entry, Revision]:
    entry = require_entry(desk, incident_id)
    seen = resolve_revision(entry, revision_text)
    if entry.incident.disposition == "threat":
        raise HTTPException(409, f"Incident {incident_id} is a threat. Resolve it first.")
    return entry, seen


def build_fields(desk: Desk, action: Registration, revision_text: str | None) -> dict[str, Any]:
    """Return the record's further fields. `covers` has only what the operator has named."""
    check_limits(desk, action.limits)
    fields: dict[str, Any] = {}
    entries = [require_seen(desk, *item)[0] for item in action.covers.items()]
    if action.incident is not None:
        entry, fields["seen"] = require_seen(desk, action.incident, revision_text)
        entries.append(entry)
        for estimate in (fields["seen"].estimate, entry.revision.estimate):
            if mismatch := find_mismatch(action.limits, estimate):
                raise HTTPException(422, f"{mismatch}.")
    ids = {item.source.incident for entry in entries for item in entry.evidence.histories}
    return {"covers": tuple(sorted(ids)), "sequences": desk.get_held_sequences(), **fields}


def list_open_entries(desk: Desk) -> list[Entry]:
    return [desk.incidents.entries[item.incident] for item in desk.incidents.list_by_severity()]


def is_repeat(desk: Desk, known: KnownSource, action: Registration) -> bool:
    """Equal limits are no repeat if they are to cover an incident that they do not explain."""
    limits, incident_ids = action.limits, filter(None, (action.incident, *action.covers))
    entries = map(desk.incidents.find_entry, incident_ids)
    return (
        abs(known.limits.expires_at - limits.expires_at) <= EXPIRY_TOLERANCE_S
        and structs.replace(known.limits, expires_at=limits.expires_at) == limits
        and action.text in ("", known.text)
        and all(entry is not None and entry.incident.known_source for entry in entries)
    )


@router.get("", **describe_route(list[KnownSource]))
async def list_known_sources(
    desk: ViewerDesk, search: Search, include_ended: IncludeClosed = False
) -> Response:
    """The registrations that are valid now."""
    registry = desk.supervisor.known_sources
    items = registry.known_sources.values() if include_ended else registry.list_valid(time.time())
    return build_json_response(await search.select_items(items))


@router.post("", **describe_action(Registration))
async def register_known_source(author: Operator, request: Request) -> Response:
    """Register a source. Alarms within its limits are logged and shown, but quiet."""
    action, desk = await read_body(request, Registration), author.desk

    def check_registration() -> dict[str, Any] | Record:
        for known in desk.supervisor.known_sources.list_valid(time.time()):
            if is_repeat(desk, known, action):
                return desk.log.by_id[known.id]
        return build_fields(desk, action, action.revision)

    return await author.submit_record(
        "known_source", "", action, check_registration, limits=action.limits
    )


@router.post("/preview", **describe_route(list[Incident], Proposal))
async def preview_known_source(desk: OperatorDesk, request: Request) -> Response:
    """The open incidents that these limits would explain if `covers` named them. Stores nothing."""
    matches = match_proposal(desk, await read_body(request, Proposal))
    return build_json_response([incident for incident, match in matches if match.limits])


@router.post("/preview/excess", **describe_route(list[Incident], Proposal))
async def preview_excess(desk: OperatorDesk, request: Request) -> Response:
    """The open incidents that together exceed `source_count`, so that none would be quiet."""
    matches = match_proposal(desk, await read_body(request, Proposal))
    incidents = [
        incident
        for incident, match in matches
        if incident.state == "active" and any(key.endswith(".count") for key in match.violations)
    ]
    return build_json_response(incidents)


def match_proposal(desk: Desk, proposal: Proposal) -> list[tuple[Incident, Match]]:
    """Test the open incidents against the proposed limits. No limits explain a threat."""
    check_limits(desk, proposal.limits)
    seen = require_entry(desk, proposal.incident).revision if proposal.incident else None
    fields = {"limits": proposal.limits, "seen": seen}
    record = desk.log.build_record("known_source", "", SYSTEM_OPERATOR, None, **fields)
    registry = KnownSourceRegistry([record], [], desk.clock, records_by_subject=desk.log.by_subject)
    index = desk.incidents.index
    matches = [
        (incident, registry.match_incident(evidence.histories, index, time.time()))
        for incident, _, evidence, _ in list_open_entries(desk)
    ]
    return [
        (incident, match._replace(limits=None) if incident.disposition == "threat" else match)
        for incident, match in matches
    ]


@router.post("/{known_source_id}", **describe_action(Edit))
async def edit_known_source(author: Operator, known_source_id: str, request: Request) -> Response:
    """Replace a registration's limits from now on. It keeps its id."""
    action, desk = await read_body(request, Edit), author.desk

    def check_edit() -> dict[str, Any] | Record:
        known = require_known_source(desk, known_source_id)
        if known not in desk.supervisor.known_sources.list_valid(time.time()):
            raise HTTPException(409, f"The registration of {known.limits.name} has ended.")
        if action.limits == known.limits and is_repeat(desk, known, action):
            return desk.log.by_id[known.revision]
        if action.revision not in (None, known.revision):
            message = f"{known.operator} has edited {known.limits.name} since you saw it."
            raise HTTPException(409, message)
        fields = build_fields(desk, action, action.incident_revision)
        return fields | supersede_versions(desk, known_source_id)

    return await author.submit_record(
        "known_source", known_source_id, action, check_edit, limits=action.limits
    )


@router.post("/{known_source_id}/revoke", **describe_action(Action))
async def revoke_known_source(author: Operator, known_source_id: str, request: Request) -> Response:
    """End a registration before its expiry."""
    require_known_source(author.desk, known_source_id)
    action = await read_body(request, Action)
    return await author.submit_revocation(
        known_source_id, action, lambda: supersede_versions(author.desk, known_source_id)
    )
