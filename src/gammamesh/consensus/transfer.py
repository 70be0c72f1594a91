"""The sender's side of a snapshot: which one is sent, and how far each receiver has got."""

import math
import zlib
from collections.abc import Callable

from gammamesh.consensus.limits import REPAIR_TIMEOUT_S, SNAPSHOT_REUSE_S
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import SnapshotAck, SnapshotChunk
from gammamesh.consensus.types import Snapshot


class SnapshotTransfer:
    """To one receiver. `next_offset` is None once the last chunk is sent."""

    def __init__(self, source: "SnapshotSource", snapshot: Snapshot, offset: int = 0) -> None:
        self.snapshot = snapshot
        self.checksum = zlib.crc32(snapshot.data)
        self.next_offset: int | None = None
        self._source = source
        self._acknowledged_offset = offset
        self._attempt = 0
        self._sent_at = -math.inf
        self._resume(offset)

    @property
    def has_unsent_data(self) -> bool:
        return self.next_offset is not None

    @property
    def unsent_bytes(self) -> int:
        return 0 if self.next_offset is None else len(self.snapshot.data) - self.next_offset

    def receive_ack(self, ack: SnapshotAck) -> None:
        if ack.attempt == self._attempt:
            self._acknowledged_offset = ack.offset
            if ack.has_gap or ack.offset > (self.next_offset or math.inf):
                self._resume(ack.offset)

    def resume_if_overdue(self, now: float) -> None:
        if not self.has_unsent_data and now > self._sent_at + REPAIR_TIMEOUT_S:
            self._resume(self._acknowledged_offset)

    def build_chunk(self, term: int, max_bytes: int, now: float) -> SnapshotChunk:
        """Requires `has_unsent_data`."""
        (position, data), offset = self.snapshot, self.next_offset or 0
        end = offset + max_bytes
        self.next_offset = end if end < len(data) else None
        self._sent_at = self._source.sent_at = now
        return SnapshotChunk(
            term, self._attempt, position, self.checksum, len(data), offset, data[offset:end]
        )

    def share_chunk(self, chunk: SnapshotChunk, now: float) -> bool:
        """Count another transfer's `chunk` as sent, if it is the next one of this transfer too."""
        if (chunk.checksum, chunk.offset) != (self.checksum, self.next_offset):
            return False
        self._attempt = chunk.attempt
        self.build_chunk(chunk.term, len(chunk.data), now)
        return True

    def _resume(self, offset: int) -> None:
        self._source.attempt = self._attempt = self._source.attempt + 1
        self.next_offset = min(offset, len(self.snapshot.data))


class SnapshotSource:
    """Keeps the last snapshot while it is being sent, for other followers and for later terms.

    `make_snapshot` returns the state after a recently applied entry, or None if not yet.
    """

    def __init__(self, log: RaftLog, make_snapshot: Callable[[], Snapshot | None]) -> None:
        self.snapshot: Snapshot | None = None
        self.sent_at = -math.inf
        self.attempt = 0
        """The last number that a transfer has drawn."""
        self._log = log
        self._make_snapshot = make_snapshot

    def request_snapshot(self, min_index: int, now: float) -> Snapshot | None:
        """Return one through `min_index` or later that the log continues, if one is ready."""
        snapshot = self.snapshot if now < self.sent_at + SNAPSHOT_REUSE_S else None
        if not self._is_usable(snapshot, min_index):
            snapshot = self._make_snapshot()
        return snapshot if self._is_usable(snapshot, min_index) else None

    def start_transfer(self, snapshot: Snapshot, now: float) -> SnapshotTransfer:
        self.snapshot, self.sent_at = snapshot, now
        return SnapshotTransfer(self, snapshot)

    def find_transfer(self, checksum: int, offset: int) -> SnapshotTransfer | None:
        """Return the rest of the last snapshot from `offset` on, if it has `checksum`."""
        if self.snapshot is None or zlib.crc32(self.snapshot.data) != checksum:
            return None
        return SnapshotTransfer(self, self.snapshot, offset)

    def _is_usable(self, snapshot: Snapshot | None, min_index: int) -> bool:
        if snapshot is None or snapshot.position < self._log.base:
            return False
        return snapshot.position.log_index >= min_index
