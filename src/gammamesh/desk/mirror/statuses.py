"""Region statuses as readers see them: the link's live view, limited to durable decisions."""

import asyncio
import functools
import itertools
import math
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from gammamesh.desk.link.station import DeskLink
from gammamesh.desk.link.status import CONFIRMATION_LIFETIME_S, RegionStatus
from gammamesh.desk.mirror.cursor import RegionNumbers
from gammamesh.desk.mirror.decision_mirror import Mirror
from gammamesh.desk.mirror.outages import (
    UNCONFIRMED_REASONS,
    OutageTracker,
    is_gap_over,
    is_half_silent,
    select_cause,
)
from gammamesh.desk.schema import RegionStatusRecord
from gammamesh.model.decision import Cause, Decision, Reason, Verdict
from gammamesh.model.limit import round_limit
from gammamesh.model.plan import DeskPlan
from gammamesh.model.status import EngineHealth
from gammamesh.runtime.clock import SiteClock

SNAPSHOT_LIFETIME_S = 0.2
STATES = itertools.product(Verdict, Reason, (None, *Cause), (False, True))
STATE_CODES = {state: code for code, state in enumerate(STATES)}


@dataclass(eq=False)
class StatusSnapshot:
    """All regions' statuses, shared by the readers that ask until `expiry`."""

    statuses: list[RegionStatusRecord]
    sequences: RegionNumbers
    expiry: float
    stale_regions: set[int] = field(default_factory=set)

    @functools.cached_property
    def json(self) -> bytes:
        return msgspec.json.encode(self.statuses)

    @functools.cached_property
    def state_codes(self) -> NDArray[np.int64]:
        states = ((s.verdict, s.reason, s.cause, s.is_unwatched) for s in self.statuses)
        return np.array([STATE_CODES[state] for state in states])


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
        self.outages = OutageTracker(clock.get_now())
        self._snapshot = StatusSnapshot([], mirror.sequences.copy(), -math.inf)

    async def read_status(self, region: int) -> RegionStatusRecord:
        await self._mirror.wait_for_commit()
        # A reader who has seen this status must not get an older one from the snapshot.
        self._snapshot.stale_regions.add(region)
        return self._build_record(region, self._clock.get_now())

    async def confirm_status(self, region: int) -> RegionStatusRecord:
        """Return a status that a quorum confirmed after this call began, or undecided."""
        future: asyncio.Future[RegionStatus] = asyncio.get_running_loop().create_future()
        self._link.request_confirmation(
            region, self._clock.get_now(), lambda status: resolve_future(future, status)
        )
        self._wake_link()
        status = await future
        record = await self.read_status(region)
        if status.verdict is Verdict.UNDECIDED and record.verdict is not Verdict.UNDECIDED:
            return msgspec.structs.replace(
                record,
                verdict=status.verdict,
                reason=status.reason,
                cause=select_cause(status, status.reason),
                excluded_strength_cps=round_limit(status.excluded_strength_cps),
            )
        return record

    async def read_snapshot(self) -> StatusSnapshot:
        """Return a snapshot that no decision has overtaken and in which no verdict has expired."""
        await self._mirror.wait_for_commit()
        now, snapshot = self._clock.get_now(), self._snapshot
        if now < snapshot.expiry:
            regions = np.flatnonzero(snapshot.sequences != self._mirror.sequences).tolist()
            regions += snapshot.stale_regions
            if not regions:
                return snapshot
            statuses, expiry = list(snapshot.statuses), snapshot.expiry
        else:
            regions = list(range(len(self._plan.layouts)))
            statuses, expiry = [], now + SNAPSHOT_LIFETIME_S
        for region in regions:
            status = self._build_record(region, now)
            statuses[region : region + 1] = [status]
            if status.verdict is not Verdict.UNDECIDED:
                expiry = min(expiry, now + CONFIRMATION_LIFETIME_S - (status.confirmed_age_s or 0))
        self._snapshot = StatusSnapshot(statuses, self._mirror.sequences.copy(), expiry)
        return self._snapshot

    def list_link_statuses(self) -> list[RegionStatus]:
        """Return the link's own statuses, for their health reports. Readers must not see them."""
        now = self._clock.get_now()
        return [self._link.get_status(region, now) for region in range(len(self._plan.layouts))]

    def _build_record(self, region: int, now: float) -> RegionStatusRecord:
        status = self._link.get_status(region, now)
        decision = self._mirror.get_latest_decision(region)
        sequence = decision.sequence if decision else 0
        verdict, reason = status.verdict, status.reason
        decision_age_s = self._clock.read_site_time() - decision.time_s if decision else 0.0
        observed = status
        if is_half_silent(status, self._plan.layouts[region]):
            observed = msgspec.structs.replace(status, reason=Reason.DETECTORS_SILENT)
        is_unwatched = self.outages.observe_status(region, observed, decision, now)
        is_current = status.sequence == sequence and not self._mirror.has_pending_replacements(
            region
        )
        if not is_current:
            verdict, reason = Verdict.UNDECIDED, Reason.CATCHING_UP
        elif is_gap_over(status, decision, decision_age_s):
            reason = Reason.GATHERING_EVIDENCE
        evidence_age_s = status.evidence_age_s
        if evidence_age_s is None and decision is not None:
            # No report since this desk started: the last decision bounds the age from above.
            evidence_age_s = max(0.0, decision_age_s - 1)
        sources = decision.sources if decision else ()
        leader_rank, node_names = status.leader_rank, self._plan.node_names[region]
        coverage: Decision | EngineHealth = decision or EngineHealth()
        if is_unwatched or status.reason in UNCONFIRMED_REASONS:
            coverage = EngineHealth()
        elif status.health is not None and leader_rank is not None:
            coverage = status.health.engine
        limit_cps = status.excluded_strength_cps if is_current and not is_unwatched else None
        if verdict is Verdict.CLEAR and decision is not None:
            # Health reports are older or newer than the decision, which alone vouches for clear.
            limit_cps = decision.excluded_strength_cps or limit_cps
            coverage = decision
        return RegionStatusRecord(
            region=region,
            verdict=verdict,
            reason=reason,
            sequence=sequence,
            evidence_age_s=_round_age(evidence_age_s),
            confirmed_age_s=_round_age(status.confirmed_age_s),
            covered_fraction=coverage.covered_fraction,
            slow_fraction=coverage.slow_fraction,
            blind_fraction=coverage.blind_fraction,
            open_incidents=sorted({source.merged_into or source.incident for source in sources}),
            leader=None if leader_rank is None else node_names[leader_rank],
            bounds_m=self._plan.layouts[region].bounds_m,
            suspect_m=decision.suspect_m if decision else None,
            cause=select_cause(status, reason) if verdict is Verdict.UNDECIDED else None,
            excluded_strength_cps=round_limit(limit_cps),
            is_unwatched=is_unwatched,
            awaited_nodes=tuple(node_names[rank] for rank in status.awaited_ranks),
        )


def _round_age(age_s: float | None) -> float | None:
    return None if age_s is None else math.ceil(age_s * 100) / 100


def resolve_future(future: "asyncio.Future[Any]", result: object) -> None:
    """Set `result`, unless the request that awaited `future` has been cancelled."""
    if not future.done():
        future.set_result(result)
