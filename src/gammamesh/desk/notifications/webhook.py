"""At-least-once delivery of the outbox, signed as the Standard Webhooks specification describes."""

import asyncio
import base64
import hmac
import ssl
import time
from urllib.parse import urlsplit

from gammamesh.desk.notifications.delivery_order import DeliveryOrder
from gammamesh.desk.notifications.delivery_schedule import MAX_RETRY_S, DeliverySchedule
from gammamesh.desk.notifications.outbox import Outbox
from gammamesh.desk.outbound import OutboundClient, RequestError
from gammamesh.desk.store.database import DeskStore
from gammamesh.desk.types.notification import Notice
from gammamesh.importers.hosts_file import is_loopback
from gammamesh.model.config.desk import DeskConfig, split_credentials
from gammamesh.runtime.logs import log_event
from gammamesh.storage.errors import StorageError

POLL_INTERVAL_S = 0.1
HOLD_CHECK_INTERVAL_S = 0.5
ANSWER_ORDER_TOLERANCE_S = 0.5
"""Answers that are closer in time do not show which request the receiver processed first."""


def sign_payload(secret: str, key: str, timestamp: int, payload: bytes) -> str:
    signing_key = base64.b64decode(secret.removeprefix("whsec_"))
    digest = hmac.digest(signing_key, f"{key}.{timestamp}.".encode() + payload, "sha256")
    return "v1," + base64.b64encode(digest).decode()


class WebhookSender:
    """Retries without limit, at the times that a `DeliverySchedule` gives.

    A notice that a later one has overtaken is still delivered, and the incident's current state is
    then repeated. An overtaken all-clear is discarded instead, because it has been withdrawn.
    """

    def __init__(
        self,
        store: DeskStore,
        outbox: Outbox,
        config: DeskConfig,
        secret: str,
        tls_context: ssl.SSLContext | None,
        order: DeliveryOrder,
    ) -> None:
        assert config.webhook_url is not None
        self._store = store
        self._outbox = outbox
        self._url, self._basic_auth = split_credentials(config.webhook_url)
        self._timeout_s = config.webhook_timeout_s
        self._secret = secret
        self._tls_context = tls_context
        self._order = order
        self._schedule = DeliverySchedule()
        self._errors: dict[str, str] = {}
        self.held_ids: set[str] = set()

    @property
    def last_error(self) -> str | None:
        return next(reversed(self._errors.values()), None)

    async def run(self) -> None:
        use_proxy = not is_loopback(urlsplit(self._url).hostname or "")
        client = OutboundClient(self._tls_context, self._timeout_s, use_proxy=use_proxy)
        outbox = self._outbox
        async with client, asyncio.TaskGroup() as tasks:
            while True:
                revision = outbox.changed.revision
                pending = [outbox.notices[key] for key in outbox.pending_keys]
                for notice in self._schedule.start_attempts(pending, time.monotonic()):
                    tasks.create_task(self._run_attempt(client, notice))
                timeout_s = POLL_INTERVAL_S if pending else MAX_RETRY_S
                await outbox.changed.wait_for_change(revision, timeout_s)

    async def _run_attempt(self, client: OutboundClient, notice: Notice) -> None:
        is_held = await self._should_hold(notice)
        (self.held_ids.add if is_held else self.held_ids.discard)(notice.incident)
        now = time.monotonic()
        if is_held or now < self._schedule.backoff.paused_until:
            self._schedule.record_hold(notice.key, now + HOLD_CHECK_INTERVAL_S)
        elif notice.is_all_clear and any(self._test_later_arrivals(notice, now)):
            await self._discard(notice)
        else:
            await self._send(client, notice, now)
        self._outbox.changed.notify()

    async def _should_hold(self, notice: Notice) -> bool:
        """An all-clear whose withdrawal is queued is never held, since it would delay that."""
        return (
            notice.is_all_clear
            and all(item.is_all_clear for item in self._outbox.list_later_notices(notice))
            and await self._order.should_hold_all_clear(notice.incident)
        )

    async def _send(self, client: OutboundClient, notice: Notice, started_at: float) -> None:
        try:
            await self._deliver(client, notice.key)
        except (RequestError, StorageError) as error:
            await self._handle_failure(notice, error)
            return
        if any(self._test_later_arrivals(notice, time.monotonic())):
            await asyncio.sleep(ANSWER_ORDER_TOLERANCE_S)
        if any(self._test_later_arrivals(notice, started_at)[-1:]):
            await self._order.repeat_notice(notice.incident)
        if notice.is_all_clear:
            await self._order.report_all_clear(notice.incident, is_delivered=True)
        await self._remove(notice)
        self._schedule.record_delivery(notice.key, time.monotonic())

    async def _handle_failure(self, notice: Notice, error: RequestError | StorageError) -> None:
        self._errors.pop(notice.key, None)
        self._errors[notice.key] = str(error)
        log_event("webhook_failed", key=notice.key, error=str(error))
        if isinstance(error, RequestError) and error.is_pause_requested:
            self._schedule.record_pause(notice.key, time.monotonic(), error.retry_after_s)
            return
        may_have_arrived = isinstance(error, RequestError) and error.may_have_arrived
        if may_have_arrived and notice.is_all_clear:
            await self._order.report_all_clear(notice.incident, is_delivered=False)
        self._schedule.record_failure(
            notice.key, time.monotonic(), may_have_arrived=may_have_arrived
        )

    async def _discard(self, notice: Notice) -> None:
        """If a request for it got no answer, the receiver may have processed that last."""
        log_event("webhook_discarded", key=notice.key)
        if self._schedule.has_unanswered_attempt(notice.key):
            await self._order.repeat_notice(notice.incident)
        await self._remove(notice)
        self._schedule.record_removal(notice.key)

    async def _remove(self, notice: Notice) -> None:
        self._errors.pop(notice.key, None)
        await self._outbox.mark_delivered(notice.key)

    def _test_later_arrivals(self, notice: Notice, started_at: float) -> list[bool]:
        """Return whether each later notice may precede a request that began at `started_at`."""
        return [
            item.key not in self._outbox.pending_keys
            or self._schedule.get_arrival_time(item.key) < started_at
            for item in self._outbox.list_later_notices(notice)
        ]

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
        options = {"content": payload, "headers": headers, "auth": self._basic_auth}
        await client.send_request("POST", self._url, read_body=False, **options)
