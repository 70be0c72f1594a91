"""Registering, editing and revoking known sources."""

import time
from typing import Any

from fastapi import APIRouter, HTTPException, Request, Response
from msgspec import structs

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.actions import (
    Action,
    IncidentAction,
    Operator,
    RevisionText,
    describe_action,
    resolve_revision,
)
from gammamesh.desk.api.incidents import require_entry
from gammamesh.desk.api.support import (
    IncludeClosed,
    SearchText,
    build_json_response,
    describe_route,
    filter_by_words,
    read_body,
)
from gammamesh.desk.incidents.known_sources import find_mismatch
from gammamesh.desk.incidents.limits import KnownSourceLimits
from gammamesh.desk.incidents.records import Record
from gammamesh.desk.schema import KnownSource
from gammamesh.desk.service import Desk

EXPIRY_TOLERANCE_S = 60.0
"""A form gives a duration, so its repeated submission has a slightly later expiry."""

router = APIRouter(prefix="/api/known-sources", tags=["operations"])


class Registration(IncidentAction, kw_only=True):
    """With `incident`, the limits must hold its estimate in `revision`, and apply from there."""

    limits: KnownSourceLimits
    incident: str | None = None


class Edit(Action, kw_only=True):
    """`revision` is the known source's."""

    limits: KnownSourceLimits
    revision: RevisionText | None = None
    incident: str | None = None
    incident_revision: RevisionText | None = None


def require_known_source(desk: Desk, known_source_id: str) -> KnownSource:
    if (known := desk.supervisor.known_sources.known_sources.get(known_source_id)) is None:
        raise HTTPException(404, f"There is no known source {known_source_id}.")
    return known


def check_limits(
    desk: Desk, limits: KnownSourceLimits, incident_id: str | None, revision_text: str | None
) -> dict[str, Any]:
    """Return the record's further fields."""
    if limits.expires_at <= time.time():
        raise HTTPException(422, f"The field expires_at, {limits.expires_at:.0f}, is in the past.")
    if incident_id is None:
        if not any(limits.is_near(layout.bounds_m) for layout in desk.plan.layouts):
            raise HTTPException(422, "The area is outside the site. Give it in site metres.")
        return {}
    entry = require_entry(desk, incident_id)
    seen = resolve_revision(entry, revision_text)
    if entry.incident.disposition == "threat":
        raise HTTPException(409, f"Incident {incident_id} is a threat. Resolve it first.")
    for estimate in (seen.estimate, entry.revision.estimate):
        if mismatch := find_mismatch(limits, estimate):
            raise HTTPException(422, f"{mismatch}.")
    return {"seen": seen}


def is_repeat(desk: Desk, known: KnownSource, action: Registration | Edit) -> bool:
    """Equal limits are no repeat if they are to cover an incident that has exceeded them."""
    limits, entry = action.limits, desk.incidents.find_entry(action.incident or "")
    return (
        abs(known.limits.expires_at - limits.expires_at) <= EXPIRY_TOLERANCE_S
        and structs.replace(known.limits, expires_at=limits.expires_at) == limits
        and action.text in ("", known.text)
        and (action.incident is None or (entry is not None and bool(entry.incident.known_source)))
    )


@router.get("", **describe_route(list[KnownSource]))
async def list_known_sources(
    desk: ViewerDesk, include_ended: IncludeClosed = False, search_text: SearchText = ""
) -> Response:
    """The registrations that are valid now."""
    registry = desk.supervisor.known_sources
    items = registry.known_sources.values() if include_ended else registry.list_valid(time.time())
    return build_json_response(filter_by_words(items, search_text))


@router.post("", **describe_action(Registration))
async def register_known_source(author: Operator, request: Request) -> Response:
    """Register a source. Alarms within its limits are logged and shown, but quiet."""
    action, desk = await read_body(request, Registration), author.desk

    def check_registration() -> dict[str, Any] | Record:
        for known in desk.supervisor.known_sources.list_valid(time.time()):
            if is_repeat(desk, known, action):
                return desk.log.by_id[known.id]
        return check_limits(desk, action.limits, action.incident, action.revision)

    return await author.submit_record(
        "known_source", "", action, check_registration, limits=action.limits
    )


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
        edits = desk.log.by_subject.get(known.id, ())
        supersedes = (known.id, *(edit.id for edit in edits if edit.kind == "known_source"))
        fields = check_limits(desk, action.limits, action.incident, action.incident_revision)
        return {"supersedes": supersedes, **fields}

    return await author.submit_record(
        "known_source", known_source_id, action, check_edit, limits=action.limits
    )


@router.post("/{known_source_id}/revoke", **describe_action(Action))
async def revoke_known_source(author: Operator, known_source_id: str, request: Request) -> Response:
    """End a registration before its expiry."""
    require_known_source(author.desk, known_source_id)
    return await author.submit_revocation(known_source_id, await read_body(request, Action))
