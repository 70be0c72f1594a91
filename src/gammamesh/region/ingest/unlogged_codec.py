"""The readings that a follower has and its log lacks, coded as if they were the log's next entry.

The ledger knows the few seconds that it awaits and each detector's mean, so a reading takes less
than half of what it does in a self-contained block. A message starts with that ledger's checksum.
"""

from collections import deque

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.packed import NO_READINGS, PackedReadings, drop_duplicates
from gammamesh.region.log.entries import is_reading_entry
from gammamesh.region.log.received_ranges import CHECKSUM_BYTES, ReceivedRangeIndex

KEPT_LEDGER_COUNT = 16


def encode_unlogged(ledger: ReceivedRangeIndex, readings: PackedReadings) -> bytes:
    """`ledger` is not changed. A reading that `readings` repeats is sent once."""
    data = ledger.copy().append_packed(ledger.time_s, drop_duplicates(readings), [])
    return ledger.compute_checksum() + data


class UnloggedDecoder:
    """A leader's ledgers after its last entries."""

    def __init__(self) -> None:
        self._ledgers: deque[tuple[bytes, ReceivedRangeIndex]] = deque(maxlen=KEPT_LEDGER_COUNT)

    def record_ledger(self, ledger: ReceivedRangeIndex) -> None:
        checksum = ledger.compute_checksum()
        if not self._ledgers or self._ledgers[-1][0] != checksum:
            self._ledgers.append((checksum, ledger.copy()))

    def decode_readings(self, payload: bytes) -> PackedReadings:
        """Return none if the sender's ledger is unknown. It repeats them after a later entry."""
        checksum, data = payload[:CHECKSUM_BYTES], payload[CHECKSUM_BYTES:]
        if not is_reading_entry(data):
            raise ProtocolError(f"{len(payload)} bytes are not a message of unlogged readings")
        ledger = dict(self._ledgers).get(checksum)
        return NO_READINGS if ledger is None else ledger.copy().apply_packed(data)
