"""Fetches the readings that an incident's alarms cite, each only once, over the radio."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from gammamesh.audit.collection import collect_readings
from gammamesh.audit.evidence import Evidence, ReadingRange, list_evidence_ranges
from gammamesh.audit.verification import verify_readings
from gammamesh.desk.service import Desk
from gammamesh.model.citations import convert_to_site_s, list_uniform_batches
from gammamesh.model.decision import Decision
from gammamesh.model.intervals import Interval, count_members, merge_intervals, subtract_intervals
from gammamesh.model.reading import NO_READING, Reading
from gammamesh.model.site import DetectorSpec
from gammamesh.region.clock.timeline import CURRENT_TIME_MAPPING, TimeMapping

BACKGROUND_S = 60
BACKGROUND_MARGIN_S = 10
"""An onset is an estimate, so the background ends this long before it."""
MAX_READING_COUNT = 10_000
"""Of the cited readings. With the background, that takes a radio of 200 B/s over a minute."""

SlotIntervals = Mapping[int, Sequence[Interval]]


@dataclass
class CitedReadings:
    """`counts` has, by detector and site second, one count for each time that the second passed.

    It holds what `decisions` cite. `backgrounds` has the counts of `background_s`.
    `omissions` says what could not be fetched, or differs from what an alarm had used.
    """

    background_s: Interval
    decisions: list[Decision] = field(default_factory=list)
    counts: dict[DetectorSpec, dict[int, list[int]]] = field(default_factory=dict)
    backgrounds: dict[DetectorSpec, dict[int, int]] = field(default_factory=dict)
    omissions: list[str] = field(default_factory=list)
    _detectors: dict[int, DetectorSpec] = field(default_factory=dict)

    def add_detector(self, detector: DetectorSpec) -> DetectorSpec:
        """Return its key in `counts`. Two regions' layouts may describe it differently."""
        detector = self._detectors.setdefault(detector.index, detector)
        self.counts.setdefault(detector, {})
        return detector

    @property
    def reading_count(self) -> int:
        return sum(len(counts) for series in self.counts.values() for counts in series.values())


class _UnansweredError(Exception):
    """A region, or a neighbor whose detectors it uses, did not send its readings."""


class _RegionReader:
    """Requests only those seconds of a range that it has not requested before."""

    def __init__(self, desk: Desk, region: int) -> None:
        self._desk = desk
        self.region = region
        self._fetched: defaultdict[TimeMapping, defaultdict[int, list[Interval]]] = defaultdict(
            lambda: defaultdict(list)
        )
        self._counts: dict[tuple[TimeMapping, int, int], int] = {}

    async def fetch_intervals(self, intervals: SlotIntervals, time_mapping: TimeMapping) -> None:
        slots_by_interval: defaultdict[Interval, list[int]] = defaultdict(list)
        for slot, items in intervals.items():
            for item in subtract_intervals(
                merge_intervals(items), self._fetched[time_mapping][slot]
            ):
                slots_by_interval[item].append(slot)
        requests = (
            self._desk.readings.fetch_readings(self.region, slots, *interval, True, time_mapping)
            for interval, slots in slots_by_interval.items()
        )
        answers = await asyncio.gather(*requests)
        for (interval, slots), series in zip(slots_by_interval.items(), answers, strict=True):
            if series is None:
                raise _UnansweredError
            for slot, detector in zip(slots, series, strict=True):
                self._fetched[time_mapping][slot].append(interval)
                for time_s, count in enumerate(detector.counts, detector.first_s):
                    if count != NO_READING:
                        self._counts[time_mapping, slot, time_s] = count

    async def read_range(
        self, reading_range: ReadingRange, time_mapping: TimeMapping
    ) -> list[Reading]:
        slots, first_s, last_s = reading_range
        await self.fetch_intervals({slot: [(first_s, last_s)] for slot in slots}, time_mapping)
        return [
            (slot, time_s, count)
            for slot in slots
            for time_s in range(first_s, last_s + 1)
            if (count := self._counts.get((time_mapping, slot, time_s))) is not None
        ]


def select_decisions(required: Sequence[Decision], others: Iterable[Decision]) -> list[Decision]:
    """Return each of `others` that keeps the total, with `required`, within MAX_READING_COUNT."""
    selected: list[Decision] = []
    intervals: dict[tuple[int, int], list[Interval]] = {}
    for index, decision in enumerate([*required, *others]):
        extended = dict(intervals)
        for batch in decision.batches:
            key = decision.region, batch.slot
            extended[key] = merge_intervals([*extended.get(key, ()), (batch.first_s, batch.last_s)])
        is_small = sum(map(count_members, extended.values())) <= MAX_READING_COUNT
        if index < len(required) or is_small or extended == intervals:
            selected += [decision] * (decision not in required)
            intervals = extended
    return selected


