"""A history, regrouped by region."""

import math
from bisect import bisect_left
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import accumulate
from typing import NamedTuple, TypeVar

import numpy as np

from gammamesh.evaluation.history.events import (
    Decision,
    DecisionRead,
    Event,
    Fault,
    Health,
    HealthRead,
    Status,
    StatusRead,
)
from gammamesh.evaluation.history.files import History
from gammamesh.evaluation.history.outages import Outages, find_outages
from gammamesh.evaluation.history.tables import ReplicaLog, Stamps, unpack_keys

EventType = TypeVar("EventType", bound=Event)


class SeenStatus(NamedTuple):
    read: StatusRead
    status: Status

    def __str__(self) -> str:
        read, status = self
        return (
            f"region {status.region}: {read.reader} read {status.verdict} ({status.reason}), "
            f"sequence {status.sequence}, from desk {read.desk} "
            f"between {read.start_s:.2f} and {read.end_s:.2f} s"
        )


class RunningMaximum:
    """The highest of the values that were known before a given time."""

    def __init__(self, timed_values: Iterable[tuple[float, int]]) -> None:
        ordered = sorted(timed_values)
        self._times_s = [time_s for time_s, _ in ordered]
        self._maxima = list(accumulate((value for _, value in ordered), max, initial=0))

    def get_maximum(self, before_s: float) -> int:
        return self._maxima[bisect_left(self._times_s, before_s)]


@dataclass
class RegionView:
    """`decisions` and `arrivals_s` (at the first desk) are keyed by sequence.

    `statuses` and `healths` are in the order in which their requests began.
    """

    region: int
    stamps: Stamps
    logs: dict[int, ReplicaLog]
    outages: Outages
    decisions: dict[int, Decision] = field(default_factory=dict)
    arrivals_s: dict[int, float] = field(default_factory=dict)
    statuses: list[SeenStatus] = field(default_factory=list)
    healths: list[tuple[HealthRead, Health]] = field(default_factory=list)


def list_events(history: History, event_type: type[EventType]) -> list[EventType]:
    return [event for event in history.events if isinstance(event, event_type)]


def build_views(history: History) -> list[RegionView]:
    manifest, faults = history.manifest, list_events(history, Fault)
    owners = np.array(manifest.detector_regions)[unpack_keys(history.stamps.keys)[0]]
    order = np.argsort(owners, kind="stable")
    region_count = len(manifest.node_names)
    rows = np.split(order, np.searchsorted(owners[order], range(1, region_count)))
    views = [
        RegionView(
            region,
            history.stamps.select_rows(rows[region]),
            history.logs.get(region, {}),
            find_outages(manifest, faults, region),
        )
        for region in range(region_count)
    ]
    for decision in list_events(history, Decision):
        views[decision.region].decisions.setdefault(decision.sequence, decision)
    for page in list_events(history, DecisionRead):
        for receipt in page.receipts:
            arrivals_s = views[receipt.region].arrivals_s
            earlier_s = arrivals_s.get(receipt.sequence, math.inf)
            arrivals_s[receipt.sequence] = min(earlier_s, receipt.received_s)
    for read in sorted(list_events(history, StatusRead), key=lambda read: read.start_s):
        for status in read.statuses:
            views[status.region].statuses.append(SeenStatus(read, status))
    for report in sorted(list_events(history, HealthRead), key=lambda read: read.start_s):
        for health in report.regions:
            views[health.region].healths.append((report, health))
    return views
