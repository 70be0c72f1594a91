"""An alarm together with everything that is needed to recompute it."""

from typing import NamedTuple

from msgspec import Struct

from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision
from gammamesh.model.reading import Reading
from gammamesh.model.site import RegionLayout


class Evidence(Struct):
    """`readings` are (slot, time_s, count), with slots as in `layout.detectors`."""

    decision: Decision
    layout: RegionLayout
    config: DetectionConfig
    readings: list[Reading]


class ReadingRange(NamedTuple):
    slots: list[int]
    first_s: int
    last_s: int


def list_evidence_ranges(
    decision: Decision, layout: RegionLayout, lead_s: int
) -> list[ReadingRange]:
    """Return ranges that cover the batches, and all slots in the `lead_s` seconds before them."""
    if not decision.batches:
        return []
    first_s = min(batch.first_s for batch in decision.batches)
    last_s = max(batch.last_s for batch in decision.batches)
    ranges = [ReadingRange(sorted({batch.slot for batch in decision.batches}), first_s, last_s)]
    if lead_s and first_s:
        all_slots = list(range(len(layout.detectors)))
        ranges.append(ReadingRange(all_slots, max(first_s - lead_s, 0), first_s - 1))
    return ranges
