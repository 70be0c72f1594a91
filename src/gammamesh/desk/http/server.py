"""The listening socket, TLS, and uvicorn on the desk's own event loop."""

import asyncio
import contextlib
import ipaddress
import logging
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import uvicorn
from starlette.responses import JSONResponse
from starlette.types import ASGIApp, Message, Receive, Scope, Send
from uvicorn.protocols.http.h11_impl import H11Protocol

from gammamesh.desk.http.backpressure import BackpressureLimiter
from gammamesh.desk.outbound import load_certificate
from gammamesh.importers.hosts_file import is_loopback
from gammamesh.model.errors import InputError, UnavailableError
from gammamesh.runtime.logs import log_event

KEEP_ALIVE_S = 75
SOCKET_BACKLOG = 2048
ACCEPT_RETRY_S = 0.1
MAX_CONNECTION_COUNT = 800
"""Bounds their memory, and leaves files of the usual limit of 1,024 for the desk itself."""
WRITE_BUFFER_BYTES = 4 << 10
SEND_BUFFER_BYTES = 64 << 10
"""Linux would otherwise queue up to 4 MB for each client that does not read."""


@dataclass(frozen=True)
class Listener:
    socket: socket.socket
    url: str
    certificate_path: Path | None
    key_path: Path | None


def open_listener(
    host: str, port: int, certificate_path: Path | None = None, key_path: Path | None = None
) -> Listener:
    """Bind `host`:`port`. Any address but loopback needs a certificate."""
    if certificate_path is not None:
        load_certificate(ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), certificate_path, key_path)
    elif key_path is not None or not is_loopback(host):
        raise InputError(f"--host {host}: needs --tls-certificate, unless plain HTTP on loopback")
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        server_socket = socket.create_server((host, port), family=family, backlog=SOCKET_BACKLOG)
    except OSError as error:
        raise UnavailableError(f"cannot listen on {host}:{port}: {error.strerror}") from None
    server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SEND_BUFFER_BYTES)
    address, port = server_socket.getsockname()[:2]
    if ipaddress.ip_address(address).is_unspecified:
        host = socket.getfqdn()
    scheme = "http" if certificate_path is None else "https"
    url = f"{scheme}://[{host}]:{port}" if ":" in host else f"{scheme}://{host}:{port}"
    return Listener(server_socket, url, certificate_path, key_path)


