"""The production `RaftNode` as a finite automaton with numbered states and cached transitions.

Time is abstracted away: the clock stands still, and the search fires each timer event whenever it
likes. Every pre-vote succeeds, followers forget their leader and commit index at once, and a leader
may broadcast any entry again; these only add behaviours. So does a peer that sends any entry of its
log without a request for it. A reference is rebuilt at any time,
rightly or wrongly. Writes are durable at once: losing them is a special case of an old disk.
Snapshots and the short wire form are left to the randomized tests.
"""

import math
import pickle
from collections.abc import Callable, Hashable
from enum import Enum, auto
from typing import Any, NamedTuple

from gammamesh.consensus.leader import Leadership
from gammamesh.consensus.limits import SizeLimits
from gammamesh.consensus.messages import (
    FetchReply,
    Payload,
    Status,
    compute_entry_digest,
    encode_message,
)
from gammamesh.consensus.node import RaftNode, Role
from gammamesh.consensus.types import Delivery, Entry, Snapshot, StoredState
from gammamesh.model.reading import LOG_START, LogPosition

REPLICA_COUNT = 3
NOW = 0.0
AFTER_EVERY_TIMEOUT = 1000.0
ONE_ENTRY_PER_MESSAGE = SizeLimits(message_bytes=1, backlog_bytes=0, datagram_bytes=0)
PROPOSED_DATA, WRONG_DATA = b"data", b"wrong"
PRE_VOTE_GRANT = encode_message(Status(0, 0, LOG_START, True, False, True))
IGNORED_ATTRIBUTES = frozenset(
    {
        "_log",
        "_end_offsets",
        "_snapshots",
        "_rebuild_entry",
        "size_limits",
        "_size_limits",
    }  # Aliases and constants.
    | {
        "confirmed_write_count",
        "_retry_count",
        "_last_vote",
        "_leader_commit_index",
    }  # Counters for timers.
    | {"_undurable_commits"}  # Empty, because writes are durable at once.
    | {"confirmed_round", "is_caught_up", "log_gap"}  # Outputs.
    | {"received_index", "_sent_index_at_commit"}  # Inputs of `confirmed_round` alone.
    | {"_fetch_client", "_fetch_server", "_hint_index", "joined_at"}  # See `build_fetch_replies`.
    | {"next_index", "_next_index", "_first_index", "_last_index"}  # Flow control.
    | {
        "is_synchronized",
        "_has_matched",
        "_references",
        "held_index",
        "_data_index",
        "_reliable_indexes",
        "_refused_index",
        "last_probe",
    }
)


class Event(Enum):
    RECEIVE = auto()
    SESSION = auto()
    WITNESS = auto()
    TIMEOUT = auto()
    EVALUATE_POLL = auto()
    SEND_REQUESTS = auto()
    SEND_APPEND = auto()
    PROPOSE = auto()
    REBUILD = auto()


class Disk(NamedTuple):
    term: int
    entries: tuple[Entry, ...]


EMPTY_DISK = Disk(0, ())


class Transition(NamedTuple):
    """`outputs` holds (peer ranks, payload). `committed` is the log prefix applied, if it grew."""

    state: int
    outputs: tuple[tuple[tuple[int, ...], bytes], ...]
    committed: tuple[Entry, ...]


def refuse_snapshot() -> Snapshot:
    raise AssertionError("a replica holds a committed entry that the leader lacks")


class Rebuilder:
    """A `RebuildEntry` that has a result only during a `REBUILD` event."""

    def __init__(self) -> None:
        self.data: bytes | None = None

    def __call__(self, log_index: int, reference: bytes) -> bytes | None:
        return self.data


def build_fingerprint(value: Any) -> Hashable:
    """Return a value that is equal for nodes that differ only in timers and counters."""
    if isinstance(value, float):
        return value == -math.inf
    if isinstance(value, dict):
        return frozenset(
            (key, build_fingerprint(item))
            for key, item in value.items()
            if key not in IGNORED_ATTRIBUTES
        )
    if isinstance(value, Status):  # Recovery reads no other field once every timeout has passed.
        return value.last, value.has_leader, value.commit_bound
    if isinstance(value, list):
        return tuple(value)
    if isinstance(value, Enum | type) or not hasattr(value, "__dict__"):
        return (value,)
    return build_fingerprint(vars(value))


