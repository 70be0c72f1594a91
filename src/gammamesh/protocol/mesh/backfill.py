"""Decides which missing readings a replica asks for, and when.

Detectors resend nothing by themselves. The replica sees exactly what its log lacks and how much it
still has to replicate, so it pulls at the rate that it can commit. See journal/mesh-backfill.md.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field

from gammamesh.model.intervals import Interval, count_members, subtract_intervals
from gammamesh.protocol.codec.mesh_control import MAX_REQUEST_COUNT

READINGS_PER_S = 100.0
MAX_PENDING_S, MIN_PENDING_LIMIT = 15, 400
"""Nothing is requested while the replica holds more uncommitted readings than this many seconds of
the slots that it serves. A lossy log's lag alone accounts for 5 s."""
MAX_CREDIT = 720.0
RECENT_RESERVE = 400.0
"""Credit that only recent readings may use: a failover leaves about this many behind."""
LINK_WINDOW = 200
"""Readings that may be requested and unanswered on one link."""
MAX_RUN_S = 48
MAX_MERGED_GAP_S = 10
"""A run's header and its request cost as much as this many counts."""
RECENT_S = 90
MIN_TIMEOUT_S = 5.0
MAX_TIMEOUT_S = 20.0
FIRST_RUN_TIMEOUT_S = 10.0
"""A detector that starts to stamp sends its held counts within this time, without a request."""
COMMIT_TIMEOUT_S = 45.0
"""Received readings are requested again if the log still lacks them after this long."""


def select_runs(intervals: Sequence[Interval]) -> list[Interval]:
    """Return requests for the oldest `MAX_RUN_S` seconds of `intervals`, bridging short gaps."""
    runs: list[Interval] = []
    remaining_s = MAX_RUN_S
    for first_s, last_s in intervals:
        if runs and first_s - runs[-1][1] <= min(MAX_MERGED_GAP_S, remaining_s):
            first_s, previous_last_s = runs.pop()
            remaining_s += previous_last_s + 1 - first_s
        elif len(runs) == MAX_REQUEST_COUNT or not remaining_s:
            break
        runs.append((first_s, min(last_s, first_s + remaining_s - 1)))
        remaining_s -= runs[-1][1] + 1 - first_s
    return runs


@dataclass(slots=True)
class _SlotState:
    """`unanswered_since` dates the first of the requests since the last answer."""

    requested_count: int = 0
    timeout_at: float = -math.inf
    first_run_due_at: float = -math.inf
    unanswered_since: float = math.inf
    round_trip_s: float = 0.0
    received: list[tuple[Interval, float]] = field(default_factory=list)


class BackfillScheduler:
    """A credit bucket for the replica, a window for each link and one request at a time a slot."""

    def __init__(self, now: float) -> None:
        self._credit = MAX_CREDIT
        self._credited_at = now
        self._is_paused = False
        self._slots: defaultdict[int, _SlotState] = defaultdict(_SlotState)

    def add_credit(self, pending_count: int, slot_count: int, is_serving: bool, now: float) -> None:
        self._is_paused = pending_count > max(MAX_PENDING_S * slot_count, MIN_PENDING_LIMIT)
        if is_serving:
            elapsed_s = now - self._credited_at
            self._credit = min(self._credit + READINGS_PER_S * elapsed_s, MAX_CREDIT)
        self._credited_at = now

    def await_first_run(self, slot: int, now: float) -> None:
        self._slots[slot].first_run_due_at = now + FIRST_RUN_TIMEOUT_S

    def defer_timeouts(self, slots: Iterable[int], now: float) -> None:
        """Note that the requests of `slots` have not been transmitted yet."""
        for state in map(self._slots.__getitem__, slots):
            if state.unanswered_since < math.inf:
                state.unanswered_since = now
                state.timeout_at = max(state.timeout_at, now + MIN_TIMEOUT_S)

    def record_run(self, slot: int, first_s: int, last_s: int, now: float) -> None:
        self._slots[slot].first_run_due_at = -math.inf
        self.record_answer(slot, first_s, last_s, now)

    def record_answer(self, slot: int, first_s: int, last_s: int, now: float) -> None:
        """Note that these seconds have arrived, or were declared lost, and await their commit."""
        state = self._slots[slot]
        if now >= state.unanswered_since:
            # A long sample may only mean that the first request was lost.
            state.round_trip_s = min(now - state.unanswered_since, state.round_trip_s + 4)
        state.timeout_at, state.unanswered_since = -math.inf, math.inf
        state.received = [item for item in state.received if item[1] > now]
        state.received.append(((first_s, last_s), now + COMMIT_TIMEOUT_S))

    def plan_requests(
        self, missing_by_link: Sequence[dict[int, list[Interval]]], time_s: int, now: float
    ) -> dict[int, list[Interval]]:
        """Return what to request of each slot: the last 90 s oldest first, then older seconds.

        No slot gets ahead of one that waits for its link's window, so that all keep pace.
        """
        if self._is_paused:
            return {}
        windows, candidates = [LINK_WINDOW] * len(missing_by_link), []
        for link, missing in enumerate(missing_by_link):
            for slot, intervals in missing.items():
                state = self._slots[slot]
                if now < state.first_run_due_at:
                    continue
                if now < state.timeout_at:
                    windows[link] -= state.requested_count
                    continue
                received = [interval for interval, expiry in state.received if now < expiry]
                intervals = subtract_intervals(intervals, received)
                recent_intervals = subtract_intervals(intervals, [(-1, time_s - RECENT_S)])
                if runs := select_runs(intervals):
                    if recent_intervals and runs[-1][1] < intervals[-1][1]:
                        runs = select_runs(recent_intervals)
                    candidates.append((not recent_intervals, runs, slot, link))
        requests, waiting_s = {}, math.inf
        for is_old, runs, slot, link in sorted(candidates):
            if self._credit <= is_old * RECENT_RESERVE or runs[0][0] > waiting_s + MAX_RUN_S:
                break
            if windows[link] <= 0:
                waiting_s = min(waiting_s, runs[0][0]) if is_old else waiting_s
            elif slot not in requests:
                requests[slot] = runs
                windows[link] -= self._record_request(self._slots[slot], runs, now)
        return requests

    def _record_request(self, state: _SlotState, runs: list[Interval], now: float) -> int:
        """Charge for `runs` and return their size. The timeout grows while no answer comes."""
        state.unanswered_since = min(state.unanswered_since, now)
        timeout_s = max(MIN_TIMEOUT_S, state.round_trip_s + 1, (now - state.unanswered_since) / 3)
        state.timeout_at = now + min(timeout_s, MAX_TIMEOUT_S)
        state.requested_count = count_members(runs)
        self._credit -= state.requested_count
        return state.requested_count
