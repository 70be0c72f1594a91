"""The HTTP API's response types. Fields ending in `_at` are Unix time; `_s` are site seconds."""

from typing import Literal, NamedTuple

from msgspec import Struct

from gammamesh.desk.types.identification import ClassSummary
from gammamesh.desk.types.limits import KnownSourceLimits
from gammamesh.desk.types.records import Disposition, IncidentCause, Record, Role
from gammamesh.model.decision import (
    Acceptance,
    Cause,
    EndedIncident,
    EndReason,
    Reason,
    Source,
    UnverifiedItem,
    Verdict,
)
from gammamesh.model.site import Bounds
from gammamesh.model.status import DetectorFault
from gammamesh.model.version import PROTOCOL_VERSION

IncidentState = Literal["active", "signal_lost", "closed"]
Attention = Literal["escalated", "alarm", "threat", "acknowledged", "explained", "closed"]
Sound = Literal["escalated", "alarm", "outage"]
"""In order of precedence."""

InspectionCause = Literal["quarantined", "hot_spot", "silent", "fault"]
AcceptanceState = Literal["pending", "accepted", "revoking", "revoked"]
VoidCause = Literal["overruled", "replaced", "lapsed", "revoked"]
"""It lost to a concurrent record, a later one replaced it, evidence exceeded it, or it ended."""


class ErrorBody(Struct):
    detail: str


class Conflict(Struct, frozen=True, kw_only=True):
    """`overruled` lost to `standing`, which its author had not seen, or which was a threat.

    A later record may have replaced `standing` since. Unless `is_void`, `overruled` is in force,
    but followed `standing`, which is the revocation of its login or the sign-out of its session.
    """

    id: str
    title: str
    detail: str
    overruled: Record
    standing: Record
    acknowledged_by: tuple[str, ...] = ()
    is_void: bool = True


class ActionRecord(Record, frozen=True, kw_only=True):
    """An action's record. `conflict` is present if another record has already overruled it."""

    conflict: Conflict | None = None


class RegionStatusRecord(Struct, frozen=True, kw_only=True, gc=False):
    """A region's status now. `open_incidents` stays listed while the region is undecided.

    `cause` is set exactly if it is undecided. `is_unwatched` marks an outage that has outlasted a
    start or a failover. `awaited_nodes` are those without which it cannot start. Forged readings
    have lately reached a node over its link to each of `forging_links`, which are detector ids.
    `failed_nodes` have cost it its majority, now or within the last minute. Unless `is_complete`,
    this desk may lack published decisions, so `sequence` and `open_incidents` are lower bounds.
    """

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
    cause: Cause | None
    excluded_strength_cps: float | None
    is_unwatched: bool
    awaited_nodes: tuple[str, ...] = ()
    forging_links: tuple[str, ...] = ()
    failed_nodes: tuple[str, ...] = ()
    is_complete: bool = True


class SourceRecord(Source, frozen=True, kw_only=True):
    """A located source. Latitude and longitude are present if the site has a CRS."""

    latitude: float | None = None
    longitude: float | None = None


class BatchRecord(Struct):
    detector: str
    first_s: int
    last_s: int


class DecisionRecord(Struct, kw_only=True, forbid_unknown_fields=True):
    """An entry of a region's decision log, with its time of arrival at this desk.

    `replaces` has the decisions with this `sequence` that this desk published and a resume lost.
    """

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
    ended: list[EndedIncident]
    epoch: int = 0
    replaces: "list[DecisionRecord]" = []


class TrackPoint(NamedTuple):
    time_s: int
    x_m: float
    y_m: float
    radius_m: float


