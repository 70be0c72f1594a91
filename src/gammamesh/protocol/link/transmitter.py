"""The scheduler of one transmitter: it decides when a frame starts and what that frame holds.

A frame starts only after the previous one has ended, which is what enforces the byte rate. It
arrives once all of it has been sent, so bulk data never lengthens an urgent frame, and is cut to
end before the next urgent one is expected. Only backfill that has found no idle air time goes ahead
of urgent data, for a bounded share. See journal/broadcast-link.md.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple, Protocol

from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from gammamesh.model.address import is_desk, is_detector, is_replica, split_replica_address
from gammamesh.protocol.codec.frame import (
    CIPHER_KEY_BYTES,
    MAX_COUNTER,
    MAX_FRAME_BYTES,
    NEIGHBOR_KEY_BYTES,
    Audience,
    create_audience_cipher,
)
from gammamesh.protocol.link.contents import Links
from gammamesh.protocol.link.link import Link, NeighborTag
from gammamesh.protocol.link.packer import FramePacker
from gammamesh.protocol.link.queue import (
    BULK_PRIORITIES,
    URGENT_PRIORITIES,
    Priority,
    SendQueue,
)

INFINITY = math.inf
MIN_BULK_FRAME_BYTES = 70
SHARE_FRAME_BYTES, SHARE_INTERVAL_S, REGION_SHARE_INTERVAL_S = 120, 15.0, 3.5
"""While backfill waits, it gets at least one such frame in each interval.

The second interval is for backfill to the own replicas, without which the log stays incomplete,
and for the evidence that a desk has requested.
"""
RESERVATION_HOLD_S = 0.1
"""Bulk data waits this long for a reserved frame that is late."""
MAX_RESERVATION_COUNT = 8
ACK_RESERVE_BYTES = 14
MAX_ACK_RESERVE_BYTES = 3 * ACK_RESERVE_BYTES
MAX_ACK_WAIT_S = 0.4
"""Acknowledgements wait this long behind handshakes, and so share a frame."""
BUSY_NEIGHBOR_INTERVAL_S = 3.0
"""Between the handshake frames to neighbors that go ahead of urgent data."""
FREE_HELLO_COUNT = 2
HELLO_RETRY_INTERVAL_S = 3.0
"""Between a node's further HELLOs to all silent peers together, other than its own replicas."""
LOADED_FRACTION, LOADED_HELLO_RETRY_INTERVAL_S, FREE_REPLICA_HELLO_COUNT = 0.6, 9.0, 5
"""The interval on a transmitter that is this busy, where it also covers the own replicas.

A peer that starts, or that has lost its links, has an idle transmitter and sends HELLO itself.
"""

Transmission = tuple[float, Sequence[int], bytes]
"""(end time, addressees, frame)."""


class FrameBuilder(Protocol):
    """The frame that starts now, as a supplier sees it. `peers` are of one audience."""

    def get_free_bytes(self, peers: Sequence[int]) -> int:
        """Return the size of the largest payload that `add` accepts for `peers`."""

    def add(self, peers: Sequence[int], payload: bytes) -> bool:
        """Add an unreliable message. Return False if it does not fit or would reach nobody."""

    def close(self) -> None:
        """Let no further message join the frame."""


Supplier = Callable[[FrameBuilder, float], None]


class Request(NamedTuple):
    priority: Priority
    due_at: float
    ready_at: float


