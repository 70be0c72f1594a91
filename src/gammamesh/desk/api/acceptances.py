"""Accepting an incident or an unverified item as background, and revoking that."""

import secrets
from collections.abc import Iterable
from typing import Any

from fastapi import APIRouter, HTTPException, Request, Response

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.actions import (
    Action,
    Author,
    IncidentAction,
    Operator,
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
from gammamesh.desk.incidents.estimates import MIN_DISPLACEMENT_M, Estimate
from gammamesh.desk.incidents.records import Record
from gammamesh.desk.schema import AcceptedBackground, UnverifiedRecord
from gammamesh.desk.service import Desk
from gammamesh.model.decision import Acceptance

KEY_BIT_COUNT = 32

router = APIRouter(prefix="/api", tags=["operations"])


def require_finding(action: Action) -> None:
    if not action.text.strip():
        raise HTTPException(422, "To accept a background, give the survey's finding as the text.")


def build_fields(
    desk: Desk, circle: Estimate | UnverifiedRecord, regions: Iterable[int]
) -> dict[str, Any]:
    acceptance = Acceptance(
        key=secrets.randbits(KEY_BIT_COUNT),
        x_m=circle.x_m,
        y_m=circle.y_m,
        radius_m=max(circle.radius_m, MIN_DISPLACEMENT_M),
        time_s=int(desk.clock.read_site_time()),
    )
    return {"acceptance": acceptance, "regions": tuple(sorted(set(regions)))}


def find_repeat(author: Author, acceptance_id: str | None, action: Action) -> Record | None:
    """Return the pending acceptance that `action` repeats. Raise if another one is pending."""
    background = author.desk.supervisor.acceptances.backgrounds.get(acceptance_id or "")
    if background is None or background.state != "pending":
        return None
    if (background.operator, background.text) != (author.get_name(action), action.text):
        message = f"An acceptance by {background.operator} is pending. Revoke it first."
        raise HTTPException(409, message)
    records = author.desk.log.by_subject[background.subject]
    return next(record for record in reversed(records) if record.acceptance is not None)


@router.post("/incidents/{incident_id}/accept", **describe_action(IncidentAction))
async def accept_incident(author: Operator, incident_id: str, request: Request) -> Response:
    """After a survey, make a standing excess part of the background. That ends its incident."""
    action, desk = await read_body(request, IncidentAction), author.desk
    require_finding(action)

    def check_incident() -> dict[str, Any] | Record:
        entry = require_entry(desk, incident_id)
        seen = resolve_revision(entry, action.revision)
        if not entry.incident.can_accept:
            if record := find_repeat(author, entry.incident.acceptance, action):
                if not entry.incident.needs_attention:
                    return record
                raise HTTPException(409, "An earlier acceptance is pending. Revoke it first.")
            message = "Only a source that is present, stationary and no threat can be background."
            raise HTTPException(409, message)
        regions = (item.region for item in entry.evidence.sightings if item.is_active)
        return {"seen": seen, **build_fields(desk, seen.estimate, regions)}

    return await author.submit_record("acceptance", incident_id, action, check_incident)


@router.get("/unverified", **describe_route(list[UnverifiedRecord]))
async def list_unverified(desk: ViewerDesk) -> Response:
    """The circles in which the counts cannot exclude a source."""
    return build_json_response(desk.list_unverified())


@router.post("/unverified/{item_id}/accept", **describe_action(Action))
async def accept_unverified(author: Operator, item_id: str, request: Request) -> Response:
    """After a survey, accept what stands in an unverified circle as background."""
    action, desk = await read_body(request, Action), author.desk
    require_finding(action)

    def check_item() -> dict[str, Any] | Record:
        item = next((item for item in desk.list_unverified() if item.id == item_id), None)
        if item is None:
            raise HTTPException(404, f"The unverified item {item_id} has changed or ended.")
        return find_repeat(author, item.acceptance, action) or build_fields(
            desk, item, [item.region]
        )

    return await author.submit_record("acceptance", item_id, action, check_item)


@router.get("/acceptances", **describe_route(list[AcceptedBackground]))
async def list_acceptances(
    desk: ViewerDesk, include_revoked: IncludeClosed = False, search_text: SearchText = ""
) -> Response:
    """The accepted backgrounds, until their regions have logged a revocation."""
    registry = desk.supervisor.acceptances
    items = registry.backgrounds.values() if include_revoked else registry.list_current()
    return build_json_response(filter_by_words(items, search_text))


@router.post("/acceptances/{acceptance_id}/revoke", **describe_action(Action))
async def revoke_acceptance(author: Operator, acceptance_id: str, request: Request) -> Response:
    """Withdraw an acceptance. An incident that it closed is open again."""
    if acceptance_id not in author.desk.supervisor.acceptances.backgrounds:
        raise HTTPException(404, f"There is no acceptance {acceptance_id}.")
    return await author.submit_revocation(acceptance_id, await read_body(request, Action))
