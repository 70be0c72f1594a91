"""When each detector of a replay was silent or faulty, and when the whole site was."""

from collections import defaultdict
from collections.abc import Sequence
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gammamesh.engine import LISTED_S
from gammamesh.importers.counts.count_log import DroppedReadings, LoggedFault
from gammamesh.model.site import DetectorSpec, RegionLayout
from gammamesh.model.status import DetectorFault, EngineHealth
from gammamesh.replay.spans import Span, merge_spans
from gammamesh.replay.unwatched import UnwatchedLog

MIN_SILENCE_S = 60
MIN_SILENCE_INTERVALS = 1.5
"""A shorter gap is a lost reading, or the pause between two samples of a slow logger."""
MAX_COMPARED_GROUP_COUNT = 16
"""Bounds the time that grouping takes. Findings of one group are close in duration."""

DetectorCondition = DetectorFault | Literal["silent", "hot_spot"]
OUTAGE_CONDITIONS: tuple[DetectorCondition, ...] = (
    "silent",
    DetectorFault.LOW,
    DetectorFault.STUCK,
    DetectorFault.OFFLINE_ZEROS,
    DetectorFault.CATCH_UP_SUMS,
)
"""In an outage, a gateway writes nothing, zeros or the last values, and after it the backlog."""


class Finding(NamedTuple):
    """The periods in which a detector had one condition, in time order."""

    detector: DetectorSpec
    spans: list[Span]


