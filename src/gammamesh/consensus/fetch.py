"""Catch-up from the peers that do not lead, in addition to the leader's repairs.

The leader fills a follower's gaps upwards. The follower also reports them to its other peers, which
each start at another index and go downwards. So the transmitters share the work by their idle time,
and send little twice. A fetched entry is unconfirmed until the leader's log is known to hold it
(see `follower`), so any peer may send any entry.

A former leader also completes the snapshot that it has begun to send. It does so only while its
log ends in the current term, which makes the snapshot a prefix of the current leader's log.
"""

import math
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field

from gammamesh.consensus import limits
from gammamesh.consensus.follower import LogReceiver
from gammamesh.consensus.log import ENTRY_OVERHEAD_BYTES, RaftLog
from gammamesh.consensus.messages import (
    AddressedMessage,
    FetchReply,
    FetchRequest,
    SnapshotAck,
    SnapshotRequest,
)
from gammamesh.consensus.peers import Outbox, PeerContacts
from gammamesh.consensus.transfer import SnapshotSource, SnapshotTransfer
from gammamesh.consensus.types import Delivery, GetBacklogBytes
from gammamesh.model.intervals import count_members, merge_intervals


class FetchClient:
    """Its requests share the frames of the follower's answers, so it has no timer."""

    def __init__(self, contacts: PeerContacts, outbox: Outbox) -> None:
        self.snapshot_rank: int | None = None
        """The sender of the snapshot that is under way."""
        self._contacts = contacts
        self._outbox = outbox
        self._requested_at = -math.inf
        self._unanswered_count = 0
        self._is_fetching = False

    def record_chunk(self, peer_rank: int) -> None:
        self.snapshot_rank, self._unanswered_count = peer_rank, 0

    def continue_snapshot(self, receiver: LogReceiver, leader_rank: int, now: float) -> bool:
        """Return whether a former leader is completing its snapshot, and ask it to."""
        rank, progress = self.snapshot_rank, receiver.snapshot_progress
        if rank is None or rank == leader_rank or progress is None:
            return False
        is_overdue = self._unanswered_count >= limits.MAX_UNANSWERED_SNAPSHOT_REQUEST_COUNT
        if is_overdue or self._contacts.is_silent(rank, now):
            self.snapshot_rank = None
            receiver.discard_snapshot()
            return False
        self._unanswered_count += self._send_request([rank], SnapshotRequest(*progress), now)
        return True

    def request_entries(
        self, receiver: LogReceiver, leader_rank: int, is_caught_up: bool, now: float
    ) -> None:
        """Start for a long gap, or for any of a catch-up, and go on until it is filled."""
        gaps = receiver.list_gaps()
        min_count = 1 if self._is_fetching or not is_caught_up else limits.MIN_FETCHED_ENTRY_COUNT
        self._is_fetching = count_members(gaps) >= min_count
        if self._is_fetching:
            ranks = [rank for rank in self._contacts.times if rank != leader_rank]
            self._send_request(ranks, FetchRequest(gaps), now)

    def _send_request(
        self, ranks: list[int], request: FetchRequest | SnapshotRequest, now: float
    ) -> bool:
        if now < self._requested_at + limits.FETCH_INTERVAL_S:
            return False
        self._requested_at = now
        for rank in ranks:
            self._outbox.send_when_durable(rank, request)
        return True


@dataclass
class _Fetch:
    """One peer's request. The radio repeats a lost reply, so no entry is sent twice."""

    expires_at: float = -math.inf
    pending_indexes: set[int] = field(default_factory=set)
    sent_indexes: set[int] = field(default_factory=set)


