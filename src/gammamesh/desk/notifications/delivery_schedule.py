"""Decides which pending notification goes to a webhook receiver, and when. It performs no I/O.

The receiver has one backoff. It divides time into rounds, and a notification that has failed is
retried in the next round. Only a receiver that asks for a pause also delays first attempts.

An incident's notifications go in order, but an old one delays a later alarm by at most MAX_DELAY_S.
See journal/webhook-delivery.md.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from enum import IntEnum
from typing import NamedTuple

from gammamesh.desk.types.notification import Notification

FIRST_RETRY_S = 1.0
MAX_RETRY_S = 30.0
MAX_PAUSE_S = 300.0
"""Limits `Retry-After`, so that one wrong header cannot withhold every alarm for hours."""
MAX_DELAY_S = 2.0
MAX_REQUEST_COUNT = 64


class Urgency(IntEnum):
    QUIET = 0
    ALARM = 1
    ESCALATED = 2
    THREAT = 3


class Attempt(NamedTuple):
    """`newest_key` is that of the incident's newest notification. `urgency` is the incident's."""

    started_at: float
    round_number: int
    newest_key: str
    urgency: Urgency


class Backoff:
    """The state of one receiver. `request_limit` is the number of concurrent requests."""

    def __init__(self) -> None:
        self.round_number = 0
        self.paused_until = -math.inf
        self.request_limit = MAX_REQUEST_COUNT
        self._interval_s = FIRST_RETRY_S
        self._next_round_at = math.inf

    def advance_round(self, now: float) -> None:
        if now >= max(self._next_round_at, self.paused_until):
            self.round_number += 1
            self._next_round_at = math.inf
            self._interval_s = min(2 * self._interval_s, MAX_RETRY_S)

    def record_success(self, now: float) -> None:
        self._interval_s = FIRST_RETRY_S
        if self._next_round_at < math.inf:
            self._next_round_at = min(self._next_round_at, now + FIRST_RETRY_S)
        self._raise_request_limit(now)

    def record_failure(self, attempt: Attempt, now: float) -> None:
        """The interval runs from the start of `attempt`, so a timeout does not add to it."""
        if attempt.round_number == self.round_number:
            self._next_round_at = min(self._next_round_at, attempt.started_at + self._interval_s)
        self._raise_request_limit(now)

    def record_pause(self, retry_after_s: float | None, now: float) -> None:
        """Stop all requests, for the current interval if `retry_after_s` is None."""
        pause_s = self._interval_s if retry_after_s is None else retry_after_s
        pause_s = min(max(pause_s, FIRST_RETRY_S), MAX_PAUSE_S)
        self._next_round_at = self.paused_until = max(self.paused_until, now + pause_s)
        self.request_limit = 1

    def _raise_request_limit(self, now: float) -> None:
        if now >= self.paused_until:
            self.request_limit = min(self.request_limit + 1, MAX_REQUEST_COUNT)


class DeliverySchedule:
    """Times are monotonic. End each attempt of `start_attempts` with one `record_` method."""

    def __init__(self) -> None:
        self.backoff = Backoff()
        self._running: dict[str, Attempt] = {}
        self._failed: dict[str, Attempt] = {}
        self._held_until: dict[str, float] = {}
        self._queued_at: dict[str, float] = {}
        self._served_at: dict[str, float] = {}
        """By key, the start of the first request that delivered an earlier one of its incident."""
        self._unanswered_at: dict[str, float] = {}
        """By key, the start of the first failed attempt that the receiver may have processed."""
        self._queues: list[list[Notification]] = []

    def start_attempts(self, pending: Sequence[Notification], now: float) -> list[Notification]:
        """Return those of `pending`, which is oldest first, to send now, the most urgent first."""
        self.backoff.advance_round(now)
        for notification in pending:
            self._queued_at.setdefault(notification.key, now)
        self._queues = group_by_incident(pending)
        if now < self.backoff.paused_until:
            return []
        candidates = sorted(
            (item for queue in self._queues for item in self._list_candidates(queue, now)),
            key=lambda item: (-item[1].urgency, self._get_failure_time(item[0])),
        )
        started = []
        for notification, attempt in candidates:
            if self._has_capacity(attempt):
                self._running[notification.key] = attempt
                started.append(notification)
        return started

    def record_delivery(self, key: str, now: float) -> None:
        self.backoff.record_success(now)
        for queue in self._queues:
            if any(notification.key == key for notification in queue):
                for notification in queue:
                    self._served_at.setdefault(notification.key, self._running[key].started_at)
        self.record_removal(key)

    def record_removal(self, key: str) -> None:
        for attempts in self._running, self._failed:
            attempts.pop(key, None)
        for times in self._held_until, self._queued_at, self._served_at, self._unanswered_at:
            times.pop(key, None)

    def record_failure(self, key: str, now: float, *, may_have_arrived: bool) -> None:
        attempt = self._failed[key] = self._running.pop(key)
        self.backoff.record_failure(attempt, now)
        if may_have_arrived:
            self._unanswered_at.setdefault(key, attempt.started_at)

    def record_pause(self, key: str, now: float, retry_after_s: float | None) -> None:
        self._failed[key] = self._running.pop(key)
        self.backoff.record_pause(retry_after_s, now)

    def record_hold(self, key: str, until: float) -> None:
        """No request was made."""
        del self._running[key]
        self._held_until[key] = until

    def has_unanswered_attempt(self, key: str) -> bool:
        return key in self._unanswered_at

    def get_arrival_time(self, key: str) -> float:
        """Return the start of the first attempt that may have arrived, or infinity."""
        running = self._running.get(key)
        return self._unanswered_at.get(key, running.started_at if running else math.inf)

    def _list_candidates(
        self, queue: Sequence[Notification], now: float
    ) -> Iterator[tuple[Notification, Attempt]]:
        """Yield the one notification of an incident that is due, if there is one.

        A new notification makes the earlier ones due again, so a receiver that has recovered gets
        them in order. If it is working through them too slowly, they lose their precedence.
        """
        oldest, newest = queue[0], queue[-1]
        most_urgent = max(reversed(queue), key=get_urgency)
        ordered = [oldest]
        if newest.summary is not None and get_urgency(newest) > Urgency.QUIET:
            later = [
                notification
                for notification in dict.fromkeys((most_urgent, newest))
                if notification is not oldest
                and now >= self._queued_at[notification.key] + MAX_DELAY_S
            ]
            overdue = [
                notification
                for notification in later
                if now >= self._served_at.get(notification.key, math.inf) + MAX_DELAY_S
            ]
            ordered = list(dict.fromkeys(itertools.chain(overdue, ordered, later)))
        attempt = Attempt(now, self.backoff.round_number, newest.key, get_urgency(most_urgent))
        for notification in ordered:
            if (running := self._running.get(notification.key)) is not None:
                if now < running.started_at + MAX_DELAY_S:
                    return
            elif self._is_due(notification.key, attempt):
                yield notification, attempt
                return

    def _is_due(self, key: str, attempt: Attempt) -> bool:
        failed = self._failed.get(key)
        return attempt.started_at >= self._held_until.get(key, -math.inf) and (
            failed is None
            or (failed.round_number, failed.newest_key)
            != (attempt.round_number, attempt.newest_key)
        )

    def _get_failure_time(self, notification: Notification) -> float:
        return (
            self._failed[notification.key].started_at
            if notification.key in self._failed
            else -math.inf
        )

    def _has_capacity(self, attempt: Attempt) -> bool:
        """Requests that are less urgent, or that have run for MAX_DELAY_S, do not hold it back."""
        running = [item for item in self._running.values() if item.urgency >= attempt.urgency]
        recent_count = sum(attempt.started_at < item.started_at + MAX_DELAY_S for item in running)
        return len(running) < MAX_REQUEST_COUNT and recent_count < self.backoff.request_limit


def get_urgency(notification: Notification) -> Urgency:
    summary = notification.summary
    if summary is not None and summary.outcome == "threat":
        return Urgency.THREAT
    if summary is not None and (summary.is_all_clear or summary.known_source is not None):
        return Urgency.QUIET
    return Urgency.ESCALATED if notification.event == "escalated" else Urgency.ALARM


def group_by_incident(notifications: Sequence[Notification]) -> list[list[Notification]]:
    """Keep their order. Those of a merged id belong to the id that it merged into."""
    survivors: dict[str, str] = {}
    for notification in reversed(notifications):
        survivor = survivors.setdefault(notification.incident, notification.incident)
        for incident_id in notification.list_incident_ids():
            survivors.setdefault(incident_id, survivor)
    groups: defaultdict[str, list[Notification]] = defaultdict(list)
    for notification in notifications:
        groups[survivors[notification.incident]].append(notification)
    return list(groups.values())
