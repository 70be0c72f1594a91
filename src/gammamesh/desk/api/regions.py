"""Statuses, decision logs, the event stream and raw readings."""

from collections.abc import AsyncIterator, Iterable
from typing import Annotated, Literal

from fastapi import APIRouter, Header, HTTPException, Query, Response
from fastapi.responses import StreamingResponse

from gammamesh.desk.api.access import BearerToken, ViewerDesk, stop_at_revocation
from gammamesh.desk.api.support import build_json_response, check_region, describe_route
from gammamesh.desk.mirror.coverage_cache import CoverageGrid
from gammamesh.desk.mirror.decision_mirror import PAGE_SIZE, Mirror
from gammamesh.desk.mirror.events import stream_events
from gammamesh.desk.mirror.statuses import StatusSnapshot
from gammamesh.desk.service import Desk
from gammamesh.desk.types.cursor import Cursor, decode_cursor, encode_cursor
from gammamesh.desk.types.schema import DecisionRecord, DetectorReadings, RegionStatusRecord

MAX_READING_COUNT = 200_000
RETRY_HEADERS = {"Retry-After": "1"}

router = APIRouter(prefix="/api", tags=["regions"])
After = Annotated[
    int, Query(ge=0, description="The last sequence seen; 503 if this desk is behind it.")
]
CursorText = Annotated[str | None, Query(description="An event id or an X-Cursor header.")]


def parse_cursor(desk: Desk, text: str) -> Cursor:
    try:
        return decode_cursor(text, len(desk.plan.layouts))
    except ValueError as error:
        raise HTTPException(400, str(error)) from error


async def check_sequence(desk: Desk, region: int, after: int, *, is_status: bool = False) -> None:
    """Raise unless the log of `region` has reached `after`, or with `is_status` its preview."""
    check_region(desk, region)
    await desk.statuses.wait_for_start([region])
    await desk.statuses.wait_for_sequences([region])
    mirror = desk.mirror
    decision = (mirror.get_current_decision if is_status else mirror.get_latest_decision)(region)
    if (sequence := decision.sequence if decision else 0) < after:
        message = f"this desk is at sequence {sequence} of region {region}, behind {after}"
        raise HTTPException(503, message, RETRY_HEADERS)


def require_decisions(desk: Desk, regions: Iterable[int]) -> None:
    """Refuse to serve a part of the published decisions of `regions` as the whole."""
    for region in regions:
        if desk.statuses.is_lagging(region) or desk.statuses.is_sequence_unknown(region):
            message = f"this desk has not yet fetched the published decisions of region {region}"
            raise HTTPException(503, message, RETRY_HEADERS)


async def read_snapshot_after(desk: Desk, cursor: str | None) -> StatusSnapshot:
    snapshot = await desk.statuses.read_snapshot()
    position = desk.statuses.build_published_cursor()
    if cursor and (regions := parse_cursor(desk, cursor).find_regions_after(position)):
        message = f"this desk is behind the cursor in region {regions[0]}"
        raise HTTPException(503, message, RETRY_HEADERS)
    return snapshot


@router.get("/regions", **describe_route(list[RegionStatusRecord]))
async def list_regions(desk: ViewerDesk, cursor: CursorText = None) -> Response:
    """Each region's status now. Pass the X-Cursor header back as `cursor`, to any desk."""
    await desk.statuses.wait_for_start(range(len(desk.plan.layouts)))
    snapshot = await read_snapshot_after(desk, cursor)
    headers = {"X-Cursor": encode_cursor(desk.statuses.build_published_cursor())}
    return build_json_response(snapshot.json, headers)


@router.get("/regions/{region}", **describe_route(RegionStatusRecord))
async def get_region(
    desk: ViewerDesk, region: int, confirm: bool = False, after: After = 0
) -> Response:
    """One status. With `confirm`, a quorum confirmed it after this request, or it is undecided."""
    await check_sequence(desk, region, after, is_status=True)
    read_status = desk.statuses.confirm_status if confirm else desk.statuses.read_status
    status = await read_status(region)
    if desk.statuses.is_sequence_unknown(region):
        message = f"this desk does not know the sequence of region {region} yet: {status.reason}"
        raise HTTPException(503, message, RETRY_HEADERS)
    return build_json_response(status)


