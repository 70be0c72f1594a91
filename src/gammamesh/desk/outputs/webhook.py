"""At-least-once delivery of the outbox, signed as the Standard Webhooks specification describes."""

import asyncio
import base64
import hmac
import ssl
import time
from collections.abc import Callable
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
    """Retries without limit. Each incident's notices go in order, and wait for no other's.

    An all-clear that is its incident's last queued notice waits while `may_be_outdated`.
    """

    def __init__(
        self,
        store: DeskStore,
        outbox: Outbox,
        url: str,
        secret: str,
        tls_context: ssl.SSLContext | None,
        may_be_outdated: Callable[[str], bool],
    ) -> None:
        self._store = store
        self._outbox = outbox
        self._url = url
        self._secret = secret
        self._tls_context = tls_context
        self._may_be_outdated = may_be_outdated
        self._errors: dict[str, str] = {}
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
            revision, started_at, summary = (
                outbox.changed.revision,
                time.monotonic(),
                notices[-1].summary,
            )
            if summary is not None and summary.is_all_clear and self._may_be_outdated(incident_id):
                notices.pop()
            if not notices or self._follows_merged_notices(notices[0]):
                await outbox.changed.wait_for_change(revision, HOLD_CHECK_INTERVAL_S)
                continue
            try:
                async with self._requests:
                    await self._deliver(client, notices[0].key)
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

    def _follows_merged_notices(self, notice: Notice) -> bool:
        """Return whether notices about ids that merged into its own are about to be delivered."""
        return notice.summary is not None and any(
            item in self._served_ids
            and item not in self._errors
            and not self._may_be_outdated(item)
            for item in notice.summary.merged_incidents
        )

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
