"""The two ends of a session's reliable streams, and the reassembly of fragmented messages."""

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.frame import (
    FINAL,
    LAST_FRAGMENT,
    PRIORITY_SHIFT,
    RELIABLE,
    SEGMENT_ID_MASK,
    SEQUENCE_MASK,
    Chunk,
)

PRIORITY_COUNT = 4
MAX_MESSAGE_BYTES = 16 * 1024
WINDOW_SEGMENTS = 256
"""With 32 frames of replay window and 16 chunks a section, 11-bit sequences stay unambiguous."""
FRAGMENT_HEADER_BYTES = 2
MAX_PARTIAL_MESSAGE_COUNT = 4


class SegmentNumbers:
    """Numbers the reliable segments for one peer."""

    __slots__ = ("_next_sequences", "unacknowledged_ids")

    def __init__(self) -> None:
        self.unacknowledged_ids: set[int] = set()
        self._next_sequences = [0] * PRIORITY_COUNT

    def is_window_full(self, priority: int) -> bool:
        oldest = self._next_sequences[priority] - WINDOW_SEGMENTS & SEQUENCE_MASK
        return priority << PRIORITY_SHIFT | oldest in self.unacknowledged_ids

    def take_descriptor(self, priority: int, is_final: bool) -> int:
        sequence = self._next_sequences[priority]
        self._next_sequences[priority] = sequence + 1 & SEQUENCE_MASK
        segment_id = priority << PRIORITY_SHIFT | sequence
        self.unacknowledged_ids.add(segment_id)
        return RELIABLE | FINAL * is_final | segment_id


class Reassembler:
    """Orders the reliable segments from one peer, and joins segments or fragments to messages."""

    __slots__ = ("_early_segments", "_fragments", "_next_sequences", "_partial_messages")

    def __init__(self) -> None:
        self._next_sequences = [0] * PRIORITY_COUNT
        self._partial_messages = [b""] * PRIORITY_COUNT
        self._early_segments: dict[int, Chunk] = {}
        self._fragments: dict[int, dict[int, Chunk]] = {}
        """By the counter of the frame with a message's first fragment, and by index."""

    def add_segment(self, descriptor: int, data: bytes, messages: list[bytes]) -> bool:
        """Append the messages that this segment completes. Return whether it was the next one."""
        priority = descriptor >> PRIORITY_SHIFT & 3
        sequence = self._next_sequences[priority]
        distance = descriptor - sequence & SEQUENCE_MASK
        if distance:
            if distance <= WINDOW_SEGMENTS:
                self._early_segments[descriptor & SEGMENT_ID_MASK] = (descriptor, data)
            return False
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
                return True
            descriptor, data = segment

    def add_fragment(
        self, counter: int, descriptor: int, data: bytes, messages: list[bytes]
    ) -> None:
        """`data` starts with the distance of `counter` from the first fragment's, and an index."""
        if len(data) <= FRAGMENT_HEADER_BYTES:
            raise ProtocolError(f"fragment of {len(data)} bytes has no data")
        first_counter = counter - data[0]
        fragments = self._fragments.setdefault(first_counter, {})
        fragments[data[1]] = descriptor, data[FRAGMENT_HEADER_BYTES:]
        last_index = max(fragments)
        if len(fragments) > last_index and fragments[last_index][0] == LAST_FRAGMENT:
            messages.append(b"".join(fragments[index][1] for index in range(last_index + 1)))
            del self._fragments[first_counter]
        elif len(self._fragments) > MAX_PARTIAL_MESSAGE_COUNT:
            del self._fragments[min(self._fragments)]
