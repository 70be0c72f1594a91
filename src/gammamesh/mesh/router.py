"""Parent selection without loops.

Every acknowledgement carries an epoch: the time at which a replica issued it. Relays pass the
epoch down unchanged, so a detector's epoch is never newer than its parent's. A detector changes
parents only for a strictly newer epoch, which none of its descendants can have. It keeps sending
to the old parent until then, so a false suspicion loses nothing. See journal/mesh-routing.md.
"""

import math
from itertools import cycle

from gammamesh.model.address import is_detector
from gammamesh.model.plan import DetectorPlan
from gammamesh.wire.mesh_control import NO_EPOCH, TICKS_PER_S, Ack

MAX_ACK_PERIOD_S = 2.95
DIRECT_TIMEOUT_S = MAX_ACK_PERIOD_S + 0.35
RELAYED_TIMEOUT_S = MAX_ACK_PERIOD_S + 1.55
"""A relay forwards acknowledgements between its rounds, which adds jitter."""
STARTUP_PREFERENCE_S = 6.0
SEARCH_DELAY_S = 0.9
FAST_INTERVAL_S = 0.5
SLOW_INTERVAL_S = 2.0
FAST_SEARCH_S = 10.0
RETURN_INTERVAL_S = 10.0
EPOCH_RESET_S = 15.0
"""After this long without a new epoch every descendant has timed out too and offers nothing, so
an older epoch is safe to take. It means that the region's time has stepped back."""


class Router:
    """Call `list_solicitations` at `deadline`, and `accept_route` with every acknowledgement."""

    def __init__(self, plan: DetectorPlan, now: float) -> None:
        self.parent: int | None = None
        self.epoch = NO_EPOCH
        self.is_serving = False
        self._planned_parent = plan.parents[0]
        self._candidates = plan.parents
        self._remaining_candidates = cycle(plan.parents)
        self._started_at = self._renewed_at = self._expires_at = self._probe_at = now
        self._search_at = now + STARTUP_PREFERENCE_S + plan.depth
        self._return_at = math.inf
        self.deadline = now

    def has_route(self, now: float) -> bool:
        return now < self._expires_at

    def accept_route(self, peer: int, ack: Ack, now: float) -> bool:
        """Return whether `ack` renews the route, with `peer` as the parent from now on."""
        if ack.epoch == self.epoch or (
            ack.epoch < self.epoch and now - self._renewed_at < EPOCH_RESET_S
        ):
            return False
        if peer != self.parent:
            if not self._is_better_parent(peer, ack, now):
                return False
            self.parent = peer
            is_planned = peer == self._planned_parent
            self._return_at = math.inf if is_planned else now + RETURN_INTERVAL_S
        self.epoch, self._renewed_at = ack.epoch, now
        timeout_s = RELAYED_TIMEOUT_S if is_detector(peer) else DIRECT_TIMEOUT_S
        self._expires_at = self._probe_at = now + timeout_s
        if ack.is_serving:
            self._search_at = self._expires_at + SEARCH_DELAY_S
        elif self.is_serving:
            self._search_at = now
        if ack.is_serving or self.is_serving:
            self._remaining_candidates = cycle(self._candidates)
        self.is_serving = ack.is_serving
        self.deadline = min(self._probe_at, self._search_at, self._return_at)
        return True

    def expire_route(self, now: float) -> None:
        """Start looking for a route now, because the parent has restarted or lost its own."""
        if self.has_route(now):
            self._expires_at = self._probe_at = self.deadline = now
            self._search_at = min(self._search_at, now + FAST_INTERVAL_S)

    def list_solicitations(self, now: float) -> list[int]:
        """Return the peers to ask for a route now."""
        peers = []
        current = self._planned_parent if self.parent is None else self.parent
        is_urgent = 0 <= now - self._expires_at < FAST_SEARCH_S and self.parent is not None
        interval_s = FAST_INTERVAL_S if is_urgent else SLOW_INTERVAL_S
        if now >= self._probe_at:
            peers.append(current)
            is_searching = now - self._expires_at > SEARCH_DELAY_S
            self._probe_at = now + (max(interval_s, 1.0) if is_searching else interval_s)
        if now >= self._search_at:
            candidate = next(self._remaining_candidates)
            peers.append(next(self._remaining_candidates) if candidate == current else candidate)
            self._search_at = now + interval_s
        if now >= self._return_at:
            peers.append(self._planned_parent)
            self._return_at = now + RETURN_INTERVAL_S
        self.deadline = min(self._probe_at, self._search_at, self._return_at)
        return peers

    def _is_better_parent(self, peer: int, ack: Ack, now: float) -> bool:
        # An epoch from before this start may have reached `peer` through an earlier incarnation.
        if is_detector(peer) and ack.beacon - ack.epoch > (now - self._started_at) * TICKS_PER_S:
            return False
        if not self.has_route(now):
            return True
        if ack.is_serving != self.is_serving:
            return ack.is_serving
        return peer == self._planned_parent
