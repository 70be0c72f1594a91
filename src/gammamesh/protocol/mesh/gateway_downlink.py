"""A replica's traffic to its heads: one ACK for all of them, and their NACKs."""

import math
from collections.abc import Sequence
from functools import reduce
from operator import and_
from typing import NamedTuple, Protocol

from gammamesh.model.intervals import Interval, subtract_intervals
from gammamesh.model.reading import LogPosition
from gammamesh.protocol.codec.mesh_control import (
    EPOCH_MASK,
    MAX_TIME_S,
    TICKS_PER_S,
    Ack,
    SlotAck,
    encode_nacks,
)
from gammamesh.protocol.link.port import FrameBuilder, Priority, Radio
from gammamesh.protocol.mesh.ack_queue import AckQueue
from gammamesh.protocol.mesh.ack_schedule import (
    MAX_ROUTE_DELAY_S,
    AckSchedule,
    compute_periodic_share,
)
from gammamesh.protocol.mesh.authenticator import RegionAuthenticator
from gammamesh.protocol.mesh.backfill import COMMIT_TIMEOUT_S, BackfillScheduler
from gammamesh.protocol.mesh.child import ChildLink
from gammamesh.protocol.mesh.router import ACK_PERIOD_S

EARLY_RIDE_S, LATE_RIDE_S = 0.5, 0.1
"""The periodic ACK joins another frame this long before its time, or waits this long after it."""
MIN_OFFER_INTERVAL_S = 0.4
MIN_ENTRY_INTERVAL_S = 0.8
RUN_REQUEST_INTERVAL_S = 1.3
"""More frequent requests and their short runs would fill the head's transmitter."""
RIDE_WAIT_S = 0.4
MAX_ACK_BYTES = 160
"""With the intervals, it leaves the replica air time for consensus while a whole region starts."""
MAX_SATURATED_ACK_BYTES = 110
LOAD_FRACTION, SATURATED_DEBT_S, MAX_DEBT_S = 0.86, 2.0, 3.5
"""Between the periodic ACKs, entries take only what all traffic leaves of this share of the radio.

The *debt* is the time that the transmitter has to idle for its load to return to the share.
"""
URGENT_DURATION_S = 3.0
STALLED_COMMIT_S = 2.0
"""After this long without a commit the radio counts as saturated, so that no vote waits."""
MAX_ACK_DELAY_S, MAX_LATE_ACK_BYTES = 0.3, 90
"""An ACK that other traffic has delayed this long goes before it, with at most this size."""
REQUEST_DELAY_S = 2
"""A request also covers the seconds that end while it is on its way to the detector."""
HOP_RECOVERY_S = 5
"""Newer holes are left to the hops' own recovery."""


class AcknowledgementSource(Protocol):
    """The committed ledger."""

    def get_head(self, slot: int) -> int:
        """Return the newest second that is held or declared lost, or -1."""

    def get_holes(self, slot: int) -> Sequence[Interval]:
        """Return the inclusive ranges below the head that are still awaited, oldest first."""

    def is_pending(self, slot: int, time_s: int) -> bool:
        """Return whether this replica holds that reading, which has not committed yet."""

    def get_time_correction_s(self) -> int:
        """Return log time less site time."""


class AckState(NamedTuple):
    """What an ACK needs. `offset_s` is the log time less `now`, and `term` the highest known."""

    offset_s: float
    commit: LogPosition
    witness: LogPosition
    term: int
    is_serving: bool
    is_leader: bool
    pending_count: int


class HeadLink(ChildLink):
    """A linked detector. It `is_child` while this replica is its parent, and else is overheard.

    `rank_mask` has the replicas that it sends to, and `token` is that of an open solicitation.
    """

    __slots__ = ("ack_schedule", "is_child", "peer", "rank_mask", "slot", "token")

    def __init__(self, peer: int, now: float) -> None:
        super().__init__(now)
        self.peer = peer
        self.ack_schedule = AckSchedule()
        self.is_child = False
        self.rank_mask = 0
        self.slot: int | None = None
        self.token: int | None = None


