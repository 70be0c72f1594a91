"""Keeps incidents current, announces their changes and escalates the unacknowledged ones."""

import asyncio
import math
import time
from collections.abc import Callable, Iterable, Mapping
from typing import NamedTuple

from msgspec import structs

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.incidents.acceptances import AcceptanceRegistry
from gammamesh.desk.incidents.board import Entry, IncidentBoard
from gammamesh.desk.incidents.corrections import (
    replace_machine_zones,
    revoke_overruled_registrations,
    revoke_void_acceptances,
)
from gammamesh.desk.incidents.known_sources import KnownSourceRegistry
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.records import Record
from gammamesh.desk.incidents.reused_keys import spread_references
from gammamesh.desk.incidents.revisions import REGION_HANDOVER_S
from gammamesh.desk.incidents.sightings import Sighting, replace_open_end
from gammamesh.desk.incidents.simulation import has_only_simulated_evidence, record_simulation_end
from gammamesh.desk.incidents.upgrade import record_upgrade
from gammamesh.desk.outputs.notices import HISTORY_AGE_S, Outbox
from gammamesh.desk.places import Places
from gammamesh.desk.schema import Incident
from gammamesh.model.decision import Acceptance
from gammamesh.runtime.clock import SiteClock

TICK_INTERVAL_S = 0.5
RENEWAL_CHECK_INTERVAL_S = 60.0


class Synchronization(NamedTuple):
    """Tests of whether this desk holds what the regions and the other desks do."""

    is_catching_up: Callable[[int], bool] = lambda region: False
    is_region_current: Callable[[int], bool] = lambda region: True
    are_peers_checked: Callable[[], bool] = lambda: True
    get_evidence_time_s: Callable[[int], float] = lambda region: 0
    may_peer_be_ahead: Callable[[], bool] = lambda: True
    is_refetching: Callable[[list[int]], bool] = lambda regions: False
    is_peer_ahead: Callable[[list[int]], bool] = lambda regions: False
    is_awaiting_first_fetch: Callable[[int], bool] = lambda region: False


