"""The replicated state machine: what the committed log amounts to, and its durable copies."""

import zlib
from functools import partial

import msgspec
from msgspec.structs import replace

from gammamesh.consensus.types import Entry, Snapshot
from gammamesh.model.decision import Acceptance, Decision
from gammamesh.model.reading import LOG_START, LogPosition, Reading
from gammamesh.protocol.codec.decision_codec import decode_decision, encode_decision
from gammamesh.protocol.codec.decision_differences import decode_successor
from gammamesh.protocol.codec.packed import (
    NO_READINGS,
    TIME_MASK,
    PackedReadings,
    extend_span,
)
from gammamesh.region.clock.timeline import correct_decision
from gammamesh.region.log.archive import decode_entries, read_archived_readings, sort_distinct
from gammamesh.region.log.entries import expand_decision, is_decision_entry
from gammamesh.region.log.forks import (
    Fork,
    add_fork,
    add_term_end,
    find_shared_prefix,
    find_shared_term_end,
)
from gammamesh.region.log.received_ranges import ReceivedRangeIndex
from gammamesh.region.log.store import (
    SEGMENT_ENTRY_COUNT,
    Checkpoint,
    Keyframe,
    RegionStore,
    RegionWrite,
)
from gammamesh.region.scoring.engine_checkpoint import (
    EngineCheckpoint,
    decode_engine_checkpoint,
    encode_engine_checkpoint,
)
from gammamesh.region.scoring.log_prefix import LogPrefix, RecentSegment
from gammamesh.region.scoring.queue import ScoringQueue

SnapshotFields = tuple[bytes, bytes, bytes | None]


BUSY_SEGMENT_ENTRY_COUNT, MAX_REPLAYED_STEP_COUNT = 64, 200
"""A restart repeats the engine's work since the checkpoint. Once that exceeds this many steps, or
about a second on a server core, the segment ends at the next multiple of the entry count."""
MAX_SNAPSHOT_IDLE_COUNT = 16
"""An exported snapshot is discarded once this many more entries have been applied."""


