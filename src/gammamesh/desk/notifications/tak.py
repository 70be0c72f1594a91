"""Keeps one marker for each open incident on a TAK server.

The sender holds no queue: each connection starts with the current state of every incident.
"""

import asyncio
import contextlib
import math
import socket
import ssl
import time
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple
from urllib.parse import urlsplit

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.notifications.cot import END_LIFETIME_S, Marker, encode_marker, encode_ping
from gammamesh.desk.types.schema import Incident
from gammamesh.runtime.logs import log_event

RENEWAL_INTERVAL_S = 4.0
"""Each renewal also pings, so a server that has restarted without closing resets the socket."""
POLL_INTERVAL_S, MIN_PAUSE_S = 0.5, 0.05
CHECK_INTERVAL_S = 1.0
"""Of a marker whose incident has not changed. It also depends on its region and the peers."""
BATCH_SIZE = 16
"""A marker takes about 0.2 ms, during which the radio link waits."""
RECONNECT_INTERVAL_S = 1.0
CONNECT_TIMEOUT_S = 5.0
SILENCE_TIMEOUT_S = 12.0
READ_SIZE = 1 << 16

MarkerReader = Callable[[Iterable[str]], Mapping[str, Marker | None]]
"""Returns the markers of open incidents by id; None for one of which a peer has a newer state."""


class MarkerCheck(NamedTuple):
    """The `incident` that a connection last looked at. The times are monotonic."""

    incident: Incident | None = None
    next_time: float = -math.inf
    renewal_time: float = -math.inf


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
        open_incidents: Mapping[str, Incident],
        read_markers: MarkerReader,
        build_last_marker: Callable[[str], Marker | None],
    ) -> None:
        self.url = url
        self.last_error: str | None = None
        self._tls_context = tls_context
        self._sender_uid = sender_uid
        self._changed = changed
        self._open_incidents = open_incidents
        self._read_markers = read_markers
        self._build_last_marker = build_last_marker
        self._sent_markers: dict[str, Marker] = {}
        self._checks: dict[str, MarkerCheck] = {}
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
        pinged_at, self._checks = None, {}
        while True:
            revision = self._changed.revision
            if pinged_at is None or time.monotonic() > pinged_at + RENEWAL_INTERVAL_S:
                if pinged_at is not None and not self._does_server_answer:
                    self.last_error = None
                pinged_at = time.monotonic()
                await _write_events(writer, [encode_ping(self._sender_uid, time.time())])
            due_ids = self._list_due_ids()
            for start in range(0, len(due_ids), BATCH_SIZE):
                await _write_events(writer, self._encode_due(due_ids[start : start + BATCH_SIZE]))
            await asyncio.sleep(MIN_PAUSE_S)
            await self._changed.wait_for_change(revision, POLL_INTERVAL_S - MIN_PAUSE_S)

    def _list_due_ids(self) -> list[str]:
        """Return the incidents that have changed or ended, and then those whose check is due."""
        now, unchecked, changed_ids, checked_ids = time.monotonic(), MarkerCheck(), [], []
        for incident_id, incident in self._open_incidents.items():
            check = self._checks.get(incident_id, unchecked)
            if check.incident is not incident:
                changed_ids.append(incident_id)
            elif check.next_time <= now:
                checked_ids.append(incident_id)
        ended_ids = {*self._sent_markers, *self._checks}.difference(self._open_incidents)
        return [*changed_ids, *ended_ids, *checked_ids]

    def _encode_due(self, incident_ids: list[str]) -> list[bytes]:
        events, unix_time, now = [], time.time(), time.monotonic()
        markers = self._read_markers(key for key in incident_ids if key in self._open_incidents)
        for incident_id in incident_ids:
            renewal_time = self._checks.pop(incident_id, MarkerCheck()).renewal_time
            if incident_id not in markers:
                if (sent_marker := self._sent_markers.pop(incident_id, None)) is not None:
                    last_marker = self._build_last_marker(incident_id) or sent_marker
                    events.append(encode_marker(last_marker, unix_time, END_LIFETIME_S))
                continue
            next_time = now + CHECK_INTERVAL_S
            if (marker := markers[incident_id]) is not None:
                if now >= renewal_time or marker != self._sent_markers.get(incident_id):
                    self._sent_markers[incident_id], renewal_time = marker, now + RENEWAL_INTERVAL_S
                    events.append(encode_marker(marker, unix_time))
                next_time = min(next_time, renewal_time)
            incident = self._open_incidents[incident_id]
            self._checks[incident_id] = MarkerCheck(incident, next_time, renewal_time)
        return events


async def _write_events(writer: asyncio.StreamWriter, events: list[bytes]) -> None:
    """The event loop gets a turn even if the socket takes them at once."""
    writer.writelines(events)
    async with asyncio.timeout(SILENCE_TIMEOUT_S):
        await writer.drain()
    await asyncio.sleep(0)
