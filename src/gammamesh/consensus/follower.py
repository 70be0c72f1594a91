"""The follower's side of replication: appends and snapshot chunks in, answers out.

A leader sends each entry once, to all followers. One that follows a gap waits in a buffer, which is
the same as a delayed message: it is appended only after its predecessor matches.

The buffer of an earlier leader or session is *unconfirmed*. A leader whose log holds a position
also holds every earlier entry of that position's term, so its append confirms those, and they need
not be sent again. An entry that was fetched from a peer is unconfirmed too. A confirmed entry
proves that the leader's log holds its predecessor's position, which confirms further ones.
"""

import zlib
from collections.abc import Callable
from typing import NamedTuple

from gammamesh.consensus.limits import MAX_BUFFERED_ENTRY_COUNT, MAX_FETCHED_GAP_COUNT
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import (
    Ack,
    Append,
    FetchReply,
    Payload,
    Reject,
    ShortAppend,
    SnapshotAck,
    SnapshotChunk,
    compute_entry_digest,
    expand_index_tag,
    get_term_tag,
)
from gammamesh.consensus.types import Entry, Snapshot
from gammamesh.model.intervals import Interval
from gammamesh.model.reading import LogPosition

RebuildEntry = Callable[[int, bytes], bytes | None]
"""Returns the data of the entry at a log index from its reference, or None if it cannot yet.

The log matches the leader's up to that index. Wrong data is harmless: the leader then sends it.
"""


class _BufferedEntry(NamedTuple):
    previous: LogPosition
    term: int
    payload: Payload
    commit_index: int


