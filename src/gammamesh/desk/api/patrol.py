"""All that a patrol's link allows. Its token is the bearer token here, and valid nowhere else."""

import hashlib
import time
from dataclasses import dataclass, replace
from typing import Annotated, Any

from fastapi import APIRouter, Depends, HTTPException, Query, Request, Response
from msgspec import Struct

from gammamesh.desk.api.access import BearerToken
from gammamesh.desk.api.actions import Action, Author, IdempotencyKey, describe_action
from gammamesh.desk.api.attachments import (
    AttachmentReceipt,
    FileName,
    describe_upload,
    submit_attachment,
)
from gammamesh.desk.api.dispatches import find_dispatch_record
from gammamesh.desk.api.operations import submit_note
from gammamesh.desk.api.regions import RETRY_HEADERS
from gammamesh.desk.api.support import build_json_response, describe_route, read_body
from gammamesh.desk.logins import Identity
from gammamesh.desk.patrol_links import LINK_LIFETIME_S, PatrolLink
from gammamesh.desk.service import Desk
from gammamesh.desk.types.records import MAX_ATTACHMENT_SIZE, Record
from gammamesh.desk.types.schema import Incident, IncidentState
from gammamesh.desk.types.text import Text

PATH_PREFIX = "/api/patrol"
MAX_REPORT_COUNT = 200
UPDATE_WAIT_S = 1.0
MAX_HEARTBEAT_DELAY_S = 3.0
"""Of an answer without news, at an overloaded desk. A phone gives up after 8 s."""
MIN_RECORDED_DELAY_S = 5.0

router = APIRouter(prefix=PATH_PREFIX, tags=["patrol"])


class PatrolReport(Struct, forbid_unknown_fields=True):
    text: Text = ""


class PatrolView(Struct, kw_only=True):
    """One incident, without its detectors and its operators' records.

    `patrol` is null for a read-only link. `age_s` is that of the estimate. Unless `is_current`,
    no newer one can arrive. It reached this desk at the Unix time `updated_at`. A standing source
    gets a new estimate only if it changes. `evidence_age_s` is that of its region's last readings.
    `track` holds (latitude, longitude). `records` are the patrol's own. `class_age_s` is that of
    the class's spectra.
    """

    site_name: str
    is_exercise: bool
    incident: str
    state: IncidentState
    is_explained: bool
    headline: str
    strength_text: str
    class_text: str | None
    class_age_s: float | None
    x_m: float
    y_m: float
    latitude: float | None
    longitude: float | None
    radius_m: float
    is_moving: bool
    heading_deg: float | None
    speed_m_s: float
    track: list[tuple[float | None, float | None]]
    age_s: float
    evidence_age_s: float | None
    updated_at: float
    is_current: bool
    patrol: str | None
    message: str
    records: list[Record]
    max_attachment_size: int
    peer_urls: tuple[str, ...]


@dataclass(frozen=True, kw_only=True)
class PatrolAuthor(Author):
    link: PatrolLink
    reported_at: float | None = None
    """The Unix time at which the patrol made a report that its phone could not send at once."""

    def get_name(self, action: Action) -> str:
        """The suffix keeps a call sign from passing for a login's name."""
        return f"{self.link.patrol} (patrol)"

    def require_incident(self) -> Incident:
        """Return the link's incident, or raise with the reason why the link no longer opens it."""
        if time.time() >= self.link.expires_at:
            hour_count = LINK_LIFETIME_S // 3600
            message = f"This link expired after {hour_count} hours. Ask the desk for a new one."
            raise HTTPException(410, message)
        if (entry := self.desk.incidents.find_entry(self.link.incident)) is None:
            message = f"This desk has not yet received incident {self.link.incident}."
            raise HTTPException(503, message, RETRY_HEADERS)
        incident = entry.incident
        if find_dispatch_record(incident, self.link.dispatch, "dispatch_end"):
            raise HTTPException(410, "The desk has ended this link. Ask it for a new one.")
        if incident.state == "closed":
            raise HTTPException(
                410, f"Incident {incident.incident} is closed, so this link expired."
            )
        return incident

    def list_reports(self, incident: Incident) -> list[Record]:
        dispatch_id = self.link.dispatch
        records = (item for item in incident.records if item.patrol is None)
        return [item for item in records if dispatch_id and item.dispatch == dispatch_id]

    def check_report(self) -> dict[str, Any]:
        """Return the fields of a further report, if the link allows one."""
        incident = self.require_incident()
        if self.link.dispatch is None:
            raise HTTPException(403, "This link is read-only. Ask the desk to dispatch you.")
        if len(self.list_reports(incident)) >= MAX_REPORT_COUNT:
            message = f"A link takes {MAX_REPORT_COUNT} reports. Ask the desk for a new one."
            raise HTTPException(409, message)
        reported_at = self.reported_at and max(self.reported_at, incident.opened_at)
        return {"dispatch": self.link.dispatch, "reported_at": reported_at}


