"""What waits for a detector's transmitter. What overflows stays in its detector's buffer."""

from collections import Counter, deque
from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from typing import NamedTuple, TypeVar

from gammamesh.protocol.codec.mesh_control import Nack
from gammamesh.protocol.codec.mesh_uplink import NACK_WINDOW, SEQUENCE_MASK, CodedReading

MAX_QUEUE_BYTES = 1500
"""About 10 s of spare link time."""
MAX_READING_COUNT = 600
MAX_BATCH_COUNT = 128
"""No frame holds more readings."""

Item = TypeVar("Item")


def encode_prefix(
    items: Sequence[Item], encode: Callable[[Sequence[Item]], bytes], max_size: float
) -> tuple[int, bytes]:
    """Return how many of the first `items` fit in `max_size` bytes, and their code.

    The code of no item is returned even if it does not fit.
    """
    count = len(items)
    while len(data := encode(items[:count])) > max_size and count:
        count = max(int(count * max_size / len(data)), 0)
    return count, data


class RecordQueue:
    """Encoded records, oldest first. It drops the oldest when it is full."""

    __slots__ = ("_byte_count", "records")

    def __init__(self) -> None:
        self.records: deque[bytes] = deque()
        self._byte_count = 0

    def add_records(self, records: Iterable[bytes]) -> None:
        """A record that is already queued answers a repeated request too."""
        for record in records:
            if record not in self.records:
                self.records.append(record)
                self._byte_count += len(record)
        while self._byte_count > MAX_QUEUE_BYTES:
            self._byte_count -= len(self.records.popleft())

    def take_records(self, max_size: float) -> list[bytes]:
        """Return as many of the oldest records as fit in `max_size` bytes."""
        records, taken = self.records, []
        while records and len(records[0]) <= max_size:
            taken.append(records.popleft())
            max_size -= len(taken[-1])
            self._byte_count -= len(taken[-1])
        return taken


class ReadingQueue:
    """Distinct readings. Only a replica can tell which of two counts of a second is authentic."""

    __slots__ = ("readings",)

    def __init__(self) -> None:
        self.readings: dict[CodedReading, None] = {}

    def add_readings(self, readings: Iterable[CodedReading]) -> None:
        self.readings.update(dict.fromkeys(readings))
        if (excess_count := len(self.readings) - MAX_READING_COUNT) > 0:
            self.readings = dict.fromkeys(islice(self.readings, excess_count, None))

    def take_readings(
        self,
        encode: Callable[[Sequence[CodedReading]], bytes],
        max_size: float,
        max_count_per_slot: int = MAX_BATCH_COUNT,
    ) -> tuple[Sequence[CodedReading], bytes]:
        """Take the readings whose code fits in `max_size` bytes, and return them with it."""
        if len(self.readings) <= max_count_per_slot:
            readings = sorted(self.readings)
            if len(data := encode(readings)) <= max_size:
                self.readings = {}
                return readings, data
        readings = self._sort_by_priority(max_count_per_slot)[:MAX_BATCH_COUNT]
        count, data = encode_prefix(readings, lambda part: encode(sorted(part)), max_size)
        for reading in readings[:count]:
            del self.readings[reading]
        return readings[:count], data

    def _sort_by_priority(self, max_count_per_slot: int) -> list[CodedReading]:
        """Slots take turns, each with its newest reading, so that an overload silences none."""
        slot_counts: Counter[int] = Counter()
        ranks = dict.fromkeys(reversed(self.readings), 0)
        for reading in ranks:
            slot_counts[reading[0]] += 1
            ranks[reading] = slot_counts[reading[0]]
        allowed = [reading for reading, rank in ranks.items() if rank <= max_count_per_slot]
        return sorted(allowed, key=ranks.__getitem__)


class SentBatch(NamedTuple):
    """The content of a batch, and the time by which its parent should have had it."""

    arrives_at: float
    readings: Sequence[CodedReading]
    urgent_records: Sequence[bytes] = ()
    backfill_records: Sequence[bytes] = ()


class SendHistory:
    """Numbers the batches, and keeps each until it is reported lost or its number is reused.

    `next_sequence` and `repaired_mask` are those of the next batch.
    """

    __slots__ = ("_batches", "next_sequence", "repaired_mask")

    def __init__(self) -> None:
        self.next_sequence = 1
        self._batches: list[SentBatch | None] = [None] * (SEQUENCE_MASK + 1)
        self.repaired_mask = 0

    def add_batch(self, batch: SentBatch) -> None:
        self._batches[self.next_sequence] = batch
        self.next_sequence = self.next_sequence + 1 & SEQUENCE_MASK
        self.repaired_mask = 0

    def take_lost(self, nack: Nack, sent_at: float) -> list[SentBatch]:
        """Return the batches that `nack` reports, whose frame started at `sent_at`, once each."""
        lost, newer_count = [], self.next_sequence - 1 - nack.sequence & SEQUENCE_MASK
        lost_mask = nack.missing_mask << newer_count + 1
        lost_mask |= (1 << newer_count) - 1 if nack.is_overdue else 0
        for age in reversed(range(min(lost_mask.bit_length(), NACK_WINDOW))):
            sequence = self.next_sequence - 1 - age & SEQUENCE_MASK
            batch = self._batches[sequence]
            if lost_mask >> age & 1 and (batch is None or batch.arrives_at <= sent_at):
                self._batches[sequence] = None
                self.repaired_mask |= 1 << age
                lost += [batch] if batch else []
        return lost

    def take_since(self, since: float) -> list[SentBatch]:
        """Return the batches from the time `since` on, oldest first, and forget all."""
        batches = [batch for batch in self._batches if batch and batch.arrives_at >= since]
        self._batches = [None] * (SEQUENCE_MASK + 1)
        return sorted(batches, key=lambda batch: batch.arrives_at)