class ConditionLog:
    """Silence is exact, from the counts. Faults run from the first health sample to the last.

    After `finish`, `outages` has the periods in which no detector's count changed. `findings` has
    the detectors' own periods: those that no outage explains to within `tolerance_s`.
    """

    def __init__(
        self,
        layouts: Sequence[RegionLayout],
        first_s: int,
        interval_s: int = 1,
        logged_faults: Sequence[LoggedFault] = (),
        dropped: Sequence[DroppedReadings] = (),
    ) -> None:
        self._layouts, self._logged_faults, self._dropped = layouts, logged_faults, dropped
        self._specs = {spec.index: spec for layout in layouts for spec in layout.detectors}
        self._indexes = np.array(sorted(self._specs))
        pause_s = round(MIN_SILENCE_INTERVALS * interval_s)
        self._min_silence_s = max(MIN_SILENCE_S, pause_s)
        self.unwatched_logs = [
            UnwatchedLog(layout, first_s, pause_s, self._min_silence_s) for layout in layouts
        ]
        self._last_readings_s = np.full(len(self._indexes), first_s - 1)
        self._last_counts = np.full((1, len(self._indexes)), -1, np.int32)
        self._last_change_s = first_s - 1
        self._samples_s: dict[int, int] = {}
        self._spans: dict[DetectorCondition, dict[int, list[Span]]] = defaultdict(dict)
        self.detector_count = len(self._indexes)
        self.tolerance_s = self._min_silence_s
        self.outages: list[Span] = []
        self.findings: dict[DetectorCondition, list[Finding]] = {}

    def add_counts(self, first_s: int, counts: NDArray[np.int32]) -> None:
        """`counts` [seconds, site detectors] follow those of the previous call."""
        for log in self.unwatched_logs:
            log.add_counts(first_s, counts)
        counts = counts.take(self._indexes, axis=1)
        is_present = counts >= 0
        is_changed = (counts > 0) & (counts != np.vstack([self._last_counts, counts[:-1]]))
        self._add_changes(first_s + np.flatnonzero(is_changed.any(axis=1)))
        self._last_counts = counts[-1:].copy()
        is_steady = is_present.all(axis=0) & (self._last_readings_s == first_s - 1)
        self._last_readings_s[is_steady] += len(counts)
        columns = np.flatnonzero(~is_steady)
        rows = np.arange(len(counts))[:, None]
        earlier = self._last_readings_s[columns] - first_s
        last_rows = np.maximum.accumulate(
            np.vstack([earlier, np.where(is_present[:, columns], rows, earlier)])
        )
        for row, column in np.argwhere(np.diff(last_rows, axis=0) > self._min_silence_s).tolist():
            span = Span(first_s + int(last_rows[row, column]) + 1, first_s + row - 1)
            self._add_span("silent", int(self._indexes[columns[column]]), span)
        self._last_readings_s[columns] = first_s + last_rows[-1]

    def add_health(self, region: int, time_s: int, health: EngineHealth) -> None:
        self.unwatched_logs[region].add_health(health)
        previous_s = self._samples_s.get(region, time_s)
        self._samples_s[region] = time_s
        self.tolerance_s = max(self.tolerance_s, time_s - previous_s)
        conditions: list[tuple[int, DetectorCondition]] = [*health.detector_faults]
        conditions += [(slot, "hot_spot") for slot in health.hot_spot_slots]
        for slot, condition in conditions:
            detector = self._layouts[region].detectors[slot]
            if detector.region == region:
                spans = self._spans[condition].setdefault(detector.index, [])
                is_continued = spans and spans[-1].last_s == previous_s
                spans.append(Span(spans.pop().first_s if is_continued else time_s, time_s))

    def _add_span(self, condition: DetectorCondition, index: int, span: Span) -> None:
        if index in self._specs:
            self._spans[condition].setdefault(index, []).append(span)

    def finish(self, end_s: int) -> None:
        for index, last_s in zip(
            self._indexes.tolist(), self._last_readings_s.tolist(), strict=True
        ):
            if end_s - last_s > self._min_silence_s:
                self._add_span("silent", index, Span(last_s + 1, end_s - 1))
        self._add_changes(np.array([end_s]))
        for fault in self._logged_faults:
            self._add_logged_fault(fault)
        for readings in self._dropped:
            self._remove_dropped_silences(readings)
        for condition, spans_by_index in self._spans.items():
            explained = self._list_explained_spans(condition)
            for index, spans in sorted(spans_by_index.items()):
                own_spans = [span for span in sorted(spans) if not _is_within(span, explained)]
                if own_spans:
                    finding = Finding(self._specs[index], own_spans)
                    self.findings.setdefault(condition, []).append(finding)

    def _add_changes(self, times_s: NDArray[np.int64]) -> None:
        times_s = np.append(self._last_change_s, times_s)
        for index in np.flatnonzero(np.diff(times_s) > self._min_silence_s).tolist():
            self.outages.append(Span(int(times_s[index]) + 1, int(times_s[index + 1]) - 1))
        self._last_change_s = int(times_s[-1])

    def _add_logged_fault(self, fault: LoggedFault) -> None:
        """The importer removes the rows of a fault, so it is the cause of the silence in it."""
        extent = Span(fault.first_s - self.tolerance_s, fault.last_s + self.tolerance_s)
        silences = self._spans["silent"].get(fault.detector, [])
        removed = [span for span in silences if _is_within(span, [extent])]
        silences[:] = [span for span in silences if span not in removed]
        for span in removed or [Span(fault.first_s, fault.last_s)]:
            self._add_span(fault.fault, fault.detector, span)

    def _remove_dropped_silences(self, readings: DroppedReadings) -> None:
        """A detector that sent rows which were left out was not silent."""

        def count_silent_s(span: Span) -> int:
            ends_s = np.minimum(readings.starts_s + readings.lengths_s, span.last_s + 1)
            dropped_s = (ends_s - np.maximum(readings.starts_s, span.first_s)).clip(0).sum()
            return span.last_s + 1 - span.first_s - int(dropped_s)

        silences = self._spans["silent"].get(readings.detector, [])
        silences[:] = [span for span in silences if count_silent_s(span) >= self._min_silence_s]

    def _list_explained_spans(self, condition: DetectorCondition) -> list[Span]:
        """The engine lists a fault for LISTED_S after its end."""
        delay_s = self.tolerance_s + (0 if condition == "silent" else LISTED_S)
        outages = self.outages if condition in OUTAGE_CONDITIONS else []
        return merge_spans(Span(a - self.tolerance_s, b + delay_s) for a, b in outages)


def group_findings(findings: Sequence[Finding], tolerance_s: int) -> list[list[Finding]]:
    """Group the findings that start and end together, as those behind one gateway do.

    The longest come first.
    """
    groups: list[list[Finding]] = []
    for finding in sorted(findings, key=lambda item: -sum(b - a for a, b in item.spans)):
        for group in groups[-MAX_COMPARED_GROUP_COUNT:]:
            spans = group[0].spans
            if len(spans) == len(finding.spans) and (
                np.abs(np.subtract(spans, finding.spans)).max() <= tolerance_s
            ):
                group.append(finding)
                break
        else:
            groups.append([finding])
    return groups


def _is_within(span: Span, extents: Sequence[Span]) -> bool:
    return any(first_s <= span.first_s and span.last_s <= last_s for first_s, last_s in extents)
