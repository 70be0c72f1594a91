"""The entries of a region's decision log."""

from enum import StrEnum

from msgspec import Struct


class Verdict(StrEnum):
    ALARM = "alarm"
    CLEAR = "clear"
    UNDECIDED = "undecided"


class Reason(StrEnum):
    """Why a verdict holds. The wire form is the member's position: only append members."""

    THRESHOLD_CROSSED = "threshold_crossed"
    INCIDENT_UPDATED = "incident_updated"
    INCIDENT_MERGED = "incident_merged"
    PAST_SOURCE = "past_source"
    SOURCE_EXCLUDED = "source_excluded"
    CALIBRATING = "calibrating"
    GATHERING_EVIDENCE = "gathering_evidence"
    SUSPECT = "suspect"
    SIGNAL_LOST = "signal_lost"
    COVERAGE_LOST = "coverage_lost"
    DETECTORS_SILENT = "detectors_silent"
    NEIGHBOR_SOURCE = "neighbor_source"
    EVIDENCE_GAP = "evidence_gap"
    NO_QUORUM = "no_quorum"
    UNREACHABLE = "unreachable"
    CATCHING_UP = "catching_up"
    UNVERIFIED = "unverified"
    BACKGROUND_ACCEPTED = "background_accepted"
    ACCEPTANCE_REVOKED = "acceptance_revoked"
    SCORING_FAULT = "scoring_fault"
    LOG_GAP = "log_gap"
    AWAITING_NODES = "awaiting_nodes"
    FORGED_READINGS = "forged_readings"
    SCORING_LAG = "scoring_lag"


class Cause(StrEnum):
    """What keeps a region `undecided`. The wire form is the member's position: only append."""

    RAIN = "rain"
    OUTAGE = "outage"
    OBSTRUCTION = "obstruction"
    STRONG_NEIGHBOR = "strong_neighbor"
    DETECTOR = "detector"
    POSSIBLE_SOURCE = "possible_source"
    STARTUP = "startup"


class EndReason(StrEnum):
    """Why a region stops listing an incident. The wire form is the member's position."""

    SIGNAL_LOST = "signal_lost"
    HANDED_OVER = "handed_over"
    ACCEPTED = "accepted"
    MERGED = "merged"


RISE_TOLERANCE_S = 10
"""Two values of `Source.risen_s` that differ by at most this are of one rise."""


class Source(Struct, frozen=True, kw_only=True):
    """An open incident.

    `incident` is "<region>-<sequence>" of the decision that opened it, with ".<n>" appended for
    further incidents of that decision, and after a resume. `radius_m` and the strength interval
    are at 95%.
    `saturated` makes the strength a lower bound. `statistic` is the log likelihood ratio in nats.
    `first_s` through `last_s` is the interval of the cited readings. The source had been present
    for `prior_duration_s` before it. `velocity_m_s` is 0 unless it `is_moving` on a known course.
    `risen_s` is the onset of its last further rise that passed the test of a new source, or 0.
    `may_be_fault` means that a fault of its counters fits the readings better than a source does.
    """

    incident: str
    x_m: float
    y_m: float
    radius_m: float
    strength_cps: float
    strength_low_cps: float
    strength_high_cps: float
    first_s: int
    last_s: int
    statistic: float
    saturated: bool = False
    merged_into: str | None = None
    is_moving: bool = False
    velocity_m_s: tuple[float, float] = (0.0, 0.0)
    prior_duration_s: int = 0
    risen_s: int = 0
    may_be_fault: bool = False

    @property
    def onset_s(self) -> int:
        return self.first_s - self.prior_duration_s


class EndedIncident(Struct, frozen=True, kw_only=True):
    """An incident that the previous decision listed, and this one does not.

    `acceptance_key` is that of the acceptance which covers it, for the reason `accepted`.
    For `signal_lost`, `unseen_s` is the age of its last evidence, or 0 if that is unknown.
    """

    incident: str
    reason: EndReason
    acceptance_key: int | None = None
    unseen_s: int = 0


class BatchReference(Struct, frozen=True, array_like=True, gc=False):
    """The readings of one slot in every second from `first_s` through `last_s`."""

    slot: int
    first_s: int
    last_s: int


class Citation(Struct, frozen=True, array_like=True, gc=False):
    """The readings behind one source, and the `checksum` of their counts.

    Only the decision `sequence` encodes the other fields. In a later one that has been decoded,
    they are unset until `resolve_citations` has copied them. `strength_model_m` has the reference
    distance and the attenuation length of the source's strength. If it is None, the citation is
    that of a decision of an earlier release, and its checksum has 16 bits.
    """

    sequence: int
    checksum: int = 0
    batches: tuple[BatchReference, ...] = ()
    strength_model_m: tuple[float, float] | None = None


class UnverifiedItem(Struct, frozen=True, kw_only=True):
    """A circle in which the counts cannot exclude a source that arrived at `since_s` or later."""

    x_m: float
    y_m: float
    radius_m: float
    since_s: int
    cause: Cause


class Acceptance(Struct, frozen=True, kw_only=True):
    """An operator's statement that what she saw in a circle is background.

    `time_s` is the newest second of the evidence that her desk had. `incidents` are the ids of the
    source that she saw, and `max_strength_cps` is the most that it can have had. The acceptance of
    an unverified item has no ids and a limit of 0. One without a limit is of an earlier release,
    and covers every source that stood in its circle at `time_s`.
    `key` is a 32-bit number that the desk chooses. The same key with `is_revoked` withdraws it.
    """

    key: int
    x_m: float
    y_m: float
    radius_m: float
    time_s: int
    is_revoked: bool = False
    incidents: tuple[str, ...] = ()
    max_strength_cps: float | None = None


class Decision(Struct, frozen=True, kw_only=True):
    """A change of a region's verdict or incidents. `sequence` starts at 1.

    `suspect_m` locates uncorroborated evidence. `gap_s` is the interval in which the region could
    not append, for the reason `evidence_gap`. `citations` has an item for each source, or none in
    a decision of an earlier release. `batches` is their union, and `evidence_checksum` their sum.
    `excluded_strength_cps` is the weakest strength excluded in all covered and slow cells.
    `acceptance` is the operator action that this decision logs. `split_count` is the number of
    splits of the region in its leader's plan, which selects the rectangle that it speaks for.
    Adding `time_correction_s` to any of its times gives log time, which `evidence_checksum` uses.
    Only `batches` differs, if it has `earlier_corrections`: each item is (end_log_s, correction_s)
    for the cited seconds before `end_log_s`, and `batches` has the site seconds that these give.
    `epoch` counts the log gaps that operators had accepted when it was appended.
    """

    region: int
    sequence: int
    time_s: int
    verdict: Verdict
    reason: Reason
    covered_fraction: float
    slow_fraction: float
    blind_fraction: float
    sources: tuple[Source, ...] = ()
    batches: tuple[BatchReference, ...] = ()
    suspect_m: tuple[float, float] | None = None
    gap_s: tuple[int, int] | None = None
    evidence_checksum: int = 0
    log_index: int = 0
    reading_total: int = 0
    excluded_strength_cps: float | None = None
    cause: Cause | None = None
    unverified: tuple[UnverifiedItem, ...] = ()
    acceptance: Acceptance | None = None
    split_count: int = 0
    time_correction_s: int = 0
    epoch: int = 0
    ended: tuple[EndedIncident, ...] = ()
    citations: tuple[Citation, ...] = ()
    earlier_corrections: tuple[tuple[int, int], ...] = ()
