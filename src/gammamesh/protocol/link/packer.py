"""Fills one frame with queued messages, cutting them into segments or fragments."""

import math
from operator import attrgetter

from gammamesh.protocol.codec.frame import (
    ACK,
    FRAGMENT,
    LAST_FRAGMENT,
    MAX_ACK_POSITION,
    MAX_FRAME_BYTES,
    MESSAGE,
    PREFIX_BYTES,
    RELIABLE,
)
from gammamesh.protocol.link.contents import FrameContents, Links
from gammamesh.protocol.link.link import ACK_DATA, ACK_DELAY_S, LONG_MESSAGE_BYTES, Link
from gammamesh.protocol.link.queue import BULK_PRIORITIES, UNNUMBERED, SendQueue
from gammamesh.protocol.link.streams import FRAGMENT_HEADER_BYTES

INFINITY = math.inf
MIN_SEGMENT_BYTES = 24
MAX_FRAGMENT_DISTANCE = 255
KEEPALIVE_S = 0.3
MAX_UNYIELDING_BYTES = 16
"""A vote or an acknowledgement of an entry has at most this size."""


class FramePacker(FrameContents):
    """Messages fill the frame with `counter` up to `limit_bytes`; acknowledgements go beyond.

    With `can_overrun`, so does a message that cannot be cut, if it is the frame's first.
    `filling_links` are those of a long message in the frame. Messages to any of `yielding_links`
    are left out unless they are short, and so are all later ones to any of their addressees.
    """

    __slots__ = (
        "_counter",
        "_limit_bytes",
        "_queue",
        "can_overrun",
        "filling_links",
        "is_closed",
        "yielding_links",
    )

    def __init__(self, queue: SendQueue, counter: int, limit_bytes: int) -> None:
        FrameContents.__init__(self)
        self._queue = queue
        self._counter = counter
        self._limit_bytes = limit_bytes
        self.can_overrun = True
        self.is_closed = False
        self.filling_links: Links = ()
        self.yielding_links: Links = ()

    def get_free_bytes(self, links: Links, descriptor: int) -> int:
        """Return how much data a chunk for `links` can have."""
        if self.is_closed or (self.sections and not self.can_address(links)):
            return 0
        free_bytes = self._limit_bytes - self.size - self.measure_overhead(links, descriptor)
        return free_bytes if free_bytes > 1 else 0

    def add_items(self, priority: int) -> None:
        """Add queued messages in order. One that does not fit closes the frame."""
        items, index, first_link = self._queue.items[priority], 0, None
        yielding_links, skipped_links = set(self.yielding_links), set[Link]()
        while index < len(items) and not self.is_closed:
            item = items[index]
            is_short = len(item.data) <= MAX_UNYIELDING_BYTES
            if not (skipped_links if is_short else yielding_links).isdisjoint(item.links):
                yielding_links.update(item.links)
                skipped_links.update(item.links)
                index += 1
                continue
            if len(item.links) > 1 and self._separate_unready_links(priority, index):
                continue
            if item.is_blocked(priority) or self._is_excluded(item.links):
                index += 1
            else:
                first_link = first_link or item.links[0]
                size = len(item.data)
                self.is_closed = not self._add_item(priority, index)
                if size >= LONG_MESSAGE_BYTES and len(item.data) < size:
                    self.filling_links = item.links
        if first_link and priority in BULK_PRIORITIES:
            self._queue.defer_link(priority, first_link)

    def _is_excluded(self, links: Links) -> bool:
        return links not in self.sections and not self.can_address(links)

    def _separate_unready_links(self, priority: int, index: int) -> bool:
        """Take the links that cannot share an item's section out of it. Return whether any."""
        item = self._queue.items[priority][index]
        is_reliable = item.descriptor == UNNUMBERED
        unready = [
            link
            for link in item.links
            if not link.is_member or (is_reliable and link.numbers.is_window_full(priority))
        ]
        if unready and item.fragment_count:
            self._queue.take_data(priority, index, len(item.data))
        elif unready:
            self._queue.separate_links(priority, index, unready)
        return bool(unready)

    def _add_item(self, priority: int, index: int) -> bool:
        """Add as much of an item as fits. Return whether that is all of it."""
        item = self._queue.items[priority][index]
        links, size, descriptor = item.links, len(item.data), item.descriptor
        kind = MESSAGE if descriptor == MESSAGE else RELIABLE
        free_bytes = self.get_free_bytes(links, kind)
        if size > free_bytes or item.fragment_count:
            max_bytes = (
                MAX_FRAME_BYTES - PREFIX_BYTES - FrameContents().measure_overhead(links, kind)
            )
            if descriptor == MESSAGE and (size > max_bytes or item.fragment_count):
                return self._add_fragment(priority, index, free_bytes)
            if descriptor != UNNUMBERED:
                # It cannot be cut, so it gets a frame of its own, at the start of a gap.
                if self.sections or not self.can_overrun:
                    return False
                free_bytes = size
            elif free_bytes < MIN_SEGMENT_BYTES:
                return False
        data = self._queue.take_data(priority, index, free_bytes)
        if descriptor == MESSAGE:
            self.add_chunk(links, MESSAGE, data)
        elif descriptor == UNNUMBERED:
            descriptors = [link.numbers.take_descriptor(priority, not item.data) for link in links]
            self.add_segment(links, descriptors, data)
        else:
            self.add_segment(links, [descriptor], data)
        return not item.data

    def _add_fragment(self, priority: int, index: int, free_bytes: int) -> bool:
        item, counter = self._queue.items[priority][index], self._counter
        free_bytes -= FRAGMENT_HEADER_BYTES
        if free_bytes < min(MIN_SEGMENT_BYTES, len(item.data)):
            return False
        if not item.fragment_count:
            item.first_counter = counter
        distance = counter - item.first_counter
        if distance > MAX_FRAGMENT_DISTANCE:
            self._queue.take_data(priority, index, len(item.data))
            return True
        data = bytes([distance, item.fragment_count])
        data += self._queue.take_data(priority, index, free_bytes)
        self.add_chunk(item.links, FRAGMENT if item.data else LAST_FRAGMENT, data)
        item.fragment_count += 1
        return not item.data

    def add_link_control(self, link: Link, now: float) -> None:
        """Start an empty frame with the offer and the acknowledgement that `link` has pending."""
        if link.is_offer_due:
            offer = link.take_offer()
            self.add_chunk((link,), *offer)
            self.segments[link] = [offer]
        if link.ack_due_at < INFINITY or now >= link.ack_request_at:
            self.add_chunk((link,), *link.take_ack(0, now))

    def add_keepalive(self, links: list[Link], now: float) -> None:
        """Give a long frame an empty message for those of `links` that have had none lately."""
        if self.size < LONG_MESSAGE_BYTES:
            return
        addressed = {link for key in self.sections for link in key}
        members = tuple(
            link
            for link in sorted(links, key=attrgetter("index"))
            if link.is_member and link not in addressed and link.sent_until < now - KEEPALIVE_S
        )
        if members and self.can_address(members):
            size = self.size + self.measure_overhead(members, MESSAGE) + 1
            if size <= MAX_FRAME_BYTES:
                self.add_chunk(members, MESSAGE, b"")

    def add_ack(self, link: Link, now: float) -> None:
        """An acknowledgement joins a section that its peer is in, or else waits for one a while."""
        links: Links = (link,)
        if now < link.ack_request_at:
            if link.ack_due_at == link.ack_repeated_until == INFINITY:
                return
            if not link.needs_pairwise_ack:
                shared = (key for key in self.sections if link in key[: MAX_ACK_POSITION + 1])
                links = next(shared, links)
            if links not in self.sections and link.ack_due_at > now + ACK_DELAY_S / 2:
                return
        size = self.size + self.measure_overhead(links, ACK) + ACK_DATA.size
        if size <= MAX_FRAME_BYTES and self.can_address(links):
            self.add_chunk(links, *link.take_ack(links.index(link), now))
