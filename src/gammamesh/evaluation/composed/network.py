"""The nodes' `Scorer` under late data, outages, failovers and surveys, without the protocol."""

import math
from collections.abc import Sequence
from itertools import pairwise, product

import numpy as np
from msgspec.structs import replace

from gammamesh.engine import RegionMonitor
from gammamesh.evaluation.composed.delivery import HALO_RETENTION_S, Delivery
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Acceptance, Decision, Source
from gammamesh.model.site import RegionLayout
from gammamesh.model.tolerances import compute_acceptance_limit_cps, compute_acceptance_radius_m
from gammamesh.planning.topology.geometry import measure_rectangle_distances
from gammamesh.protocol.codec.packed import (
    NO_READINGS,
    TIME_MASK,
    PackedReadings,
    join_readings,
    sort_readings,
    unpack_readings,
)
from gammamesh.region.scoring.engine_checkpoint import EngineCheckpoint
from gammamesh.region.scoring.scorer import LogSegment, Scorer
from gammamesh.simulator.composed.events import (
    CALIBRATION_S,
    SURVEY_RADIUS_M,
    Counts,
    Failover,
    Outage,
    Scenario,
    Survey,
)

CHECKPOINT_INTERVAL_S = 256
EXCHANGE_INTERVAL_S = 2
SHORT_BLOCK_S = 10
"""In blocks up to this long, neighbors exchange incidents every `EXCHANGE_INTERVAL_S`."""
VISIBLE_REACH = 2.0
"""As at the desk."""


class RegionLog:
    """A region's committed entries, as a `CommittedLog`. A decision's entry has no readings."""

    def __init__(self) -> None:
        self.entries: list[PackedReadings] = []
        self.decisions: list[Decision] = []
        self.time_s = CALIBRATION_S - 1

    def append_decision(self, decision: Decision) -> Decision:
        self.entries.append(NO_READINGS)
        self.decisions.append(replace(decision, log_index=len(self.entries)))
        return self.decisions[-1]

    def find_complete_s(self, span_s: tuple[int, int] | None = None) -> int:
        return 0

    def read_packed_readings(
        self, first_s: int, last_s: int, last_index: int | None = None
    ) -> PackedReadings:
        readings = join_readings(self.entries[:last_index])
        times_s = readings[0] & TIME_MASK
        return sort_readings(readings[:, (first_s <= times_s) & (times_s <= last_s)])

    def read_readings(
        self, first_s: int, last_s: int, last_index: int | None = None
    ) -> list[tuple[int, int, int]]:
        """What the `Scorer` of a reference engine up to 0.4.0 calls."""
        return unpack_readings(self.read_packed_readings(first_s, last_s, last_index))

    def read_segment(self, after_index: int) -> LogSegment:
        readings = join_readings(self.entries[after_index:])
        return LogSegment(readings, len(self.entries), self.time_s, True)


class ReplicaGroup:
    """One region's leader, and a follower for each leader change that is still to come."""

    def __init__(
        self, scenario: Scenario, layout: RegionLayout, config: DetectionConfig, state: bytes
    ) -> None:
        self.layout, self._config = layout, config
        self.log = RegionLog()
        self.pending_acceptances: list[Acceptance] = []
        region = layout.region
        self._outages = [e for e in scenario.list_events(Outage) if e.region == region]
        self._failovers = [e for e in scenario.list_events(Failover) if e.region == region]
        self._is_serving = True
        self._delivery = Delivery(scenario, layout)
        self._neighbor_sources: dict[int, tuple[Source, ...]] = {}
        self._checkpoint = EngineCheckpoint(
            state=state, log_index=0, time_s=self.log.time_s, sequence=0, decisions=()
        )
        self._checkpoint_times_s = {
            (event.first_s - 1) // CHECKPOINT_INTERVAL_S * CHECKPOINT_INTERVAL_S
            for event in self._failovers
            if event.is_restart
        }
        self._leader = self._start_scorer()
        self._leader.take_over([], self.log.time_s)
        self._followers = [self._start_scorer() for e in self._failovers if not e.is_restart]

    def get_monitor(self) -> RegionMonitor:
        """Return the leader's engine, whose cell classes `Scorer` does not expose."""
        (monitor,) = (v for v in vars(self._leader).values() if isinstance(v, RegionMonitor))
        return monitor

    def list_boundaries(self) -> set[int]:
        """Return the seconds with which a call of `process_counts` must begin."""
        outage_times_s = {time_s for e in self._outages for time_s in (e.first_s, e.end_s)}
        return outage_times_s | self._checkpoint_times_s | {e.first_s for e in self._failovers}

    def process_counts(self, first_s: int, site_counts: Counts) -> list[Decision]:
        log, sequence = self.log, len(self.log.decisions)
        own_readings, halo_readings = self._delivery.deliver_counts(first_s, site_counts)
        if first_s in self._checkpoint_times_s:
            self._checkpoint = self._leader.export_checkpoint(
                len(log.entries), log.time_s, sequence
            )
        for failover in self._failovers:
            if failover.first_s == first_s:
                is_restart = failover.is_restart
                self._leader = (
                    self._restart_scorer(first_s) if is_restart else self._followers.pop()
                )
                self._leader.take_over([], log.time_s)
        self._is_serving = not any(e.first_s <= first_s < e.end_s for e in self._outages)
        if not self._is_serving:
            return []
        for outage in self._outages:
            if outage.end_s == first_s:
                self._commit_decision(self._leader.declare_gap(outage.first_s, outage.end_s - 1))
        while self.pending_acceptances:
            if decision := self._leader.accept_background(self.pending_acceptances.pop(0)):
                self._commit_decision(decision)
        log.entries.append(own_readings)
        log.time_s = first_s + len(site_counts) - 1
        for scorer in (self._leader, *self._followers):
            scorer.add_halo_readings(halo_readings)
        for follower in self._followers:
            follower.follow_readings(own_readings, log.time_s)
        for decision in self._leader.score([own_readings], log.time_s):
            self._commit_decision(decision)
        return log.decisions[sequence:]

    def observe_neighbor(self, region: int, sources: tuple[Source, ...]) -> None:
        self._neighbor_sources[region] = sources
        for scorer in (self._leader, *self._followers):
            scorer.observe_neighbor(region, sources)

    def share_context(self, neighbors: "list[ReplicaGroup]") -> None:
        if self._is_serving and (context := self._leader.build_context()) is not None:
            for group in neighbors:
                for scorer in (group._leader, *group._followers):
                    scorer.observe_context(self.layout.region, context)

    def _commit_decision(self, decision: Decision) -> None:
        decision = self.log.append_decision(decision)
        for follower in self._followers:
            follower.follow_decision(decision)

    def _start_scorer(
        self, halo_readings: PackedReadings = NO_READINGS, previous: Scorer | None = None
    ) -> Scorer:
        """Return a scorer that has the checkpoint, and has applied the committed log after it."""
        log, checkpoint = self.log, self._checkpoint
        scorer = Scorer(self.layout, self._config, _raise_fault)
        scorer.load(checkpoint, log)
        for decision in log.decisions[checkpoint.sequence :]:
            scorer.follow_decision(decision)
        scorer.add_halo_readings(halo_readings)
        scorer.reports = list(previous.reports) if previous else []
        scorer.restore(len(log.decisions), log.time_s)
        return scorer

    def _restart_scorer(self, time_s: int) -> Scorer:
        """Like a node's `HaloJournal`, replay the halo that has arrived since the checkpoint."""
        first_s = self._checkpoint.time_s - HALO_RETENTION_S
        scorer = self._start_scorer(
            self._delivery.list_halo_readings(first_s, time_s), self._leader
        )
        for region, sources in self._neighbor_sources.items():
            scorer.observe_neighbor(region, sources)
        return scorer


