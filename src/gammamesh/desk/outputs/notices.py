"""The outbox: one durable notice, with its CAP message, for each change worth announcing.

Due notices are computed from the incident's state and its stored notices, not from events, so a
crash between a decision and its notice loses nothing.
"""

import math
import time
from collections import defaultdict, deque
from collections.abc import Iterator

import msgspec

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.incidents.records import find_effective_disposition
from gammamesh.desk.mirror.store import DeskStore, Notice
from gammamesh.desk.outputs.cap import build_cap_message, describe_headline, format_time
from gammamesh.desk.schema import Incident
from gammamesh.model.config.desk import DeskConfig, NoticeEvent
from gammamesh.runtime.logs import log_event

UPDATE_DISTANCE_M = 25.0
UPDATE_STRENGTH_FACTOR = 2.0


class NoticePayload(msgspec.Struct, kw_only=True):
    """The webhook's body. `text` is a one-line summary; `cap` is the CAP 1.2 message."""

    key: str
    event: NoticeEvent
    exercise: bool
    desk: int
    text: str
    incident: Incident
    cap: str


class Outbox:
    def __init__(
        self,
        store: DeskStore,
        config: DeskConfig,
        deployment_id: str,
        desk_index: int,
        is_exercise: bool,
    ) -> None:
        self._store = store
        self._config = config
        self._deployment_id = deployment_id
        self._desk_index = desk_index
        self._is_exercise = is_exercise
        self.notices: dict[str, Notice] = {}
        self._by_incident: defaultdict[str, list[Notice]] = defaultdict(list)
        self.pending_keys = deque(store.initial.pending_notice_keys)
        self.changed = ChangeSignal()
        for notice in store.initial.notices:
            self._index_notice(notice)

    def find_latest_notice(self, incident_id: str) -> Notice | None:
        notices = self._by_incident.get(incident_id)
        return notices[-1] if notices else None

    async def read_cap_message(self, key: str) -> str | None:
        payload = await self._store.read_notice_payload(key)
        return None if payload is None else str(msgspec.json.decode(payload)["cap"])

    async def announce_changes(self, incident: Incident) -> None:
        for event, suffix in self._list_due_events(incident):
            await self._append_notice(incident, event, suffix)

    async def announce_escalation(self, incident: Incident) -> None:
        """Escalate once, and again each time that the operators' responses lapse."""
        await self._append_notice(incident, "escalated", f".{_count_responses(incident)}")

    def _list_due_events(self, incident: Incident) -> Iterator[tuple[NoticeEvent, str]]:
        """Yield (event, key suffix). The caller stores each notice before it asks for the next."""
        version = f".{incident.region}-{incident.sequence}"
        if incident.incident not in self._by_incident:
            yield "opened", ""
        previous = self._by_incident[incident.incident][-1]
        if incident.state == "active" and _has_changed_materially(previous, incident):
            yield "updated", f"{version}.{len(incident.merged_incidents)}"
        if incident.needs_attention and incident.violation is not None:
            yield "updated", f".violation.{_count_responses(incident)}"
        if incident.state == "signal_lost":
            yield "signal_lost", version
        if incident.disposition and (record := find_effective_disposition(incident.records)):
            yield "disposition", f".{record.id}"

    async def _append_notice(self, incident: Incident, event: NoticeEvent, suffix: str) -> None:
        config, created_at = self._config, time.time()
        key = f"{self._deployment_id}.{incident.incident}.{event}{suffix}"
        # A receiver must never drop a real notice as the duplicate of an exercise.
        key = f"exercise.{key}" if self._is_exercise else key
        if key in self.notices:
            return
        notice = Notice(
            key=key,
            incident=incident.incident,
            event=event,
            created_at=created_at,
            cap_reference=f"{config.sender},{key}.desk{self._desk_index},{format_time(created_at)}",
            state=incident.state,
            x_m=incident.x_m,
            y_m=incident.y_m,
            strength_cps=incident.strength_cps,
            merged_count=len(incident.merged_incidents),
        )
        superseded = [
            previous.cap_reference
            for member in (incident.incident, *incident.merged_incidents)
            if (previous := self.find_latest_notice(member))
        ]
        prefix = "EXERCISE: " * self._is_exercise + "UNACKNOWLEDGED: " * (event == "escalated")
        payload = NoticePayload(
            key=key,
            event=event,
            exercise=self._is_exercise,
            desk=self._desk_index,
            text=f"{prefix}{describe_headline(incident)} (incident {incident.incident})",
            incident=incident,
            cap=build_cap_message(
                incident, notice.cap_reference, superseded, config, self._is_exercise
            ),
        )
        is_pending = config.webhook_url is not None and event in config.webhook_events
        await self._store.append_notice(notice, msgspec.json.encode(payload), is_pending)
        log_event("incident_" + event, incident=incident.incident, text=payload.text)
        self._index_notice(notice)
        if is_pending:
            self.pending_keys.append(key)
        self.changed.notify()

    def _index_notice(self, notice: Notice) -> None:
        self.notices[notice.key] = notice
        self._by_incident[notice.incident].append(notice)


def _count_responses(incident: Incident) -> int:
    return sum(record.kind != "note" for record in incident.records)


def _has_changed_materially(previous: Notice, incident: Incident) -> bool:
    weaker_cps, stronger_cps = sorted((previous.strength_cps, incident.strength_cps))
    return (
        previous.state != incident.state
        or previous.merged_count != len(incident.merged_incidents)
        or math.hypot(incident.x_m - previous.x_m, incident.y_m - previous.y_m) > UPDATE_DISTANCE_M
        or stronger_cps > UPDATE_STRENGTH_FACTOR * weaker_cps
    )