class Transmitter:
    """`deadline` is a lower bound of when `take_frame` has work, given a free transmitter.

    `create_builder(packer, now)` gives a supplier its view of a frame.
    """

    __slots__ = (
        "_active_links",
        "_address",
        "_audience_ciphers",
        "_audience_keys",
        "_bytes_per_s",
        "_counter",
        "_create_builder",
        "_filling_links",
        "_has_deferred_data",
        "_hello_retry_at",
        "_is_loaded",
        "_links",
        "_load_mark",
        "_neighbor_served_at",
        "_neighbor_tags",
        "_nonce_source",
        "_reservations",
        "_share_due_at",
        "_was_urgent",
        "bulk_paused_until",
        "busy_until",
        "deadline",
        "keepalive_links",
        "queue",
        "requests",
        "sent_bytes",
    )

    def __init__(
        self,
        address: int,
        bytes_per_s: float,
        nonce_source: Callable[[int], bytes],
        create_builder: Callable[[FramePacker, float], FrameBuilder],
    ) -> None:
        self.queue = SendQueue()
        self.requests: dict[Supplier, Request] = {}
        self.deadline = self._share_due_at = INFINITY
        self.busy_until = self.bulk_paused_until = self._hello_retry_at = -INFINITY
        self.keepalive_links: list[Link] = []
        self._neighbor_served_at = -INFINITY
        self.sent_bytes = self._counter = 0
        self._has_deferred_data = self._was_urgent = self._is_loaded = False
        self._load_mark = -INFINITY, 0
        """The time and `sent_bytes` when `_is_loaded` was last measured."""
        self._filling_links: Links = ()
        self._address = address
        self._bytes_per_s = bytes_per_s
        self._nonce_source = nonce_source
        self._create_builder = create_builder
        self._links: list[Link] = []
        """Those that have an index."""
        self._active_links: dict[Link, None] = {}
        """Those that may have a deadline."""
        self._audience_keys: dict[int, bytes] = {}
        self._audience_ciphers: dict[int, AESCCM] = {}
        self._neighbor_tags: dict[int, NeighborTag] = {}
        """By region."""
        self._reservations: list[float] = []

    # Links and keys

    def enroll_link(self, link: Link) -> None:
        """Give `link` the lowest free index and its audience's key, before its first offer."""
        if link.index >= 0:
            return
        indexes = {other.index for other in self._links if other.audience == link.audience}
        link.index = min(set(range(len(indexes) + 1)) - indexes)
        link.audience_key = self._audience_keys.get(link.audience) or self._draw_key(link.audience)
        self._assign_neighbor_tag(link)
        self._links.append(link)

    def remove_link(self, link: Link) -> None:
        """End `link`. The audience key that its peer knows is replaced."""
        self.queue.remove_link(link)
        self._active_links.pop(link, None)
        if link in self._links:
            self._links.remove(link)
            self._replace_key(link.audience)

    def activate_link(self, link: Link) -> None:
        """Note that `link` may have a new deadline or retransmissions."""
        self._active_links[link] = None
        self.deadline = -INFINITY

    def reserve(self, start_at: float) -> None:
        if start_at not in self._reservations:
            self._reservations = [*self._reservations[1 - MAX_RESERVATION_COUNT :], start_at]

    def _draw_key(self, audience: Audience) -> bytes:
        key = self._audience_keys[audience] = self._nonce_source(CIPHER_KEY_BYTES)
        self._audience_ciphers[audience] = create_audience_cipher(key, audience)
        return key

    def _assign_neighbor_tag(self, link: Link) -> None:
        if link.is_neighbor:
            region, tags = split_replica_address(link.peer)[0], self._neighbor_tags
            if region not in tags:
                tags[region] = len(tags), self._nonce_source(NEIGHBOR_KEY_BYTES)
            link.neighbor_tag = tags[region]

    def _replace_key(self, audience: Audience) -> None:
        key = self._draw_key(audience)
        if audience == Audience.OTHER_REPLICAS:
            self._neighbor_tags.clear()
        for link in self._links:
            if link.audience == audience:
                self._assign_neighbor_tag(link)
                link.replace_audience_key(key)
                self.activate_link(link)

    # Scheduling

    def take_frame(self, now: float) -> Transmission | None:
        """Start the frame that is due, if any. Requires `now >= busy_until`."""
        if self._reservations:
            self._reservations = [at for at in self._reservations if at + RESERVATION_HOLD_S > now]
        for link in self._active_links:
            link.handle_timers(now)
        urgent_at, bulk_at = self._find_due_times()
        is_urgent = urgent_at <= now
        transmission = None
        # Handshakes alternate with urgent frames, so that neither starves the other.
        is_waiting = is_urgent or any(
            link.ack_due_at + MAX_ACK_WAIT_S <= now for link in self._active_links
        )
        if self._active_links and not (is_waiting and self._has_deferred_data):
            transmission = self._take_handshake(is_waiting, now)
        self._has_deferred_data = is_waiting and transmission is not None
        if not self.queue.items[Priority.BACKFILL]:
            self._share_due_at = INFINITY
        elif transmission is None and now >= self.bulk_paused_until:
            transmission = self._take_backfill_share(now)
        if transmission is None:
            transmission = self._take_data(is_urgent, bulk_at <= now, now)
        self.deadline = self._compute_deadline(now, has_sent=transmission is not None)
        return transmission

    def _find_due_times(self) -> list[float]:
        """Return when the first urgent message or request is due, and when the first bulk one."""
        due_times = [INFINITY, INFINITY]
        for priority, items in enumerate(self.queue.items) if any(self.queue.items) else ():
            is_bulk = priority in BULK_PRIORITIES
            for item in items:
                if item.due_at < due_times[is_bulk] and not item.is_blocked(priority):
                    due_times[is_bulk] = item.due_at
        for priority, due_at, _ in self.requests.values():
            is_bulk = priority >= BULK_PRIORITIES.start
            if due_at < due_times[is_bulk]:
                due_times[is_bulk] = due_at
        if due_times[True] < self.bulk_paused_until:
            due_times[True] = self.bulk_paused_until
        return due_times

    def _compute_deadline(self, now: float, *, has_sent: bool) -> float:
        deadline, bulk_at = self._find_due_times()
        if bulk_at <= now and not has_sent and (gap_end := self._find_gap_end()) < INFINITY:
            bulk_at = gap_end + RESERVATION_HOLD_S
        for link in list(self._active_links) if self._active_links else ():
            link_deadline = link.get_deadline()
            if link_deadline == INFINITY:
                del self._active_links[link]
            elif link.keys is None and self._is_rate_limited(link):
                link_deadline = max(link_deadline, self._hello_retry_at)
            deadline = min(deadline, link_deadline)
        return deadline if deadline < bulk_at else bulk_at

    def _find_gap_end(self) -> float:
        """Return when the next urgent frame that cannot leave earlier is expected."""
        requests = self.requests.values()
        starts = [item.due_at for item in requests if item.priority in URGENT_PRIORITIES]
        return min(starts + self._reservations, default=INFINITY)

    def _is_rate_limited(self, link: Link) -> bool:
        if not is_replica(self._address) or link.handshake.pending_welcome:
            return False
        if link.is_own_replica:
            return self._is_loaded and link.handshake.unanswered_count >= FREE_REPLICA_HELLO_COUNT
        return link.handshake.unanswered_count >= FREE_HELLO_COUNT

    def _record_hello(self, link: Link, now: float) -> None:
        marked_at, marked_bytes = self._load_mark
        if now >= marked_at + HELLO_RETRY_INTERVAL_S:
            bytes_per_s = (self.sent_bytes - marked_bytes) / (now - marked_at)
            self._is_loaded = bytes_per_s > LOADED_FRACTION * self._bytes_per_s
            self._load_mark = now, self.sent_bytes
        if self._is_rate_limited(link):
            interval_s = (
                LOADED_HELLO_RETRY_INTERVAL_S if self._is_loaded else HELLO_RETRY_INTERVAL_S
            )
            self._hello_retry_at = now + interval_s

    def _take_handshake(self, is_busy: bool, now: float) -> Transmission | None:
        """Start a WELCOME, a HELLO, or a frame that an offer or its acknowledgement needs."""
        links = [link for link in self._active_links if self._is_handshake_due(link, now)]
        if not links:
            return None
        if is_detector(self._address):
            # No child's session is of use until the replicas hear their head.
            links = [
                link
                for link in links
                if is_replica(link.peer) and not link.handshake.unanswered_count
            ] or links
        link = min(links, key=_rank_handshake)
        if link.is_neighbor:
            if is_busy and now < self._neighbor_served_at + BUSY_NEIGHBOR_INTERVAL_S:
                return None
            self._neighbor_served_at = now
        if link.handshake.pending_welcome:
            self.enroll_link(link)
            frame = link.take_welcome(self._counter + 1, now)
            self._advance_counter()
        elif link.keys is None:
            self._record_hello(link, now)
            frame = link.build_hello(now)
        else:
            packer = self._start_frame(MAX_FRAME_BYTES)
            packer.add_link_control(link, now)
            for priority in () if link.is_member else URGENT_PRIORITIES:
                packer.add_items(priority)
            return self._finish_frame(packer, now)
        return self._transmit((link.peer,), frame, now)

    def _is_handshake_due(self, link: Link, now: float) -> bool:
        if link.handshake.pending_welcome or link.is_offer_due:
            return True
        if link.keys is not None:
            return not link.is_member and min(link.ack_due_at, link.ack_request_at) <= now
        is_limited = now < self._hello_retry_at and self._is_rate_limited(link)
        return link.get_deadline() <= now and not is_limited

    def _get_share_interval_s(self) -> float:
        items = self.queue.items[Priority.BACKFILL]
        is_reserved = any(i.links[0].is_own_replica or is_desk(i.links[0].peer) for i in items)
        return REGION_SHARE_INTERVAL_S if is_reserved else SHARE_INTERVAL_S

    def _take_backfill_share(self, now: float) -> Transmission | None:
        interval_s = self._get_share_interval_s()
        self._share_due_at = min(self._share_due_at, now + interval_s)
        if now < self._share_due_at:
            return None
        packer = self._start_frame(SHARE_FRAME_BYTES)
        packer.add_items(Priority.BACKFILL)
        if not packer.sections:
            self._share_due_at = INFINITY
            return None
        self._share_due_at = max(self._share_due_at + interval_s, now + interval_s / 2)
        return self._finish_frame(packer, now)

    def _take_data(self, is_urgent: bool, has_bulk: bool, now: float) -> Transmission | None:
        gap_bytes, gap_end = 0, INFINITY
        if has_bulk and not is_urgent:
            gap_end = self._find_gap_end()
            gap_bytes = int(min((gap_end - now) * self._bytes_per_s, MAX_FRAME_BYTES))
            if gap_bytes < MIN_BULK_FRAME_BYTES:
                gap_bytes = MIN_BULK_FRAME_BYTES * self._was_urgent
        due_link = None
        for link in self._active_links:
            if link.is_member and (link.ack_due_at <= now or link.ack_request_at <= now):
                due_link = link
                break
        if not (is_urgent or gap_bytes or due_link):
            return None
        packer = self._start_frame(gap_bytes or MAX_FRAME_BYTES)
        # Peers that have filled a frame come last in the next, so that they silence no other.
        packer.yielding_links = self._filling_links
        self._add_messages(packer, URGENT_PRIORITIES, now)
        if self._filling_links:
            packer.yielding_links = ()
            for priority in URGENT_PRIORITIES:
                packer.add_items(priority)
        self._filling_links = packer.filling_links
        if gap_bytes:
            packer.can_overrun = self._was_urgent or gap_end == INFINITY
            self._add_messages(packer, BULK_PRIORITIES, now)
        if due_link and not packer.sections:
            packer.add_link_control(due_link, now)
        if not packer.sections:
            self._was_urgent &= not gap_bytes
            return None
        self._was_urgent = not gap_bytes
        if gap_bytes:
            self._share_due_at += self._get_share_interval_s() * packer.size / SHARE_FRAME_BYTES
        return self._finish_frame(packer, now)

    def _add_messages(self, packer: FramePacker, priorities: range, now: float) -> None:
        items, requests = self.queue.items, self.requests
        for priority in priorities:
            if items[priority]:
                packer.add_items(priority)
            for supplier, request in list(requests.items()) if requests else ():
                is_ready = request.priority == priority and request.ready_at <= now
                if is_ready and not packer.is_closed and requests.get(supplier) is request:
                    del requests[supplier]
                    supplier(self._create_builder(packer, now), now)
                    for queued_priority in range(priority + 1) if any(items) else ():
                        packer.add_items(queued_priority)

    def _start_frame(self, limit_bytes: int) -> FramePacker:
        if self._active_links:
            ack_count = sum(link.ack_due_at < INFINITY for link in self._active_links)
            reserve_bytes = min(ack_count * ACK_RESERVE_BYTES, MAX_ACK_RESERVE_BYTES)
            limit_bytes = min(limit_bytes, MAX_FRAME_BYTES - reserve_bytes)
        return FramePacker(self.queue, self._counter + 1, limit_bytes)

    def _finish_frame(self, packer: FramePacker, now: float) -> Transmission:
        for link in self._active_links:
            packer.add_ack(link, now)
        if self.keepalive_links:
            packer.add_keepalive(self.keepalive_links, now)
        counter = self._counter + 1
        frame = packer.seal_frame(self._address, counter, self._audience_ciphers)
        addressees: list[int] = []
        transmission = self._transmit(addressees, frame, now)
        for links in packer.sections:
            for link in links:
                if link.sent_counter != counter:
                    link.sent_counter, link.sent_until = counter, self.busy_until
                    addressees.append(link.peer)
        for link, segments in packer.segments.items():
            link.add_in_flight(segments)
            self._active_links[link] = None
        self._advance_counter()
        return transmission

    def _advance_counter(self) -> None:
        """No key may meet a counter twice, so all keys are replaced after the last."""
        self._counter = (self._counter + 1) % MAX_COUNTER
        if self._counter:
            return
        for link in self._links:
            link.end_session()
            link.handshake.discard_candidates()
            link.sent_counter = 0
        for audience in list(self._audience_keys):
            self._replace_key(Audience(audience))

    def _transmit(self, addressees: Sequence[int], frame: bytes, now: float) -> Transmission:
        assert now >= self.busy_until and len(frame) <= MAX_FRAME_BYTES
        self.sent_bytes += len(frame)
        self.busy_until = now + len(frame) / self._bytes_per_s
        return self.busy_until, addressees, frame


def _rank_handshake(link: Link) -> tuple[int, ...]:
    """Own replicas go first, then desks, then peers that answer, and neighbors last."""
    is_hello = link.keys is None and not link.handshake.pending_welcome
    rank = 2 - (link.audience == Audience.REGION) - link.is_own_replica
    unanswered_count = is_hello * link.handshake.unanswered_count
    return rank, unanswered_count, is_hello, link.audience
