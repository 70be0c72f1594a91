"""The replicated state machine: what the committed log amounts to, and its durable copies."""

import zlib
from dataclasses import dataclass, field

import msgspec

from gammamesh.consensus.types import Entry, Snapshot
from gammamesh.engine.monitor import REPLAY_WINDOW_S
from gammamesh.model.decision import Decision
from gammamesh.model.intervals import Interval
from gammamesh.model.reading import LOG_START, LogPosition, Reading
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from gammamesh.protocol.codec.packed import (
    NO_READINGS,
    TIME_MASK,
    PackedReadings,
    extend_span,
    pack_readings,
)
from gammamesh.region.archive import decode_entries, read_archived_readings, sort_distinct
from gammamesh.region.entries import decode_decision_entry, is_decision_entry
from gammamesh.region.ledger import Ledger
from gammamesh.region.scoring import FOLLOWER_LAG_S, FOLLOWER_PERIOD_S, Scorer
from gammamesh.region.store import (
    SEGMENT_ENTRY_COUNT,
    Checkpoint,
    Keyframe,
    RegionStore,
    RegionWrite,
)

SnapshotFields = tuple[bytes, bytes, bytes | None]

SNAPSHOT_ENGINE_AGE_S = 16
"""A snapshot's receiver lacks the earlier readings, so it gets a recent engine state."""


@dataclass(slots=True)
class _RecentSegment:
    """Reading entries after a keyframe. `span_s` holds their oldest and newest second."""

    ledger_state: bytes
    entries: list[bytes] = field(default_factory=list)
    span_s: Interval | None = None


class AppliedState:
    """`write` collects what has to be stored; the replica takes it."""

    position: LogPosition
    ledger: Ledger
    last_decision: Decision | None

    def __init__(
        self,
        region: int,
        store: RegionStore,
        scorer: Scorer,
        checkpoint: Checkpoint | None,
        calibration: bytes | None,
    ) -> None:
        self._region = region
        self._store = store
        self._scorer = scorer
        self.write: RegionWrite | None = None
        self._load(checkpoint or Checkpoint(LOG_START, b"", calibration or b"", None))

    def get_write(self) -> RegionWrite:
        if self.write is None:
            self.write = RegionWrite(self._region)
        return self.write

    def apply_entry(self, entry: Entry) -> PackedReadings:
        """Apply a committed entry and return its readings."""
        self.position = LogPosition(entry.term, entry.log_index)
        if is_decision_entry(entry.data):
            self.last_decision = decode_decision_entry(entry.data, self._region)
            self.get_write().decisions.append(self.last_decision)
            return NO_READINGS
        readings = self.ledger.apply_packed(entry.data)
        segment = self._recent_segments[-1]
        segment.entries.append(entry.data)
        if readings.size:
            segment.span_s = extend_span(readings, *(segment.span_s or (TIME_MASK, 0)))
        return readings

    def checkpoint_if_due(self) -> None:
        """Call after the scorer has taken the entry at `position`."""
        if self.position.log_index % SEGMENT_ENTRY_COUNT == 0:
            self._write_checkpoint(Checkpoint(self.position, *self._export_fields(REPLAY_WINDOW_S)))

    def make_snapshot(self) -> Snapshot:
        fields = self._export_fields(SNAPSHOT_ENGINE_AGE_S)
        return Snapshot(self.position, zlib.compress(msgspec.msgpack.encode(fields)))

    def install_snapshot(self, snapshot: Snapshot) -> None:
        fields = msgspec.msgpack.decode(zlib.decompress(snapshot.data), type=SnapshotFields)
        if self._checkpoint.position.log_index < self.position.log_index:
            self._write_keyframe(self.ledger.export_state())
        self._load(Checkpoint(snapshot.position, *fields))
        self._write_checkpoint(self._checkpoint)

    def restore_engine(self) -> None:
        """Rebuild the engine from the last checkpoint and the committed readings."""
        state_time_s = self._checkpoint_time_s - FOLLOWER_LAG_S - FOLLOWER_PERIOD_S
        first_s = max(state_time_s - REPLAY_WINDOW_S, 0)
        readings = pack_readings(self.read_readings(first_s, self.ledger.time_s))
        state = self._checkpoint.engine_state or None
        self._scorer.restore(state, self.last_decision, readings, self.ledger.time_s)

    def read_readings(self, first_s: int, last_s: int) -> list[Reading]:
        """Return the committed readings of those seconds that this replica holds, sorted."""
        readings = read_archived_readings(self._store, first_s, last_s)
        for segment in self._recent_segments:
            if segment.span_s and segment.span_s[0] <= last_s and first_s <= segment.span_s[1]:
                readings += decode_entries(segment.ledger_state, segment.entries, first_s, last_s)
        return sort_distinct(readings)

    def _load(self, checkpoint: Checkpoint) -> None:
        self.position = checkpoint.position
        self.ledger = Ledger.from_state(checkpoint.ledger_state)
        self.last_decision = None
        if checkpoint.decision is not None:
            self.last_decision = decode_decision(checkpoint.decision, self._region)
        self._checkpoint, self._checkpoint_time_s = checkpoint, self.ledger.time_s
        # The open segment and the one before, whose move to the archive may not be durable yet.
        self._recent_segments = [_RecentSegment(checkpoint.ledger_state)]
        self.restore_engine()

    def _export_fields(self, engine_age_s: int) -> SnapshotFields:
        decision = None if self.last_decision is None else encode_decision(self.last_decision)
        return self.ledger.export_state(), self._scorer.monitor.export_state(engine_age_s), decision

    def _write_checkpoint(self, checkpoint: Checkpoint) -> None:
        self._checkpoint, self._checkpoint_time_s = checkpoint, self.ledger.time_s
        self.get_write().checkpoint = checkpoint
        self._write_keyframe(checkpoint.ledger_state)

    def _write_keyframe(self, ledger_state: bytes) -> None:
        segment = self._recent_segments[-1]
        keyframe = Keyframe(
            self.position.log_index, self.ledger.time_s, ledger_state, segment.span_s
        )
        self.get_write().keyframes.append(keyframe)
        self._recent_segments = [segment, _RecentSegment(ledger_state)]
