"""Which readings a region's log holds, and the codec of its reading entries.

An entry is coded against the ledger that precedes it. For each slot heard from in the last
minute, the ledger knows which of those seconds it awaits, so the entry only has a flag for each.
The flags are coded with probabilities that the ledger learns. Any other reading is in an explicit
run. All arithmetic is on integers, so replicas cannot diverge.

Entry layout: two one bits, the time step, the flags, the runs, the floors, and the counts in slot
and time order. An entry that a release to 0.5.0 stored starts with a zero bit, and has selections
in place of the flags.
"""

import zlib
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from gammamesh.model.errors import ProtocolError
from gammamesh.model.reading import NO_READING, Floor, Reading
from gammamesh.protocol.codec.bit_stream import (
    HEADER_SIZE,
    IS_INVALID,
    IS_WRITER,
    POSITION,
    WORD_BITS,
    Stream,
    get_written_bytes,
    is_fully_read,
    open_reader,
    open_writer,
)
from gammamesh.protocol.codec.count_codec import (
    FRACTION_BITS,
    INITIAL_MEAN_CPS,
    INITIAL_RESIDUAL,
    MODEL_SIZE,
    UNSEEN,
    code_counts,
)
from gammamesh.protocol.codec.flag_coder import INITIAL_PROBABILITY
from gammamesh.protocol.codec.packed import (
    NO_KEYS,
    NO_READINGS,
    TIME_BITS,
    TIME_MASK,
    Integers,
    PackedReadings,
    pack_floors,
    sort_readings,
    unpack_floors,
    unpack_readings,
)
from gammamesh.protocol.codec.parity import Prediction
from gammamesh.region.clock.timeline import Timeline
from gammamesh.region.log import received_range_kernels
from gammamesh.region.log.entries import (
    ScoringLag,
    decode_correction_entry,
    decode_lag_entry,
    is_correction_entry,
    is_lag_entry,
    is_reading_entry,
)
from gammamesh.region.log.forks import Fork
from gammamesh.region.log.received_range_kernels import CONTEXT_COUNT

Hole = tuple[int, int]

CHECKSUM_BYTES = 4
KEY_PADDING = bytes(256)
"""A reader expects one bit for each key of a run, which an entry without its counts lacks."""


class EntryKeys(NamedTuple):
    """A reading entry without its counts. `keys` and `floors` are sorted."""

    time_s: int
    keys: Integers
    floors: Integers


class _State(msgspec.Struct, array_like=True):
    time_s: int
    evidence_time_s: int
    reading_total: int
    heads: list[int]
    holes: list[Hole]
    count_models: list[list[int]]
    timeline: Timeline = Timeline()
    forks: tuple[Fork, ...] = ()
    term_ends: tuple[Fork, ...] = ()
    scoring_lag: ScoringLag | None = None
    key_model: list[int] = []


class _CompactState(_State, array_like=True):
    """For the radio. `hole_steps` replaces `holes` with the differences of their bounds."""

    hole_steps: list[int] = []


