"""Everything that the console's main screen shows, as one document shared by all consoles."""

import asyncio
import math
import operator
import time
from collections import deque
from typing import NamedTuple

import msgspec
import numpy as np

from gammamesh.desk.api.health import build_region_health, list_impaired_nodes
from gammamesh.desk.link.status import RegionStatus
from gammamesh.desk.mirror.statuses import StatusSnapshot
from gammamesh.desk.service import Desk
from gammamesh.desk.types.schema import (
    AcceptedBackground,
    Conflict,
    Incident,
    InspectionItem,
    KnownSource,
    Peer,
    RegionStatusRecord,
    SiteAttention,
    UnverifiedRecord,
)
from gammamesh.model.decision import Cause, Reason, Verdict

PAUSE_FACTOR, MAX_PAUSE_S = 10.0, 1.0
"""A build is followed by a pause of this many times its duration, however much changes.

That is the shortest of the last three, since a collection or another process may have delayed one.
"""


class RegionRow(msgspec.Struct, array_like=True, gc=False):
    verdict: Verdict
    reason: Reason
    sequence: int
    evidence_age_s: float | None
    confirmed_age_s: float | None
    covered_fraction: float
    slow_fraction: float
    blind_fraction: float
    suspect_m: tuple[float, float] | None
    cause: Cause | None
    excluded_strength_cps: float | None
    is_unwatched: bool
    is_complete: bool
    is_lagging: bool = False
    """The desk has restarted without decisions that it had published, so it may lack incidents."""


get_row_fields = operator.attrgetter(*RegionRow.__struct_fields__[:-1])


class HealthSummary(msgspec.Struct):
    """`rain_fractions` and `coverage_versions` are indexed by region.

    No leader answers for `unreported_regions`, so their `silent_detectors` are unknown.
    """

    rain_fractions: list[float]
    coverage_versions: list[int]
    silent_detectors: list[str]
    impaired_nodes: list[str]
    unreported_regions: list[int]


class RegionSummary(NamedTuple):
    """A region's part of a `HealthSummary`, and the `inputs` that it was derived from."""

    inputs: tuple[object, ...]
    rain_fraction: float
    coverage_version: int
    silent_detectors: list[str] | None
    impaired_nodes: list[str]


class Overview(msgspec.Struct, kw_only=True):
    """`revision` changes with every decision, record and restart. `regions` is indexed by region.

    `incidents` are in order of danger. Only this desk holds `unreplicated_record_ids`.
    `late_record_ids` were made after their login or session had ended. `session_revision` changes
    whenever the answer of /api/session may have.
    """

    revision: int
    site_time_s: float
    unix_time: float
    attention: SiteAttention
    regions: list[RegionRow]
    incidents: list[Incident]
    conflicts: list[Conflict]
    inspections: list[InspectionItem]
    known_sources: list[KnownSource]
    unverified: list[UnverifiedRecord]
    acceptances: list[AcceptedBackground]
    health: HealthSummary
    problems: list[str]
    peers: list[Peer]
    unreplicated_record_ids: list[str]
    late_record_ids: list[str]
    session_revision: int


