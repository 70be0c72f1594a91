"""Bounds the memory that responses hold while their clients do not read."""

import asyncio
import gc
import time
from collections.abc import Callable
from dataclasses import dataclass

from starlette.types import ASGIApp, Message, Receive, Scope, Send

from gammamesh.runtime.logs import log_event

SLICE_BYTES = 32 << 10
CONNECTION_BYTES = 256 << 10
"""What a blocked response holds besides its body: write buffers, and a stream's current page."""
SOFT_LIMIT_BYTES = 32 << 20
HARD_LIMIT_BYTES = 64 << 20
GRACE_S = 2.0
STALL_TIMEOUT_S = 60.0
CHECK_INTERVAL_S = 0.5
COLLECTION_STREAM_COUNT = 200
"""An interrupted stream leaves its last page in a reference cycle; full collections are rare."""


@dataclass(eq=False)
class _PendingSend:
    scope: Scope
    body: bytes
    progressed_at: float


class BackpressureLimiter:
    """ASGI middleware that drops the clients that have read nothing for longest.

    A client may stall for STALL_TIMEOUT_S, for GRACE_S while all blocked responses hold more than
    SOFT_LIMIT_BYTES, and for CHECK_INTERVAL_S above HARD_LIMIT_BYTES. An event stream resumes from
    its id. Attachments are sent in chunks, so that slow downloads do not approach these limits.
    """

    def __init__(self, application: ASGIApp, abort_connection: Callable[[Scope], None]) -> None:
        self._application = application
        self._abort_connection = abort_connection
        self._pending: set[_PendingSend] = set()
        self._unchecked_bytes = self._interrupted_count = 0

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        is_complete = False

        async def send_message(message: Message) -> None:
            nonlocal is_complete
            is_complete = "body" in message and not message.get("more_body")
            await self._send(scope, send, message)

        await self._application(scope, receive, send_message)
        self._interrupted_count += not is_complete

    async def run(self) -> None:
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S)
            self._drop_stalled_clients()
            if self._interrupted_count >= COLLECTION_STREAM_COUNT:
                self._interrupted_count = 0
                gc.collect()

    async def _send(self, scope: Scope, send: Send, message: Message) -> None:
        """Send in slices: the server copies what it is given, and blocks only at the next call."""
        body = message.get("body", b"")
        self._unchecked_bytes += len(body)
        if self._unchecked_bytes > SOFT_LIMIT_BYTES / 8:
            self._drop_stalled_clients()
        pending = _PendingSend(scope, body, time.monotonic())
        self._pending.add(pending)
        try:
            if len(body) <= SLICE_BYTES:
                return await send(message)
            for start in range(0, len(body), SLICE_BYTES):
                end = start + SLICE_BYTES
                has_more = end < len(body) or message.get("more_body", False)
                await send({**message, "body": body[start:end], "more_body": has_more})
                pending.progressed_at = time.monotonic()
        finally:
            self._pending.discard(pending)

    def _drop_stalled_clients(self) -> None:
        self._unchecked_bytes = 0
        now, held_bytes, body_ids = time.monotonic(), 0, set()
        for pending in sorted(self._pending, key=lambda item: -item.progressed_at):
            # Cached bodies are shared between clients, and count once.
            size = CONNECTION_BYTES + (0 if id(pending.body) in body_ids else len(pending.body))
            stalled_s, total_bytes = now - pending.progressed_at, held_bytes + size
            if (
                stalled_s > STALL_TIMEOUT_S
                or (stalled_s > GRACE_S and total_bytes > SOFT_LIMIT_BYTES)
                or (stalled_s > CHECK_INTERVAL_S and held_bytes and total_bytes > HARD_LIMIT_BYTES)
            ):
                self._pending.remove(pending)
                self._abort_connection(pending.scope)
                client, path = pending.scope["client"], pending.scope["path"]
                log_event("client_dropped", client=client, path=path, stalled_s=round(stalled_s))
            else:
                held_bytes = total_bytes
                body_ids.add(id(pending.body))
