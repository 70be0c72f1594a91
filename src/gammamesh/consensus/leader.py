"""The state of a leader for one term: its streams, the commit rule and check-quorum."""

import math
from collections import deque
from collections.abc import Callable

from gammamesh.consensus import limits
from gammamesh.consensus.log import RaftLog
from gammamesh.consensus.messages import (
    Ack,
    Message,
    Reject,
    ShortAck,
    SnapshotAck,
    expand_index_tag,
    get_term_tag,
)
from gammamesh.consensus.peers import PeerContacts
from gammamesh.consensus.stream import FollowerStream
from gammamesh.consensus.types import Entry, Snapshot
from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import LogPosition


class Leadership:
    """`votes` maps the rank of each peer that elected this leader to its last log position."""

    def __init__(
        self,
        log: RaftLog,
        contacts: PeerContacts,
        votes: dict[int, LogPosition],
        size_limits: limits.SizeLimits,
        make_snapshot: Callable[[], Snapshot | None],
        now: float,
    ) -> None:
        self.streams: dict[int, FollowerStream] = {}
        self._log = log
        self._contacts = contacts
        self._size_limits = size_limits
        self._make_snapshot = make_snapshot
        self._quorum_size = (len(contacts.times) + 1) // 2 + 1
        self._voter_times = dict.fromkeys(contacts.times, now)
        self._disk_time = now
        self._undurable_commits: deque[tuple[int, float]] = deque()
        """(commit index, time) for the commits that this replica's disk still lacks."""
        self._confirmation_deadline = math.inf
        for peer in contacts.times:
            self.reset_stream(peer, now)
        for peer, last in votes.items():
            self.streams[peer].rewind(last)
            self.streams[peer].is_voter = True
        self.propose(b"")

    def reset_stream(self, peer_rank: int, now: float) -> None:
        stream = FollowerStream(self._log, self._size_limits, self._make_snapshot, now)
        self.streams[peer_rank] = stream

    def propose(self, data: bytes) -> None:
        self._log.append(Entry(self._log.last.log_index + 1, self._log.term, data))
        self._confirmation_deadline = math.inf

    def request_entry(self, now: float) -> None:
        """Append a no-op unless an entry is proposed within the heartbeat interval."""
        deadline = now + limits.HEARTBEAT_INTERVAL_S
        self._confirmation_deadline = min(self._confirmation_deadline, deadline)

    def receive_answer(self, peer_rank: int, answer: Ack | ShortAck | Reject | SnapshotAck) -> None:
        """The caller has checked that the term of a long-form `answer` is current."""
        stream, log = self.streams[peer_rank], self._log
        if isinstance(answer, ShortAck):
            if answer.term_tag != get_term_tag(log.term):
                return
            answer = Ack(log.term, expand_index_tag(answer.match_tag, stream.match_index), True)
        if isinstance(answer, Reject):
            stream.receive_reject(answer)
        elif isinstance(answer, SnapshotAck):
            stream.receive_snapshot_ack(answer)
        elif answer.match_index > log.last.log_index:
            raise ProtocolError(f"ack of index {answer.match_index} is beyond the log's {log.last}")
        else:
            stream.receive_ack(answer.match_index, answer.is_voter)
            self._advance_commit()

    def confirm_write(self, now: float) -> None:
        self._disk_time = now
        self._advance_commit()

    def tick(self, now: float) -> float | None:
        """Return the next deadline, or None if the leader has lost its quorum or its disk."""
        self._track_disk(now)
        if now >= self._confirmation_deadline:
            self.propose(b"")
        deadline = min(self._confirmation_deadline, now + limits.HEARTBEAT_INTERVAL_S)
        for peer, stream in self.streams.items():
            if stream.is_voter:
                self._voter_times[peer] = self._contacts.times[peer]
            is_due = stream.has_unsent_data or now >= stream.heartbeat_deadline
            poll_time = now + limits.BACKLOG_POLL_INTERVAL_S
            deadline = min(deadline, poll_time if is_due else stream.heartbeat_deadline)
        if not self._has_quorum(now) or self._is_disk_stalled(now):
            return None
        return deadline

    def build_messages(
        self, now: float, get_backlog_bytes: Callable[[int], int]
    ) -> list[tuple[int, Message]]:
        """Return at most one message per follower, and none for a link with a backlog."""
        log = self._log
        # Until the no-op commits, quick heartbeats make the radio notice a lost frame sooner.
        is_established = log.get_position(log.commit_index).term == log.term
        interval_s = limits.HEARTBEAT_INTERVAL_S if is_established else limits.RETRY_INTERVAL_S
        messages: list[tuple[int, Message]] = []
        for peer, stream in self.streams.items():
            if self._contacts.is_silent(peer, now):
                stream.skip_to_end()
            if stream.has_unsent_data or now >= stream.heartbeat_deadline:
                stream.heartbeat_deadline = now + interval_s
                if get_backlog_bytes(peer) <= self._size_limits.backlog_bytes:
                    messages.append((peer, stream.build_message()))
        return messages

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
