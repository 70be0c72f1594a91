"""The pipelined stream of entries and snapshot chunks from a leader to one follower."""

import zlib
from collections.abc import Callable
from dataclasses import dataclass

from gammamesh.consensus.limits import SizeLimits
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import (
    INDEX_TAG_BITS,
    Append,
    Reject,
    ShortAppend,
    SnapshotAck,
    SnapshotChunk,
    get_index_tag,
    get_term_tag,
)
from gammamesh.consensus.types import Snapshot
from gammamesh.model.reading import LogPosition

MAX_SHORT_FORM_LAG = 1 << INDEX_TAG_BITS - 3

SNAPSHOT_COST_FACTOR = 1.5
"""Entries also fill the follower's archive and detection window, so they may cost this much more.

The margin also keeps the entries that accumulate during one transfer from causing the next.
"""


@dataclass
class SnapshotTransfer:
    snapshot: Snapshot
    next_offset: int | None = 0
    """None once the last chunk is sent."""
    acknowledged_offset: int = 0


class FollowerStream:
    """Sends optimistically from `next_index`, and rewinds to the hint of a rejection."""

    def __init__(
        self,
        log: RaftLog,
        size_limits: SizeLimits,
        make_snapshot: Callable[[], Snapshot | None],
        now: float,
    ) -> None:
        self.match_index = 0
        self.is_voter = False
        self.heartbeat_deadline = now
        self._log = log
        self._size_limits = size_limits
        self._make_snapshot = make_snapshot
        self._next_index = log.last.log_index + 1
        self._attempt = 1
        self._is_synchronized = False
        self._transfer: SnapshotTransfer | None = None
        self._snapshot_threshold_bytes: float = size_limits.log_catch_up_bytes

    @property
    def has_unsent_data(self) -> bool:
        transfer = self._transfer
        is_sending_snapshot = transfer is not None and transfer.next_offset is not None
        return is_sending_snapshot or self._next_index <= self._log.last.log_index

    def rewind(self, hint: LogPosition) -> None:
        """Continue after the last entry that can match a log that holds `hint`."""
        bound = self._log.find_match_bound(hint)
        if bound == self._log.base.log_index and hint.term < self._log.base.term:
            bound -= 1
        self._next_index = max(bound, self.match_index) + 1

    def skip_to_end(self) -> None:
        """Send only heartbeats to a silent follower. It will reject one when it returns."""
        self._next_index = self._log.last.log_index + 1
        self._is_synchronized = False
        self._transfer = None

    def receive_ack(self, match_index: int, is_voter: bool) -> None:
        self.is_voter |= is_voter
        self.match_index = max(self.match_index, match_index)
        self._next_index = max(self._next_index, match_index + 1)
        self._is_synchronized = True
        if self._transfer and match_index >= self._transfer.snapshot.position.log_index:
            self._transfer = None

    def receive_reject(self, reject: Reject) -> None:
        if reject.attempt != self._attempt and not (reject.attempt == 0 and self._is_synchronized):
            return
        self._start_attempt()
        if self._transfer is not None:
            self._resume_transfer(self._transfer, self._transfer.acknowledged_offset)
        elif reject.needs_snapshot:
            self._send_snapshot()
        else:
            self.rewind(reject.hint)

    def receive_snapshot_ack(self, ack: SnapshotAck) -> None:
        if self._transfer is not None and ack.attempt == self._attempt:
            self._transfer.acknowledged_offset = ack.offset
            if ack.has_gap:
                self._start_attempt()
                self._resume_transfer(self._transfer, ack.offset)

    def build_message(self) -> Append | ShortAppend | SnapshotChunk:
        """Return the next snapshot chunk or entries, or else a heartbeat."""
        if self._transfer is None or self._transfer.next_offset is None:
            self._choose_snapshot_or_log()
        if self._transfer is not None and self._transfer.next_offset is not None:
            return self._build_chunk(self._transfer, self._transfer.next_offset)
        log = self._log
        previous = log.get_position(self._next_index - 1)
        entries = log.read_entries(self._next_index, self._size_limits.message_bytes)
        self._next_index += len(entries)
        if (
            self._is_synchronized
            and previous.term == log.term
            and self._next_index - self.match_index < MAX_SHORT_FORM_LAG
        ):
            return ShortAppend(
                get_term_tag(log.term),
                get_index_tag(previous.log_index),
                log.commit_index - previous.log_index,
                tuple(entry.data for entry in entries),
            )
        term_entries = tuple((entry.term, entry.data) for entry in entries)
        return Append(log.term, self._attempt, previous, log.commit_index, term_entries)

    def _choose_snapshot_or_log(self) -> None:
        log, previous_index = self._log, self._next_index - 1
        if previous_index < log.base.log_index:
            self._send_snapshot()
        elif previous_index < log.applied_index:
            missing_bytes = log.count_bytes(previous_index, log.applied_index)
            if missing_bytes > self._snapshot_threshold_bytes and (
                snapshot := self._request_snapshot()
            ):
                self._snapshot_threshold_bytes = max(
                    SNAPSHOT_COST_FACTOR * len(snapshot.data), self._size_limits.log_catch_up_bytes
                )
                if missing_bytes > self._snapshot_threshold_bytes:
                    self._start_transfer(snapshot)

    def _request_snapshot(self) -> Snapshot | None:
        """One whose export took so long that the log no longer continues it is useless."""
        snapshot = self._make_snapshot()
        return snapshot if snapshot and snapshot.position >= self._log.base else None

    def _send_snapshot(self) -> None:
        """Until there is one, send a heartbeat, whose rejection leads here again."""
        if snapshot := self._request_snapshot():
            self._start_transfer(snapshot)
        else:
            self.skip_to_end()

    def _start_attempt(self) -> None:
        self._attempt += 1
        self._is_synchronized = False

    def _start_transfer(self, snapshot: Snapshot) -> None:
        self._start_attempt()
        self._transfer = SnapshotTransfer(snapshot)
        self._resume_transfer(self._transfer, 0)

    def _resume_transfer(self, transfer: SnapshotTransfer, offset: int) -> None:
        transfer.next_offset = min(offset, len(transfer.snapshot.data))
        self._next_index = transfer.snapshot.position.log_index + 1

    def _build_chunk(self, transfer: SnapshotTransfer, offset: int) -> SnapshotChunk:
        position, data = transfer.snapshot
        end = offset + self._size_limits.message_bytes
        transfer.next_offset = end if end < len(data) else None
        checksum = zlib.crc32(data)
        return SnapshotChunk(
            self._log.term, self._attempt, position, checksum, len(data), offset, data[offset:end]
        )
