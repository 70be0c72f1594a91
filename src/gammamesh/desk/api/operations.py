"""Responses to incidents, outages and inspection items; handovers; the audit trail."""

import dataclasses
import math
import time
from typing import Annotated, Any

import msgspec
from fastapi import APIRouter, HTTPException, Query, Request, Response
from msgspec import UNSET, Meta, UnsetType

from gammamesh.desk.api.access import BearerToken, ViewerDesk, require_role
from gammamesh.desk.api.actions import (
    Action,
    Author,
    Check,
    IncidentAction,
    Operator,
    describe_action,
    resolve_revision,
)
from gammamesh.desk.api.incidents import require_entry
from gammamesh.desk.api.search import Search
from gammamesh.desk.api.support import (
    IncludeClosed,
    build_json_response,
    check_region,
    describe_route,
    read_body,
)
from gammamesh.desk.refill import PeerState
from gammamesh.desk.service import Desk
from gammamesh.desk.types.records import (
    FINDING_FIELDS,
    Disposition,
    DoseRate,
    IncidentCause,
    Record,
    sort_records,
)
from gammamesh.desk.types.schema import Handover, InspectionItem, RecordPage
from gammamesh.desk.types.text import Name
from gammamesh.model.decision import Verdict
from gammamesh.model.version import PROTOCOL_VERSION, describe_version_mismatch

RECORD_PAGE_SIZE = 1000
PEER_PAGE_BYTES = 32_000
"""A page for a desk ends once it has this size, so that it arrives in time over a slow link."""
RECENT_HANDOVER_COUNT = 3
REPEATED_SIGNATURE_S = 60.0

router = APIRouter(prefix="/api", tags=["operations"])


class DispositionAction(IncidentAction, kw_only=True):
    """`dose_rate_usv_h` is a measured one. `container` is a container's number, or a plate.

    A request that repeats the incident's disposition keeps each of `cause` to `container` that it
    omits. Null removes one.
    """

    disposition: Disposition
    cause: IncidentCause | UnsetType | None = UNSET
    nuclide: Name | UnsetType | None = UNSET
    dose_rate_usv_h: DoseRate | UnsetType | None = UNSET
    container: Name | UnsetType | None = UNSET


class OutageAction(Action, kw_only=True):
    regions: Annotated[tuple[int, ...], Meta(min_length=1)]


@router.post("/incidents/{incident_id}/acknowledge", **describe_action(IncidentAction))
async def acknowledge_incident(author: Operator, incident_id: str, request: Request) -> Response:
    """Stop the incident's sound and escalation on every desk, until it exceeds this revision."""
    action = await read_body(request, IncidentAction)
    return await author.submit_record(
        "acknowledgement",
        incident_id,
        action,
        lambda: {
            "seen": resolve_revision(require_entry(author.desk, incident_id), action.revision)
        },
    )


@router.post("/incidents/{incident_id}/notes", **describe_action(IncidentAction))
async def add_note(author: Operator, incident_id: str, request: Request) -> Response:
    """Add a note. It changes no state, so no revision is stale."""
    action = await read_body(request, IncidentAction)
    require_entry(author.desk, incident_id)
    return await submit_note(author, incident_id, action)


async def submit_note(
    author: Author, subject: str, action: Action, check: Check = dict
) -> Response:
    if not action.text.strip():
        raise HTTPException(422, "A note needs some text.")
    return await author.submit_record("note", subject, action, check)


