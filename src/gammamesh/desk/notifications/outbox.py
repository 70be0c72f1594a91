"""The outbox: one stored notification, with its CAP message, for each change worth announcing.

Due notifications are computed from the incident's state and its stored notifications, not from
events, so a crash between a decision and its notification loses nothing.

Every desk sends its own copies, and the receiver drops repeated keys. A key is a digest of the
state and the time of its newest fact. If this desk's previous notification was not delivered before
that time, it may have reached the receiver after another desk's copy of this one. The digest then
includes the previous key, so this notification is dropped only if that one was too. The same holds
for the notifications of merged ids. A notification that corrects an out-of-order delivery, or that
withdraws an undelivered all-clear, has a key that no other desk uses. So the last notification that
a receiver keeps has the final state. See journal/notice-keys.md.
"""

import hashlib
import itertools
import math
import time
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

import msgspec

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.incidents.projection import Entry
from gammamesh.desk.incidents.transitions import Response
from gammamesh.desk.notifications.cap import (
    RENEWAL_INTERVAL_S,
    build_cap_message,
    format_time,
)
from gammamesh.desk.store.database import DeskStore
from gammamesh.desk.types.history_index import select_best_history
from gammamesh.desk.types.notification import Notification, Summary
from gammamesh.desk.types.schema import Incident
from gammamesh.desk.types.wording import format_radius
from gammamesh.desk.types.xml_text import replace_non_xml_characters
from gammamesh.model.config.desk import DeskConfig, NotificationEvent, split_credentials
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.logs import log_event

CLOCK_TOLERANCE_S = 1.0
DIGEST_LENGTH = 16
EXERCISE_PREFIX = "exercise."
HISTORY_AGE_S = 300.0
"""Evidence older than this is history, which a desk that refills an empty disk does not repeat."""


class NotificationPayload(msgspec.Struct, kw_only=True):
    """The webhook's body. `text` is a one-line summary; `cap` is the CAP 1.2 message.

    `patrol_url` is a read-only patrol link, unless the incident is closed. `text` ends with it.
    """

    key: str
    event: NotificationEvent
    exercise: bool
    desk: int
    text: str
    incident: Incident
    cap: str
    patrol_url: str | None = None


class Announcement(NamedTuple):
    """No desk can have announced `summary` before `fact_time`, which is Unix time.

    `alarm_time` is the time of the evidence that began its current alarm.
    """

    incident: Incident
    summary: Summary
    alarm_id: str | None
    fact_time: float
    alarm_time: float
    is_exercise: bool


