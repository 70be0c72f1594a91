"""A replica's log time, which depends on no single machine's clock.

Followers take it from the leader. The leader slews it towards the median of the replicas' wall
clocks, and steps it only after a lasting disagreement. Every clock is kept as its offset from the
monotonic `now`, and wall clocks are converted to log time. Safety depends on none of them.

Log time runs on the leader's monotonic clock, less that clock's drift against a majority.
"""

import math
from collections.abc import Callable
from statistics import median_low
from typing import NamedTuple

from gammamesh.region.clock.drift import DriftEstimator
from gammamesh.region.clock.timeline import MAX_SLEW_RATE, TOLERANCE_S

MAJORITY_STEP_DELAY_S = 600.0
UNANIMOUS_STEP_DELAY_S = 60.0
"""How long the median, or every reachable wall clock, must disagree before the leader steps."""

START_TIMEOUT_S = 20.0
"""A leader without a time waits this long for a further node, if the clocks it has disagree.

It then takes a desk's clock, limited to the range in which the median of the nodes' clocks lies.
"""

MIN_WITNESS_LEAD_S = 10.0
"""At a start, detectors and desks overrule plausible node clocks only if this far ahead."""

SAMPLE_LIFETIME_S = 150.0
CONFIRMATION_TOLERANCE_S = 1.0


class ClockSample(NamedTuple):
    """A peer's clocks, each to within `error_s`. `log_offset_s` is None unless it is committed."""

    wall_offset_s: float
    log_offset_s: float | None
    error_s: float
    taken_at: float
    monotonic_offset_s: float


class DeskTime(NamedTuple):
    """A desk's wall clock, and the log time that it has kept or -inf, each less `now`."""

    wall_offset_s: float
    log_offset_s: float = -math.inf


