"""Prometheus metrics, computed at each scrape."""

import time
from collections import Counter
from collections.abc import Callable, Iterator, Sequence

from prometheus_client import CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from gammamesh.desk.health import IMPAIRED_STATES, build_desk_health
from gammamesh.desk.schema import RegionHealthRecord, RegionStatusRecord
from gammamesh.desk.service import Desk
from gammamesh.model.decision import Reason, Verdict

REGION_GAUGES: dict[
    str, tuple[str, Callable[[RegionStatusRecord, RegionHealthRecord], float | None]]
] = {
    "unwatched": ("1 during an outage that outlasts a failover.", lambda s, _: s.is_unwatched),
    "scoring_failed": ("1 while the engine fails.", lambda s, _: s.reason is Reason.SCORING_FAULT),
    "excluded_strength_cps": ("Weakest excluded strength.", lambda s, _: s.excluded_strength_cps),
    "evidence_age_seconds": ("Age of the newest evidence.", lambda s, _: s.evidence_age_s),
    "confirmed_age_seconds": ("Age of the quorum's confirmation.", lambda s, _: s.confirmed_age_s),
    "covered_ratio": ("Covered share of the area.", lambda s, _: s.covered_fraction),
    "calibration_ratio": ("Calibration progress.", lambda _, h: h.calibration_fraction),
    "missing_archive_entries": (
        "Entries that archive repair has yet to copy.",
        lambda _, h: sum(node.missing_archive_count for node in h.nodes),
    ),
    "rain_ratio": ("Rise of the background in rain.", lambda _, h: h.rain_fraction),
    "silent_detectors": ("Detectors that send nothing.", lambda _, h: len(h.silent_detectors)),
    "bad_clocks": (
        "Detectors and nodes whose clocks are wrong.",
        lambda _, h: len(h.bad_clock_detectors) + sum(node.has_bad_clock for node in h.nodes),
    ),
    "dropped_halos": (
        "Adjacent regions whose border readings are missing or out of time sync.",
        lambda _, h: len(h.dropped_halo_regions),
    ),
    "impaired_nodes": (
        "Fusion nodes that are down or catching up.",
        lambda _, h: sum(node.state in IMPAIRED_STATES for node in h.nodes),
    ),
    "link_bytes_per_second": (
        "Load of the leader's busiest link.",
        lambda _, h: h.busiest_link_bytes_per_s,
    ),
    "pending_readings": ("Readings that await commit.", lambda _, h: h.pending_reading_count),
    "rejected_frames": (
        "Frames that the leader has rejected since it started.",
        lambda _, h: h.rejected_frame_count,
    ),
}


class Snapshot(Collector):
    """Metrics taken on the event loop, so that a worker thread can format them."""

    def __init__(self, desk: Desk, statuses: Sequence[RegionStatusRecord]) -> None:
        self._statuses = statuses
        self._health = build_desk_health(desk).regions
        self._desk_metrics = list(_collect_desk_metrics(desk, statuses))

    def collect(self) -> Iterator[Metric]:
        yield from self._desk_metrics
        verdicts = GaugeMetricFamily(
            "gammamesh_region_status", "1 for the status now.", labels=["region", "verdict"]
        )
        for status in self._statuses:
            for verdict in Verdict:
                verdicts.add_metric([str(status.region), verdict], status.verdict is verdict)
        yield verdicts
        for name, (description, get_value) in REGION_GAUGES.items():
            gauge = GaugeMetricFamily(f"gammamesh_region_{name}", description, labels=["region"])
            for status, health in zip(self._statuses, self._health, strict=True):
                if (value := get_value(status, health)) is not None:
                    gauge.add_metric([str(status.region)], value)
            yield gauge

    def format_text(self) -> bytes:
        registry = CollectorRegistry()
        registry.register(self)
        ProcessCollector(registry=registry)
        return generate_latest(registry)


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
        ("webhook_pending", "Notices not yet delivered.", len(desk.outbox.pending_keys)),
        ("unreachable_peers", "Other desks down.", sum(bool(p.last_error) for p in desk.peers)),
        ("storage_failed", "1 while writes fail.", desk.store.write_error is not None),
        ("link_limit_bytes_per_second", "Each link's budget.", desk.config.radio.bytes_per_s),
    ):
        yield GaugeMetricFamily(f"gammamesh_{name}", description, value)
