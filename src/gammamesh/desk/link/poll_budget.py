"""Limits the extra polls of a desk that is short of CPU time.

Retries, quicker polls and polls to every replica overcome a lossy radio. A late desk also finds its
confirmations overdue, in all regions at once, and those polls would then quadruple its load.
"""

import math

MAX_TIMER_DELAY_S = 0.25
"""Below the `MAX_DESK_READ_S` of a turn, so that a backlog of datagrams counts as overload."""
OVERLOAD_DURATION_S = 20.0
"""Two lifetimes of a confirmation, in which regular polls alone renew the overdue ones."""
EXTRA_POLLS_PER_S = 30.0
BURST_DURATION_S = 3.0


class PollBudget:
    """One for all regions. It has no limit while the desk's timers run on time."""

    def __init__(self) -> None:
        self._overloaded_until = self._spent_until = -math.inf

    def observe_timer(self, deadline: float, now: float) -> None:
        if now - deadline > MAX_TIMER_DELAY_S:
            self._overloaded_until = now + OVERLOAD_DURATION_S

    def take_extra_poll(self, now: float) -> bool:
        """Return whether one is allowed, and count it if so."""
        if now >= self._overloaded_until:
            return True
        if self._spent_until >= now:
            return False
        self._spent_until = max(self._spent_until, now - BURST_DURATION_S) + 1 / EXTRA_POLLS_PER_S
        return True
