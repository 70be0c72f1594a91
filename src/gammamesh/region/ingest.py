"""Moves each second's readings from the mesh into the log.

A follower forwards a second once its mesh links have reported it. The leader appends one entry a
second, once its own links and its followers have. Deadlines bound both waits; what misses one goes
with the next second.
"""

import math
import sys

import msgspec

from gammamesh.consensus.node import RaftNode
from gammamesh.mesh.gateway import MeshGateway, Uplink
from gammamesh.model.config.radio import RadioConfig
from gammamesh.model.decision import Decision
from gammamesh.model.plan import ReplicaPlan
from gammamesh.model.reading import LOG_START, Reading
from gammamesh.model.status import ReplicaState
from gammamesh.radio.port import Priority, Radio
from gammamesh.region import messages
from gammamesh.region.entries import decode_decision_entry, encode_decision_entry, is_decision_entry
from gammamesh.region.forwarding import Forward, ForwardDecoder, ForwardEncoder
from gammamesh.region.ledger import Ledger
from gammamesh.region.pending import PendingReadings
from gammamesh.region.scoring import Scorer
from gammamesh.region.state import AppliedState
from gammamesh.wire.packed import (
    PackedReadings,
    join_readings,
    pack_readings,
)
from gammamesh.wire.reading_codec import decode_block, encode_block

FORWARD_DEADLINE_S = 0.6
APPEND_DEADLINE_S = 0.97
FOLLOWER_TIMEOUT_S = 2.5
REQUEUE_INTERVAL_S = 30.0
OVERDUE_AGE_S = 20
# A new forward stream bounds the holes that its ledgers collect.
STREAM_DURATION_S = 300.0
MAX_FUTURE_S = 3
MIN_GAP_S = 10
MIN_SAMPLE_READING_COUNT = 10

# A new leader's no-op needs an acknowledgement, which must not wait behind a long forward.
FIRST_FORWARD_DELAY_S = 0.15
MAX_FORWARD_BACKLOG_BYTES = 200
# Message sizes, as fractions of a second of the link. Backfill is added only to small ones.
MAX_FORWARD_FRACTION = 0.7
BACKFILL_FORWARD_FRACTION = 0.45
MAX_ENTRY_FRACTION = 0.85
MAX_UNAPPLIED_FRACTION = 4.0
BACKFILL_ENTRY_FRACTION = 0.7
CATCH_UP_ENTRY_FRACTION = 0.42


