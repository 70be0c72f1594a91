"""The messages that await one transmitter."""

from __future__ import annotations

from enum import IntEnum
from typing import TYPE_CHECKING

from gammamesh.protocol.codec.frame import PRIORITY_SHIFT, Chunk
from gammamesh.protocol.link.streams import PRIORITY_COUNT

if TYPE_CHECKING:
    from gammamesh.protocol.link.link import Link

UNNUMBERED = -1
"""The descriptor of a reliable message that has not been cut into segments yet."""


class Priority(IntEnum):
    """The first two are urgent, and share frames. The others are bulk data for idle air time."""

    CONTROL = 0
    FRESH = 1
    BACKFILL = 2
    REPAIR = 3


URGENT_PRIORITIES = range(Priority.BACKFILL)
BULK_PRIORITIES = range(Priority.BACKFILL, PRIORITY_COUNT)


class Item:
    """What remains to be sent of one message to `links`, which are of one audience.

    `descriptor` is `MESSAGE`, `UNNUMBERED`, or that of a segment to retransmit.
    """

    __slots__ = ("data", "descriptor", "due_at", "first_counter", "fragment_count", "links")

    def __init__(self, links: tuple[Link, ...], descriptor: int, data: bytes, due_at: float):
        self.links = links
        self.descriptor = descriptor
        self.data = data
        self.due_at = due_at
        self.first_counter = self.fragment_count = 0

    def is_blocked(self, priority: int) -> bool:
        """Return whether this awaits room in the send window of each of its links."""
        return self.descriptor == UNNUMBERED and all(
            link.numbers.is_window_full(priority) for link in self.links
        )


class SendQueue:
    """`items` is indexed by priority, oldest first. It maintains each link's `backlog_bytes`."""

    __slots__ = ("items",)

    def __init__(self) -> None:
        self.items: list[list[Item]] = [[] for _ in range(PRIORITY_COUNT)]

    def add_item(self, item: Item, priority: int) -> None:
        self.items[priority].append(item)
        for link in item.links:
            link.backlog_bytes[priority] += len(item.data)

    def add_retransmissions(self, link: Link, segments: list[Chunk], now: float) -> None:
        for descriptor, data in reversed(segments):
            priority = descriptor >> PRIORITY_SHIFT & 3
            self.items[priority].insert(0, Item((link,), descriptor, data, now))
            link.backlog_bytes[priority] += len(data)

    def take_data(self, priority: int, index: int, size: int) -> bytes:
        """Remove and return the first `size` bytes of an item, and the item if those are all."""
        item = self.items[priority][index]
        data, item.data = item.data[:size], item.data[size:]
        for link in item.links:
            link.backlog_bytes[priority] -= len(data)
        if not item.data:
            del self.items[priority][index]
        return data

    def separate_links(self, priority: int, index: int, links: list[Link]) -> None:
        """Give each of `links` its own copy of an item, directly behind the others' item."""
        items = self.items[priority]
        item = items[index]
        copies = [Item((link,), item.descriptor, item.data, item.due_at) for link in links]
        item.links = tuple(link for link in item.links if link not in links)
        items[index : index + 1] = [item, *copies] if item.links else copies

    def remove_link(self, link: Link) -> None:
        for priority, items in enumerate(self.items):
            if link.backlog_bytes[priority]:
                for item in items:
                    item.links = tuple(other for other in item.links if other is not link)
                items[:] = [item for item in items if item.links]
                link.backlog_bytes[priority] = 0

    def defer_link(self, priority: int, link: Link) -> None:
        """Let the other links go first, unless that could reorder a shared message's stream."""
        items = self.items[priority]
        if all(len(item.links) == 1 for item in items):
            items.sort(key=lambda item: item.links[0] is link)
