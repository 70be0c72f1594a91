"""Region statuses as readers see them: the link's live view, limited to durable decisions."""

import asyncio
import functools
import itertools
import math
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from gammamesh.desk.link.station import DeskLink
from gammamesh.desk.link.status import (
    CONFIRMATION_LIFETIME_S,
    MAX_CLEAR_EVIDENCE_AGE_S,
    RegionStatus,
)
from gammamesh.desk.mirror.decision_mirror import Mirror
from gammamesh.desk.mirror.outages import (
    OutageTracker,
    is_gap_over,
    is_half_silent,
    select_cause,
)
from gammamesh.desk.store.database import DeskStore
from gammamesh.desk.types.cursor import Cursor, RegionNumbers
from gammamesh.desk.types.schema import RegionStatusRecord
from gammamesh.model.decision import Cause, Decision, Reason, Verdict
from gammamesh.model.limit import round_limit
from gammamesh.model.plan import DeskPlan
from gammamesh.model.status import EngineHealth
from gammamesh.protocol.codec.desk_messages import WitnessedCommits
from gammamesh.runtime.clock import SiteClock

SNAPSHOT_LIFETIME_S = 0.2
MIN_RECORD_LIFETIME_S, MAX_RECORD_LIFETIME_S, MAX_BUILD_SHARE = 1.0, 3.0, 0.08
"""Records last longer than the minimum if rebuilding them would exceed that share of the time."""
MIN_REFRESH_COUNT = 100
"""Of the regions whose records an expired snapshot rebuilds. The others only get new ages."""
START_WAIT_S = 10.0
FIRST_CONTACT_WAIT_FACTOR = 2.5
"""Times START_WAIT_S. A new site needs over 10 s for its first quorum, and clients wait 30 s."""
START_CHECK_INTERVAL_S = 0.05
STATES = itertools.product(Verdict, Reason, (None, *Cause), (False, True))
STATE_CODES = {state: code for code, state in enumerate(STATES)}


@dataclass(eq=False)
class StatusSnapshot:
    """All regions' statuses, shared by the readers that ask until `expiry`.

    `sequences` are those of the ordered logs, which the status of a lagging region exceeds. The
    other arrays are by region too: each record's `encode_state`, and when it was built and expires.
    """

    statuses: list[RegionStatusRecord]
    sequences: RegionNumbers
    expiry: float
    state_codes: NDArray[np.int64]
    build_times: NDArray[np.float64]
    expiries: NDArray[np.float64]
    stale_regions: set[int] = field(default_factory=set)

    @functools.cached_property
    def json(self) -> bytes:
        return msgspec.json.encode(self.statuses)


def encode_state(status: RegionStatusRecord) -> int:
    """Return a code of the fields whose change is worth a status event."""
    return STATE_CODES[status.verdict, status.reason, status.cause, status.is_unwatched]


def build_lagging_status(status: RegionStatusRecord, sequence: int) -> RegionStatusRecord:
    """Return `status` for a reader that has seen decision `sequence`, which this desk lacks."""
    return msgspec.structs.replace(
        status,
        verdict=Verdict.UNDECIDED,
        reason=status.reason if status.leader is None else Reason.CATCHING_UP,
        sequence=sequence,
        covered_fraction=0.0,
        slow_fraction=0.0,
        blind_fraction=1.0,
        suspect_m=None,
        cause=Cause.OUTAGE,
        excluded_strength_cps=None,
        is_complete=False,
    )


