"""Parent selection without loops.

Every acknowledgement carries an epoch: the time at which a replica issued it. Relays pass the
epoch down unchanged, so a detector's epoch is never newer than its parent's. A detector changes
parents only for a newer epoch, or for the same one at a lower hop count, which none of its
descendants can have. It keeps sending to the old parent until then, so a false suspicion loses
nothing. See journal/mesh-routing.md.
"""

import math
from itertools import cycle

from gammamesh.model.address import is_detector
from gammamesh.model.plan import DetectorPlan
from gammamesh.protocol.codec.mesh_control import NO_EPOCH, NO_ROUTE, TICKS_PER_S, Ack

ACK_PERIOD_S = 3.0
DIRECT_TIMEOUT_S = ACK_PERIOD_S + 1.0
MIN_REDUNDANT_REPLICA_COUNT = 3
"""A batch that goes to this many replicas nearly always reaches one, even if the parent is dead."""
REDUNDANT_TIMEOUT_S = DIRECT_TIMEOUT_S + ACK_PERIOD_S
"""Replaces `DIRECT_TIMEOUT_S` for such a head, so that one lost ACK costs its parent no frame."""
ACK_REQUEST_S = ACK_PERIOD_S + 0.7
"""From then on, a detector's batches ask its parent for the lost ACK, which costs no frame."""
RELAYED_TIMEOUT_S = ACK_REQUEST_S + 1.5
EPOCH_TIMEOUT_S = 20.0
STARTUP_PREFERENCE_S = 6.0
STARTUP_ANSWER_S = 25.0
"""A region that starts at once needs this long for its handshakes and its first election."""
SEARCH_DELAY_S = 0.5
"""Time for a silent parent to answer a probe."""
LOCAL_REPAIR_S = 1.2
"""Time for a search to succeed before the children are told to search too."""
FAST_SEARCH_S = 10.0
FAST_INTERVAL_S = 0.5
REPLICA_ANSWER_S = 1.0
"""A replica collects the solicitations of several heads for one answer."""
SLOW_INTERVAL_S = 2.0
MIN_IMPROVEMENT_INTERVAL_S = 4.0
MAX_IMPROVEMENT_INTERVAL_S = 20.0
AGE_MARGIN_S = 10.0
OFFER_DELAY_S = 4.0
MIN_HEAD_SLOT_COUNT = 4
STANDBY_PEER_COUNT = 2