class LogReceiver:
    """Follows the leader of one term. The caller sends answers only once the log is durable."""

    def __init__(
        self, log: RaftLog, rebuild_entry: RebuildEntry, earlier: "LogReceiver | None" = None
    ) -> None:
        self._log = log
        self._rebuild_entry = rebuild_entry
        self._buffer: dict[int, _BufferedEntry] = {}
        self._unconfirmed: dict[int, _BufferedEntry] = (
            earlier._unconfirmed | earlier._buffer if earlier else {}
        )
        self._refused_index = 0
        """The last entry whose rebuilt data did not match its digest."""
        self._has_matched = False
        self._has_diverged = False
        self.candidate_last: LogPosition | None = None
        """That of the term's vote request. It is in the leader's log, if the term has a leader."""
        self._leader_last: LogPosition | None = None
        """The newest position that the leader has sent in this session."""
        self._hint_index: int | None = None
        """That of the `Reject` in the last answers, if entries can fill its gap."""
        self._snapshot_checksum: int = earlier._snapshot_checksum if earlier else 0
        self._snapshot_index: int = earlier._snapshot_index if earlier else 0
        self._snapshot_data: bytes = earlier._snapshot_data if earlier else b""
        self._early_chunks: dict[int, bytes] = {}
        """By offset: those that have arrived behind a gap in `_snapshot_data`."""

    @property
    def buffered_commit_index(self) -> int:
        return self._buffer[max(self._buffer)].commit_index if self._buffer else 0

    @property
    def is_waiting(self) -> bool:
        """Whether the buffer holds entries: behind a gap, or from a reference on."""
        return bool(self._buffer)

    @property
    def snapshot_progress(self) -> tuple[int, int] | None:
        """The checksum of the snapshot that is under way, and its received size."""
        return (self._snapshot_checksum, len(self._snapshot_data)) if self._snapshot_data else None

    @property
    def is_leader_prefix(self) -> bool:
        """Whether the current term's leader has written the end of the log, and so holds all."""
        return self._log.last.term == self._log.term and not self._has_diverged

    def discard_snapshot(self) -> None:
        self._snapshot_data, self._early_chunks = b"", {}

    def list_gaps(self) -> tuple[Interval, ...]:
        """Return the first runs of missing entries after any snapshot, if the buffer has room."""
        if self._hint_index is None or self._leader_last is None:
            return ()
        after_index = max(self._hint_index, self._snapshot_index * bool(self._snapshot_data))
        last_index = self._leader_last.log_index
        if last_index - after_index > MAX_BUFFERED_ENTRY_COUNT:
            return ()
        gaps: list[Interval] = []
        while len(gaps) < MAX_FETCHED_GAP_COUNT and (
            gap := self._find_gap(after_index, last_index)
        ):
            gaps.append(gap)
            after_index = gap[1]
        return tuple(gaps)

    def get_payload(self, log_index: int) -> Payload | None:
        item = self._buffer.get(log_index)
        return None if item is None else item.payload

    def suspend_buffer(self) -> None:
        self._unconfirmed, self._buffer = self._unconfirmed | self._buffer, {}
        self._leader_last = self.candidate_last = None

    def expand_append(self, message: ShortAppend) -> Append | None:
        """Return the full form, or None if this replica lacks the context that it assumes."""
        term = self._log.term
        if not self._has_matched or message.term_tag != get_term_tag(term):
            return None
        previous_index = max(0, expand_index_tag(message.previous_tag, self._log.last.log_index))
        return Append(
            term,
            LogPosition(term, previous_index),
            previous_index + message.commit_offset,
            tuple((term, payload) for payload in message.payloads),
        )

    def receive_append(self, message: Append, is_voter: bool) -> list[Ack | Reject]:
        previous = message.previous
        if self.candidate_last is not None:
            self._confirm_entries(self.candidate_last)
        self._confirm_entries(previous)
        for term, payload in message.entries:
            position = LogPosition(term, previous.log_index + 1)
            if payload.digest is None or position.log_index not in self._buffer:
                item = _BufferedEntry(previous, term, payload, message.commit_index)
                self._buffer[position.log_index] = item
            previous = position
        self._leader_last = max(previous, self._leader_last or previous)
        return self._append_buffered(message.previous, previous, message.commit_index, is_voter)

    def receive_fetched(self, reply: FetchReply, is_voter: bool) -> list[Ack | Reject]:
        """Return the answers for the leader, which then omits these entries from its repair."""
        previous, last = reply.previous, self._leader_last
        for data in reply.entries:
            position = LogPosition(reply.entry_term, previous.log_index + 1)
            self._unconfirmed[position.log_index] = _BufferedEntry(
                previous, position.term, Payload(data), 0
            )
            previous = position
        if last is None:
            return []
        self._confirm_entries(last)
        return self._append_buffered(last, last, 0, is_voter)

    def retry_references(self, is_voter: bool) -> list[Ack | Reject]:
        """Rebuild the buffered entries again. Answer only if that changes the buffer."""
        if not (entry_count := len(self._buffer)):
            return []
        first = self._buffer[min(self._buffer)]
        answers = self._append_buffered(first.previous, first.previous, 0, is_voter)
        return answers if len(self._buffer) < entry_count else []

    def receive_chunk(
        self, chunk: SnapshotChunk, is_voter: bool
    ) -> list[Ack | Reject] | list[SnapshotAck]:
        log = self._log
        if not self._matches(chunk.position):
            if chunk.checksum != self._snapshot_checksum:
                self._snapshot_checksum, self._snapshot_index = (
                    chunk.checksum,
                    chunk.position.log_index,
                )
                self.discard_snapshot()
            self._early_chunks[chunk.offset] = chunk.data
            for offset in sorted(self._early_chunks):
                if offset <= (held_count := len(self._snapshot_data)):
                    self._snapshot_data += self._early_chunks.pop(offset)[held_count - offset :]
            data = self._snapshot_data
            if len(data) < chunk.byte_count:
                return [SnapshotAck(log.term, chunk.attempt, len(data), chunk.offset > len(data))]
            self.discard_snapshot()
            if zlib.crc32(data) != chunk.checksum:
                return [SnapshotAck(log.term, chunk.attempt, 0, True)]
            log.install_snapshot(Snapshot(chunk.position, data))
            self._has_diverged = False
        self.discard_snapshot()
        position = chunk.position
        return self._append_buffered(position, position, position.log_index, is_voter)

    def _confirm_entries(self, leader_position: LogPosition) -> None:
        """Move the unconfirmed entries that the leader's log is known to hold to the buffer."""
        buffer, unconfirmed = self._buffer, self._unconfirmed
        anchor = leader_position
        for log_index in (
            sorted(buffer.keys() | unconfirmed.keys(), reverse=True) if unconfirmed else ()
        ):
            if log_index <= self._log.commit_index:
                unconfirmed.pop(log_index, None)
            elif item := unconfirmed.get(log_index):
                position = LogPosition(item.term, log_index)
                if any(self._is_confirmed(position, known) for known in (leader_position, anchor)):
                    buffer.setdefault(
                        log_index, unconfirmed.pop(log_index)._replace(commit_index=0)
                    )
            anchor = buffer[log_index].previous if log_index in buffer else anchor

    def _append_buffered(
        self, first: LogPosition, last: LogPosition, commit_index: int, is_voter: bool
    ) -> list[Ack | Reject]:
        """Append what continues the log. Acknowledge what matches, and report the first gap.

        `first` and `last` are positions in the leader's log.
        """
        log, missing, match_index = self._log, last, -1
        for log_index in sorted(self._buffer):
            item = self._buffer[log_index]
            missing = item.previous
            if not self._matches(missing):
                break
            match_index, position = log_index - 1, LogPosition(item.term, log_index)
            if not self._matches(position):
                data = None if self._has_diverged else self._read_data(log_index, item.payload)
                if data is None:
                    break
                if not self._verify_data(data, item.payload):
                    missing, self._refused_index = position, log_index
                    del self._buffer[log_index]
                    break
                log.append(Entry(log_index, item.term, data))
            match_index, commit_index = log_index, max(commit_index, item.commit_index)
            missing = max(position, last)
            del self._buffer[log_index]
        if self._matches(first):
            match_index = max(match_index, first.log_index)
        if self.is_leader_prefix:
            match_index = log.last.log_index
        for log_index in sorted(self._buffer)[MAX_BUFFERED_ENTRY_COUNT:]:
            del self._buffer[log_index]
        self._hint_index = None
        answers: list[Ack | Reject] = []
        received_index = max(self._buffer, default=0) * is_voter
        if match_index >= 0:
            log.commit_through(min(commit_index, match_index))
            self._has_matched = True
            held_count = 0
            while match_index + held_count + 1 in self._buffer:
                held_count += 1
            answers.append(Ack(log.term, match_index, is_voter, held_count))
            if held_count and (gap := self._find_gap(match_index, last.log_index)):
                hint = LogPosition(self._buffer[gap[0] - 1].term, gap[0] - 1)
                next_gap = self._find_gap(gap[1], last.log_index)
                reject = Reject(log.term, hint, gap[1], False, False, next_gap, received_index)
                self._hint_index = hint.log_index
                return [*answers, reject]
        if not self._matches(missing):
            hint = log.get_position(max(log.find_match_bound(missing), log.commit_index))
            self._hint_index = None if self._has_diverged else hint.log_index
            needs = self._has_diverged, hint.log_index < self._refused_index
            next_gap = self._find_gap(missing.log_index, last.log_index)
            answers.append(
                Reject(log.term, hint, missing.log_index, *needs, next_gap, received_index)
            )
        return answers

    def _is_confirmed(self, position: LogPosition, leader_position: LogPosition) -> bool:
        return position.term == leader_position.term and position <= leader_position

    def _find_gap(self, after_index: int, last_index: int) -> tuple[int, int] | None:
        """Return the first run of entries after `after_index` that the buffer lacks, if any."""
        first_index = after_index + 1
        while first_index in self._buffer:
            first_index += 1
        end_index = min((key for key in self._buffer if key > first_index), default=last_index + 1)
        return (first_index, end_index - 1) if first_index < end_index else None

    def _read_data(self, log_index: int, payload: Payload) -> bytes | None:
        is_reference = payload.digest is not None
        return self._rebuild_entry(log_index, payload.data) if is_reference else payload.data

    def _verify_data(self, data: bytes, payload: Payload) -> bool:
        return payload.digest is None or payload.digest == compute_entry_digest(data)

    def _matches(self, position: LogPosition) -> bool:
        """Return whether the log holds `position`, and note a conflict with a committed entry.

        That conflict needs a double fault: the region recovered through its witnesses from a
        rolled-back disk while this replica was unreachable. Only a snapshot repairs it.
        """
        if self._log.contains(position):
            return not self._has_diverged
        self._has_diverged |= position.log_index <= self._log.commit_index
        return False
