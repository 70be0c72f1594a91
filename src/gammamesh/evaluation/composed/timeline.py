"""What readers saw in each second of a trace, and which emitter each incident describes."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray
from scipy.cluster.hierarchy import DisjointSet

from gammamesh.engine import CellClass
from gammamesh.evaluation.composed.runner import Trace
from gammamesh.evaluation.matching import compute_match_distance
from gammamesh.model.decision import Source, Verdict
from gammamesh.simulator.composed.composer import find_region
from gammamesh.simulator.composed.events import Emitter, Outage, Point, Scenario

MAX_MATCH_DISTANCE_M = 250.0
"""Campaigns also place sources in blind cells and at the site's edge, where circles are wide."""

Mask = NDArray[np.bool_]


@dataclass(frozen=True)
class Report:
    """One region's listing of an incident from `first_s` until `end_s`."""

    first_s: int
    end_s: int
    source: Source
    emitter: Emitter | None


@dataclass
class Incident:
    """All reports of one incident id, in time order."""

    reports: list[Report] = field(default_factory=list)
    is_merged: bool = False

    @property
    def first_s(self) -> int:
        return self.reports[0].first_s

    @property
    def end_s(self) -> int:
        return max(report.end_s for report in self.reports)

    @property
    def position_m(self) -> Point:
        """The position in the first report."""
        return self.reports[0].source.x_m, self.reports[0].source.y_m

    @property
    def emitter(self) -> Emitter | None:
        """The first emitter that a report describes."""
        return next((report.emitter for report in self.reports if report.emitter), None)


class Timeline:
    """`is_clear[region, second]` is false in an outage, where a region reads `undecided`."""

    def __init__(self, scenario: Scenario, trace: Trace) -> None:
        self.scenario, self.trace = scenario, trace
        self.emitters = scenario.list_events(Emitter)
        self.is_clear = np.zeros((len(scenario.layouts), scenario.end_s), bool)
        self.incidents: dict[str, Incident] = defaultdict(Incident)
        self._merges = DisjointSet()
        merged_ids = set()
        end_times_s = dict.fromkeys(range(len(scenario.layouts)), scenario.end_s)
        for decision in reversed(trace.decisions):
            first_s, end_s = decision.time_s, end_times_s[decision.region]
            end_times_s[decision.region] = first_s
            self.is_clear[decision.region, first_s:end_s] = decision.verdict is Verdict.CLEAR
            for source in decision.sources:
                self._merges.add(source.incident)
                if source.merged_into is None:
                    report = Report(first_s, end_s, source, self._match_emitter(source, first_s))
                    self.incidents[source.incident].reports.append(report)
                else:
                    merged_ids.add(source.incident)
                    self._merges.add(source.merged_into)
                    self._merges.merge(source.incident, source.merged_into)
        for incident_id, incident in self.incidents.items():
            incident.reports.sort(key=lambda report: (report.first_s, report.end_s))
            incident.is_merged = incident_id in merged_ids
        for outage in scenario.list_events(Outage):
            self.is_clear[outage.region, outage.first_s : outage.end_s] = False

    def get_region(self, emitter: Emitter) -> int:
        region = find_region(self.scenario.layouts, emitter.position_m)
        assert region is not None
        return region

    def get_initial_class(self, emitter: Emitter) -> CellClass:
        return self.trace.cell_classes[emitter][0][1]

    def get_cell_classes(self, emitter: Emitter, times_s: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return the class of the emitter's cell in the first sample at or after each time."""
        sample_times_s, classes = np.array(self.trace.cell_classes[emitter]).T
        return np.asarray(classes[sample_times_s.searchsorted(times_s).clip(max=len(classes) - 1)])

    def list_reports(self, emitter: Emitter) -> list[Report]:
        """Return the reports that describe `emitter`, in time order."""
        reports = [r for i in self.incidents.values() for r in i.reports if r.emitter == emitter]
        return sorted(reports, key=lambda report: report.first_s)

    def compute_alarm_mask(self, emitter: Emitter) -> Mask:
        """Return the seconds in which any region has an open incident for `emitter`."""
        is_open = np.zeros(self.scenario.end_s, bool)
        for report in self.list_reports(emitter):
            is_open[report.first_s : report.end_s] = True
        return is_open

    def count_open_incidents(self, emitter: Emitter | None) -> NDArray[np.int64]:
        """Return the number of ids that any region lists for `emitter`, in each second."""
        counts = np.zeros(self.scenario.end_s, np.int64)
        for incident in self.incidents.values():
            is_open = np.zeros(self.scenario.end_s, bool)
            for report in incident.reports:
                is_open[report.first_s : report.end_s] |= report.emitter == emitter
            counts += is_open
        return counts

    def list_incidents(self, emitter: Emitter | None) -> list[Incident]:
        """Return the incidents of `emitter`, or those of no emitter, in time order."""
        incidents = [i for i in self.incidents.values() if i.emitter == emitter]
        return sorted(incidents, key=lambda incident: incident.first_s)

    def are_merged(self, incident_id: str, other_id: str) -> bool:
        """Return whether the ids are equal or a chain of merges joins them."""
        return bool(self._merges.connected(incident_id, other_id))

    def count_distinct_incidents(self, emitter: Emitter | None) -> int:
        """Return the number of incidents of `emitter`. Merged ones count once."""
        incidents = self.incidents
        return len({self._merges[key] for key in incidents if incidents[key].emitter == emitter})

    def list_false_alarms(self) -> list[Incident]:
        """Return the first incident of each merged group that describes no emitter."""
        groups: dict[str, list[Incident]] = defaultdict(list)
        for incident_id, incident in self.incidents.items():
            groups[self._merges[incident_id]].append(incident)
        return [
            min(group, key=lambda incident: incident.first_s)
            for group in groups.values()
            if not any(incident.emitter for incident in group)
        ]

    def _match_emitter(self, source: Source, time_s: int) -> Emitter | None:
        """Return the emitter whose path until `time_s` is nearest to `source`, if near enough."""
        nearest = None
        limit_m = compute_match_distance(source.radius_m, MAX_MATCH_DISTANCE_M)
        for emitter in self.emitters:
            if emitter.first_s <= time_s:
                times_s = np.arange(emitter.first_s, min(time_s, emitter.rest_s) + 1)
                offsets_m = emitter.compute_positions(times_s) - (source.x_m, source.y_m)
                distance_m = float(np.linalg.norm(offsets_m, axis=1).min())
                if distance_m <= limit_m:
                    nearest, limit_m = emitter, distance_m
        return nearest


def measure_error(source: Source, emitter: Emitter) -> float:
    """Return the distance in meters from `source` to the emitter's final position."""
    return math.dist((source.x_m, source.y_m), emitter.position_m)


def find_long_run(mask: Mask, max_length: int) -> int | None:
    """Return the index at which `mask` first begins more than `max_length` true values in a row."""
    starts, ends = np.flatnonzero(np.diff(mask, prepend=False, append=False)).reshape(-1, 2).T
    long_starts = starts[ends - starts > max_length]
    return int(long_starts[0]) if len(long_starts) else None
