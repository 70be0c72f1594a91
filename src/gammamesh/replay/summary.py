"""Accumulates a replay's decisions and health. Memory grows only with what happens in it."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from datetime import UTC, tzinfo
from operator import attrgetter
from typing import NamedTuple

import numpy as np

from gammamesh.model.decision import RISE_TOLERANCE_S, Decision, Source, UnverifiedItem, Verdict
from gammamesh.model.site import RegionLayout
from gammamesh.model.status import EngineHealth
from gammamesh.model.tolerances import is_displaced
from gammamesh.replay.conditions import ConditionLog
from gammamesh.replay.spans import Span, clip_spans, count_seconds, merge_spans

MAX_BIN_COUNT = 900
MAX_TRACK_POINT_COUNT = 256
UNWATCHED = "unwatched"
SEVERITIES = (Verdict.CLEAR, Verdict.UNDECIDED, UNWATCHED, Verdict.ALARM)
MIN_SUSPECT_S = 60
"""A suspicion that ends sooner is chance, or the start of an alarm."""


class Suspect(NamedTuple):
    region: int
    x_m: float
    y_m: float
    span: Span


class TrackPoint(NamedTuple):
    time_s: int
    source: Source


@dataclass(slots=True)
class Incident:
    """`end_s` is None while a region lists it. `points` is thinned, and ends with the newest.

    `best` is the estimate with the highest lower bound of the strength. The first and the last may
    be of a row that held the source for a part of its seconds.
    """

    alarm_s: int
    first_region: int
    region: int
    points: list[TrackPoint]
    best: Source
    end_s: int | None = None
    regions: set[int] = field(default_factory=set)
    min_step_s: int = 1

    @property
    def source(self) -> Source:
        return self.points[-1].source

    @property
    def has_moved(self) -> bool:
        return is_displaced(self.points[0].source, self.source)

    def add_point(self, point: TrackPoint) -> None:
        self.best = max(point.source, self.best, key=attrgetter("strength_low_cps", "statistic"))
        points = self.points
        if len(points) > 1 and points[-1].time_s - points[-2].time_s < self.min_step_s:
            points.pop()
        points.append(point)
        if len(points) > MAX_TRACK_POINT_COUNT:
            points[:-1] = points[:-1:2]
            self.min_step_s = (point.time_s - self.alarm_s) // len(points)

    def has_split(self, source: Source, opened: Sequence[Source]) -> bool:
        """Return whether `best` was a fit to both the next estimate `source` and some of `opened`.

        It then held until those were listed, and their strengths make up for what it loses.
        """
        best = self.best
        parts = [item for item in opened if item.onset_s <= best.last_s + RISE_TOLERANCE_S]
        if not (parts and self.points):
            return False
        total_cps = sum(item.strength_high_cps for item in (source, *parts))
        return best.strength_low_cps <= min(self.source.strength_high_cps, total_cps)


class ReplaySummary:
    """Covers the seconds [`start_s`, `end_s`). Call `finish` after the last decision.

    `severities` [regions, bins] holds the highest index in SEVERITIES that stood in each bin, and
    `rain_fractions` the highest sampled rise of any region, or NaN. `verdict_seconds` and
    `undecided_seconds` (by cause, or else reason) sum over regions. `unwatched_spans` has the
    regions that were ever unwatched. Times are shown in `zone`, or as the files have them if it is
    None.
    """

    def __init__(
        self,
        layouts: Sequence[RegionLayout],
        start_s: int,
        end_s: int,
        conditions: ConditionLog,
        zone: tzinfo | None = UTC,
    ) -> None:
        self.layouts, self.conditions, self.zone = layouts, conditions, zone
        self.start_s, self.end_s = start_s, end_s
        bin_count = min(MAX_BIN_COUNT, end_s - start_s)
        self.severities = np.zeros((len(layouts), bin_count), np.int8)
        self.rain_fractions = np.full(bin_count, np.nan)
        self.verdict_seconds: Counter[Verdict] = Counter()
        self.undecided_seconds: Counter[str] = Counter()
        self.incidents: dict[str, Incident] = {}
        self.last_decisions: dict[int, Decision] = {}
        self.last_health: dict[int, EngineHealth] = {}
        self.unwatched_spans: dict[int, list[Span]] = {}
        self._spans: dict[Verdict, list[Span]] = {Verdict.UNDECIDED: [], Verdict.ALARM: []}
        self._suspects: dict[int, list[Suspect]] = {layout.region: [] for layout in layouts}

    def add_decision(self, decision: Decision) -> None:
        region, time_s = decision.region, decision.time_s
        self._close_verdict(region, time_s)
        previous = self.last_decisions.get(region)
        self.last_decisions[region] = decision
        if decision.sources:  # An alarm that is superseded within its second still shows.
            self.severities[region, self._get_bin(time_s)] = SEVERITIES.index(Verdict.ALARM)
        opened = [item for item in decision.sources if item.incident not in self.incidents]
        for source in decision.sources:
            incident = self.incidents.setdefault(
                source.incident, Incident(time_s, region, region, [], source)
            )
            if incident.has_split(source, opened):
                incident.best = source
            incident.add_point(TrackPoint(time_s, source))
            incident.regions.add(region)
            incident.region, incident.end_s = region, None
        listed = {source.incident for source in decision.sources}
        for source in previous.sources if previous else ():
            if source.incident not in listed:
                incident = self.incidents[source.incident]
                incident.regions.discard(region)
                incident.end_s = None if incident.regions else time_s

    def add_health(self, region: int, time_s: int, health: EngineHealth) -> None:
        self.last_health[region] = health
        index = self._get_bin(time_s)
        self.rain_fractions[index] = np.fmax(self.rain_fractions[index], health.rain_fraction)
        self.conditions.add_health(region, time_s, health)

    def finish(self) -> None:
        self.conditions.finish(self.end_s)
        for region, log in enumerate(self.conditions.unwatched_logs):
            self._close_verdict(region, self.end_s)
            spans = merge_spans([*log.list_spans(), *self.conditions.outages])
            for span in clip_spans(spans, self.start_s):
                self.unwatched_spans.setdefault(region, []).append(span)
                self._mark_bins(region, span, UNWATCHED)

    def is_unwatched_at_end(self, region: int) -> bool:
        return any(span.last_s == self.end_s - 1 for span in self.unwatched_spans.get(region, ()))

    def list_unverified_items(self) -> list[tuple[int, UnverifiedItem]]:
        """Return (region, item) for the items that stand at the end."""
        decisions = sorted(self.last_decisions.items())
        return [(region, item) for region, decision in decisions for item in decision.unverified]

    def count_site_seconds(self) -> dict[str, int]:
        """Return the seconds in which some region was unwatched, and those of each worst verdict.

        An alarm also counts while a region is unwatched, except in an outage of the whole site.
        """
        outages = clip_spans(self.conditions.outages, self.start_s)
        unwatched = [span for spans in self.unwatched_spans.values() for span in spans]
        alarms, undecided = self._spans[Verdict.ALARM], self._spans[Verdict.UNDECIDED]
        severe_s = count_seconds(unwatched + alarms)
        unclear_s = count_seconds(unwatched + alarms + undecided)
        return {
            UNWATCHED: count_seconds(unwatched),
            Verdict.ALARM: count_seconds(alarms + outages) - count_seconds(outages),
            Verdict.UNDECIDED: unclear_s - severe_s,
            Verdict.CLEAR: self.end_s - self.start_s - unclear_s,
        }

    def measure_blind_share(self) -> float:
        """Return the blind share of the regions' area at the end."""
        bounds_m = np.array([self.layouts[region].bounds_m for region in self.last_health])
        if not len(bounds_m):
            return 1.0
        areas_m2 = (bounds_m[:, 2:] - bounds_m[:, :2]).clip(1).prod(axis=1)
        fractions = [health.blind_fraction for health in self.last_health.values()]
        return float(np.average(fractions, weights=areas_m2))

    def list_suspects(self) -> list[Suspect]:
        """Return the suspicions that lasted, or that stand at the end, in time order."""
        suspects = (
            item
            for items in self._suspects.values()
            for item in items
            if item.span.last_s - item.span.first_s + 1 >= MIN_SUSPECT_S
            or item.span.last_s == self.end_s - 1
        )
        return sorted(suspects, key=lambda item: item.span)

    def _add_suspect(self, region: int, point_m: tuple[float, float], span: Span) -> None:
        suspects = self._suspects[region]
        if suspects and suspects[-1].span.last_s + 1 == span.first_s:
            span = Span(suspects.pop().span.first_s, span.last_s)
        suspects.append(Suspect(region, *point_m, span))

    def _close_verdict(self, region: int, end_s: int) -> None:
        """Count the region's standing verdict, which is undecided before its first decision."""
        last = self.last_decisions.get(region)
        first_s = max(last.time_s if last else 0, self.start_s)
        duration_s = min(end_s, self.end_s) - first_s
        if duration_s <= 0:
            return
        verdict = last.verdict if last else Verdict.UNDECIDED
        self.verdict_seconds[verdict] += duration_s
        span = Span(first_s, first_s + duration_s - 1)
        if verdict in self._spans:
            self._spans[verdict].append(span)
        if last is not None and last.suspect_m is not None:
            self._add_suspect(region, last.suspect_m, span)
        if verdict is Verdict.UNDECIDED:
            self.undecided_seconds[(last.cause or last.reason) if last else "startup"] += duration_s
        self._mark_bins(region, span, verdict)

    def _mark_bins(self, region: int, span: Span, state: str) -> None:
        bins = self.severities[region, self._get_bin(span.first_s) : self._get_bin(span.last_s) + 1]
        np.maximum(bins, SEVERITIES.index(state), out=bins)

    def _get_bin(self, time_s: int) -> int:
        bin_count = len(self.rain_fractions)
        index = (time_s - self.start_s) * bin_count // (self.end_s - self.start_s)
        return min(max(index, 0), bin_count - 1)
