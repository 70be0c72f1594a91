"""Runs the monitors of many regions on dense counts, for `replay` and for evaluation."""

import heapq
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import msgspec
import numpy as np

from gammamesh.engine import CHUNK_S, Counts, Indexes, RegionMonitor, calibrate_region
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision
from gammamesh.model.site import RegionLayout

Mapper = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""`map`, or a thread pool's: the kernels release the interpreter lock."""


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

    Reviews run in time order across regions.
    """

    def __init__(
        self,
        layouts: Sequence[RegionLayout],
        config: DetectionConfig,
        states: Sequence[bytes | None],
    ) -> None:
        self._layouts = {layout.region: layout for layout in layouts}
        self._columns = {layout.region: _list_columns(layout) for layout in layouts}
        self._own_slots = {
            layout.region: np.array(layout.list_owned_slots(layout.region)) for layout in layouts
        }
        self._reading_totals = dict.fromkeys(self._layouts, 0)
        self._start_s: int | None = None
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

        for region, monitor in self.monitors.items():
            region_counts = counts.take(self._columns[region], axis=1)
            own_counts = np.count_nonzero((region_counts >= 0)[:, self._own_slots[region]], axis=1)
            running_totals[region] = self._reading_totals[region] + own_counts.cumsum()
            self._reading_totals[region] = int(running_totals[region][-1])
            monitor.add_counts(first_s, region_counts)
            if monitor.time_s < first_s - 1:
                monitor.advance_as_follower(first_s - 1)
        decisions = self._advance(last_s)
        assert self._start_s is not None
        return [
            msgspec.structs.replace(
                decision,
                log_index=decision.time_s - self._start_s + 1 + decision.sequence,
                reading_total=int(running_totals[decision.region][decision.time_s - first_s]),
            )
            for decision in decisions
        ]

    def _deliver_report(self, decision: Decision, neighbor: int, time_s: int) -> list[int]:
        """Tell `neighbor` of `decision`, and let it relay. Return the regions that have news."""
        if not self.monitors[neighbor].observe_neighbor(decision.region, decision.sources, time_s):
            return []
        context, informed = self.monitors[neighbor].build_context(), [neighbor]
        for region in self.monitors.keys() & self._layouts[neighbor].neighbors:
            if self.monitors[region].observe_context(neighbor, context, time_s):
                informed.append(region)
        return informed

    def _advance(self, last_s: int) -> list[Decision]:
        decisions: list[Decision] = []
        due_s = {
            region: monitor.find_next_review_s(last_s) for region, monitor in self.monitors.items()
        }

        queue = [(time_s, region) for region, time_s in due_s.items()]
        heapq.heapify(queue)
        while queue[0][0] <= last_s:
            time_s, region = heapq.heappop(queue)
            if time_s != due_s[region]:
                continue
            for decision in self.monitors[region].advance(time_s):
                decisions.append(decision)
                for neighbor in self.monitors.keys() & self._layouts[region].neighbors:
                    for informed in self._deliver_report(decision, neighbor, time_s - 1):
                        due_s[informed] = self.monitors[informed].find_next_review_s(last_s)
                        heapq.heappush(queue, (due_s[informed], informed))
            due_s[region] = self.monitors[region].find_next_review_s(last_s)
            heapq.heappush(queue, (due_s[region], region))
        for monitor in self.monitors.values():
            monitor.advance(last_s)
        return decisions