class Outbox:
    def __init__(
        self,
        store: DeskStore,
        config: DeskConfig,
        deployment_id: str,
        desk_index: int,
        is_exercise: bool,
        clock: SiteClock,
        is_simulated: bool = False,
        build_patrol_url: Callable[[str], str | None] = lambda incident_id: None,
    ) -> None:
        self._build_patrol_url = build_patrol_url
        self._store = store
        self._config = config
        url = config.webhook_url and split_credentials(config.webhook_url)[0]
        self._subscription_id = _compute_digest(url, sorted(config.webhook_events))
        self._deployment_id = deployment_id
        self.is_simulated = is_simulated
        self._desk_index = desk_index
        self.is_exercise = is_exercise
        self._clock = clock
        self._started_at = time.time()
        self._by_incident: defaultdict[str, list[Notification]] = defaultdict(list)
        self._delivery_times: dict[str, float] = {}
        self.repeated_ids: set[str] = set()
        """The incidents whose current state the receiver has to get once more."""
        self.escalation_s = config.escalation_s / clock.speed
        self.notifications: dict[str, Notification] = {}
        # Without a webhook nothing is pending. The stored keys wait for the next one.
        self.pending_keys = deque(store.initial.pending_notification_keys if url else ())
        self.attention_times = dict(store.initial.attention_times)
        self.changed = ChangeSignal()
        for notification in store.initial.notifications:
            self._index_notification(notification)

    def find_latest_notification(self, incident_id: str) -> Notification | None:
        notifications = self._by_incident.get(incident_id)
        return notifications[-1] if notifications else None

    def was_quiet(self, incident_id: str) -> bool:
        """Return False if its last notification says that no known source explains it."""
        notification = self.find_latest_notification(incident_id)
        return (
            notification is None
            or notification.summary is None
            or notification.summary.known_source is not None
        )

    def list_escalation_times(self, incident_ids: Iterable[str]) -> list[float]:
        notifications = (item for key in incident_ids for item in self._by_incident.get(key, ()))
        return sorted(
            notification.created_at
            for notification in notifications
            if notification.event == "escalated"
        )

    def list_later_notifications(self, notification: Notification) -> list[Notification]:
        """Return the webhook's later notifications about the same incident, oldest first."""
        newest_first = reversed(self.notifications.values())
        later = itertools.takewhile(lambda item: item.key != notification.key, newest_first)
        return [
            item
            for item in later
            if item.is_sent and notification.incident in item.list_incident_ids()
        ][::-1]

    async def read_cap_message(self, key: str) -> str | None:
        """Release 0.4.0 stored messages with the configuration's control characters."""
        if (payload := await self._store.read_notification_payload(key)) is None:
            return None
        return replace_non_xml_characters(msgspec.json.decode(payload)["cap"])

    async def mark_delivered(self, key: str) -> None:
        self._delivery_times[self.notifications[key].incident] = time.time()
        await self._store.mark_delivered(key)
        self.pending_keys.remove(key)

    async def store_attention_times(self, times: Mapping[str, float]) -> None:
        """Store when each incident's current alarm began, which its evidence does not keep."""
        previous, self.attention_times = self.attention_times, dict(times)
        if changes := {key: times.get(key) for key, _ in previous.items() ^ times.items()}:
            await self._store.write_attention_times(changes)

    async def announce_changes(self, *announcements: Announcement) -> None:
        """Store the due notifications of different incidents in one transaction."""
        built: list[tuple[Notification, NotificationPayload]] = []
        for announcement in announcements:
            incident_id = announcement.incident.incident
            history = self._list_history(incident_id, announcement.is_exercise)
            for index, event in enumerate(self.list_due_events(announcement)):
                built.append(self._build_notification(announcement, event, history, not index))
                history.append(built[-1][0])
            self.repeated_ids.discard(incident_id)
        if not built:
            return
        await self._store.append_notifications(
            (item, msgspec.json.encode(self._add_patrol_url(body))) for item, body in built
        )
        for notification, payload in built:
            log_event(
                "incident_" + notification.event, incident=notification.incident, text=payload.text
            )
            self._index_notification(notification)
            if notification.is_sent:
                self.pending_keys.append(notification.key)
            self._delivery_times[notification.incident] = time.time()
        self.changed.notify()

    def _add_patrol_url(self, payload: NotificationPayload) -> NotificationPayload:
        """The log gets the `text` of `payload`, and must not get the link."""
        incident = payload.incident
        if incident.state == "closed" or not (url := self._build_patrol_url(incident.incident)):
            return payload
        return msgspec.structs.replace(payload, text=f"{payload.text} {url}", patrol_url=url)

    def is_announced_as_real(self, incident_id: str) -> bool:
        return bool(self._list_history(incident_id, is_exercise=False))

    def prepare_announcement(self, entry: Entry, is_exercise: bool) -> Announcement:
        announcement = _build_announcement(entry, self._clock, is_exercise)
        history = self._list_history(entry.incident.incident, is_exercise)
        return announcement._replace(alarm_id=_select_alarm_id(announcement, history))

    def is_receiver_new(self, announcement: Announcement) -> bool:
        history = self._list_history(announcement.incident.incident, announcement.is_exercise)
        return self._is_receiver_new(announcement, history)

    def _list_merged_histories(self, announcement: Announcement) -> list[list[Notification]]:
        ids = announcement.incident.merged_incidents
        return [self._list_history(item, announcement.is_exercise) for item in ids]

    def _list_history(self, incident_id: str, is_exercise: bool) -> list[Notification]:
        """Receivers discard the notifications of a drill, so after it they do not count."""
        return [
            notification
            for notification in self._by_incident.get(incident_id, ())
            if is_exercise or not notification.key.startswith(EXERCISE_PREFIX)
        ]

    def list_due_events(self, announcement: Announcement) -> list[NotificationEvent]:
        incident, summary, alarm_id, *_ = announcement
        history = self._list_history(incident.incident, announcement.is_exercise)
        if not history and incident.state == "closed" and self._by_incident.get(incident.incident):
            return []  # It opened and closed within a drill.
        previous = history[-1].summary if history else None
        if previous is not None and self._is_same_all_clear(previous, announcement):
            previous = summary
        is_opened = bool(history) or self._was_closed_elsewhere(announcement)
        events: list[NotificationEvent] = [] if is_opened else ["opened"]
        if self._is_receiver_new(announcement, history):
            previous, events = None, ["updated"]
        if summary.is_lost and not (previous and previous.is_lost):
            events.append("signal_lost")
        if summary.outcome is not None and (
            previous is None
            or (previous.outcome, previous.dispositions) != (summary.outcome, summary.dispositions)
        ):
            events.append("disposition")
        if not events and (
            summary != previous
            or alarm_id not in (None, history[-1].alarm_id)
            or _is_false_escalation(history[-1], incident)
            or self._is_repeat_due(announcement)
        ):
            events.append("updated")
        if incident.escalated and not any(
            (notification.event, notification.alarm_id) == ("escalated", alarm_id)
            for notification in self._list_subscription_notifications(history)
        ):
            events.append("escalated")
        return events

    def _is_same_all_clear(self, previous: Summary, announcement: Announcement) -> bool:
        """Return whether only an acceptance differs, which has been revoked or is history.

        Release 0.4.0 did not announce an acceptance that followed an all-clear.
        """
        incident, summary, *_ = announcement
        is_history = incident.updated_at < self._started_at - HISTORY_AGE_S
        return (
            previous.is_all_clear
            and summary.is_all_clear
            and msgspec.structs.replace(previous, outcome=summary.outcome) == summary
            and (previous.outcome == "accepted" or (summary.outcome == "accepted" and is_history))
        )

    def _is_repeat_due(self, announcement: Announcement) -> bool:
        """Return whether an outdated notification may have arrived after this state."""
        incident, summary, *_ = announcement
        return incident.incident in self.repeated_ids and not summary.is_all_clear

    def _withdraws_pending_all_clear(self, announcement: Announcement) -> bool:
        ids = announcement.incident.incident, *announcement.incident.merged_incidents
        pending = (self.notifications[key] for key in self.pending_keys)
        last_notifications = {item.incident: item for item in pending if item.incident in ids}
        return not announcement.summary.is_all_clear and any(
            item.is_all_clear for item in last_notifications.values()
        )

    def _was_closed_elsewhere(self, announcement: Announcement) -> bool:
        """Return whether it was answered at another desk, or at this one before its start.

        A known source's visit closes without an answer.
        """
        incident, summary, *_ = announcement
        is_visit = summary.known_source is not None and summary.outcome is None
        is_answered = summary.is_all_clear and any(
            record.desk != self._desk_index or record.created_at < self._started_at
            for record in incident.records
            if record.disposition or record.acceptance
        )
        return incident.state == "closed" and (is_visit or is_answered)

    def _list_subscription_notifications(self, history: list[Notification]) -> list[Notification]:
        """Return those of `history` since the webhook's settings last changed, newest first."""
        if self._config.webhook_url is None:
            return history[::-1]
        ids = {self._subscription_id} | {
            None for n in history if n.is_sent and not n.subscription_id
        }
        return list(itertools.takewhile(lambda item: item.subscription_id in ids, history[::-1]))

    def _is_receiver_new(self, announcement: Announcement, history: list[Notification]) -> bool:
        """Return whether an alert stands that was announced only under other webhook settings."""
        is_over = announcement.summary.is_all_clear or announcement.incident.state == "closed"
        return bool(history) and not is_over and not self._list_subscription_notifications(history)

    def _build_notification(
        self,
        announcement: Announcement,
        event: NotificationEvent,
        history: list[Notification],
        is_first: bool,
    ) -> tuple[Notification, NotificationPayload]:
        """`history` is the incident's notifications. `is_first`: all of them are already stored."""
        incident, summary, alarm_id, *_ = announcement
        key, sent_at = self._derive_key(announcement, event, history, is_first)
        notification = Notification(
            key=key,
            incident=incident.incident,
            event=event,
            created_at=time.time(),
            cap_reference=f"{self._config.sender},{key},{format_time(sent_at)}",
            summary=summary,
            alarm_id=alarm_id or (history[-1].alarm_id if history else None),
            sent_at=sent_at,
            is_sent=self._is_subscribed(announcement, event, history),
            is_simulated=self.is_simulated,
            subscription_id=self._subscription_id,
        )
        merged, is_exercise = self._list_merged_histories(announcement), announcement.is_exercise
        references = [
            item for notifications in (history, *merged) for item in _list_references(notifications)
        ]
        prefix = "EXERCISE: " * is_exercise + "UNACKNOWLEDGED: " * (event == "escalated")
        prefix += "ACKNOWLEDGED: " * any(_is_false_escalation(n, incident) for n in history[-1:])
        text = f"{prefix}{incident.headline} (incident {incident.incident})"
        return notification, NotificationPayload(
            key=key,
            event=event,
            exercise=is_exercise,
            desk=self._desk_index,
            text=". ".join([text, *incident.changes, _describe_circle(incident)]),
            incident=incident,
            cap=build_cap_message(incident, notification, references, self._config, is_exercise),
        )

    def _derive_key(
        self,
        announcement: Announcement,
        event: NotificationEvent,
        history: list[Notification],
        is_first: bool,
    ) -> tuple[str, int]:
        """Return the key and the CAP time."""
        incident, summary, alarm_id, fact_time, alarm_time, is_exercise = announcement
        # A receiver must never drop a real notification as the duplicate of an exercise.
        prefix = EXERCISE_PREFIX * is_exercise
        prefix += f"{self._deployment_id}.{incident.incident}.{event}."
        late_keys = [
            notifications[-1].key
            for notifications in self._list_merged_histories(announcement)
            if notifications
            and not self._was_delivered_before(notifications[-1].incident, fact_time)
        ]
        if self._is_repeat_due(announcement) or self._withdraws_pending_all_clear(announcement):
            late_keys.append(f"desk-{self._desk_index}")
        if not history:
            # Any other event has the key of the desk that had announced `opened`.
            state = (summary,) if event == "opened" else (summary, alarm_id)
            return prefix + _compute_digest(*state, int(fact_time), *late_keys), int(fact_time)
        previous = history[-1]
        if event == "escalated":
            fact_time = max(fact_time, max(history[0].sent_at, alarm_time) + self.escalation_s)
        sent_at = max(int(fact_time), previous.sent_at + 1)
        key = prefix + _compute_digest(summary, alarm_id, sent_at)
        is_in_order = (
            is_first
            and sent_at == int(fact_time)
            and self._was_delivered_before(incident.incident, fact_time)
        )
        late_keys += [] if is_in_order else [previous.key]
        return prefix + _compute_digest(key, *late_keys) if late_keys else key, sent_at

    def _was_delivered_before(self, incident_id: str, unix_time: float) -> bool:
        """Return whether every notification of `incident_id` was delivered before `unix_time`.

        A time in the future is from a wrong clock, and its fact may precede those deliveries.
        """
        delivered_at = self._delivery_times.get(incident_id, self._started_at)
        is_pending = any(
            self.notifications[key].incident == incident_id for key in self.pending_keys
        )
        is_future = unix_time > time.time() + CLOCK_TOLERANCE_S
        return not (is_pending or is_future) and delivered_at + CLOCK_TOLERANCE_S < unix_time

    def _is_subscribed(
        self, announcement: Announcement, event: NotificationEvent, history: list[Notification]
    ) -> bool:
        """A first one or a new alarm counts as `opened`, a withdrawal as what it withdraws."""
        events = {event}
        if not history or announcement.alarm_id not in (None, history[-1].alarm_id):
            events.add("opened")
        if self._is_receiver_new(announcement, history):
            events.add("opened")
        if history and _is_false_escalation(history[-1], announcement.incident):
            events.add("escalated")
        merged = self._list_merged_histories(announcement)
        notifications = sorted(itertools.chain(*merged), key=lambda item: item.created_at) + history
        config = self._config
        may_stand = _has_standing_all_clear(notifications) or (
            "disposition" in config.webhook_events
            and _has_unannounced_all_clear(announcement.incident, notifications)
        )
        is_withdrawal = may_stand and not announcement.summary.is_all_clear
        is_withdrawal |= self._is_repeat_due(announcement)
        return config.webhook_url is not None and (
            is_withdrawal or not events.isdisjoint(config.webhook_events)
        )

    def _index_notification(self, notification: Notification) -> None:
        self.notifications[notification.key] = notification
        self._by_incident[notification.incident].append(notification)


