"""The state of a leader for one term: its broadcast, the commit rule and check-quorum.

Each new entry is transmitted once, for all followers, also for one that still lacks earlier ones.
"""

import math
import sys
from collections import deque

from gammamesh.consensus import limits
from gammamesh.consensus.log import ENTRY_OVERHEAD_BYTES, RaftLog
from gammamesh.consensus.messages import (
    DIGEST_BYTES,
    INDEX_TAG_BITS,
    Ack,
    AddressedMessage,
    Append,
    Message,
    Payload,
    Probe,
    Reject,
    ShortAck,
    ShortAppend,
    SnapshotAck,
    compute_entry_digest,
    encode_message,
    expand_index_tag,
    get_index_tag,
    get_term_tag,
)
from gammamesh.consensus.peers import PeerContacts
from gammamesh.consensus.stream import FollowerStream
from gammamesh.consensus.transfer import SnapshotSource
from gammamesh.consensus.types import Delivery, Entry, GetBacklogBytes
from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import LogPosition

MAX_SHORT_FORM_LAG = 1 << INDEX_TAG_BITS - 3


class Leadership:
    """`votes` maps the rank of each peer that elected this leader to its last log position."""

    def __init__(
        self,
        log: RaftLog,
        contacts: PeerContacts,
        votes: dict[int, LogPosition],
        size_limits: limits.SizeLimits,
        snapshots: SnapshotSource,
        now: float,
    ) -> None:
        self.streams: dict[int, FollowerStream] = {}
        self.next_index = log.last.log_index + 1
        """The first entry that has not been broadcast."""
        self.heartbeat_deadline = self._elected_at = self._sent_at = now
        self._elected_last = log.last
        self._references: dict[int, Payload] = {}
        self._log = log
        self._contacts = contacts
        self._size_limits = size_limits
        self._snapshots = snapshots
        self._quorum_size = (len(contacts.times) + 1) // 2 + 1
        self._voter_times = {
            peer: now if peer in votes else max(heard_at, now - limits.PEER_TIMEOUT_S)
            for peer, heard_at in contacts.times.items()
        }
        self._disk_time = now
        self._undurable_commits: deque[tuple[int, float]] = deque()
        """(commit index, time) for the commits that this replica's disk still lacks."""
        self._confirmation_deadline = math.inf
        self._sent_index_at_commit = 0
        for peer in contacts.times:
            self.reset_stream(peer, now)
        for peer, last in votes.items():
            self.streams[peer].fill_gap(last, log.last.log_index, now)
            self.streams[peer].is_voter = True
        self.propose(b"")

    def reset_stream(self, peer_rank: int, now: float) -> None:
        stream = FollowerStream(self._log, self._size_limits, self._snapshots, now)
        self.streams[peer_rank], self.heartbeat_deadline = stream, now
        self._references.clear()  # The follower has not heard their counts.

    def accepts_references(self, now: float) -> bool:
        """Return whether every follower has run for long enough to hear the counts."""
        return now >= self._contacts.joined_at + limits.MESH_JOIN_S

    def propose(self, data: bytes, reference: bytes | None = None) -> None:
        log_index = self._log.last.log_index + 1
        self._log.append(Entry(log_index, self._log.term, data))
        if reference is not None:
            self._references[log_index] = Payload(reference, compute_entry_digest(data))
        self._confirmation_deadline = math.inf

    def request_entry(self, now: float) -> int:
        """Return the index of an entry that no follower has been sent, and that is sent soon.

        That is a no-op, unless an entry waits or is proposed within the heartbeat interval.
        """
        log_index = max(self.next_index, self._log.commit_index + 1)
        if log_index > self._log.last.log_index:
            deadline = now + limits.HEARTBEAT_INTERVAL_S
            self._confirmation_deadline = min(self._confirmation_deadline, deadline)
        return log_index

    def receive_answer(
        self, peer_rank: int, answer: Ack | ShortAck | Reject | SnapshotAck, now: float
    ) -> None:
        """The caller has checked that the term of a long-form `answer` is current."""
        stream, log = self.streams[peer_rank], self._log
        if isinstance(answer, ShortAck):
            if answer.term_tag != get_term_tag(log.term):
                return
            answer = Ack(log.term, expand_index_tag(answer.match_tag, stream.match_index), True)
        if isinstance(answer, Reject):
            stream.receive_reject(answer, now)
        elif isinstance(answer, SnapshotAck):
            stream.receive_snapshot_ack(answer)
        elif answer.match_index > log.last.log_index:
            raise ProtocolError(f"ack of index {answer.match_index} is beyond the log's {log.last}")
        else:
            stream.receive_ack(answer)
            self._advance_commit()

    def admit_probe(self, peer_rank: int, probe: Probe, now: float) -> bool:
        """Return whether to answer. Probes are many when the radio is too busy for an entry."""
        if not probe.is_poll:
            deadline = self._sent_at + limits.PROBE_ANSWER_INTERVAL_S
            self.heartbeat_deadline = min(self.heartbeat_deadline, deadline)
            return False
        stream = self.streams[peer_rank]
        poll_id, answered_at = stream.last_probe
        if (
            probe.poll_id == poll_id
            and answered_at < now < answered_at + limits.PROBE_ANSWER_INTERVAL_S
        ):
            return False
        stream.last_probe = probe.poll_id, now
        return True

    def confirm_write(self, now: float) -> None:
        self._disk_time = now
        self._advance_commit()

    def tick(self, now: float) -> float | None:
        """Return the next deadline, or None if the leader has lost its quorum or its disk."""
        self._track_disk(now)
        confirmation_deadline = self._confirmation_deadline if self._is_established() else math.inf
        if now >= confirmation_deadline:
            self.propose(b"")
            confirmation_deadline = math.inf
        for peer, stream in self.streams.items():
            if stream.is_voter:
                self._voter_times[peer] = self._contacts.times[peer]
        if not self._has_quorum(now) or self._is_disk_stalled(now):
            return None
        poll_at = now + limits.BACKLOG_POLL_INTERVAL_S
        return min(poll_at if self.is_due(now) else self.heartbeat_deadline, confirmation_deadline)

    def is_due(self, now: float) -> bool:
        """Return whether `build_messages` has work, given a radio without a backlog."""
        streams = self.streams.values()
        return self._is_broadcast_due(now) or any(stream.has_unsent_data for stream in streams)

    def build_messages(
        self, now: float, peer_ranks: list[int], get_backlog_bytes: GetBacklogBytes
    ) -> list[AddressedMessage]:
        """Return at most one broadcast, and the repairs for which the radio's backlog has room.

        A silent follower gets nothing: it probes until it hears a leader.
        """
        max_bytes, live_ranks = self._size_limits.backlog_bytes, []
        for peer in peer_ranks:
            stream = self.streams[peer]
            silent_s = now - max(self._contacts.times[peer], self._elected_at)
            stream.is_silent = silent_s > limits.PEER_TIMEOUT_S
            if stream.is_silent:
                stream.cancel()
            else:
                live_ranks.append(peer)
        messages = self._build_repairs(live_ranks, now, get_backlog_bytes)
        if not self._is_broadcast_due(now):
            return messages
        backlog_bytes = min(
            (get_backlog_bytes(peer, Delivery.DATAGRAM) for peer in live_ranks), default=0
        )
        if backlog_bytes:
            self._sent_at = now  # The last broadcast may not have left yet.
        if backlog_bytes <= max_bytes:
            message, delivery = self._build_broadcast(live_ranks, now)
            if live_ranks:
                # A term's no-op confirms buffered entries, which may make a repair needless.
                is_first = isinstance(message, Append) and message.previous.term < self._log.term
                messages.insert(
                    0 if is_first else len(messages), (tuple(live_ranks), message, delivery)
                )
        return messages

    def _build_repairs(
        self, peer_ranks: list[int], now: float, get_backlog_bytes: GetBacklogBytes
    ) -> list[AddressedMessage]:
        """All followers share one budget, and each message goes to all that lack its data."""
        deliveries = {
            peer: self._choose_delivery(peer, now)
            for peer in peer_ranks
            if self.streams[peer].has_unsent_data
        }
        messages: list[AddressedMessage] = []
        byte_count = 0
        # The stream that has the most to send goes first, so that it reaches the others' position.
        for peer in sorted(
            deliveries,
            key=lambda peer: (deliveries[peer].value, -self.streams[peer].count_unsent_messages()),
        ):
            stream, delivery = self.streams[peer], deliveries[peer]
            free_bytes = self._size_limits.backlog_bytes - get_backlog_bytes(peer, delivery)
            while byte_count <= free_bytes and stream.has_unsent_data:
                if (repair := stream.build_message(self._references, now)) is not None:
                    ranks = tuple(
                        rank
                        for rank in deliveries
                        if rank == peer or self.streams[rank].share_message(repair, now)
                    )
                    messages.append((ranks, repair, delivery))
                    byte_count += len(encode_message(repair))
        return messages

    def _choose_delivery(self, peer_rank: int, now: float) -> Delivery:
        stream = self.streams[peer_rank]
        is_short = stream.count_unsent_messages() <= limits.MAX_URGENT_MESSAGE_COUNT
        # A follower that is catching up has short gaps too, and no use for their repair yet.
        is_urgent = (is_short and self._is_current(stream)) or self.is_needed(peer_rank, now)
        return Delivery.RELIABLE if is_urgent else Delivery.BULK

    def find_confirmed_index(self) -> int:
        """Return the newest entry that was sent before a commit, and that a quorum has received."""
        indexes = [stream.received_index for stream in self.streams.values()]
        received_index = sorted([self._log.last.log_index, *indexes])[-self._quorum_size]
        return min(received_index, self._sent_index_at_commit)

    def get_commit_bound(self) -> LogPosition:
        """Return the last entry that may be committed. No other leader commits its own."""
        log = self._log
        return log.get_position(log.commit_index) if self._is_established() else self._elected_last

    def list_live_ranks(self) -> list[int]:
        """Return the addressees of a broadcast. Other messages to them share its tags."""
        return [peer for peer, stream in self.streams.items() if not stream.is_silent]

    def has_spare_follower(self) -> bool:
        """Return whether more followers are current than a commit needs."""
        return sum(map(self._is_current, self.streams.values())) >= self._quorum_size

    def _is_current(self, stream: FollowerStream) -> bool:
        lag = self._log.commit_index - stream.match_index
        return not stream.is_silent and lag <= limits.MAX_LAG_ENTRY_COUNT

    def is_needed(self, peer_rank: int, now: float) -> bool:
        """Return whether this follower is among the next that can complete a quorum."""
        ranks = [
            peer
            for peer, stream in self.streams.items()
            if stream.is_voter and not self._contacts.is_silent(peer, now)
        ]
        ranks.sort(key=lambda peer: -self.streams[peer].match_index)
        return peer_rank in ranks[: self._quorum_size - 1]

    def _is_established(self) -> bool:
        return self._log.get_position(self._log.commit_index).term == self._log.term

    def _is_broadcast_due(self, now: float) -> bool:
        return self.next_index <= self._log.last.log_index or now >= self.heartbeat_deadline

    def _find_first_index(self, peer_ranks: list[int]) -> int:
        """Repeat the last entries that no follower is known to have, as far as they are short.

        That is a round trip sooner than a repair.
        """
        held_indexes = [self.streams[peer].held_index for peer in peer_ranks]
        held_index = max([self._log.commit_index, *held_indexes])
        first_index, free_bytes = self.next_index, self._size_limits.datagram_bytes // 8
        # A spare follower makes a late answer likelier than a loss, and a gap hides what is held.
        if sum(not self.streams[peer].has_gap for peer in peer_ranks) != self._quorum_size - 1:
            free_bytes = 1  # Only a no-op.
        while first_index - 1 > held_index:
            data, digest = self._get_payload(first_index - 1)
            free_bytes -= len(data) + 1 + DIGEST_BYTES * (digest is not None)
            if free_bytes < 0 or self._log.get_position(first_index - 1).term < self._log.term:
                break
            first_index -= 1
        return first_index

    def _get_payload(self, log_index: int) -> Payload:
        return self._references.get(log_index) or Payload(
            self._log.read_entries(log_index, 0)[0].data
        )

    def _build_broadcast(self, peer_ranks: list[int], now: float) -> tuple[Message, Delivery]:
        """Return the next new entries, or else a heartbeat."""
        log, max_bytes = self._log, self._size_limits.datagram_bytes
        follows_pause = now >= self._sent_at + limits.REPEAT_AFTER_S
        first_index = self._find_first_index(peer_ranks) if follows_pause else self.next_index
        # Until the no-op commits, quick heartbeats make a follower report a lost frame sooner.
        is_established = self._is_established()
        interval_s = limits.HEARTBEAT_INTERVAL_S if is_established else limits.RETRY_INTERVAL_S
        if any(stream.has_gap for stream in self.streams.values()):
            interval_s = limits.REPAIR_HEARTBEAT_INTERVAL_S
        self.heartbeat_deadline, self._sent_at = now + interval_s, now
        previous = log.get_position(max(first_index - 1, log.base.log_index))
        entries: list[tuple[int, Payload]] = []
        byte_count = 0
        for log_index, term, _ in log.read_entries(previous.log_index + 1, sys.maxsize):
            payload = self._get_payload(log_index)
            if log_index > self.next_index and byte_count + len(payload.data) > max_bytes:
                break
            entries.append((term, payload))
            byte_count += len(payload.data) + ENTRY_OVERHEAD_BYTES
        self.next_index = previous.log_index + 1 + len(entries)
        self._references = {
            log_index: payload
            for log_index, payload in self._references.items()
            if log_index >= self.next_index - limits.KEPT_REFERENCE_COUNT
        }
        is_long = byte_count > max_bytes + ENTRY_OVERHEAD_BYTES
        delivery = Delivery.RELIABLE if is_long else Delivery.DATAGRAM
        log_indexes = range(previous.log_index + 1, self.next_index)
        for peer in peer_ranks if is_long else ():
            self.streams[peer].record_reliable_entries(log_indexes)
        if previous.term == log.term and all(
            stream.is_synchronized and self.next_index - stream.match_index < MAX_SHORT_FORM_LAG
            for stream in map(self.streams.__getitem__, peer_ranks)
        ):
            tags = get_term_tag(log.term), get_index_tag(previous.log_index)
            payloads = tuple(payload for _, payload in entries)
            return ShortAppend(*tags, log.commit_index - previous.log_index, payloads), delivery
        return Append(log.term, previous, log.commit_index, tuple(entries)), delivery

    def _track_disk(self, now: float) -> None:
        log = self._log
        if log.durable_index == log.last.log_index:
            self._disk_time = now
        commits = self._undurable_commits
        if not commits or commits[-1][0] < log.commit_index:
            commits.append((log.commit_index, now))
        while commits and commits[0][0] <= log.durable_index:
            commits.popleft()

    def _is_disk_stalled(self, now: float) -> bool:
        """A leader applies only what its own disk holds, so a slow one delays the whole region."""
        lag_s = now - self._undurable_commits[0][1] if self._undurable_commits else 0.0
        return now - self._disk_time > limits.WRITE_TIMEOUT_S or lag_s > limits.DISK_LAG_TIMEOUT_S

    def _has_quorum(self, now: float) -> bool:
        live_count, recent_count = 1, 1
        for voter_time in self._voter_times.values():
            live_count += now - voter_time < limits.PEER_TIMEOUT_S
            recent_count += now - voter_time < limits.JOINT_PEER_TIMEOUT_S
        return recent_count >= self._quorum_size or live_count == self._quorum_size

    def _advance_commit(self) -> None:
        log = self._log
        indexes = [stream.match_index * stream.is_voter for stream in self.streams.values()]
        quorum_index = sorted([log.durable_index, *indexes])[-self._quorum_size]
        if quorum_index > log.commit_index and log.get_position(quorum_index).term == log.term:
            log.commit_through(quorum_index)
            self._sent_index_at_commit = self.next_index - 1
