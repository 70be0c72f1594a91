"""An alarm together with everything that is needed to recompute it."""

from typing import NamedTuple

from msgspec import Struct

from gammamesh.model.config.detection import DetectionConfig
from gammamesh.model.decision import Decision
from gammamesh.model.reading import Reading
from gammamesh.model.site import RegionLayout


class Evidence(Struct):
    """`readings` are (slot, time_s, count), with slots as in `layout.detectors`.

    `lost_decisions` had the sequence of `decision` at this desk, until a resume lost them.
    """

    decision: Decision
    layout: RegionLayout
    config: DetectionConfig
    readings: list[Reading]
    lost_decisions: list[Decision] = []


class ReadingRange(NamedTuple):
    slots: list[int]
    first_s: int
    last_s: int


def list_evidence_ranges(decision: Decision, lead_s: int) -> list[ReadingRange]:
    """Return the cited slots' ranges: the batches, and `lead_s` before the first source."""
    if not decision.batches:
        return []
    slots = sorted({batch.slot for batch in decision.batches})
    first_s = min(batch.first_s for batch in decision.batches)
    ranges = [ReadingRange(slots, first_s, max(batch.last_s for batch in decision.batches))]
    onset_s = min([first_s, *(source.onset_s for source in decision.sources)])
    if lead_s and onset_s > 0:
        ranges.append(ReadingRange(slots, max(onset_s - lead_s, 0), onset_s - 1))
    return ranges