class AppliedState:
    """`write` collects what has to be stored; the replica takes it.

    A checkpoint is written on time with the newest engine state, and again once the engine has
    reached it. `engine_index` is the log index of the state in the last one.
    """

    position: LogPosition
    ledger: ReceivedRangeIndex
    last_decision: Decision | None
    _engine: EngineCheckpoint
    _acceptances: dict[int, bool]
    _snapshot: tuple[Snapshot, int] | None
    """With the applied index at the end of its export."""
    _is_snapshot_requested: bool
    _held_engine: tuple[int, int, EngineCheckpoint] | None
    """An export that awaits its last scored entry: that index, its sequence and its result."""

    def __init__(
        self,
        region: int,
        store: RegionStore,
        log: LogPrefix,
        scorer: ScoringQueue,
        checkpoint: Checkpoint | None,
        calibration: bytes | None,
    ) -> None:
        self._region = region
        self._store = store
        self._log = log
        self._scorer = scorer
        self.write: RegionWrite | None = None
        self._load(checkpoint or Checkpoint(LOG_START, b"", calibration or b"", None))

    @property
    def engine_index(self) -> int:
        return self._engine.log_index

    def get_write(self) -> RegionWrite:
        if self.write is None:
            self.write = RegionWrite(self._region)
        return self.write

    def apply_entry(self, entry: Entry) -> PackedReadings:
        """Apply a committed entry and return its readings."""
        if entry.term != self.position.term:
            fork = Fork(self.position, entry.term, self._get_sequence())
            self.ledger.forks = add_fork(self.ledger.forks, fork)
            self.ledger.term_ends = add_term_end(self.ledger.term_ends, fork)
        self.position = LogPosition(entry.term, entry.log_index)
        self._scorer.applied_index = entry.log_index
        segment = self._log.recent_segments[-1]
        segment.entries.append(entry.data)
        if is_decision_entry(entry.data):
            decision = decode_successor(entry.data, self._region, self.last_decision)
            self.get_write().decisions += expand_decision(decision, self._get_sequence())
            self.last_decision = decision
            self._decisions[decision.sequence] = encode_decision(correct_decision(decision, 0))
            if acceptance := self.last_decision.acceptance:
                self._acceptances[acceptance.key] = acceptance.is_revoked
            return NO_READINGS
        readings = self.ledger.apply_packed(entry.data)
        if readings.size:
            segment.span_s = extend_span(readings, *(segment.span_s or (TIME_MASK, 0)))
        return readings

    def is_acceptance_logged(self, acceptance: Acceptance) -> bool:
        """Return whether the log holds this state of the key, or its revocation."""
        is_revoked = self._acceptances.get(acceptance.key)
        return is_revoked is not None and (is_revoked or not acceptance.is_revoked)

    def checkpoint_if_due(self, scored_index: int) -> None:
        """Call after the scorer has taken the entry at `position`.

        A leader's scorer has also taken the entries through `scored_index`, which another leader
        may overwrite. So its export is stored only once they are applied.
        """
        self._store_held_engine()
        is_busy = self._scorer.unexported_step_count > MAX_REPLAYED_STEP_COUNT
        entry_count = BUSY_SEGMENT_ENTRY_COUNT if is_busy else SEGMENT_ENTRY_COUNT
        if self.position.log_index % entry_count == 0:
            self._engine = engine = self._extend_engine(self._engine, self._get_sequence())
            self._write_checkpoint(Checkpoint(self.position, *self._build_fields(engine)))
            self._scorer.export_checkpoint(
                self.ledger.time_s,
                self._get_sequence(),
                partial(self._hold_engine, scored_index, self._get_sequence()),
            )

    def make_snapshot(self) -> Snapshot | None:
        """Return a recent snapshot, or None until the engine has exported its state."""
        if self._snapshot and self.position.log_index > self._snapshot[1] + MAX_SNAPSHOT_IDLE_COUNT:
            self._snapshot = None
        if self._snapshot is None and not self._is_snapshot_requested:
            self._is_snapshot_requested = True
            fields = self.ledger.export_compact_state(), *self._build_fields(self._engine)[1:]
            store = partial(self._store_snapshot, self.position, fields, dict(self._acceptances))
            self._scorer.export_snapshot(self.ledger.time_s, self._get_sequence(), store)
        exported, self._snapshot = self._snapshot, None
        return exported[0] if exported else None

    def install_snapshot(self, snapshot: Snapshot) -> None:
        fields = msgspec.msgpack.decode(zlib.decompress(snapshot.data), type=SnapshotFields)
        if self._checkpoint.position.log_index < self.position.log_index:
            self._write_keyframe(self.ledger.export_state())
        forks, term_ends = (
            self._append_end(self.ledger.forks),
            self._append_end(self.ledger.term_ends),
        )
        ledger_state = ReceivedRangeIndex.from_state(fields[0]).export_state()
        self._load(Checkpoint(snapshot.position, ledger_state, *fields[1:]))
        prefix = find_shared_term_end(term_ends, self._append_end(self.ledger.term_ends))
        prefix = prefix or find_shared_prefix(forks, self._append_end(self.ledger.forks))
        self.get_write().shared_prefix = prefix
        self._write_checkpoint(self._checkpoint)

    def restore_engine(self) -> None:
        """Rebuild the engine from the last checkpoint and the committed readings."""
        self._snapshot, self._is_snapshot_requested, self._held_engine = None, False, None
        engine = self._extend_engine(self._engine, self._get_sequence())
        self._scorer.restore(engine, self._get_sequence(), self.ledger.time_s)

    def read_readings(self, first_s: int, last_s: int) -> list[Reading]:
        """Return the committed readings of those seconds that this replica holds, sorted."""
        readings = read_archived_readings(self._store, first_s, last_s)
        for segment in self._log.recent_segments:
            if segment.may_hold(first_s, last_s):
                readings += decode_entries(segment.ledger_state, segment.entries, first_s, last_s)
        return sort_distinct(readings)

    def _load(self, checkpoint: Checkpoint) -> None:
        self.position = checkpoint.position
        self.ledger = ReceivedRangeIndex.from_state(checkpoint.ledger_state)
        self.last_decision = None
        if checkpoint.decision is not None:
            self.last_decision = decode_decision(checkpoint.decision, self._region)
        self._checkpoint = checkpoint
        engine = decode_engine_checkpoint(checkpoint, self.ledger.time_s, self._get_sequence())
        self._engine, self._acceptances = engine, dict(engine.acceptances)
        self._decisions: dict[int, bytes] = {}
        """The committed decisions that `_engine` may lack, in log time, by sequence."""
        self._log.recent_segments = [
            RecentSegment(self.position.log_index, checkpoint.ledger_state)
        ]
        self._scorer.applied_index = self.position.log_index
        self.restore_engine()

    def _get_sequence(self) -> int:
        return self.last_decision.sequence if self.last_decision else 0

    def _append_end(self, forks: tuple[Fork, ...]) -> list[Fork]:
        return [*forks, Fork(self.position, 0, self._get_sequence())]

    def _extend_engine(self, engine: EngineCheckpoint, sequence: int) -> EngineCheckpoint:
        """Return `engine` with the acceptances, and every decision through `sequence`."""
        last = decode_decision(engine.decisions[-1], self._region) if engine.decisions else None
        first = last.sequence + 1 if last else 0
        later = tuple(data for key, data in self._decisions.items() if first <= key <= sequence)
        return replace(
            engine, decisions=engine.decisions + later, acceptances=dict(self._acceptances)
        )

    def _build_fields(self, engine: EngineCheckpoint) -> SnapshotFields:
        decision = None if self.last_decision is None else encode_decision(self.last_decision)
        return self.ledger.export_state(), encode_engine_checkpoint(engine), decision

    def _hold_engine(self, scored_index: int, sequence: int, engine: EngineCheckpoint) -> None:
        self._held_engine = scored_index, sequence, engine
        self._store_held_engine()

    def _store_held_engine(self) -> None:
        if self._held_engine is not None and self._held_engine[0] <= self.position.log_index:
            (_, sequence, engine), self._held_engine = self._held_engine, None
            self._store_engine(sequence, engine)

    def _store_engine(self, sequence: int, engine: EngineCheckpoint) -> None:
        """Write the last checkpoint again, with `engine`, which was exported at `sequence`."""
        self._decisions = {key: data for key, data in self._decisions.items() if key > sequence}
        if engine.log_index == self.engine_index:
            return
        data = self._checkpoint.decision
        last_sequence = decode_decision(data, self._region).sequence if data else 0
        engine = self._extend_engine(engine, last_sequence)
        self._engine = replace(engine, acceptances=self._engine.acceptances)
        engine_state = encode_engine_checkpoint(self._engine)
        self._checkpoint = self._checkpoint._replace(engine_state=engine_state)
        self.get_write().checkpoint = self._checkpoint

    def _store_snapshot(
        self,
        position: LogPosition,
        fields: SnapshotFields,
        acceptances: dict[int, bool],
        engine: EngineCheckpoint,
    ) -> None:
        engine_state = encode_engine_checkpoint(replace(engine, acceptances=acceptances))
        data = zlib.compress(msgspec.msgpack.encode((fields[0], engine_state, fields[2])))
        self._snapshot = Snapshot(position, data), self.position.log_index
        self._is_snapshot_requested = False

    def _write_checkpoint(self, checkpoint: Checkpoint) -> None:
        self._checkpoint = checkpoint
        self.get_write().checkpoint = checkpoint
        self._write_keyframe(checkpoint.ledger_state)

    def _write_keyframe(self, ledger_state: bytes) -> None:
        segment = self._log.recent_segments[-1]
        keyframe = Keyframe(
            self.position.log_index, self.ledger.time_s, ledger_state, segment.span_s
        )
        self.get_write().keyframes.append(keyframe)
        first_index = self.position.log_index - SEGMENT_ENTRY_COUNT
        recent = [item for item in self._log.recent_segments if item.after_index >= first_index]
        self._log.recent_segments = [*recent, RecentSegment(self.position.log_index, ledger_state)]