class OverviewCache:
    def __init__(self, desk: Desk) -> None:
        self._desk = desk
        self._inputs: tuple[StatusSnapshot, int, int] | None = None
        self._overview: Overview | None = None
        self._data: bytes | None = None
        self._health = HealthSummary([], [], [], [], [])
        self._summaries: dict[int, RegionSummary] = {}
        self._summary_times = np.full(len(desk.plan.layouts), -math.inf)
        self._next_build_time = -math.inf
        self._durations_s = deque[float](maxlen=3)

    async def read_json(self) -> bytes:
        overview = await self.read_overview()
        self._data = self._data or msgspec.json.encode(overview)
        return self._data

    async def read_overview(self) -> Overview:
        """Return the same object until one of its inputs changes.

        A reader waits out the pause after a build, and so never misses a change before its call.
        """
        desk, earlier = self._desk, self._overview
        inputs = await self._read_inputs()
        if self._inputs != inputs and (pause_s := self._next_build_time - time.monotonic()) > 0:
            earlier = self._overview
            await asyncio.sleep(pause_s)
            if self._overview is earlier:
                inputs = await self._read_inputs()
        if self._overview is None or (self._overview is earlier and self._inputs != inputs):
            started_at, (snapshot, revision, _) = time.monotonic(), inputs
            self._inputs, self._data = inputs, None
            unreplicated_ids = desk.log.list_unreplicated_ids()
            unreplicated_ids += desk.attachments.list_unreplicated_ids()
            self._overview = Overview(
                revision=revision,
                site_time_s=desk.clock.read_site_time(),
                unix_time=time.time(),
                attention=desk.build_attention(snapshot.statuses),
                regions=[self._build_row(status) for status in snapshot.statuses],
                incidents=desk.incidents.list_by_severity(),
                conflicts=desk.list_conflicts(),
                inspections=desk.inspections.list_items(),
                known_sources=desk.supervisor.known_sources.list_valid(time.time()),
                unverified=desk.list_unverified(),
                acceptances=desk.supervisor.acceptances.list_current(),
                health=self._summarize_health(snapshot),
                problems=desk.list_problems(),
                peers=desk.list_peers(),
                unreplicated_record_ids=list(dict.fromkeys(unreplicated_ids)),
                late_record_ids=[item.overruled.id for item in desk.logins.late_actions],
                session_revision=desk.logins.count_identity_records(),
            )
            now = time.monotonic()
            self._durations_s.append(now - started_at)
            self._next_build_time = now + min(PAUSE_FACTOR * min(self._durations_s), MAX_PAUSE_S)
        return self._overview

    async def _read_inputs(self) -> tuple[StatusSnapshot, int, int]:
        snapshot = await self._desk.statuses.read_snapshot()
        return snapshot, self._desk.supervisor.changed.revision, self._desk.log.replicated_count

    def _build_row(self, status: RegionStatusRecord) -> RegionRow:
        row = RegionRow(*get_row_fields(status))
        statuses, region = self._desk.statuses, status.region
        row.is_lagging = statuses.is_lagging(region) and not statuses.is_previewed(region)
        return row

    def _summarize_health(self, snapshot: StatusSnapshot) -> HealthSummary:
        """Only a region whose record was rebuilt is looked at, and few of those have changed."""
        is_changed = False
        for region in np.flatnonzero(snapshot.build_times != self._summary_times).tolist():
            previous, record = self._summaries.get(region), snapshot.statuses[region]
            status = self._desk.get_link_status(region)
            inputs = (
                *(status.current_health, status.leader_rank, status.answering_ranks),
                *(status.confirmed_age_s is None, record.is_unwatched),
                *(record.covered_fraction, record.blind_fraction),
            )
            if previous is None or previous.inputs != inputs:
                self._summaries[region] = self._summarize_region(record, status, inputs)
                is_changed |= previous is None or previous[1:] != self._summaries[region][1:]
        self._summary_times = snapshot.build_times
        if is_changed:
            items = self._summaries.values()
            self._health = HealthSummary(
                [item.rain_fraction for item in items],
                [item.coverage_version for item in items],
                [name for item in items for name in item.silent_detectors or ()],
                sorted({name for item in items for name in item.impaired_nodes}),
                [region for region, item in enumerate(items) if item.silent_detectors is None],
            )
        return self._health

    def _summarize_region(
        self, record: RegionStatusRecord, status: RegionStatus, inputs: tuple[object, ...]
    ) -> RegionSummary:
        health = build_region_health(self._desk.plan, record.region, status)
        # A desk that has just started has yet to ask each node.
        has_asked = status.confirmed_age_s is not None or record.is_unwatched
        return RegionSummary(
            inputs,
            round(health.rain_fraction, 2) * health.is_current,
            self._desk.build_conditions(record).get_version(),
            health.silent_detectors if health.is_current else None,
            list_impaired_nodes(health) if has_asked else [],
        )
