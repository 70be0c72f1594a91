"""The console's data, health and metrics."""

import asyncio
import gzip
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query, Request, Response
from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.health import build_desk_health, build_region_health
from gammamesh.desk.api.metrics import Snapshot
from gammamesh.desk.api.overview import Overview
from gammamesh.desk.api.overview_changes import OverviewChanges
from gammamesh.desk.api.support import build_json_response, check_region, describe_route
from gammamesh.desk.patrol_links import LINK_LIFETIME_S
from gammamesh.desk.service import Desk
from gammamesh.desk.site_map import SiteMap, fit_mercator_transform
from gammamesh.desk.types.records import MAX_ATTACHMENT_SIZE
from gammamesh.desk.types.schema import DeskHealth, RegionHealthRecord
from gammamesh.desk.types.wording import (
    CAUSE_TEXTS,
    INCIDENT_CAUSE_LABELS,
    REASON_TEXTS,
    STRENGTH_CAVEAT,
)

OVERVIEW_WAIT_S = 1.0

SeenRevision = Annotated[int, Query(description="Wait up to 1 s for another revision.")]

router = APIRouter(tags=["console"])


def encode_site_map(desk: Desk) -> bytes:
    """Return the site map as gzipped JSON."""
    layouts, config = desk.plan.layouts, desk.config
    detectors = [
        detector
        for layout in layouts
        for detector in layout.detectors
        if detector.region == layout.region and not detector.retired
    ]
    site_map = SiteMap(
        name=config.desk.site_name,
        desk=desk.plan.desk_index,
        is_exercise=desk.options.is_exercise,
        has_exercise_controls=desk.options.exercise_path is not None,
        has_webhook=desk.webhook is not None,
        speed=desk.clock.speed,
        clock=desk.clock,
        target_strength_cps=config.detection.target_strength_cps,
        reference_distance_m=config.detection.reference_distance_m,
        link_bytes_per_s=config.radio.bytes_per_s,
        escalation_s=config.desk.escalation_s,
        link_lifetime_s=LINK_LIFETIME_S,
        max_attachment_size=MAX_ATTACHMENT_SIZE,
        instruction=config.desk.instruction,
        strength_caveat=STRENGTH_CAVEAT,
        reason_texts={reason.value: text for reason, text in REASON_TEXTS.items()},
        cause_texts={cause.value: text for cause, text in CAUSE_TEXTS.items()},
        incident_cause_labels=INCIDENT_CAUSE_LABELS,
        region_bounds_m=[layout.bounds_m for layout in layouts],
        node_names=desk.plan.node_names,
        detector_ids=[detector.id for detector in detectors],
        detector_x_m=[round(detector.x_m, 2) for detector in detectors],
        detector_y_m=[round(detector.y_m, 2) for detector in detectors],
        outlines=desk.options.outlines,
        tile_url=config.desk.tile_url,
        tile_attribution=config.desk.tile_attribution,
        mercator_transform=fit_mercator_transform(desk.geography),
    )
    return gzip.compress(msgspec.json.encode(site_map), compresslevel=1)


@router.get("/api/site", **describe_route(SiteMap))
async def get_site(desk: ViewerDesk, request: Request) -> Response:
    """Regions, detectors, outlines and display settings."""
    state = request.app.state
    if state.site_map is None:
        state.site_map = asyncio.ensure_future(asyncio.to_thread(encode_site_map, desk))
    data = await asyncio.shield(state.site_map)
    if "gzip" in request.headers.get("accept-encoding", ""):
        return build_json_response(data, {"Content-Encoding": "gzip"})
    return build_json_response(gzip.decompress(data))


@router.get("/api/overview", **describe_route(Overview))
async def get_overview(desk: ViewerDesk, request: Request, revision: SeenRevision = -1) -> Response:
    """Every status and everything open, in one consistent document."""
    await desk.supervisor.changed.wait_for_change(revision, OVERVIEW_WAIT_S)
    return build_json_response(await request.app.state.overview_cache.read_json())


@router.get("/api/overview/changes", **describe_route(OverviewChanges))
async def get_overview_changes(
    desk: ViewerDesk,
    request: Request,
    revision: SeenRevision = -1,
    since: Annotated[int, Query(description="The `version` of an earlier answer.")] = -1,
) -> Response:
    """The overview without what is unchanged. An unknown `since` yields all of it."""
    await desk.supervisor.changed.wait_for_change(revision, OVERVIEW_WAIT_S)
    overview = await request.app.state.overview_cache.read_overview()
    return build_json_response(request.app.state.overview_versions.encode_changes(overview, since))


@router.get("/api/health", **describe_route(DeskHealth))
async def get_health(desk: ViewerDesk) -> Response:
    """Calibration, detectors, nodes and links of every region, and this desk's own faults."""
    return build_json_response(build_desk_health(desk))


@router.get("/api/regions/{region}/health", **describe_route(RegionHealthRecord))
async def get_region_health(desk: ViewerDesk, region: int) -> Response:
    """One region's part of the health report."""
    check_region(desk, region)
    status = desk.get_link_status(region)
    return build_json_response(build_region_health(desk.plan, region, status))


@router.get("/metrics", **describe_route(str, media_type="text/plain"))
async def get_metrics(desk: ViewerDesk) -> Response:
    """Prometheus text."""
    await desk.store.refresh_backup_time()
    snapshot = Snapshot(desk, (await desk.statuses.read_snapshot()).statuses)
    text = await asyncio.to_thread(snapshot.format_text)
    return Response(text, media_type=CONTENT_TYPE_PLAIN_0_0_4)
