"""Prometheus metrics, computed at each scrape."""

import time
from collections import Counter
from collections.abc import Callable, Iterator, Mapping, Sequence
from importlib.metadata import version
from typing import TypeVar

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, InfoMetricFamily, Metric
from prometheus_client.registry import Collector

from gammamesh.desk.api.health import build_desk_health, list_impaired_nodes
from gammamesh.desk.service import Desk
from gammamesh.desk.types.schema import RegionHealthRecord, RegionStatusRecord
from gammamesh.model.decision import Reason, Verdict
from gammamesh.model.version import PROTOCOL_VERSION

RELEASE = version("gammamesh")

Item = TypeVar("Item", RegionStatusRecord, RegionHealthRecord)

STATUS_GAUGES: dict[str, tuple[str, Callable[[RegionStatusRecord], float | None]]] = {
    "unwatched": ("1 during an outage that outlasts a failover.", lambda s: s.is_unwatched),
    "incomplete": ("1 while this desk may lack its incidents.", lambda s: not s.is_complete),
    "scoring_failed": ("1 while the engine fails.", lambda s: s.reason is Reason.SCORING_FAULT),
    "excluded_strength_cps": ("Weakest excluded strength.", lambda s: s.excluded_strength_cps),
    "evidence_age_seconds": ("Age of the newest evidence.", lambda s: s.evidence_age_s),
    "confirmed_age_seconds": ("Age of the quorum's confirmation.", lambda s: s.confirmed_age_s),
    "covered_ratio": ("Covered share of the area.", lambda s: s.covered_fraction),
}
HEALTH_GAUGES: dict[str, tuple[str, Callable[[RegionHealthRecord], float]]] = {
    "calibration_ratio": ("Calibration progress.", lambda h: h.calibration_fraction),
    "missing_archive_entries": (
        "Entries that archive repair has yet to copy.",
        lambda h: sum(node.missing_archive_count for node in h.nodes),
    ),
    "rain_ratio": ("Rise of the background in rain.", lambda h: h.rain_fraction),
    "silent_detectors": ("Detectors that send nothing.", lambda h: len(h.silent_detectors)),
    "bad_clocks": (
        "Detectors and nodes whose clocks are wrong.",
        lambda h: len(h.bad_clock_detectors) + sum(node.has_bad_clock for node in h.nodes),
    ),
    "dropped_halos": (
        "Adjacent regions whose border readings are missing or out of time sync.",
        lambda h: len(h.dropped_halo_regions),
    ),
    "impaired_nodes": (
        "Fusion nodes that are down or catching up.",
        lambda h: len(list_impaired_nodes(h)),
    ),
    "link_bytes_per_second": (
        "Load of the region's busiest node radio.",
        lambda h: h.busiest_link_bytes_per_s,
    ),
    "longest_turn_seconds": (
        "CPU time of the longest recent turn of a node's event loop.",
        lambda h: h.longest_turn_s,
    ),
    "pending_readings": ("Readings that await commit.", lambda h: h.pending_reading_count),
    "rejected_frames": (
        "Frames that the nodes which are up have rejected since they started.",
        lambda h: h.rejected_frame_count,
    ),
}
"""Omitted for a region whose leader does not answer this desk, since its last report is stale."""


class Snapshot(Collector):
    """Metrics taken on the event loop, so that a worker thread can format them."""

    def __init__(self, desk: Desk, statuses: Sequence[RegionStatusRecord]) -> None:
        self._statuses = statuses
        self._health = [item for item in build_desk_health(desk).regions if item.is_current]
        self._desk_metrics = [
            *_collect_desk_metrics(desk, statuses),
            *_collect_upkeep_metrics(desk),
            _count_rejections(desk),
        ]

    def collect(self) -> Iterator[Metric]:
        yield from self._desk_metrics
        verdicts = GaugeMetricFamily(
            "gammamesh_region_status", "1 for the status now.", labels=["region", "verdict"]
        )
        for status in self._statuses:
            for verdict in Verdict:
                verdicts.add_metric([str(status.region), verdict], status.verdict is verdict)
        yield verdicts
        yield from _collect_region_gauges(STATUS_GAUGES, self._statuses)
        yield from _collect_region_gauges(HEALTH_GAUGES, self._health)

    def format_text(self) -> bytes:
        registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        return generate_latest(registry)


