"""The two ends of a session's message streams: priority queue, segmentation and reassembly."""

from bisect import insort_left, insort_right
from operator import itemgetter

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.frame import (
    CHUNK_OVERHEAD_BYTES,
    FINAL,
    MAX_FRAME_PAYLOAD_BYTES,
    PRIORITY_SHIFT,
    RELIABLE,
    SEGMENT_ID_MASK,
    SEQUENCE_MASK,
    UNRELIABLE,
    Chunk,
)

PRIORITY_COUNT = 4
FIRST_BULK_PRIORITY = 2
MAX_MESSAGE_BYTES = 16 * 1024
MAX_CHUNKS_PER_FRAME = 8
MIN_FRAGMENT_BYTES = 24
WINDOW_SEGMENTS = 256
"""With 32 frames of replay window and 8 chunks a frame, 11-bit sequences stay unambiguous."""

UNNUMBERED = -1
"""The descriptor of a reliable message that has not been cut into segments yet."""

_get_priority = itemgetter(0)


class SendQueue:
    """Messages and retransmissions for one peer, most urgent first."""

    __slots__ = ("_next_sequences", "backlog_bytes", "items", "unacknowledged_ids")

    def __init__(self) -> None:
        self.items: list[tuple[int, int, bytes]] = []
        self.backlog_bytes = [0] * PRIORITY_COUNT
        self.unacknowledged_ids: dict[int, None] = {}
        self._next_sequences = [0] * PRIORITY_COUNT

    def add_message(self, payload: bytes, priority: int, reliable: bool) -> None:
        item = (priority, UNNUMBERED if reliable else UNRELIABLE, payload)
        items = self.items
        if items and items[-1][0] > priority:
            insort_right(items, item, key=_get_priority)
        else:
            items.append(item)
        self.backlog_bytes[priority] += len(payload)

    def add_retransmissions(self, segments: list[Chunk]) -> None:
        for descriptor, data in reversed(segments):
            priority = descriptor >> PRIORITY_SHIFT & 3
            insort_left(self.items, (priority, descriptor, data), key=_get_priority)
            self.backlog_bytes[priority] += len(data)

    def is_window_full(self, priority: int) -> bool:
        oldest = self._next_sequences[priority] - WINDOW_SEGMENTS & SEQUENCE_MASK
        return priority << PRIORITY_SHIFT | oldest in self.unacknowledged_ids

    def take_chunks(self) -> list[Chunk]:
        """Remove and return the contents of one frame. Empty if the send window is full."""
        items = self.items
        chunks: list[Chunk] = []
        free_bytes = MAX_FRAME_PAYLOAD_BYTES
        frame_priority = items[0][0]
        while items and len(chunks) < MAX_CHUNKS_PER_FRAME:
            priority, descriptor, data = items[0]
            if descriptor == UNNUMBERED and self.is_window_full(priority):
                break
            if len(data) <= free_bytes:
                del items[0]
                if descriptor == UNNUMBERED:
                    descriptor = self._number_segment(priority) | FINAL
            # Padding an urgent frame with a bulk fragment would delay it by up to a second.
            elif (
                descriptor == UNNUMBERED
                and free_bytes >= MIN_FRAGMENT_BYTES
                and not frame_priority < FIRST_BULK_PRIORITY <= priority
            ):
                items[0] = (priority, UNNUMBERED, data[free_bytes:])
                descriptor, data = self._number_segment(priority), data[:free_bytes]
            else:
                break
            chunks.append((descriptor, data))
            self.backlog_bytes[priority] -= len(data)
            free_bytes -= len(data) + CHUNK_OVERHEAD_BYTES
        return chunks

    def _number_segment(self, priority: int) -> int:
        sequence = self._next_sequences[priority]
        self._next_sequences[priority] = sequence + 1 & SEQUENCE_MASK
        segment_id = priority << PRIORITY_SHIFT | sequence
        self.unacknowledged_ids[segment_id] = None
        return RELIABLE | segment_id


class Reassembler:
    """Orders the reliable segments from one peer and joins them into messages."""

    __slots__ = ("_early_segments", "_next_sequences", "_partial_messages")

    def __init__(self) -> None:
        self._next_sequences = [0] * PRIORITY_COUNT
        self._partial_messages = [b""] * PRIORITY_COUNT
        self._early_segments: dict[int, Chunk] = {}

    def add_segment(self, descriptor: int, data: bytes, messages: list[bytes]) -> None:
        """Append the messages that this segment completes to `messages`."""
        priority = descriptor >> PRIORITY_SHIFT & 3
        sequence = self._next_sequences[priority]
        distance = descriptor - sequence & SEQUENCE_MASK
        if distance:
            if distance <= WINDOW_SEGMENTS:
                self._early_segments[descriptor & SEGMENT_ID_MASK] = (descriptor, data)
            return
        while True:
            sequence = self._next_sequences[priority] = sequence + 1 & SEQUENCE_MASK
            message = self._partial_messages[priority] + data
            self._partial_messages[priority] = b""
            if len(message) > MAX_MESSAGE_BYTES:
                raise ProtocolError(f"reliable message exceeds {MAX_MESSAGE_BYTES} bytes")
            if not descriptor & FINAL:
                self._partial_messages[priority] = message
            elif message:
                messages.append(message)
            segment = self._early_segments.pop(priority << PRIORITY_SHIFT | sequence, None)
            if segment is None:
                return
            descriptor, data = segment
