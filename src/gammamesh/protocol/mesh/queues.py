"""What waits for a detector's transmitter. What overflows stays in its detector's buffer."""

from collections import Counter, deque
from collections.abc import Iterable

from gammamesh.protocol.codec.mesh_uplink import SEQUENCE_MASK, Late, encode_late_records

MAX_QUEUE_BYTES = 1500
"""About 10 s of spare link time."""
MAX_LATE_COUNT = 600
MIN_BATCH_COUNT = 8
"""A smaller part of the late readings takes fewer bytes than its frame's header."""
RESEND_WINDOW = 11
"""A resend that arrives 16 behind would pass for a new message, open a gap and cause more NACKs."""


class RecordQueue:
    """Encoded records, oldest first. It drops the oldest when it is full."""

    __slots__ = ("byte_count", "records")

    def __init__(self) -> None:
        self.records: deque[bytes] = deque()
        self.byte_count = 0

    def add_records(self, records: Iterable[bytes]) -> None:
        for record in records:
            self.records.append(record)
            self.byte_count += len(record)
        while self.byte_count > MAX_QUEUE_BYTES:
            self.byte_count -= len(self.records.popleft())

    def take_records(self, max_size: float) -> bytes:
        """Return as many of the oldest records as fit in `max_size` bytes."""
        records, body = self.records, b""
        while records and len(body) + len(records[0]) <= max_size:
            body += records.popleft()
        self.byte_count -= len(body)
        return body


class LateReadings:
    """Readings that missed their round. They merge into one record for as long as they wait."""

    __slots__ = ("readings",)

    def __init__(self) -> None:
        self.readings: deque[tuple[int, int, int]] = deque(maxlen=MAX_LATE_COUNT)

    def add_second(self, time_code: int, readings: dict[int, int]) -> None:
        self.readings.extend((slot, time_code, count) for slot, count in readings.items())

    def take_records(self, max_size: float) -> bytes:
        """Return records of at most `max_size` bytes, or b"" if only a small part would fit."""
        readings = self._sort_by_priority()
        count = len(readings)
        while count >= min(len(readings), MIN_BATCH_COUNT) > 0:
            body = b"".join(encode_late_records(Late(sorted(readings[:count]))))
            if len(body) <= max_size:
                self.readings.clear()
                self.readings.extendleft(readings[count:])
                return body
            count = int(count * max_size / len(body))
        return b""

    def _sort_by_priority(self) -> list[tuple[int, int, int]]:
        """Slots take turns, each with its newest reading, so that an overload silences none."""
        slot_counts: Counter[int] = Counter()
        ranks = dict.fromkeys(reversed(self.readings), 0)
        for reading in ranks:
            slot_counts[reading[0]] += 1
            ranks[reading] = slot_counts[reading[0]]
        return sorted(ranks, key=ranks.__getitem__)


class SendHistory:
    """Numbers the messages to one parent, and keeps the last of them for its NACKs."""

    __slots__ = ("_messages", "_sequence")

    def __init__(self) -> None:
        self._messages = [b""] * (SEQUENCE_MASK + 1)
        self._sequence = 0

    def add_message(self, kind: int, body: bytes) -> bytes:
        sequence = self._sequence = self._sequence + 1 & SEQUENCE_MASK
        message = self._messages[sequence] = (kind | sequence).to_bytes(1) + body
        return message

    def list_messages(self, sequences: Iterable[int]) -> list[bytes]:
        return [
            message
            for sequence in sequences
            if self._sequence - sequence & SEQUENCE_MASK < RESEND_WINDOW
            and (message := self._messages[sequence])
        ]

    def clear_messages(self) -> None:
        self._messages = [b""] * (SEQUENCE_MASK + 1)
