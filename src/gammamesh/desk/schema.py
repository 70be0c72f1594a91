"""The HTTP API's response types. Fields ending in `_at` are Unix time; `_s` are site seconds."""

from typing import Literal

from msgspec import Struct

from gammamesh.desk.incidents.records import Disposition, KnownSourceLimits, Record
from gammamesh.desk.incidents.sightings import TrackPoint
from gammamesh.model.decision import Acceptance, Cause, Reason, Source, UnverifiedItem, Verdict
from gammamesh.model.site import Bounds

IncidentState = Literal["active", "signal_lost", "closed"]
InspectionCause = Literal["quarantined", "hot_spot"]


class ErrorBody(Struct):
    detail: str


class RegionStatusRecord(Struct, frozen=True, kw_only=True, gc=False):
    """A region's status now. `open_incidents` stays listed while the region is undecided."""

    region: int
    verdict: Verdict
    reason: Reason
    sequence: int
    evidence_age_s: float | None
    confirmed_age_s: float | None
    covered_fraction: float
    slow_fraction: float
    blind_fraction: float
    open_incidents: list[str]
    leader: str | None
    bounds_m: Bounds
    suspect_m: tuple[float, float] | None


class SourceRecord(Source, frozen=True, kw_only=True):
    """A located source. Latitude and longitude are present if the site has a CRS."""

    latitude: float | None = None
    longitude: float | None = None


class BatchRecord(Struct):
    detector: str
    first_s: int
    last_s: int


class DecisionRecord(Struct, kw_only=True, forbid_unknown_fields=True):
    """An entry of a region's decision log, with its time of arrival at this desk."""

    region: int
    sequence: int
    time_s: int
    verdict: Verdict
    reason: Reason
    bounds_m: Bounds
    covered_fraction: float
    slow_fraction: float
    blind_fraction: float
    evidence_checksum: int
    log_index: int
    reading_total: int
    sources: list[SourceRecord]
    batches: list[BatchRecord]
    suspect_m: tuple[float, float] | None
    gap_s: tuple[int, int] | None
    excluded_strength_cps: float | None
    cause: Cause | None
    unverified: list[UnverifiedItem]
    acceptance: Acceptance | None
    time_correction_s: int
    received_s: float
    received_at: float


class Incident(Struct, frozen=True, kw_only=True):
    """One source across regions and merges. `region` and `sequence` name its newest decision.

    `needs_attention` means not closed, not acknowledged and not within a known source's limits.
    `violation` says why a known source or an all-clear no longer applies.
    `track` holds (time_s, x_m, y_m, radius_m).
    """

    incident: str
    state: IncidentState
    needs_attention: bool
    region: int
    sequence: int
    regions: list[int]
    merged_incidents: list[str]
    x_m: float
    y_m: float
    latitude: float | None
    longitude: float | None
    radius_m: float
    nearest_detector: str
    location_text: str
    strength_cps: float
    strength_low_cps: float
    strength_high_cps: float
    peak_strength_cps: float
    saturated: bool
    strength_text: str
    statistic: float
    first_s: int
    last_s: int
    opened_at: float
    updated_at: float
    track: list[TrackPoint]
    known_source: str | None
    violation: str | None
    acknowledged_by: str | None
    escalated: bool
    disposition: Disposition | None
    records: list[Record]


class HistoryEntry(Struct, kw_only=True):
    """One decision about an incident. `source` is null in the decision that dropped it."""

    region: int
    sequence: int
    time_s: int
    received_at: float
    verdict: Verdict
    reason: Reason
    source: Source | None


class KnownSource(Struct, frozen=True, kw_only=True):
    """`valid_until` is the expiry, or the time of an earlier revocation."""

    id: str
    limits: KnownSourceLimits
    operator: str
    created_at: float
    valid_until: float


class InspectionItem(Struct, frozen=True, kw_only=True):
    """A detector that disagrees with its neighbors. It may be faulty or see a collimated source."""

    id: str
    cause: InspectionCause
    detector: str
    region: int
    x_m: float
    y_m: float
    latitude: float | None
    longitude: float | None
    opened_at: float
    closed_by: str | None


class NodeHealth(Struct):
    """`missing_archive_count` is the number of decisions and log entries left to repair."""

    name: str
    state: str
    has_bad_clock: bool
    missing_archive_count: int


class RegionHealthRecord(Struct, kw_only=True):
    """The leader's last report. While `is_current` is false, it may be out of date."""

    region: int
    is_current: bool
    calibration_fraction: float
    background_cps: float
    rain_fraction: float
    nodes: list[NodeHealth]
    silent_detectors: list[str]
    quarantined_detectors: list[str]
    bad_clock_detectors: list[str]
    dropped_halo_regions: list[int]
    busiest_link_bytes_per_s: int
    rejected_frame_count: int
    pending_reading_count: int


class DeskHealth(Struct, kw_only=True):
    """`problems` describes every fault of the desk itself: storage, peers and the webhook."""

    problems: list[str]
    pending_webhook_count: int
    unreachable_detectors: tuple[str, ...]
    regions: list[RegionHealthRecord]


class RecordPage(Struct):
    """Pass `epoch` and `offset` back to continue after these records."""

    epoch: str
    offset: int
    records: list[Record]


class DetectorReadings(Struct):
    """`counts[i]` is the count of second `first_s + i`, or -1 for no reading."""

    detector: str
    x_m: float
    y_m: float
    first_s: int
    counts: list[int]


class Handover(Struct, kw_only=True):
    """Everything that is still open."""

    created_at: float
    incidents: list[Incident]
    inspections: list[InspectionItem]
    known_sources: list[KnownSource]
    undecided_regions: list[RegionStatusRecord]
    problems: list[str]
    recent_handovers: list[Record]
