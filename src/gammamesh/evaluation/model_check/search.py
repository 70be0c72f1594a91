"""Breadth-first search of every interleaving of messages, timers, restarts and disk rollbacks."""

import math
from collections import deque
from collections.abc import Callable, Hashable, Iterator
from typing import NamedTuple

from gammamesh.consensus.limits import WITNESS_TERM_JUMP
from gammamesh.consensus.messages import decode_message
from gammamesh.consensus.node import RaftNode
from gammamesh.consensus.types import Entry
from gammamesh.evaluation.model_check.automaton import (
    EMPTY_DISK,
    PROPOSED_DATA,
    REPLICA_COUNT,
    WRONG_DATA,
    Automaton,
    Disk,
    Event,
)
from gammamesh.model.reading import LOG_START, LogPosition

RANKS = range(REPLICA_COUNT)
FIRST_LEADER = 1


class Bounds(NamedTuple):
    """The search starts with rank 1 elected in term 1 and its no-op not yet sent.

    `max_term` does not count the jump of a witness recovery. A message arrives at once or is
    lost, and `delayed_count` at a time may stay under way for any time. Timers repeat messages.
    `rollback_count` of the `restart_count` restarts may find an empty disk or any earlier
    state of it. Witnesses report the highest commit if there can be a rollback, else nothing.
    A broadcast reaches any of its addressees. With `has_references`, a proposed entry may also go
    by reference. With `has_fetches`, a replica that does not lead may send any of its entries.
    `max_depth` counts transitions, each of which may include a request and its answers.
    """

    max_term: int
    delayed_count: int
    restart_count: int
    rollback_count: int = 0
    proposal_count: int = 0
    has_witnesses: bool = False
    max_poll_id: int = 3
    max_depth: float = math.inf
    has_references: bool = False
    has_fetches: bool = False


class Faults(NamedTuple):
    """`broken_links` holds the rank pairs without a session since one of them restarted."""

    restart_count: int = 0
    rollback_count: int = 0
    proposal_count: int = 0
    backup: tuple[int, Disk] | None = None
    broken_links: frozenset[tuple[int, int]] = frozenset()


Packet = tuple[int, int, bytes]
"""(sender, receiver, payload)."""


class State(NamedTuple):
    nodes: tuple[int, ...]
    packets: tuple[Packet, ...]
    faults: Faults
    committed: tuple[Entry, ...]


class Result(NamedTuple):
    """`trace` is a shortest path to `violation`."""

    state_count: int
    violation: str | None = None
    trace: tuple[str, ...] = ()


Label = tuple[tuple[int, Event | str, Hashable], ...]
"""The (rank, event, argument) of each step of a transition."""
Successors = Iterator[tuple[Label, State]]


def get_link(rank: int, peer: int) -> tuple[int, int]:
    return (rank, peer) if rank < peer else (peer, rank)


def get_commit_position(state: State) -> LogPosition:
    if not state.committed:
        return LOG_START
    return LogPosition(state.committed[-1].term, state.committed[-1].log_index)


