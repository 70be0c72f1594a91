"""Assembles the routes, the console's files, error bodies and security headers."""

from collections.abc import Iterable, Sequence
from importlib.metadata import version
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from fastapi import Depends, FastAPI
from starlette.middleware.cors import CORSMiddleware
from starlette.requests import Request
from starlette.responses import JSONResponse
from starlette.staticfiles import StaticFiles
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from gammamesh.desk.api import (
    acceptances,
    attachments,
    conflicts,
    console,
    dispatches,
    evidence,
    exercise,
    incidents,
    known_sources,
    logins,
    operations,
    packages,
    patrol,
    regions,
    reports,
    sessions,
)
from gammamesh.desk.api.errors import EXCEPTION_HANDLERS
from gammamesh.desk.api.overview import OverviewCache
from gammamesh.desk.api.overview_changes import OverviewVersions
from gammamesh.desk.api.parameters import check_query_parameters
from gammamesh.desk.api.support import schema_components
from gammamesh.desk.api.turn_queue import TurnQueue
from gammamesh.desk.client import VERSION_HEADER
from gammamesh.desk.documents.attached_spectra import SpectrumCache
from gammamesh.desk.service import Desk
from gammamesh.model.version import PROTOCOL_VERSION

CONSOLE_DIRECTORY = Path(__file__).parent.parent / "console"


class DeskApplication(FastAPI):
    def openapi(self) -> dict[str, Any]:
        document = super().openapi()
        document["components"]["schemas"] = schema_components
        return document

    async def serve_openapi(self, _: Request) -> JSONResponse:
        return JSONResponse(self.openapi())


class ResponseHeaders:
    """Names the protocol version, and forbids inline scripts, framing, stale copies, and other
    origins but tiles and peers.

    Attached photos are `blob:` URLs. Under its debugger, Chromium checks a cached one as a fetch.
    """

    def __init__(
        self, application: ASGIApp, tile_url: str | None, peer_urls: Sequence[str]
    ) -> None:
        policy = (
            "default-src 'self'; "
            f"img-src 'self' blob: {_format_origins(filter(None, [tile_url]))}; "
            f"connect-src 'self' blob: {_format_origins(peer_urls)}; "
            "base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
        )
        self._application = application
        self._headers = [
            (b"content-security-policy", policy.encode()),
            (b"x-content-type-options", b"nosniff"),
            (b"cache-control", b"no-store"),
            (VERSION_HEADER.encode(), str(PROTOCOL_VERSION).encode()),
        ]

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        async def send_with_headers(message: Message) -> None:
            if message["type"] == "http.response.start":
                message["headers"] = [*message["headers"], *self._headers]
            await send(message)

        await self._application(scope, receive, send_with_headers)


class PatrolCors:
    """Lets a phone's page continue at the other desk. No cookie is involved, only its token."""

    def __init__(self, application: ASGIApp) -> None:
        self._application = application
        self._shared_application = CORSMiddleware(
            application, ["*"], ["GET", "POST"], ["Authorization", "Idempotency-Key"]
        )

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        is_patrol = scope["path"].startswith(patrol.PATH_PREFIX)
        await (self._shared_application if is_patrol else self._application)(scope, receive, send)


def _format_origins(urls: Iterable[str]) -> str:
    return " ".join("{}://{}".format(*urlsplit(url)) for url in urls)


def build_application(desk: Desk) -> ASGIApp:
    application = DeskApplication(
        title="gammamesh desk",
        version=version("gammamesh"),
        # This also omits both documentation pages, which load scripts from the internet.
        openapi_url=None,
        generate_unique_id_function=lambda route: route.name,
        dependencies=[Depends(check_query_parameters)],
        exception_handlers=EXCEPTION_HANDLERS,
    )
    application.state.desk = desk
    application.state.site_map = None
    application.state.spectrum_cache = SpectrumCache()
    application.state.buffered_upload_size = 0
    application.state.overview_cache = OverviewCache(desk)
    application.state.overview_versions = OverviewVersions()
    application.state.heartbeat_queue = TurnQueue(patrol.MAX_HEARTBEAT_DELAY_S)
    # Routes are matched in this order, and the first two modules get nearly all requests.
    for module in (
        patrol,
        console,
        regions,
        evidence,
        exercise,
        incidents,
        operations,
        known_sources,
        acceptances,
        conflicts,
        logins,
        sessions,
        dispatches,
        attachments,
        packages,
        reports,
    ):
        application.include_router(module.router)
    application.add_route("/openapi.json", application.serve_openapi, include_in_schema=False)
    application.mount("/", StaticFiles(directory=CONSOLE_DIRECTORY, html=True))
    return ResponseHeaders(
        PatrolCors(application), desk.config.desk.tile_url, desk.options.peer_urls
    )