class StructuredHandler(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        # Shutdown cancels open streams; CancelledError is not an Exception.
        if not record.exc_info or isinstance(record.exc_info[1], Exception):
            log_event("http_error", message=self.format(record))


class UnbufferedProtocol(H11Protocol):
    """Blocks a response as soon as the socket is full, so that BackpressureLimiter sees it.

    It is based on h11, because httptools queues pipelined requests without a limit.
    Above MAX_CONNECTION_COUNT a new connection replaces an old one, so nobody is locked out.
    """

    def connection_made(self, transport: asyncio.Transport) -> None:  # type: ignore[override]
        super().connection_made(transport)
        transport.set_write_buffer_limits(high=WRITE_BUFFER_BYTES)
        self.used_at = time.monotonic()
        if len(self.connections) > MAX_CONNECTION_COUNT:
            drop_oldest_connection(self.connections, self)

    def on_response_complete(self) -> None:
        self.used_at = time.monotonic()
        super().on_response_complete()


def drop_oldest_connection(connections: set[Any], kept: object = None) -> None:
    """Drop a blocked one, or else one of the larger group: with or without a request."""
    others: set[UnbufferedProtocol] = connections - {kept}
    busy = {item for item in others if item.cycle and not item.cycle.response_complete}
    blocked = {item for item in others if item.flow.write_paused}
    candidates = blocked or max(others - busy, busy, key=len)
    oldest = min(candidates, key=lambda item: item.used_at)
    log_event("client_dropped", client=oldest.client, connection_count=len(connections))
    connections.discard(oldest)
    oldest.transport.abort()


async def accept_tls_connections(server: uvicorn.Server, server_socket: socket.socket) -> None:
    """Do what uvicorn's listener would, but count handshakes toward MAX_CONNECTION_COUNT.

    A new one replaces the oldest handshake while those are the majority, or else a connection.
    """
    loop, state = asyncio.get_running_loop(), server.server_state
    create_protocol = partial(UnbufferedProtocol, server.config, state, {})
    handshakes: dict[asyncio.Task[None], str] = {}

    async def perform_handshake(client_socket: socket.socket) -> None:
        with contextlib.suppress(OSError):
            await loop.connect_accepted_socket(
                create_protocol, client_socket, ssl=server.config.ssl
            )

    server_socket.setblocking(False)
    async with asyncio.TaskGroup() as tasks:
        while True:
            try:
                client_socket, address = await loop.sock_accept(server_socket)
            except OSError as error:
                log_event("http_error", message=f"accept failed: {error}")
                await asyncio.sleep(ACCEPT_RETRY_S)
                continue
            if (count := len(handshakes) + len(state.connections)) >= MAX_CONNECTION_COUNT:
                if len(handshakes) < len(state.connections):
                    drop_oldest_connection(state.connections)
                else:
                    (oldest := next(iter(handshakes))).cancel()
                    log_event(
                        "client_dropped", client=handshakes.pop(oldest), connection_count=count
                    )
            task = tasks.create_task(perform_handshake(client_socket))
            task.add_done_callback(lambda done: handshakes.pop(done, None))
            handshakes[task] = address
            await asyncio.sleep(0)  # A task that is cancelled before its start closes no socket.


class EmbeddedServer(uvicorn.Server):
    @contextlib.contextmanager
    def capture_signals(self) -> Iterator[None]:
        """Leave signals to the process."""
        yield


class ShutdownResponder:
    """ASGI middleware that answers 503, not uvicorn's 500, when shutdown cancels a request."""

    def __init__(self, application: ASGIApp) -> None:
        self._application = application

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        has_started = False

        async def send_message(message: Message) -> None:
            nonlocal has_started
            has_started = True
            await send(message)

        try:
            await self._application(scope, receive, send_message)
        except asyncio.CancelledError:
            if not has_started:
                detail = "This desk is stopping. Repeat the request later, or at the other desk."
                headers = {"Retry-After": "1", "Connection": "close"}
                await JSONResponse({"detail": detail}, 503, headers)(scope, receive, send)
            raise


async def serve_http(
    application: ASGIApp, listener: Listener, handle_ready: Callable[[], None]
) -> None:
    """Serve until cancelled. The socket already listens, so no request after ready is refused."""
    logger = logging.getLogger("uvicorn.error")
    logger.handlers, logger.propagate = [StructuredHandler(logging.WARNING)], False

    def abort_connection(scope: Scope) -> None:
        for connection in server.server_state.connections:
            if isinstance(connection, H11Protocol) and connection.client == scope["client"]:
                connection.transport.abort()

    limiter = BackpressureLimiter(application, abort_connection)
    config = uvicorn.Config(
        ShutdownResponder(limiter),
        http=UnbufferedProtocol,
        lifespan="off",
        ws="none",
        log_config=None,
        access_log=False,
        server_header=False,
        proxy_headers=False,
        backlog=SOCKET_BACKLOG,
        timeout_keep_alive=KEEP_ALIVE_S,
        ssl_certfile=listener.certificate_path,
        ssl_keyfile=listener.key_path,
    )
    server = EmbeddedServer(config)
    handle_ready()
    tasks, sockets = [asyncio.create_task(limiter.run())], [listener.socket]
    if config.is_ssl:
        config.load()
        tasks.append(asyncio.create_task(accept_tls_connections(server, sockets.pop())))
        tasks[-1].add_done_callback(lambda _: listener.socket.close())
    try:
        await server.serve(sockets)
    finally:
        for socket_server in getattr(server, "servers", ()):
            socket_server.close()
        for task in (*tasks, *server.server_state.tasks):
            task.cancel()
        try:
            await asyncio.sleep(0)  # Lets each cancelled request write its 503.
        finally:
            for connection in list(server.server_state.connections):
                connection.transport.abort()
