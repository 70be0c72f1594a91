"""The values that consensus exchanges with storage and with the replicated state machine."""

from collections.abc import Callable
from enum import Enum, auto
from typing import NamedTuple

from gammamesh.model.reading import LOG_START, LogPosition

Generations = tuple[int, ...]
"""How often the node of each rank has been replaced. Empty if none has."""


class Entry(NamedTuple):
    """A log entry. Empty `data` is a leader's no-op."""

    log_index: int
    term: int
    data: bytes


class Snapshot(NamedTuple):
    """The state machine after it has applied the entry at `position`."""

    position: LogPosition
    data: bytes


class StoredState(NamedTuple):
    """What a disk holds. `entries` follow `snapshot_position` without gaps.

    No vote is stored: each term has one possible candidate, the replica of rank
    `term % replica_count`. `is_incomplete` is set if the disk was found empty or restored from a
    backup, until its log has caught up: it may lack entries that the replica has acknowledged.
    """

    term: int
    snapshot_position: LogPosition
    entries: list[Entry]
    commit_index: int = 0
    is_incomplete: bool = False
    generations: Generations = ()

    def get_last_position(self) -> LogPosition:
        if not self.entries:
            return self.snapshot_position
        return LogPosition(self.entries[-1].term, self.entries[-1].log_index)


class Write(NamedTuple):
    """One atomic durable write.

    `snapshot` replaces the whole log. `entries` then replace everything from
    `entries[0].log_index` on. `term` is None if unchanged. `commit_index` is stored so that a
    restarted replica applies, and so archives, its entries before a snapshot can replace them.
    `is_incomplete` and `generations` are as in `StoredState`.
    """

    term: int | None
    snapshot: Snapshot | None
    entries: list[Entry]
    commit_index: int = 0
    is_incomplete: bool = False
    generations: Generations = ()


class LogGap(NamedTuple):
    """Why a replica elects no leader: a commit through `term` may be missing.

    The peers of `silent_ranks` may hold it. `is_first_start` if no log or witness knows any entry.
    """

    term: int
    silent_ranks: tuple[int, ...]
    is_first_start: bool


class Delivery(Enum):
    """How the radio should send a message. Safety never depends on that, only efficiency."""

    DATAGRAM = auto()
    """Urgent, and sent once: a timer or the next entry repeats it."""
    RELIABLE = auto()
    """Urgent, and repeated by the radio: a repair, or an entry that spans several frames."""
    BULK = auto()
    """Reliable, and mostly in idle air time."""


GetBacklogBytes = Callable[[int, Delivery], int]
"""Returns the bytes that the radio will send before a new message to that rank."""


class Outgoing(NamedTuple):
    """A message that is transmitted once, for all of `peer_ranks`."""

    peer_ranks: tuple[int, ...]
    payload: bytes
    delivery: Delivery


def create_empty_state() -> StoredState:
    return StoredState(0, LOG_START, [])
