"""Cheap clients of a desk on this machine, which record the age of each update that they get."""

import asyncio
import random
import re
import time
from collections.abc import AsyncIterator
from contextlib import suppress

import httpx
import msgspec
import uvloop

from benchmarks.workload import summarize_values
from gammamesh.desk.credentials import DeskContact
from gammamesh.desk.patrol_links import LINK_LIFETIME_S, LinkSigner, PatrolLink
from gammamesh.runtime.resources import LOOPBACK

MIN_POLL_INTERVAL_S = 0.1


def format_request(token: str, path: str, connection: str = "close") -> bytes:
    """For a raw connection: a full HTTP client would dominate the measurement."""
    headers = f"Host: desk\r\nConnection: {connection}\r\nAuthorization: Bearer {token}"
    return f"GET {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode()


async def read_events(contact: DeskContact) -> AsyncIterator[bytes]:
    port = httpx.URL(contact.url).port
    reader, writer = await asyncio.open_connection(LOOPBACK, port, limit=2**26)
    writer.write(format_request(contact.viewer_token, "/api/events?start=now"))
    try:
        await reader.readuntil(b"\r\n\r\n")
        buffer = b""
        # The desk sends a long page in several HTTP chunks, which can end within an event.
        while size := int(await reader.readline(), 16):
            *events, buffer = (buffer + (await reader.readexactly(size + 2))[:-2]).split(b"\n\n")
            for event in events:
                yield event
    finally:
        writer.close()


async def follow_stream(contact: DeskContact, delays_ms: list[float]) -> None:
    async for event in read_events(contact):
        if b"event: decision" in event:
            received_at = re.search(rb'"received_at":([0-9.]+)', event[-80:])[1]
            delays_ms.append(1000 * (time.time() - float(received_at)))


class IncidentUpdate(msgspec.Struct):
    incident: str
    state: str
    updated_at: float


class OverviewFields(msgspec.Struct):
    incidents: list[IncidentUpdate | str]
    revision: int | None = None


class OverviewChanges(msgspec.Struct):
    version: int
    fields: OverviewFields


class Poller:
    """A browser's persistent connection, with at least MIN_POLL_INTERVAL_S between requests."""

    def __init__(self, contact: DeskContact) -> None:
        self._port = httpx.URL(contact.url).port
        self._next_time = time.monotonic() + random.random()
        self._streams = None

    async def read_document(self, path: str, token: str, document_type: type):
        await asyncio.sleep(self._next_time - time.monotonic())
        self._next_time = time.monotonic() + MIN_POLL_INTERVAL_S
        self._streams = self._streams or await asyncio.open_connection(LOOPBACK, self._port)
        reader, writer = self._streams
        writer.write(format_request(token, path, "keep-alive"))
        header = await reader.readuntil(b"\r\n\r\n")
        body = await reader.readexactly(int(re.search(rb"content-length: (\d+)", header)[1]))
        return msgspec.json.decode(body, type=document_type)


class Screens:
    """Consoles and phones, which poll as their pages do."""

    def __init__(self, contact: DeskContact, signer: LinkSigner) -> None:
        self._contact = contact
        self._signer = signer
        self._active_ids: set[str] = set()
        self.delays_ms: dict[str, list[float]] = {"console": [], "phone": []}

    async def run_console(self) -> None:
        poller, token = Poller(self._contact), self._contact.viewer_token
        revision, version, update_times = -1, -1, {}
        while True:
            path = f"/api/overview/changes?revision={revision}&since={version}"
            changes = await poller.read_document(path, token, OverviewChanges)
            for item in changes.fields.incidents:
                if isinstance(item, str) or update_times.get(item.incident) == item.updated_at:
                    continue
                update_times[item.incident] = item.updated_at
                if version >= 0:
                    self.delays_ms["console"].append(1000 * (time.time() - item.updated_at))
                if item.state == "active":
                    self._active_ids.add(item.incident)
                else:
                    self._active_ids.discard(item.incident)
            revision, version = changes.fields.revision or revision, changes.version

    async def run_phone(self) -> None:
        """Follow a random active incident until its signal is lost, and then another."""
        poller = Poller(self._contact)
        while True:
            while not self._active_ids:
                await asyncio.sleep(MIN_POLL_INTERVAL_S)
            incident_id = random.choice(list(self._active_ids))
            link = PatrolLink(incident_id, int(time.time()) + LINK_LIFETIME_S)
            token = self._signer.build_url("", link).partition("#")[2]
            view = await poller.read_document("/api/patrol", token, IncidentUpdate)
            while view.state == "active":
                seen_at, path = view.updated_at, f"/api/patrol?updated_at={view.updated_at}"
                view = await poller.read_document(path, token, IncidentUpdate)
                if view.updated_at != seen_at:
                    self.delays_ms["phone"].append(1000 * (time.time() - view.updated_at))


def measure_screens(
    contact: DeskContact, signer: LinkSigner, counts: tuple[int, int], duration_s: float
) -> dict[str, dict]:
    """Summarize the milliseconds from the desk's receipt of a decision until a client has it.

    `counts` are those of the consoles and the phones. Each decision counts once for each client.
    """
    screens = Screens(contact, signer)
    clients = [screens.run_console] * counts[0] + [screens.run_phone] * counts[1]

    async def run_clients() -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(duration_s):
                await asyncio.gather(*(run_client() for run_client in clients))

    uvloop.run(run_clients())
    return {name: summarize_values(values) for name, values in screens.delays_ms.items()}
