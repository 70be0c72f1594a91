"""Decides which missing readings a replica asks for, and when.

Detectors resend nothing by themselves. The replica sees exactly what its log lacks and how much it
still has to replicate, so it pulls at the rate that it can commit. See journal/mesh-backfill.md.
"""

import math
from collections.abc import Sequence

from gammamesh.wire.mesh_control import MAX_REQUEST_COUNT, Interval

READINGS_PER_S = 100.0
MAX_PENDING_COUNT = 500
"""No credit accrues while the replica holds more uncommitted readings than this."""
MAX_CREDIT = 600.0
RECENT_RESERVE = 400.0
"""Credit that only recent readings may use: a failover leaves about this many behind."""
MIN_OLD_GRANT = 80
MAX_LINK_GRANT = 160
RECENT_S = 90
RECENT_TIMEOUT_S = 5.0
OLD_TIMEOUT_S = 11.0
COMMIT_TIMEOUT_S = 45.0
"""Received readings are requested again if the log still lacks them after this long."""


def subtract_interval(intervals: Sequence[Interval], first_s: int, last_s: int) -> list[Interval]:
    parts = []
    for start_s, end_s in intervals:
        if start_s < first_s:
            parts.append((start_s, min(end_s, first_s - 1)))
        if end_s > last_s:
            parts.append((max(start_s, last_s + 1), end_s))
    return parts


class BackfillScheduler:
    """A credit bucket for the replica, and at most one unanswered request for each slot."""

    def __init__(self, now: float) -> None:
        self._credit = MAX_CREDIT
        self._credited_at = now
        self._timeouts: dict[int, float] = {}
        self._received: dict[int, list[tuple[int, int, float]]] = {}

    def add_credit(self, pending_count: int, is_serving: bool, now: float) -> None:
        if is_serving and pending_count <= MAX_PENDING_COUNT:
            elapsed_s = now - self._credited_at
            self._credit = min(self._credit + READINGS_PER_S * elapsed_s, MAX_CREDIT)
        self._credited_at = now

    def record_answer(self, slot: int, first_s: int, last_s: int, now: float) -> None:
        """Note that these seconds have arrived, or were declared lost, and await their commit."""
        self._timeouts.pop(slot, None)
        received = [item for item in self._received.get(slot, ()) if item[2] > now]
        self._received[slot] = [*received, (first_s, last_s, now + COMMIT_TIMEOUT_S)]

    def plan_requests(
        self, missing: dict[int, list[Interval]], time_s: int, now: float
    ) -> dict[int, list[Interval]]:
        """Return what to request on one link: the last 90 s oldest first, then older seconds."""
        recent: dict[int, list[Interval]] = {}
        old: dict[int, list[Interval]] = {}
        for slot, intervals in missing.items():
            if now < self._timeouts.get(slot, -math.inf):
                continue
            for first_s, last_s, expires_at in self._received.get(slot, ()):
                if now < expires_at:
                    intervals = subtract_interval(intervals, first_s, last_s)
            if recent_intervals := subtract_interval(intervals, 0, time_s - RECENT_S):
                recent[slot] = recent_intervals
            elif intervals:
                old[slot] = intervals
        credit_before = self._credit
        requests = self._grant(recent, min(self._credit, MAX_LINK_GRANT), now + RECENT_TIMEOUT_S)
        if self._credit - RECENT_RESERVE >= MIN_OLD_GRANT:
            link_credit = MAX_LINK_GRANT - (credit_before - self._credit)
            allowance = min(self._credit - RECENT_RESERVE, link_credit)
            requests |= self._grant(old, allowance, now + OLD_TIMEOUT_S)
        return requests

    def _grant(
        self, missing: dict[int, list[Interval]], allowance: float, timeout_at: float
    ) -> dict[int, list[Interval]]:
        """Share `allowance` readings evenly, so that all slots catch up through time together."""
        requests: dict[int, list[Interval]] = {}
        if allowance < 1:
            return requests
        for slot, intervals in missing.items():
            remaining_count = math.ceil(allowance / len(missing))
            requests[slot] = []
            for first_s, last_s in intervals[:MAX_REQUEST_COUNT]:
                if length_s := min(last_s + 1 - first_s, remaining_count):
                    requests[slot].append((first_s, first_s + length_s - 1))
                    remaining_count -= length_s
                    self._credit -= length_s
            self._timeouts[slot] = timeout_at
        return requests