class Incident(Struct, frozen=True, kw_only=True):
    """One source across regions and merges. `region` and `sequence` gave its estimate.

    Pass `revision` back with an action. `needs_attention` means that `attention` is `alarm` or
    `escalated`, as it has been since `attention_at`. `changes` then says what earlier responses
    do not cover. `violation` says why a known source or an all-clear no longer applies.
    `track` holds (time_s, x_m, y_m, radius_m). `related_records` are its known sources' versions
    and all revocations. `void_records` says by id why a disposition or acceptance does not stand.
    `displacement_m` is its longest significant displacement, or 0. `changed_s` is the time of its
    last return, step up or displacement. `last_seen_s` is its last evidence, once it has ended.
    `heading_deg` is clockwise from true north, or from the y axis of a site without a CRS. It is
    null unless the source is moving on a known course. `cause` to `container` are from the
    disposition that stands, or else from the threat that it repeats or resolves.
    `identification` is null until a spectrometer has been asked.
    """

    incident: str
    revision: str
    state: IncidentState
    attention: Attention
    needs_attention: bool
    attention_at: float | None = None
    headline: str
    changes: list[str]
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
    place: str | None
    location_text: str
    is_moving: bool
    heading_deg: float | None = None
    speed_m_s: float = 0.0
    strength_cps: float
    strength_low_cps: float
    strength_high_cps: float
    peak_strength_cps: float
    saturated: bool
    may_be_fault: bool = False
    strength_text: str
    statistic: float
    first_s: int
    last_s: int
    last_seen_s: int | None = None
    opened_at: float
    updated_at: float
    track: list[TrackPoint]
    displacement_m: float = 0.0
    changed_s: int | None = None
    known_source: str | None
    violation: str | None
    acknowledged_by: str | None
    escalated: bool
    disposition: Disposition | None
    disposition_by: str | None
    cause: IncidentCause | None = None
    nuclide: str | None = None
    dose_rate_usv_h: float | None = None
    container: str | None = None
    acceptance: str | None
    can_accept: bool
    suggested_max_strength_cps: float
    suggested_radius_m: float
    records: list[Record]
    related_records: list[Record] = []
    void_records: dict[str, VoidCause] = {}
    identification: ClassSummary | None = None


class StaleRevisionBody(ErrorBody):
    """The 409 answer to an action on a revision that `incident` has since exceeded."""

    changes: list[str]
    incident: Incident


class HistoryEntry(Struct, kw_only=True):
    """One decision about an incident. `source` is null in the decision that dropped it.

    `end_reason` is why it did, if the log says. `reason` is about the region, so it may concern
    another incident. `omitted_count` of the region's next decisions are beyond the limit.
    """

    region: int
    sequence: int
    time_s: int
    received_at: float
    verdict: Verdict
    reason: Reason
    source: Source | None
    end_reason: EndReason | None = None
    is_lost: bool = False
    omitted_count: int = 0


class KnownSource(Struct, frozen=True, kw_only=True):
    """`valid_until` is the expiry, or the time of an earlier revocation.

    `revision`, `operator` and `text` are those of the version that stands. `records` has every
    version and revocation, and `void_records` says by id why a version does not stand.
    """

    id: str
    revision: str
    limits: KnownSourceLimits
    operator: str
    text: str
    created_at: float
    valid_until: float
    registered_by: str
    revoked_by: str | None
    records: list[Record]
    void_records: dict[str, VoidCause]


class UnverifiedRecord(UnverifiedItem, frozen=True, kw_only=True):
    """The `id` changes with the item's circle or onset. `acceptance` is a pending one's id."""

    id: str
    region: int
    latitude: float | None
    longitude: float | None
    location_text: str
    acceptance: str | None


class AcceptedBackground(Struct, frozen=True, kw_only=True):
    """It is `pending` or `revoking` until all its `regions` have logged that.

    `subject` is an incident or unverified item. It, `operator` and `text` are empty if only a
    region's log has the acceptance.
    """

    id: str
    state: AcceptanceState
    regions: list[int]
    x_m: float
    y_m: float
    radius_m: float
    location_text: str
    subject: str
    operator: str
    text: str
    created_at: float
    revoked_by: str | None


class Login(Struct, frozen=True, kw_only=True):
    id: str
    name: str
    role: Role
    created_at: float
    created_by: str
    revoked_at: float | None


class Condition(Struct, frozen=True, kw_only=True):
    """One line of the banner and the queue. `sound` is null if it needs no response."""

    kind: Literal["incident", "unwatched", "desk_fault", "undecided", "explained", "clear"]
    title: str
    detail: str
    sound: Sound | None = None
    incident: str | None = None
    regions: tuple[int, ...] = ()
    cause: Cause | None = None
    needs_maintenance: bool = False


