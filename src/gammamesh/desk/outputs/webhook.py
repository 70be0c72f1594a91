"""At-least-once delivery of the outbox, signed as the Standard Webhooks specification describes."""

import asyncio
import base64
import hmac
import itertools
import ssl
import time
from collections.abc import Awaitable, Callable, Iterator
from urllib.parse import urlsplit

from gammamesh.desk.mirror.store import DeskStore
from gammamesh.desk.outbound import OutboundClient, RequestError
from gammamesh.desk.outputs.notices import Outbox
from gammamesh.desk.outputs.summary import Notice
from gammamesh.planning.files.hosts_file import is_loopback
from gammamesh.runtime.logs import log_event
from gammamesh.storage.errors import StorageError

REQUEST_TIMEOUT_S = 10.0
FIRST_RETRY_S = 1.0
MAX_RETRY_S = 30.0
HOLD_CHECK_INTERVAL_S = 0.5
MAX_REQUEST_COUNT = 64


def sign_payload(secret: str, key: str, timestamp: int, payload: bytes) -> str:
    signing_key = base64.b64decode(secret.removeprefix("whsec_"))
    digest = hmac.digest(signing_key, f"{key}.{timestamp}.".encode() + payload, "sha256")
    return "v1," + base64.b64encode(digest).decode()


class WebhookSender:
    """Retries without limit. The notices of an incident and its merged ids go in order.

    They wait for no other's. An all-clear with no withdrawal queued waits while `may_be_outdated`,
    or while `detect_newer_decisions`, which asks the peers before each attempt, returns True.
    """

    def __init__(
        self,
        store: DeskStore,
        outbox: Outbox,
        url: str,
        secret: str,
        tls_context: ssl.SSLContext | None,
        may_be_outdated: Callable[[str], bool],
        detect_newer_decisions: Callable[[str], Awaitable[bool]],
    ) -> None:
        self._store = store
        self._outbox = outbox
        self._url = url
        self._secret = secret
        self._tls_context = tls_context
        self._may_be_outdated = may_be_outdated
        self._detect_newer_decisions = detect_newer_decisions
        self._errors: dict[str, str] = {}
        self.held_ids: set[str] = set()
        self._served_ids: set[str] = set()
        self._requests = asyncio.Semaphore(MAX_REQUEST_COUNT)

    @property
    def last_error(self) -> str | None:
        return next(reversed(self._errors.values()), None)

    async def run(self) -> None:
        use_proxy = not is_loopback(urlsplit(self._url).hostname or "")
        client = OutboundClient(self._tls_context, REQUEST_TIMEOUT_S, use_proxy=use_proxy)
        outbox = self._outbox
        async with client, asyncio.TaskGroup() as tasks:
            while True:
                revision = outbox.changed.revision
                for key in outbox.pending_keys:
                    if (incident_id := outbox.notices[key].incident) not in self._served_ids:
                        self._served_ids.add(incident_id)
                        tasks.create_task(self._serve_incident(client, incident_id))
                await outbox.changed.wait_for_change(revision, MAX_RETRY_S)

    async def _serve_incident(self, client: OutboundClient, incident_id: str) -> None:
        """Deliver its pending notices. An interval runs from the start of the failed attempt."""
        outbox, retry_s = self._outbox, FIRST_RETRY_S
        while notices := outbox.list_pending_notices(incident_id):
            revision, started_at = outbox.changed.revision, time.monotonic()
            try:
                if not await self._deliver_unless_held(client, notices[0]):
                    await outbox.changed.wait_for_change(revision, HOLD_CHECK_INTERVAL_S)
                    continue
            except (RequestError, StorageError) as error:
                self._errors[incident_id] = str(error)
                log_event("webhook_failed", key=notices[0].key, error=str(error))
                await outbox.changed.wait_for_change(
                    revision, started_at + retry_s - time.monotonic()
                )
                retry_s = min(2 * retry_s, MAX_RETRY_S)
            else:
                self._errors.pop(incident_id, None)
                retry_s = FIRST_RETRY_S
        self._served_ids.remove(incident_id)

    async def _deliver_unless_held(self, client: OutboundClient, notice: Notice) -> bool:
        """Return whether `notice` was delivered. No wait separates its tests from its request."""
        async with self._requests:
            is_held = await self._is_held(notice)
            (self.held_ids.add if is_held else self.held_ids.discard)(notice.incident)
            if is_held or self._follows_merged_notices(notice):
                return False
            await self._deliver(client, notice.key)
            return True

    async def _is_held(self, notice: Notice) -> bool:
        """Return whether `notice` may be outdated, and only all-clears are queued from it on."""
        return self._is_final_all_clear(notice) and (
            self._may_be_outdated(notice.incident)
            or await self._detect_newer_decisions(notice.incident)
            or self._may_be_outdated(notice.incident)  # It now has the peers' new sequences.
        )

    def _is_final_all_clear(self, notice: Notice) -> bool:
        if notice.summary is None or not notice.summary.is_all_clear:
            return False
        later = itertools.dropwhile(lambda item: item is not notice, self._iterate_pending())
        return all(
            item.summary.is_all_clear
            for item in later
            if item.summary and notice.incident in (item.incident, *item.summary.merged_incidents)
        )

    def _follows_merged_notices(self, notice: Notice) -> bool:
        """Return whether an earlier notice about an id that merged into its own is pending."""
        merged_ids = notice.summary.merged_incidents if notice.summary else ()
        earlier = itertools.takewhile(lambda item: item is not notice, self._iterate_pending())
        return bool(merged_ids) and any(item.incident in merged_ids for item in earlier)

    def _iterate_pending(self) -> Iterator[Notice]:
        return (self._outbox.notices[key] for key in self._outbox.pending_keys)

    async def _deliver(self, client: OutboundClient, key: str) -> None:
        payload = await self._store.read_notice_payload(key)
        assert payload is not None, "a pending key always has a stored notice"
        timestamp = int(time.time())
        headers = {
            "Content-Type": "application/json",
            "Idempotency-Key": key,
            "webhook-id": key,
            "webhook-timestamp": str(timestamp),
            "webhook-signature": sign_payload(self._secret, key, timestamp, payload),
        }
        await client.send_request(
            "POST", self._url, read_body=False, content=payload, headers=headers
        )
        await self._outbox.mark_delivered(key)
