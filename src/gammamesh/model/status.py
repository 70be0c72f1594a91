"""A region's current condition. Unlike decisions, statuses are not logged."""

from enum import StrEnum

from msgspec import Struct


class ReplicaState(StrEnum):
    LEADER = "leader"
    FOLLOWER = "follower"
    CATCHING_UP = "catching_up"
    DOWN = "down"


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


class RegionHealth(Struct, frozen=True, kw_only=True):
    """The leader's view. `replica_states` is indexed by rank."""

    engine: EngineHealth = EngineHealth()
    replica_states: tuple[ReplicaState, ...] = ()
    bad_clock_slots: tuple[int, ...] = ()
    bad_clock_ranks: tuple[int, ...] = ()
    busiest_link_bytes_per_s: int = 0
    rejected_frame_count: int = 0
    pending_reading_count: int = 0
