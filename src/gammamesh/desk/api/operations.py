"""Operator actions. Each appends one durable record and never alters a decision."""

import time
from typing import Annotated, Any

from fastapi import APIRouter, HTTPException, Query, Request, Response
from msgspec import Struct

from gammamesh.desk.api.incidents import IncludeClosed, require_incident, select_incidents
from gammamesh.desk.api.support import (
    IdempotencyKey,
    OperatorDesk,
    ViewerDesk,
    build_json_response,
    describe_route,
    read_body,
)
from gammamesh.desk.incidents.records import (
    Disposition,
    KnownSourceLimits,
    Name,
    Record,
    RecordKind,
    Text,
)
from gammamesh.desk.schema import Handover, InspectionItem, KnownSource, RecordPage
from gammamesh.desk.service import Desk
from gammamesh.model.decision import Verdict

RECORD_PAGE_SIZE = 1000
RECENT_HANDOVER_COUNT = 3

router = APIRouter(prefix="/api", tags=["operations"])


class Action(Struct, kw_only=True, forbid_unknown_fields=True):
    """`operator` is the person's name."""

    operator: Name
    text: Text = ""


class DispositionAction(Action, kw_only=True):
    disposition: Disposition


class KnownSourceAction(Action, kw_only=True):
    limits: KnownSourceLimits


async def append_record(
    desk: Desk, kind: RecordKind, subject: str, action: Action, key: str | None, **fields: Any
) -> Response:
    record = await desk.log.append(kind, subject, action.operator, key, text=action.text, **fields)
    stored = (record.kind, record.operator, record.text, record.disposition, record.limits)
    expected = (kind, action.operator, action.text, fields.get("disposition"), fields.get("limits"))
    if stored != expected or record.subject != subject:
        raise HTTPException(409, f"Idempotency-Key {key} was used for another request")
    return build_json_response(record)


async def append_incident_record(
    desk: Desk, kind: RecordKind, incident_id: str, action: Action, key: str | None, **fields: Any
) -> Response:
    incident = require_incident(desk, incident_id)
    fields["while_quiet"] = incident.known_source is not None
    fields["peak_strength_cps"] = incident.peak_strength_cps
    return await append_record(desk, kind, incident_id, action, key, **fields)


@router.post("/incidents/{incident_id}/acknowledge", **describe_route(Record, Action))
async def acknowledge_incident(
    desk: OperatorDesk, incident_id: str, request: Request, idempotency_key: IdempotencyKey = None
) -> Response:
    """Stop the incident's sound and escalation on every desk."""
    action = await read_body(request, Action)
    return await append_incident_record(
        desk, "acknowledgement", incident_id, action, idempotency_key
    )


@router.post("/incidents/{incident_id}/notes", **describe_route(Record, Action))
async def add_note(
    desk: OperatorDesk, incident_id: str, request: Request, idempotency_key: IdempotencyKey = None
) -> Response:
    """Add a note."""
    action = await read_body(request, Action)
    if not action.text.strip():
        raise HTTPException(422, "a note needs a non-empty `text`")
    return await append_incident_record(desk, "note", incident_id, action, idempotency_key)


@router.post("/incidents/{incident_id}/disposition", **describe_route(Record, DispositionAction))
async def record_disposition(
    desk: OperatorDesk, incident_id: str, request: Request, idempotency_key: IdempotencyKey = None
) -> Response:
    """Record what the source was. All but `threat` close the incident once its signal is gone."""
    action = await read_body(request, DispositionAction)
    records = require_incident(desk, incident_id).records
    return await append_incident_record(
        desk,
        "disposition",
        incident_id,
        action,
        idempotency_key,
        disposition=action.disposition,
        supersedes=tuple(record.id for record in records if record.disposition is not None),
    )