def _collect_region_gauges(
    gauges: Mapping[str, tuple[str, Callable[[Item], float | None]]], items: Sequence[Item]
) -> Iterator[Metric]:
    for name, (description, get_value) in gauges.items():
        gauge = GaugeMetricFamily(f"gammamesh_region_{name}", description, labels=["region"])
        for item in items:
            if (value := get_value(item)) is not None:
                gauge.add_metric([str(item.region)], value)
        yield gauge


def _count_rejections(desk: Desk) -> Metric:
    for region, status in enumerate(desk.statuses.list_link_statuses()):
        if status.current_health is not None:
            desk.rejections.add_report(region, status.current_health)
    counter = CounterMetricFamily(
        "gammamesh_node_rejected_frames",
        "Forged or damaged frames that a node has rejected since this desk's first scrape.",
        labels=["region", "node"],
    )
    for region, names in enumerate(desk.plan.node_names):
        for rank, name in enumerate(names):
            counter.add_metric([str(region), name], desk.rejections.totals[region, rank])
    return counter


def _collect_upkeep_metrics(desk: Desk) -> Iterator[Metric]:
    yield InfoMetricFamily(
        "gammamesh_build",
        "The running release.",
        {"version": RELEASE, "protocol_version": str(PROTOCOL_VERSION)},
    )
    yield GaugeMetricFamily(
        "gammamesh_refused_peers",
        "Replicas that this desk refuses for their protocol version.",
        len(desk.link.describe_refusals(desk.clock.get_now())),
    )
    yield GaugeMetricFamily(
        "gammamesh_last_backup_timestamp_seconds",
        "When the newest backup began, or 0.",
        desk.store.backup_time or 0,
    )
    expiries = GaugeMetricFamily(
        "gammamesh_certificate_expiry_timestamp_seconds",
        "When the first certificate of a file that this desk has loaded expires.",
        labels=["option"],
    )
    for option, expires_at in desk.options.certificate_expiries.items():
        expiries.add_metric([option], expires_at)
    yield expiries


def _collect_desk_metrics(desk: Desk, statuses: Sequence[RegionStatusRecord]) -> Iterator[Metric]:
    incidents = desk.incidents.open_incidents.values()
    waits_s = [time.time() - item.attention_at for item in incidents if item.attention_at]
    yield CounterMetricFamily(
        "gammamesh_decisions", "Decisions in the mirror.", sum(item.sequence for item in statuses)
    )
    states = Counter(incident.state for incident in incidents)
    gauge = GaugeMetricFamily("gammamesh_incidents", "Open incidents.", labels=["state"])
    gauge.add_metric(["active"], states["active"])
    gauge.add_metric(["signal_lost"], states["signal_lost"])
    yield gauge
    for name, description, value in (
        ("unacknowledged_incidents", "Incidents that need attention.", len(waits_s)),
        ("unacknowledged_age_seconds", "Age of the oldest of those.", max(waits_s, default=0)),
        ("escalated_incidents", "Those that are overdue.", sum(i.escalated for i in incidents)),
        ("open_inspections", "Open inspection items.", len(desk.inspections.list_items())),
        ("webhook_pending", "Undelivered notifications.", len(desk.outbox.pending_keys)),
        ("tak_failed", "1 while TAK gets no markers.", bool(desk.tak and desk.tak.last_error)),
        ("missing_attachments", "Files not on this disk.", len(desk.attachments.missing_digests)),
        ("unreachable_peers", "Other desks down.", sum(bool(p.last_error) for p in desk.peers)),
        ("storage_failed", "1 while writes fail.", desk.store.write_error is not None),
        ("link_limit_bytes_per_second", "Each radio's budget.", desk.config.radio.bytes_per_s),
    ):
        yield GaugeMetricFamily(f"gammamesh_{name}", description, value)
