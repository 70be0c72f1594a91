"""Everything that the console's main screen shows, as one document shared by all consoles."""

import math
import operator
import time

import msgspec

from gammamesh.desk.health import build_region_health
from gammamesh.desk.mirror.coverage_cache import Conditions
from gammamesh.desk.mirror.statuses import StatusSnapshot
from gammamesh.desk.schema import Incident, InspectionItem, KnownSource
from gammamesh.desk.service import Desk
from gammamesh.model.decision import Reason, Verdict
from gammamesh.model.status import EngineHealth, ReplicaState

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


get_row_fields = operator.attrgetter(*RegionRow.__struct_fields__)


class HealthSummary(msgspec.Struct):
    """`rain_fractions` and `coverage_versions` are indexed by region."""

    rain_fractions: list[float]
    coverage_versions: list[int]
    silent_detectors: list[str]
    impaired_nodes: list[str]


class Overview(msgspec.Struct, kw_only=True):
    """`revision` changes with every decision and record. `regions` is indexed by region."""

    revision: int
    site_time_s: float
    unix_time: float
    regions: list[RegionRow]
    incidents: list[Incident]
    inspections: list[InspectionItem]
    known_sources: list[KnownSource]
    health: HealthSummary
    problems: list[str]


class OverviewCache:
    def __init__(self, desk: Desk) -> None:
        self._desk = desk
        self._inputs: tuple[StatusSnapshot, int] | None = None
        self._data = b""
        self._health = HealthSummary([], [], [], [])
        self._health_expiry = -math.inf

    async def read_json(self) -> bytes:
        desk = self._desk
        snapshot = await desk.statuses.read_snapshot()
        revision = desk.supervisor.changed.revision
        if self._inputs != (snapshot, revision):
            self._inputs = snapshot, revision
            overview = Overview(
                revision=revision,
                site_time_s=desk.clock.read_site_time(),
                unix_time=time.time(),
                regions=[RegionRow(*get_row_fields(status)) for status in snapshot.statuses],
                incidents=list(desk.incidents.open_incidents.values()),
                inspections=desk.inspections.list_items(),
                known_sources=desk.supervisor.list_valid_known_sources(),
                health=self._summarize_health(),
                problems=desk.list_problems(),
            )
            self._data = msgspec.json.encode(overview)
        return self._data

    def _summarize_health(self) -> HealthSummary:
        if time.monotonic() < self._health_expiry:
            return self._health
        summary = HealthSummary([], [], [], [])
        healthy_states = (ReplicaState.LEADER, ReplicaState.FOLLOWER)
        impaired_nodes: set[str] = set()
        for region, status in enumerate(self._desk.statuses.list_link_statuses()):
            record = build_region_health(self._desk.plan, region, status)
            engine = status.health.engine if status.health else EngineHealth()
            summary.rain_fractions.append(round(record.rain_fraction, 2) * record.is_current)
            summary.coverage_versions.append(Conditions.from_health(engine).get_version())
            summary.silent_detectors += record.silent_detectors
            impaired_nodes.update(
                node.name for node in record.nodes if node.state not in healthy_states
            )
        summary.impaired_nodes = sorted(impaired_nodes)
        self._health, self._health_expiry = summary, time.monotonic() + HEALTH_LIFETIME_S
        return summary
