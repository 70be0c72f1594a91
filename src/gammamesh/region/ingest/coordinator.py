"""Moves each second's readings from the mesh into the log.

A follower with detectors that the leader cannot hear forwards a second once they have reported it.
The leader appends one entry a second, once its own links and such followers have. Deadlines bound
both waits; what misses one goes with the next second. Other followers forward what an entry lacks.
"""

import math
from collections import defaultdict
from collections.abc import Callable

from gammamesh.consensus.node import RaftNode
from gammamesh.model.reading import MAX_FUTURE_S
from gammamesh.protocol.codec.packed import unpack_floors
from gammamesh.protocol.mesh.gateway import MeshGateway, Uplink
from gammamesh.region.ingest.appender import Appender
from gammamesh.region.ingest.forward_stream import ForwardDecoder
from gammamesh.region.ingest.forwarder import Forwarder
from gammamesh.region.ingest.pending import PendingReadings
from gammamesh.region.ingest.recent_codec import decode_recent
from gammamesh.region.ingest.unlogged_codec import UnloggedDecoder
from gammamesh.region.log.state import AppliedState
from gammamesh.region.log.tail import LogTail

FORWARD_DEADLINE_S = 0.6
APPEND_DEADLINE_S = 0.8
FORWARDED_APPEND_DEADLINE_S = 0.97
FOLLOWER_TIMEOUT_S = 2.5
REQUEUE_INTERVAL_S = 30.0
OVERDUE_AGE_S = 20
FOLLOWER_START_S = 12.0
"""After a region's start, followers get the time later than the leader, and hear nothing before."""
FIRST_FORWARD_DELAY_S = 0.15
NO_OP_TIMEOUT_S = 2.0
"""A follower's first forward waits until it has acknowledged the new leader's no-op, or this long.

Nothing commits before that acknowledgement, so it must not queue behind a long forward.
"""


