"""The operator's side of a patrol: issuing, showing and ending its link."""

import hashlib
import uuid
from typing import Annotated, Any

import segno
from fastapi import APIRouter, HTTPException, Request, Response
from msgspec import Meta, Struct

from gammamesh.desk.api.actions import Action, Operator, describe_action
from gammamesh.desk.api.incidents import require_entry
from gammamesh.desk.api.support import build_json_response, describe_route, read_body
from gammamesh.desk.patrol_links import LINK_LIFETIME_S, PatrolLink
from gammamesh.desk.service import Desk
from gammamesh.desk.types.records import Record
from gammamesh.desk.types.schema import Incident
from gammamesh.desk.types.text import NAME_PATTERN

DISPATCH_ID_LENGTH = 12

router = APIRouter(prefix="/api/incidents/{incident_id}/dispatches", tags=["patrol"])


class DispatchAction(Action, kw_only=True):
    """The patrol sees `text`. Its reports are recorded under the call sign `patrol`."""

    patrol: Annotated[str, Meta(max_length=40, pattern=NAME_PATTERN)] = "Patrol"


class Dispatch(Struct, kw_only=True):
    """Whoever has `url` can act as the patrol. `peer_urls` are the same link on the other desks.

    `qr_code` encodes `url`, as rows in which 1 is a dark module. It includes the quiet zone.
    """

    id: str
    patrol: str
    expires_at: int
    url: str
    peer_urls: list[str]
    qr_code: list[str]
    record: Record


def find_dispatch_record(incident: Incident, dispatch_id: str | None, kind: str) -> Record | None:
    records = (item for item in incident.records if item.dispatch == dispatch_id)
    return next((item for item in records if item.kind == kind), None)


def _require_dispatch_record(desk: Desk, incident_id: str, dispatch_id: str) -> Record:
    incident = require_entry(desk, incident_id).incident
    if (record := find_dispatch_record(incident, dispatch_id, "dispatch")) is None:
        raise HTTPException(404, f"Incident {incident_id} has no dispatch {dispatch_id}.")
    return record


def _build_dispatch(desk: Desk, record: Record, request: Request) -> Dispatch:
    assert record.dispatch and record.patrol, "a dispatch record has both"
    expires_at = int(record.created_at) + LINK_LIFETIME_S
    link = PatrolLink(record.subject, expires_at, record.dispatch, record.patrol)
    url = desk.links.build_url(desk.options.public_url or str(request.base_url), link)
    return Dispatch(
        id=record.dispatch,
        patrol=record.patrol,
        expires_at=expires_at,
        url=url,
        peer_urls=[desk.links.build_url(item, link) for item in desk.options.peer_urls],
        qr_code=["".join(map(str, row)) for row in segno.make_qr(url, "M").matrix_iter()],
        record=record,
    )


@router.post("", **describe_action(DispatchAction, Dispatch))
async def dispatch_patrol(author: Operator, incident_id: str, request: Request) -> Response:
    """Issue a link that opens this incident on a phone, until it closes or for 24 hours."""
    action, desk = await read_body(request, DispatchAction), author.desk
    key = author.idempotency_key or uuid.uuid4().hex

    def check_state() -> dict[str, Any]:
        if require_entry(desk, incident_id).incident.state == "closed":
            raise HTTPException(409, f"Incident {incident_id} is closed.")
        return {}

    dispatch_id = hashlib.sha256(key.encode()).hexdigest()[:DISPATCH_ID_LENGTH]
    record = await author.append_record(
        "dispatch", incident_id, action, check_state, dispatch=dispatch_id, patrol=action.patrol
    )
    return await author.confirm_record(record, _build_dispatch(desk, record, request))


@router.get("/{dispatch_id}", **describe_route(Dispatch))
async def get_dispatch(
    author: Operator, incident_id: str, dispatch_id: str, request: Request
) -> Response:
    """A dispatch's link again. It allows reports, so only those who may act can read it."""
    if author.identity.login is None:
        author.check_shared_token()
    record = _require_dispatch_record(author.desk, incident_id, dispatch_id)
    return build_json_response(_build_dispatch(author.desk, record, request))


@router.post("/{dispatch_id}/end", **describe_action(Action))
async def end_dispatch(
    author: Operator, incident_id: str, dispatch_id: str, request: Request
) -> Response:
    """End a patrol's link. After a 202, the other desk still accepts it."""
    action, desk = await read_body(request, Action), author.desk
    patrol = _require_dispatch_record(desk, incident_id, dispatch_id).patrol

    def find_repeat() -> dict[str, Any] | Record:
        incident = require_entry(desk, incident_id).incident
        repeat = find_dispatch_record(incident, dispatch_id, "dispatch_end")
        return repeat if repeat and not action.text else {}

    return await author.submit_record(
        "dispatch_end", incident_id, action, find_repeat, dispatch=dispatch_id, patrol=patrol
    )
