"""The report of a shift or a month: its incidents, the responses, and how regions were watched."""

import asyncio
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from datetime import datetime
from typing import get_args
from zoneinfo import ZoneInfo

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gammamesh.desk.documents.incident_facts import Category, IncidentFacts, Outcome
from gammamesh.desk.service import Desk
from gammamesh.desk.types.records import IncidentCause
from gammamesh.desk.types.schema import InspectionItem
from gammamesh.desk.types.watch_log import STATES, sum_durations

NO_CAUSE = "not_stated"
UNRECORDED = "unrecorded"


class Delays(Struct):
    """Over the `count` incidents for which it has happened. It is still due for `pending_count`."""

    count: int
    pending_count: int
    median_s: float | None
    p95_s: float | None
    max_s: float | None


class ThreatEntry(Struct, kw_only=True):
    incident: str
    opened_at: float
    location_text: str
    is_resolved: bool
    cause: IncidentCause | None
    nuclide: str | None
    dose_rate_usv_h: float | None
    container: str | None


class IncidentSummary(Struct, kw_only=True):
    """The incidents of one category. `by_place` has each place's counts by cause."""

    count: int
    open_count: int
    escalated_count: int
    by_outcome: dict[Outcome, int]
    by_cause: dict[str, int]
    by_class: dict[str, int]
    by_place: dict[str, dict[str, int]]
    by_day: dict[str, int]
    by_known_source: dict[str, int]
    delays: dict[str, Delays]
    threats: list[ThreatEntry]


class FaultEntry(Struct):
    """A detector's inspection items that opened in the period. `description` is the last one's."""

    detector: str
    location_text: str
    description: str
    count: int
    open_count: int


class PeriodReport(Struct, kw_only=True):
    """Shares are of the period up to `created_at`, and add up to 1.

    This desk may lack incidents of `incomplete_regions`, and records of `unreachable_peers`.
    """

    site_name: str
    desk: int
    created_at: float
    from_at: float
    to_at: float
    time_zone: str
    incomplete_regions: list[int]
    unreachable_peers: list[str]
    incidents: dict[Category, IncidentSummary]
    site_shares: dict[str, float]
    region_shares: list[dict[str, float]]
    faults: list[FaultEntry]


async def build_report(
    desk: Desk, facts: Sequence[IncidentFacts], from_at: float, to_at: float, zone: ZoneInfo
) -> PeriodReport:
    """`facts` are of the period's incidents, oldest first. Both its ends may be infinite."""
    created_at = await desk.record_statuses()
    if from_at == -math.inf:
        opening_times = (item.incident.opened_at for item in facts[:1])
        from_at = min(desk.watch_log.first_at, to_at, created_at, *opening_times)
    to_at = max(from_at, created_at) if to_at == math.inf else to_at
    segments = await desk.watch_log.read_segments(from_at, to_at)
    items = [i for i in desk.inspections.list_items(True) if from_at <= i.opened_at < to_at]
    incomplete_regions = desk.statuses.list_incomplete_regions()
    unreachable_peers = [peer.url for peer in desk.list_peers() if not peer.is_reachable]

    def summarize_period() -> PeriodReport:
        end_at = min(to_at, created_at)
        durations_s = sum_durations(segments, len(desk.plan.layouts), from_at, end_at)
        return PeriodReport(
            site_name=desk.config.desk.site_name,
            desk=desk.plan.desk_index,
            created_at=created_at,
            from_at=from_at,
            to_at=to_at,
            time_zone=zone.key,
            incomplete_regions=incomplete_regions,
            unreachable_peers=unreachable_peers,
            incidents={
                name: _summarize_incidents([item for item in facts if item.category == name], zone)
                for name in get_args(Category)
            },
            site_shares=_compute_shares(durations_s.mean(0), end_at - from_at),
            region_shares=[_compute_shares(row, end_at - from_at) for row in durations_s],
            faults=_summarize_faults(items),
        )

    return await asyncio.to_thread(summarize_period)