async def authorize_patrol(
    request: Request, authorization: BearerToken, idempotency_key: IdempotencyKey = None
) -> PatrolAuthor:
    desk: Desk = request.app.state.desk
    if (
        link := desk.links.verify_token(authorization.credentials if authorization else "")
    ) is None:
        message = "This link is incomplete or no longer valid. Ask the desk for a new one."
        raise HTTPException(401, message, {"WWW-Authenticate": "Bearer"})
    if idempotency_key is not None:
        # A key is its record's id, and a patrol must not choose that of an operator's record.
        idempotency_key = hashlib.sha256(f"{link.dispatch} {idempotency_key}".encode()).hexdigest()
    return PatrolAuthor(desk, Identity("viewer"), idempotency_key, link=link)


Patrol = Annotated[PatrolAuthor, Depends(authorize_patrol)]


async def authorize_report(
    author: Patrol,
    delay_s: Annotated[
        float, Query(ge=0, allow_inf_nan=False, description="Since the patrol made this report.")
    ] = 0,
) -> PatrolAuthor:
    """A delay, unlike a time, does not depend on the phone's clock being right."""
    if delay_s < MIN_RECORDED_DELAY_S:
        return author
    return replace(author, reported_at=time.time() - delay_s)


Reporter = Annotated[PatrolAuthor, Depends(authorize_report)]


@router.get("", **describe_route(PatrolView))
async def get_patrol_view(
    author: Patrol,
    request: Request,
    updated_at: Annotated[float, Query(description="Wait up to 1 s for another value.")] = -1,
) -> Response:
    """The link's incident. 410 says why the link has expired."""
    desk, link = author.desk, author.link

    def is_updated() -> bool:
        entry = desk.incidents.find_entry(link.incident)
        return entry is None or entry.incident.updated_at != updated_at

    changed = desk.supervisor.get_incident_signal(link.incident)
    await changed.wait_until(is_updated, UPDATE_WAIT_S)
    await request.app.state.heartbeat_queue.wait_for_turn(changed, is_updated)
    incident = author.require_incident()
    dispatch = find_dispatch_record(incident, link.dispatch, "dispatch")
    found = incident.identification
    view = PatrolView(
        site_name=desk.config.desk.site_name,
        is_exercise=desk.announcer.is_exercise(incident.incident),
        incident=incident.incident,
        state=incident.state,
        is_explained=incident.attention == "explained",
        headline=incident.headline,
        strength_text=incident.strength_text,
        class_text=found.text if found else None,
        class_age_s=max(0.0, desk.clock.read_site_time() - found.last_s) if found else None,
        x_m=incident.x_m,
        y_m=incident.y_m,
        latitude=incident.latitude,
        longitude=incident.longitude,
        radius_m=incident.radius_m,
        is_moving=incident.is_moving,
        heading_deg=incident.heading_deg,
        speed_m_s=incident.speed_m_s,
        track=[desk.geography.convert_to_degrees(item.x_m, item.y_m) for item in incident.track],
        age_s=max(0.0, desk.clock.read_site_time() - (incident.last_seen_s or incident.last_s)),
        evidence_age_s=desk.get_link_status(incident.region).evidence_age_s,
        updated_at=incident.updated_at,
        is_current=desk.is_watched(incident.region),
        patrol=link.patrol if link.dispatch else None,
        message=dispatch.text if dispatch else "",
        records=author.list_reports(incident),
        max_attachment_size=MAX_ATTACHMENT_SIZE,
        peer_urls=desk.options.peer_urls,
    )
    return build_json_response(view)


@router.post("/on-scene", **describe_action(PatrolReport))
async def report_on_scene(author: Reporter, request: Request) -> Response:
    """Record that the patrol has arrived."""
    action = Action(text=(await read_body(request, PatrolReport)).text)
    return await author.submit_record("on_scene", author.link.incident, action, author.check_report)


@router.post("/notes", **describe_action(PatrolReport))
async def add_patrol_note(author: Reporter, request: Request) -> Response:
    """Add a note to the link's incident."""
    action = Action(text=(await read_body(request, PatrolReport)).text)
    return await submit_note(author, author.link.incident, action, author.check_report)


@router.post("/attachments", **describe_upload(AttachmentReceipt))
async def add_patrol_attachment(author: Reporter, request: Request, name: FileName) -> Response:
    """Attach the request's body to the link's incident."""
    return await submit_attachment(
        author, author.link.incident, Action(), name, request, author.check_report
    )
