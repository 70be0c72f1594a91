"""Cheap clients of a desk on this machine, which record the age of each update that they get."""

import asyncio
import random
import re
import time
from contextlib import suppress

import httpx

from gammamesh.desk.credentials import DeskContact
from gammamesh.runtime.resources import LOOPBACK

CONSOLE_POLL_INTERVAL_S = 0.1


def format_request(contact: DeskContact, path: str) -> bytes:
    headers = f"Host: desk\r\nConnection: close\r\nAuthorization: Bearer {contact.viewer_token}"
    return f"GET {path} HTTP/1.1\r\n{headers}\r\n\r\n".encode()


async def open_request(contact: DeskContact, path: str):
    """Send a request on a raw connection: a full HTTP client would dominate the measurement."""
    reader, writer = await asyncio.open_connection(
        LOOPBACK, httpx.URL(contact.url).port, limit=2**26
    )
    writer.write(format_request(contact, path))
    return reader, writer


async def follow_stream(contact: DeskContact, delays_ms: list[float]) -> None:
    reader, writer = await open_request(contact, "/api/events?start=now")
    try:
        await reader.readuntil(b"\r\n\r\n")
        buffer = b""
        # The desk sends a long page in several HTTP chunks, which can end within an event.
        while size := int(await reader.readline(), 16):
            *events, buffer = (buffer + (await reader.readexactly(size + 2))[:-2]).split(b"\n\n")
            for event in events:
                if b"event: decision" in event:
                    received_at = re.search(rb'"received_at":([0-9.]+)', event[-80:])[1]
                    delays_ms.append(1000 * (time.time() - float(received_at)))
    finally:
        writer.close()


async def poll_overview(contact: DeskContact, delays_ms: list[float]) -> None:
    """Poll as the console does, and time each incident update that is new to this reader."""
    revision, seen_at = -1, time.time()
    await asyncio.sleep(random.random())
    while True:
        next_poll_time = time.monotonic() + CONSOLE_POLL_INTERVAL_S
        reader, writer = await open_request(contact, f"/api/overview?revision={revision}")
        try:
            header = await reader.readuntil(b"\r\n\r\n")
            body = await reader.readexactly(int(re.search(rb"content-length: (\d+)", header)[1]))
        finally:
            writer.close()
        updates = [float(text) for text in re.findall(rb'"updated_at":([0-9.]+)', body)]
        if revision >= 0:
            delays_ms += [1000 * (time.time() - value) for value in updates if value > seen_at]
        revision, seen_at = (
            int(re.match(rb'{"revision":(\d+)', body)[1]),
            max(updates, default=seen_at),
        )
        await asyncio.sleep(next_poll_time - time.monotonic())


def measure_consoles(contact: DeskContact, console_count: int, duration_s: float) -> list[float]:
    """Return the milliseconds from each update of an incident until each console had it."""
    delays_ms: list[float] = []

    async def run_consoles() -> None:
        with suppress(TimeoutError):
            async with asyncio.timeout(duration_s):
                consoles = [poll_overview(contact, delays_ms) for _ in range(console_count)]
                await asyncio.gather(*consoles)

    asyncio.run(run_consoles())
    return delays_ms
