"""Hands each changed incident to the outbox, unless its notification has to wait."""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterable

from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.projection import Entry, IncidentProjection
from gammamesh.desk.incidents.supervisor import IncidentSupervisor
from gammamesh.desk.incidents.transitions import Response
from gammamesh.desk.notifications.deferral import (
    DeferralStatus,
    find_deferral_reason,
    may_be_outdated,
)
from gammamesh.desk.notifications.outbox import Announcement, Outbox
from gammamesh.desk.notifications.report_marks import (
    has_mark,
    has_real_mark,
    record_marks,
    record_real_marks,
)
from gammamesh.desk.notifications.simulation import (
    has_only_simulated_evidence,
    record_simulation_end,
)
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.records import Record
from gammamesh.desk.types.revisions import REGION_HANDOVER_S
from gammamesh.runtime.clock import SiteClock

TICK_INTERVAL_S = 0.5
MIN_PAUSE_S = 0.1
"""Between two updates, each of which looks at every open incident."""
RENEWAL_CHECK_INTERVAL_S = 60.0
BATCH_SIZE = 16
"""Of the incidents that share a commit, and that an update checks for a renewal."""


class Announcer:
    """`get_evidence_time_s` returns the site time of a region's newest known reading.

    `is_cited_simulated` returns whether a history's estimate cites only simulated detectors.
    """

    def __init__(
        self,
        projection: IncidentProjection,
        supervisor: IncidentSupervisor,
        log: OperatorLog,
        outbox: Outbox,
        clock: SiteClock,
        get_evidence_time_s: Callable[[int], float],
        is_cited_simulated: Callable[[RegionIncidentHistory], bool] = lambda history: False,
    ) -> None:
        self._projection = projection
        self._supervisor = supervisor
        self._log = log
        self._outbox = outbox
        self._clock = clock
        self._get_evidence_time_s = get_evidence_time_s
        self._is_cited_simulated = is_cited_simulated
        self._unannounced_ids = supervisor.unannounced_ids
        self._simulated_ids: set[str] = set()
        notifications = () if outbox.is_simulated else outbox.notifications.values()
        self._start_records = list(record_simulation_end(notifications, log))
        self._lock = asyncio.Lock()
        self._renewal_time = time.monotonic()
        self._renewal_ids: list[str] = []
        log.listeners.append(self._handle_records)

    async def run(self) -> None:
        changed = self._supervisor.changed
        while True:
            revision = changed.revision
            await self.update_and_announce()
            await asyncio.sleep(MIN_PAUSE_S)
            await changed.wait_for_change(revision, TICK_INTERVAL_S - MIN_PAUSE_S)

    async def update_and_announce(self) -> None:
        """Apply and announce what no request causes, such as escalations and renewals."""
        await self._supervisor.update_incidents()
        if time.monotonic() >= self._renewal_time and not self._renewal_ids:
            self._renewal_time = time.monotonic() + RENEWAL_CHECK_INTERVAL_S
            self._renewal_ids = list(self._projection.open_incidents)
        self._unannounced_ids.update(self._renewal_ids[-BATCH_SIZE:])
        del self._renewal_ids[-BATCH_SIZE:]
        await self.announce_changes()

    async def announce_changes(self) -> None:
        async with self._lock:
            await self._log.merge(self._start_records)
            self._unannounced_ids |= self._simulated_ids
            self._simulated_ids = set()
            # An incident of which no receiver has heard goes first.
            find_latest = self._outbox.find_latest_notification
            ids = sorted(self._unannounced_ids, key=lambda key: (bool(find_latest(key)), key))
            for start in range(0, len(ids), BATCH_SIZE):
                batch = map(self._take_announcement, ids[start : start + BATCH_SIZE])
                await self._outbox.announce_changes(*filter(None, batch))
            await self._outbox.store_attention_times(self._projection.attention_times)

    def _take_announcement(self, incident_id: str) -> Announcement | None:
        """Return None if it needs none, or if it is deferred and so stays unannounced."""
        if (entry := self._projection.entries.get(incident_id)) is None:
            self._unannounced_ids.discard(incident_id)
            return None
        if entry.evidence.is_active and self._was_simulated(entry):
            self._simulated_ids.add(incident_id)  # It can become real without a decision.
        announcement = self._outbox.prepare_announcement(entry, self.is_exercise(incident_id))
        status = self._build_status(entry, announcement)
        if find_deferral_reason(status) is not None:
            return None
        self._unannounced_ids.discard(incident_id)
        return None if self._is_closed_history(status) else announcement

    def request_repeats(self, incident_ids: Iterable[str]) -> None:
        """Have the next `announce_changes` repeat the state of those that have been announced."""
        for entry in filter(None, map(self._projection.find_entry, incident_ids)):
            if self._outbox.find_latest_notification(entry.incident.incident) is not None:
                self._outbox.repeated_ids.add(entry.incident.incident)
                self._unannounced_ids.add(entry.incident.incident)

    def is_exercise(self, incident_id: str) -> bool:
        """Return whether the next notification of the survivor `incident_id` is an exercise.

        A drill's readings are real, so an incident that it leaves uncleared may be too.
        """
        entry = self._projection.entries[incident_id]
        is_over = entry.incident.state == "closed" or entry.assessment.response is Response.CLEARED
        return self._outbox.is_exercise or (
            self.was_exercise(entry) and (is_over or self._was_simulated(entry))
        )

    def was_exercise(self, entry: Entry) -> bool:
        """Return whether it is of a drill or a simulation, and no desk has announced it as real."""
        ids = entry.incident.incident, *entry.incident.merged_incidents
        return not (self._is_announced_as_real(ids[0]) or has_real_mark(self._log, ids)) and (
            self._outbox.is_simulated
            or has_mark(self._log, "drill", ids)
            or self._was_simulated(entry)
        )

    async def run_marks(self) -> None:
        """Record the marks of the stored notifications, and then those of each new one."""
        notifications, changed, count = self._outbox.notifications, self._outbox.changed, 0
        while True:
            revision, new_count = changed.revision, len(notifications) - count
            newest = list(itertools.islice(reversed(notifications.values()), new_count))
            count += new_count
            await self._log.merge(record_marks(newest, self._log))
            await self._log.merge(list(record_real_marks(self._log, self._is_announced_as_real)))
            await changed.wait_for_change(revision, RENEWAL_CHECK_INTERVAL_S)

    def may_queued_all_clear_be_outdated(self, incident_id: str) -> bool:
        if (entry := self._projection.find_entry(incident_id)) is None:
            return False
        is_exercise = self.is_exercise(entry.incident.incident)
        announcement = self._outbox.prepare_announcement(entry, is_exercise)
        return may_be_outdated(self._build_status(entry, announcement), is_queued=True)

    def _handle_records(self, records: list[Record]) -> None:
        for record in records:
            if record.kind == "late_all_clear" and record.desk != self._log.desk_index:
                self.request_repeats(record.covers or ())

    def _is_announced_as_real(self, incident_id: str) -> bool:
        """Return whether this desk has announced any id of that incident as real."""
        entry = self._projection.find_entry(incident_id)
        ids = (entry.incident.incident, *entry.incident.merged_incidents) if entry else ()
        return any(map(self._outbox.is_announced_as_real, ids))

    def _was_simulated(self, entry: Entry) -> bool:
        return not self._is_announced_as_real(entry.incident.incident) and (
            all(map(self._is_cited_simulated, entry.evidence.histories))
            or has_only_simulated_evidence(entry, self._log, self._clock, self._get_evidence_time_s)
        )

    def _build_status(self, entry: Entry, announcement: Announcement) -> DeferralStatus:
        incident, supervisor = entry.incident, self._supervisor
        replication = involved_replication = supervisor.get_replication_status(incident.regions)
        if (regions := supervisor.list_involved_regions(incident)) != incident.regions:
            involved_replication = supervisor.get_replication_status(regions)
        latest = self._outbox.find_latest_notification(incident.incident)
        announced_estimate = latest and latest.summary and latest.summary.estimate
        return DeferralStatus(
            incident=incident,
            is_active=entry.evidence.is_active,
            evidence_at=self._clock.convert_site_time(incident.last_s),
            is_announced=latest is not None,
            is_receiver_new=self._outbox.is_receiver_new(announcement),
            due_events=self._outbox.list_due_events(announcement),
            replication=replication,
            involved_replication=involved_replication,
            desk_index=self._log.desk_index,
            handover_s=REGION_HANDOVER_S / self._clock.speed,
            started_at=supervisor.started_at,
            now=time.time(),
            has_new_estimate=announced_estimate != announcement.summary.estimate,
            is_end_provisional=any(item.is_end_provisional for item in entry.evidence.histories),
            is_class_pending=entry.evidence.match.is_class_pending,
        )

    def _is_closed_history(self, status: DeferralStatus) -> bool:
        """Return true if another desk, or this one before a migration, has announced its end."""
        incident = status.incident
        if incident.state != "closed":
            return False
        ids = incident.incident, *incident.merged_incidents
        if previous := next(filter(None, map(self._outbox.find_latest_notification, ids)), None):
            return previous.summary is None
        times = status.evidence_at, *(item.created_at for item in incident.records)
        return not any(map(status.is_recent, times))
