"""Keeps incidents current, and escalates the unacknowledged ones."""

import asyncio
import itertools
import math
import time
from collections.abc import Iterable, Mapping, Sequence
from typing import Protocol
from weakref import WeakValueDictionary

from msgspec import structs

from gammamesh.desk.change_signal import ChangeSignal
from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.incidents.acceptances import AcceptanceRegistry
from gammamesh.desk.incidents.corrections import (
    replace_machine_zones,
    revoke_overruled_registrations,
    revoke_void_acceptances,
)
from gammamesh.desk.incidents.known_sources import KnownSourceRegistry
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.projection import IncidentProjection
from gammamesh.desk.incidents.registration import precedes_record
from gammamesh.desk.incidents.replication import ReplicationReader, ReplicationStatus
from gammamesh.desk.incidents.reused_keys import spread_references
from gammamesh.desk.incidents.upgrade import record_class_upgrade, record_upgrade
from gammamesh.desk.types.checkpoint import IncidentCheckpoint
from gammamesh.desk.types.histories import RegionIncidentHistory, replace_open_end
from gammamesh.desk.types.records import Record
from gammamesh.desk.types.schema import Incident
from gammamesh.model.decision import Acceptance
from gammamesh.runtime.clock import SiteClock

CHECKPOINT_MARGIN_S = 300.0
"""A start builds the incidents with a decision this soon before the checkpoint, closed or not."""
DEFERRED_BATCH_SIZE, DEFERRED_BATCH_INTERVAL_S = 20, 0.002
"""An incident takes about 0.7 ms to build, during which the radio link waits."""
MAX_ESCALATION_COUNT = 8
"""In one update. Alarms that arrived together, as after an outage, must not stall new ones."""


class AlarmHistory(Protocol):
    """What the desk has stored of its alarms. `escalation_s` is in wall seconds."""

    escalation_s: float
    attention_times: dict[str, float]

    def list_escalation_times(self, incident_ids: Iterable[str]) -> list[float]: ...

    def was_quiet(self, incident_id: str) -> bool: ...