@router.post("/incidents/{incident_id}/disposition", **describe_action(DispositionAction))
async def record_disposition(author: Operator, incident_id: str, request: Request) -> Response:
    """Record what the source was. All but `threat` close the incident once its signal is gone."""
    action = await read_body(request, DispositionAction)
    if action.cause == "illicit" and action.disposition in ("false", "innocent"):
        raise HTTPException(422, "An illicit source is a threat. Record that, or another cause.")
    values = {name: getattr(action, name) for name in FINDING_FIELDS}
    finding = {name: value for name, value in values.items() if value not in (None, UNSET)}

    def check_revision() -> dict[str, Any]:
        entry = require_entry(author.desk, incident_id)
        seen = resolve_revision(entry, action.revision)
        is_threat = "threat" in (entry.incident.disposition, action.disposition)
        sequences = author.desk.get_held_sequences() if is_threat else None
        fields = {"seen": seen, "supersedes": seen.dispositions, "sequences": sequences}
        if action.disposition != entry.incident.disposition:
            return fields
        omitted_names = (name for name, value in values.items() if value is UNSET)
        return fields | {name: getattr(entry.incident, name) for name in omitted_names}

    return await author.submit_record(
        "disposition",
        incident_id,
        action,
        check_revision,
        disposition=action.disposition,
        **finding,
    )


@router.post("/regions/{region}/resume", **describe_action(Action))
async def resume_region(author: Operator, region: int, request: Request) -> Response:
    """Have a region that waits with the reason log_gap or awaiting_nodes go on as it is."""
    action, desk = await read_body(request, Action), author.desk
    author = dataclasses.replace(author, is_administrative=True)
    check_region(desk, region)

    def resume_at_log_gap() -> dict[str, Any]:
        status = desk.get_link_status(region)
        if not status.can_resume:
            message = f"Region {region} does not wait at a log gap. Its reason is {status.reason}."
            raise HTTPException(409, message)
        desk.resume_region(region)
        return {}

    return await author.submit_record("resume", "", action, resume_at_log_gap, regions=(region,))


@router.post("/outages/acknowledge", **describe_action(OutageAction))
async def acknowledge_outage(author: Operator, request: Request) -> Response:
    """Silence these unwatched regions on this desk, each until it recovers."""
    action, desk = await read_body(request, OutageAction), author.desk
    for region in action.regions:
        check_region(desk, region)

    def silence_regions() -> dict[str, Any]:
        desk.statuses.outages.acknowledge_regions(set(action.regions))
        return {}

    return await author.submit_record(
        "outage_acknowledgement", "", action, silence_regions, regions=action.regions
    )


@router.get("/inspections", **describe_route(list[InspectionItem]))
async def list_inspections(
    desk: ViewerDesk, search: Search, include_closed: IncludeClosed = False
) -> Response:
    """The open inspection items."""
    items = desk.inspections.list_items(include_closed)
    return build_json_response(await search.select_items(items))


def require_inspection(desk: Desk, item_id: str) -> None:
    if desk.inspections.find_item(item_id) is None:
        raise HTTPException(404, f"There is no inspection item {item_id}.")


@router.post("/inspections/{item_id}/notes", **describe_action(Action))
async def add_inspection_note(author: Operator, item_id: str, request: Request) -> Response:
    """Add a note, such as a dispatch. The item stays open."""
    require_inspection(author.desk, item_id)
    return await submit_note(author, item_id, await read_body(request, Action))


@router.post("/inspections/{item_id}/close", **describe_action(Action))
async def close_inspection(author: Operator, item_id: str, request: Request) -> Response:
    """Close an item, with the finding as `text`. The region's quarantine is not affected."""
    require_inspection(author.desk, item_id)
    action = await read_body(request, Action)
    if action.text.isspace():
        raise HTTPException(422, "The finding is blank. Say what was found.")
    return await author.submit_record(
        "inspection_closed",
        item_id,
        action,
        lambda: author.find_repeat("inspection_closed", item_id, action) or {},
    )


def list_newest_handovers(desk: Desk) -> list[Record]:
    return sort_records(desk.log.by_kind["handover"])[::-1]


