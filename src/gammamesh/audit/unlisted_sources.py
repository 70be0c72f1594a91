"""Finds the logged sources that add to an alarm's readings, but that the alarm does not list."""

import itertools
import math
from collections.abc import AsyncIterator, Awaitable, Callable

from msgspec.structs import replace

from gammamesh.audit.evidence import Evidence
from gammamesh.engine import ESTIMATE_WINDOW_S, LEAD_S, find_group_onset_s
from gammamesh.model.decision import Decision, EndReason, Source

LogReader = Callable[[int, int], Awaitable[Decision | None]]
"""Returns the decision of a region and a sequence, or None if it is not available."""

MIN_FLUX_RATIO = 0.002
"""[tuned] A source is omitted if it adds less than this share of a listed source's strength."""


async def find_unlisted_sources(evidence: Evidence, read_log: LogReader) -> list[Source]:
    """Return the other sources that arrived or left with those of `evidence`."""
    alarm, layout = evidence.decision, evidence.layout
    sources: dict[str, Source] = {}
    ordered = sorted(alarm.sources, key=lambda source: source.last_s)
    for listed, region in itertools.product(ordered, (*layout.neighbors, alarm.region)):
        first_s = find_group_onset_s(listed, alarm.sources) - LEAD_S
        # An arrival after `first_s` moves the seconds of the backgrounds before its own onset.
        for other in await _read_sources(read_log, region, first_s - LEAD_S, listed.last_s):
            has_changed = first_s <= other.onset_s <= listed.last_s or other.last_s < listed.last_s
            if has_changed and _is_relevant(evidence, listed, other):
                sources[other.incident] = other
    return list(sources.values())


def _is_relevant(evidence: Evidence, listed: Source, other: Source) -> bool:
    """Return whether `other` adds to the readings of `listed`, and is no source of the alarm."""
    if any(
        item.incident == other.incident
        or (
            _compute_distance_m(item, other) < math.hypot(item.radius_m, other.radius_m)
            and other.last_s >= item.onset_s
        )
        for item in evidence.decision.sources
    ):
        return False
    distance_ratio = _compute_distance_m(listed, other) / evidence.config.reference_distance_m
    return other.strength_cps > MIN_FLUX_RATIO * listed.strength_cps * distance_ratio**2


def _compute_distance_m(one: Source, other: Source) -> float:
    return math.dist((one.x_m, one.y_m), (other.x_m, other.y_m))


async def _read_sources(
    read_log: LogReader, region: int, first_s: int, last_s: int
) -> list[Source]:
    """Return the sources of `region` that stood at some time from `first_s` through `last_s`.

    Each has its newest estimate at rest up to ESTIMATE_WINDOW_S after `last_s`, and the end of its
    stay as its `last_s`.
    """
    sources: dict[str, Source] = {}
    end_s = last_s + ESTIMATE_WINDOW_S

    def end_stay(incident: str, time_s: int) -> None:
        if source := sources.get(incident):
            sources[incident] = replace(source, last_s=min(source.last_s, time_s))

    async for decision in read_decisions(read_log, region, first_s, end_s):
        for listed in decision.sources:
            if listed.is_moving and not listed.merged_into:
                end_stay(listed.incident, decision.time_s)
            else:
                sources[listed.incident] = replace(listed, last_s=end_s)
        for ended in decision.ended:
            if ended.reason is EndReason.SIGNAL_LOST:
                end_stay(ended.incident, decision.time_s - ended.unseen_s)
            elif ended.reason is EndReason.ACCEPTED and (source := sources.get(ended.incident)):
                # No decision logs the departure of an accepted source.
                sources[ended.incident] = replace(source, strength_low_cps=0.0)
    return [source for source in sources.values() if not source.merged_into]


async def read_decisions(
    read_log: LogReader, region: int, first_s: int, end_s: int
) -> AsyncIterator[Decision]:
    """Yield the decision that stood at `first_s`, and the later ones before `end_s`."""
    sequence = max(await find_first_sequence(read_log, region, first_s) - 1, 1)
    while (decision := await read_log(region, sequence)) and decision.time_s < end_s:
        yield decision
        sequence += 1


async def find_first_sequence(read_log: LogReader, region: int, first_s: int) -> int:
    """Return the sequence after the last decision before `first_s`, by exponential search."""
    sequence, step = 0, 1
    while step:
        decision = await read_log(region, sequence + step)
        if decision and decision.time_s < first_s:
            sequence, step = sequence + step, 2 * step
        else:
            step //= 2
    return sequence + 1
