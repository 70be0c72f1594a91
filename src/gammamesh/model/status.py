"""A region's current condition. Unlike decisions, statuses are not logged."""

from enum import StrEnum

from msgspec import Struct

from gammamesh.model.decision import Cause


class ReplicaState(StrEnum):
    LEADER = "leader"
    FOLLOWER = "follower"
    CATCHING_UP = "catching_up"
    DOWN = "down"


class DetectorFault(StrEnum):
    """Why a detector's counts are not used. The wire form is the member's position: only append."""

    HIGH = "high"
    LOW = "low"
    BURSTING = "bursting"
    STUCK = "stuck"
    CORRUPT_READINGS = "corrupt_readings"
    COUNTS_PER_MINUTE = "counts_per_minute"
    MOVING_AVERAGE = "moving_average"
    RUNNING_TOTAL = "running_total"
    OVERLOADED = "overloaded"
    NOISY = "noisy"
    OFFLINE_ZEROS = "offline_zeros"
    CATCH_UP_SUMS = "catch_up_sums"
    COPIED_READINGS = "copied_readings"


FAULT_DESCRIPTIONS = {
    DetectorFault.HIGH: "reads high while its neighbors do not",
    DetectorFault.LOW: "reads far below its background",
    DetectorFault.BURSTING: "sends bursts that its neighbors do not explain",
    DetectorFault.STUCK: "repeats one count",
    DetectorFault.CORRUPT_READINGS: "sends isolated impossible readings, which are dropped",
    DetectorFault.COUNTS_PER_MINUTE: "appears to report counts per minute",
    DetectorFault.MOVING_AVERAGE: "appears to report a moving average",
    DetectorFault.RUNNING_TOTAL: "appears to report a running total",
    DetectorFault.OVERLOADED: "wraps, clips or reads too little beside a strong source",
    DetectorFault.NOISY: "varies far more than Poisson counts do",
    DetectorFault.OFFLINE_ZEROS: "reports 0 instead of no reading",
    DetectorFault.CATCH_UP_SUMS: "reports the counts of a stall in one reading",
    DetectorFault.COPIED_READINGS: "sends the same readings as another detector, or as before",
}


class EngineHealth(Struct, frozen=True, kw_only=True):
    """The detection engine's view. `rain_fraction` is the mean background rise (0.3 = +30%)."""

    calibration_fraction: float = 0.0
    covered_fraction: float = 0.0
    slow_fraction: float = 0.0
    blind_fraction: float = 1.0
    background_cps: float = 0.0
    rain_fraction: float = 0.0
    silent_slots: tuple[int, ...] = ()
    quarantined_slots: tuple[int, ...] = ()
    hot_spot_slots: tuple[int, ...] = ()
    detector_faults: tuple[tuple[int, DetectorFault], ...] = ()
    excluded_strength_cps: float | None = None
    cause: Cause | None = None


class RegionHealth(Struct, frozen=True, kw_only=True):
    """The leader's view. `replica_states` is indexed by rank.

    So is `rejected_frame_counts`: each node's since its start, or None if it is unknown.
    `scoring_fault` names the exception that keeps the engine from scoring. `dropped_halo_regions`
    lists the neighbors whose readings do not reach the engine: they are silent or out of time sync.
    `longest_turn_ms` is the most CPU time that one recent turn of a node's event loop has taken.
    """

    engine: EngineHealth = EngineHealth()
    replica_states: tuple[ReplicaState, ...] = ()
    bad_clock_slots: tuple[int, ...] = ()
    bad_clock_ranks: tuple[int, ...] = ()
    busiest_link_bytes_per_s: int = 0
    rejected_frame_counts: tuple[int | None, ...] = ()
    pending_reading_count: int = 0
    longest_turn_ms: int = 0
    scoring_fault: str | None = None
    dropped_halo_regions: tuple[int, ...] = ()