def _raise_fault(fault: str, error: Exception) -> None:
    raise error


class ReplicatedNetwork:
    """An `OfflineNetwork` that obeys a scenario's cluster events."""

    def __init__(
        self, scenario: Scenario, config: DetectionConfig, states: Sequence[bytes]
    ) -> None:
        self._groups = [
            ReplicaGroup(scenario, layout, config, states[layout.region])
            for layout in scenario.layouts
        ]
        self._boundaries_s = set[int]().union(*(group.list_boundaries() for group in self._groups))
        self._surveys = scenario.list_events(Survey)
        self._boundaries_s.update(*((survey.first_s, survey.end_s) for survey in self._surveys))
        self._acceptances: list[tuple[Survey, ReplicaGroup, Acceptance]] = []

    @property
    def monitors(self) -> dict[int, RegionMonitor]:
        return {group.layout.region: group.get_monitor() for group in self._groups}

    def process_counts(self, first_s: int, counts: Counts) -> list[Decision]:
        """Return the decisions. None has a `time_s` before the step that published it."""
        end_s = first_s + len(counts)
        step_s = EXCHANGE_INTERVAL_S if len(counts) <= SHORT_BLOCK_S else len(counts)
        boundaries_s = {time_s for time_s in self._boundaries_s if first_s < time_s < end_s}
        published = []
        for start_s, stop_s in pairwise(
            sorted({*range(first_s, end_s, step_s), end_s} | boundaries_s)
        ):
            self._operate_desk(start_s)
            block = counts[start_s - first_s : stop_s - first_s]
            decisions = [d for group in self._groups for d in group.process_counts(start_s, block)]
            for decision in decisions:
                for neighbor in self._groups[decision.region].layout.neighbors:
                    self._groups[neighbor].observe_neighbor(decision.region, decision.sources)
                published.append(replace(decision, time_s=max(decision.time_s, start_s)))
            for group in self._groups:
                group.share_context([self._groups[region] for region in group.layout.neighbors])
        return published

    def _operate_desk(self, time_s: int) -> None:
        """Accept the incidents of each survey that begins, and revoke those of each that ends."""
        for survey, group, acceptance in self._acceptances:
            if survey.end_s == time_s:
                group.pending_acceptances.append(replace(acceptance, is_revoked=True))
        for survey, group in product(self._surveys, self._groups):
            if survey.first_s != time_s or not group.log.decisions:
                continue
            for source in group.log.decisions[-1].sources:
                distance_m = math.dist((source.x_m, source.y_m), survey.position_m)
                if source.merged_into is None and distance_m <= SURVEY_RADIUS_M:
                    acceptance = Acceptance(
                        key=len(self._acceptances),
                        x_m=source.x_m,
                        y_m=source.y_m,
                        radius_m=compute_acceptance_radius_m(source),
                        time_s=time_s - 1,
                    )
                    self._send_acceptance(survey, group, acceptance, source)

    def _send_acceptance(
        self, survey: Survey, owner: ReplicaGroup, acceptance: Acceptance, source: Source
    ) -> None:
        """Send it to `owner`, and to each other region that can see `source`."""
        limit_cps = compute_acceptance_limit_cps(source.strength_cps, source.strength_high_cps)
        acceptance = replace(acceptance, incidents=(source.incident,), max_strength_cps=limit_cps)
        points = np.array([(source.x_m, source.y_m)])
        groups = [
            group
            for group in self._groups
            if group is owner
            or measure_rectangle_distances(points, group.layout.bounds_m)[0]
            <= acceptance.radius_m + VISIBLE_REACH * group.layout.spacing_m
        ]
        for group in groups:
            self._acceptances.append((survey, group, acceptance))
            group.pending_acceptances.append(acceptance)