class IncidentSupervisor:
    """`changed` fires on every decision, record and change of an incident."""

    known_sources: KnownSourceRegistry
    acceptances: AcceptanceRegistry

    def __init__(
        self,
        board: IncidentBoard,
        log: OperatorLog,
        outbox: Outbox,
        logged_acceptances: Mapping[tuple[int, int], Acceptance],
        places: Places,
        clock: SiteClock,
        synchronization: Synchronization,
    ) -> None:
        self._board = board
        self._log = log
        self._outbox = outbox
        self._logged_acceptances = logged_acceptances
        self._places = places
        self._clock = clock
        self._synchronization = synchronization
        self._started_at = time.time()
        self._escalation_s = outbox.escalation_s
        self._refetch_deadline = time.monotonic() + self._escalation_s
        self._unannounced_ids: set[str] = set()
        self._uncorrected_ids: set[str] = set()
        self._simulated_ids: set[str] = set()
        self.active_copies: dict[str, Sighting] = {}
        """By key, the lost sightings that another desk has shared, and that have not ended."""
        notices = () if outbox.is_simulated else outbox.notices.values()
        self._start_records = list(record_simulation_end(notices, log))
        self._start_records += record_upgrade(board.index, log, clock, outbox.was_quiet)
        self._outbox_lock = asyncio.Lock()
        self._renewal_time = time.monotonic()
        # Consoles cache by this revision, so a restart must not repeat its values.
        self.changed = ChangeSignal(int(self._started_at * 1e6))
        self._index_known_sources()
        self._index_acceptances()
        self._add_lost_sightings(log.by_kind["lost_sighting"])
        self._deadlines: dict[tuple[str, float], float] = {}
        self._restore_alarms()
        log.listeners.append(self._handle_records)

    def _restore_alarms(self) -> None:
        """Build the board. An alarm from before this start keeps its time and its escalation."""
        self._board.attention_times.update(self._outbox.attention_times)
        self._refresh_board()
        for incident in self._board.open_incidents.values():
            ids = incident.incident, *incident.merged_incidents
            escalated_at = max(self._outbox.list_escalation_times(ids), default=-math.inf)
            if incident.attention_at is not None and incident.attention_at < escalated_at:
                self._board.mark_escalated(incident.incident)
        self._refresh_board()

    def handle_sightings(self, sightings: Iterable[Sighting]) -> None:
        sightings = list(sightings)
        for item in sightings:
            self.active_copies.pop(item.key, None)
        self._board.add_sightings(sightings)
        if self._indexed_acceptances != self._logged_acceptances:
            self._index_acceptances()
        self._refresh_board()
        self.changed.notify()

    def _handle_records(self, records: list[Record]) -> None:
        self._board.invalidate(record.subject for record in records)
        self._add_lost_sightings(records)
        for record in records:
            if record.kind == "late_all_clear" and record.desk != self._log.desk_index:
                self.request_repeats(record.covers or ())
        kinds = {record.kind for record in records}
        has_threat_change = any(
            item.disposition == "threat" or (item.disposition and item.supersedes)
            for item in records
        )
        if has_threat_change or not kinds.isdisjoint(("known_source", "revocation", "upgrade")):
            self._index_known_sources()
            for upgrade in self._log.by_kind["upgrade"]:
                self._board.invalidate(upgrade.covers or ())
            # A peer's record may arrive long after it was made, and concerns all since then.
            first_s = self._clock.convert_unix_time(min(item.created_at for item in records))
            self._board.invalidate(self._board.index.list_nearby_in_time(first_s, float("inf")))
            self._board.invalidate(self._board.open_incidents)
            self._board.invalidate_explained()
            ids = {item.subject or item.id for item in records}
            self._board.invalidate(self.known_sources.list_incident_ids(ids))
        if not kinds.isdisjoint(("acceptance", "revocation")):
            self._index_acceptances()
        self._refresh_board()
        self.changed.notify()

    def request_repeats(self, incident_ids: Iterable[str]) -> None:
        """Have the next `announce_changes` repeat the state of those that have been announced."""
        for entry in filter(None, map(self._board.find_entry, incident_ids)):
            if self._outbox.find_latest_notice(entry.incident.incident) is not None:
                self._outbox.repeated_ids.add(entry.incident.incident)
                self._unannounced_ids.add(entry.incident.incident)

    def _add_lost_sightings(self, records: Iterable[Record]) -> None:
        """Index those that this desk lacks. Only a copy that is still active is replaced."""
        index, region_count = self._board.index, len(self._places.geography.layouts)
        for item in filter(None, (record.sighting for record in records)):
            is_new = not index.has_sighting(item.source.incident, item.region)
            if item.region < region_count and (is_new or item.key in self.active_copies):
                copy = structs.replace(replace_open_end(item, math.inf), is_lost=item.is_active)
                self.active_copies[item.key] = copy
                self._board.add_sightings([copy])
                if not copy.is_active:
                    del self.active_copies[item.key]

    def _index_known_sources(self) -> None:
        by_kind = self._log.by_kind
        self.known_sources = KnownSourceRegistry(
            spread_references(by_kind["known_source"], by_kind["known_source"], self._log.by_id),
            spread_references(by_kind["revocation"], by_kind["known_source"], self._log.by_id),
            self._clock,
            self._log.by_id.get,
            by_kind["disposition"],
            self._log.by_subject,
            [*by_kind["upgrade"], *(r for r in self._start_records if r.kind == "upgrade")],
        )

    def _index_acceptances(self) -> None:
        by_kind = self._log.by_kind
        self._indexed_acceptances = dict(self._logged_acceptances)
        self.acceptances = AcceptanceRegistry(
            by_kind["acceptance"],
            by_kind["revocation"],
            self._logged_acceptances,
            self._places,
            self._clock,
        )
        self._board.invalidate(item.subject for item in self.acceptances.backgrounds.values())
        entries = self._board.entries
        self._board.invalidate(key for key, entry in entries.items() if entry.incident.acceptance)

    def _refresh_board(self) -> bool:
        changed_ids = self._board.refresh(self.known_sources, self.acceptances, time.time())
        self._unannounced_ids.update(changed_ids)
        self._uncorrected_ids.update(changed_ids)
        return bool(changed_ids)

    async def run(self) -> None:
        while True:
            revision = self.changed.revision
            await self.update_incidents()
            await self.changed.wait_for_change(revision, TICK_INTERVAL_S)

    async def update_incidents(self) -> None:
        """Apply what no request causes: corrections, escalations, expiries and renewed notices."""
        log, registry, now = self._log, self.known_sources, time.time()
        ids, self._uncorrected_ids = {*self._uncorrected_ids, *self._board.open_incidents}, set()
        entries = list(filter(None, map(self._board.entries.get, sorted(ids))))
        await log.merge(list(revoke_void_acceptances(entries, log)))
        await log.merge(list(revoke_overruled_registrations(entries, registry, now, log)))
        await log.merge(list(replace_machine_zones(registry.list_valid(now), log)))
        if self._synchronization.are_peers_checked():
            self._escalate_overdue()
        if self._refresh_board():
            self.changed.notify()
        if time.monotonic() >= self._renewal_time:
            self._renewal_time = time.monotonic() + RENEWAL_CHECK_INTERVAL_S
            self._unannounced_ids.update(self._board.open_incidents)
        await self.announce_changes()

    async def announce_changes(self) -> None:
        async with self._outbox_lock:
            await self._log.merge(self._start_records)
            self._unannounced_ids |= self._simulated_ids
            self._simulated_ids = set()
            for incident_id in sorted(self._unannounced_ids):
                entry = self._board.entries.get(incident_id)
                if entry is not None and entry.evidence.is_active and self._was_simulated(entry):
                    self._simulated_ids.add(incident_id)  # It can become real without a decision.
                if entry is not None and self._may_change_soon(entry):
                    continue
                self._unannounced_ids.discard(incident_id)
                if entry is not None and not self._is_closed_history(entry):
                    await self._outbox.announce_changes(entry, self._was_simulated(entry))
            await self._outbox.store_attention_times(self._board.attention_times)

    def _was_simulated(self, entry: Entry) -> bool:
        get_time_s = self._synchronization.get_evidence_time_s
        return has_only_simulated_evidence(entry, self._log, self._clock, get_time_s)

    def list_involved_regions(self, incident: Incident) -> list[int]:
        """Return its regions, and those that its id or a record names but this desk lacks."""
        keys = (key for item in incident.records if item.seen for key in item.seen.sequences)
        names = {incident.incident.partition("-")[0], *(key.rpartition("@")[2] for key in keys)}
        regions = {*incident.regions, *(int(name) for name in names if name.isdecimal())}
        return sorted(item for item in regions if item < len(self._places.geography.layouts))

    def may_be_outdated(self, incident_id: str, *, is_queued: bool = False) -> bool:
        """Return whether decisions or records that this desk lacks may make the incident sound.

        False if an operator has just answered it at this desk, since no other may announce that,
        unless a peer has reported a newer decision, which it may have announced. If its notice
        `is_queued`, that also holds across a restart, and later for as long as every peer answers.
        """
        if (entry := self._board.find_entry(incident_id)) is None:
            return False
        incident, synchronization = entry.incident, self._synchronization
        regions = self.list_involved_regions(incident)
        records = [item for item in incident.records if item.disposition or item.acceptance]
        own = next((item for item in records[-1:] if item.desk == self._log.desk_index), None)
        if (
            own
            and self._is_recent(own.created_at)
            and (is_queued or own.created_at >= self._started_at)
            and not synchronization.is_peer_ahead(regions)
        ):
            return False
        is_newest = bool(own and is_queued and not synchronization.may_peer_be_ahead())
        is_current = is_newest or all(map(synchronization.is_region_current, regions))
        return not (is_current and synchronization.are_peers_checked())

    def _may_change_soon(self, entry: Entry) -> bool:
        """Return true during a possible handover between regions, or the replay of an old log.

        A notice that reassures also waits until nothing that this desk lacks can contradict it.
        """
        incident, is_catching_up = entry.incident, self._synchronization.is_catching_up
        is_replayed = self._is_history(entry) or self._is_cleared_without_notice(incident)
        if is_replayed and any(map(is_catching_up, incident.regions)):
            return True
        if self._may_have_changed_while_stopped(incident):
            return True
        if not self._synchronization.are_peers_checked() and (
            self._may_be_closed_at_peer(entry)
            or self._outbox.is_reminder_due(entry, self._was_simulated(entry))
        ):
            return True
        if incident.attention in ("explained", "closed") and self.may_be_outdated(
            incident.incident
        ):
            return True
        return (
            not entry.evidence.is_active
            and self._outbox.is_only_loss_due(entry, self._was_simulated(entry))
            and (
                0 <= time.time() - incident.updated_at < REGION_HANDOVER_S / self._clock.speed
                or self._is_awaiting_refetch(incident, incident.updated_at)
            )
        )

    def _may_have_changed_while_stopped(self, incident: Incident) -> bool:
        """Return whether it is announced, has no fact since this start, and awaits its regions.

        A fetch can be long, so the wait ends one escalation timeout after the start.
        """
        return (
            time.monotonic() < self._refetch_deadline
            and self._outbox.find_latest_notice(incident.incident) is not None
            and self._clock.convert_site_time(incident.last_s) < self._started_at
            and all(item.created_at < self._started_at for item in incident.records)
            and any(map(self._synchronization.is_awaiting_first_fetch, incident.regions))
        )

    def _may_be_closed_at_peer(self, entry: Entry) -> bool:
        """Return whether it is unannounced, precedes this start, and may have ended since."""
        incident, is_catching_up = entry.incident, self._synchronization.is_catching_up
        return (
            self._outbox.find_latest_notice(incident.incident) is None
            and self._clock.convert_site_time(incident.last_s) < self._started_at
            and (not entry.evidence.is_active or any(map(is_catching_up, incident.regions)))
        )

    def _is_cleared_without_notice(self, incident: Incident) -> bool:
        """Return whether it has an all-clear record, although this desk has never announced it."""
        return self._outbox.find_latest_notice(incident.incident) is None and any(
            item.acceptance or item.disposition not in (None, "threat") for item in incident.records
        )

    def _is_awaiting_refetch(self, incident: Incident, changed_at: float) -> bool:
        """Return whether a decision that the restart lost may undo the change at `changed_at`.

        A region can stay unreachable, so the wait ends one escalation timeout after the start.
        """
        return (
            changed_at < self._started_at
            and time.monotonic() < self._refetch_deadline
            and self._synchronization.is_refetching(incident.regions)
        )

    def _is_closed_history(self, entry: Entry) -> bool:
        """Return true if another desk, or this one before a migration, has announced its end."""
        incident = entry.incident
        if incident.state != "closed":
            return False
        notices = map(
            self._outbox.find_latest_notice, (incident.incident, *incident.merged_incidents)
        )
        if (previous := next(filter(None, notices), None)) is not None:
            return previous.summary is None
        is_answered_now = any(self._is_recent(item.created_at) for item in incident.records)
        return self._is_history(entry) and not is_answered_now

    def _is_history(self, entry: Entry) -> bool:
        return not self._is_recent(self._clock.convert_site_time(entry.incident.last_s))

    def _is_recent(self, unix_time: float) -> bool:
        return time.time() - unix_time < HISTORY_AGE_S

    def _escalate_overdue(self) -> None:
        """Deadlines are monotonic. Only the wait before the first call is wall time."""
        now = time.monotonic()
        alarms = [
            (item.incident, item.attention_at)
            for item in self._board.open_incidents.values()
            if item.attention == "alarm" and item.attention_at is not None
        ]
        self._deadlines = {
            alarm: self._deadlines.get(alarm, now + self._escalation_s - (time.time() - alarm[1]))
            for alarm in alarms
        }
        for (incident_id, attention_at), deadline in self._deadlines.items():
            incident = self._board.open_incidents[incident_id]
            if deadline <= now and not self._is_awaiting_refetch(incident, attention_at):
                self._board.mark_escalated(incident_id)
