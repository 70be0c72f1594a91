"""Keeps one marker for each open incident on a TAK server.

The sender holds no queue: each connection starts with the current state of every incident.
"""

import asyncio
import contextlib
import socket
import ssl
import time
from collections.abc import Callable, Mapping
from urllib.parse import urlsplit

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.notifications.cot import END_LIFETIME_S, Marker, encode_marker, encode_ping
from gammamesh.runtime.logs import log_event

RENEWAL_INTERVAL_S = 4.0
"""Each renewal also pings, so a server that has restarted without closing resets the socket."""
POLL_INTERVAL_S = 0.5
RECONNECT_INTERVAL_S = 1.0
CONNECT_TIMEOUT_S = 5.0
SILENCE_TIMEOUT_S = 12.0
READ_SIZE = 1 << 16

MarkerReader = Callable[[], Mapping[str, Marker | None]]
"""Returns the open incidents' markers by id; None for one of which a peer has a newer state."""


class TakSender:
    """`last_error` is set from a failure until a later connection has proved to work.

    `build_last_marker` returns the marker of an incident that is no longer open, if it has one.
    """

    def __init__(
        self,
        url: str,
        tls_context: ssl.SSLContext | None,
        sender_uid: str,
        changed: ChangeSignal,
        read_markers: MarkerReader,
        build_last_marker: Callable[[str], Marker | None],
    ) -> None:
        self.url = url
        self.last_error: str | None = None
        self._tls_context = tls_context
        self._sender_uid = sender_uid
        self._changed = changed
        self._read_markers = read_markers
        self._build_last_marker = build_last_marker
        self._sent_markers: dict[str, Marker] = {}
        self._does_server_answer = False

    async def run(self) -> None:
        while True:
            try:
                await self._run_connection()
            except* Exception as errors:
                # A transport that its peer has just closed raises more than OSError, such as
                # RuntimeError for a write. No failure of the TAK server may end the desk.
                error = errors.exceptions[0]
                cause = str(error) or "it does not answer"
                if self.last_error is None:
                    log_event("tak_failed", url=self.url, error=cause)
                self.last_error = cause
            await asyncio.sleep(RECONNECT_INTERVAL_S)

    async def _run_connection(self) -> None:
        parts, context = urlsplit(self.url), None
        if parts.scheme != "tcp":
            context = self._tls_context = self._tls_context or ssl.create_default_context()
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            reader, writer = await asyncio.open_connection(parts.hostname, parts.port, ssl=context)
        with contextlib.ExitStack() as stack:
            stack.callback(writer.transport.abort)
            if (tcp_socket := writer.get_extra_info("socket")) is not None:
                timeout_ms = int(SILENCE_TIMEOUT_S * 1000)
                tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, timeout_ms)
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._discard_events(reader))
                tasks.create_task(self._send_events(writer))

    async def _discard_events(self, reader: asyncio.StreamReader) -> None:
        """A port that only takes input never answers, so only a server that has is expected to."""
        while True:
            async with asyncio.timeout(SILENCE_TIMEOUT_S if self._does_server_answer else None):
                if not await reader.read(READ_SIZE):
                    raise ConnectionError("it closed the connection")
            self._does_server_answer, self.last_error = True, None

    async def _send_events(self, writer: asyncio.StreamWriter) -> None:
        renewed_at = None
        while True:
            revision, events = self._changed.revision, []
            is_renewal = renewed_at is None or time.monotonic() > renewed_at + RENEWAL_INTERVAL_S
            if is_renewal:
                if renewed_at is not None and not self._does_server_answer:
                    self.last_error = None
                renewed_at = time.monotonic()
                events.append(encode_ping(self._sender_uid, time.time()))
            events += self._list_due_events(is_renewal)
            writer.writelines(events)
            async with asyncio.timeout(SILENCE_TIMEOUT_S):
                await writer.drain()
            await self._changed.wait_for_change(revision, POLL_INTERVAL_S)

    def _list_due_events(self, is_renewal: bool) -> list[bytes]:
        markers, events, now = self._read_markers(), [], time.time()
        for incident_id, marker in markers.items():
            if marker is not None and (is_renewal or marker != self._sent_markers.get(incident_id)):
                self._sent_markers[incident_id] = marker
                events.append(encode_marker(marker, now))
        for incident_id in self._sent_markers.keys() - markers.keys():
            sent_marker = self._sent_markers.pop(incident_id)
            marker = self._build_last_marker(incident_id) or sent_marker
            events.append(encode_marker(marker, now, END_LIFETIME_S))
        return events