class Automaton:
    """`nodes[state]` must not be changed. `mutate` alters each started node, to plant a bug.

    Poll ids only tell delayed answers from fresh ones. Without `has_poll_ids` they stay 0. Without
    `has_fetches`, a follower forgets the position that would confirm a fetched entry.
    """

    def __init__(
        self, mutate: Callable[[RaftNode], None] | None, has_poll_ids: bool, has_fetches: bool
    ) -> None:
        self.nodes: list[RaftNode] = []
        self._has_poll_ids = has_poll_ids
        self._has_fetches = has_fetches
        self._mutate = mutate
        self._states: dict[Hashable, int] = {}
        self._start_states: dict[tuple[int, Disk], int] = {}
        self._transitions: dict[tuple[int, Event, Hashable], Transition] = {}

    def start(self, rank: int, disk: Disk) -> int:
        if (rank, disk) not in self._start_states:
            stored = StoredState(disk.term, LOG_START, list(disk.entries))
            node = RaftNode(
                rank,
                REPLICA_COUNT,
                stored,
                NOW,
                refuse_snapshot,
                ONE_ENTRY_PER_MESSAGE,
                (),
                Rebuilder(),
            )
            if self._mutate is not None:
                self._mutate(node)
            self._start_states[rank, disk] = self._intern(node)
        return self._start_states[rank, disk]

    def read_disk(self, state: int) -> Disk:
        log = self.nodes[state].log
        return Disk(log.term, tuple(log.read_entries(1, 1 << 30)))

    def build_fetch_replies(self, state: int) -> list[bytes]:
        """Return a reply for each entry of the log. Requests only choose among these."""
        log = self.nodes[state].log
        return [
            encode_message(FetchReply(log.get_position(log_index - 1), term, (data,)))
            for log_index, term, data in self.read_disk(state).entries
        ]

    def step(self, state: int, event: Event, argument: Hashable = None) -> Transition:
        key = (state, event, argument)
        transition = self._transitions.get(key)
        if transition is None:
            transition = self._transitions[key] = self._run_event(state, event, argument)
        return transition

    def _intern(self, node: RaftNode) -> int:
        node.recovery.poll_id *= self._has_poll_ids
        if not self._has_fetches:
            node.receiver._leader_last = None
        state = self._states.setdefault(build_fingerprint(node), len(self.nodes))
        if state == len(self.nodes):
            self.nodes.append(node)
        return state

    def _run_event(self, state: int, event: Event, argument: Any) -> Transition:
        node: RaftNode = pickle.loads(pickle.dumps(self.nodes[state]))
        _apply_event(node, event, argument)
        if node.take_write() is not None:
            node.confirm_write(NOW)
        open_delivery = Delivery.DATAGRAM if event is Event.SEND_APPEND else None
        outputs = node.take_messages(NOW, lambda _, delivery: delivery is not open_delivery)
        has_applied = bool(node.take_committed())
        committed = node.log.read_entries(1, 1 << 30)[: node.log.applied_index * has_applied]
        if not node.is_leader:
            node.leader_rank, node.log.commit_index, node.log.applied_index = None, 0, 0
        return Transition(self._intern(node), tuple(item[:2] for item in outputs), tuple(committed))


def _apply_event(node: RaftNode, event: Event, argument: Any) -> None:
    match event:
        case Event.RECEIVE:
            node.receive(argument[0], argument[1], NOW)
        case Event.SESSION:
            node.handle_session(argument, NOW)
        case Event.WITNESS:
            node.observe_witness(LogPosition(*argument), NOW)
            node.mark_witnesses_polled(NOW)
        case Event.TIMEOUT if node.is_leader:
            node.resign(NOW)
        case Event.TIMEOUT:
            node.start_pre_vote(NOW)
            if node.role is Role.PRE_CANDIDATE:
                node.receive((node.rank + 1) % REPLICA_COUNT, PRE_VOTE_GRANT, NOW)
        case Event.EVALUATE_POLL if node.recovery.is_polling:
            node.evaluate_poll(AFTER_EVERY_TIMEOUT)
        case Event.SEND_REQUESTS if node.role is Role.CANDIDATE or node.recovery.is_polling:
            node.send_requests(AFTER_EVERY_TIMEOUT)
            node.recovery._refreshed_at = NOW
        case Event.SEND_APPEND if node.leadership is not None:
            _prepare_broadcast(node.leadership, *argument)
        case Event.PROPOSE:
            node.propose(PROPOSED_DATA, NOW)
        case Event.REBUILD:
            rebuilder: Any = node.receiver._rebuild_entry
            rebuilder.data = argument
            node.retry_references()
            rebuilder.data = None


def _prepare_broadcast(leadership: Leadership, previous_index: int, is_reference: bool) -> None:
    """A repair is the same message as a broadcast that reaches one follower."""
    leadership.next_index, leadership.heartbeat_deadline = previous_index + 1, NOW
    for stream in leadership.streams.values():
        stream.cancel()
    leadership._references.clear()
    if is_reference:
        reference = Payload(b"", compute_entry_digest(PROPOSED_DATA))
        leadership._references[previous_index + 1] = reference
