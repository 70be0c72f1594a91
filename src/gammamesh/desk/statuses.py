"""Region statuses as readers see them: the link's live view, limited to durable decisions."""

import asyncio
import math
from collections.abc import Callable
from typing import Any

import msgspec

from gammamesh.desk.link import DeskLink
from gammamesh.desk.link_status import CONFIRMATION_LIFETIME_S, RegionStatus
from gammamesh.desk.mirror import Mirror
from gammamesh.desk.schema import RegionStatusRecord
from gammamesh.model.decision import Reason, Verdict
from gammamesh.model.plan import DeskPlan
from gammamesh.runtime.clock import SiteClock

SNAPSHOT_LIFETIME_S = 0.2


class StatusSnapshot:
    """All regions' statuses, shared by the readers that ask until `expiry`."""

    def __init__(self, statuses: list[RegionStatusRecord], revision: int, expiry: float) -> None:
        self.statuses = statuses
        self.revision = revision
        self.expiry = expiry
        self._json: bytes | None = None

    def encode_json(self) -> bytes:
        if self._json is None:
            self._json = msgspec.json.encode(self.statuses)
        return self._json


class StatusBoard:
    def __init__(
        self,
        plan: DeskPlan,
        link: DeskLink,
        mirror: Mirror,
        clock: SiteClock,
        wake_link: Callable[[], None],
    ) -> None:
        self._plan = plan
        self._link = link
        self._mirror = mirror
        self._clock = clock
        self._wake_link = wake_link
        self._snapshot = StatusSnapshot([], -1, -math.inf)

    async def read_status(self, region: int) -> RegionStatusRecord:
        await self._mirror.wait_for_commit()
        return self._build_record(region, self._link.get_status(region, self._clock.get_now()))

    async def confirm_status(self, region: int) -> RegionStatusRecord:
        """Return a status that a quorum confirmed after this call began, or undecided."""
        future: asyncio.Future[RegionStatus] = asyncio.get_running_loop().create_future()
        self._link.request_confirmation(
            region, self._clock.get_now(), lambda status: resolve_future(future, status)
        )
        self._wake_link()
        status = await future
        await self._mirror.wait_for_commit()
        record = self._build_record(region, self._link.get_status(region, self._clock.get_now()))
        if status.verdict is Verdict.UNDECIDED and record.verdict is not Verdict.UNDECIDED:
            return msgspec.structs.replace(record, verdict=status.verdict, reason=status.reason)
        return record

    async def read_snapshot(self) -> StatusSnapshot:
        """Return a snapshot that no decision has overtaken and in which no verdict has expired."""
        await self._mirror.wait_for_commit()
        now, revision = self._clock.get_now(), self._mirror.changed.revision
        if self._snapshot.revision != revision or now >= self._snapshot.expiry:
            statuses = [
                self._build_record(region, status)
                for region, status in enumerate(self.list_link_statuses())
            ]
            oldest_age_s = max(
                (
                    status.confirmed_age_s or 0.0
                    for status in statuses
                    if status.verdict is not Verdict.UNDECIDED
                ),
                default=0.0,
            )
            lifetime_s = min(SNAPSHOT_LIFETIME_S, CONFIRMATION_LIFETIME_S - oldest_age_s - 0.01)
            self._snapshot = StatusSnapshot(statuses, revision, now + lifetime_s)
        return self._snapshot

    def list_link_statuses(self) -> list[RegionStatus]:
        """Return the link's own statuses, for their health reports. Readers must not see them."""
        now = self._clock.get_now()
        return [self._link.get_status(region, now) for region in range(len(self._plan.layouts))]

    def _build_record(self, region: int, status: RegionStatus) -> RegionStatusRecord:
        decision = self._mirror.get_latest_decision(region)
        sequence = decision.sequence if decision else 0
        verdict, reason = status.verdict, status.reason
        if status.sequence != sequence:
            verdict, reason = Verdict.UNDECIDED, Reason.CATCHING_UP
        evidence_age_s = status.evidence_age_s
        if evidence_age_s is None and decision is not None:
            # No report since this desk started: the last decision bounds the age from above.
            evidence_age_s = max(0.0, self._clock.read_site_time() - decision.time_s - 1)
        sources = decision.sources if decision else ()
        leader_rank = status.leader_rank
        return RegionStatusRecord(
            region=region,
            verdict=verdict,
            reason=reason,
            sequence=sequence,
            evidence_age_s=_round_age(evidence_age_s),
            confirmed_age_s=_round_age(status.confirmed_age_s),
            covered_fraction=decision.covered_fraction if decision else 0.0,
            slow_fraction=decision.slow_fraction if decision else 0.0,
            blind_fraction=decision.blind_fraction if decision else 1.0,
            open_incidents=sorted({source.merged_into or source.incident for source in sources}),
            leader=None if leader_rank is None else self._plan.node_names[region][leader_rank],
            bounds_m=self._plan.layouts[region].bounds_m,
            suspect_m=decision.suspect_m if decision else None,
        )


def _round_age(age_s: float | None) -> float | None:
    return None if age_s is None else math.ceil(age_s * 100) / 100


def resolve_future(future: "asyncio.Future[Any]", result: object) -> None:
    """Set `result`, unless the request that awaited `future` has been cancelled."""
    if not future.done():
        future.set_result(result)
