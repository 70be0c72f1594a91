"""One replica's Raft state machine: elections, commitment and message dispatch.

It is Raft with pre-vote and check-quorum, with two changes. Term `t` belongs to the replica of rank
`t % replica_count`, so votes cannot split and a forgotten vote cannot elect a second leader. And
every start is a recovery (see `recovery`).

After any input the caller runs `tick`, `take_write`, `take_messages`, `take_snapshot` and
`take_committed`. Votes and acknowledgements stay here until `confirm_write` has made their
preconditions durable. A leader's entries leave at once, in parallel with its own fsync.
"""

import math
from collections.abc import Callable
from enum import Enum, auto

from gammamesh.consensus import limits
from gammamesh.consensus.follower import LogReceiver
from gammamesh.consensus.leader import FollowerStream
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import (
    Ack,
    Append,
    Message,
    Probe,
    Reject,
    ShortAck,
    ShortAppend,
    SnapshotAck,
    SnapshotChunk,
    Status,
    TermMessage,
    Vote,
    VoteRequest,
    decode_message,
    encode_message,
    expand_index_tag,
    get_index_tag,
    get_term_tag,
)
from gammamesh.consensus.recovery import Recovery
from gammamesh.consensus.types import Entry, Snapshot, StoredState, Write
from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import LogPosition
from gammamesh.model.status import ReplicaState


class Role(Enum):
    FOLLOWER = auto()
    PRE_CANDIDATE = auto()
    CANDIDATE = auto()
    LEADER = auto()