def _compute_shares(durations_s: NDArray[np.float64], period_s: float) -> dict[str, float]:
    shares = durations_s / period_s if period_s > 0 else np.zeros_like(durations_s)
    values = zip((*STATES, UNRECORDED), (*shares, max(0.0, 1 - shares.sum())), strict=True)
    return {name: round(float(share), 7) for name, share in values}


def _get_cause(facts: IncidentFacts) -> str:
    """Without a stated cause, the outcome is one if it explains the source."""
    is_explained = facts.outcome in ("known_source", "accepted")
    return facts.incident.cause or (facts.outcome if is_explained else NO_CAUSE)


def _count_values(values: Iterable[str]) -> dict[str, int]:
    """Return the most frequent first, and then in alphabetical order."""
    return dict(sorted(Counter(values).items(), key=lambda item: (-item[1], item[0])))


def _summarize_incidents(facts: Sequence[IncidentFacts], zone: ZoneInfo) -> IncidentSummary:
    causes_by_place: defaultdict[str, list[str]] = defaultdict(list)
    for item in facts:
        place = item.incident.place or f"Region {item.incident.region}"
        causes_by_place[place].append(_get_cause(item))
    places = sorted(causes_by_place, key=lambda place: (-len(causes_by_place[place]), place))
    outcomes = Counter(item.outcome for item in facts)
    days = (datetime.fromtimestamp(item.incident.opened_at, zone).date() for item in facts)
    alarms = [
        item
        for item in facts
        if item.outcome != "known_source" or item.acknowledgement_delay_s is not None
    ]
    return IncidentSummary(
        count=len(facts),
        open_count=sum(item.incident.state != "closed" for item in facts),
        escalated_count=sum(item.is_escalated for item in facts),
        by_outcome={name: outcomes[name] for name in get_args(Outcome)},
        by_cause=_count_values(map(_get_cause, facts)),
        by_class=_count_values(
            found.source_class.value for i in facts if (found := i.incident.identification)
        ),
        by_place={place: _count_values(causes_by_place[place]) for place in places},
        by_day={day.isoformat(): count for day, count in sorted(Counter(days).items())},
        by_known_source=_count_values(filter(None, (i.incident.known_source for i in facts))),
        delays={
            "acknowledgement": _summarize_delays([i.acknowledgement_delay_s for i in alarms]),
            "arrival": _summarize_delays([i.arrival_delay_s for i in facts if i.is_dispatched]),
            "closing": _summarize_delays([item.closing_delay_s for item in alarms]),
        },
        threats=[_build_threat(item) for item in facts if item.outcome == "threat"],
    )


def _summarize_delays(delays_s: Sequence[float | None]) -> Delays:
    """The 95th percentile is the smallest delay that at least 95% do not exceed."""
    known_s = sorted(round(item, 1) for item in delays_s if item is not None)
    pending_count = len(delays_s) - len(known_s)
    if not known_s:
        return Delays(0, pending_count, None, None, None)
    p95_s = known_s[math.ceil(len(known_s) * 95 / 100) - 1]
    median_s = round(statistics.median(known_s), 2)
    return Delays(len(known_s), pending_count, median_s, p95_s, known_s[-1])


def _build_threat(facts: IncidentFacts) -> ThreatEntry:
    incident = facts.incident
    return ThreatEntry(
        incident=incident.incident,
        opened_at=incident.opened_at,
        location_text=incident.location_text,
        is_resolved=incident.disposition == "resolved",
        cause=incident.cause,
        nuclide=incident.nuclide,
        dose_rate_usv_h=incident.dose_rate_usv_h,
        container=incident.container,
    )


def _summarize_faults(items: Iterable[InspectionItem]) -> list[FaultEntry]:
    entries: dict[str, FaultEntry] = {}
    for item in sorted(items, key=lambda item: (item.opened_at, item.id)):
        entry = entries.setdefault(item.detector, FaultEntry(item.detector, "", "", 0, 0))
        entry.location_text, entry.description = item.location_text, item.description
        entry.count += 1
        entry.open_count += item.closed_by is None
    return sorted(entries.values(), key=lambda entry: (-entry.count, entry.detector))