class ReplicaClock:
    """`offset_s` is log time less `now`, or None while unknown.

    A time that the leader has started or stepped is not `is_committed` until the log holds an entry
    at that time. Nobody else may use it before: a later leader would know nothing of it.
    """

    def __init__(
        self, replica_count: int, read_clock: Callable[[float], float], now: float
    ) -> None:
        self.offset_s: float | None = None
        self.is_committed = False
        self.is_disputed = False
        """Whether the median of the wall clocks disagrees with this time."""
        self.desk_time: DeskTime | None = None
        self.mesh_offset_s: float | None = None
        """The log time that running detectors have kept, less `now`."""
        self.drift = DriftEstimator(replica_count)
        self._replica_count = replica_count
        self._read_clock = read_clock
        self._started_at = self._updated_at = now
        self._correction_s = 0
        self._logged_s = self._uncommitted_s = -1
        self._is_guessed = False
        """Whether no majority of the wall clocks has agreed with the time that this one started."""
        self._samples: dict[int, ClockSample] = {}
        self._unconfirmed_samples: dict[int, ClockSample] = {}
        self._majority_agreed_at = self._any_agreed_at = now

    def get_time(self, now: float) -> float | None:
        return None if self.offset_s is None else now + self.offset_s

    def get_committed_time(self, now: float) -> float | None:
        return self.get_time(now) if self.is_committed else None

    def is_wall_clock_wrong(self, now: float) -> bool:
        offset_s = self.offset_s
        return offset_s is not None and abs(self._read_own_offset(now) - offset_s) > TOLERANCE_S

    def observe_sample(self, rank: int, sample: ClockSample, leader_rank: int | None) -> bool:
        """Return False if `sample` is unexpected, and counts only once another confirms it."""
        own_offset_s = self._read_own_offset(sample.taken_at)
        wall_offsets_s, log_offsets_s = [own_offset_s - self._correction_s], [own_offset_s]
        if previous := self._unconfirmed_samples.pop(rank, self._samples.get(rank)):
            wall_offsets_s.append(previous.wall_offset_s)
            log_offsets_s += filter(None, [previous.log_offset_s, self.offset_s])
        if not (
            _is_expected(sample.wall_offset_s, wall_offsets_s, sample.error_s)
            and _is_expected(sample.log_offset_s, log_offsets_s, sample.error_s)
        ):
            self._unconfirmed_samples[rank] = sample
            return False
        self._samples[rank] = sample
        self.drift.observe_offset(rank, sample.monotonic_offset_s, sample.error_s, sample.taken_at)
        if rank == leader_rank and (offset_s := self._get_log_offset(sample)) is not None:
            self.offset_s, self.is_committed = offset_s, True
        return True

    def observe_log(self, logged_s: int, correction_s: int, now: float) -> None:
        """Take the applied log's newest second and correction."""
        self._logged_s, self._correction_s = logged_s, correction_s
        if self.offset_s is not None and not self._follows_log(self.offset_s, now):
            self.offset_s, self.is_committed = None, False
        elif self.offset_s is not None and logged_s >= self._uncommitted_s:
            self.is_committed = True

    def update(self, is_leader: bool, now: float) -> float:
        """Return the step of site time that the leader has to make, or 0."""
        elapsed_s, self._updated_at = now - self._updated_at, now
        samples = [s for s in self._samples.values() if now - s.taken_at < SAMPLE_LIFETIME_S]
        if not (is_leader or self.is_committed):
            self.offset_s = None
        drift_s = self.drift.take_correction_s()
        if is_leader and self.offset_s is not None:
            self.offset_s += drift_s
        offsets_s = self._list_wall_offsets(samples, now)
        if self.offset_s is None:
            self._start(samples, offsets_s if is_leader else [], now)
        offset_s, bounds_s = self.offset_s, self._get_median_bounds(offsets_s)
        error_s = 0.0
        if offset_s is not None and bounds_s is not None:
            error_s = min(max(offset_s, bounds_s[0]), bounds_s[1]) - offset_s
        agreeing_count = sum(abs(s - (offset_s or 0)) <= TOLERANCE_S for s in offsets_s)
        self._is_guessed &= agreeing_count <= self._replica_count // 2
        self.is_disputed = abs(error_s) > TOLERANCE_S
        if offset_s is None or not self.is_disputed:
            self._majority_agreed_at = self._any_agreed_at = now
            if is_leader and offset_s is not None:
                limit_s = MAX_SLEW_RATE * elapsed_s
                self.offset_s = offset_s + min(max(error_s, -limit_s), limit_s)
            return 0.0
        if agreeing_count and not self._is_guessed:
            self._any_agreed_at = now
        is_due = (
            now - self._any_agreed_at >= UNANIMOUS_STEP_DELAY_S
            or now - self._majority_agreed_at >= MAJORITY_STEP_DELAY_S
        )
        return error_s if is_due and is_leader else 0.0

    def finish_step(self, jump_s: float, now: float) -> None:
        """Note that the leader has made a step, of which log time takes `jump_s`."""
        self._majority_agreed_at = self._any_agreed_at = now
        if jump_s and self.offset_s is not None:
            self._propose_offset(self.offset_s + jump_s, now)

    def _start(self, samples: list[ClockSample], offsets_s: list[float], now: float) -> None:
        """Continue the peers' log time if they have one. Otherwise derive it from `offsets_s`."""
        peer_offsets_s = [self._get_log_offset(sample, now) for sample in samples]
        if known_offsets_s := [item_s for item_s in peer_offsets_s if item_s is not None]:
            self.offset_s, self.is_committed = median_low(known_offsets_s), True
        elif (bounds_s := self._get_median_bounds(offsets_s)) is not None:
            low_s, high_s = bounds_s
            offset_s = (low_s + high_s) / 2
            if high_s - low_s > TOLERANCE_S:
                if self.desk_time is None or now - self._started_at < START_TIMEOUT_S:
                    return
                desk_s = self.desk_time.wall_offset_s + self._correction_s
                offset_s = min(max(desk_s, low_s), high_s)
            offset_s = offset_s if self._follows_log(offset_s, now) else high_s
            self._start_after_downtime(offset_s, offsets_s[-1], now)

    def _start_after_downtime(self, offset_s: float, latest_offset_s: float, now: float) -> None:
        """Start at `offset_s` unless the clocks are behind, which would hide the downtime.

        Detectors that have kept log time show that. So does a desk's wall clock, if `offset_s` is
        also behind the log, the log time that the desk has kept, or `latest_offset_s`, which is the
        latest of the nodes' clocks.
        """
        start_s = max(offset_s, self._logged_s + 1 - now)
        is_plausible, witness_s = self._follows_log(offset_s, now), self.mesh_offset_s
        if witness_s is None and self.desk_time is not None:
            witness_s = self.desk_time.wall_offset_s + self._correction_s
            if is_plausible:
                witness_s = min(witness_s, max(latest_offset_s, self.desk_time.log_offset_s))
        if witness_s is not None and witness_s > start_s + MIN_WITNESS_LEAD_S * is_plausible:
            start_s = witness_s
        self._propose_offset(start_s, now)
        self._is_guessed = start_s != self.mesh_offset_s

    def _propose_offset(self, offset_s: float, now: float) -> None:
        self.offset_s, self.is_committed = offset_s, False
        self._uncommitted_s = math.floor(now + offset_s) - 2

    def _read_own_offset(self, now: float) -> float:
        return self._read_clock(now) + self._correction_s - now

    def _follows_log(self, offset_s: float, now: float) -> bool:
        return now + offset_s >= self._logged_s + 1 - TOLERANCE_S

    def _get_log_offset(self, sample: ClockSample, now: float | None = None) -> float | None:
        now = sample.taken_at if now is None else now
        if sample.log_offset_s is None or not self._follows_log(sample.log_offset_s, now):
            return None
        return self._refine_offset(sample.log_offset_s, sample.error_s, now)

    def _refine_offset(self, offset_s: float, error_s: float, now: float) -> float:
        """Return the own wall clock if the sample admits it: that has no transmission error."""
        own_offset_s = self._read_own_offset(now)
        return own_offset_s if abs(own_offset_s - offset_s) <= error_s else offset_s

    def _list_wall_offsets(self, samples: list[ClockSample], now: float) -> list[float]:
        """Return the known wall clocks, ascending, without those that show a negative time."""
        offsets_s = [
            self._refine_offset(sample.wall_offset_s + self._correction_s, sample.error_s, now)
            for sample in samples
        ]
        offsets_s.append(self._read_own_offset(now))
        return sorted(item_s for item_s in offsets_s if now + item_s >= self._correction_s - 1)

    def _get_median_bounds(self, offsets_s: list[float]) -> tuple[float, float] | None:
        """Return the range of the median of all wall clocks, whatever the unknown ones show."""
        quorum_size = self._replica_count // 2 + 1
        if len(offsets_s) < quorum_size:
            return None
        return offsets_s[-quorum_size], offsets_s[quorum_size - 1]


def _is_expected(offset_s: float | None, expected_offsets_s: list[float], error_s: float) -> bool:
    tolerance_s = error_s + CONFIRMATION_TOLERANCE_S
    return offset_s is None or any(abs(offset_s - s) <= tolerance_s for s in expected_offsets_s)
