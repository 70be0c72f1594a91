"""A period's report, and the recorded statuses that desks copy from each other."""

import asyncio
import contextlib
from typing import Annotated, NamedTuple
from zoneinfo import ZoneInfo

from fastapi import APIRouter, Depends, Response

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.attachments import build_download_headers
from gammamesh.desk.api.incidents import build_completeness_headers, require_entry, select_incidents
from gammamesh.desk.api.search import HistoryFilter, Period
from gammamesh.desk.api.support import build_json_response, describe_route
from gammamesh.desk.documents.incident_facts import Closing, find_closing, list_facts
from gammamesh.desk.documents.period_report import PeriodReport, build_report
from gammamesh.desk.documents.report_formats import build_report_csv, render_report_page
from gammamesh.desk.types.watch_log import WatchSegment
from gammamesh.desk.watch_log import SegmentEnds

COPY_TIMEOUT_S = 3.0

router = APIRouter(prefix="/api", tags=["reports"])


class ReportAnswer(NamedTuple):
    report: PeriodReport
    zone: ZoneInfo
    headers: dict[str, str]


async def prepare_report(desk: ViewerDesk, period: Period) -> ReportAnswer:
    incidents = await select_incidents(desk, HistoryFilter((), *period[:2]), include_closed=True)
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(desk.watch_log.copy_segments(), COPY_TIMEOUT_S)
    report = await build_report(desk, await list_facts(desk, incidents), *period)
    return ReportAnswer(report, period.zone, build_completeness_headers(desk))


Report = Annotated[ReportAnswer, Depends(prepare_report)]


@router.get("/report", **describe_route(PeriodReport))
async def get_report(answer: Report) -> Response:
    """Incidents by cause and place, response times, and how each region was watched."""
    return build_json_response(answer.report, answer.headers)


@router.get("/report.html", **describe_route(str, media_type="text/html"))
async def export_report_page(answer: Report) -> Response:
    """The report as a printable file."""
    page = await asyncio.to_thread(render_report_page, answer.report, answer.zone)
    return Response(page, 200, answer.headers | build_download_headers("report.html"), "text/html")


@router.get("/report.csv", **describe_route(str, media_type="text/csv"))
async def export_report_csv(answer: Report) -> Response:
    """The report, with one row for each value."""
    content = await asyncio.to_thread(build_report_csv, answer.report, answer.zone)
    return Response(content, 200, answer.headers, "text/csv")


@router.get("/incidents/{incident_id}/closing", **describe_route(Closing | None))
async def get_closing(desk: ViewerDesk, incident_id: str) -> Response:
    """When and by whom an incident was closed, as all reports state it. Null while it is open."""
    return build_json_response(find_closing(desk, require_entry(desk, incident_id)))


@router.get("/watch-log", **describe_route(SegmentEnds))
async def list_watch_segments(desk: ViewerDesk, from_at: float = 0) -> Response:
    """Desks only: (desk, start_at, end_at) of each recording of statuses that this desk holds."""
    await desk.record_statuses()
    return build_json_response(desk.watch_log.list_end_times(from_at))


@router.get("/watch-log/segments", **describe_route(list[WatchSegment]))
async def read_watch_segments(desk: ViewerDesk, from_at: float = 0, to_at: float = 0) -> Response:
    """Desks only: those recordings."""
    return build_json_response(await desk.watch_log.read_segments(from_at, to_at))
