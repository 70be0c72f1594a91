"""Runs the monitors of many regions on dense counts, for `replay` and for evaluation."""

import heapq
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import msgspec
import numpy as np

from gammamesh.engine.arrays import Counts, Indexes, Singles
from gammamesh.engine.field import FieldModel
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import History
from gammamesh.engine.monitor import RegionMonitor, calibrate_region, load_state
from gammamesh.engine.readings import sum_rows
from gammamesh.engine.smoother import FIELD, predict_rates
from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision, Source
from gammamesh.model.site import RegionLayout

Mapper = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""`map`, or a thread pool's: the kernels release the interpreter lock."""

CHUNK_S = 512
TRACE_BLOCK_S = 8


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


def find_sources(layout: RegionLayout, config: DetectionConfig, counts: Counts) -> list[Source]:
    """Return each incident's most significant estimate in `counts` [seconds, slots].

    The region learns its background from the first seconds. Times are rows of `counts`.
    """
    monitor = RegionMonitor(layout, config, None)
    sources: dict[str, Source] = {}
    for first_s in range(0, len(counts), CHUNK_S):
        chunk = counts[first_s : first_s + CHUNK_S]
        monitor.add_counts(first_s, chunk)
        for decision in monitor.advance(first_s + len(chunk) - 1):
            for source in decision.sources:
                if source.statistic >= sources.get(source.incident, source).statistic:
                    sources[source.incident] = source
    return list(sources.values())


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


def trace_background(
    layout: RegionLayout, config: DetectionConfig, state: bytes, first_s: int, counts: Counts
) -> tuple[Singles, Singles]:
    """Return the background model's prediction of `counts` [seconds, slots], and its variance.

    Each block of TRACE_BLOCK_S is predicted from earlier ones. No source is subtracted.
    """
    geometry, learned = Geometry(layout, config), load_state(layout, state)
    history = History(learned, FieldModel(geometry), geometry.active)
    rows = np.append(np.arange(0, len(counts), TRACE_BLOCK_S), len(counts))
    learned.edges_s = first_s + rows
    learned.sums = sum_rows(np.ascontiguousarray(counts, np.int32), rows)
    fit = history.fit_bins()
    predictions = [
        predict_rates(before, weather, before[FIELD], fit.repeat_sd)[:2]
        for before, weather in zip(fit.states[:-1], fit.weathers[:-1], strict=True)
    ]
    expected_cps, variances = np.repeat(
        np.array(predictions, np.float32), np.diff(rows), axis=0
    ).swapaxes(0, 1)
    return expected_cps, variances
