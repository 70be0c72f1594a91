"""Chooses the replica through which a query goes to a detector."""

from msgspec.structs import replace

from gammamesh.desk.link.status import RegionStatus
from gammamesh.model.status import ReplicaState
from gammamesh.protocol.codec.desk_messages import DetectorQuery, encode_message
from gammamesh.protocol.link.port import Priority, Radio

UNANSWERED_S = 5.0
"""A slot's next query goes to another replica once one has been unanswered this long."""


class QuerySender:
    """The queries to one region. The caller repeats those that get no answer."""

    def __init__(self, radio: Radio, addresses: list[int]) -> None:
        self._radio = radio
        self._addresses = addresses
        self._down_ranks: set[int] = set()
        self._ranks: dict[int, int] = {}
        self._unanswered_times: dict[int, float] = {}

    def send_query(self, slot: int, data: bytes, status: RegionStatus, now: float) -> None:
        """Start with a follower, whose transmitter is less busy."""
        rank = self._ranks.get(slot, (status.leader_rank or 0) + 1)
        states = status.health.replica_states if status.health else ()
        self._down_ranks = {i for i, state in enumerate(states) if state is ReplicaState.DOWN}
        if now > self._unanswered_times.setdefault(slot, now) + UNANSWERED_S:
            rank, self._unanswered_times[slot] = rank + 1, now
        self._send(rank, DetectorQuery(slot, data), now)

    def receive_refusal(self, rank: int, query: DetectorQuery, now: float) -> None:
        if query.slot in self._ranks and query.refusal_count + 1 < len(self._addresses):
            self._send(rank + 1, replace(query, refusal_count=query.refusal_count + 1), now)

    def observe_answer(self, rank: int, slot: int) -> None:
        if self._unanswered_times.pop(slot, None) is not None:
            self._ranks[slot] = rank

    def _send(self, rank: int, query: DetectorQuery, now: float) -> None:
        ranks = [(rank + step) % len(self._addresses) for step in range(len(self._addresses))]
        rank = self._ranks[query.slot] = min(ranks, key=self._down_ranks.__contains__)
        self._radio.send(self._addresses[rank], encode_message(query), Priority.REPAIR, now)