class Router:
    """Call `list_solicitations` at `deadline`, and `handle_ack` with every acknowledgement.

    `parent` is the planned one until `is_attached`. From `lost_at` on, the detector tells its
    children that it has no route. From `ack_overdue_at` on, it has missed an acknowledgement.
    `is_congested` says that a relay on its route is overloaded. `replicas` are those
    that it has a link to. A search begins with the `standby_peers`.
    """

    def __init__(self, plan: DetectorPlan, now: float) -> None:
        self.parent = plan.parents[0]
        self.is_attached = False
        self.epoch = NO_EPOCH
        self.hop_count = self._min_hop_count = NO_ROUTE
        self.is_serving = self.is_congested = self._is_parent_leader = self._is_loaded = False
        self.deadline = self.lost_at = self.ack_overdue_at = now
        self.replicas = tuple(peer for peer in plan.parents if not is_detector(peer))
        self.standby_peers = self.replicas or plan.parents[1 : 1 + STANDBY_PEER_COUNT]
        is_redundant = len(self.replicas) >= MIN_REDUNDANT_REPLICA_COUNT
        self._replica_timeout_s = REDUNDANT_TIMEOUT_S if is_redundant else DIRECT_TIMEOUT_S
        self._ranks = {peer: rank for rank, peer in enumerate(plan.parents)}
        self._planned_parent = plan.parents[0]
        self._planned_depth = plan.depth
        self._candidates = cycle(plan.parents)
        self._started_at = self.renewed_at = self._expires_at = self._probe_at = now
        self._search_at = now + STARTUP_PREFERENCE_S + plan.depth
        self._first_offer_at = self._held_until = -math.inf
        self._improve_at = math.inf
        self._improvement_interval_s = MIN_IMPROVEMENT_INTERVAL_S

    def has_route(self, now: float) -> bool:
        return now < self._expires_at

    def has_relayed_route(self, now: float) -> bool:
        return self.has_route(now) and is_detector(self.parent)

    def handle_ack(self, peer: int, ack: Ack, now: float) -> bool:
        """Return whether `ack` brings a new epoch, with `peer` as the parent from now on."""
        if peer not in self._ranks:
            return False
        is_renewal = ack.hop_count != NO_ROUTE and self._is_feasible(ack, now)
        if peer != self.parent or not self.is_attached:
            # Without a route, the same epoch may depend on the station that has just failed.
            is_renewal |= self._is_feasible_in_epoch(peer, ack) and self.has_route(now)
            if not is_renewal:
                self._hold_epoch(peer, ack, now)
            if not (is_renewal and self._is_better_parent(peer, ack, now)):
                return False
            self.parent, self.is_attached, self._improve_at = peer, True, math.inf
            self._improvement_interval_s, self._held_until = MIN_IMPROVEMENT_INTERVAL_S, -math.inf
        elif now < self._held_until and self.has_route(now):
            is_renewal = False
        self.is_congested = ack.is_busy and is_detector(peer)
        self._is_parent_leader = ack.is_busy and not is_detector(peer)
        self.ack_overdue_at = now + ACK_REQUEST_S
        self._probe_at = now + (RELAYED_TIMEOUT_S if is_detector(peer) else self._replica_timeout_s)
        if is_renewal:
            self.hop_count = min(ack.hop_count + 1, NO_ROUTE - 1)
            if ack.epoch != self.epoch or self.hop_count < self._min_hop_count:
                self._min_hop_count = self.hop_count
            self.epoch, self.renewed_at = ack.epoch, now
            self.is_serving = ack.is_serving
        if ack.hop_count == NO_ROUTE:
            self.expire_route(now)
        elif now < self.renewed_at + EPOCH_TIMEOUT_S:
            self._extend_route(now)
        self.deadline = min(self._probe_at, self._search_at, self._improve_at)
        return is_renewal

    def handle_session(self, peer: int, now: float) -> None:
        """A planned parent that begins a session is alive, and is likely to have a route soon."""
        if peer == self._planned_parent and not self.is_attached:
            self._search_at = max(self._search_at, now + STARTUP_ANSWER_S)
        elif peer == self._planned_parent != self.parent:
            self._improvement_interval_s = MIN_IMPROVEMENT_INTERVAL_S
            self._improve_at = min(self._improve_at, now + MIN_IMPROVEMENT_INTERVAL_S)
            self.deadline = min(self.deadline, self._improve_at)

    def set_load(self, slot_count: int, now: float) -> None:
        """A spare with `MIN_HEAD_SLOT_COUNT` slots behind it relieves its head of them."""
        was_loaded, self._is_loaded = self._is_loaded, slot_count >= MIN_HEAD_SLOT_COUNT
        if self._is_loaded and not was_loaded and self._prefers_replica():
            self._improve_at = self.deadline = now

    def expire_route(self, now: float) -> None:
        """Start to search now, because the parent has restarted or lost its own route."""
        if self.has_route(now):
            self._candidates = cycle(self._ranks)
            self._expires_at = self._search_at = self.deadline = now
            self.lost_at = now + LOCAL_REPAIR_S

    def list_solicitations(self, now: float) -> list[int]:
        """Return the peers to ask for a route now."""
        peers = []
        current = self.parent
        expired_s = now - self._expires_at
        is_urgent = 0 <= expired_s < FAST_SEARCH_S and self.is_attached
        if now >= self._probe_at:
            peers.append(current)
            is_first_probe = self._probe_at == self._expires_at
            if is_first_probe:
                self._candidates = cycle(self._ranks)
            self._probe_at = now + (FAST_INTERVAL_S if is_first_probe else SLOW_INTERVAL_S)
        if now >= self._search_at:
            peers.append(self._take_candidate(current))
            interval_s = FAST_INTERVAL_S if is_detector(peers[-1]) else REPLICA_ANSWER_S
            self._search_at = now + (interval_s if is_urgent else SLOW_INTERVAL_S)
        if now >= self._improve_at:
            if current != self._planned_parent:
                peers.append(self._planned_parent)
            if self._prefers_replica():
                peers += [peer for peer in self.replicas if peer not in (current, *peers)]
            elif self.hop_count > self._planned_depth or self.is_congested:
                peers.append(self._take_candidate(current))
            interval_s = min(1.5 * self._improvement_interval_s, MAX_IMPROVEMENT_INTERVAL_S)
            self._improve_at, self._improvement_interval_s = now + interval_s, interval_s
        self.deadline = min(self._probe_at, self._search_at, self._improve_at)
        return peers

    def _extend_route(self, now: float) -> None:
        self._expires_at = self._probe_at
        answer_s = SEARCH_DELAY_S if is_detector(self.parent) else REPLICA_ANSWER_S
        search_at = self._expires_at + answer_s
        self.lost_at = search_at + LOCAL_REPAIR_S
        self._search_at = search_at if self.is_serving else min(self._search_at, now + 1)
        is_planned = self.parent == self._planned_parent and self.hop_count <= self._planned_depth
        if is_planned and not self._prefers_replica():
            self._improve_at = math.inf
        elif self._improve_at == math.inf:
            self._improve_at = now + self._improvement_interval_s

    def _prefers_replica(self) -> bool:
        """Return whether a linked replica would be a better parent than the present one."""
        if is_detector(self.parent):
            return bool(self.replicas) and (self.is_congested or self._is_loaded)
        return len(self.replicas) > 1 and self._is_parent_leader

    def _take_candidate(self, current: int) -> int:
        candidate = next(self._candidates)
        return next(self._candidates) if candidate == current else candidate

    def _is_feasible(self, ack: Ack, now: float) -> bool:
        """Return whether the route of `ack` cannot lead through this detector."""
        age_s = (ack.beacon - ack.epoch) / TICKS_PER_S
        if ack.epoch > self.epoch:
            # An epoch from before this start may have passed through an earlier incarnation.
            return age_s <= now - self._started_at
        # A lower epoch that was issued long after ours means that the region's time stepped back.
        return ack.epoch < self.epoch and age_s + AGE_MARGIN_S < now - self.renewed_at

    def _is_feasible_in_epoch(self, peer: int, ack: Ack) -> bool:
        """A spare gets each epoch together with its head, so it can return only within one."""
        is_planned_head = peer == self._planned_parent and self._planned_depth == 2
        return ack.epoch == self.epoch and (
            ack.hop_count < self._min_hop_count or (is_planned_head and ack.hop_count == 1)
        )

    def _hold_epoch(self, peer: int, ack: Ack, now: float) -> None:
        """Skip the parent's next epoch, if the planned parent's are always a moment older.

        Replicas issue epochs at their own phases, so that route could otherwise never be feasible.
        """
        is_candidate = peer == self._planned_parent and ack.hop_count != NO_ROUTE
        is_allowed = self.has_route(now) and now > self._held_until + MAX_IMPROVEMENT_INTERVAL_S
        if is_candidate and is_allowed and self._is_better_parent(peer, ack, now):
            self._held_until, self._improve_at, self.deadline = now + DIRECT_TIMEOUT_S, now, now

    def _defer_offer(self, peer: int, ack: Ack, now: float) -> bool:
        """Return whether to wait for the parent, which is likely to regain its route too.

        After a region's outage, every detector would otherwise move to whichever answers first. A
        head takes a replica at once, and any other a longer route, so that a chain reverses fast.
        """
        is_outage = self.is_attached and now > self._expires_at + FAST_SEARCH_S
        is_exempt = ack.hop_count > self.hop_count if self.hop_count > 1 else not ack.hop_count
        if is_exempt or not is_outage:
            return False
        if self._first_offer_at < self._expires_at:
            self._first_offer_at = now
        return now < self._first_offer_at + OFFER_DELAY_S

    def _is_better_parent(self, peer: int, ack: Ack, now: float) -> bool:
        if not self.has_route(now):
            return not self._defer_offer(peer, ack, now)
        if ack.is_serving != self.is_serving:
            return ack.is_serving
        rank = self._ranks[peer]
        hop_count = ack.hop_count + 1
        if (ack.is_busy and is_detector(peer)) != self.is_congested:
            return self.is_congested
        if self._is_loaded and is_detector(peer) != is_detector(self.parent):
            return not is_detector(peer)
        # The leader hears a head whichever replica is its parent, and has the least air time.
        if hop_count == self.hop_count == 1 and ack.is_busy != self._is_parent_leader:
            return self._is_parent_leader
        if rank < self._ranks[self.parent]:
            return hop_count <= max(self.hop_count, self._planned_depth)
        return hop_count < self.hop_count > self._planned_depth