class Ingest:
    """`unapplied` maps the index of each entry that the scorer has seen early to (term, size).

    `first_scored_position` ends the first second that this replica scored in its last term.
    """

    def __init__(
        self,
        plan: ReplicaPlan,
        config: RadioConfig,
        peer_addresses: dict[int, int],
        radio: Radio,
        raft: RaftNode,
        gateway: MeshGateway,
        state: AppliedState,
        scorer: Scorer,
    ) -> None:
        self._region = plan.layout.region
        self._detector_count = len(plan.layout.list_owned_slots(self._region))
        self._link_bytes_per_s = config.bytes_per_s
        self._peer_addresses = peer_addresses
        self._radio = radio
        self._raft = raft
        self._gateway = gateway
        self._state = state
        self._scorer = scorer
        self.pending = PendingReadings()
        self.unapplied: dict[int, tuple[int, int]] = {}
        self.first_scored_position = LOG_START
        self._received: list[Reading] = []
        self._leadership: tuple[int, int | None] = (-1, None)
        self._tail: Ledger | None = None
        self._handled_s = -1
        self._requeue_at = self._stream_ends_at = math.inf
        self._is_requeue_urgent = False
        self._encoder = ForwardEncoder()
        self._decoders = {rank: ForwardDecoder() for rank in peer_addresses}
        self._forward_from = -math.inf
        self._forwards: dict[int, tuple[int, float]] = {}
        self._bytes_per_reading = 0.7

    def receive_uplink(self, uplink: Uplink, site_time: float) -> None:
        """Mesh frames are many and small, so their readings are checked together, once a second."""
        self._received += uplink.readings
        if uplink.floors:
            self.pending.add_floors(
                uplink.floors, self._state.ledger, int(site_time) + MAX_FUTURE_S
            )

    def receive_forward(
        self, rank: int, payload: bytes, site_time: float | None, now: float
    ) -> None:
        forward = self._decoders[rank].decode(payload)
        self._forwards[rank] = (forward.time_s, now)
        if site_time is not None:
            newest_s, ledger = int(site_time) + MAX_FUTURE_S, self._state.ledger
            self.pending.add_readings(forward.readings, ledger, newest_s)
            self.pending.add_floors(forward.floors, ledger, newest_s)

    def receive_backfill(self, payload: bytes, site_time: float | None) -> None:
        if site_time is not None:
            self.pending.add_readings(decode_block(payload), self._state.ledger, int(site_time))

    def handle_session(self, rank: int) -> None:
        """A new session with the leader means that forwarded readings may have been lost."""
        self._is_requeue_urgent |= rank == self._raft.leader_rank

    def poll(self, site_time: float, now: float) -> float:
        """Forward or append the last second if it is due. Return the next deadline."""
        raft = self._raft
        self._track_leadership(now)
        time_s = math.floor(site_time) - 1
        ended_at = now - site_time + time_s + 1
        deadline_s = APPEND_DEADLINE_S if raft.is_leader else FORWARD_DEADLINE_S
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
        received, self._received = pack_readings(self._received), []
        self.pending.add_readings(received, self._state.ledger, int(site_time) + MAX_FUTURE_S)
        if self._tail is not None:
            self._append(self._tail, time_s, now)
        elif not raft.is_leader and raft.leader_rank is not None:
            self._forward(self._peer_addresses[raft.leader_rank], time_s, now)
        return ended_at + 1 + deadline_s

    def _track_leadership(self, now: float) -> None:
        raft = self._raft
        if self._leadership != (raft.term, raft.leader_rank):
            self._leadership = (raft.term, raft.leader_rank)
            self._tail, self._is_requeue_urgent = None, True
            self._handled_s -= 1
            self._forward_from = -math.inf if raft.is_leader else now + FIRST_FORWARD_DELAY_S
        if raft.is_leader and self._tail is None and not self.unapplied:
            self._take_over(now)

    def _take_over(self, now: float) -> None:
        """Bring a copy of the ledger and the engine to the end of the log, committed or not."""
        log = self._raft.log
        if log.has_unapplied_snapshot or log.applied_index != self._state.position.log_index:
            return
        tail = self._tail = Ledger.from_state(self._state.ledger.export_state())
        for entry in log.read_entries(log.applied_index + 1, sys.maxsize):
            self.unapplied[entry.log_index] = (entry.term, len(entry.data))
            if is_decision_entry(entry.data):
                self._scorer.follow_decision(decode_decision_entry(entry.data, self._region))
            else:
                self._scorer.follow_readings(tail.apply_packed(entry.data), tail.time_s)
        self._is_requeue_urgent, self._handled_s = True, tail.time_s
        self._scorer.take_over(tail.time_s)

    def _requeue(self, time_s: int, now: float) -> None:
        """Queue held readings again: all after a disruption, else now and then the overdue ones."""
        if self._is_requeue_urgent:
            self.pending.requeue(self._state.ledger, self._tail)
            self._is_requeue_urgent, self._stream_ends_at = False, now
        elif now >= self._requeue_at and not self.pending.has_queued_readings:
            self.pending.requeue(self._state.ledger, self._tail, time_s - OVERDUE_AGE_S)
        else:
            return
        self._requeue_at = now + REQUEUE_INTERVAL_S
        if now >= self._stream_ends_at:
            self._encoder, self._stream_ends_at = ForwardEncoder(), now + STREAM_DURATION_S

    def _is_second_complete(self, time_s: int, now: float) -> bool:
        if self._raft.is_leader and any(
            completed_s < time_s and now - received_at < FOLLOWER_TIMEOUT_S
            for completed_s, received_at in self._forwards.values()
        ):
            return False
        return self._gateway.is_second_complete(time_s)

    def _forward(self, leader: int, time_s: int, now: float) -> None:
        backlog_bytes = self._radio.get_backlog_bytes(leader, Priority.BACKFILL)
        if backlog_bytes > MAX_FORWARD_BACKLOG_BYTES:
            return
        readings = self._take_fresh(time_s, MAX_FORWARD_FRACTION)
        data = self._encoder.encode(Forward(time_s, readings, self.pending.take_floors(time_s)))
        self._record_size(data, readings)
        self._radio.send(leader, messages.FORWARD + data, Priority.FRESH, now, reliable=True)
        limit = self._get_reading_limit(BACKFILL_FORWARD_FRACTION) - readings.shape[1]
        if self.pending.has_backfill and backlog_bytes == 0 and limit > 0:
            data = encode_block(self.pending.take_backfill(time_s, limit))
            self._radio.send(
                leader, messages.BACKFILL + data, Priority.BACKFILL, now, reliable=True
            )

    def _take_fresh(self, time_s: int, link_fraction: float) -> PackedReadings:
        """Never take less than a second: part of one shows a strong source at a wrong position."""
        limit = max(self._get_reading_limit(link_fraction), self._detector_count)
        return self.pending.take_fresh(time_s, limit)

    def _get_reading_limit(self, link_fraction: float) -> int:
        return int(link_fraction * self._link_bytes_per_s / self._bytes_per_reading)

    def _record_size(self, data: bytes, readings: PackedReadings) -> None:
        if (reading_count := readings.shape[1]) >= MIN_SAMPLE_READING_COUNT:
            self._bytes_per_reading += (len(data) / reading_count - self._bytes_per_reading) / 2

    def _append(self, tail: Ledger, time_s: int, now: float) -> None:
        """Append the entry of `time_s`, and its decisions directly behind it."""
        unapplied_bytes = sum(size for _, size in self.unapplied.values())
        if (
            unapplied_bytes > MAX_UNAPPLIED_FRACTION * self._link_bytes_per_s
            or time_s < tail.time_s
        ):
            return
        if tail.time_s >= 0 and time_s - tail.time_s > MIN_GAP_S:
            gap = self._scorer.monitor.declare_gap(tail.time_s + 1, time_s - 1)
            self._propose_decision(gap, tail, now)
        readings = self._take_readings(tail, time_s, unapplied_bytes, now)
        floors = [floor for floor in self.pending.take_floors(time_s) if tail.is_floor_new(*floor)]
        data = tail.append_packed(time_s, readings, floors)
        self._record_size(data, readings)
        self._propose(data, now)
        for decision in self._scorer.score(readings, time_s):
            self._propose_decision(decision, tail, now)
        if self.first_scored_position.term != self._raft.term:
            self.first_scored_position = self._raft.last_position

    def _take_readings(
        self, tail: Ledger, time_s: int, unapplied_bytes: int, now: float
    ) -> PackedReadings:
        readings = self._take_fresh(time_s, MAX_ENTRY_FRACTION)
        if self.pending.has_backfill:
            fraction = self._get_backfill_fraction(unapplied_bytes, now)
            limit = self._get_reading_limit(fraction) - readings.shape[1]
            readings = join_readings([readings, self.pending.take_backfill(time_s, limit)])
        return tail.select_awaited(readings)

    def _get_backfill_fraction(self, unapplied_bytes: int, now: float) -> float:
        """Return the entry size up to which backfill delays neither fresh counts nor a catch-up."""
        if unapplied_bytes > self._link_bytes_per_s:
            return 0
        states = self._raft.get_replica_states(now)
        is_catching_up = ReplicaState.CATCHING_UP in states
        fraction = CATCH_UP_ENTRY_FRACTION if is_catching_up else BACKFILL_ENTRY_FRACTION
        backlog_bytes = max(
            (
                self._radio.get_backlog_bytes(address, Priority.CONTROL)
                for rank, address in self._peer_addresses.items()
                if states[rank] == ReplicaState.FOLLOWER
            ),
            default=0,
        )
        return fraction - backlog_bytes / self._link_bytes_per_s

    def _propose_decision(self, decision: Decision, tail: Ledger, now: float) -> None:
        decision = msgspec.structs.replace(
            decision, log_index=self._raft.last_position.log_index, reading_total=tail.reading_total
        )
        self._propose(encode_decision_entry(decision), now)

    def _propose(self, data: bytes, now: float) -> None:
        self.unapplied[self._raft.propose(data, now)] = (self._raft.term, len(data))
