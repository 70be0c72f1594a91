"""At-least-once delivery of the outbox, signed as the Standard Webhooks specification describes."""

import base64
import hmac
import ssl
import time
from urllib.parse import urlsplit

from gammamesh.desk.mirror.store import DeskStore
from gammamesh.desk.outbound import OutboundClient, RequestError
from gammamesh.desk.outputs.notices import Outbox
from gammamesh.planning.files.hosts_file import is_loopback
from gammamesh.runtime.logs import log_event
from gammamesh.storage.errors import StorageError

REQUEST_TIMEOUT_S = 10.0
FIRST_RETRY_S = 1.0
MAX_RETRY_S = 30.0


def sign_payload(secret: str, key: str, timestamp: int, payload: bytes) -> str:
    signing_key = base64.b64decode(secret.removeprefix("whsec_"))
    digest = hmac.digest(signing_key, f"{key}.{timestamp}.".encode() + payload, "sha256")
    return "v1," + base64.b64encode(digest).decode()


class WebhookSender:
    """Retries without limit. Each incident's notices go in order; one that the receiver refuses
    does not hold back another incident's."""

    def __init__(
        self,
        store: DeskStore,
        outbox: Outbox,
        url: str,
        secret: str,
        tls_context: ssl.SSLContext | None,
    ) -> None:
        self._store = store
        self._outbox = outbox
        self._url = url
        self._secret = secret
        self._tls_context = tls_context
        self.last_error: str | None = None

    async def run(self) -> None:
        retry_s = FIRST_RETRY_S
        use_proxy = not is_loopback(urlsplit(self._url).hostname or "")
        client = OutboundClient(self._tls_context, REQUEST_TIMEOUT_S, use_proxy=use_proxy)
        async with client:
            while True:
                revision = self._outbox.changed.revision
                self.last_error = await self._deliver_pending(client)
                retry_s = min(2 * retry_s, MAX_RETRY_S) if self.last_error else FIRST_RETRY_S / 2
                timeout_s = retry_s if self.last_error else MAX_RETRY_S
                await self._outbox.changed.wait_for_change(revision, timeout_s)

    async def _deliver_pending(self, client: OutboundClient) -> str | None:
        """Try the pending notices once, and return the last error."""
        errors: dict[str, str] = {}
        for key in list(self._outbox.pending_keys):
            incident_id = self._outbox.notices[key].incident
            if incident_id in errors:
                continue
            try:
                await self._deliver(client, key)
            except (RequestError, StorageError) as error:
                errors[incident_id] = str(error)
                log_event("webhook_failed", key=key, error=errors[incident_id])
                if isinstance(error, RequestError) and error.is_unreachable:
                    break
        return next(reversed(errors.values()), None)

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
