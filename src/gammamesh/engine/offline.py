"""Runs the monitors of many regions on dense counts, for `replay` and for evaluation."""

import heapq
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import msgspec
import numpy as np

from gammamesh.engine.arrays import Counts, Indexes, Singles
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.monitor import RegionMonitor, calibrate_region
from gammamesh.engine.scanner import Learner
from gammamesh.engine.state import decode_state
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision
from gammamesh.model.site import RegionLayout

Mapper = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""`map`, or a thread pool's: the kernels release the interpreter lock."""

CHUNK_S = 512


def _list_columns(layout: RegionLayout) -> Indexes:
    return np.array([spec.index for spec in layout.detectors])


def calibrate_regions(
    layouts: Sequence[RegionLayout],
    config: DetectionConfig,
    counts: Counts,
    first_s: int = 0,
    mapper: Mapper = map,
) -> list[bytes]:
    """Return each region's state from source-free `counts` [seconds, site detectors]."""

    def calibrate(layout: RegionLayout) -> bytes:
        return calibrate_region(layout, config, counts.take(_list_columns(layout), axis=1), first_s)

    return list(mapper(calibrate, layouts))


class OfflineNetwork:
    """Any set of regions, with each one's incidents passed to its neighbors without delay.

    Regions run ahead independently while nothing happens in them. Seconds in which something does
    are scored in time order across regions, so the result does not depend on `mapper`.
    """

    def __init__(
        self,
        layouts: Sequence[RegionLayout],
        config: DetectionConfig,
        states: Sequence[bytes | None],
        mapper: Mapper = map,
    ) -> None:
        self._layouts = {layout.region: layout for layout in layouts}
        self._columns = {layout.region: _list_columns(layout) for layout in layouts}
        self._own_slots = {
            layout.region: np.array(layout.list_owned_slots(layout.region)) for layout in layouts
        }
        self._reading_totals = dict.fromkeys(self._layouts, 0)
        self._start_s: int | None = None
        self._mapper = mapper
        self.monitors = {
            layout.region: RegionMonitor(layout, config, state)
            for layout, state in zip(layouts, states, strict=True)
        }

    def process_counts(self, first_s: int, counts: Counts) -> list[Decision]:
        """Score `counts` [seconds, site detectors], and return the decisions in time order."""
        if self._start_s is None:
            self._start_s = first_s
        decisions = []
        for row in range(0, len(counts), CHUNK_S):
            decisions += self._process_chunk(first_s + row, counts[row : row + CHUNK_S])
        return decisions

    def _process_chunk(self, first_s: int, counts: Counts) -> list[Decision]:
        last_s = first_s + len(counts) - 1
        running_totals: dict[int, Indexes] = {}

        def start_region(region: int) -> list[Decision]:
            region_counts = counts.take(self._columns[region], axis=1)
            own_counts = np.count_nonzero((region_counts >= 0)[:, self._own_slots[region]], axis=1)
            running_totals[region] = self._reading_totals[region] + own_counts.cumsum()
            self._reading_totals[region] = int(running_totals[region][-1])
            self.monitors[region].add_counts(first_s, region_counts)
            return self.monitors[region].advance_alone(last_s)

        decisions = [d for batch in self._mapper(start_region, self.monitors) for d in batch]
        queue = [(self._get_next_s(region), region) for region in self.monitors]
        heapq.heapify(queue)
        while queue[0][0] <= last_s:
            time_s, region = queue[0]
            for decision in self.monitors[region].advance(time_s):
                decisions.append(decision)
                for neighbor in self._layouts[region].neighbors:
                    if neighbor in self.monitors:
                        self.monitors[neighbor].observe_neighbor(region, decision.sources)
            decisions += self.monitors[region].advance_alone(last_s)
            heapq.heapreplace(queue, (self._get_next_s(region), region))
        decisions.sort(key=lambda decision: decision.time_s)
        assert self._start_s is not None
        return [
            msgspec.structs.replace(
                decision,
                log_index=decision.time_s - self._start_s + 1 + decision.sequence,
                reading_total=int(running_totals[decision.region][decision.time_s - first_s]),
            )
            for decision in decisions
        ]

    def _get_next_s(self, region: int) -> int:
        time_s = self.monitors[region].time_s
        assert time_s is not None
        return time_s + 1


def trace_background(
    layout: RegionLayout, config: DetectionConfig, state: bytes, first_s: int, counts: Counts
) -> tuple[Singles, Singles]:
    """Return the background model's prediction of `counts` [seconds, slots], and its variance.

    Each second is predicted from earlier ones. No source is subtracted.
    """
    learner = Learner(Geometry(layout, config))
    learner.restart(decode_state(state, len(layout.detectors)), first_s)
    expected_cps, variances = np.empty((2, *counts.shape), np.float32)
    for row in range(len(counts)):
        if row % 256 == 0:
            learner.history.store_rows(first_s + row, np.array(counts[row : row + 256], np.int32))
        expected_cps[row], variances[row] = learner.predict_second(first_s + row)
    return expected_cps, variances
