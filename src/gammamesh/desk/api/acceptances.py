"""Accepting an incident or an unverified item as background, and revoking that."""

import math
import secrets
import zlib
from typing import Any

from fastapi import APIRouter, HTTPException, Request, Response
from msgspec import structs

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.actions import (
    Action,
    Author,
    IncidentAction,
    Operator,
    describe_action,
    parse_revision,
    resolve_revision,
)
from gammamesh.desk.api.incidents import build_completeness_headers, require_entry
from gammamesh.desk.api.regions import require_decisions
from gammamesh.desk.api.search import Search
from gammamesh.desk.api.support import (
    IncludeClosed,
    build_json_response,
    describe_route,
    read_body,
)
from gammamesh.desk.incidents.projection import Entry
from gammamesh.desk.service import Desk
from gammamesh.desk.types.estimates import Estimate
from gammamesh.desk.types.records import Record
from gammamesh.desk.types.revisions import Revision
from gammamesh.desk.types.schema import AcceptedBackground, UnverifiedRecord
from gammamesh.model.decision import Acceptance
from gammamesh.model.tolerances import (
    compute_acceptance_limit_cps,
    compute_acceptance_radius_m,
)

router = APIRouter(prefix="/api", tags=["operations"])


def require_finding(action: Action) -> None:
    if not action.text.strip():
        raise HTTPException(422, "To accept a background, give the survey's finding as the text.")


def get_evidence_time_s(desk: Desk, region: int) -> int:
    """Return the newest second that the published decisions of `region` are known to include."""
    decision, status = desk.mirror.get_current_decision(region), desk.get_link_status(region)
    assert decision is not None
    return decision.time_s + status.evidence_offset_s * (status.sequence == decision.sequence)


def build_acceptance(
    author: Author, subject: str, circle: Estimate | UnverifiedRecord, region: int
) -> Acceptance:
    """Return an acceptance that covers no source. A repeat at another desk has the same key."""
    request_id = f"{subject} {author.idempotency_key or secrets.token_hex()}"
    return Acceptance(
        key=zlib.crc32(request_id.encode()),
        x_m=circle.x_m,
        y_m=circle.y_m,
        radius_m=compute_acceptance_radius_m(circle),
        time_s=get_evidence_time_s(author.desk, region),
        max_strength_cps=0.0,
    )


def build_incident_fields(
    author: Author, subject: str, entry: Entry, seen: Revision
) -> dict[str, Any]:
    estimate = seen.estimate
    histories = [item for item in entry.evidence.histories if item.is_active]
    acceptance = build_acceptance(author, subject, estimate, entry.incident.region)
    acceptance = structs.replace(
        acceptance,
        time_s=max(acceptance.time_s, estimate.time_s),
        incidents=tuple(sorted({item.source.incident for item in histories})),
        max_strength_cps=compute_acceptance_limit_cps(
            estimate.strength_cps, estimate.strength_high_cps
        ),
    )
    regions = tuple(sorted({item.region for item in histories}))
    return {"seen": seen, "acceptance": acceptance, "regions": regions}


async def has_logged_estimate(desk: Desk, incident_id: str, revision_text: str | None) -> bool:
    """Return whether a decision has the revision's estimate, which a history may have dropped."""
    if revision_text is None or (entry := desk.incidents.find_entry(incident_id)) is None:
        return revision_text is None
    estimate = parse_revision(revision_text).estimate
    histories, sequence = entry.evidence.histories, estimate.sequence
    kept = [item for history in histories for item in history.estimates]
    if any(structs.replace(item, received_at=0.0) == estimate for item in kept):
        return True
    ids = {item.source.incident for item in histories}
    ranges = [
        (item.region, sequence, sequence)
        for item in histories
        if item.opening.sequence <= sequence <= item.last_sequence
    ]
    logged = [
        Estimate.from_source(source, sequence, 0.0, received.decision.time_correction_s)
        for received in await desk.mirror.read_decisions(ranges)
        for source in received.decision.sources
        if source.incident in ids
    ]
    # A rise keeps the site time of its first decision, whose correction may have been another.
    rise_times_s = {item.risen_s for item in kept}
    return estimate in logged or any(
        structs.replace(item, risen_s=risen_s) == estimate
        for item in logged
        if item.risen_s
        for risen_s in rise_times_s
    )


def require_no_alarm(desk: Desk, item: UnverifiedRecord) -> None:
    """The finding was made for `item`, so its author must first see an alarm that touches it."""
    for incident in desk.incidents.list_by_severity():
        distance_m = math.dist((incident.x_m, incident.y_m), (item.x_m, item.y_m))
        if incident.needs_attention and distance_m <= item.radius_m + incident.radius_m:
            message = f"Incident {incident.incident} is in this circle. Respond to it first."
            raise HTTPException(409, message)


def require_no_acceptance(desk: Desk, item: UnverifiedRecord) -> None:
    """A region may go on listing an item that it has accepted. Another record would not end it."""
    for background in desk.supervisor.acceptances.list_current():
        if (background.subject, background.state) == (item.id, "accepted"):
            message = (
                f"{background.operator} has already accepted this circle, but region {item.region} "
                "still cannot exclude a source in it."
            )
            raise HTTPException(409, message)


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
    is_logged = await has_logged_estimate(desk, incident_id, action.revision)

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
        require_decisions(desk, entry.incident.regions)
        if not is_logged:
            raise HTTPException(
                422, f"No decision about {incident_id} has the estimate in revision."
            )
        return build_incident_fields(author, incident_id, entry, seen)

    return await author.submit_record("acceptance", incident_id, action, check_incident)


@router.get("/unverified", **describe_route(list[UnverifiedRecord]))
async def list_unverified(desk: ViewerDesk) -> Response:
    """The circles in which the counts cannot exclude a source."""
    return build_json_response(desk.list_unverified(), build_completeness_headers(desk))


@router.post("/unverified/{item_id}/accept", **describe_action(Action))
async def accept_unverified(author: Operator, item_id: str, request: Request) -> Response:
    """After a survey, accept an unverified circle as background. That ends no incident."""
    action, desk = await read_body(request, Action), author.desk
    require_finding(action)

    def check_item() -> dict[str, Any] | Record:
        item = next((item for item in desk.list_unverified() if item.id == item_id), None)
        if item is None:
            raise HTTPException(404, f"The unverified item {item_id} has changed or ended.")
        if record := find_repeat(author, item.acceptance, action):
            return record
        require_decisions(desk, [item.region])
        require_no_alarm(desk, item)
        require_no_acceptance(desk, item)
        return {
            "acceptance": build_acceptance(author, item_id, item, item.region),
            "regions": (item.region,),
        }

    return await author.submit_record("acceptance", item_id, action, check_item)


@router.get("/acceptances", **describe_route(list[AcceptedBackground]))
async def list_acceptances(
    desk: ViewerDesk, search: Search, include_revoked: IncludeClosed = False
) -> Response:
    """The accepted backgrounds, until their regions have logged a revocation."""
    registry = desk.supervisor.acceptances
    items = registry.backgrounds.values() if include_revoked else registry.list_current()
    return build_json_response(await search.select_items(items))


@router.post("/acceptances/{acceptance_id}/revoke", **describe_action(Action))
async def revoke_acceptance(author: Operator, acceptance_id: str, request: Request) -> Response:
    """Withdraw an acceptance. An incident that it closed is open again."""
    if acceptance_id not in author.desk.supervisor.acceptances.backgrounds:
        raise HTTPException(404, f"There is no acceptance {acceptance_id}.")
    return await author.submit_revocation(acceptance_id, await read_body(request, Action))
