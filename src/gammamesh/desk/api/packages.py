"""An incident's evidence package."""

import asyncio
from typing import Annotated

from fastapi import APIRouter, Query, Request, Response
from fastapi.responses import StreamingResponse

from gammamesh.desk.api.access import ViewerDesk
from gammamesh.desk.api.attachments import build_download_headers
from gammamesh.desk.api.incidents import read_history, require_entry
from gammamesh.desk.api.support import describe_route
from gammamesh.desk.documents.package import build_documents, collect_content, stream_zip

MEDIA_TYPE = "application/zip"
HISTORY_LIMIT = 1000

router = APIRouter(prefix="/api", tags=["incidents"])


@router.get("/incidents/{incident_id}/package", **describe_route(bytes, media_type=MEDIA_TYPE))
async def build_package(
    desk: ViewerDesk,
    incident_id: str,
    request: Request,
    timeout_s: Annotated[float, Query(gt=0, le=3600, description="For the radio.")] = 110,
) -> Response:
    """A zip file for a reachback team. `X-Omission-Count` counts the parts that it lacks."""
    entry = require_entry(desk, incident_id)
    history = await read_history(desk, entry, HISTORY_LIMIT)
    content = await collect_content(
        desk, entry.incident, history, request.app.state.spectrum_cache, timeout_s
    )
    documents = await asyncio.to_thread(build_documents, content)
    headers = build_download_headers(f"incident-{entry.incident.incident}.zip")
    if content.omissions:
        headers["X-Omission-Count"] = str(len(content.omissions))
    return StreamingResponse(stream_zip(desk, documents, content.files), 200, headers, MEDIA_TYPE)
