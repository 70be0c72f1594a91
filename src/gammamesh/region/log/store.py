"""What a replica writes to its disk and reads back. `gammamesh.storage` implements it."""

import math
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol

import msgspec

from gammamesh.consensus.types import StoredState, Write
from gammamesh.model.decision import Decision
from gammamesh.model.intervals import Interval
from gammamesh.model.reading import LogPosition

SEGMENT_ENTRY_COUNT = 256
CONTEXT_S = 900
"""Readings this long before a cited interval are kept too: audits learn backgrounds from them."""


class Checkpoint(NamedTuple):
    """The applied state at `position`. `decision` is the encoded last decision."""

    position: LogPosition
    ledger_state: bytes
    engine_state: bytes
    decision: bytes | None


class Keyframe(NamedTuple):
    """The ledger after `log_index`. It ends one archive segment and starts the next.

    `span_s` holds the oldest and newest second of the readings applied since the previous
    keyframe, late ones included. It is None if there were none, and at an installed snapshot.
    """

    log_index: int
    time_s: int
    ledger_state: bytes
    span_s: Interval | None


class Segment(NamedTuple):
    """Archived log entries, with readings from `first_s` through `last_s`.

    `data` is empty once the segment has expired.
    """

    first_index: int
    last_index: int
    first_s: int
    last_s: int
    data: bytes


def create_expired_segment(first_index: int, last_index: int) -> Segment:
    return Segment(first_index, last_index, 0, -1, b"")


def encode_segment(ledger_state: bytes | None, entries: list[bytes]) -> bytes:
    """Return `Segment.data`: the ledger before the first entry, and each entry's data."""
    return msgspec.msgpack.encode((ledger_state, entries))


def decode_segment(data: bytes) -> tuple[bytes | None, list[bytes]]:
    return msgspec.msgpack.decode(data, type=tuple[bytes | None, list[bytes]])


class ArchiveGaps(NamedTuple):
    """Decision sequences and log indexes that are missing or fail their checksum, ascending."""

    sequences: tuple[Interval, ...] = ()
    log_indexes: tuple[Interval, ...] = ()


class Retention(NamedTuple):
    """`pins` hold all that was cited through log time `known_s`, from which readings age."""

    known_s: float = math.inf
    pins: Sequence[Interval] = ()


@dataclass(slots=True)
class RegionWrite:
    """One atomic durable write.

    `keyframes` are applied in order and move committed entries into the archive. A write with
    keyframes carries a `checkpoint` at the last of them, which compacts the log. With
    `raft.snapshot`, the checkpoint replaces the log; a keyframe at the applied position before it
    keeps the committed part of the old log. Readings within `pins` (in seconds) and those that
    `decisions` cite never expire. `segments` are repaired archive data. `shared_prefix` is the last
    (log_index, sequence) of the archive that is valid, if the snapshot's log has lost later ones.
    `halo_block` holds encoded halo readings and reports, kept until the next `checkpoint`.
    """

    region: int
    raft: Write | None = None
    checkpoint: Checkpoint | None = None
    keyframes: list[Keyframe] = field(default_factory=list)
    decisions: list[Decision] = field(default_factory=list)
    segments: list[Segment] = field(default_factory=list)
    pins: list[Interval] = field(default_factory=list)
    shared_prefix: tuple[int, int] | None = None
    retention: Retention = field(default_factory=Retention)
    halo_block: bytes = b""


class RegionStore(Protocol):
    """Synchronous reads of confirmed writes. A row that fails its checksum is never returned."""

    @property
    def has_failed(self) -> bool:
        """Whether a read has failed, and so returned less than is stored."""

    def load(self) -> tuple[StoredState, Checkpoint | None]: ...

    def read_decisions(self, after_sequence: int, limit: int) -> list[Decision]:
        """Return consecutive decisions from `after_sequence` + 1, up to the first missing one."""

    def read_segments(self, first_s: int, last_s: int) -> list[Segment]:
        """Return the segments that may hold readings of those seconds, in log order."""

    def list_segment_spans(self) -> list[Interval]:
        """Return (first_s, last_s) of each segment that has not expired."""

    def find_segment(self, log_indexes: Interval, cited_only: bool = False) -> Segment | None:
        """Return the newest segment, expired or not, that overlaps `log_indexes`."""

    def find_last_expired_index(self) -> int | None:
        """Return the highest log index whose segment has expired."""

    def list_pins(self, first_s: int, last_s: int) -> list[Interval]:
        """Return the cited intervals that keep readings of those seconds from expiring."""

    def read_halo_blocks(self) -> list[bytes]:
        """Return each `halo_block` since the checkpoint, oldest first."""

    def get_gaps(self) -> ArchiveGaps:
        """Return what is missing up to the checkpoint: the same object until that changes."""
