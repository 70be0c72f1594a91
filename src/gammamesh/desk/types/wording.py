"""Plain-language descriptions, shared by the console, CAP messages and the CLI."""

import math
from collections.abc import Sequence
from decimal import ROUND_HALF_UP, Context
from typing import Protocol

from gammamesh.model.decision import Cause, Reason, Source
from gammamesh.model.site import DetectorSpec

STRENGTH_CAVEAT = (
    "Strength is the extra count rate at a reference detector. It is not a dose rate, "
    "and it does not identify the material."
)
COMPASS_POINTS = ("E", "NE", "N", "NW", "W", "SW", "S", "SE")
STRENGTH_CLASSES = ((2, "Faint"), (10, "Moderate"), (300, "Strong"), (math.inf, "Very strong"))
"""Upper bounds, as multiples of the target strength."""

REASON_TEXTS = {
    Reason.THRESHOLD_CROSSED: "Source detected",
    Reason.INCIDENT_UPDATED: "Position or strength updated",
    Reason.INCIDENT_MERGED: "Two incidents are one source",
    Reason.PAST_SOURCE: "Late readings show a source that has since left",
    Reason.SOURCE_EXCLUDED: "No source of the target strength",
    Reason.CALIBRATING: "Still learning the background",
    Reason.GATHERING_EVIDENCE: "Not enough readings yet to exclude a source",
    Reason.SUSPECT: "Raised counts that neighbors have not confirmed",
    Reason.SIGNAL_LOST: "The signal of an incident disappeared",
    Reason.COVERAGE_LOST: "Part of the area is no longer covered",
    Reason.DETECTORS_SILENT: "Half or more of the detectors are silent",
    Reason.FORGED_READINGS: "A detector is forging the readings of others",
    Reason.NEIGHBOR_SOURCE: "A source in an adjacent region raises the counts",
    Reason.EVIDENCE_GAP: "Recovering from an outage",
    Reason.LOG_GAP: "Lost disks may have held acknowledged readings or decisions",
    Reason.AWAITING_NODES: "The first start of a region needs all of its fusion nodes",
    Reason.NO_QUORUM: "A majority of the fusion nodes is down or cut off",
    Reason.UNREACHABLE: "No fusion node answers this desk",
    Reason.CATCHING_UP: "Catching up with the decision log",
    Reason.SCORING_FAULT: "The detection engine has failed",
    Reason.SCORING_LAG: "The detection engine is behind the readings",
    Reason.UNVERIFIED: "The counts cannot exclude a source at a marked position",
    Reason.BACKGROUND_ACCEPTED: "An operator accepted a position as background",
    Reason.ACCEPTANCE_REVOKED: "An operator revoked an accepted background",
}
CAUSE_TEXTS = {
    Cause.RAIN: "Rain has raised the background",
    Cause.OUTAGE: "An interruption has left readings or decisions outstanding",
    Cause.OBSTRUCTION: "Something has moved in front of or away from detectors",
    Cause.STRONG_NEIGHBOR: "A strong source nearby raises the counts",
    Cause.DETECTOR: "Detectors are silent or faulty",
    Cause.POSSIBLE_SOURCE: "Raised counts may be a source",
    Cause.STARTUP: "Not enough readings yet",
}
DISPOSITION_LABELS = {
    "false": "False alarm",
    "innocent": "Innocent source",
    "threat": "Threat",
    "resolved": "Threat resolved",
}
INCIDENT_CAUSE_LABELS = {
    "medical": "Medical",
    "norm": "Natural (NORM)",
    "declared_shipment": "Declared shipment",
    "radiography": "Radiography",
    "test": "Test",
    "instrument_fault": "Instrument fault",
    "nothing_found": "Nothing found",
    "illicit": "Illicit",
    "other": "Other",
}
DISPOSITION_HEADLINES = {
    "false": "All clear: false alarm",
    "innocent": "All clear: innocent source",
    "resolved": "All clear: threat resolved",
}


class Finding(Protocol):
    @property
    def cause(self) -> str | None: ...
    @property
    def nuclide(self) -> str | None: ...
    @property
    def dose_rate_usv_h(self) -> float | None: ...
    @property
    def container(self) -> str | None: ...


def describe_finding(finding: Finding) -> str:
    """Return an empty text if nothing is stated."""
    parts = (
        finding.cause and INCIDENT_CAUSE_LABELS[finding.cause],
        finding.nuclide,
        None if finding.dose_rate_usv_h is None else f"{finding.dose_rate_usv_h:.10g} µSv/h",
        finding.container,
    )
    return ", ".join(part for part in parts if part)


def name_regions(regions: Sequence[int]) -> str:
    return f"Region {regions[0]}" if len(regions) == 1 else f"{len(regions):,} regions"


def describe_incomplete_regions(regions: Sequence[int]) -> str:
    return (
        f"This desk has yet to fetch the decisions of {name_regions(regions).lower()}, "
        "so its incidents and history may be incomplete."
    )


def describe_decision(reason: str, cause: str | None) -> str:
    """A region that gathers evidence names in `cause` why it has to."""
    if reason == Reason.GATHERING_EVIDENCE and cause is not None and cause != Cause.STARTUP:
        return CAUSE_TEXTS[Cause(cause)]
    return REASON_TEXTS[Reason(reason)]


FAULT_CAVEAT = "A fault of adjacent counters fits the readings better than a source. Survey it"


def format_strength(strength_cps: float) -> str:
    """Return two significant digits, without an exponent. A half rounds up, as in a browser."""
    rounded = Context(prec=2, rounding=ROUND_HALF_UP).create_decimal(str(strength_cps))
    return f"{float(rounded):,.10g}"


def format_radius(radius_m: float) -> str:
    """Round a half up, as the console does."""
    return f"{math.floor(radius_m + 0.5)} m"


def describe_strength(source: Source, target_strength_cps: float) -> str:
    ratio = source.strength_cps / target_strength_cps
    name = next(name for bound, name in STRENGTH_CLASSES if ratio < bound)
    factor = f"{ratio:.1f}" if ratio < 10 else f"{ratio:,.0f}"
    if source.saturated:
        return f"{name}: at least {factor} times the target strength (detectors are saturated)"
    return f"{name}: about {factor} times the target strength"


def describe_location(x_m: float, y_m: float, detector: DetectorSpec) -> str:
    east_m, north_m = x_m - detector.x_m, y_m - detector.y_m
    direction = COMPASS_POINTS[round(math.atan2(north_m, east_m) / (math.pi / 4)) % 8]
    return f"{math.hypot(east_m, north_m):.0f} m {direction} of detector {detector.id}"
