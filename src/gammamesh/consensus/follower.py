"""The follower's side of replication: appends and snapshot chunks in, answers out."""

import zlib

from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import (
    Ack,
    Append,
    Reject,
    ShortAppend,
    SnapshotAck,
    SnapshotChunk,
    expand_index_tag,
    get_term_tag,
)
from gammamesh.consensus.types import Entry, Snapshot
from gammamesh.model.reading import LogPosition


class LogReceiver:
    """Follows the leader of one term. The caller sends answers only once the log is durable."""

    def __init__(self, log: RaftLog) -> None:
        self._log = log
        self._has_matched = False
        self._has_diverged = False
        self._snapshot_checksum = 0
        self._snapshot_data = b""

    def expand_append(self, message: ShortAppend) -> Append | None:
        """Return the full form, or None if this replica lacks the context that it assumes."""
        term = self._log.term
        if not self._has_matched or message.term_tag != get_term_tag(term):
            return None
        previous_index = max(0, expand_index_tag(message.previous_tag, self._log.last.log_index))
        return Append(
            term,
            0,
            LogPosition(term, previous_index),
            previous_index + message.commit_offset,
            tuple((term, payload) for payload in message.payloads),
        )

    def receive_append(self, message: Append, is_voter: bool) -> Ack | Reject:
        log = self._log
        log_index = message.previous.log_index
        if not self._matches(message.previous):
            return self._reject(message)
        for term, data in message.entries:
            log_index += 1
            if not self._matches(LogPosition(term, log_index)):
                if self._has_diverged:
                    return self._reject(message)
                log.append(Entry(log_index, term, data))
        log.commit_through(min(message.commit_index, log_index))
        self._has_matched = True
        return Ack(log.term, log_index, is_voter)

    def receive_chunk(self, chunk: SnapshotChunk, is_voter: bool) -> Ack | SnapshotAck:
        log = self._log
        if not self._matches(chunk.position):
            if chunk.checksum != self._snapshot_checksum:
                self._snapshot_checksum, self._snapshot_data = chunk.checksum, b""
            held_count = len(self._snapshot_data)
            if chunk.offset > held_count:
                return SnapshotAck(log.term, chunk.attempt, held_count, True)
            self._snapshot_data += chunk.data[held_count - chunk.offset :]
            if len(self._snapshot_data) < chunk.byte_count:
                return SnapshotAck(log.term, chunk.attempt, len(self._snapshot_data), False)
            data, self._snapshot_data = self._snapshot_data, b""
            if zlib.crc32(data) != chunk.checksum:
                return SnapshotAck(log.term, chunk.attempt, 0, True)
            log.install_snapshot(Snapshot(chunk.position, data))
            self._has_diverged = False
        log.commit_through(chunk.position.log_index)
        self._has_matched = True
        return Ack(log.term, chunk.position.log_index, is_voter)

    def _matches(self, position: LogPosition) -> bool:
        """Return whether the log holds `position`, and note a conflict with a committed entry.

        That conflict needs a double fault: the region recovered through its witnesses from a
        rolled-back disk while this replica was unreachable. Only a snapshot repairs it.
        """
        if self._log.contains(position):
            return not self._has_diverged
        self._has_diverged |= position.log_index <= self._log.commit_index
        return False

    def _reject(self, message: Append) -> Reject:
        log = self._log
        hint_index = max(log.find_match_bound(message.previous), log.commit_index)
        return Reject(log.term, message.attempt, log.get_position(hint_index), self._has_diverged)