class RaftNode:
    """`make_snapshot` returns the state after the last entry that `take_committed` returned."""

    def __init__(
        self,
        rank: int,
        replica_count: int,
        stored: StoredState,
        now: float,
        make_snapshot: Callable[[], Snapshot],
        size_limits: limits.SizeLimits = limits.DEFAULT_SIZE_LIMITS,
    ) -> None:
        self.rank = rank
        self.role = Role.FOLLOWER
        self.leader_rank: int | None = None
        self.is_caught_up = False
        self.confirmed_round = 0
        self.log = RaftLog(stored)
        self.recovery = Recovery(replica_count, now)
        self._replica_count = replica_count
        self._quorum_size = replica_count // 2 + 1
        self._peer_ranks = [peer for peer in range(replica_count) if peer != rank]
        self._make_snapshot = make_snapshot
        self._size_limits = size_limits
        self._receiver = LogReceiver(self.log)
        self._streams: dict[int, FollowerStream] = {}
        self._votes: dict[int, LogPosition] = {}
        self._outbox: list[tuple[int, int, Message]] = []
        """(write barrier, peer rank, message)."""
        self._leader_commit_index: float = math.inf
        self._message_times = [-math.inf] * replica_count
        self._contact_times = [-math.inf] * replica_count
        self._voter_times = [-math.inf] * replica_count
        self._election_deadline = math.inf
        self._confirmation_deadline = math.inf
        self._retry_time = now
        self._retry_count = 0
        self._disk_time = now

    @property
    def term(self) -> int:
        return self.log.term

    @property
    def is_leader(self) -> bool:
        return self.role is Role.LEADER

    @property
    def last_position(self) -> LogPosition:
        return self.log.last

    @property
    def commit_position(self) -> LogPosition:
        return self.log.get_position(self.log.commit_index)

    def receive(self, peer_rank: int, payload: bytes, now: float) -> None:
        """Raise `ProtocolError`, with no change of state, if `payload` is malformed."""
        message = decode_message(payload)
        match message:
            case ShortAppend():
                self._receive_short_append(peer_rank, message, now)
            case ShortAck():
                stream = self._streams.get(peer_rank)
                if stream is not None and message.term_tag == get_term_tag(self.term):
                    match_index = expand_index_tag(message.match_tag, stream.match_index)
                    self._receive_ack(stream, match_index, True)
            case Probe():
                self._receive_probe(peer_rank, message, now)
            case Status():
                self._receive_status(peer_rank, message, now)
            case _:
                self._receive_term_message(peer_rank, message, now)
        self._message_times[peer_rank] = self._contact_times[peer_rank] = now

    def handle_session(self, peer_rank: int, now: float) -> None:
        """Forget all that the peer's earlier incarnation promised: its disk may be rolled back."""
        self._outbox = [item for item in self._outbox if item[1] != peer_rank]
        self._votes.pop(peer_rank, None)
        if self.is_leader:
            self._streams[peer_rank] = self._create_stream(now)
        if self.recovery.is_polling:
            self.recovery.discard_statuses()
            self._retry_soon(now)

    def observe_witness(self, position: LogPosition, now: float) -> None:
        """Note that `position` was committed. No log without it may lead."""
        if position > self.recovery.witness:
            self.recovery.witness = position
            if self.role is not Role.FOLLOWER and not self.log.contains(position):
                self._become_follower(now)

    def mark_witnesses_polled(self, now: float) -> None:
        """Note that every desk and the mesh have reported to `observe_witness` since the start."""
        self.recovery.has_polled_witnesses = True

    def propose(self, data: bytes, now: float) -> int:
        """Append an entry on the leader, and return its index."""
        if not self.is_leader:
            raise RuntimeError(f"rank {self.rank} is not the leader of term {self.term}")
        self.log.append(Entry(self.log.last.log_index + 1, self.term, data))
        self._confirmation_deadline = math.inf
        return self.log.last.log_index

    def request_confirmation(self, now: float) -> int:
        """Start a ReadIndex round: the applied state is current once `confirmed_round` reaches it.

        The round is the index of the next entry, whose commitment proves that this replica led
        after the request. So it costs no radio bytes.
        """
        deadline = now + limits.HEARTBEAT_INTERVAL_S
        self._confirmation_deadline = min(self._confirmation_deadline, deadline)
        return self.log.last.log_index + 1

    def tick(self, now: float, get_last_heard: Callable[[int], float]) -> float:
        """Run the timers and return the next deadline.

        `get_last_heard(rank)` is the time of the last link-level frame from that peer. It keeps a
        link that is busy with a long entry or a retransmission from looking like a dead peer.
        """
        for peer in self._peer_ranks:
            credit_end = self._message_times[peer] + limits.LINK_CREDIT_S
            heard_time = min(get_last_heard(peer), credit_end)
            self._contact_times[peer] = max(self._contact_times[peer], heard_time)
        if self.is_leader:
            self._check_leadership(now)
        if self.is_leader:
            return self._tick_leader(now)
        if self.recovery.is_polling:
            self._evaluate_poll(now)
        if now >= self._get_election_deadline():
            self._start_pre_vote(now)
        if now >= self._get_retry_time():
            self._send_requests(now)
        if self.is_leader:
            return self._tick_leader(now)
        return min(self._get_election_deadline(), self._get_retry_time())

    def take_messages(
        self, now: float, get_backlog_bytes: Callable[[int], int]
    ) -> list[tuple[int, bytes]]:
        """Return (peer rank, payload) for everything that may be sent now."""
        messages = []
        if self._outbox:
            confirmed_count, outbox = self.log.confirmed_write_count, self._outbox
            self._outbox = [item for item in outbox if item[0] > confirmed_count]
            for barrier, peer, message in outbox:
                is_repeated = isinstance(message, Probe | VoteRequest)
                is_dropped = (
                    is_repeated and get_backlog_bytes(peer) > limits.MAX_RETRY_BACKLOG_BYTES
                )
                if barrier <= confirmed_count and not is_dropped:
                    messages.append((peer, encode_message(message)))
        for peer, stream in self._streams.items():
            if now - self._contact_times[peer] > limits.PEER_TIMEOUT_S:
                stream.skip_to_end()
            if stream.has_unsent_data or now >= stream.heartbeat_deadline:
                if get_backlog_bytes(peer) <= self._size_limits.backlog_bytes:
                    messages.append((peer, encode_message(stream.build_message(now))))
                else:
                    stream.heartbeat_deadline = now + limits.HEARTBEAT_INTERVAL_S
        return messages

    def take_write(self) -> Write | None:
        return self.log.take_write()

    def confirm_write(self, now: float) -> None:
        """Report that the oldest unconfirmed `Write` is durable."""
        self.log.confirm_write()
        self._disk_time = now
        if self.is_leader:
            self._advance_commit()

    def take_snapshot(self) -> Snapshot | None:
        """Return a received, durable snapshot that replaces the state machine."""
        return self.log.take_snapshot()

    def take_committed(self) -> list[Entry]:
        """Return the next entries that are committed and locally durable."""
        log = self.log
        entries = log.take_committed()
        if self.is_leader:
            if entries and entries[-1].term == self.term:
                self.confirmed_round, self.is_caught_up = log.applied_index, True
        elif self._leader_commit_index - log.applied_index > limits.MAX_LAG_ENTRY_COUNT:
            self.is_caught_up = False
        elif not self.is_caught_up and self._leader_commit_index <= log.applied_index:
            has_term = log.get_position(log.applied_index).term == self.term
            self.is_caught_up = (
                has_term and self.recovery.is_voter and not log.has_unapplied_snapshot
            )
        return entries

    def compact(self, log_index: int) -> None:
        """Report a durable snapshot at `log_index`. A tail stays in memory for slow followers."""
        self.log.compact(log_index, self._size_limits.tail_bytes)

    def get_replica_states(self, now: float) -> tuple[ReplicaState, ...]:
        """Return each rank's state. Only a leader is in contact with all of its peers."""
        states = []
        for rank in range(self._replica_count):
            is_current = self.is_caught_up or rank != self.rank
            if (stream := self._streams.get(rank)) is not None:
                lag = self.log.commit_index - stream.match_index
                is_current = stream.is_voter and lag <= limits.MAX_LAG_ENTRY_COUNT
            if rank != self.rank and now - self._contact_times[rank] > limits.PEER_TIMEOUT_S:
                states.append(ReplicaState.DOWN)
            elif rank == self.leader_rank:
                states.append(ReplicaState.LEADER)
            else:
                states.append(ReplicaState.FOLLOWER if is_current else ReplicaState.CATCHING_UP)
        return tuple(states)

    # Messages

    def _send_when_durable(self, peer_rank: int, message: Message) -> None:
        self._outbox.append((self.log.get_write_barrier(), peer_rank, message))

    def _receive_probe(self, peer_rank: int, probe: Probe, now: float) -> None:
        if peer_rank == self.leader_rank:  # Leaders do not probe: it has resigned or restarted.
            self._lose_leader(now)
        has_leader = self._has_leader(now)
        would_vote = not has_leader and self._admits_log(probe.last)
        is_voter = self.recovery.is_voter
        status = Status(probe.poll_id, self.term, self.log.last, is_voter, has_leader, would_vote)
        self._outbox.append((0, peer_rank, status))

    def _receive_status(self, peer_rank: int, status: Status, now: float) -> None:
        self._observe_term(status.term, now)
        self.recovery.record_status(peer_rank, status)
        if peer_rank == self.leader_rank and status.term == self.term and not status.has_leader:
            self._lose_leader(now)
        if self.role is Role.PRE_CANDIDATE and status.would_vote:
            self._votes[peer_rank] = status.last
            self._count_votes(now)

    def _receive_term_message(self, peer_rank: int, message: TermMessage, now: float) -> None:
        self._validate_message(peer_rank, message)
        self._observe_term(message.term, now)
        if isinstance(message, VoteRequest):
            is_granted = message.term == self.term and self._admits_log(message.last)
            self._send_when_durable(peer_rank, Vote(self.term, self.log.last, is_granted))
        elif message.term < self.term:
            if isinstance(message, Append | SnapshotChunk):
                self._reject_append(peer_rank)
        elif isinstance(message, Append):
            self._send_when_durable(peer_rank, self._receive_append(peer_rank, message, now))
        elif isinstance(message, SnapshotChunk):
            self._follow_leader(peer_rank, message.position.log_index)
            answer = self._receiver.receive_chunk(message, self.recovery.is_voter)
            self._send_when_durable(peer_rank, answer)
        elif isinstance(message, Vote):
            if self.role is Role.CANDIDATE and message.is_granted:
                self._votes[peer_rank] = message.last
                self._count_votes(now)
        elif (stream := self._streams.get(peer_rank)) is not None:
            if isinstance(message, Ack):
                self._receive_ack(stream, message.match_index, message.is_voter)
            elif isinstance(message, SnapshotAck):
                stream.receive_snapshot_ack(message)
            else:
                stream.receive_reject(message)

    def _validate_message(self, peer_rank: int, message: TermMessage) -> None:
        is_request = isinstance(message, VoteRequest | Append | SnapshotChunk)
        if is_request and message.term % self._replica_count != peer_rank:
            raise ProtocolError(f"term {message.term} does not belong to rank {peer_rank}")
        if isinstance(message, Append):
            terms = [message.previous.term, *(term for term, _ in message.entries), message.term]
            if terms != sorted(terms):
                raise ProtocolError(f"entry terms of an append in term {message.term} decrease")

    def _receive_short_append(self, peer_rank: int, message: ShortAppend, now: float) -> None:
        is_term_owner = self.term % self._replica_count == peer_rank
        append = self._receiver.expand_append(message) if is_term_owner else None
        if append is None:
            self._reject_append(peer_rank)
            return
        answer: Message = self._receive_append(peer_rank, append, now)
        if isinstance(answer, Ack) and answer.is_voter:
            answer = ShortAck(message.term_tag, get_index_tag(answer.match_index))
        self._send_when_durable(peer_rank, answer)

    def _receive_append(self, peer_rank: int, append: Append, now: float) -> Ack | Reject:
        self._follow_leader(peer_rank, append.commit_index)
        self.recovery.observe_leader(self.term, append.commit_index)
        return self._receiver.receive_append(append, self.recovery.is_voter)

    def _reject_append(self, peer_rank: int) -> None:
        self._send_when_durable(peer_rank, Reject(self.term, 0, self.log.last, False))

    def _receive_ack(self, stream: FollowerStream, match_index: int, is_voter: bool) -> None:
        if match_index > self.log.last.log_index:
            raise ProtocolError(
                f"ack of index {match_index} is beyond the log's end {self.log.last}"
            )
        stream.receive_ack(match_index, is_voter)
        self._advance_commit()

    # Following and campaigning

    def _has_leader(self, now: float) -> bool:
        if self.leader_rank is None:
            return False
        return self.is_leader or now - self._contact_times[self.leader_rank] < limits.LEADER_LEASE_S

    def _admits_log(self, last: LogPosition) -> bool:
        return last >= self.log.last and self.recovery.admits_log(last)

    def _get_rank_delay_s(self) -> float:
        """Ranks campaign in turn, beginning after the owner of the current term."""
        return limits.RANK_DELAY_S * ((self.rank - self.term - 1) % self._replica_count)

    def _get_election_deadline(self) -> float:
        if self.leader_rank is None:
            return self._election_deadline
        timeout_s = limits.ELECTION_TIMEOUT_S + self._get_rank_delay_s()
        return self._contact_times[self.leader_rank] + timeout_s

    def _get_retry_time(self) -> float:
        if self.role is not Role.FOLLOWER or self.recovery.is_polling:
            return self._retry_time
        if self.leader_rank is None:
            return math.inf
        return max(self._retry_time, self._contact_times[self.leader_rank] + limits.PING_AFTER_S)

    def _retry_soon(self, now: float) -> None:
        self._retry_time, self._retry_count = now, 0

    def _observe_term(self, term: int, now: float) -> None:
        if term > self.term:
            self.log.term = term
            self._receiver = LogReceiver(self.log)
            self._become_follower(now)

    def _become_follower(self, now: float) -> None:
        self.role, self.leader_rank = Role.FOLLOWER, None
        self._streams, self._votes = {}, {}
        self._election_deadline = now + limits.CAMPAIGN_TIMEOUT_S + self._get_rank_delay_s()

    def _follow_leader(self, peer_rank: int, commit_index: int) -> None:
        self.role, self.leader_rank = Role.FOLLOWER, peer_rank
        self._leader_commit_index = commit_index
        if not self.recovery.is_polling:
            self._retry_count = 0

    def _lose_leader(self, now: float) -> None:
        self.leader_rank = None
        self._election_deadline = now + self._get_rank_delay_s()

    def _evaluate_poll(self, now: float) -> None:
        was_voter = self.recovery.is_voter
        term_jump = self.recovery.evaluate_poll(now, self._has_leader(now))
        if term_jump is not None and not was_voter:
            self._observe_term(max(self.term, self.recovery.witness.term) + term_jump, now)
            self._election_deadline = now + self._get_rank_delay_s()

    def _start_pre_vote(self, now: float) -> None:
        self._become_follower(now)
        if self._admits_log(self.log.last) and self.log.contains(self.recovery.witness):
            self.role, self._election_deadline = Role.PRE_CANDIDATE, math.inf
            self.recovery.is_polling = False
            self._retry_soon(now)
            self._count_votes(now)
        elif not self.recovery.is_polling and self.log.last < self.recovery.floor:
            self.recovery.restart_poll(now)

    def _send_requests(self, now: float) -> None:
        """Send or repeat the vote requests, pre-vote requests, recovery poll or ping."""
        is_quick = self._retry_count < limits.QUICK_RETRY_COUNT
        self._retry_time = now + (
            limits.RETRY_INTERVAL_S if is_quick else limits.SLOW_RETRY_INTERVAL_S
        )
        self._retry_count += 1
        is_ping = self.role is Role.FOLLOWER and not self.recovery.is_polling
        for peer in self._peer_ranks:
            if self.role is Role.CANDIDATE:
                request = VoteRequest(self.term, self.log.last)
                if peer not in self._votes and not self._is_queued(peer, request):
                    self._send_when_durable(peer, request)
            elif not is_ping or peer == self.leader_rank:
                self._outbox.append((0, peer, self._build_probe()))

    def _is_queued(self, peer_rank: int, message: Message) -> bool:
        return any(item[1:] == (peer_rank, message) for item in self._outbox)

    def _count_votes(self, now: float) -> None:
        if len(self._votes) + 1 < self._quorum_size:
            return
        if self.role is Role.CANDIDATE:
            self._become_leader(now)
            return
        self._observe_term(self.term + 1 + (self.rank - self.term - 1) % self._replica_count, now)
        self.role, self._election_deadline = Role.CANDIDATE, math.inf
        self._retry_soon(now)
        self._count_votes(now)

    # Leading

    def _create_stream(self, now: float) -> FollowerStream:
        return FollowerStream(self.log, self._size_limits, self._make_snapshot, now)

    def _become_leader(self, now: float) -> None:
        self.role, self.leader_rank = Role.LEADER, self.rank
        self._streams = {peer: self._create_stream(now) for peer in self._peer_ranks}
        for peer, last in self._votes.items():
            self._streams[peer].rewind(last)
            self._streams[peer].is_voter = True
        self._votes = {}
        self._voter_times = [now] * self._replica_count
        self._disk_time = now
        self.propose(b"", now)
        self._leader_commit_index = self.log.commit_index

    def _advance_commit(self) -> None:
        indexes = [stream.match_index * stream.is_voter for stream in self._streams.values()]
        quorum_index = sorted([self.log.durable_index, *indexes])[-self._quorum_size]
        log = self.log
        if quorum_index > log.commit_index and log.get_position(quorum_index).term == self.term:
            log.commit_through(quorum_index)

    def _check_leadership(self, now: float) -> None:
        """Resign without contact with a quorum of voters, or with a stalled disk."""
        live_count = 1
        for peer, stream in self._streams.items():
            if stream.is_voter:
                self._voter_times[peer] = self._contact_times[peer]
            live_count += now - self._voter_times[peer] < limits.PEER_TIMEOUT_S
        if self.log.durable_index == self.log.last.log_index:
            self._disk_time = now
        if live_count < self._quorum_size or now - self._disk_time > limits.WRITE_TIMEOUT_S:
            self._become_follower(now)
            self._retry_soon(now)
            self._outbox += [(0, peer, self._build_probe()) for peer in self._peer_ranks]

    def _build_probe(self) -> Probe:
        return Probe(self.recovery.poll_id, self.log.last)

    def _tick_leader(self, now: float) -> float:
        if now >= self._confirmation_deadline:
            self.propose(b"", now)
        deadline = self._confirmation_deadline
        for stream in self._streams.values():
            if stream.has_unsent_data or now >= stream.heartbeat_deadline:
                return now + limits.BACKLOG_POLL_INTERVAL_S
            deadline = min(deadline, stream.heartbeat_deadline)
        return min(deadline, now + limits.HEARTBEAT_INTERVAL_S)
