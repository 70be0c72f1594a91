"""When a lack of readings makes a region unwatched, for the desk and for replays."""

from gammamesh.model.site import RegionLayout
from gammamesh.model.status import DetectorFault, EngineHealth

UNCONFIRMED_TIMEOUT_S = 20.0
"""For a missing quorum, and for `is_half_unused`. A failover is shorter, so it is no outage."""

EVIDENCE_TIMEOUT_S = 30.0
"""For the age of a region's newest reading."""


def list_faulty_slots(health: EngineHealth) -> set[int]:
    """Return the quarantined slots, except those that a source has overloaded."""
    faults = health.detector_faults
    overloaded = {slot for slot, fault in faults if fault is DetectorFault.OVERLOADED}
    return set(health.quarantined_slots) - overloaded


def is_half_unused(health: EngineHealth, layout: RegionLayout) -> bool:
    """Return whether at least half of the region's own detectors are silent or faulty."""
    slots = {s for s in layout.list_owned_slots(layout.region) if not layout.detectors[s].retired}
    return 2 * len(slots & list_faulty_slots(health).union(health.silent_slots)) >= len(slots)
