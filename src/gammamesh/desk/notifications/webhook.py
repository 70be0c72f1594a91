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
from gammamesh.desk.types.notification import Notification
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

    A notification that a later one has overtaken is still delivered, and the incident's current
    state is then repeated. An overtaken all-clear is discarded instead, because it has been
    withdrawn.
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
                pending = [outbox.notifications[key] for key in outbox.pending_keys]
                for notification in self._schedule.start_attempts(pending, time.monotonic()):
                    tasks.create_task(self._run_attempt(client, notification))
                timeout_s = POLL_INTERVAL_S if pending else MAX_RETRY_S
                await outbox.changed.wait_for_change(revision, timeout_s)

    async def _run_attempt(self, client: OutboundClient, notification: Notification) -> None:
        is_held = await self._should_hold(notification)
        (self.held_ids.add if is_held else self.held_ids.discard)(notification.incident)
        now = time.monotonic()
        if is_held or now < self._schedule.backoff.paused_until:
            self._schedule.record_hold(notification.key, now + HOLD_CHECK_INTERVAL_S)
        elif notification.is_all_clear and any(self._test_later_arrivals(notification, now)):
            await self._discard(notification)
        else:
            await self._send(client, notification, now)
        self._outbox.changed.notify()

    async def _should_hold(self, notification: Notification) -> bool:
        """An all-clear whose withdrawal is queued is never held, since it would delay that."""
        return (
            notification.is_all_clear
            and all(
                item.is_all_clear for item in self._outbox.list_later_notifications(notification)
            )
            and await self._order.should_hold_all_clear(notification.incident)
        )

    async def _send(
        self, client: OutboundClient, notification: Notification, started_at: float
    ) -> None:
        try:
            await self._deliver(client, notification.key)
        except (RequestError, StorageError) as error:
            await self._handle_failure(notification, error)
            return
        if any(self._test_later_arrivals(notification, time.monotonic())):
            await asyncio.sleep(ANSWER_ORDER_TOLERANCE_S)
        if any(self._test_later_arrivals(notification, started_at)[-1:]):
            await self._order.repeat_notification(notification.incident)
        if notification.is_all_clear:
            await self._order.report_all_clear(notification.incident, is_delivered=True)
        await self._remove(notification)
        self._schedule.record_delivery(notification.key, time.monotonic())

    async def _handle_failure(
        self, notification: Notification, error: RequestError | StorageError
    ) -> None:
        self._errors.pop(notification.key, None)
        self._errors[notification.key] = str(error)
        log_event("webhook_failed", key=notification.key, error=str(error))
        if isinstance(error, RequestError) and error.is_pause_requested:
            self._schedule.record_pause(notification.key, time.monotonic(), error.retry_after_s)
            return
        may_have_arrived = isinstance(error, RequestError) and error.may_have_arrived
        if may_have_arrived and notification.is_all_clear:
            await self._order.report_all_clear(notification.incident, is_delivered=False)
        self._schedule.record_failure(
            notification.key, time.monotonic(), may_have_arrived=may_have_arrived
        )

    async def _discard(self, notification: Notification) -> None:
        """If a request for it got no answer, the receiver may have processed that last."""
        log_event("webhook_discarded", key=notification.key)
        if self._schedule.has_unanswered_attempt(notification.key):
            await self._order.repeat_notification(notification.incident)
        await self._remove(notification)
        self._schedule.record_removal(notification.key)

    async def _remove(self, notification: Notification) -> None:
        self._errors.pop(notification.key, None)
        await self._outbox.mark_delivered(notification.key)

    def _test_later_arrivals(self, notification: Notification, started_at: float) -> list[bool]:
        """Return whether each later one may precede a request that began at `started_at`."""
        return [
            item.key not in self._outbox.pending_keys
            or self._schedule.get_arrival_time(item.key) < started_at
            for item in self._outbox.list_later_notifications(notification)
        ]

    async def _deliver(self, client: OutboundClient, key: str) -> None:
        payload = await self._store.read_notification_payload(key)
        assert payload is not None, "a pending key always has a stored payload"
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