async def fetch_cited_readings(
    desk: Desk,
    required: Sequence[Decision],
    optional: Sequence[Decision],
    onset_s: int,
    timeout_s: float,
) -> CitedReadings:
    """Return whatever the regions have sent within `timeout_s`.

    Each is asked for `required`, the background and then `optional`, whose absence is no omission.
    """
    last_s = max(0, onset_s - BACKGROUND_MARGIN_S - 1)
    result = CitedReadings((max(0, last_s + 1 - BACKGROUND_S), last_s))

    async def fetch_region(region: int) -> None:
        reader = _RegionReader(desk, region)
        first, last = ([d for d in items if d.region == region] for items in (required, optional))
        names = ", ".join(f"{region}/{item.sequence}" for item in first)
        missing_part = f"readings of decisions {names}" if first else None
        try:
            async with asyncio.timeout(timeout_s):
                await _fetch_decisions(desk, reader, first, result)
                missing_part = "backgrounds" if first else None
                await _fetch_backgrounds(desk, reader, first + last, result)
                missing_part = None
                return await _fetch_decisions(desk, reader, last, result)
        except TimeoutError:
            cause = f"had not sent them after {timeout_s:g} s"
        except _UnansweredError:
            cause = "or a neighbor did not answer"
        if missing_part is not None:
            result.omissions.append(f"The {missing_part} are missing: region {region} {cause}.")

    await asyncio.gather(*map(fetch_region, {item.region for item in (*required, *optional)}))
    result.decisions.sort(key=lambda item: (item.time_s, item.region, item.sequence))
    return result


async def _fetch_decisions(
    desk: Desk, reader: _RegionReader, decisions: Sequence[Decision], result: CitedReadings
) -> None:
    async def read_decision(sequence: int) -> Decision:
        (received,) = await desk.mirror.read_decisions([(reader.region, sequence, sequence)])
        return received.decision

    await _prefetch_readings(reader, decisions)
    for decision in decisions:
        evidence = Evidence(decision, desk.plan.layouts[reader.region], desk.config.detection, [])
        evidence = await collect_readings(evidence, 0, reader.read_range, read_decision)
        _add_cited_counts(evidence, result)


async def _fetch_backgrounds(
    desk: Desk, reader: _RegionReader, decisions: Sequence[Decision], result: CitedReadings
) -> None:
    slots = sorted({batch.slot for item in decisions for batch in item.batches})
    reading_range = ReadingRange(slots, *result.background_s)
    for slot, time_s, count in await reader.read_range(reading_range, CURRENT_TIME_MAPPING):
        detector = result.add_detector(desk.plan.layouts[reader.region].detectors[slot])
        result.backgrounds.setdefault(detector, {})[time_s] = count


async def _prefetch_readings(reader: _RegionReader, decisions: Sequence[Decision]) -> None:
    """Each transfer takes a round trip, so adjacent ranges go in one."""
    intervals: defaultdict[int, defaultdict[int, list[Interval]]] = defaultdict(
        lambda: defaultdict(list)
    )
    for decision in decisions:
        for slots, first_s, last_s in list_evidence_ranges(decision, 0):
            for slot in slots:
                intervals[decision.time_correction_s][slot].append((first_s, last_s))
    for correction_s, items in intervals.items():
        await reader.fetch_intervals(items, TimeMapping(correction_s=correction_s))


def _add_cited_counts(evidence: Evidence, result: CitedReadings) -> None:
    decision = evidence.decision
    counts = {(slot, time_s): count for slot, time_s, count in evidence.readings}
    for batch in list_uniform_batches(decision):
        detector = result.add_detector(evidence.layout.detectors[batch.slot])
        series = result.counts[detector]
        for time_s in range(batch.first_s, batch.last_s + 1):
            if (count := counts.get((batch.slot, time_s))) is not None:
                passes = series.setdefault(convert_to_site_s(decision, time_s), [])
                passes += [count] * (count not in passes)
    result.decisions.append(decision)
    result.omissions += [
        f"Decision {decision.region}/{decision.sequence}: {mismatch}."
        for mismatch in verify_readings(evidence).mismatches
    ]
