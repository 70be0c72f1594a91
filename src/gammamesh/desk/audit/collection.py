"""Collects an alarm's readings under the dates that they had when it was raised."""

from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from gammamesh.desk.audit.evidence import Evidence, ReadingRange, list_evidence_ranges
from gammamesh.desk.audit.verification import verify_readings
from gammamesh.model.reading import Reading
from gammamesh.region.timeline import Dating

RangeReader = Callable[[ReadingRange, Dating], Awaitable[list[Reading]]]


async def collect_readings(evidence: Evidence, lead_s: int, read_range: RangeReader) -> Evidence:
    """Return `evidence` with the cited readings, and those of `lead_s` before them.

    The alarm states its own region's correction, but not its neighbors'. A halo is used only while
    site times agree, so either all its readings were re-dated since, or none. The alarm's checksum
    tells which. If neither matches, the result has the current dates.
    """
    attempts: list[Evidence] = []
    for is_original in (False, True):
        dating = Dating(correction_s=evidence.decision.time_correction_s, is_original=is_original)
        ranges = list_evidence_ranges(evidence.decision, lead_s)
        readings = [reading for item in ranges for reading in await read_range(item, dating)]
        attempts.append(replace(evidence, readings=readings))
        if not verify_readings(attempts[-1]).mismatches:
            return attempts[-1]
    return attempts[0]
