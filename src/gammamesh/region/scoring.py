"""Feeds the log to the detection engine.

A leader scores each entry as it appends it. A follower feeds committed entries in blocks, so that
it holds the same learned background and evidence when it is elected.
"""

from collections import deque

import numpy as np

from gammamesh.engine.monitor import RegionMonitor
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision, Source
from gammamesh.model.site import RegionLayout
from gammamesh.protocol.codec.packed import (
    TIME_BITS,
    TIME_MASK,
    PackedReadings,
    join_readings,
    map_slots,
)

FOLLOWER_PERIOD_S = 10
# A follower stays behind by one halo block, so that the halo does not reach it as late data.
FOLLOWER_LAG_S = FOLLOWER_PERIOD_S + 4
MAX_BUFFERED_HALO_BLOCK_COUNT = 500


class Scorer:
    monitor: RegionMonitor

    def __init__(self, layout: RegionLayout, config: DetectionConfig) -> None:
        self._layout = layout
        self._config = config
        self._known_slots = np.arange(len(layout.detectors))
        self._halo_blocks: deque[PackedReadings] = deque(maxlen=MAX_BUFFERED_HALO_BLOCK_COUNT)
        self._blocks: list[PackedReadings] = []
        self._decisions: deque[Decision] = deque()
        self._time_s = -1

    def restore(
        self, state: bytes | None, decision: Decision | None, readings: PackedReadings, time_s: int
    ) -> None:
        """Replace the engine with one that has `state` and has seen `readings` through `time_s`."""
        self.monitor = RegionMonitor(self._layout, self._config, state)
        self._blocks = [readings]
        self._decisions.clear()
        self._time_s = -1
        if decision is not None:
            self.monitor.adopt(decision)
        if readings.size:
            self.catch_up(time_s)

    def add_halo_readings(self, readings: PackedReadings) -> None:
        self._halo_blocks.append(readings)

    def observe_neighbor(self, region: int, sources: tuple[Source, ...]) -> None:
        self.monitor.observe_neighbor(region, sources)

    def follow_readings(self, readings: PackedReadings, time_s: int) -> None:
        """Take the readings of a committed entry that this replica did not score."""
        self._blocks.append(readings)
        if time_s - FOLLOWER_LAG_S >= self._time_s + FOLLOWER_PERIOD_S:
            self.catch_up(time_s - FOLLOWER_LAG_S)

    def follow_decision(self, decision: Decision) -> None:
        self._decisions.append(decision)

    def catch_up(self, time_s: int) -> None:
        """Learn from all that was taken through `time_s`, adopting each decision at its time."""
        self._flush_readings()
        while self._decisions and self._decisions[0].time_s <= time_s:
            decision = self._decisions.popleft()
            self._follow(decision.time_s)
            self.monitor.adopt(decision)
        self._follow(time_s)

    def take_over(self, time_s: int) -> None:
        """Catch up with a log that ends at `time_s`, and adopt all of its decisions."""
        self.catch_up(time_s)
        while self._decisions:
            self.monitor.adopt(self._decisions.popleft())

    def score(self, readings: PackedReadings, time_s: int) -> list[Decision]:
        """Score a new entry, as the leader."""
        self._blocks.append(readings)
        self._flush_readings()
        self._time_s = time_s
        return self.monitor.advance(time_s)

    def _follow(self, time_s: int) -> None:
        if time_s > self._time_s:
            self._time_s = time_s
            self.monitor.follow(time_s)

    def _flush_readings(self) -> None:
        readings = join_readings([*self._blocks, *self._halo_blocks])
        self._blocks.clear()
        self._halo_blocks.clear()
        # During a plan revision, the log may hold slots that this replica's plan lacks.
        keys, counts = map_slots(readings, self._known_slots, TIME_MASK)
        self.monitor.add_readings(keys >> TIME_BITS, keys & TIME_MASK, counts)