class ReceivedRangeIndex:
    """The state after some log prefix.

    `time_s` is the time of the last reading entry, `evidence_time_s` that of the newest count, and
    `reading_total` the number of counts. Both are log times, and -1 in an empty ledger.
    """

    def __init__(self) -> None:
        self.time_s = -1
        self.evidence_time_s = -1
        self.reading_total = 0
        self.last_key_bytes = 0
        """The length of the last reading entry through its keys and floors."""
        self.timeline = Timeline()
        self.forks: tuple[Fork, ...] = ()
        self.term_ends: tuple[Fork, ...] = ()
        self.scoring_lag: ScoringLag | None = None
        self._heads: Integers = np.empty(0, np.int64)
        self._holes: Integers = np.empty((0, 2), np.int64)
        self._count_models: Integers = np.empty((0, MODEL_SIZE), np.int64)
        self._key_model: Integers = np.full(CONTEXT_COUNT, INITIAL_PROBABILITY, np.int64)
        self._holes_by_slot: dict[int, list[Hole]] | None = None
        self._last_floors = NO_KEYS

    @classmethod
    def from_state(cls, state: bytes | None) -> "ReceivedRangeIndex":
        ledger = cls()
        if state:
            fields = msgspec.msgpack.decode(zlib.decompress(state), type=_CompactState)
            ledger.time_s, ledger.evidence_time_s = fields.time_s, fields.evidence_time_s
            ledger.reading_total = fields.reading_total
            ledger.timeline, ledger.forks = fields.timeline, fields.forks
            ledger.term_ends, ledger.scoring_lag = fields.term_ends, fields.scoring_lag
            ledger._heads = np.array(fields.heads, np.int64)
            bounds = fields.holes or np.cumsum(fields.hole_steps, dtype=np.int64)
            ledger._holes = np.array(bounds, np.int64).reshape(-1, 2)
            ledger._count_models = np.array(fields.count_models, np.int64).T.copy()
            ledger._key_model[: len(fields.key_model)] = fields.key_model
        return ledger

    def copy(self) -> "ReceivedRangeIndex":
        ledger = object.__new__(ReceivedRangeIndex)
        vars(ledger).update(vars(self))
        ledger._heads, ledger._count_models = self._heads.copy(), self._count_models.copy()
        ledger._key_model = self._key_model.copy()
        return ledger

    def export_state(self) -> bytes:
        return zlib.compress(msgspec.msgpack.encode(self._build_state()))

    def export_compact_state(self) -> bytes:
        """After outages, it has a fifth of the size of `export_state`. It is never stored."""
        state = _CompactState(**msgspec.structs.asdict(self._build_state()))
        state.holes, state.hole_steps = [], np.diff(self._holes.ravel(), prepend=0).tolist()
        return zlib.compress(msgspec.msgpack.encode(state))

    def compute_checksum(self) -> bytes:
        """Cover all that the coding of the next entry depends on."""
        checksum = self.time_s % 2**32
        for array in self._heads, self._holes, self._count_models, self._key_model:
            checksum = zlib.crc32(array.astype("<i8").tobytes(), checksum)
        return checksum.to_bytes(CHECKSUM_BYTES)

    def _build_state(self) -> _State:
        return _State(
            self.time_s,
            self.evidence_time_s,
            self.reading_total,
            self._heads.tolist(),
            self._holes.tolist(),
            self._count_models.T.tolist(),
            self.timeline,
            self.forks,
            self.term_ends,
            self.scoring_lag,
            self._key_model.tolist(),
        )

    def get_head(self, slot: int) -> int:
        """Return the newest second that is held or declared lost, or -1."""
        return self._heads.item(slot) if slot < len(self._heads) else -1

    def get_holes(self, slot: int) -> Sequence[Hole]:
        """Return the inclusive ranges below the head that are still awaited, oldest first."""
        if self._holes_by_slot is None:
            self._holes_by_slot = {}
            for first, last in self._holes.tolist():
                holes = self._holes_by_slot.setdefault(first >> TIME_BITS, [])
                holes.append((first & TIME_MASK, last & TIME_MASK))
        return self._holes_by_slot.get(slot, ())

    def has_backlog(self, min_length_s: int, min_head_s: int) -> bool:
        """Return whether a slot with a head from `min_head_s` on has a hole of `min_length_s`."""
        firsts, lasts = self._holes.T
        slots = firsts[lasts - firsts + 1 >= min_length_s] >> TIME_BITS
        return bool((self._heads[slots] >= min_head_s).any())

    def list_oldest_awaited(self, min_head_s: int) -> Integers:
        """Return the oldest awaited second of each slot with a head from `min_head_s` on."""
        oldest_s, firsts = self._heads + 1, self._holes[:, 0]
        np.minimum.at(oldest_s, firsts >> TIME_BITS, firsts & TIME_MASK)
        return oldest_s[self._heads >= max(min_head_s, 0)]

    def select_awaited(self, readings: PackedReadings, newest_s: int = TIME_MASK) -> PackedReadings:
        """Return the `readings` through `newest_s` that are neither held nor declared lost."""
        return received_range_kernels.select_awaited(readings, self._heads, self._holes, newest_s)

    def predict_count(self, slot: int) -> Prediction:
        """Return the count that the next reading of `slot` is likeliest to have."""
        models = self._count_models
        mean, residual, missing = models[slot].tolist() if slot < len(models) else [UNSEEN] * 3
        if mean == UNSEEN:
            return Prediction(INITIAL_MEAN_CPS, INITIAL_RESIDUAL)
        count = NO_READING if missing == 1 else round(mean / (1 << FRACTION_BITS))
        return Prediction(count, 1 + residual / (1 << FRACTION_BITS))

    def list_last_floors(self) -> list[Floor]:
        """Return the floors of the last reading entry."""
        return unpack_floors(self._last_floors)

    def is_floor_new(self, slot: int, floor_s: int) -> bool:
        holes = self.get_holes(slot)
        return (holes[0][0] if holes else self.get_head(slot) + 1) < floor_s

    def append_packed(self, time_s: int, readings: PackedReadings, floors: list[Floor]) -> bytes:
        """Apply and return a new entry. `readings` are distinct, awaited and in any order."""
        stream = open_writer(readings.shape[1] + len(floors) + len(self._heads) + CONTEXT_COUNT)
        keys, counts = sort_readings(readings)
        self._code_entry(stream, time_s, keys, counts, pack_floors(floors))
        return get_written_bytes(stream)

    def apply_packed(self, data: bytes) -> PackedReadings:
        """Apply any log entry and return its readings, sorted."""
        if not is_reading_entry(data):
            if is_correction_entry(data):
                self.timeline = self.timeline.add_correction(decode_correction_entry(data))
            elif is_lag_entry(data):
                self.scoring_lag = decode_lag_entry(data)
            return NO_READINGS
        stream = open_reader(data)
        readings = self._code_entry(stream, self.time_s, NO_KEYS, NO_KEYS, NO_KEYS)
        if not is_fully_read(stream):
            raise ProtocolError(f"the entry of second {self.time_s} does not match the ledger")
        return readings

    def apply_keys(self, data: bytes) -> EntryKeys:
        """Apply a reading entry, or its first `last_key_bytes`, without the counts.

        The ledger can then only read the keys of further entries.
        """
        stream = open_reader(data + KEY_PADDING)
        keys, floors = self._code_keys(stream, self.time_s, NO_KEYS, NO_KEYS)
        return EntryKeys(self.time_s, keys, floors)

    def apply(self, data: bytes) -> list[Reading]:
        return unpack_readings(self.apply_packed(data))

    def _code_entry(
        self, stream: Stream, time_s: int, keys: Integers, counts: Integers, floors: Integers
    ) -> PackedReadings:
        keys, _ = self._code_keys(stream, time_s, keys, floors)
        readings = code_counts(stream, keys, counts, self._count_models)
        total, newest_s = received_range_kernels.summarize_counts(readings)
        self.reading_total += total
        self.evidence_time_s = max(self.evidence_time_s, newest_s)
        return readings

    def _code_keys(
        self, stream: Stream, time_s: int, keys: Integers, floors: Integers
    ) -> tuple[Integers, Integers]:
        previous_s = self.time_s
        arguments = self._heads, self._holes, previous_s, time_s, keys, floors
        self.time_s, keys, floors, slot_count = (
            received_range_kernels.code_modeled_keys(stream, self._key_model, *arguments)
            if stream.item(IS_WRITER) or stream.item(HEADER_SIZE) >> WORD_BITS - 1
            else received_range_kernels.code_entry_keys(stream, *arguments)
        )
        if stream.item(IS_INVALID):
            raise ProtocolError(f"the entry of second {self.time_s} has an invalid slot or time")
        if 0 <= previous_s < self.time_s - 1:
            self.timeline = self.timeline.add_gap(previous_s + 1, self.time_s - 1)
        if (new_count := slot_count - len(self._heads)) > 0:
            self._heads = np.pad(self._heads, (0, new_count), constant_values=-1)
            padding = ((0, new_count), (0, 0))
            self._count_models = np.pad(self._count_models, padding, constant_values=UNSEEN)
        self._holes = received_range_kernels.record_keys(self._heads, self._holes, keys, floors)
        self._holes_by_slot, self._last_floors = None, floors
        self.last_key_bytes = stream.item(POSITION) + 7 >> 3
        return keys, floors