class Search:
    """Checks that commits agree, and that each leader holds the commits of earlier terms."""

    def __init__(self, bounds: Bounds, mutate: Callable[[RaftNode], None] | None = None) -> None:
        self._bounds = bounds
        self._automaton = Automaton(mutate, bounds.delayed_count > 0, bounds.has_fetches)
        self._is_in_bounds: list[bool] = []

    def run(self) -> Result:
        initial = self._build_initial_state()
        parents: dict[State, State | None] = {initial: None}
        queue = deque([(initial, 0)])
        while queue:
            state, depth = queue.popleft()
            if depth >= self._bounds.max_depth:
                break
            for _, successor in self._list_successors(state):
                if successor not in parents:
                    parents[successor] = state
                    if violation := self._find_violation(successor):
                        return Result(
                            len(parents), violation, self._build_trace(parents, successor)
                        )
                    queue.append((successor, depth + 1))
        return Result(len(parents))

    def _build_initial_state(self) -> State:
        automaton = self._automaton
        nodes = [automaton.start(rank, EMPTY_DISK) for rank in RANKS]

        def run_to_completion(rank: int, event: Event, argument: Hashable = None) -> None:
            nodes[rank], outputs, _ = automaton.step(nodes[rank], event, argument)
            for peers, payload in outputs:
                for peer in peers:
                    run_to_completion(peer, Event.RECEIVE, (rank, payload))

        for rank in RANKS:
            run_to_completion(rank, Event.SEND_REQUESTS)
            run_to_completion(rank, Event.EVALUATE_POLL)
        for event in (Event.TIMEOUT, Event.SEND_REQUESTS):
            run_to_completion(FIRST_LEADER, event)
        return State(tuple(nodes), (), Faults(), ())

    def _find_violation(self, state: State) -> str | None:
        commit = get_commit_position(state)
        if commit.log_index != len(state.committed):
            return f"two entries are committed at one index: {state.committed}"
        for node in (self._automaton.nodes[index] for index in state.nodes):
            if node.is_leader and node.term >= commit.term and not node.log.contains(commit):
                return f"rank {node.rank} leads term {node.term} without the committed {commit}"
        return None

    def _list_successors(self, state: State) -> Successors:
        for index, (sender, receiver, payload) in enumerate(state.packets):
            rest = state._replace(packets=state.packets[:index] + state.packets[index + 1 :])
            yield ((receiver, "LOSE", (sender, payload)),), rest
            yield from self._step(rest, receiver, Event.RECEIVE, (sender, payload))
        for rank in RANKS:
            yield from self._list_timer_events(state, rank)
            yield from self._list_faults(state, rank)
        for link in state.faults.broken_links:
            yield ((link[0], Event.SESSION, link[1]),), self._open_session(state, link)

    def _list_timer_events(self, state: State, rank: int) -> Successors:
        node, faults = self._automaton.nodes[state.nodes[rank]], state.faults
        yield from self._step(state, rank, Event.TIMEOUT)
        if node.leadership is not None:
            first_index = min(stream.match_index for stream in node.leadership.streams.values())
            for index in range(first_index, node.last_position.log_index + 1):
                yield from self._step(state, rank, Event.SEND_APPEND, (index, False))
                has_data = any(entry.data for entry in node.log.read_entries(index + 1, 0))
                if has_data and self._bounds.has_references:
                    yield from self._step(state, rank, Event.SEND_APPEND, (index, True))
            if faults.proposal_count < self._bounds.proposal_count:
                faults = faults._replace(proposal_count=faults.proposal_count + 1)
                yield from self._step(state._replace(faults=faults), rank, Event.PROPOSE)
            return
        yield from self._step(state, rank, Event.SEND_REQUESTS)
        if self._bounds.has_fetches:
            peers = tuple(peer for peer in RANKS if peer != rank)
            for reply in self._automaton.build_fetch_replies(state.nodes[rank]):
                yield from self._deliver(state, (), rank, peers, reply)
        if node.receiver.is_waiting and self._bounds.has_references:
            for data in (PROPOSED_DATA, WRONG_DATA):
                yield from self._step(state, rank, Event.REBUILD, data)
        if node.recovery.is_polling:
            yield from self._step(state, rank, Event.EVALUATE_POLL)
            if (position := self._poll_witnesses(state, rank)) is not None:
                yield from self._step(state, rank, Event.WITNESS, position)

    def _poll_witnesses(self, state: State, rank: int) -> LogPosition | None:
        """After a rollback, witnesses report once the forgotten acks can commit nothing more."""
        if not self._bounds.has_witnesses:
            return None
        if not state.faults.rollback_count:
            return LOG_START
        for peer, index in enumerate(state.nodes):
            is_unaware = get_link(rank, peer) in state.faults.broken_links
            if is_unaware and self._automaton.nodes[index].is_leader:
                return None
        return get_commit_position(state)

    def _list_faults(self, state: State, rank: int) -> Successors:
        faults, bounds = state.faults, self._bounds
        if faults.restart_count == bounds.restart_count:
            return
        disk = self._automaton.read_disk(state.nodes[rank])
        faults = faults._replace(restart_count=faults.restart_count + 1)
        if bounds.restart_count - faults.restart_count >= (
            bounds.rollback_count - faults.rollback_count
        ):
            yield self._restart(state, rank, disk, faults)
        if faults.rollback_count < bounds.rollback_count:
            backup = faults.backup
            faults = faults._replace(rollback_count=faults.rollback_count + 1, backup=None)
            if backup is None:
                yield self._restart(state, rank, EMPTY_DISK, faults)
                backed_up = state._replace(faults=state.faults._replace(backup=(rank, disk)))
                yield ((rank, "BACK_UP", disk),), backed_up
            elif backup[0] == rank:
                yield self._restart(state, rank, backup[1], faults)

    def _restart(self, state: State, rank: int, disk: Disk, faults: Faults) -> tuple[Label, State]:
        """Packets of the earlier incarnation stay deliverable until the next session."""
        links = {get_link(rank, peer) for peer in RANKS if peer != rank}
        nodes = (*state.nodes[:rank], self._automaton.start(rank, disk), *state.nodes[rank + 1 :])
        packets = tuple(packet for packet in state.packets if packet[1] != rank)
        faults = faults._replace(broken_links=faults.broken_links | links)
        return ((rank, "RESTART", disk),), State(nodes, packets, faults, state.committed)

    def _open_session(self, state: State, link: tuple[int, int]) -> State:
        nodes = list(state.nodes)
        for rank, peer in (link, link[::-1]):
            nodes[rank] = self._automaton.step(nodes[rank], Event.SESSION, peer).state
        packets = tuple(packet for packet in state.packets if get_link(*packet[:2]) != link)
        faults = state.faults._replace(broken_links=state.faults.broken_links - {link})
        return State(tuple(nodes), packets, faults, state.committed)

    def _step(self, state: State, rank: int, event: Event, argument: Hashable = None) -> Successors:
        """Yield the results of one event: its messages lost, or one delivered or delayed.

        Any message can be sent again, so one addressee at a time covers every subset of them.
        """
        node, outputs, committed = self._automaton.step(state.nodes[rank], event, argument)
        if not self._check_bounds(node):
            return
        label = ((rank, event, argument),)
        nodes = (*state.nodes[:rank], node, *state.nodes[rank + 1 :])
        committed = state.committed + tuple(e for e in committed if e not in state.committed)
        state = State(nodes, state.packets, state.faults, committed)
        yield label, state
        for peers, payload in outputs:
            yield from self._deliver(state, label, rank, peers, payload)

    def _deliver(
        self, state: State, label: Label, rank: int, peers: tuple[int, ...], payload: bytes
    ) -> Successors:
        for peer in peers:
            if get_link(rank, peer) in state.faults.broken_links:
                continue
            for steps, successor in self._step(state, peer, Event.RECEIVE, (rank, payload)):
                yield label + steps, successor
            if len(state.packets) < self._bounds.delayed_count:
                packets = tuple(sorted((*state.packets, (rank, peer, payload))))
                yield label, state._replace(packets=packets)

    def _check_bounds(self, state: int) -> bool:
        bounds = self._bounds
        while len(self._is_in_bounds) <= state:
            node = self._automaton.nodes[len(self._is_in_bounds)]
            self._is_in_bounds.append(
                node.term % WITNESS_TERM_JUMP <= bounds.max_term
                and node.recovery.poll_id <= bounds.max_poll_id
            )
        return self._is_in_bounds[state]

    def _build_trace(self, parents: dict[State, State | None], state: State) -> tuple[str, ...]:
        steps: list[str] = []
        while (parent := parents[state]) is not None:
            successors = self._list_successors(parent)
            label = next(label for label, successor in successors if successor == state)
            steps[:0] = [format_step(*step) for step in label]
            state = parent
        return tuple(steps)


def format_step(rank: int, event: Event | str, argument: Hashable) -> str:
    if isinstance(argument, tuple) and isinstance(argument[1], bytes):
        argument = f"{decode_message(argument[1])} from rank {argument[0]}"
    name = event.name if isinstance(event, Event) else event
    return f"rank {rank}: {name} {'' if argument is None else argument}".rstrip()
