"""Region monitors under late data, outages, restarts and leader changes, without the protocol."""

from collections.abc import Sequence
from itertools import pairwise

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from gammamesh.engine.monitor import RegionMonitor
from gammamesh.evaluation.composed.delivery import HALO_RETENTION_S, NEVER_S, compute_arrival_times
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision, Source
from gammamesh.model.site import RegionLayout
from gammamesh.simulator.composed.counters import NO_READING
from gammamesh.simulator.composed.events import CALIBRATION_S, Counts, Failover, Outage, Scenario

CHECKPOINT_INTERVAL_S = 256
FOLLOWER_LAG_S = 14
DEFAULT_RESUME_AGE_S = 600
EXCHANGE_INTERVAL_S = 2
SHORT_BLOCK_S = 10
"""In blocks up to this long, neighbors exchange incidents every `EXCHANGE_INTERVAL_S`."""


class ReplicaGroup:
    """One region's leader, and a follower for each leader change that is still to come."""

    def __init__(
        self, scenario: Scenario, layout: RegionLayout, config: DetectionConfig, state: bytes
    ) -> None:
        self.layout, self._config = layout, config
        region = layout.region
        self._outages = [e for e in scenario.list_events(Outage) if e.region == region]
        self._failovers = [e for e in scenario.list_events(Failover) if e.region == region]
        self.leader = RegionMonitor(layout, config, state)
        self._followers = [
            RegionMonitor(layout, config, state) for e in self._failovers if not e.is_restart
        ]
        self._checkpoint_times_s = {
            (event.first_s - 1) // CHECKPOINT_INTERVAL_S * CHECKPOINT_INTERVAL_S
            for event in self._failovers
            if event.is_restart
        }
        self._checkpoint = (CALIBRATION_S - 1, state)
        # The newest decision at the checkpoint, and those since.
        self._recent_decisions: list[Decision] = []
        self._neighbor_sources: dict[int, tuple[Source, ...]] = {}
        self._scored_s = CALIBRATION_S - 1
        self._columns = [spec.index for spec in layout.detectors]
        self._arrivals_s = compute_arrival_times(scenario, layout)
        self._counts = np.full(self._arrivals_s.shape, NO_READING, np.int32)
        self._times_s = np.arange(scenario.end_s)[:, None]
        late = np.argwhere((self._arrivals_s > self._times_s) & (self._arrivals_s != NEVER_S))
        late_arrivals_s = self._arrivals_s[late[:, 0], late[:, 1]].astype(np.int64)
        order = late_arrivals_s.argsort(kind="stable")
        self._late_cells, self._late_arrivals_s = late[order], late_arrivals_s[order]

    def list_boundaries(self) -> set[int]:
        """Return the seconds with which a call of `process_counts` must begin."""
        outage_times_s = {time_s for e in self._outages for time_s in (e.first_s, e.end_s)}
        return outage_times_s | self._checkpoint_times_s | {e.first_s for e in self._failovers}

    def process_counts(self, first_s: int, site_counts: Counts) -> list[Decision]:
        end_s = first_s + len(site_counts)
        self._counts[first_s:end_s] = site_counts[:, self._columns]
        if first_s in self._checkpoint_times_s:
            self._checkpoint = (first_s - 1, self.leader.export_state())
            del self._recent_decisions[:-1]
        for failover in self._failovers:
            if failover.first_s == first_s:
                is_restart = failover.is_restart
                self.leader = (
                    self._restore_monitor(first_s) if is_restart else self._followers.pop()
                )
        if any(outage.first_s <= first_s < outage.end_s for outage in self._outages):
            return []
        decisions = [
            self.leader.declare_gap(outage.first_s, outage.end_s - 1)
            for outage in self._outages
            if outage.end_s == first_s
        ]
        self._deliver_readings(first_s, end_s)
        self._scored_s = end_s - 1
        decisions += self.leader.advance(self._scored_s)
        for follower in self._followers:
            for decision in decisions:
                follower.adopt(decision)
            follower.follow(self._scored_s - FOLLOWER_LAG_S)
        self._recent_decisions += decisions
        return decisions

    def observe_neighbor(self, region: int, sources: tuple[Source, ...]) -> None:
        self._neighbor_sources[region] = sources
        for monitor in (self.leader, *self._followers):
            monitor.observe_neighbor(region, sources)

    def _deliver_readings(self, first_s: int, end_s: int) -> None:
        is_prompt = self._arrivals_s[first_s:end_s] == self._times_s[first_s:end_s]
        prompt_counts = np.where(is_prompt, self._counts[first_s:end_s], NO_READING)
        start, stop = self._late_arrivals_s.searchsorted([first_s, end_s])
        for monitor in (self.leader, *self._followers):
            monitor.add_counts(first_s, prompt_counts)
            if start < stop:
                self._add_readings(monitor, self._late_cells[start:stop])

    def _restore_monitor(self, time_s: int) -> RegionMonitor:
        """Return a monitor that has caught up from the last checkpoint before `time_s`."""
        checkpoint_s, state = self._checkpoint
        monitor = RegionMonitor(self.layout, self._config, state)
        resume_s = getattr(monitor, "resume_s", checkpoint_s - DEFAULT_RESUME_AGE_S)
        is_retained = np.where(
            [spec.region == self.layout.region for spec in self.layout.detectors],
            (self._arrivals_s > checkpoint_s) | (self._times_s >= resume_s),
            self._times_s >= time_s - HALO_RETENTION_S,
        )
        self._add_readings(monitor, np.argwhere(is_retained & (self._arrivals_s < time_s)))
        for decision in self._recent_decisions:
            monitor.adopt(decision)
        for region, sources in self._neighbor_sources.items():
            monitor.observe_neighbor(region, sources)
        monitor.follow(self._scored_s - FOLLOWER_LAG_S)
        return monitor

    def _add_readings(self, monitor: RegionMonitor, cells: NDArray[np.int64]) -> None:
        """Pass the readings at `cells` [readings, (second, slot)] that exist."""
        counts = self._counts[cells[:, 0], cells[:, 1]].astype(np.int64)
        times_s, slots = cells[counts != NO_READING].T.copy()
        monitor.add_readings(slots, times_s, counts[counts != NO_READING])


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

    @property
    def monitors(self) -> dict[int, RegionMonitor]:
        return {group.layout.region: group.leader for group in self._groups}

    def process_counts(self, first_s: int, counts: Counts) -> list[Decision]:
        """Return the decisions. None has a `time_s` before the step that published it."""
        end_s = first_s + len(counts)
        step_s = EXCHANGE_INTERVAL_S if len(counts) <= SHORT_BLOCK_S else len(counts)
        boundaries_s = {time_s for time_s in self._boundaries_s if first_s < time_s < end_s}
        published = []
        for start_s, stop_s in pairwise(
            sorted({*range(first_s, end_s, step_s), end_s} | boundaries_s)
        ):
            block = counts[start_s - first_s : stop_s - first_s]
            decisions = [d for group in self._groups for d in group.process_counts(start_s, block)]
            for decision in decisions:
                for neighbor in self._groups[decision.region].layout.neighbors:
                    self._groups[neighbor].observe_neighbor(decision.region, decision.sources)
                published.append(replace(decision, time_s=max(decision.time_s, start_s)))
        return published
