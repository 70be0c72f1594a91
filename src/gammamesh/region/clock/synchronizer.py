"""Keeps a replica's clock in step with its peers and its log."""

import math
from collections.abc import Callable

from gammamesh.consensus.node import RaftNode
from gammamesh.protocol.link.port import Radio
from gammamesh.protocol.mesh.gateway import MeshGateway
from gammamesh.region.clock.exchange import ClockExchange
from gammamesh.region.clock.log_clock import MIN_WITNESS_LEAD_S, ReplicaClock
from gammamesh.region.clock.timeline import Correction
from gammamesh.region.ingest.appender import Appender
from gammamesh.region.log.entries import encode_correction_entry
from gammamesh.region.log.state import AppliedState

WITNESS_TIMEOUT_S = 8.0
"""After its start, a leader without a time waits this long to hear from a detector and a desk."""
LAST_DESK_TIMEOUT_S = 14.0
"""Replaces it while only desks without a log time have answered. It covers two lost polls."""


class ClockSynchronizer:
    def __init__(
        self,
        peer_addresses: dict[int, int],
        radio: Radio,
        raft: RaftNode,
        state: AppliedState,
        appender: Appender,
        gateway: MeshGateway,
        read_clock: Callable[[float], float],
        now: float,
    ) -> None:
        self.clock = ReplicaClock(len(peer_addresses) + 1, read_clock, now)
        self.exchange = ClockExchange(raft.rank, peer_addresses, radio, self.clock, read_clock)
        self.has_all_desk_times = False
        self._raft = raft
        self._state = state
        self._appender = appender
        self._gateway = gateway
        self._started_at = now
        self._ranks = list(peer_addresses)
        self._bad_clock_ranks: list[int] = []

    def handle_session(self, rank: int) -> None:
        self.clock.drift.forget_peer(rank)
        self.exchange.request_sample(rank)

    def observe_log(self, now: float) -> None:
        """Call after entries are applied. A follower without a time asks the leader at once."""
        ledger = self._state.ledger
        self.clock.observe_log(ledger.time_s, ledger.timeline.correction_s, now)
        if self.clock.offset_s is None and self._raft.leader_rank is not None:
            self.exchange.request_sample(self._raft.leader_rank)

    def poll(self, bad_clock_ranks: list[int], now: float) -> None:
        """Adjust the clock. A change of `bad_clock_ranks` has all clocks measured again."""
        raft, ledger, tail = self._raft, self._state.ledger, self._appender.tail
        if bad_clock_ranks != self._bad_clock_ranks:
            self._bad_clock_ranks = bad_clock_ranks
            for rank in self._ranks:
                self.exchange.request_sample(rank)
        self.clock.observe_log(ledger.time_s, ledger.timeline.correction_s, now)
        # Only a leader that has applied its whole log knows the correction.
        is_leader = raft.is_leader and self._state.position.term == raft.term
        if is_leader and self.clock.offset_s is None:
            is_leader = self._prepare_start(now)
        if (step_s := self.clock.update(is_leader, now)) and tail is not None:
            self.clock.finish_step(self._appender.step_time(tail, step_s, now), now)
        self.exchange.poll(raft.leader_rank, now)

    def _prepare_start(self, now: float) -> bool:
        """Pass the detectors' time to the clock. Return whether the leader may start a time."""
        raft, ledger, mesh_time = self._raft, self._state.ledger, self._gateway.get_mesh_time(now)
        desk_time = self.clock.desk_time
        has_witnesses = self._gateway.has_solicitation and desk_time is not None
        timeout_s = WITNESS_TIMEOUT_S
        if has_witnesses and desk_time is not None and mesh_time is None and ledger.time_s >= 0:
            # A desk that has restarted too may answer before one that has kept the log time.
            has_witnesses = self.has_all_desk_times or desk_time.log_offset_s > -math.inf
            timeout_s = LAST_DESK_TIMEOUT_S
        if not has_witnesses and now - self._started_at < timeout_s:
            return False
        if mesh_time is None:
            return True
        self.clock.mesh_offset_s, correction_s = mesh_time
        lost_s = correction_s - ledger.timeline.correction_s
        if lost_s < MIN_WITNESS_LEAD_S:
            return True
        # A log gap has lost a correction. It is logged again before any time that depends on it.
        if self._state.position == raft.last_position:
            correction = Correction(ledger.time_s + 1, correction_s, correction_s)
            raft.propose(encode_correction_entry(correction), now)
        return False