def _describe_circle(incident: Incident) -> str:
    position = f"x {incident.x_m:.1f} m, y {incident.y_m:.1f} m"
    if incident.latitude is not None:
        position = f"{incident.latitude:.5f}, {incident.longitude:.5f}"
    return f"Within {format_radius(incident.radius_m)} of {position}"


def _compute_digest(*values: object) -> str:
    return hashlib.sha256(msgspec.json.encode(values)).hexdigest()[:DIGEST_LENGTH]


def _select_alarm_id(announcement: Announcement, history: list[Notification]) -> str | None:
    """Return the last `alarm_id` if that alarm continues, else one of no ended alarm."""
    alarm_id, attention_at = announcement.alarm_id, announcement.incident.attention_at
    previous_id = history[-1].alarm_id if history else None
    if alarm_id is None or previous_id is None or attention_at is None:
        return alarm_id
    ended_ids = {item.alarm_id for item in history if item.created_at < attention_at}
    cause_digest = alarm_id[:DIGEST_LENGTH]
    if previous_id.startswith(cause_digest) and previous_id not in ended_ids:
        return previous_id
    while alarm_id in ended_ids:
        alarm_id = cause_digest + _compute_digest(alarm_id)
    return alarm_id


def _is_false_escalation(notification: Notification, incident: Incident) -> bool:
    """Return whether `notification` escalated an alarm that another desk had seen acknowledged."""
    return (
        notification.event == "escalated"
        and not incident.needs_attention
        and all(
            record.created_at < notification.created_at
            for record in incident.records
            if record.seen is not None
        )
        and incident.acknowledged_by is not None
    )


