"""Everything that the console's main screen shows, as one document shared by all consoles."""

import math
import operator
import time

import msgspec

from gammamesh.desk.api.health import build_region_health, list_impaired_nodes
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

HEALTH_LIFETIME_S = 1.0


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
        self._health_expiry = -math.inf
        self._blind_regions: list[int] = []

    async def read_json(self) -> bytes:
        overview = await self.read_overview()
        self._data = self._data or msgspec.json.encode(overview)
        return self._data

    async def read_overview(self) -> Overview:
        """Return the same object until one of its inputs changes."""
        desk = self._desk
        snapshot = await desk.statuses.read_snapshot()
        revision = desk.supervisor.changed.revision
        inputs = snapshot, revision, desk.log.replicated_count
        if self._overview is None or self._inputs != inputs:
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
        return self._overview

    def _build_row(self, status: RegionStatusRecord) -> RegionRow:
        row = RegionRow(*get_row_fields(status))
        statuses, region = self._desk.statuses, status.region
        row.is_lagging = statuses.is_lagging(region) and not statuses.is_previewed(region)
        return row

    def _summarize_health(self, snapshot: StatusSnapshot) -> HealthSummary:
        blind_regions = [item.region for item in snapshot.statuses if item.blind_fraction == 1]
        if time.monotonic() < self._health_expiry and blind_regions == self._blind_regions:
            return self._health
        self._blind_regions = blind_regions
        summary = HealthSummary([], [], [], [], [])
        impaired_nodes: set[str] = set()
        for region, status in enumerate(self._desk.statuses.list_link_statuses()):
            record = build_region_health(self._desk.plan, region, status)
            summary.rain_fractions.append(round(record.rain_fraction, 2) * record.is_current)
            summary.coverage_versions.append(
                self._desk.build_conditions(snapshot.statuses[region]).get_version()
            )
            if record.is_current:
                summary.silent_detectors += record.silent_detectors
            else:
                summary.unreported_regions.append(region)
            # A desk that has just started has yet to ask each node.
            if status.confirmed_age_s is not None or snapshot.statuses[region].is_unwatched:
                impaired_nodes.update(list_impaired_nodes(record))
        summary.impaired_nodes = sorted(impaired_nodes)
        self._health, self._health_expiry = summary, time.monotonic() + HEALTH_LIFETIME_S
        return summary
