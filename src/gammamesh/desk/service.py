"""One desk: its components and background tasks."""

import asyncio
import contextlib
import itertools
import math
import ssl
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from msgspec import structs

from gammamesh.desk.conditions import IncidentConditions, build_site_attention
from gammamesh.desk.credentials import Credentials, derive_signing_secret
from gammamesh.desk.geocoder import ReverseGeocoder
from gammamesh.desk.geography import Geography
from gammamesh.desk.identification.identifier import Identifier
from gammamesh.desk.incidents.attachments import AttachmentReplicator
from gammamesh.desk.incidents.corrections import record_lost_histories
from gammamesh.desk.incidents.inspections import InspectionProjection
from gammamesh.desk.incidents.migration import migrate_records
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.peers import PeerFollower
from gammamesh.desk.incidents.projection import IncidentProjection
from gammamesh.desk.incidents.replication import ReplicationStatus
from gammamesh.desk.incidents.supervisor import IncidentSupervisor
from gammamesh.desk.link.station import DeskLink
from gammamesh.desk.link.status import RegionStatus
from gammamesh.desk.logins import LoginDirectory
from gammamesh.desk.mirror.coverage_cache import Conditions, CoverageCache
from gammamesh.desk.mirror.decision_mirror import Mirror
from gammamesh.desk.mirror.readings import ReadingCache
from gammamesh.desk.mirror.rejections import RejectionTotals
from gammamesh.desk.mirror.statuses import RegionStatusCache
from gammamesh.desk.notifications.announcer import Announcer
from gammamesh.desk.notifications.cot import Marker, build_marker
from gammamesh.desk.notifications.delivery_order import DeliveryOrder
from gammamesh.desk.notifications.outbox import Outbox
from gammamesh.desk.notifications.tak import TakSender
from gammamesh.desk.notifications.webhook import WebhookSender
from gammamesh.desk.patrol_links import LINK_LIFETIME_S, LinkSigner, PatrolLink
from gammamesh.desk.refill import Refill
from gammamesh.desk.site_map import Outline
from gammamesh.desk.store.database import DeskStore
from gammamesh.desk.types.histories import RegionIncidentHistory
from gammamesh.desk.types.schema import (
    Conflict,
    Incident,
    Peer,
    RegionStatusRecord,
    SiteAttention,
    UnverifiedRecord,
)
from gammamesh.desk.types.wording import describe_incomplete_regions
from gammamesh.desk.watch_log import WatchLog
from gammamesh.model.config import Config
from gammamesh.model.decision import Acceptance, Reason
from gammamesh.model.plan import DeskPlan
from gammamesh.model.status import EngineHealth
from gammamesh.runtime.clock import SiteClock
from gammamesh.storage.errors import StorageError

LOST_SOURCE_INTERVAL_S = 3.0
INSPECTION_INTERVAL_S = 2.0
HEALTH_SETTLING_S = 10.0
"""A link that returns first delivers the health reports that it had queued."""
CHECKPOINT_INTERVAL_S = 10.0
STORE_CHECK_INTERVAL_S = 1.0
IDLE_TIMEOUT_S = 60.0
OUTAGE_REASONS = (Reason.DETECTORS_SILENT, Reason.EVIDENCE_GAP)

LinkFactory = Callable[[Mirror], tuple[DeskLink, Callable[[], None]]]
"""Given the listener, returns the link and a function that schedules its next poll."""


@dataclass(frozen=True, kw_only=True)
class DeskOptions:
    """`exercise_path` enables the exercise controls.

    It, `is_drill` and `has_simulated_detectors` each mark all as an exercise. Phones reach this
    desk at `public_url`, if that differs from `listener_url`.
    """

    deployment_id: str
    credentials: Credentials
    peer_urls: tuple[str, ...] = ()
    peer_tls_context: ssl.SSLContext | None = None
    webhook_tls_context: ssl.SSLContext | None = None
    tak_tls_context: ssl.SSLContext | None = None
    listener_url: str | None = None
    public_url: str | None = None
    exercise_path: Path | None = None
    is_drill: bool = False
    has_simulated_detectors: bool = False
    outlines: list[Outline] = field(default_factory=list)
    certificate_expiries: dict[str, float] = field(default_factory=dict)

    @property
    def is_exercise(self) -> bool:
        return self.is_drill or self.is_simulated

    @property
    def is_simulated(self) -> bool:
        return self.has_simulated_detectors or self.exercise_path is not None