def _has_standing_all_clear(notifications: Iterable[Notification]) -> bool:
    """Return whether the last of `notifications` that was sent about some id is an all-clear."""
    is_all_clear: dict[str, bool] = {}
    for notification in notifications:
        if notification.is_sent and notification.summary is not None:
            is_all_clear |= dict.fromkeys(
                notification.list_incident_ids(), notification.is_all_clear
            )
    return any(is_all_clear.values())


def _has_unannounced_all_clear(incident: Incident, notifications: Iterable[Notification]) -> bool:
    """Return whether nothing was sent since an all-clear record, which a peer may have sent."""
    sent = [
        (item.created_at, item.summary) for item in notifications if item.is_sent and item.summary
    ]
    return any(
        not any(
            record.id in summary.dispositions
            if record.disposition
            else created_at > record.created_at
            for created_at, summary in sent
        )
        for record in incident.records
        if record.acceptance or record.disposition not in (None, "threat")
    )


def _list_references(notifications: list[Notification]) -> list[str]:
    """Return the last message, and the last that went to the webhook if that is another."""
    last = [
        *[notification for notification in notifications if notification.is_sent][-1:],
        *notifications[-1:],
    ]
    return list(dict.fromkeys(notification.cap_reference for notification in last))


def _build_announcement(entry: Entry, clock: SiteClock, is_exercise: bool) -> Announcement:
    incident, revision, evidence, assessment = entry
    best = select_best_history(evidence.histories)
    is_accepted = assessment.is_accepted
    is_all_clear = is_accepted or assessment.response is Response.CLEARED
    is_lost = not evidence.is_active and not is_all_clear
    start_times_s = [item.intervals[0].start_s for item in evidence.histories]
    opened_at = clock.convert_site_time(min(start_times_s))
    renewal_count = 0
    if not is_all_clear and incident.state != "closed":
        renewal_count = max(0, math.floor((time.time() - opened_at) / RENEWAL_INTERVAL_S))
    times_s: list[float] = [best.announced.time_s, best.intervals[-1].start_s]
    times_s += [change.time_s for change in assessment.changes]
    times_s += [evidence.build_loss().time_s] if is_lost else []
    outcomes = [record for record in incident.records if record.disposition or record.acceptance]
    fact_time = max(
        clock.convert_site_time(max(times_s)),
        opened_at + renewal_count * RENEWAL_INTERVAL_S,
        *(record.created_at for record in outcomes),
    )
    summary = Summary(
        outcome="accepted" if is_accepted else incident.disposition,
        dispositions=revision.dispositions,
        known_source=incident.known_source,
        is_lost=is_lost,
        estimate=(best.key, best.announced.sequence),
        merged_incidents=tuple(incident.merged_incidents),
        renewal_count=renewal_count,
    )
    alarm_id = None
    if incident.needs_attention:
        response_ids = [record.id for record in incident.records if record.seen is not None]
        # An edited known source or a late decision can end an alarm without a new response.
        version_ids = [record.id for record in incident.related_records if record.limits]
        # The times of violations differ between desks, so only their keys count.
        violations = evidence.match.violations.values()
        # A stored `end_s` is decoded as a float, whose JSON differs from that of an int.
        change_times_s = [int(item.time_s) for item in assessment.changes if item not in violations]
        alarm_id = _compute_digest(response_ids, revision.violations)
        if version_ids or change_times_s:
            alarm_id += _compute_digest(version_ids, change_times_s[:1])
    alarm_s = min((change.time_s for change in assessment.changes), default=min(start_times_s))
    alarm_time = clock.convert_site_time(alarm_s)
    return Announcement(incident, summary, alarm_id, fact_time, alarm_time, is_exercise)