@router.get("/regions/{region}/decisions", **describe_route(list[DecisionRecord]))
async def list_decisions(
    desk: ViewerDesk,
    region: int,
    after: After = 0,
    limit: Annotated[int | None, Query(ge=1)] = None,
) -> Response:
    """The decisions after sequence `after`, in order."""
    await check_sequence(desk, region, after)
    require_decisions(desk, [region])
    last = int(desk.mirror.sequences[region])
    chunks = encode_decisions(desk.mirror, region, after + 1, min(last, after + (limit or last)))
    if last - after <= PAGE_SIZE:
        return build_json_response(b"".join([chunk async for chunk in chunks]))
    return StreamingResponse(chunks, media_type="application/json")


async def encode_decisions(
    mirror: Mirror, region: int, first: int, last: int
) -> AsyncIterator[bytes]:
    yield b"["
    for start in range(first, last + 1, PAGE_SIZE):
        received_decisions = await mirror.read_decisions(
            [(region, start, min(last, start + PAGE_SIZE - 1))]
        )
        page = b"," * (start > first) + b",".join(
            map(mirror.encode_received_decision, received_decisions)
        )
        del received_decisions  # A client may never read the page.
        yield page
    yield b"]"


@router.get("/events", **describe_route(str, media_type="text/event-stream"))
async def follow_events(
    desk: ViewerDesk,
    authorization: BearerToken,
    start: Literal["beginning", "latest", "now"] = "latest",
    statuses: bool = False,
    cursor: CursorText = None,
    last_event_id: Annotated[str | None, Header()] = None,
) -> Response:
    """Server-sent `decision` and `replacement` events, and `status` events if `statuses` is set.

    Without Last-Event-ID or `cursor`, `start` selects all decisions, each region's latest
    onwards, or only new ones.
    """
    text = last_event_id or cursor
    if not text:
        await desk.statuses.wait_for_start(range(len(desk.plan.layouts)))
    position = desk.statuses.build_published_cursor()
    if text:
        position = parse_cursor(desk, text)
    elif start == "beginning":
        position.sequences[:] = 0
    elif start == "latest":
        has_latest = position.sequences > 0
        has_latest[desk.statuses.list_restored_regions()] = False
        position.sequences[has_latest] -= 1
    events = stream_events(desk.mirror, position, desk.statuses if statuses else None)
    return StreamingResponse(
        stop_at_revocation(desk, authorization, events),
        media_type="text/event-stream",
        headers={"X-Accel-Buffering": "no"},
    )


@router.get("/regions/{region}/readings", **describe_route(list[DetectorReadings]))
async def fetch_readings(
    desk: ViewerDesk,
    region: int,
    first_s: Annotated[int, Query(ge=0, lt=2**40)],
    last_s: Annotated[int, Query(ge=0, lt=2**40)],
    detector: Annotated[list[str] | None, Query(description="Default: all but the halo.")] = None,
) -> Response:
    """Archived counts, fetched over the radio at low priority. Halo detectors may be named."""
    check_region(desk, region)
    layout = desk.plan.layouts[region]
    slots = layout.list_owned_slots(region)
    if detector:
        slots = [slot for slot, spec in enumerate(layout.detectors) if spec.id in detector]
        if unknown_ids := set(detector) - {layout.detectors[slot].id for slot in slots}:
            raise HTTPException(404, f"region {region} does not score detector {min(unknown_ids)}")
    if not 0 < len(slots) * (last_s - first_s + 1) <= MAX_READING_COUNT:
        raise HTTPException(422, f"the request must cover 1 to {MAX_READING_COUNT} readings")
    readings = await desk.readings.fetch_readings(region, slots, first_s, last_s, keep_result=False)
    if readings is None:
        raise HTTPException(503, f"region {region} did not send the readings", RETRY_HEADERS)
    return build_json_response(readings)


@router.get("/regions/{region}/coverage", **describe_route(CoverageGrid))
async def get_coverage(desk: ViewerDesk, region: int) -> Response:
    """The class of each cell, for the detectors that are live now and the weather now."""
    check_region(desk, region)
    conditions = desk.build_conditions((await desk.statuses.read_snapshot()).statuses[region])
    if not conditions.get_version():
        raise HTTPException(
            503, f"region {region} has no current report of its background", RETRY_HEADERS
        )
    return build_json_response(await desk.coverage.read_grid(region, conditions))
