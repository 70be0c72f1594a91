"""Questions about a set of decision logs."""

import math
from collections.abc import Iterable, Iterator

import numpy as np
from numpy.typing import NDArray

from gammamesh.evaluation.matching import MAX_MATCH_DISTANCE_M, compute_match_distance
from gammamesh.model.decision import Decision, Reason, Source, Verdict
from gammamesh.simulator.ground_truth.scenario import SourceTruth


def measure_error(source: Source, truth: SourceTruth, time_s: int) -> float:
    return math.dist((source.x_m, source.y_m), truth.get_position(time_s + 0.5))


class History:
    """The decisions of several regions, ordered by time."""

    def __init__(self, decisions: Iterable[Decision] = ()) -> None:
        self.decisions: list[Decision] = []
        self.extend(decisions)

    def extend(self, decisions: Iterable[Decision]) -> None:
        self.decisions += sorted(decisions, key=lambda decision: decision.time_s)

    def iterate_sources(self) -> Iterator[tuple[Decision, Source]]:
        for decision in self.decisions:
            for source in decision.sources:
                yield decision, source

    def find_alarm(
        self, truth: SourceTruth, max_distance_m: float = MAX_MATCH_DISTANCE_M
    ) -> tuple[Decision, Source] | None:
        """Return the first report that matches `truth` after it appeared."""
        for decision, source in self.iterate_sources():
            limit_m = compute_match_distance(source.radius_m, max_distance_m)
            is_near = measure_error(source, truth, decision.time_s) <= limit_m
            if is_near and decision.time_s >= truth.start_s:
                return decision, source
        return None

    def measure_delay(
        self, truth: SourceTruth, max_distance_m: float = MAX_MATCH_DISTANCE_M
    ) -> int | None:
        """Return the seconds from the appearance to the end of the deciding second."""
        alarm = self.find_alarm(truth, max_distance_m)
        return None if alarm is None else alarm[0].time_s + 1 - truth.start_s

    def get_standing(self, time_s: int) -> dict[int, Decision]:
        """Return each region's newest decision at `time_s`."""
        return {d.region: d for d in self.decisions if d.time_s <= time_s}

    def list_open_sources(self, time_s: int) -> list[Source]:
        """Return the newest report of each incident that is open, and not merged, at `time_s`."""
        standing = sorted(self.get_standing(time_s).values(), key=lambda decision: decision.time_s)
        sources = {source.incident: source for d in standing for source in d.sources}
        return [source for source in sources.values() if source.merged_into is None]

    def list_incidents(self) -> list[tuple[Decision, Source]]:
        """Return the first report of each incident that was never merged into another."""
        merged = {source.incident for _, source in self.iterate_sources() if source.merged_into}
        reports: dict[str, tuple[Decision, Source]] = {}
        for decision, source in self.iterate_sources():
            if source.incident not in merged:
                reports.setdefault(source.incident, (decision, source))
        return list(reports.values())

    def count_suspicions(self) -> int:
        """Return how often a region entered the reason `suspect`."""
        reasons: dict[int, Reason] = {}
        count = 0
        for decision in self.decisions:
            count += decision.reason == Reason.SUSPECT != reasons.get(decision.region)
            reasons[decision.region] = decision.reason
        return count

    def mark_verdict(
        self, region: int, verdict: Verdict, first_s: int, end_s: int
    ) -> NDArray[np.bool_]:
        """Return, for each second of [first_s, end_s), whether `verdict` stood in `region`."""
        decisions = [decision for decision in self.decisions if decision.region == region]
        starts_s = np.clip([first_s, *(d.time_s for d in decisions), end_s], first_s, end_s)
        return np.repeat([False, *(d.verdict == verdict for d in decisions)], np.diff(starts_s))

    def measure_time_to_clear(self, region: int, first_s: int, end_s: int) -> int | None:
        is_clear = self.mark_verdict(region, Verdict.CLEAR, first_s, end_s)
        return int(is_clear.argmax()) + 1 if is_clear.any() else None
