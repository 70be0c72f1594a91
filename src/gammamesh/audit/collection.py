"""Collects an alarm's readings under the dates that they had when it was raised."""

from collections import defaultdict
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from gammamesh.audit.evidence import Evidence, ReadingRange, list_evidence_ranges
from gammamesh.audit.late_onsets import find_onset_delays
from gammamesh.audit.paths import find_paths
from gammamesh.audit.unlisted_sources import LogReader, find_unlisted_sources
from gammamesh.audit.verification import verify_readings
from gammamesh.model.citations import attach_citations
from gammamesh.model.decision import Citation, Decision
from gammamesh.model.reading import Reading
from gammamesh.region.clock.timeline import TimeMapping, correct_decision

RangeReader = Callable[[ReadingRange, TimeMapping], Awaitable[list[Reading]]]
DecisionReader = Callable[[int], Awaitable[Decision]]


async def collect_log_context(evidence: Evidence, read_log: LogReader) -> None:
    """Fill in what other decisions say about the readings of `evidence`."""
    evidence.unlisted_sources = await find_unlisted_sources(evidence, read_log)
    evidence.paths = await find_paths(evidence, read_log)
    evidence.onset_delays_s = await find_onset_delays(evidence.decision, read_log)


async def collect_readings(
    evidence: Evidence, lead_s: int, read_range: RangeReader, read_decision: DecisionReader
) -> Evidence:
    """Return `evidence` with the cited readings, and those of `lead_s` before them.

    A citation is read under the correction of the decision that first made it, which may differ
    from the alarm's. That states its own region's correction, but not its neighbors'. A halo is
    used only while site times agree, so either all its readings were re-dated since, or none. The
    alarm's checksum tells which. If neither matches, the result has the current dates.
    """
    parts = await _split_by_correction(evidence.decision, read_decision)
    attempts: list[Evidence] = []
    for is_original in (False, True):
        readings: list[Reading] = []
        for part in parts:
            time_mapping = TimeMapping(correction_s=part.time_correction_s, is_original=is_original)
            shift_s = part.time_correction_s - evidence.decision.time_correction_s
            known = set(readings)
            for item in list_evidence_ranges(
                part, lead_s, evidence.unlisted_sources, evidence.onset_delays_s
            ):
                found = await read_range(item, time_mapping)
                shifted = ((slot, time_s + shift_s, count) for slot, time_s, count in found)
                readings += [reading for reading in shifted if reading not in known]
        attempts.append(replace(evidence, readings=readings))
        if not verify_readings(attempts[-1]).mismatches:
            return attempts[-1]
    return attempts[0]


async def _split_by_correction(decision: Decision, read_decision: DecisionReader) -> list[Decision]:
    """Return `decision` under each correction that its citations were made with.

    In each part, the sources of the other corrections have empty citations.
    """
    empty = [Citation(item.sequence) for item in decision.citations]
    groups: dict[int, list[Citation]] = defaultdict(empty.copy)
    for index, citation in enumerate(decision.citations):
        is_own = citation.sequence == decision.sequence
        origin = decision if is_own else await read_decision(citation.sequence)
        groups[origin.time_correction_s][index] = citation
    if groups.keys() <= {decision.time_correction_s}:
        return [decision]
    return [
        correct_decision(attach_citations(decision, citations), correction_s)
        for correction_s, citations in groups.items()
    ]