class GatewayDownlink:
    """While it `needs_state`, set `state` and call `request_frame`. Without one it is silent."""

    def __init__(
        self,
        links: dict[int, HeadLink],
        own_slots: frozenset[int],
        radio: Radio,
        ledger: AcknowledgementSource,
        authenticator: RegionAuthenticator,
        now: float,
    ) -> None:
        self.state: AckState | None = None
        self.authenticator = authenticator
        self.backfill = BackfillScheduler(now)
        self.queue = AckQueue()
        self.committed_at = math.inf
        self.shared_rank_mask = -1
        """A bit for each replica that all children send to."""
        self._links = links
        self._own_slots = own_slots
        self._radio = radio
        self._ledger = ledger
        self._queued_term = -1
        self._has_news = False
        self._sent_at = self._periodic_at = -math.inf
        self._urgent_until = self._repaid_at = -math.inf
        self._load_mark = now, 0
        """When `_repaid_at` was last updated, and the transmitter's byte count then."""
        self._ready_at = self._due_at = self._requested_at = math.inf

    def update_shared_ranks(self) -> None:
        """Call after a change of a link's `is_child` or `rank_mask`."""
        masks = (link.rank_mask for link in self._links.values() if link.is_child)
        self.shared_rank_mask = reduce(and_, masks, -1)

    def schedule_period(self) -> None:
        self._schedule_frame(self._periodic_at - EARLY_RIDE_S, self._periodic_at + LATE_RIDE_S)

    def schedule_offer(self) -> None:
        due_at = self._sent_at + MIN_OFFER_INTERVAL_S
        self._schedule_frame(due_at, due_at)

    def schedule_entries(self, now: float) -> None:
        """Look for entries that should not wait for the period."""
        self._has_news = True
        self.schedule_remainder(now)

    def schedule_urgent_entries(self, now: float) -> None:
        """Send entries whatever the load, since fresh counts wait for them."""
        self._urgent_until = now + URGENT_DURATION_S
        self.schedule_entries(now)

    def schedule_runs(self, now: float) -> None:
        """Request the fresh counts of a link that only runs can serve, whatever the load."""
        self._urgent_until = now + URGENT_DURATION_S
        self.schedule_entries(max(now, self._sent_at + RUN_REQUEST_INTERVAL_S))

    def repeat_proof(self, link: HeadLink, slot: int, now: float) -> None:
        """Answer a detector whose proof is overdue, unless the load is the likely cause."""
        if link.is_child and self._measure_debt_s(now) < SATURATED_DEBT_S:
            link.ack_schedule.record_lost_proof(slot, now)
            self.schedule_entries(now)

    def schedule_remainder(self, now: float) -> None:
        """Send the entries that are already queued."""
        self.schedule_nacks(now + self._measure_debt_s(now))

    def schedule_nacks(self, now: float) -> None:
        ready_at = max(self._sent_at + MIN_ENTRY_INTERVAL_S, now)
        self._schedule_frame(ready_at, ready_at + RIDE_WAIT_S)

    def needs_state(self, now: float) -> bool:
        """Return whether a frame has yet to be requested, or could be filled now."""
        return self._due_at < self._requested_at or now >= self._ready_at

    def request_frame(self, now: float) -> None:
        if self._due_at < self._requested_at and self.state is not None:
            self._requested_at = self._due_at
            peer = next(iter(self._links))
            due_at, ready_at = max(self._due_at, now), max(self._ready_at, now)
            self._radio.request_frame(peer, self._fill_frame, Priority.FRESH, due_at, ready_at)
            self._radio.request_frame(
                peer, self._fill_late_frame, Priority.CONTROL, due_at + MAX_ACK_DELAY_S
            )

    def _measure_debt_s(self, now: float) -> float:
        """Return the debt, or 0 while entries are urgent."""
        marked_at, marked_bytes = self._load_mark
        self._load_mark = now, self._radio.get_sent_bytes(next(iter(self._links)))
        air_s = (self._load_mark[1] - marked_bytes) / (LOAD_FRACTION * self._radio.bytes_per_s)
        self._repaid_at = min(max(self._repaid_at, marked_at) + air_s, now + MAX_DEBT_S)
        if now <= self._urgent_until:
            return 0.0
        is_stalled = now > self.committed_at + STALLED_COMMIT_S
        return max(self._repaid_at - now, SATURATED_DEBT_S * is_stalled)

    def _schedule_frame(self, ready_at: float, due_at: float) -> None:
        self._ready_at, self._due_at = min(self._ready_at, ready_at), min(self._due_at, due_at)

    def _fill_late_frame(self, frame: FrameBuilder, now: float) -> None:
        """Heads that hear no ACK move to other replicas, which adds to the load of all."""
        self._fill_frame(frame, now, MAX_LATE_ACK_BYTES)

    def _fill_frame(self, frame: FrameBuilder, now: float, max_size: int = MAX_ACK_BYTES) -> None:
        self._requested_at = math.inf
        for supplier in (self._fill_frame, self._fill_late_frame):
            self._radio.cancel_request(next(iter(self._links)), supplier)
        if self.state is None:
            return
        self._ready_at = self._due_at = math.inf
        links = self._links.values()
        if is_periodic := now >= self._periodic_at - EARLY_RIDE_S:
            self._periodic_at = now + ACK_PERIOD_S
            for link in links:
                link.expire_slots(now)
                link.is_child &= bool(link.active_slots)
            self.update_shared_ranks()
        children = [link for link in links if link.is_child]
        self._add_nacks(frame, children, now)
        header = self._build_header(self.state, now)
        if self.state.commit.term >= self._queued_term and (is_periodic or self._has_news):
            self._queue_entries(children, header, self.state, is_periodic, now)
        held = self.queue.entries.keys()
        if (debt_s := self._measure_debt_s(now)) >= SATURATED_DEBT_S:
            max_size = min(max_size, MAX_SATURATED_ACK_BYTES)
        if debt_s > RIDE_WAIT_S and not is_periodic:
            held = {}.keys()
        addressed = [
            link
            for link in links
            if self._radio.has_session(link.peer)
            and (
                link.token is not None
                or (link.is_child and (is_periodic or not held.isdisjoint(link.active_slots)))
            )
        ]
        if addressed:
            self._add_ack(frame, addressed, header, max_size, now)
        if children:
            self.schedule_period()
        if any(self.queue.entries.keys() & link.active_slots for link in children):
            self.schedule_remainder(now)
        self.request_frame(now)

    def _add_nacks(self, frame: FrameBuilder, children: list[HeadLink], now: float) -> None:
        lossy = {
            link.peer: link.take_nack(link.slot, now)
            for link in children
            if link.missing_mask and link.slot is not None
        }
        if lossy:
            frame.add(list(lossy), encode_nacks(list(lossy.values())))

    def _add_ack(
        self, frame: FrameBuilder, links: list[HeadLink], header: Ack, max_size: int, now: float
    ) -> None:
        peers = [link.peer for link in links]
        echoes = [
            (item.slot, item.token)
            for item in links
            if item.slot is not None and item.token is not None
        ]
        slots = set().union(*(link.active_slots for link in links if link.is_child))
        max_size = min(frame.get_free_bytes(peers), max_size)
        if message := self.queue.take_ack(header._replace(echoes=echoes), slots, max_size, now):
            frame.add(peers, message)
            self._sent_at = now
            for link in links:
                link.token = None
        else:
            # The frame is nearly full, so the next one has to reach every child.
            self._periodic_at = now
            self.schedule_offer()

    def _build_header(self, state: AckState, now: float) -> Ack:
        """Return an ACK without entries. Held ones of another term are dropped."""
        ticks = max(round((now + state.offset_s) * TICKS_PER_S), 0) & EPOCH_MASK
        witness = max(state.commit, state.witness)
        if (term := max(state.term, witness.term)) != self._queued_term:
            self._queued_term = term
            self.queue.clear_entries()
        return Ack(
            ticks,
            ticks,
            0,
            state.is_serving,
            state.is_leader,
            witness,
            (),
            self._ledger.get_time_correction_s(),
            self.authenticator.compute_witness_tag(witness),
        )

    def _queue_entries(
        self, links: list[HeadLink], header: Ack, state: AckState, is_periodic: bool, now: float
    ) -> None:
        """Queue tagged entries for the slots that are due, and untagged ones for requests."""
        self._has_news, ledger, time_s = False, self._ledger, int(now + state.offset_s)
        rosters = {link: link.active_slots & self._own_slots for link in links}
        slot_count = sum(map(len, rosters.values()))
        share = is_periodic * compute_periodic_share(slot_count)
        # A held proof is renewed, since one of an earlier commit would take 8 B more.
        proven_slots, nonces = self.queue.list_proven_slots(), dict[int, int]()
        heads_s = {slot: ledger.get_head(slot) for slots in rosters.values() for slot in slots}
        stale_s = max(heads_s.values(), default=0) - MAX_ROUTE_DELAY_S
        for link, slots in rosters.items():
            nonces |= dict.fromkeys(slots.intersection(proven_slots) - nonces.keys(), 0)
            arrived = link.ack_schedule.schedule_arrivals(ledger.get_head)
            due = link.ack_schedule.take_slots(slots, header.time_correction_s, share, now)
            nonces |= {slot: nonce or nonces.get(slot, 0) for slot, nonce in due.items()}
            for slot in due.keys() - arrived:  # A slot that always lags gets one further proof.
                if heads_s[slot] < stale_s:
                    link.ack_schedule.record_stale_proof(slot, time_s, now)
        missing = [
            self._list_missing(link.peer, slots, time_s, now) for link, slots in rosters.items()
        ]
        self.backfill.add_credit(state.pending_count, slot_count, state.is_serving, now)
        self.backfill.defer_timeouts(self.queue.list_requested_slots(), now)
        requests = self.backfill.plan_requests(missing, time_s, now)
        for slot in nonces | requests:
            holes = ledger.get_holes(slot)
            awaited = (holes[0][0], holes[-1][1]) if holes else None
            slot_ack = SlotAck(slot, heads_s[slot], awaited, requests.get(slot, ()))
            if slot in nonces:
                slot_ack = self.authenticator.add_proof(slot_ack, header, nonces[slot])
            self.queue.add_entry(slot_ack, now)

    def _list_expected(self, slot: int, holes: Sequence[Interval], time_s: int) -> list[Interval]:
        """Return the seconds that are likely to commit without a request."""
        oldest_s, newest_s = time_s - int(COMMIT_TIMEOUT_S), time_s - HOP_RECOVERY_S
        pending = [
            (second, second)
            for first_s, last_s in holes
            for second in range(max(first_s, oldest_s), min(last_s + 1, newest_s))
            if self._ledger.is_pending(slot, second)
        ]
        return [*pending, (newest_s, MAX_TIME_S)]

    def _list_missing(
        self, peer: int, slots: set[int], time_s: int, now: float
    ) -> dict[int, list[Interval]]:
        missing = {
            slot: subtract_intervals(holes, self._list_expected(slot, holes, time_s))
            for slot in sorted(slots)
            if (holes := self._ledger.get_holes(slot))
        }
        newest_s = time_s + REQUEST_DELAY_S
        for slot in slots:
            # Only runs, whose tags cannot be guessed, deliver these counts.
            last_s = self.authenticator.get_untrusted_time_s(peer, slot, newest_s, now)
            if last_s >= 0 and (head_s := self._ledger.get_head(slot)) < last_s:
                missing.setdefault(slot, []).append((head_s + 1, last_s))
        return missing
