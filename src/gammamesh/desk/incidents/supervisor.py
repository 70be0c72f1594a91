"""Keeps incidents current, announces their changes and escalates the unacknowledged ones."""

import asyncio
import time
from collections.abc import Iterable

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.incidents.board import IncidentBoard
from gammamesh.desk.incidents.known_sources import build_known_sources
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.records import Record
from gammamesh.desk.incidents.sightings import Sighting
from gammamesh.desk.outputs.notices import Outbox
from gammamesh.desk.schema import Incident, KnownSource
from gammamesh.runtime.logs import log_event
from gammamesh.storage.errors import StorageError

TICK_INTERVAL_S = 0.5
REGION_HANDOVER_S = 5.0
"""A moving source may reach its next region's log this long after it left the last one's."""


class IncidentSupervisor:
    """`changed` fires on every decision and record. `speed` scales all delays."""

    def __init__(
        self,
        board: IncidentBoard,
        log: OperatorLog,
        outbox: Outbox,
        escalation_s: float,
        speed: float,
    ) -> None:
        self._board = board
        self._log = log
        self._outbox = outbox
        self._escalation_s = escalation_s / speed
        self._handover_s = REGION_HANDOVER_S / speed
        self._started_at = time.time()
        self._unannounced_ids: set[str] = set()
        self._outbox_lock = asyncio.Lock()
        self._deadlines: dict[str, float] = {}
        self.known_sources: list[KnownSource] = []
        self.changed = ChangeSignal()
        board.mark_escalated(
            notice.incident for notice in outbox.notices.values() if notice.event == "escalated"
        )
        log.listeners.append(self._handle_records)
        self._handle_records([])

    def handle_sightings(self, sightings: Iterable[Sighting]) -> None:
        self._board.add_sightings(sightings)
        self._refresh_board()
        self.changed.notify()

    def list_valid_known_sources(self) -> list[KnownSource]:
        return [known for known in self.known_sources if known.valid_until > time.time()]

    def _handle_records(self, records: list[Record]) -> None:
        by_kind = self._log.by_kind
        self.known_sources = build_known_sources(by_kind["known_source"], by_kind["revocation"])
        self._board.invalidate(record.subject for record in records)
        if any(record.kind in ("known_source", "revocation") for record in records):
            self._board.invalidate(self._board.open_incidents)
        self._refresh_board()
        self.changed.notify()

    def _refresh_board(self) -> None:
        incidents = self._board.refresh(self.known_sources, time.time())
        self._unannounced_ids.update(incident.incident for incident in incidents)

    async def run(self) -> None:
        while True:
            revision = self.changed.revision
            self._refresh_board()
            try:
                await self.announce_changes()
                await self._escalate_overdue()
            except StorageError as error:
                log_event("notice_write_failed", error=str(error))
            await self.changed.wait_for_change(revision, TICK_INTERVAL_S)

    async def announce_changes(self) -> None:
        for incident_id in sorted(self._unannounced_ids):
            incident = self._board.incidents.get(incident_id)
            if incident is not None:
                if self._may_be_in_handover(incident):
                    continue
                async with self._outbox_lock:
                    await self._outbox.announce_changes(incident)
            if incident is self._board.incidents.get(incident_id):
                self._unannounced_ids.discard(incident_id)

    def _may_be_in_handover(self, incident: Incident) -> bool:
        previous = self._outbox.find_latest_notice(incident.incident)
        return (
            (incident.state, incident.disposition) == ("signal_lost", None)
            and previous is not None
            and 0 <= time.time() - incident.updated_at < self._handover_s
        )

    async def _escalate_overdue(self) -> None:
        """Deadlines are monotonic. Only the wait before a restart is taken from the wall clock."""
        now = time.monotonic()
        waiting = [item for item in self._board.open_incidents.values() if item.needs_attention]
        self._deadlines = {
            incident.incident: self._deadlines.get(incident.incident)
            or now + self._escalation_s - max(0.0, self._started_at - incident.opened_at)
            for incident in waiting
        }
        for incident in waiting:
            if self._deadlines[incident.incident] <= now:
                async with self._outbox_lock:
                    await self._outbox.announce_escalation(incident)
                self._board.mark_escalated([incident.incident])
