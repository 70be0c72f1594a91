"""Incidents, their history and counts, and their exports."""

import asyncio
import itertools
import math
import time
from functools import partial
from typing import Annotated, Any, Literal

import msgspec
from fastapi import APIRouter, HTTPException, Query, Response

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.exports import build_csv, build_feature
from gammamesh.desk.api.regions import RETRY_HEADERS, require_decisions
from gammamesh.desk.api.search import HistoryFilter, Search
from gammamesh.desk.api.support import (
    IncludeClosed,
    build_json_response,
    describe_route,
    encode_long_list,
)
from gammamesh.desk.documents.incident_facts import list_facts
from gammamesh.desk.incidents.projection import Entry
from gammamesh.desk.notifications.cap import CAP_MEDIA_TYPE, build_atom_feed
from gammamesh.desk.service import Desk
from gammamesh.desk.types.estimates import Estimate
from gammamesh.desk.types.history_index import select_best_history
from gammamesh.desk.types.identification import IncidentIdentification
from gammamesh.desk.types.schema import DetectorReadings, HistoryEntry, Incident
from gammamesh.desk.types.wording import describe_incomplete_regions
from gammamesh.model.reading import NO_READING

PLOT_DETECTOR_COUNT = 4
PLOT_LEAD_S = 60
PLOT_DURATION_S = 240
PLOT_STEP_S = 20
PLOT_DELAY_S = 4
FEED_ENTRY_COUNT = 200
HISTORY_TIMEOUT_S = 20.0
INCOMPLETE_HEADER = "X-Incomplete-Regions"

router = APIRouter(prefix="/api", tags=["incidents"])


def require_published_decisions(desk: Desk) -> None:
    """A desk that may lack decisions which it had published cannot deny an incident."""
    if regions := desk.statuses.list_incomplete_regions():
        raise HTTPException(503, describe_incomplete_regions(regions), RETRY_HEADERS)


def build_completeness_headers(desk: Desk) -> dict[str, str]:
    """Return the header that marks a list to which some regions may have yet to add."""
    count = len(desk.statuses.list_incomplete_regions())
    return {INCOMPLETE_HEADER: str(count)} if count else {}


def require_entry(desk: Desk, incident_id: str) -> Entry:
    if (entry := desk.incidents.find_entry(incident_id)) is None:
        require_published_decisions(desk)
        raise HTTPException(404, f"There is no incident {incident_id}.")
    return entry


async def _require_closed_incidents(desk: Desk) -> None:
    deferred_ids = desk.incidents.deferred_ids
    await desk.supervisor.changed.wait_until(lambda: not deferred_ids, HISTORY_TIMEOUT_S)
    if deferred_ids:
        message = (
            f"This desk has yet to load {len(deferred_ids):,} closed incidents after its start."
        )
        raise HTTPException(503, message, RETRY_HEADERS)


async def select_incidents(
    desk: Desk, search: Search, include_closed: bool, limit: int | None = None
) -> list[Incident]:
    """Return the newest `limit` incidents that `search` selects, oldest first."""
    regions = range(len(desk.plan.layouts))
    await desk.statuses.wait_for_start(regions)
    await desk.statuses.wait_for_sequences(regions, lambda: desk.incidents.open_incidents)
    if not desk.incidents.open_incidents:
        await desk.statuses.wait_for_first_fetch()
    incidents = list(desk.incidents.open_incidents.values())
    if include_closed:
        await _require_closed_incidents(desk)
        incidents = [entry.incident for entry in desk.incidents.entries.values()]
    if not incidents:
        require_published_decisions(desk)
    incidents.sort(key=lambda item: (item.opened_at, item.incident), reverse=True)
    return (await search.select_items(incidents, limit))[::-1]


@router.get("/incidents", **describe_route(list[Incident]))
async def list_incidents(
    desk: ViewerDesk,
    search: Search,
    include_closed: IncludeClosed = False,
    limit: Annotated[int | None, Query(ge=1, description="Only the newest.")] = None,
) -> Response:
    """The open incidents, oldest first."""
    incidents = await select_incidents(desk, search, include_closed, limit)
    headers = build_completeness_headers(desk)
    return build_json_response(await encode_long_list(incidents), headers)


