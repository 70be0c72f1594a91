"""What a leader knows of one follower, and the entries or snapshot that it sends to that one alone.

New entries go to all followers at once (see `leader`). A stream only fills the gaps that its
follower reports.
"""

import math
from collections.abc import Mapping

from gammamesh.consensus.limits import REPAIR_TIMEOUT_S, SizeLimits
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import Ack, Append, Payload, Reject, SnapshotAck, SnapshotChunk
from gammamesh.consensus.transfer import SnapshotSource, SnapshotTransfer
from gammamesh.consensus.types import Snapshot
from gammamesh.model.reading import LogPosition

SNAPSHOT_COST_FACTOR = 1.5
"""Entries may cost more than a snapshot: two replicas send them, and they fill the archive."""


class FollowerStream:
    """`is_synchronized` while the follower's last answer showed no gap."""

    def __init__(
        self,
        log: RaftLog,
        size_limits: SizeLimits,
        snapshots: SnapshotSource,
        now: float,
    ) -> None:
        self.match_index = 0
        self.is_voter = False
        self.held_index = 0
        """The follower has lately reported that it has received the entries through this one."""
        self.received_index = 0
        """As a voter of this term, it has received this entry, and perhaps not the earlier ones."""
        self.is_synchronized = self.is_silent = False
        self.last_probe = -1, now
        """The poll id of the last probe that was answered, and when."""
        self.busy_at = now
        """When the stream last held unsent data for the follower."""
        self._log = log
        self._size_limits = size_limits
        self._snapshots = snapshots
        self._first_index, self._next_index, self._last_index = 1, 1, 0
        """The gap that is being filled, and its first unsent entry."""
        self._data_index = 0
        """The entries through this one are sent whole."""
        self._reliable_indexes: set[int] = set()
        """Those of the unacknowledged entries that the radio repeats by itself."""
        self._transfer: SnapshotTransfer | None = None
        self._snapshot_threshold_bytes: float = size_limits.log_catch_up_bytes

    @property
    def has_unsent_data(self) -> bool:
        if self._transfer is not None:
            return self._transfer.has_unsent_data
        return self._next_index <= self._last_index

    @property
    def has_gap(self) -> bool:
        return self._transfer is not None or self._first_index <= self._last_index

    def count_unsent_messages(self) -> float:
        """Return about how many messages fill the rest of the gap, less one."""
        log, previous_index = self._log, self._next_index - 1
        if self._transfer is not None:
            return self._transfer.unsent_bytes / self._size_limits.message_bytes
        if previous_index < log.base.log_index:
            return math.inf
        byte_count = log.count_bytes(previous_index, max(previous_index, self._last_index - 1))
        return byte_count / self._size_limits.message_bytes

    def fill_gap(self, hint: LogPosition, last_index: int, now: float) -> None:
        """Send through `last_index`, from after what can match a log that holds `hint`."""
        bound = self._log.find_match_bound(hint)
        if bound == self._log.base.log_index and hint.term < self._log.base.term:
            bound -= 1
        self._first_index = self._next_index = max(bound, self.match_index) + 1
        self._last_index, self.busy_at = min(last_index, self._log.last.log_index), now

    def record_reliable_entries(self, log_indexes: range) -> None:
        """Have the first repair of a gap omit the entries of a reliable broadcast."""
        unacknowledged = (item for item in self._reliable_indexes if item > self.match_index)
        self._reliable_indexes = {*unacknowledged, *log_indexes}

    def share_message(self, message: Append | SnapshotChunk, now: float) -> bool:
        """Return whether another stream's `message` fills this gap too, and count it as sent."""
        if isinstance(message, SnapshotChunk):
            return self._transfer is not None and self._transfer.share_chunk(message, now)
        first_index = message.previous.log_index + 1
        end_index = first_index + len(message.entries)
        indexes = range(max(first_index, self._next_index), min(end_index, self._last_index + 1))
        has_references = any(payload.digest is not None for _, payload in message.entries)
        if self._transfer or not indexes or (has_references and indexes[0] <= self._data_index):
            return False
        self.busy_at = now
        if indexes[0] == self._next_index:
            self._next_index = indexes.stop
        else:
            self.record_reliable_entries(indexes)
        return True

    def cancel(self) -> None:
        """Send nothing more until the follower reports a gap again."""
        self._first_index, self._next_index, self._last_index = 1, 1, 0
        self.is_synchronized, self._transfer = False, None

    def receive_ack(self, ack: Ack) -> None:
        match_index = ack.match_index
        self.is_voter |= ack.is_voter
        self.match_index = max(self.match_index, match_index)
        self.held_index = max(self.match_index, match_index + ack.held_count)
        self.received_index = max(self.received_index, self.held_index * ack.is_voter)
        self.is_synchronized = True
        self._skip_through(match_index)
        self._next_index = max(self._next_index, self.held_index + 1)

    def receive_reject(self, reject: Reject, now: float) -> None:
        """A follower repeats its gap for each append, also while the repair is under way."""
        self.is_synchronized = False
        self.received_index = max(self.received_index, reject.received_index)
        if reject.hint.log_index < reject.last_index <= self.match_index:
            # A snapshot that replaces a diverged log also drops matching entries that follow it.
            self.match_index = self.held_index = reject.hint.log_index
        is_known = reject.hint >= self._log.base and self._log.contains(reject.hint)
        if is_known and not reject.needs_snapshot:
            self._skip_through(reject.hint.log_index)  # Its acknowledgement may have been lost.
        is_overdue = not self.has_unsent_data and now > self.busy_at + REPAIR_TIMEOUT_S
        if reject.awaits_snapshot:
            self.cancel()
        elif self._transfer is not None:
            self._transfer.resume_if_overdue(now)
        elif reject.needs_snapshot:
            self._start_transfer(self._snapshots.request_snapshot(0, now), now)
        elif (
            is_overdue
            or (reject.needs_data and reject.hint.log_index >= self._data_index)
            or self._first_index > self._last_index
            or (self.match_index < reject.last_index < self._first_index)
        ):
            # A compacted log cannot tell that the hint conflicts, but the follower lacks the last.
            hint_index = min(reject.hint.log_index, reject.last_index - 1)
            self.fill_gap(LogPosition(reject.hint.term, hint_index), reject.last_index, now)
            self._data_index = self._last_index * reject.needs_data
        else:
            self._skip_held_entries(reject)

    def receive_snapshot_ack(self, ack: SnapshotAck) -> None:
        if self._transfer is not None:
            self._transfer.receive_ack(ack)

    def build_message(
        self, references: Mapping[int, Payload], now: float
    ) -> Append | SnapshotChunk | None:
        """Return the next snapshot chunk or entries. Requires `has_unsent_data`."""
        self.busy_at = now
        if self._transfer is None:
            self._choose_snapshot_or_log(now)
        if self._transfer is not None:
            return self._transfer.build_chunk(self._log.term, self._size_limits.message_bytes, now)
        while self._data_index < self._next_index <= self._last_index:
            if self._next_index not in self._reliable_indexes:
                break
            self._reliable_indexes.remove(self._next_index)
            self._next_index += 1
        if not self.has_unsent_data:
            return None
        log = self._log
        previous = log.get_position(self._next_index - 1)
        entries = log.read_entries(self._next_index, self._size_limits.message_bytes)
        del entries[self._last_index - previous.log_index :]
        self._next_index += len(entries)
        references = {} if previous.log_index < self._data_index else references
        payloads = tuple(
            (term, references.get(index) or Payload(data)) for index, term, data in entries
        )
        return Append(log.term, previous, log.commit_index, payloads)

    def _skip_through(self, log_index: int) -> None:
        """Note that the follower no longer lacks the entries through `log_index`."""
        self._first_index = max(self._first_index, log_index + 1)
        self._next_index = max(self._next_index, log_index + 1)
        if self._transfer and log_index >= self._transfer.snapshot.position.log_index:
            self._transfer = None

    def _skip_held_entries(self, reject: Reject) -> None:
        """Continue with the first unsent entry that `reject` reports as missing."""
        first_index, last_index = self._next_index, reject.last_index
        if last_index < self._next_index and reject.next_gap is not None:
            first_index, last_index = reject.next_gap
        last_index = min(last_index, self._log.last.log_index)
        if self._next_index <= last_index >= first_index:
            self._next_index, self._last_index = max(self._next_index, first_index), last_index
        else:
            self._last_index = min(self._last_index, self._next_index - 1)

    def _choose_snapshot_or_log(self, now: float) -> None:
        log, previous_index = self._log, self._next_index - 1
        if previous_index < log.base.log_index:
            self._start_transfer(self._snapshots.request_snapshot(self._next_index, now), now)
        elif previous_index < (last_index := min(log.applied_index, self._last_index)):
            missing_bytes = log.count_bytes(previous_index, last_index)
            if missing_bytes > self._snapshot_threshold_bytes and (
                snapshot := self._snapshots.request_snapshot(self._next_index, now)
            ):
                last_index = min(last_index, snapshot.position.log_index)
                self._snapshot_threshold_bytes = max(
                    SNAPSHOT_COST_FACTOR * len(snapshot.data), self._size_limits.log_catch_up_bytes
                )
                if log.count_bytes(previous_index, last_index) > self._snapshot_threshold_bytes:
                    self._start_transfer(snapshot, now)

    def _start_transfer(self, snapshot: Snapshot | None, now: float) -> None:
        """Until there is a snapshot, each rejection leads here again."""
        self.cancel()
        if snapshot is not None:
            self._transfer = self._snapshots.start_transfer(snapshot, now)