class FetchServer:
    def __init__(
        self, rank: int, replica_count: int, log: RaftLog, snapshots: SnapshotSource
    ) -> None:
        self._rank = rank
        self._replica_count = replica_count
        self._next_index = 0
        """The entry before the last one that was sent, or 0 at the start of a catch-up."""
        self._log = log
        self._snapshots = snapshots
        self._fetches: dict[int, _Fetch] = {}
        self._transfers: dict[int, SnapshotTransfer] = {}

    def has_messages(self, now: float) -> bool:
        has_chunks = any(item.has_unsent_data for item in self._transfers.values())
        return has_chunks or bool(self._list_pending_ranks(now))

    def forget_peer(self, peer_rank: int) -> None:
        self._fetches.pop(peer_rank, None)
        self._transfers.pop(peer_rank, None)

    def receive_request(self, peer_rank: int, request: FetchRequest, now: float) -> None:
        if all(now >= fetch.expires_at for fetch in self._fetches.values()):
            self._next_index = 0
        log, fetch = self._log, self._fetches.setdefault(peer_rank, _Fetch())
        indexes = {
            log_index
            for first, last in request.gaps
            for log_index in range(
                max(first, log.base.log_index + 1), min(last, log.last.log_index) + 1
            )
        }
        fetch.sent_indexes &= indexes
        fetch.pending_indexes = indexes - fetch.sent_indexes
        fetch.expires_at = now + limits.FETCH_LIFETIME_S

    def receive_snapshot_request(
        self, peer_rank: int, request: SnapshotRequest, now: float
    ) -> None:
        transfer = self._transfers.get(peer_rank)
        if transfer is not None and transfer.checksum == request.checksum:
            transfer.resume_if_overdue(now)
        elif transfer := self._snapshots.find_transfer(request.checksum, request.offset):
            self._transfers[peer_rank] = transfer

    def receive_snapshot_ack(self, peer_rank: int, ack: SnapshotAck) -> None:
        if peer_rank in self._transfers:
            self._transfers[peer_rank].receive_ack(ack)

    def cancel_transfers(self) -> None:
        """Call when the term or the applied state is replaced."""
        self._transfers.clear()

    def build_messages(
        self, now: float, size_limits: limits.SizeLimits, get_backlog_bytes: GetBacklogBytes
    ) -> list[AddressedMessage]:
        """Return one message, if the radio has room. Peers that lack its entries share it."""

        def is_ready(rank: int) -> bool:
            return get_backlog_bytes(rank, Delivery.BULK) <= size_limits.backlog_bytes

        for rank, transfer in self._transfers.items():
            if transfer.has_unsent_data and is_ready(rank):
                chunk = transfer.build_chunk(self._log.term, size_limits.message_bytes, now)
                return [((rank,), chunk, Delivery.BULK)]
        if not (ranks := self._list_pending_ranks(now)) or not any(map(is_ready, ranks)):
            return []
        last_index = self._select_index(ranks)
        ranks = [rank for rank in ranks if last_index in self._fetches[rank].pending_indexes]
        reply = self._take_reply(ranks, last_index, size_limits.message_bytes)
        return [] if reply is None else [(tuple(ranks), reply, Delivery.BULK)]

    def _select_index(self, ranks: list[int]) -> int:
        """Continue downwards, or else start in the longest run that the most peers lack."""
        counts = Counter(index for rank in ranks for index in self._fetches[rank].pending_indexes)
        max_count = max(counts.values())
        if counts[self._next_index] == max_count:
            return self._next_index
        runs = merge_intervals((index, index) for index in counts if counts[index] == max_count)
        first_index, last_index = max(runs, key=lambda run: run[1] - run[0])
        # Each server starts at the end of its own share. Later, another one may be at that end.
        excluded = {*ranks, self._rank, self._log.term % self._replica_count}
        others = [rank for rank in range(self._replica_count) if rank not in excluded]
        fraction = (1 + sum(rank < self._rank for rank in others)) / (1 + len(others))
        fraction = 0.5 if self._next_index and others else fraction
        return first_index + math.ceil(fraction * (last_index - first_index))

    def _list_pending_ranks(self, now: float) -> list[int]:
        items = self._fetches.items()
        return [rank for rank, fetch in items if fetch.pending_indexes and now < fetch.expires_at]

    def _take_reply(
        self, ranks: Iterable[int], last_index: int, free_bytes: int
    ) -> FetchReply | None:
        """Return pending entries of one term through `last_index`: one, and more if they fit."""
        log, fetches = self._log, [self._fetches[rank] for rank in ranks]
        if not log.base.log_index < last_index <= log.last.log_index:
            for fetch in fetches:
                fetch.pending_indexes.clear()  # The log has changed since the request.
            return None
        term, log_index = log.get_position(last_index).term, last_index
        entries: list[bytes] = []
        while log_index > log.base.log_index and any(
            log_index in fetch.pending_indexes for fetch in fetches
        ):
            entry = log.read_entries(log_index, 0)[0]
            free_bytes -= len(entry.data) + ENTRY_OVERHEAD_BYTES
            if entry.term != term or (entries and free_bytes < 0):
                break
            entries.append(entry.data)
            for fetch in fetches:
                fetch.pending_indexes.discard(log_index)
                fetch.sent_indexes.add(log_index)
            log_index -= 1
        self._next_index = log_index
        return FetchReply(log.get_position(log_index), term, tuple(reversed(entries)))