class IncidentSupervisor:
    """`changed` fires on every decision, record and change of an incident.

    It adds each changed incident to `unannounced_ids`, from which the announcer removes it.
    """

    known_sources: KnownSourceRegistry
    acceptances: AcceptanceRegistry

    def __init__(
        self,
        projection: IncidentProjection,
        log: OperatorLog,
        history: AlarmHistory,
        logged_acceptances: Mapping[tuple[int, int], Acceptance],
        geocoder: ReverseGeocoder,
        clock: SiteClock,
        read_replication: ReplicationReader,
        checkpoint: IncidentCheckpoint | None = None,
    ) -> None:
        self._projection = projection
        self._log = log
        self._logged_acceptances = logged_acceptances
        self._geocoder = geocoder
        self._clock = clock
        self._read_replication = read_replication
        self.started_at = time.time()
        self._escalation_s = history.escalation_s
        self._refetch_deadline = time.monotonic() + self._escalation_s
        self.unannounced_ids: set[str] = set()
        self._uncorrected_ids: set[str] = set()
        self._incident_signals = WeakValueDictionary[str, ChangeSignal]()
        self.active_copies: dict[str, RegionIncidentHistory] = {}
        """By key, the histories that another desk has shared, and that have not ended."""
        self._upgrades = list(record_upgrade(projection.index, log, clock, history.was_quiet))
        # Consoles cache by this revision, so a restart must not repeat its values.
        self.changed = ChangeSignal(int(self.started_at * 1e6))
        if checkpoint is not None:
            open_ids = *checkpoint.open_ids, *history.attention_times
            projection.defer_incidents(open_ids, checkpoint.created_at - CHECKPOINT_MARGIN_S)
        self._index_known_sources()
        self._index_acceptances()
        self._add_lost_histories(log.by_kind["lost_sighting"])
        self._deadlines: dict[tuple[str, float], float] = {}
        self._restore_alarms(history)
        if checkpoint is not None and (records := log.records[checkpoint.record_count :]):
            self._handle_records(records)
        log.listeners.append(self._handle_records)

    def get_incident_signal(self, incident_id: str) -> ChangeSignal:
        """Return one that fires only for that incident, or the one that it has merged into."""
        return self._incident_signals.setdefault(incident_id, ChangeSignal())

    def build_checkpoint(self) -> IncidentCheckpoint:
        projection = self._projection
        open_ids = {*projection.open_incidents, *projection.conflicts, *self.unannounced_ids}
        return IncidentCheckpoint(time.time(), len(self._log.records), sorted(open_ids))

    async def build_deferred_incidents(self) -> None:
        """Build the closed incidents in short batches. `changed` fires after the last."""
        projection = self._projection
        while projection.deferred_ids:
            await asyncio.sleep(DEFERRED_BATCH_INTERVAL_S)
            projection.invalidate_deferred(DEFERRED_BATCH_SIZE)
            changed_ids = self._refresh_projection()
            if (
                any(
                    key in projection.open_incidents or key in projection.conflicts
                    for key in changed_ids
                )
                or not projection.deferred_ids
            ):
                self.changed.notify()

    def _restore_alarms(self, history: AlarmHistory) -> None:
        """Build the board. An alarm from before this start keeps its time and its escalation."""
        self._projection.attention_times.update(history.attention_times)
        self._refresh_projection()
        for incident in self._projection.open_incidents.values():
            ids = incident.incident, *incident.merged_incidents
            escalated_at = max(history.list_escalation_times(ids), default=-math.inf)
            if incident.attention_at is not None and incident.attention_at < escalated_at:
                self._projection.mark_escalated(incident.incident)
        self._refresh_projection()

    def handle_histories(self, histories: Iterable[RegionIncidentHistory]) -> None:
        histories = list(histories)
        for item in histories:
            self.active_copies.pop(item.key, None)
        self._projection.add_histories(histories)
        if self._indexed_acceptances != self._logged_acceptances:
            self._index_acceptances()
        self._refresh_projection()
        self.changed.notify()

    def handle_copied_histories(self, histories: list[RegionIncidentHistory]) -> None:
        """Take a peer's histories, whose decisions this desk lacks and a resume may have lost."""
        self.handle_histories(histories)
        self.active_copies.update((item.key, item) for item in histories if item.is_active)

    def _handle_records(self, records: list[Record]) -> None:
        self._projection.invalidate(record.subject for record in records)
        self._add_lost_histories(records)
        kinds = {record.kind for record in records}
        has_threat_change = any(
            item.disposition == "threat" or (item.disposition and item.supersedes)
            for item in records
        )
        if has_threat_change or not kinds.isdisjoint(("known_source", "revocation", "upgrade")):
            self._index_known_sources()
            for upgrade in self._log.by_kind["upgrade"]:
                self._projection.invalidate(upgrade.covers or ())
            # A peer's record may arrive long after it was made, and concerns all since then.
            first_s = self._clock.convert_unix_time(min(item.created_at for item in records))
            self._projection.invalidate(
                self._projection.index.list_nearby_in_time(first_s, float("inf"))
            )
            self._projection.invalidate(self._projection.open_incidents)
            self._invalidate_later_visits(records)
            ids = {item.subject or item.id for item in records}
            self._projection.invalidate(self.known_sources.list_incident_ids(ids))
        if not kinds.isdisjoint(("acceptance", "revocation")):
            self._index_acceptances()
        self._refresh_projection()
        self.changed.notify()

    def _invalidate_later_visits(self, records: list[Record]) -> None:
        """Spare the visits that had ended, by date and by log, before all that `records` concern.

        Rebuilding one takes a millisecond, and a port has hundreds a day.
        """
        related_ids = (key for item in records for key in (*item.supersedes, item.overruled_by))
        related = filter(None, (self._log.by_id.get(key or "") for key in related_ids))
        concerned = [*records, *related]
        first_s = self._clock.convert_unix_time(min(item.created_at for item in concerned))
        if any(item.kind == "upgrade" for item in records):
            first_s = -math.inf
        ordered = [item for item in concerned if item.sequences]
        self._projection.invalidate_explained(
            lambda history: (
                history.end_s >= first_s
                or any(precedes_record(history, item) is False for item in ordered)
            )
        )

    def _add_lost_histories(self, records: Iterable[Record]) -> None:
        """Index those that this desk lacks. Only a copy that is still active is replaced."""
        index, region_count = self._projection.index, len(self._geocoder.geography.layouts)
        for item in filter(None, (record.history for record in records)):
            is_new = not index.has_history(item.source.incident, item.region)
            if item.region < region_count and (is_new or item.key in self.active_copies):
                copy = structs.replace(replace_open_end(item, math.inf), is_lost=item.is_active)
                self.active_copies[item.key] = copy
                self._projection.add_histories([copy])
                if not copy.is_active:
                    del self.active_copies[item.key]

    def _index_known_sources(self) -> None:
        by_kind = self._log.by_kind
        self._upgrades += record_class_upgrade(self._log, self._upgrades)
        self.known_sources = KnownSourceRegistry(
            spread_references(by_kind["known_source"], by_kind["known_source"], self._log.by_id),
            spread_references(by_kind["revocation"], by_kind["known_source"], self._log.by_id),
            self._clock,
            self._log.by_id.get,
            by_kind["disposition"],
            self._log.by_subject,
            [*by_kind["upgrade"], *self._upgrades],
        )

    def _index_acceptances(self) -> None:
        by_kind = self._log.by_kind
        self._indexed_acceptances = dict(self._logged_acceptances)
        self.acceptances = AcceptanceRegistry(
            by_kind["acceptance"],
            by_kind["revocation"],
            self._logged_acceptances,
            self._geocoder,
            self._clock,
        )
        self._projection.invalidate(item.subject for item in self.acceptances.backgrounds.values())
        entries = self._projection.entries
        self._projection.invalidate(
            key for key, entry in entries.items() if entry.incident.acceptance
        )

    def _refresh_projection(self) -> list[str]:
        changed_ids = self._projection.refresh(self.known_sources, self.acceptances, time.time())
        self.unannounced_ids.update(changed_ids)
        self._uncorrected_ids.update(changed_ids)
        for incident_id in changed_ids:
            for member in self._projection.index.list_members(incident_id):
                if (signal := self._incident_signals.get(member)) is not None:
                    signal.notify()
        return changed_ids

    async def update_incidents(self) -> None:
        """Apply what no request causes: corrections, escalations and expiries."""
        await self._log.merge(self._upgrades)
        log, registry, now = self._log, self.known_sources, time.time()
        ids, self._uncorrected_ids = (
            {*self._uncorrected_ids, *self._projection.open_incidents},
            set(),
        )
        entries = list(filter(None, map(self._projection.entries.get, sorted(ids))))
        await log.merge(list(revoke_void_acceptances(entries, log)))
        await log.merge(list(revoke_overruled_registrations(entries, registry, now, log)))
        await log.merge(list(replace_machine_zones(registry.list_valid(now), log)))
        if self.get_replication_status(()).are_peers_checked:
            self._escalate_overdue()
        if self._refresh_projection():
            self.changed.notify()

    def get_replication_status(self, regions: Sequence[int]) -> ReplicationStatus:
        """A fetch can be long, so nothing waits for one beyond the start's escalation timeout."""
        status = self._read_replication(regions)
        if time.monotonic() < self._refetch_deadline:
            return status
        return status._replace(is_refetching=False, is_awaiting_first_fetch=False)

    def list_involved_regions(self, incident: Incident) -> list[int]:
        """Return its regions, and those that its id or a record names but this desk lacks."""
        keys = (key for item in incident.records if item.seen for key in item.seen.sequences)
        names = {incident.incident.partition("-")[0], *(key.rpartition("@")[2] for key in keys)}
        regions = {*incident.regions, *(int(name) for name in names if name.isdecimal())}
        return sorted(item for item in regions if item < len(self._geocoder.geography.layouts))

    def _escalate_overdue(self) -> None:
        """Deadlines are monotonic. Only the wait before the first call is wall time."""
        now = time.monotonic()
        alarms = [
            (item.incident, item.attention_at)
            for item in self._projection.open_incidents.values()
            if item.attention == "alarm" and item.attention_at is not None
        ]
        self._deadlines = {
            alarm: self._deadlines.get(alarm, now + self._escalation_s - (time.time() - alarm[1]))
            for alarm in alarms
        }
        overdue = sorted((at, alarm) for alarm, at in self._deadlines.items() if at <= now)
        due_ids = (alarm[0] for _, alarm in overdue if not self._may_have_ended(*alarm))
        for incident_id in itertools.islice(due_ids, MAX_ESCALATION_COUNT):
            self._projection.mark_escalated(incident_id)

    def _may_have_ended(self, incident_id: str, attention_at: float) -> bool:
        """A decision that the restart lost may have ended an alarm from before it."""
        regions = self._projection.open_incidents[incident_id].regions
        return attention_at < self.started_at and self.get_replication_status(regions).is_refetching
