"""The scheduler of one transmitter: it decides when a frame starts and what that frame holds.

A frame starts only after the previous one has ended, which is what enforces the byte rate. It
arrives once all of it has been sent, so bulk data never lengthens an urgent frame, and is cut to
end before the next urgent one is expected. See journal/broadcast-link.md.
"""

import math
from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import NamedTuple, Protocol

from cryptography.hazmat.primitives.ciphers.aead import AESCCM

from gammamesh.model.address import is_replica
from gammamesh.protocol.codec.frame import (
    ACK,
    CIPHER_KEY_BYTES,
    FRAGMENT,
    LAST_FRAGMENT,
    MAX_ACK_POSITION,
    MAX_COUNTER,
    MAX_FRAME_BYTES,
    MESSAGE,
    RELIABLE,
    Audience,
    create_audience_cipher,
)
from gammamesh.protocol.link.builder import FrameContents, Links
from gammamesh.protocol.link.link import ACK_DATA, ACK_DELAY_S, Link
from gammamesh.protocol.link.queue import UNNUMBERED, Item, SendQueue
from gammamesh.protocol.link.streams import FRAGMENT_HEADER_BYTES

INFINITY = math.inf
URGENT_PRIORITIES = range(2)
BULK_PRIORITIES = range(2, 4)
MIN_SEGMENT_BYTES = 24
MIN_BULK_FRAME_BYTES = 70
MAX_FRAGMENT_DISTANCE = 255
RESERVATION_HOLD_S = 0.1
"""Bulk data waits this long for a reserved frame that is late."""
MAX_RESERVATION_COUNT = 8
ACK_RESERVE_BYTES = 14
MAX_ACK_RESERVE_BYTES = 3 * ACK_RESERVE_BYTES
FREE_HELLO_COUNT = 2
HELLO_RETRY_INTERVAL_S = 3.0
"""Between a node's further HELLOs to all silent peers together, other than its own replicas."""
HANDSHAKE_ORDER = (1, 0, 2, 3)
"""Indexed by `Audience`."""

Transmission = tuple[float, Sequence[int], bytes]
"""(end time, addressees, frame)."""

get_index = attrgetter("index")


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
    priority: int
    due_at: float
    ready_at: float