class Ingest:
    def __init__(
        self,
        peer_addresses: dict[int, int],
        raft: RaftNode,
        gateway: MeshGateway,
        state: AppliedState,
        pending: PendingReadings,
        forwarder: Forwarder,
        appender: Appender,
        log_tail: LogTail,
    ) -> None:
        self._peer_addresses = peer_addresses
        self._raft = raft
        self._gateway = gateway
        self._state = state
        self._pending = pending
        self._forwarder = forwarder
        self._appender = appender
        self._log_tail = log_tail
        self._forwarded_s = -1
        """The time of the last entry whose missing readings have been forwarded."""
        self._decoders: dict[int, ForwardDecoder] = defaultdict(ForwardDecoder)
        self._unlogged_decoder = UnloggedDecoder()
        self._forwards: dict[int, tuple[int, float]] = {}
        """Each follower's newest completed second, and when it arrived."""
        self._forward_received_at = -math.inf
        self._leadership: tuple[int, int | None] = (-1, None)
        self._handled_s = -1
        self._shared_from = math.inf
        self._forward_from = -math.inf
        self._requeue_at = math.inf
        self._is_requeue_urgent = False

    def receive_uplink(self, uplink: Uplink, log_time: float) -> None:
        """Mesh frames are many and small, so their readings are checked together, once a second."""
        self._pending.arrivals += uplink.readings
        if uplink.floors:
            self._pending.add_floors(
                uplink.floors, self._state.ledger, int(log_time) + MAX_FUTURE_S
            )

    def receive_forward(
        self, rank: int, payload: bytes, log_time: float | None, now: float
    ) -> None:
        forward = self._decoders[rank].decode(payload)
        self._forwards[rank], self._forward_received_at = (forward.time_s, now), now
        if log_time is not None:
            newest_s, ledger = int(log_time) + MAX_FUTURE_S, self._state.ledger
            self._pending.add_readings(forward.readings, ledger, newest_s)
            self._pending.add_floors(forward.floors, ledger, newest_s)

    def receive_unlogged(self, payload: bytes, log_time: float | None) -> None:
        _, readings, floors = decode_recent(payload)
        if log_time is not None:
            newest_s, ledger = int(log_time) + MAX_FUTURE_S, self._state.ledger
            self._pending.add_readings(readings, ledger, newest_s)
            self._pending.add_floors(unpack_floors(floors), ledger, newest_s)

    def receive_fresh_unlogged(self, payload: bytes, log_time: float | None) -> None:
        readings = self._unlogged_decoder.decode_readings(payload)
        if log_time is not None:
            self._pending.add_readings(readings, self._state.ledger, int(log_time) + MAX_FUTURE_S)

    def forward_unlogged(
        self, is_backup: Callable[[float], bool], log_time: float | None, now: float
    ) -> None:
        """Forward what the last entry lacks, unless that has been done."""
        raft, leader_rank = self._raft, self._raft.leader_rank
        if leader_rank is None or log_time is None or raft.is_leader or self._is_streaming():
            return
        if raft.is_caught_up and not raft.receiver.is_waiting:
            tail = self._log_tail.get_received_ranges(raft.log, raft.last_position.log_index)
            if tail is not None and tail.time_s != self._forwarded_s:
                self._forwarded_s = tail.time_s
                self._forwarder.forward_unlogged(
                    self._peer_addresses[leader_rank], tail, is_backup(now), log_time, now
                )

    def handle_session(self, rank: int) -> None:
        """A new session with the leader means that forwarded readings may have been lost."""
        self._is_requeue_urgent |= rank == self._raft.leader_rank

    def poll(self, log_time: float, now: float) -> float:
        """Forward or append the last second if it is due. Return the next deadline."""
        time_s = math.floor(log_time) - 1
        self._shared_from = min(self._shared_from, now + FOLLOWER_START_S)
        self._track_leadership(time_s, now)
        if (tail := self._appender.tail) is None:
            return self._handle_second(time_s, log_time, now)
        deadline = self._appender.poll(now)
        if not self._appender.can_append(tail, now):
            return deadline  # The end of a scoring job also causes a poll.
        return min(self._handle_second(time_s, log_time, now), self._appender.poll(now))

    def _handle_second(self, time_s: int, log_time: float, now: float) -> float:
        raft = self._raft
        ended_at = now - log_time + time_s + 1
        awaits_forwards = now - self._forward_received_at < FOLLOWER_TIMEOUT_S and raft.is_leader
        deadline_s = FORWARD_DEADLINE_S if self._is_streaming() else APPEND_DEADLINE_S
        deadline_s = FORWARDED_APPEND_DEADLINE_S if awaits_forwards else deadline_s
        if now < self._forward_from:
            return self._forward_from
        if time_s <= self._handled_s or time_s < 0:
            return ended_at + 1 + deadline_s
        if now < ended_at + deadline_s - 1e-3 and not self._is_second_complete(time_s, now):
            # A loop that stalls across the deadline must not skip the second.
            if time_s - 1 <= self._handled_s or time_s == 0:
                return ended_at + deadline_s
            time_s, ended_at = time_s - 1, ended_at - 1
        self._handled_s = time_s
        self._requeue(time_s, now)
        self._pending.add_arrivals(self._state.ledger, int(log_time) + MAX_FUTURE_S)
        if self._appender.tail is not None and raft.leadership is not None:
            is_joined = now >= self._shared_from and raft.leadership.accepts_references(now)
            self._appender.references.are_heads_shared = is_joined and not (
                awaits_forwards or any(map(self._gateway.has_unshared_heads, self._peer_addresses))
            )
            self._appender.append(self._appender.tail, time_s, now)
            self._unlogged_decoder.record_ledger(self._appender.tail)
        elif raft.leader_rank is not None and self._is_streaming():
            self._forwarder.forward(self._peer_addresses[raft.leader_rank], time_s, now)
        return ended_at + 1 + deadline_s

    def _track_leadership(self, time_s: int, now: float) -> None:
        raft = self._raft
        if self._leadership != (raft.term, raft.leader_rank):
            self._leadership = (raft.term, raft.leader_rank)
            self._appender.tail, self._is_requeue_urgent = None, True
            # A deposed leader may have jumped to a time that never committed.
            self._handled_s = min(self._handled_s - 1, time_s)
            self._forward_from = -math.inf if raft.is_leader else now + NO_OP_TIMEOUT_S
        if now < self._forward_from and raft.last_position.term == raft.term:
            self._forward_from = min(self._forward_from, now + FIRST_FORWARD_DELAY_S)
        if (
            self._appender.tail is None
            and raft.is_leader
            and (tail := self._appender.take_over(now))
        ):
            self._is_requeue_urgent, self._handled_s = True, tail.time_s
            self._unlogged_decoder.record_ledger(tail)

    def _requeue(self, time_s: int, now: float) -> None:
        """Queue held readings again: all after a disruption, else now and then the overdue ones."""
        if self._is_requeue_urgent:
            self._pending.requeue(self._state.ledger, self._appender.tail)
            self._forwarder.end_stream()
        elif now >= self._requeue_at and not self._pending.has_queued_readings:
            self._pending.requeue(self._state.ledger, self._appender.tail, time_s - OVERDUE_AGE_S)
        else:
            return
        self._is_requeue_urgent, self._requeue_at = False, now + REQUEUE_INTERVAL_S

    def _is_streaming(self) -> bool:
        rank = self._raft.leader_rank
        return (
            rank is not None and rank != self._raft.rank and self._gateway.has_unshared_heads(rank)
        )

    def _is_second_complete(self, time_s: int, now: float) -> bool:
        for completed_s, received_at in self._forwards.values():
            is_awaited = completed_s < time_s and now - received_at < FOLLOWER_TIMEOUT_S
            if is_awaited and self._raft.is_leader:
                return False
        return self._gateway.is_second_complete(time_s)