class Desk:
    def __init__(
        self,
        geography: Geography,
        plan: DeskPlan,
        config: Config,
        options: DeskOptions,
        store: DeskStore,
        clock: SiteClock,
        create_link: LinkFactory,
    ) -> None:
        self.geography = geography
        self.plan = plan
        self.config = config
        self.options = options
        self.store = store
        self.clock = clock
        self.geocoder = ReverseGeocoder(geography, options.outlines)
        initial = store.initial
        migrated = {r.id: r for r in migrate_records(initial.records, initial.histories, clock)}
        store.replace_records(migrated.values())
        records = (migrated.get(record.id, record) for record in initial.records)
        self.log = OperatorLog(store, plan.desk_index, records)
        signing_secret = derive_signing_secret(options.credentials, plan)
        self.logins = LoginDirectory(options.credentials, signing_secret, self.log)
        self.links = LinkSigner(signing_secret, options.deployment_id)
        self.outbox = Outbox(
            store,
            config.desk,
            options.deployment_id,
            plan.desk_index,
            options.is_exercise,
            clock,
            options.is_simulated,
            self._build_read_only_url,
        )
        self.incidents = IncidentProjection(
            self.geocoder, config.detection.target_strength_cps, self.log.by_subject
        )
        self.incidents.add_histories(initial.histories)
        self.inspections = InspectionProjection(self.geocoder, self.log)
        self.mirror = Mirror(store, geography, clock, self._handle_histories)
        self.incidents.add_histories(self.mirror.list_previewed_histories(self.mirror.previews))
        self.supervisor = IncidentSupervisor(
            self.incidents,
            self.log,
            self.outbox,
            self.mirror.acceptances,
            self.geocoder,
            clock,
            self._read_replication,
            initial.incident_checkpoint,
        )
        self.announcer = Announcer(
            self.incidents,
            self.supervisor,
            self.log,
            self.outbox,
            clock,
            lambda region: self.statuses.evidence_times_s.get(region, 0),
            self.mirror.is_cited_simulated,
        )
        self.link, wake_link = create_link(self.mirror)
        self._wake_link = wake_link
        self.statuses = RegionStatusCache(plan, self.link, self.mirror, clock, wake_link, store)
        self.refill = Refill(self.mirror, self.statuses, self.incidents, self.supervisor)
        self.readings = ReadingCache(plan.layouts, self.link, clock, wake_link)
        self.identifier = Identifier(
            plan,
            config.detection.reference_distance_m,
            self.incidents,
            self.log,
            self.link,
            clock,
            wake_link,
            lambda: any(peer.last_error is not None for peer in self.peers),
        )
        self._conditions = IncidentConditions(config.desk.instruction)
        self.rejections = RejectionTotals()
        self.coverage = CoverageCache(plan.layouts, config.detection)
        credentials = options.credentials
        self.peers = [
            PeerFollower(
                url,
                credentials.operator_token,
                options.peer_tls_context,
                self.log,
                initial.peer_cursors.get(url),
            )
            for url in options.peer_urls
        ]
        self.watch_log = WatchLog(store, plan.desk_index, self.peers)
        self.attachments = AttachmentReplicator(
            store.attachments,
            self.log,
            options.peer_urls,
            credentials.operator_token,
            options.peer_tls_context,
        )
        self.tak: TakSender | None = None
        if config.desk.tak_url is not None and geography.transformer is not None:
            self.tak = TakSender(
                config.desk.tak_url,
                options.tak_tls_context,
                f"gammamesh.{options.deployment_id}.desk-{plan.desk_index}",
                self.supervisor.changed,
                self.incidents.open_incidents,
                self._read_markers,
                self._build_last_marker,
            )
        self.webhook: WebhookSender | None = None
        if config.desk.webhook_url is not None:
            order = DeliveryOrder(
                self.incidents,
                self.supervisor,
                self.announcer,
                self.log,
                self.peers,
                plan.layouts,
                self.list_sequences,
            )
            secret, tls_context = credentials.webhook_secret, options.webhook_tls_context
            self.webhook = WebhookSender(
                store, self.outbox, config.desk, secret, tls_context, order
            )

    def _handle_histories(self, histories: Iterable[RegionIncidentHistory]) -> None:
        self.statuses.adopt_previews()
        self.supervisor.handle_histories(self.refill.select_histories(histories))
        self.statuses.mark_fetched_regions()

    async def run(self) -> None:
        """Run until cancelled. If any task fails, all stop, so that no part dies unnoticed."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.mirror.run_writer())
            tasks.create_task(self.announcer.run())
            tasks.create_task(self.announcer.run_marks())
            tasks.create_task(self.watch_log.run())
            tasks.create_task(self._run_inspections())
            tasks.create_task(self._send_acceptances())
            tasks.create_task(self._share_lost_histories())
            tasks.create_task(self._send_lost_sources())
            tasks.create_task(self._watch_store())
            tasks.create_task(self._store_checkpoints())
            tasks.create_task(self.supervisor.build_deferred_incidents())
            tasks.create_task(self.attachments.run())
            tasks.create_task(self.identifier.run())
            if self.tak is not None:
                tasks.create_task(self.tak.run())
            for peer in self.peers:
                tasks.create_task(peer.run())
                tasks.create_task(self.refill.follow_peer(peer))
            if self.webhook is not None:
                tasks.create_task(self.webhook.run())

    async def _watch_store(self) -> None:
        """Retry failed writes. End the process on corruption: its next start sets up a new file."""
        while True:
            self.store.check_integrity()
            await self.store.retry_writes()
            await asyncio.sleep(STORE_CHECK_INTERVAL_S)

    async def _store_checkpoints(self) -> None:
        while True:
            await asyncio.sleep(CHECKPOINT_INTERVAL_S / self.clock.speed)
            await self.store.write_evidence_times(self.statuses.evidence_times_s)
            await self.store.write_incident_checkpoint(self.supervisor.build_checkpoint())
            await self.store.write_peer_cursors({peer.url: peer.cursor for peer in self.peers})

    async def _run_inspections(self) -> None:
        """Reading the statuses also keeps the outages current while no client asks for them."""
        stale_times: dict[int, float] = {}
        while True:
            await asyncio.sleep(INSPECTION_INTERVAL_S / self.clock.speed)
            self.statuses.mark_fetched_regions()
            records = (await self.statuses.read_snapshot()).statuses
            await self.record_statuses()
            await self.statuses.store_outages()
            await self.statuses.store_known_regions()
            for record in records:
                region, now = record.region, self.clock.get_now()
                status = self.get_link_status(region)
                # The silence of a whole region is one outage, not an item for each detector.
                is_outage = record.is_unwatched or record.reason in OUTAGE_REASONS
                if (health := status.current_health) is None:
                    stale_times[region] = now
                elif not is_outage and now > stale_times.get(region, -math.inf) + HEALTH_SETTLING_S:
                    await self.inspections.observe_health(region, health.engine, now)

    async def _send_acceptances(self) -> None:
        """Hand each to the link once, which repeats it until its region has logged it."""
        requested: set[tuple[int, Acceptance]] = set()
        while True:
            revision = self.supervisor.changed.revision
            for request in self.supervisor.acceptances.requests:
                if request not in requested:
                    requested.add(request)
                    self.link.request_acceptance(*request, self.clock.get_now(), lambda: None)
                    self._wake_link()
            await self.supervisor.changed.wait_for_change(revision, IDLE_TIMEOUT_S)

    async def _share_lost_histories(self) -> None:
        """The desk that shared an active one may never return, so each desk also ends its copy."""
        while True:
            revision = self.supervisor.changed.revision
            for copy in list(self.supervisor.active_copies.values()):
                with contextlib.suppress(StorageError):
                    if (ended := await self.mirror.find_ending(copy)) is not None:
                        await self.log.merge(record_lost_histories([ended], self.log))
            for is_active in (False, True):
                histories = self.mirror.list_lost_histories(is_active=is_active)
                await self.log.merge(record_lost_histories(histories, self.log))
            await self.supervisor.changed.wait_for_change(revision, IDLE_TIMEOUT_S)

    async def _send_lost_sources(self) -> None:
        """A resumed region may be learning them as background. One goes out in each interval."""
        for turn in itertools.count():
            await asyncio.sleep(LOST_SOURCE_INTERVAL_S / self.clock.speed)
            epochs, copies = self.mirror.position.epochs, self.supervisor.active_copies.values()
            histories = self.mirror.list_lost_histories(is_active=True)
            histories += (item for item in copies if item.epoch < epochs[item.region])
            histories.sort(key=lambda item: item.region)
            for region, group in itertools.groupby(histories, lambda item: item.region):
                if sources := [item.source for item in group if not item.source.is_moving]:
                    source = sources[turn % len(sources)]
                    self.link.send_lost_source(region, source, self.clock.get_now())
                    self._wake_link()

    def _build_read_only_url(self, incident_id: str) -> str | None:
        url = self.options.public_url or self.options.listener_url
        link = PatrolLink(incident_id, int(time.time()) + LINK_LIFETIME_S)
        return url and self.links.build_url(url, link)

    def _read_markers(self, incident_ids: Iterable[str]) -> dict[str, Marker | None]:
        """Both desks move the same markers, so one that is behind would move them back."""
        sequences, peers = self.list_sequences(), self.peers
        return {
            incident.incident: None
            if (incident.state == "active" and not self._has_current_state(incident.regions))
            or not all(peer.is_checked for peer in peers)
            or self._is_answering_peer_ahead(sequences, incident.regions)
            else self._build_marker(incident)
            for incident in map(self.incidents.open_incidents.__getitem__, incident_ids)
        }

    def _build_last_marker(self, incident_id: str) -> Marker | None:
        entry = self.incidents.entries.get(incident_id)
        return entry and self._build_marker(entry.incident)

    def _build_marker(self, incident: Incident) -> Marker:
        is_exercise = self.announcer.is_exercise(incident.incident)
        is_current = self.is_watched(incident.region)
        return build_marker(
            incident, self.options.deployment_id, is_exercise, is_current, self.clock
        )

    async def record_statuses(self) -> float:
        """Extend the watch log up to now, and return that Unix time."""
        statuses, now = (await self.statuses.read_snapshot()).statuses, time.time()
        await self.watch_log.observe_statuses(statuses, now)
        return now

    def is_watched(self, region: int) -> bool:
        """Return whether a new estimate of `region` would reach this desk."""
        is_confirmed = self.get_link_status(region).leader_rank is not None
        return is_confirmed and region not in self.statuses.outages.unwatched_regions

    def resume_region(self, region: int) -> None:
        self.link.request_resume(region, self.clock.get_now())
        self._wake_link()

    def get_link_status(self, region: int) -> RegionStatus:
        return self.link.get_status(region, self.clock.get_now())

    def build_conditions(self, status: RegionStatusRecord) -> Conditions:
        """Return the inputs of the coverage grid. An outage has none: its last report is old."""
        health = self.get_link_status(status.region).current_health
        engine = EngineHealth() if health is None or status.is_unwatched else health.engine
        return Conditions.from_status(status, engine)

    def build_attention(self, statuses: Sequence[RegionStatusRecord]) -> SiteAttention:
        return build_site_attention(
            self.incidents.list_by_severity(),
            statuses,
            self.list_problems(),
            self.statuses.outages.acknowledged_regions,
            self._conditions,
        )

    def list_unverified(self) -> list[UnverifiedRecord]:
        decisions = map(self.mirror.get_current_decision, range(len(self.plan.layouts)))
        return [
            item
            for decision in decisions
            if decision is not None and decision.unverified
            for item in self.supervisor.acceptances.list_unverified(decision, self.geocoder)
        ]

    def _read_replication(self, regions: Sequence[int]) -> ReplicationStatus:
        statuses, peers, sequences = self.statuses, self.peers, self.list_sequences()
        is_catching_up = any(map(self._is_catching_up, regions))
        return ReplicationStatus(
            is_current=all(map(statuses.is_current, regions)),
            is_catching_up=is_catching_up,
            is_previewed=is_catching_up and self._has_current_state(regions),
            is_refetching=statuses.is_refetching(regions),
            is_awaiting_first_fetch=any(map(statuses.is_awaiting_first_fetch, regions)),
            are_peers_checked=all(peer.is_checked for peer in peers),
            is_peer_ahead=any(peer.is_ahead(sequences, regions) for peer in peers),
            may_peer_be_ahead=any(peer.may_be_ahead(sequences) for peer in peers),
            is_superseded=self._is_answering_peer_ahead(
                sequences,
                [r for r in regions if not (statuses.is_current(r) or statuses.is_previewed(r))],
            ),
        )

    def _is_catching_up(self, region: int) -> bool:
        return self.get_link_status(region).reason is Reason.CATCHING_UP

    def _is_answering_peer_ahead(self, sequences: list[int], regions: Sequence[int]) -> bool:
        return any(p.last_error is None and p.is_ahead(sequences, regions) for p in self.peers)

    def _has_current_state(self, regions: Iterable[int]) -> bool:
        return all(map(self.statuses.is_previewed, filter(self._is_catching_up, regions)))

    def get_held_sequences(self) -> dict[int, int]:
        """Return the newest decision of each region whose log this desk is not still fetching."""
        return {
            region: sequence
            for region, sequence in enumerate(self.mirror.sequences.tolist())
            if sequence and not self._is_catching_up(region)
        }

    def list_conflicts(self) -> list[Conflict]:
        """Return the overruled records whose authors have not acknowledged that, oldest first.

        The action of an ended login is listed until anyone acknowledges it.
        """
        groups = (
            *self.incidents.conflicts.values(),
            *self.inspections.conflicts.values(),
            self.supervisor.known_sources.conflicts,
            self.logins.late_actions,
        )
        conflicts = []
        for item in itertools.chain(*groups):
            names = tuple(record.operator for record in self.log.by_subject.get(item.id, ()))
            if item.overruled.operator not in names if item.is_void else not names:
                conflicts.append(structs.replace(item, acknowledged_by=names))
        return sorted(conflicts, key=lambda item: (item.overruled.created_at, item.id))

    def list_sequences(self) -> list[int]:
        sequences: list[int] = self.mirror.sequences.tolist()
        return sequences

    def list_peers(self) -> list[Peer]:
        return [Peer(peer.url, peer.last_error is None) for peer in self.peers]

    def list_problems(self) -> list[str]:
        """Describe the faults of this desk itself."""
        problems = [peer.describe_error() for peer in self.peers if peer.last_error is not None]
        if (
            self.peers
            and self.plan.link_keys
            and not (self.plan.signing_key or self.options.is_simulated)
        ):
            problems.append(
                "The other desk refuses this desk's sessions and patrol links, because the plan is "
                "of an earlier release. Run `gammamesh plan --revise`, and install its desk files."
            )
        if refusals := self.link.describe_refusals(self.clock.get_now()):
            problems.append(f"Nodes of another version ({len(refusals)}): {refusals[0]}")
        if self.webhook is not None and self.webhook.last_error is not None:
            count = len(self.outbox.pending_keys)
            problems.insert(0, f"Webhook failing ({count} queued): {self.webhook.last_error}")
        if self.webhook is not None and (held_ids := sorted(self.webhook.held_ids)):
            problems.append(
                f"The all-clear of {', '.join(held_ids)} has not reached the webhook. It waits "
                "until this desk has its region's decisions and the other desk's records."
            )
        if self.tak is not None and self.tak.last_error is not None:
            problems.append(
                f"The TAK server at {self.tak.url} gets no markers from this desk: "
                f"{self.tak.last_error}. All open incidents are sent once it is back."
            )
        if self.tak is None and self.config.desk.tak_url is not None:
            problems.append("The TAK server gets no markers, since the site has no projection.")
        if self.attachments.last_error is not None and self.attachments.missing_digests:
            problems.append(
                f"Attached files are missing or damaged on this desk "
                f"({len(self.attachments.missing_digests)}), and could not be copied: "
                f"{self.attachments.last_error}"
            )
        if not self.statuses.is_starting and (regions := self.statuses.list_incomplete_regions()):
            problems.insert(0, describe_incomplete_regions(regions))
        if (error := self.store.write_error) is not None:
            problems.insert(
                0,
                "This desk cannot write to its disk. It still shows alarms and takes actions, "
                f"but a restart loses any that it has not confirmed: {error}",
            )
        return problems