@router.get("/incidents.geojson", **describe_route(dict[str, Any], None, "application/geo+json"))
async def export_geojson(
    desk: ViewerDesk, search: Search, include_closed: IncludeClosed = False
) -> Response:
    """The incidents as a FeatureCollection. Geometries are null if the site has no CRS."""
    incidents = await select_incidents(desk, search, include_closed)
    regions, headers = desk.statuses.list_incomplete_regions(), build_completeness_headers(desk)
    features = await encode_long_list(incidents, partial(build_feature, desk.geography))
    collection: dict[str, Any] = {"type": "FeatureCollection", "features": msgspec.Raw(features)}
    if regions:
        collection["incomplete_regions"] = regions
    return Response(msgspec.json.encode(collection), 200, headers, "application/geo+json")


@router.get("/incidents.csv", **describe_route(str, media_type="text/csv"))
async def export_csv(
    desk: ViewerDesk, search: Search, include_closed: IncludeClosed = False
) -> Response:
    """The incidents as CSV. Text that a spreadsheet would evaluate starts with an apostrophe."""
    facts = await list_facts(desk, await select_incidents(desk, search, include_closed))
    content = await asyncio.to_thread(build_csv, facts)
    return Response(content, 200, build_completeness_headers(desk), "text/csv")


@router.get("/incidents/{incident_id}", **describe_route(Incident))
async def get_incident(desk: ViewerDesk, incident_id: str) -> Response:
    """One incident. The id of a merged incident returns the survivor."""
    return build_json_response(require_entry(desk, incident_id).incident)


@router.get(
    "/incidents/{incident_id}/identification", **describe_route(IncidentIdentification | None)
)
async def get_incident_identification(desk: ViewerDesk, incident_id: str) -> Response:
    """The isotope class of an incident, with its spectra. Null if no spectrometer was asked."""
    incident = require_entry(desk, incident_id).incident
    return build_json_response(desk.identifier.find_identification(incident))


@router.get("/incidents/{incident_id}/history", **describe_route(list[HistoryEntry]))
async def list_incident_history(
    desk: ViewerDesk,
    incident_id: str,
    limit: Annotated[int, Query(ge=1, le=1000, description="The newest, per region.")] = 100,
) -> Response:
    """The decisions about an incident in all its regions, always including the first."""
    return build_json_response(await read_history(desk, require_entry(desk, incident_id), limit))


async def read_history(desk: Desk, entry: Entry, limit: int) -> list[HistoryEntry]:
    entries: dict[tuple[int, int, int], HistoryEntry] = {}
    require_decisions(desk, entry.incident.regions)
    for history in reversed(entry.evidence.histories):
        region, first = history.region, history.opening.sequence
        last = history.newest_sequence
        omitted_count = max(0, last - first - limit)
        ranges = [(region, first, first), (region, first + 1 + omitted_count, last)]
        lost = [item for bounds in ranges for item in desk.mirror.list_lost_decisions(*bounds)]
        end_sequences = {item.end_sequence for item in history.intervals}
        for received in await desk.mirror.read_decisions(ranges) + lost:
            decision = received.decision
            sources = (s for s in decision.sources if s.incident == history.source.incident)
            source = next(sources, None)
            key = region, decision.epoch, decision.sequence
            if source is not None or (decision.sequence in end_sequences and key not in entries):
                end_reasons = {item.incident: item.reason for item in decision.ended}
                entries[key] = HistoryEntry(
                    region=region,
                    sequence=decision.sequence,
                    time_s=decision.time_s,
                    received_at=received.received_at,
                    verdict=decision.verdict,
                    reason=decision.reason,
                    source=source,
                    end_reason=end_reasons.get(history.source.incident),
                    is_lost=received in lost,
                    omitted_count=omitted_count * (decision.sequence == first),
                )
    return sorted(entries.values(), key=lambda item: (item.time_s, item.region, item.sequence))


@router.get("/incidents/{incident_id}/escalations", **describe_route(list[float]))
async def list_escalation_times(desk: ViewerDesk, incident_id: str) -> Response:
    """The Unix times at which this desk escalated an incident."""
    await desk.announcer.announce_changes()
    incident = require_entry(desk, incident_id).incident
    ids = incident.incident, *incident.merged_incidents
    return build_json_response(desk.outbox.list_escalation_times(ids))