class RegionCounts(Struct):
    """Each region is counted once. `unwatched` takes precedence over its verdict."""

    alarm: int = 0
    unwatched: int = 0
    undecided: int = 0
    clear: int = 0


class SiteAttention(Struct, kw_only=True):
    """`conditions` is never empty, and has the most dangerous first. Fractions are of the area."""

    sound: Sound | None
    conditions: list[Condition]
    counts: RegionCounts
    covered_fraction: float
    slow_fraction: float
    blind_fraction: float


class Peer(Struct):
    """Another desk. `url` is also its console's."""

    url: str
    is_reachable: bool


class InspectionItem(Struct, frozen=True, kw_only=True):
    """A detector to visit. One that disagrees with its neighbors may see a collimated source.

    `findings` has every operator's closing record. The first stands, and gives `finding`.
    """

    id: str
    cause: InspectionCause
    detector: str
    region: int
    x_m: float
    y_m: float
    latitude: float | None
    longitude: float | None
    location_text: str
    description: str
    opened_at: float
    closed_by: str | None
    closed_at: float | None
    finding: str | None
    findings: list[Record]
    notes: list[Record] = []


class NodeHealth(Struct):
    """`missing_archive_count` is the number of decisions and log entries left to repair.

    `has_outdated_plan` is whether another node of the region runs a later revision of its plan.
    """

    name: str
    state: str
    has_bad_clock: bool
    missing_archive_count: int
    has_outdated_plan: bool = False


class DetectorFaultRecord(Struct):
    detector: str
    fault: DetectorFault
    description: str


class RegionHealthRecord(Struct, kw_only=True):
    """The leader's last report, from `age_s` ago. That is null if none has come since the start.

    While `is_current` is false, it may be out of date.
    """

    region: int
    is_current: bool
    age_s: int | None
    calibration_fraction: float
    background_cps: float
    rain_fraction: float
    nodes: list[NodeHealth]
    silent_detectors: list[str]
    quarantined_detectors: list[str]
    bad_clock_detectors: list[str]
    dropped_halo_regions: list[int]
    detector_faults: list[DetectorFaultRecord]
    scoring_fault: str | None
    busiest_link_bytes_per_s: int
    rejected_frame_count: int
    pending_reading_count: int
    longest_turn_s: float


class DeskHealth(Struct, kw_only=True):
    """`problems` describes every fault of the desk itself: storage, peers and receivers."""

    problems: list[str]
    peers: list[Peer]
    pending_webhook_count: int
    unreachable_detectors: tuple[str, ...]
    regions: list[RegionHealthRecord]


class RecordPage(Struct):
    """Pass `epoch` and `offset` back to continue after these records.

    `digest` can take the place of `epoch`, and stays valid when the desk restarts. No record
    follows a page that `is_last`. `sequences` has each region's newest decision at this desk, for a
    request with `stored_by`.
    """

    epoch: str
    offset: int
    records: list[Record]
    sequences: list[int] | None = None
    protocol_version: int = PROTOCOL_VERSION
    digest: str | None = None
    is_last: bool = False


class DetectorReadings(Struct):
    """`counts[i]` is the count of second `first_s + i`, or -1 for no reading.

    Where a clock correction made a second pass twice, `counts` has the later count, and
    `earlier_counts` the others as (time_s, count).
    """

    detector: str
    x_m: float
    y_m: float
    first_s: int
    counts: list[int]
    earlier_counts: list[tuple[int, int]] = []


class Handover(Struct, kw_only=True):
    """Everything that is still open. `closed_inspections` have a fault that persists."""

    created_at: float
    conditions: list[Condition]
    conflicts: list[Conflict] = []
    incidents: list[Incident]
    unverified: list[UnverifiedRecord]
    acceptances: list[AcceptedBackground]
    inspections: list[InspectionItem]
    closed_inspections: list[InspectionItem] = []
    known_sources: list[KnownSource]
    undecided_regions: list[RegionStatusRecord]
    problems: list[str]
    recent_handovers: list[Record]