@router.get("/known-sources", **describe_route(list[KnownSource]))
async def list_known_sources(desk: ViewerDesk, include_ended: IncludeClosed = False) -> Response:
    """The registrations that are valid now."""
    supervisor = desk.supervisor
    return build_json_response(
        supervisor.known_sources if include_ended else supervisor.list_valid_known_sources()
    )


@router.post("/known-sources", **describe_route(Record, KnownSourceAction))
async def register_known_source(
    desk: OperatorDesk, request: Request, idempotency_key: IdempotencyKey = None
) -> Response:
    """Register a source. Alarms within its limits are logged and shown, but quiet."""
    action = await read_body(request, KnownSourceAction)
    if action.limits.expires_at <= time.time():
        raise HTTPException(422, f"`expires_at` {action.limits.expires_at} is in the past")
    return await append_record(
        desk, "known_source", "", action, idempotency_key, limits=action.limits
    )


@router.post("/known-sources/{known_source_id}/revoke", **describe_route(Record, Action))
async def revoke_known_source(
    desk: OperatorDesk,
    known_source_id: str,
    request: Request,
    idempotency_key: IdempotencyKey = None,
) -> Response:
    """End a registration before its expiry."""
    if all(known.id != known_source_id for known in desk.supervisor.known_sources):
        raise HTTPException(404, f"no known source {known_source_id}")
    action = await read_body(request, Action)
    return await append_record(desk, "revocation", known_source_id, action, idempotency_key)


@router.get("/inspections", **describe_route(list[InspectionItem]))
async def list_inspections(desk: ViewerDesk, include_closed: IncludeClosed = False) -> Response:
    """The open inspection items."""
    return build_json_response(desk.inspections.list_items(include_closed))


@router.post("/inspections/{item_id}/close", **describe_route(Record, Action))
async def close_inspection(
    desk: OperatorDesk, item_id: str, request: Request, idempotency_key: IdempotencyKey = None
) -> Response:
    """Close an item, with the finding as `text`. The region's quarantine is not affected."""
    if desk.inspections.find_item(item_id) is None:
        raise HTTPException(404, f"no inspection item {item_id}")
    action = await read_body(request, Action)
    return await append_record(desk, "inspection_closed", item_id, action, idempotency_key)


@router.get("/handover", **describe_route(Handover))
async def get_handover(desk: ViewerDesk) -> Response:
    """Everything that is still open."""
    statuses = (await desk.statuses.read_snapshot()).statuses
    handovers = sorted(desk.log.by_kind["handover"], key=lambda record: -record.created_at)
    handover = Handover(
        created_at=time.time(),
        incidents=select_incidents(desk, include_closed=False),
        inspections=desk.inspections.list_items(),
        known_sources=desk.supervisor.list_valid_known_sources(),
        undecided_regions=[item for item in statuses if item.verdict is Verdict.UNDECIDED],
        problems=desk.list_problems(),
        recent_handovers=handovers[:RECENT_HANDOVER_COUNT],
    )
    return build_json_response(handover)


@router.post("/handover", **describe_route(Record, Action))
async def sign_handover(
    desk: OperatorDesk, request: Request, idempotency_key: IdempotencyKey = None
) -> Response:
    """Sign a shift handover, with a message for the next shift as `text`."""
    return await append_record(
        desk, "handover", "", await read_body(request, Action), idempotency_key
    )


@router.get("/records", **describe_route(RecordPage))
async def list_records(
    desk: ViewerDesk,
    epoch: str = "",
    offset: Annotated[int, Query(ge=0)] = 0,
    wait_s: Annotated[float, Query(ge=0, le=30, description="Wait for new records.")] = 0,
) -> Response:
    """The audit trail, in this desk's order of arrival. Desks copy each other's with this."""
    log = desk.log
    if epoch != log.epoch or offset > len(log.records):
        offset = 0
    elif offset == len(log.records):
        await log.changed.wait_for_change(log.changed.revision, wait_s)
    records = log.records[offset : offset + RECORD_PAGE_SIZE]
    return build_json_response(RecordPage(log.epoch, offset + len(records), records))