@router.get("/incidents/{incident_id}/counts", **describe_route(list[DetectorReadings]))
async def fetch_incident_counts(
    desk: ViewerDesk,
    incident_id: str,
    around: Annotated[Literal["onset", "change"], Query(description="Or at changed_s.")] = "onset",
) -> Response:
    """Counts around the onset at the nearest detectors. One radio transfer serves all readers."""
    histories = require_entry(desk, incident_id).evidence.histories
    history = min(histories, key=lambda item: item.opening.received_at)
    point = history.opening
    onset_s = max(history.first_s, point.time_s - PLOT_DURATION_S + PLOT_LEAD_S)
    if around == "change":
        history = select_best_history(histories)
        point = history.find_last_change()
        onset_s = point.time_s - PLOT_LEAD_S
    first_s = max(0, min(onset_s, point.time_s) - PLOT_LEAD_S)
    settled_s = int(desk.clock.read_site_time() - PLOT_DELAY_S) // PLOT_STEP_S * PLOT_STEP_S
    last_s = max(point.time_s, min(first_s + PLOT_DURATION_S, settled_s))
    slots, optional_slots = await _select_plot_slots(desk, history.region, point)
    series = await desk.readings.fetch_readings(
        history.region, slots, first_s, last_s, keep_result=True
    )
    if series is None:
        raise HTTPException(503, f"region {history.region} did not send the readings")
    read_ids = {item.detector for item in series if _has_readings(item)}
    plotted = [
        item
        for slot, item in zip(slots, series, strict=True)
        if _has_readings(item) or not (slot in optional_slots or item.detector in read_ids)
    ]
    return build_json_response(plotted[:PLOT_DETECTOR_COUNT])


def _has_readings(series: DetectorReadings) -> bool:
    return any(count != NO_READING for count in series.counts)


async def _select_plot_slots(
    desk: Desk, region: int, point: Estimate
) -> tuple[list[int], set[int]]:
    """Return the slots nearest to `point` in order, and those that may have been retired by then.

    A plan revision gives a moved detector a new slot, and does not say when it retired the old one.
    """
    detectors = dict(enumerate(desk.plan.layouts[region].detectors))
    received_decisions = await desk.mirror.read_decisions(
        [(region, point.sequence, point.sequence)]
    )
    cited_slots = {batch.slot for item in received_decisions for batch in item.decision.batches}
    cited_ids = {item.id for slot, item in detectors.items() if slot in cited_slots}
    distances_m = {
        slot: math.hypot(item.x_m - point.x_m, item.y_m - point.y_m)
        for slot, item in detectors.items()
        if slot in cited_slots or item.id not in cited_ids
    }
    slots: list[int] = []
    optional_slots: set[int] = set()
    for slot in sorted(distances_m, key=distances_m.__getitem__):
        slots.append(slot)
        if detectors[slot].retired and slot not in cited_slots:
            optional_slots.add(slot)
        if len(slots) - len(optional_slots) == PLOT_DETECTOR_COUNT:
            break
    return slots, optional_slots


@router.get("/incidents/{incident_id}/cap", **describe_route(str, media_type=CAP_MEDIA_TYPE))
async def get_latest_cap_message(desk: ViewerDesk, incident_id: str) -> Response:
    """The newest CAP 1.2 message about an incident."""
    await desk.announcer.announce_changes()
    notification = desk.outbox.find_latest_notification(
        require_entry(desk, incident_id).incident.incident
    )
    return await get_cap_message(desk, notification.key if notification else incident_id)


@router.get("/cap", **describe_route(str, media_type="application/atom+xml"))
async def get_cap_feed(desk: ViewerDesk) -> Response:
    """An Atom feed of the newest CAP messages."""
    if not desk.outbox.notifications:
        await select_incidents(desk, HistoryFilter(), include_closed=True)
        await desk.announcer.announce_changes()
    notifications = itertools.islice(reversed(desk.outbox.notifications.values()), FEED_ENTRY_COUNT)
    feed = build_atom_feed(notifications, desk.config.desk, time.time())
    return Response(feed, 200, build_completeness_headers(desk), "application/atom+xml")


@router.get("/cap/{key}", **describe_route(str, media_type=CAP_MEDIA_TYPE))
async def get_cap_message(desk: ViewerDesk, key: str) -> Response:
    """One stored CAP message. Its content never changes."""
    if (message := await desk.outbox.read_cap_message(key)) is None:
        raise HTTPException(404, f"no CAP message {key}")
    return Response(message, media_type=CAP_MEDIA_TYPE)
