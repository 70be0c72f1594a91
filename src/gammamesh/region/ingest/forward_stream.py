"""The stream in which a follower passes each second's readings to the leader.

Each end keeps a `ReceivedRangeIndex` of the stream, so a message is coded like a log entry: against
each detector's own mean. That needs every earlier message, which a radio session delivers in order.
The sender starts a new stream with each session; sequence numbers guard against any other gap.
"""

from typing import NamedTuple

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import Floor
from gammamesh.protocol.codec.packed import PackedReadings
from gammamesh.region.log.entries import is_reading_entry
from gammamesh.region.log.received_ranges import ReceivedRangeIndex

FIRST_SEQUENCE = 0
LAST_SEQUENCE = 255


class Forward(NamedTuple):
    """The readings that a follower has through `time_s`."""

    time_s: int
    readings: PackedReadings
    floors: list[Floor]


def _get_next_sequence(sequence: int) -> int:
    """Wrap around without returning to `FIRST_SEQUENCE`, which starts a stream."""
    return sequence % LAST_SEQUENCE + 1


class ForwardEncoder:
    """One stream. The times of its messages must not decrease."""

    def __init__(self) -> None:
        self._ledger = ReceivedRangeIndex()
        self._sequence = FIRST_SEQUENCE

    def encode(self, forward: Forward) -> bytes:
        data = self._sequence.to_bytes() + self._ledger.append_packed(*forward)
        self._sequence = _get_next_sequence(self._sequence)
        return data


class ForwardDecoder:
    """Decodes one follower's streams. After an error it accepts only the start of a new one."""

    def __init__(self) -> None:
        self._ledger = ReceivedRangeIndex()
        self._sequence = FIRST_SEQUENCE

    def decode(self, data: bytes) -> Forward:
        expected, self._sequence = self._sequence, FIRST_SEQUENCE
        if not is_reading_entry(data[1:]) or data[0] not in (FIRST_SEQUENCE, expected):
            raise ProtocolError(f"forward {data[:2].hex()} does not continue at {expected}")
        if data[0] == FIRST_SEQUENCE:
            self._ledger = ReceivedRangeIndex()
        readings = self._ledger.apply_packed(data[1:])
        self._sequence = _get_next_sequence(data[0])
        return Forward(self._ledger.time_s, readings, self._ledger.list_last_floors())
