"""One desk: its components and background tasks."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from gammamesh.desk.credentials import Credentials
from gammamesh.desk.geography import Geography
from gammamesh.desk.incidents.board import IncidentBoard
from gammamesh.desk.incidents.inspections import InspectionBoard
from gammamesh.desk.incidents.operator_log import OperatorLog
from gammamesh.desk.incidents.peers import PeerFollower
from gammamesh.desk.incidents.supervisor import IncidentSupervisor
from gammamesh.desk.link.station import DeskLink
from gammamesh.desk.mirror.coverage_cache import CoverageCache
from gammamesh.desk.mirror.decision_mirror import Mirror
from gammamesh.desk.mirror.readings import ReadingCache
from gammamesh.desk.mirror.statuses import StatusBoard
from gammamesh.desk.mirror.store import DeskStore
from gammamesh.desk.outputs.notices import Outbox
from gammamesh.desk.outputs.webhook import WebhookSender
from gammamesh.desk.site_map import Outline
from gammamesh.model.config import Config
from gammamesh.model.plan import DeskPlan
from gammamesh.model.status import RegionHealth
from gammamesh.runtime.clock import SiteClock
from gammamesh.storage.errors import StorageError

INSPECTION_INTERVAL_S = 2.0
STORE_CHECK_INTERVAL_S = 1.0

LinkFactory = Callable[[Mirror], tuple[DeskLink, Callable[[], None]]]
"""Given the listener, returns the link and a function that schedules its next poll."""


@dataclass(frozen=True, kw_only=True)
class DeskOptions:
    """`exercise_path` enables the exercise controls. It and `is_drill` mark all as an exercise."""

    deployment_id: str
    credentials: Credentials
    peer_urls: tuple[str, ...] = ()
    peer_tls_context: ssl.SSLContext | None = None
    webhook_tls_context: ssl.SSLContext | None = None
    exercise_path: Path | None = None
    is_drill: bool = False
    outlines: list[Outline] = field(default_factory=list)

    @property
    def is_exercise(self) -> bool:
        return self.is_drill or self.exercise_path is not None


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
        self.log = OperatorLog(store, plan.desk_index)
        self.outbox = Outbox(
            store, config.desk, options.deployment_id, plan.desk_index, options.is_exercise
        )
        self.incidents = IncidentBoard(
            geography, config.detection.target_strength_cps, self.log.by_subject
        )
        self.inspections = InspectionBoard(geography, self.log)
        self.supervisor = IncidentSupervisor(
            self.incidents, self.log, self.outbox, config.desk.escalation_s, clock.speed
        )
        self.mirror = Mirror(
            store, geography, clock.read_site_time, self.supervisor.handle_sightings
        )
        self.link, wake_link = create_link(self.mirror)
        self.statuses = StatusBoard(plan, self.link, self.mirror, clock, wake_link)
        self.readings = ReadingCache(plan.layouts, self.link, clock, wake_link)
        self.coverage = CoverageCache(plan.layouts, config.detection)
        credentials = options.credentials
        self.peers = [
            PeerFollower(url, credentials.viewer_token, options.peer_tls_context, self.log)
            for url in options.peer_urls
        ]
        self.webhook: WebhookSender | None = None
        if config.desk.webhook_url is not None:
            self.webhook = WebhookSender(
                store,
                self.outbox,
                config.desk.webhook_url,
                credentials.webhook_secret,
                options.webhook_tls_context,
            )

    async def run(self) -> None:
        """Run until cancelled. If any task fails, all stop, so that no part dies unnoticed."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.mirror.run_writer())
            tasks.create_task(self.supervisor.run())
            tasks.create_task(self._run_inspections())
            tasks.create_task(self._watch_store())
            for peer in self.peers:
                tasks.create_task(peer.run())
            if self.webhook is not None:
                tasks.create_task(self.webhook.run())

    async def _watch_store(self) -> None:
        """End the process on corruption: its next start sets up a new file."""
        while True:
            self.store.check_integrity()
            await asyncio.sleep(STORE_CHECK_INTERVAL_S)

    async def _run_inspections(self) -> None:
        while True:
            await asyncio.sleep(INSPECTION_INTERVAL_S / self.clock.speed)
            for region, status in enumerate(self.statuses.list_link_statuses()):
                # After a failed write the flag is still set in the next round.
                with contextlib.suppress(StorageError):
                    if status.health is not None:
                        await self.inspections.observe_health(region, status.health.engine)

    def get_health(self, region: int) -> RegionHealth:
        return self.link.get_status(region, self.clock.get_now()).health or RegionHealth()

    def list_problems(self) -> list[str]:
        """Describe the faults of this desk itself."""
        problems = [
            f"Records from the desk at {peer.url} are not arriving: {peer.last_error}"
            for peer in self.peers
            if peer.last_error is not None
        ]
        if self.webhook is not None and self.webhook.last_error is not None:
            count = len(self.outbox.pending_keys)
            problems.insert(0, f"Webhook failing ({count} queued): {self.webhook.last_error}")
        if (error := self.mirror.storage_error) is not None:
            problems.insert(0, f"This desk cannot store decisions. Use the other desk: {error}")
        return problems
