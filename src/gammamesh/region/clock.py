"""Region time, agreed among the replicas without trusting any one machine's clock.

Replicas exchange their wall clocks and region times. A replica's region time is the median wall
clock, or a peer's region time if that is later. It runs on the monotonic clock and never steps back
by more than `TOLERANCE_S`, because seconds that the log already holds cannot be stamped again.
Only the labels of readings depend on it; safety does not.
"""

import math
from collections import Counter
from collections.abc import Callable
from statistics import median_low

TOLERANCE_S = 2.0
DISAGREEMENT_TIMEOUT_S = 20.0
MIN_REPORT_COUNT = 3
"""A delayed report makes a peer look slow, so one report does not overrule the own clock."""


class RegionClock:
    """Every clock is kept as its offset from the monotonic `now`."""

    def __init__(
        self, rank: int, replica_count: int, read_clock: Callable[[], float], now: float
    ) -> None:
        self._rank = rank
        self._replica_count = replica_count
        self._read_clock = read_clock
        self._started_at = now
        self._wall_offsets: dict[int, float] = {}
        self._report_counts: Counter[int] = Counter()
        self._peer_offset = -math.inf
        self.offset: float | None = None

    def get_time(self, now: float) -> float | None:
        return None if self.offset is None else now + self.offset

    def observe_peer(
        self, rank: int, wall_time: float, region_time: float | None, now: float
    ) -> None:
        self._report_counts[rank] += 1
        offset = wall_time - now
        if self.offset is None:
            offset = max(offset, self._wall_offsets.get(rank, offset))
        self._wall_offsets[rank] = offset
        if region_time is not None:
            self._peer_offset = max(self._peer_offset, region_time - now)

    def update(self, logged_s: int, now: float) -> None:
        """Read the wall clock and revise the offset. `logged_s` is the log's newest second."""
        own_offset = self._wall_offsets[self._rank] = self._read_clock() - now
        candidate = max(self._peer_offset, self._get_median_offset(now))
        if candidate == -math.inf:
            return
        candidate = max(candidate, logged_s + 1 - now)
        if self.offset is not None:
            candidate = max(candidate, self.offset)
        elif candidate < own_offset - TOLERANCE_S and not self._has_enough_reports(now):
            return
        # The wall clock is the more precise one: a peer's time arrives late by the link's delay.
        self.offset = own_offset if abs(candidate - own_offset) <= TOLERANCE_S else candidate
        self._peer_offset = -math.inf

    def is_wall_clock_wrong(self) -> bool:
        return self.offset is not None and self.offset != self._wall_offsets[self._rank]

    def _has_enough_reports(self, now: float) -> bool:
        fewest_count = min(self._report_counts.values(), default=0)
        return fewest_count >= MIN_REPORT_COUNT or now - self._started_at >= DISAGREEMENT_TIMEOUT_S

    def _get_median_offset(self, now: float) -> float:
        """Return -inf until a majority agrees, all have reported, or a majority has timed out."""
        offsets = list(self._wall_offsets.values())
        median = median_low(offsets)
        quorum = self._replica_count // 2 + 1
        agreeing_count = sum(abs(offset - median) <= TOLERANCE_S for offset in offsets)
        has_timed_out = len(offsets) >= quorum and now - self._started_at >= DISAGREEMENT_TIMEOUT_S
        if agreeing_count >= quorum or len(offsets) == self._replica_count or has_timed_out:
            return median
        return -math.inf
