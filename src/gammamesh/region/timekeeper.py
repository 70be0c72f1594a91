"""Keeps a replica's clock in step with its peers and its log."""

from collections.abc import Callable

from gammamesh.consensus.node import RaftNode
from gammamesh.protocol.link.port import Radio
from gammamesh.region.appender import Appender
from gammamesh.region.clock import ReplicaClock
from gammamesh.region.clock_exchange import ClockExchange
from gammamesh.region.state import AppliedState


class Timekeeper:
    def __init__(
        self,
        peer_addresses: dict[int, int],
        radio: Radio,
        raft: RaftNode,
        state: AppliedState,
        appender: Appender,
        read_clock: Callable[[float], float],
        now: float,
    ) -> None:
        self.clock = ReplicaClock(len(peer_addresses) + 1, read_clock, now)
        self.exchange = ClockExchange(peer_addresses, radio, self.clock, read_clock)
        self._raft = raft
        self._state = state
        self._appender = appender
        self._ranks = list(peer_addresses)
        self._bad_clock_ranks: list[int] = []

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
        if (step_s := self.clock.update(is_leader, now)) and tail is not None:
            self.clock.finish_step(self._appender.step_time(tail, step_s, now), now)
        self.exchange.poll(now)