class RegionStatusCache:
    """`evidence_times_s` has, by region, a site time that its newest reading does not precede."""

    def __init__(
        self,
        plan: DeskPlan,
        link: DeskLink,
        mirror: Mirror,
        clock: SiteClock,
        wake_link: Callable[[], None],
        store: DeskStore,
    ) -> None:
        self._plan = plan
        self._link = link
        self._mirror = mirror
        self._clock = clock
        self._wake_link = wake_link
        self._started_at = clock.get_now()
        self._store = store
        self.evidence_times_s = dict(store.initial.evidence_times_s)
        self._min_position = Cursor(*(numbers.copy() for numbers in mirror.previous_position))
        """What this desk before its start, a preview, or a peer is known to have published."""
        self._lagging_regions = set(self._min_position.find_regions_after(mirror.position))
        self._refetched_regions = frozenset(self._lagging_regions)
        self._unfetched_regions = set(range(len(plan.layouts)))
        self._stored_unknown = store.initial.unknown_regions & self._unfetched_regions
        self._unknown_regions = set(self._stored_unknown)
        for region in self._unfetched_regions:
            # A witness beyond the stored sequence shows a refill that a restart has interrupted.
            witness = store.initial.witnesses.get(region, WitnessedCommits())
            stored = max(self._min_position.sequences[region], mirror.sequences[region])
            if stored < max(witness.sequence, 1):
                self._unknown_regions.add(region)
        self.copied_incidents: dict[int, list[str]] = {}
        """By region, its `open_incidents` at the peer's position."""
        self._stored_unwatched = store.initial.unwatched_regions
        self.outages = OutageTracker(
            self._started_at, self.evidence_times_s, self._stored_unwatched
        )
        times = np.full(len(plan.layouts), -math.inf)
        codes = np.zeros(len(plan.layouts), np.int64)
        self._snapshot = StatusSnapshot([], mirror.sequences.copy(), -math.inf, codes, times, times)
        self._aged_at = -math.inf
        self._record_lifetime_s = MIN_RECORD_LIFETIME_S
        self.adopt_previews()

    def is_current(self, region: int) -> bool:
        """Return whether a quorum has confirmed that this desk has published every decision."""
        status = self._link.get_status(region, self._clock.get_now())
        return status.is_current and self._is_published(region, status)

    def is_lagging(self, region: int) -> bool:
        """Return whether this desk lacks decisions that it or a peer is known to have published."""
        position = self._mirror.position
        if region in self._lagging_regions and (
            self.is_current(region)
            or all(
                a[region] <= b[region] for a, b in zip(self._min_position, position, strict=True)
            )
        ):
            self._lagging_regions.remove(region)
        return region in self._lagging_regions

    def is_previewed(self, region: int) -> bool:
        """Return whether a preview has the newest decision that is known to be published."""
        preview = self._mirror.previews.get(region)
        return bool(
            preview and preview.received.position >= self._min_position.get_position(region)
        )

    def is_sequence_unknown(self, region: int) -> bool:
        """Return whether neither this desk's files, a peer nor `region` has given its sequence.

        A new disk cannot tell a new region from one whose decisions it has lost, and a backup lacks
        all later ones. A region that awaits its first start has said that it has none.
        """
        if region in self._unknown_regions and (
            self.is_current(region)
            or self._link.get_status(region, self._clock.get_now()).reason is Reason.AWAITING_NODES
        ):
            self._unknown_regions.remove(region)
        return region in self._unknown_regions

    def list_unknown_regions(self) -> list[int]:
        return list(filter(self.is_sequence_unknown, sorted(self._unknown_regions)))

    def list_restored_regions(self) -> list[int]:
        """Return the unknown regions whose stored decisions are those of a backup."""
        return list(filter(self.is_sequence_unknown, sorted(self._stored_unknown)))

    async def store_known_regions(self) -> None:
        """Store those whose sequence has become known. The others stay unknown after a restart."""
        if regions := self._stored_unknown - self._unknown_regions:
            self._stored_unknown -= regions
            await self._store.mark_known_regions(regions)

    def is_complete(self, region: int) -> bool:
        """Return False while this desk may lack decisions from before its start or a preview."""
        return not (
            self.is_lagging(region)
            or self.is_sequence_unknown(region)
            or self.is_awaiting_first_fetch(region)
        )

    def list_incomplete_regions(self) -> list[int]:
        regions = sorted({*self.list_unfetched_regions(), *self._lagging_regions})
        return [region for region in regions if not self.is_complete(region)]

    def list_unfetched_regions(self) -> list[int]:
        """Return the regions that have not been current since the start."""
        self.mark_fetched_regions()
        return sorted(self._unfetched_regions)

    @property
    def is_starting(self) -> bool:
        return self._clock.get_now() < self._started_at + START_WAIT_S

    async def adopt_position(
        self, position: Cursor, regions: set[int], unknown_regions: Iterable[int]
    ) -> None:
        """Serve no sequence of `regions` before a peer's `position`, also after a restart.

        The peer's sequences of `unknown_regions` are only lower bounds.
        """
        known = regions.intersection(position.sequences.nonzero()[0].tolist())
        self._unknown_regions -= known.difference(unknown_regions)
        rows = []
        for region in set(position.find_regions_after(self._min_position)).intersection(regions):
            epoch, sequence = position.get_position(region)
            self._raise_min_position(region, (epoch, sequence))
            rows.append((region, sequence, epoch))
        await self._store.published.raise_positions(rows, should_sync=False)

    def adopt_previews(self) -> None:
        """Serve no sequence before that of a region's preview. Call as the mirror publishes."""
        for region, preview in self._mirror.previews.items():
            self._raise_min_position(region, preview.received.position)

    def _raise_min_position(self, region: int, position: tuple[int, int]) -> None:
        position = max(position, self._min_position.get_position(region))
        self._min_position.epochs[region], self._min_position.sequences[region] = position
        self._lagging_regions.add(region)
        self._snapshot.stale_regions.add(region)

    async def store_outages(self) -> None:
        """Store the unwatched regions, which stay so across a restart."""
        regions = set(self.outages.unwatched_regions)
        if changed := regions ^ self._stored_unwatched:
            self._stored_unwatched = regions
            await self._store.write_unwatched({item: item in regions for item in changed})

    def list_lagging_regions(self) -> list[int]:
        return list(filter(self.is_lagging, sorted(self._lagging_regions)))

    def mark_fetched_regions(self) -> None:
        """End the first fetch of each current region, so that no later decision prolongs it."""
        regions = set(filter(self.is_current, list(self._unfetched_regions)))
        for pending in self._unfetched_regions, self._unknown_regions, self._lagging_regions:
            pending -= regions

    def is_awaiting_first_fetch(self, region: int) -> bool:
        """Return whether `region` has not been current since the start, but is expected to be.

        After START_WAIT_S that holds only while its decisions are being fetched.
        """
        if region not in self._unfetched_regions or self.is_current(region):
            return False
        status = self._link.get_status(region, self._clock.get_now())
        return self.is_starting or status.leader_rank is not None

    async def wait_for_first_fetch(self) -> None:
        """Return once no region `is_awaiting_first_fetch`, or after START_WAIT_S of wall time."""
        deadline, regions = time.monotonic() + START_WAIT_S, self._unfetched_regions
        while any(map(self.is_awaiting_first_fetch, regions)) and time.monotonic() < deadline:
            await asyncio.sleep(START_CHECK_INTERVAL_S)

    async def wait_for_sequences(
        self, regions: Sequence[int], has_answer: Callable[[], object] = bool
    ) -> None:
        """Soon after the start, wait until `has_answer`, or no sequence of `regions` is unknown."""
        deadline = self._started_at + FIRST_CONTACT_WAIT_FACTOR * START_WAIT_S
        while (
            self._clock.get_now() < deadline
            and not has_answer()
            and any(map(self.is_sequence_unknown, regions))
        ):
            await asyncio.sleep(START_CHECK_INTERVAL_S)

    def is_refetching(self, regions: Iterable[int]) -> bool:
        """Return whether one of `regions` was lagging at the start, and any region still is."""
        refetched = self._refetched_regions
        return not refetched.isdisjoint(regions) and any(map(self.is_lagging, refetched))

    def build_published_cursor(self) -> Cursor:
        """Return the cursor of a reader who has seen everything, also before this desk's start."""
        is_lagging = np.zeros(len(self._plan.layouts), bool)
        is_lagging[self.list_lagging_regions()] = True
        return Cursor(*np.where(is_lagging, self._min_position, self._mirror.position))

    def _is_published(self, region: int, status: RegionStatus) -> bool:
        mirror = self._mirror
        is_equal = status.sequence == int(mirror.sequences[region])
        return is_equal and not mirror.has_pending_replacements(region)

    async def wait_for_start(self, regions: Iterable[int]) -> None:
        """Return once `regions` are current, or START_WAIT_S after this desk's start.

        Its disk may lack decisions that it published before, which readers must not lose again.
        """
        for region in regions:
            while (now := self._clock.get_now()) < self._started_at + START_WAIT_S:
                if self._link.get_status(region, now).is_current:
                    break
                await asyncio.sleep(START_CHECK_INTERVAL_S)
        await self._mirror.wait_for_commit()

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
        is_due = (snapshot.expiries <= now) | (snapshot.sequences != self._mirror.sequences)
        is_due[list(snapshot.stale_regions)] = True
        if now < snapshot.expiry and not is_due.any():
            return snapshot
        statuses, expiry = list(snapshot.statuses), snapshot.expiry
        if now >= expiry:
            fraction = min(SNAPSHOT_LIFETIME_S / self._record_lifetime_s, 1)
            count = max(MIN_REFRESH_COUNT, math.ceil(fraction * len(is_due)))
            is_due[np.argsort(snapshot.expiries)[:count]] = True
            elapsed_s = (now - np.maximum(snapshot.build_times, self._aged_at)).tolist()
            for region in np.flatnonzero(~is_due).tolist():
                statuses[region] = _advance_ages(statuses[region], elapsed_s[region])
            expiry, self._aged_at = now + SNAPSHOT_LIFETIME_S, now
        codes, expiries = snapshot.state_codes.copy(), snapshot.expiries.copy()
        regions, started_at = np.flatnonzero(is_due).tolist(), time.monotonic()
        for region in regions:
            status = self._build_record(region, now)
            statuses[region : region + 1] = [status]
            codes[region] = encode_state(status)
            expiries[region] = now + min(self._record_lifetime_s, _get_verdict_lifetime_s(status))
        if len(regions) >= MIN_REFRESH_COUNT:
            rotation_s = (time.monotonic() - started_at) * len(is_due) / len(regions)
            lifetime_s = max(rotation_s / MAX_BUILD_SHARE, MIN_RECORD_LIFETIME_S)
            self._record_lifetime_s = min(lifetime_s, MAX_RECORD_LIFETIME_S)
        build_times = np.where(is_due, now, snapshot.build_times)
        sequences = self._mirror.sequences.copy()
        self._snapshot = StatusSnapshot(statuses, sequences, expiry, codes, build_times, expiries)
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
        is_current = self._is_published(region, status)
        if not is_current:
            verdict, reason = Verdict.UNDECIDED, Reason.CATCHING_UP
        observed = msgspec.structs.replace(
            status,
            reason=status.reason if status.leader_rank is None else reason,
            is_half_silent=is_half_silent(status, self._plan.layouts[region]),
        )
        is_unwatched = self.outages.observe_status(region, observed, decision, now)
        if is_current and is_gap_over(status, decision, decision_age_s):
            reason = Reason.GATHERING_EVIDENCE
        leader_rank, node_names = status.leader_rank, self._plan.node_names[region]
        failed_ranks = self.outages.list_failed_ranks(region, status, len(node_names))
        if failed_ranks and reason is Reason.DETECTORS_SILENT:
            reason = Reason.EVIDENCE_GAP  # They had no node to report to.
        evidence_age_s = self._track_evidence_age(region, status.evidence_age_s)
        shown = self._mirror.get_current_decision(region)
        sources = shown.sources if shown else ()
        health = status.current_health
        coverage: Decision | EngineHealth = decision or EngineHealth()
        if is_unwatched or leader_rank is None:
            coverage = EngineHealth()
        elif health is not None:
            coverage = health.engine
        limit_cps = status.excluded_strength_cps if is_current and not is_unwatched else None
        if verdict is Verdict.CLEAR and decision is not None:
            # Only the decision vouches for clear, but it is not renewed for a small loss of cover.
            limit_cps = decision.excluded_strength_cps or limit_cps
            is_newer = health is not None and status.health_sequence == sequence
            # A new leader reports every cell as blind until its engine has finished a second.
            is_measured = coverage.blind_fraction < 1
            if not (is_newer and is_measured and _is_less_covered(coverage, decision)):
                coverage = decision
        record = RegionStatusRecord(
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
            is_complete=self.is_complete(region),
            failed_nodes=tuple(node_names[rank] for rank in failed_ranks),
            awaited_nodes=tuple(node_names[rank] for rank in status.awaited_ranks),
            forging_links=tuple(
                self._plan.layouts[region].detectors[slot].id for slot in status.forging_slots
            ),
        )
        if not self.is_lagging(region):
            return record
        record = build_lagging_status(record, int(self._min_position.sequences[region]))
        if shown is None or not self.is_previewed(region):
            ids = self.copied_incidents.get(region, record.open_incidents)
            return msgspec.structs.replace(record, open_incidents=ids)
        # A preview is never `clear`, because the backlog may hold an incident that nobody has seen.
        if shown.verdict is Verdict.ALARM and status.alarm_sequence == shown.sequence:
            return msgspec.structs.replace(
                record, verdict=shown.verdict, reason=shown.reason, cause=None
            )
        return record

    def _track_evidence_age(self, region: int, reported_age_s: float | None) -> float | None:
        """Without a report since this desk started, the stored time bounds the age from above."""
        time_s = self._clock.read_site_time()
        if reported_age_s is not None:
            self.evidence_times_s[region] = math.floor(time_s - reported_age_s)
            return reported_age_s
        age_s = time_s - self.evidence_times_s.get(region, math.inf)
        return age_s if age_s >= 0 else None


