"""Fetches the readings that an incident's alarms cite, each only once, over the radio."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from gammamesh.desk.audit.collection import collect_readings
from gammamesh.desk.audit.evidence import Evidence, ReadingRange, list_evidence_ranges
from gammamesh.desk.audit.verification import verify_readings
from gammamesh.desk.service import Desk
from gammamesh.model.citations import convert_to_site_s, list_uniform_batches
from gammamesh.model.decision import Decision
from gammamesh.model.intervals import Interval, count_members, merge_intervals, subtract_intervals
from gammamesh.model.reading import NO_READING, Reading
from gammamesh.model.site import DetectorSpec
from gammamesh.region.timeline import CURRENT_DATING, Dating

BACKGROUND_S = 120
BACKGROUND_MARGIN_S = 30
"""An onset is an estimate, so the background ends this long before it."""
MAX_READING_COUNT = 15_000
"""Of the cited readings. It takes a radio of 200 B/s about a minute."""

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

    @property
    def reading_count(self) -> int:
        return sum(len(counts) for series in self.counts.values() for counts in series.values())


class _UnansweredError(Exception):
    """A region, or a neighbor whose detectors it uses, did not send its readings."""


class _RegionReader:
    """Requests only those seconds of a range that it has not requested before."""

    def __init__(self, desk: Desk, region: int) -> None:
        self._desk = desk
        self._region = region
        self._fetched: defaultdict[Dating, defaultdict[int, list[Interval]]] = defaultdict(
            lambda: defaultdict(list)
        )
        self._counts: dict[tuple[Dating, int, int], int] = {}

    async def fetch_intervals(self, intervals: SlotIntervals, dating: Dating) -> None:
        slots_by_interval: defaultdict[Interval, list[int]] = defaultdict(list)
        for slot, items in intervals.items():
            for item in subtract_intervals(merge_intervals(items), self._fetched[dating][slot]):
                slots_by_interval[item].append(slot)
        for interval, slots in slots_by_interval.items():
            series = await self._desk.readings.fetch_readings(
                self._region, slots, *interval, keep_result=True, dating=dating
            )
            if series is None:
                raise _UnansweredError
            for slot, detector in zip(slots, series, strict=True):
                self._fetched[dating][slot].append(interval)
                for time_s, count in enumerate(detector.counts, detector.first_s):
                    if count != NO_READING:
                        self._counts[dating, slot, time_s] = count

    async def read_range(self, reading_range: ReadingRange, dating: Dating) -> list[Reading]:
        slots, first_s, last_s = reading_range
        await self.fetch_intervals({slot: [(first_s, last_s)] for slot in slots}, dating)
        return [
            (slot, time_s, count)
            for slot in slots
            for time_s in range(first_s, last_s + 1)
            if (count := self._counts.get((dating, slot, time_s))) is not None
        ]


def select_decisions(required: Sequence[Decision], others: Iterable[Decision]) -> list[Decision]:
    """Return `required`, and then each of `others` that keeps within MAX_READING_COUNT."""
    selected: list[Decision] = []
    intervals: dict[tuple[int, int], list[Interval]] = {}
    for index, decision in enumerate([*required, *others]):
        extended = dict(intervals)
        for batch in decision.batches:
            key = decision.region, batch.slot
            extended[key] = merge_intervals([*extended.get(key, ()), (batch.first_s, batch.last_s)])
        is_small = sum(map(count_members, extended.values())) <= MAX_READING_COUNT
        if decision not in selected and (
            index < len(required) or is_small or extended == intervals
        ):
            selected.append(decision)
            intervals = extended
    return selected


async def fetch_cited_readings(
    desk: Desk, decisions: Sequence[Decision], onset_s: int, timeout_s: float
) -> CitedReadings:
    """Return whatever the regions of `decisions` have sent within `timeout_s`."""
    last_s = max(0, onset_s - BACKGROUND_MARGIN_S - 1)
    result = CitedReadings((max(0, last_s + 1 - BACKGROUND_S), last_s))

    async def fetch_region(region: int) -> None:
        own_decisions = [item for item in decisions if item.region == region]
        try:
            async with asyncio.timeout(timeout_s):
                return await _fetch_region_readings(desk, own_decisions, result)
        except TimeoutError:
            cause = f"had not sent them after {timeout_s:g} s"
        except _UnansweredError:
            cause = "or a neighbor did not answer"
        sequences = sorted(item.sequence for item in own_decisions if item not in result.decisions)
        names = ", ".join(f"{region}/{sequence}" for sequence in sequences)
        subject = f"readings of decisions {names}" if names else "backgrounds"
        result.omissions.append(f"The {subject} are missing: region {region} {cause}.")

    await asyncio.gather(*map(fetch_region, sorted({item.region for item in decisions})))
    result.decisions.sort(key=lambda item: (item.time_s, item.region, item.sequence))
    return result


async def _fetch_region_readings(
    desk: Desk, decisions: Sequence[Decision], result: CitedReadings
) -> None:
    """The first two `decisions` are fetched by themselves, so that a timeout loses them last."""
    region = decisions[0].region
    reader, layout = _RegionReader(desk, region), desk.plan.layouts[region]

    async def read_decision(sequence: int) -> Decision:
        (received,) = await desk.mirror.read_decisions([(region, sequence, sequence)])
        return received.decision

    for index, decision in enumerate(decisions):
        if index == 2:
            await _prefetch_readings(reader, decisions[index:])
        evidence = Evidence(decision, layout, desk.config.detection, [])
        evidence = await collect_readings(evidence, 0, reader.read_range, read_decision)
        _add_cited_counts(evidence, result)
    slots = sorted({batch.slot for item in decisions for batch in item.batches})
    background_range = ReadingRange(slots, *result.background_s)
    for slot, time_s, count in await reader.read_range(background_range, CURRENT_DATING):
        result.backgrounds.setdefault(_find_detector(result, layout.detectors[slot]), {})[
            time_s
        ] = count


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
        await reader.fetch_intervals(items, Dating(correction_s=correction_s))


def _find_detector(result: CitedReadings, detector: DetectorSpec) -> DetectorSpec:
    """Regions can describe one detector differently, such as after a plan revision."""
    return next((item for item in result.counts if item.index == detector.index), detector)


def _add_cited_counts(evidence: Evidence, result: CitedReadings) -> None:
    decision = evidence.decision
    counts = {(slot, time_s): count for slot, time_s, count in evidence.readings}
    for batch in list_uniform_batches(decision):
        detector = _find_detector(result, evidence.layout.detectors[batch.slot])
        series = result.counts.setdefault(detector, {})
        for time_s in range(batch.first_s, batch.last_s + 1):
            if (count := counts.get((batch.slot, time_s))) is not None:
                passes = series.setdefault(convert_to_site_s(decision, time_s), [])
                passes += [count] * (count not in passes)
    result.decisions.append(decision)
    result.omissions += [
        f"Decision {decision.region}/{decision.sequence}: {mismatch}."
        for mismatch in verify_readings(evidence).mismatches
    ]