@router.get("/handover", **describe_route(Handover))
async def get_handover(desk: ViewerDesk) -> Response:
    """Everything that is still open."""
    statuses = (await desk.statuses.read_snapshot()).statuses
    handover = Handover(
        created_at=time.time(),
        conditions=desk.build_attention(statuses).conditions,
        conflicts=desk.list_conflicts(),
        incidents=desk.incidents.list_by_severity(),
        unverified=desk.list_unverified(),
        acceptances=desk.supervisor.acceptances.list_current(),
        inspections=desk.inspections.list_items(),
        closed_inspections=desk.inspections.list_closed_flagged_items(),
        known_sources=desk.supervisor.known_sources.list_valid(time.time()),
        undecided_regions=[item for item in statuses if item.verdict is Verdict.UNDECIDED],
        problems=desk.list_problems(),
        recent_handovers=list_newest_handovers(desk)[:RECENT_HANDOVER_COUNT],
    )
    return build_json_response(handover)


@router.get("/handovers", **describe_route(list[Record]))
async def list_handovers(desk: ViewerDesk, search: Search) -> Response:
    """Every signed handover, newest first."""
    return build_json_response(await search.select_items(list_newest_handovers(desk)))


@router.post("/handover", **describe_action(Action))
async def sign_handover(author: Operator, request: Request) -> Response:
    """Sign a shift handover, with a message for the next shift as `text`."""
    action = await read_body(request, Action)

    def find_repeat() -> dict[str, Any] | Record:
        repeats = (
            record
            for record in list_newest_handovers(author.desk)
            if record.operator == author.get_name(action)
            and action.text.strip() in ("", record.text.strip())
            and time.time() - record.created_at < REPEATED_SIGNATURE_S
        )
        return next(repeats, None) or {}

    # A key tells a retry from a second signature.
    check = dict if author.idempotency_key else find_repeat
    return await author.submit_record("handover", "", action, check)


@router.get("/peer-state", **describe_route(PeerState))
async def get_peer_state(
    desk: ViewerDesk,
    incident: Annotated[list[str] | None, Query(description="Include it, even if closed.")] = None,
) -> Response:
    """Desks only: what a starting desk copies until it has fetched the regions' decisions."""
    return build_json_response(desk.refill.build_state(incident or ()))


@router.get("/records", **describe_route(RecordPage))
async def list_records(
    desk: ViewerDesk,
    authorization: BearerToken,
    epoch: str = "",
    offset: Annotated[int, Query(ge=0)] = 0,
    wait_s: Annotated[float, Query(ge=0, le=30, description="Wait for new records.")] = 0,
    stored_by: Annotated[
        str | None, Query(description="Desks only: the epoch of one that stored all before offset.")
    ] = None,
    protocol_version: Annotated[
        int | None, Query(description="Desks only: one of another version gets no records.")
    ] = None,
) -> Response:
    """The audit trail, in this desk's order of arrival. Desks copy each other's with this.

    Only an admin gets the records of logins.
    """
    log = desk.log
    if protocol_version not in (None, PROTOCOL_VERSION):
        return build_json_response(RecordPage(log.epoch, 0, []))  # The caller reports the mismatch.
    is_continued = offset <= len(log.records) and epoch in (log.epoch, log.get_digest(offset))
    offset *= is_continued
    if stored_by not in (None, log.epoch):
        require_role(desk, authorization, "admin")
        if protocol_version is None:
            raise HTTPException(409, describe_version_mismatch("the caller", None, "This desk"))
        await log.confirm_replication(offset)
    if is_continued:
        await log.wait_for_records(offset, wait_s)
    is_admin = require_role(desk, authorization, "viewer").has_role("admin")
    records: list[Record] = []
    free_bytes = math.inf if protocol_version is None else PEER_PAGE_BYTES
    while offset < len(log.records) and len(records) < RECORD_PAGE_SIZE and free_bytes > 0:
        record = log.records[offset]
        offset += 1
        if is_admin or not desk.logins.is_login_record(record):
            records.append(record)
            free_bytes -= len(msgspec.json.encode(record))
    sequences = None if stored_by is None else desk.list_sequences()
    digest, is_last = log.get_digest(offset), offset == len(log.records)
    page = RecordPage(log.epoch, offset, records, sequences, digest=digest, is_last=is_last)
    return build_json_response(page)