class Transmitter:
    """`deadline` is a lower bound of when `take_frame` has work, given a free transmitter.

    `create_builder(transmitter, priority, now)` gives a supplier its view of the current frame.
    Without `is_shared`, the transmitter has only one link.
    """

    __slots__ = (
        "_active_links",
        "_address",
        "_audience_ciphers",
        "_audience_keys",
        "_bytes_per_s",
        "_counter",
        "_create_builder",
        "_has_deferred_data",
        "_hello_retry_at",
        "_is_shared",
        "_limit_bytes",
        "_links",
        "_nonce_source",
        "_reservations",
        "_was_urgent",
        "busy_until",
        "contents",
        "deadline",
        "is_closed",
        "queue",
        "requests",
        "sent_bytes",
    )

    def __init__(
        self,
        address: int,
        bytes_per_s: float,
        nonce_source: Callable[[int], bytes],
        create_builder: Callable[["Transmitter", int, float], FrameBuilder],
        *,
        is_shared: bool,
    ) -> None:
        self.queue = SendQueue()
        self.requests: dict[Supplier, Request] = {}
        self.contents = FrameContents()
        self.deadline = INFINITY
        self.busy_until = self._hello_retry_at = -INFINITY
        self.sent_bytes = self._counter = 0
        self.is_closed = self._has_deferred_data = self._was_urgent = False
        self._address = address
        self._bytes_per_s = bytes_per_s
        self._nonce_source = nonce_source
        self._create_builder = create_builder
        self._is_shared = is_shared
        self._limit_bytes = MAX_FRAME_BYTES
        self._links: list[Link] = []
        """Those that have had a session."""
        self._active_links: dict[Link, None] = {}
        """Those that may have a deadline."""
        self._audience_keys: dict[int, bytes] = {}
        self._audience_ciphers: dict[int, AESCCM] = {}
        self._reservations: list[float] = []

    # Links and keys

    def enroll_link(self, link: Link) -> None:
        """Give `link`, whose first session starts, the lowest free index and its audience's key."""
        indexes = {other.index for other in self._links if other.audience == link.audience}
        link.index = min(set(range(len(indexes) + 1)) - indexes)
        link.audience_key = self._audience_keys.get(link.audience) or self._draw_key(link.audience)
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

    def _replace_key(self, audience: Audience) -> None:
        key = self._draw_key(audience)
        for link in self._links:
            if link.audience == audience:
                link.replace_audience_key(key)
                self.activate_link(link)

    # Scheduling

    def take_frame(self, now: float) -> Transmission | None:
        """Start the frame that is due, if any. Requires `now >= busy_until`."""
        if self._reservations:
            self._reservations = [at for at in self._reservations if at + RESERVATION_HOLD_S > now]
        for link in self._active_links:
            link.handle_timers(now)
        is_urgent = self._find_due_time(URGENT_PRIORITIES) <= now
        transmission = None
        # Handshakes alternate with urgent frames, so that neither starves the other.
        if self._active_links and not (is_urgent and self._has_deferred_data):
            transmission = self._take_handshake(now)
        self._has_deferred_data = is_urgent and transmission is not None
        if transmission is None:
            transmission = self._take_data(is_urgent, now)
        self.deadline = self._compute_deadline(now, has_sent=transmission is not None)
        return transmission

    def _find_due_time(self, priorities: range) -> float:
        due_at = INFINITY
        for priority in priorities:
            for item in self.queue.items[priority]:
                if item.due_at < due_at and not self._is_blocked(item, priority):
                    due_at = item.due_at
        for request in self.requests.values():
            if request.due_at < due_at and request.priority in priorities:
                due_at = request.due_at
        return due_at

    @staticmethod
    def _is_blocked(item: Item, priority: int) -> bool:
        return item.descriptor == UNNUMBERED and all(
            link.numbers.is_window_full(priority) for link in item.links
        )

    def _compute_deadline(self, now: float, *, has_sent: bool) -> float:
        deadline, bulk_at = map(self._find_due_time, (URGENT_PRIORITIES, BULK_PRIORITIES))
        if bulk_at <= now and not has_sent:
            bulk_at = self._find_gap_end() + RESERVATION_HOLD_S
            bulk_at = now if bulk_at == INFINITY else bulk_at
        for link in list(self._active_links):
            link_deadline = link.get_deadline()
            if link_deadline == INFINITY:
                del self._active_links[link]
            elif link.keys is None and self._is_rate_limited(link):
                link_deadline = max(link_deadline, self._hello_retry_at)
            deadline = min(deadline, link_deadline)
        return min(deadline, bulk_at)

    def _find_gap_end(self) -> float:
        """Return when the next urgent frame that cannot leave earlier is expected."""
        requests = self.requests.values()
        starts = [item.due_at for item in requests if item.priority in URGENT_PRIORITIES]
        return min(starts + self._reservations, default=INFINITY)

    def _is_rate_limited(self, link: Link) -> bool:
        return (
            self._is_shared
            and link.handshake.unanswered_count >= FREE_HELLO_COUNT
            and link.audience != Audience.OWN_REPLICAS
            and is_replica(self._address)
            and not link.handshake.pending_welcome
        )

    def _take_handshake(self, now: float) -> Transmission | None:
        """Start a WELCOME, a HELLO, or a frame that an offer or its acknowledgement needs."""
        links = [link for link in self._active_links if self._is_handshake_due(link, now)]
        if not links:
            return None
        link = min(links, key=_rank_handshake)
        if link.handshake.pending_welcome:
            frame = link.handshake.take_welcome(now)
        elif link.keys is None:
            if self._is_rate_limited(link):
                self._hello_retry_at = now + HELLO_RETRY_INTERVAL_S
            frame = link.build_hello(now)
        else:
            self._start_frame(MAX_FRAME_BYTES)
            self._add_link_control(link, now)
            if not link.is_member:
                self._add_messages(URGENT_PRIORITIES, now, calls_suppliers=False)
            return self._finish_frame(now)
        return self._transmit((link.peer,), frame, now)

    def _is_handshake_due(self, link: Link, now: float) -> bool:
        if link.handshake.pending_welcome or link.is_offer_due:
            return True
        if link.keys is not None:
            return not link.is_member and min(link.ack_due_at, link.ack_request_at) <= now
        is_limited = now < self._hello_retry_at and self._is_rate_limited(link)
        return link.get_deadline() <= now and not is_limited

    def _take_data(self, is_urgent: bool, now: float) -> Transmission | None:
        gap_bytes = 0
        if (not is_urgent or not self._is_shared) and self._find_due_time(BULK_PRIORITIES) <= now:
            gap_s = self._find_gap_end() - now
            gap_bytes = int(min(gap_s * self._bytes_per_s, MAX_FRAME_BYTES))
            if gap_bytes < MIN_BULK_FRAME_BYTES:
                gap_bytes = MIN_BULK_FRAME_BYTES * self._was_urgent
        due_links = [
            link
            for link in self._active_links
            if link.is_member and min(link.ack_due_at, link.ack_request_at) <= now
        ]
        if not (is_urgent or gap_bytes or due_links):
            return None
        self._start_frame(MAX_FRAME_BYTES if is_urgent or not gap_bytes else gap_bytes)
        self._add_messages(URGENT_PRIORITIES, now)
        if gap_bytes:
            self._add_messages(BULK_PRIORITIES, now, can_split=not is_urgent)
        if due_links and not self.contents.sections:
            self._add_link_control(due_links[0], now)
        if not self.contents.sections:
            self._was_urgent &= not gap_bytes
            return None
        self._was_urgent = is_urgent or not gap_bytes
        return self._finish_frame(now)

    # Filling a frame

    def get_free_bytes(self, links: Links, descriptor: int) -> int:
        """Return how much data a chunk for `links` can have in the current frame."""
        contents = self.contents
        if self.is_closed or not contents.can_address(links):
            return 0
        free_bytes = (
            self._limit_bytes - contents.size - contents.measure_overhead(links, descriptor)
        )
        return free_bytes if free_bytes > 1 else 0

    def _start_frame(self, limit_bytes: int) -> None:
        if self.contents.sections:
            self.contents = FrameContents()
        self.is_closed, self._limit_bytes = False, limit_bytes
        if self._active_links:
            ack_count = sum(link.ack_due_at < INFINITY for link in self._active_links)
            reserve_bytes = min(ack_count * ACK_RESERVE_BYTES, MAX_ACK_RESERVE_BYTES)
            self._limit_bytes = min(limit_bytes, MAX_FRAME_BYTES - reserve_bytes)

    def _add_messages(
        self, priorities: range, now: float, *, can_split: bool = True, calls_suppliers: bool = True
    ) -> None:
        for priority in priorities:
            if self.queue.items[priority]:
                self._add_items(priority, can_split)
            if not (self.requests and calls_suppliers):
                continue
            for supplier, request in list(self.requests.items()):
                is_ready = request.priority == priority and request.ready_at <= now
                if is_ready and not self.is_closed and self.requests.get(supplier) is request:
                    del self.requests[supplier]
                    supplier(self._create_builder(self, priority, now), now)
                    for queued_priority in range(priority + 1):
                        self._add_items(queued_priority, can_split)

    def _add_items(self, priority: int, can_split: bool) -> None:
        """Add queued messages in order. One that does not fit closes the frame."""
        items, index, first_link = self.queue.items[priority], 0, None
        while index < len(items) and not self.is_closed:
            item = items[index]
            if len(item.links) > 1 and self._separate_unready_links(priority, index):
                continue
            if self._is_blocked(item, priority) or self._is_excluded(item.links):
                index += 1
            else:
                first_link = first_link or item.links[0]
                self.is_closed = not self._add_item(priority, index, can_split)
        if first_link and priority in BULK_PRIORITIES:
            self.queue.defer_link(priority, first_link)

    def _is_excluded(self, links: Links) -> bool:
        return links not in self.contents.sections and not self.contents.can_address(links)

    def _separate_unready_links(self, priority: int, index: int) -> bool:
        """Take the links that cannot share an item's section out of it. Return whether any."""
        item = self.queue.items[priority][index]
        is_reliable = item.descriptor == UNNUMBERED
        unready = [
            link
            for link in item.links
            if not link.is_member or (is_reliable and link.numbers.is_window_full(priority))
        ]
        if unready and item.fragment_count:
            self.queue.take_data(priority, index, len(item.data))
        elif unready:
            self.queue.separate_links(priority, index, unready)
        return bool(unready)

    def _add_item(self, priority: int, index: int, can_split: bool) -> bool:
        """Add as much of an item as fits. Return whether that is all of it."""
        item, contents = self.queue.items[priority][index], self.contents
        links, size, descriptor = item.links, len(item.data), item.descriptor
        kind = MESSAGE if descriptor == MESSAGE else RELIABLE
        free_bytes = self.get_free_bytes(links, kind)
        if size > free_bytes or item.fragment_count:
            max_bytes = MAX_FRAME_BYTES - FrameContents().size
            max_bytes -= FrameContents().measure_overhead(links, kind)
            if descriptor == MESSAGE and (size > max_bytes or item.fragment_count):
                return can_split and self._add_fragment(priority, index, free_bytes)
            if descriptor != UNNUMBERED:
                # It cannot be cut, so it gets a frame of its own, at the start of a gap.
                is_allowed = priority in URGENT_PRIORITIES or self._was_urgent
                if contents.sections or not (is_allowed or self._find_gap_end() == INFINITY):
                    return False
                free_bytes = size
            elif not can_split or free_bytes < MIN_SEGMENT_BYTES:
                return False
        data = self.queue.take_data(priority, index, free_bytes)
        if descriptor == MESSAGE:
            contents.add_chunk(links, MESSAGE, data)
        elif descriptor == UNNUMBERED:
            descriptors = [link.numbers.take_descriptor(priority, not item.data) for link in links]
            contents.add_segment(links, descriptors, data)
        else:
            contents.add_segment(links, [descriptor], data)
        return not item.data

    def _add_fragment(self, priority: int, index: int, free_bytes: int) -> bool:
        item, counter = self.queue.items[priority][index], self._counter + 1
        free_bytes -= FRAGMENT_HEADER_BYTES
        if free_bytes < min(MIN_SEGMENT_BYTES, len(item.data)):
            return False
        if not item.fragment_count:
            item.first_counter = counter
        distance = counter - item.first_counter
        if distance > MAX_FRAGMENT_DISTANCE:
            self.queue.take_data(priority, index, len(item.data))
            return True
        data = bytes([distance, item.fragment_count])
        data += self.queue.take_data(priority, index, free_bytes)
        self.contents.add_chunk(item.links, FRAGMENT if item.data else LAST_FRAGMENT, data)
        item.fragment_count += 1
        return not item.data

    def _add_link_control(self, link: Link, now: float) -> None:
        """Start an empty frame with the offer and the acknowledgement that `link` has pending."""
        if link.is_offer_due:
            offer = link.take_offer()
            self.contents.add_chunk((link,), *offer)
            self.contents.segments[link] = [offer]
        if link.ack_due_at < INFINITY or now >= link.ack_request_at:
            self.contents.add_chunk((link,), *link.take_ack(0, now))

    def _add_acks(self, now: float) -> None:
        """An acknowledgement joins a section that its peer is in, or else waits for one a while."""
        contents = self.contents
        for link in self._active_links:
            links: Links = (link,)
            if now < link.ack_request_at:
                if link.ack_due_at == INFINITY:
                    continue
                shared = (key for key in contents.sections if link in key[: MAX_ACK_POSITION + 1])
                links = next(shared, links)
                if links not in contents.sections and link.ack_due_at > now + ACK_DELAY_S / 2:
                    continue
            size = contents.size + contents.measure_overhead(links, ACK) + ACK_DATA.size
            if size <= MAX_FRAME_BYTES and contents.can_address(links):
                contents.add_chunk(links, *link.take_ack(links.index(link), now))

    def _finish_frame(self, now: float) -> Transmission:
        if self._active_links:
            self._add_acks(now)
        contents = self.contents
        counter = self._counter = self._counter + 1
        frame = contents.seal_frame(self._address, counter, self._audience_ciphers)
        addressees = {link.peer: link for links in contents.sections for link in links}
        transmission = self._transmit(list(addressees), frame, now)
        for link in addressees.values():
            link.sent_counter, link.sent_until = counter, self.busy_until
        for link, segments in contents.segments.items():
            link.add_in_flight(segments)
            self._active_links[link] = None
        if counter == MAX_COUNTER:
            self._restart_counter()
        return transmission

    def _restart_counter(self) -> None:
        """No key may meet a counter twice, so all keys are replaced."""
        self._counter = 0
        for link in self._links:
            link.end_session()
        for audience in list(self._audience_keys):
            self._replace_key(Audience(audience))

    def _transmit(self, addressees: Sequence[int], frame: bytes, now: float) -> Transmission:
        assert now >= self.busy_until and len(frame) <= MAX_FRAME_BYTES
        self.sent_bytes += len(frame)
        self.busy_until = now + len(frame) / self._bytes_per_s
        return self.busy_until, addressees, frame


def _rank_handshake(link: Link) -> tuple[int, bool, int]:
    """Peers that answer go first, and of those the ones that a region needs most."""
    is_hello = link.keys is None and not link.handshake.pending_welcome
    return is_hello * link.handshake.unanswered_count, is_hello, HANDSHAKE_ORDER[link.audience]