def _get_verdict_lifetime_s(status: RegionStatusRecord) -> float:
    """A verdict must not outlast its confirmation, nor `clear` its evidence."""
    if status.verdict is Verdict.UNDECIDED:
        return math.inf
    lifetime_s = CONFIRMATION_LIFETIME_S - (status.confirmed_age_s or 0)
    if status.verdict is Verdict.CLEAR:
        lifetime_s = min(lifetime_s, MAX_CLEAR_EVIDENCE_AGE_S - (status.evidence_age_s or 0))
    return lifetime_s


def _advance_ages(status: RegionStatusRecord, elapsed_s: float) -> RegionStatusRecord:
    evidence_s, confirmed_s = status.evidence_age_s, status.confirmed_age_s
    return msgspec.structs.replace(
        status,
        evidence_age_s=None if evidence_s is None else _round_age(evidence_s + elapsed_s),
        confirmed_age_s=None if confirmed_s is None else _round_age(confirmed_s + elapsed_s),
    )


def _is_less_covered(coverage: Decision | EngineHealth, decision: Decision) -> bool:
    return (
        coverage.covered_fraction < decision.covered_fraction
        or coverage.blind_fraction > decision.blind_fraction
    )


def _round_age(age_s: float | None) -> float | None:
    return None if age_s is None else math.ceil(age_s * 100) / 100


def resolve_future(future: "asyncio.Future[Any]", result: object) -> None:
    """Set `result`, unless the request that awaited `future` has been cancelled."""
    if not future.done():
        future.set_result(result)
