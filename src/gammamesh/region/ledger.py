"""Which readings a region's log holds, and the codec of its reading entries.

An entry is coded against the ledger that precedes it. The ledger predicts each slot's run (the
seconds after its head, up to the entry's time less the slot's usual lag), and the entry lists only
the slots that differ. All arithmetic is on integers, so replicas cannot diverge.

Entry layout: a zero bit, the time step, the exceptions, the floors, padding, the counts.
"""

import zlib
from collections.abc import Sequence

import msgspec
import numpy as np

from gammamesh.model.reading import NO_READING, Floor, Reading
from gammamesh.region.entries import is_reading_entry
from gammamesh.wire.bits import BitReader, BitWriter
from gammamesh.wire.count_codec import create_count_models
from gammamesh.wire.reading_codec import (
    Run,
    decode_run_counts,
    encode_run_counts,
    list_runs,
    read_floors,
    write_floors,
)

Hole = tuple[int, int]

MAX_PREDICTED_LAG_S = 3
MAX_PREDICTED_RUN_S = 16


class _State(msgspec.Struct, array_like=True):
    time_s: int
    evidence_time_s: int
    reading_total: int
    heads: list[int]
    lags: dict[int, tuple[int, int]]
    holes: dict[int, list[Hole]]
    count_models: list[list[int]]


class Ledger:
    """The state after some log prefix.

    `time_s` is the time of the last reading entry, `evidence_time_s` that of the newest count, and
    `reading_total` the number of counts. Both times are -1 in an empty ledger.
    """

    def __init__(self) -> None:
        self.time_s = -1
        self.evidence_time_s = -1
        self.reading_total = 0
        self._heads: list[int] = []
        # For slots that were behind in the last entry: their lags in the last two entries.
        self._lags: dict[int, tuple[int, int]] = {}
        self._holes: dict[int, list[Hole]] = {}
        self._count_models = create_count_models(0)

    @classmethod
    def from_state(cls, state: bytes | None) -> "Ledger":
        ledger = cls()
        if state:
            fields = msgspec.msgpack.decode(zlib.decompress(state), type=_State)
            ledger.time_s, ledger.evidence_time_s = fields.time_s, fields.evidence_time_s
            ledger.reading_total = fields.reading_total
            ledger._heads, ledger._lags, ledger._holes = fields.heads, fields.lags, fields.holes
            ledger._count_models = np.array(fields.count_models, np.int64).T.copy()
        return ledger

    def export_state(self) -> bytes:
        fields = _State(
            self.time_s,
            self.evidence_time_s,
            self.reading_total,
            self._heads,
            self._lags,
            self._holes,
            self._count_models.T.tolist(),
        )
        return zlib.compress(msgspec.msgpack.encode(fields))

    def get_head(self, slot: int) -> int:
        """Return the newest second that is held or declared lost, or -1."""
        return self._heads[slot] if slot < len(self._heads) else -1

    def get_holes(self, slot: int) -> Sequence[Hole]:
        """Return the inclusive ranges below the head that are still awaited, oldest first."""
        return self._holes.get(slot, ())

    def is_awaited(self, slot: int, time_s: int) -> bool:
        if slot >= len(self._heads) or time_s > self._heads[slot]:
            return True
        return any(first_s <= time_s <= last_s for first_s, last_s in self.get_holes(slot))

    def is_floor_new(self, slot: int, floor_s: int) -> bool:
        holes = self.get_holes(slot)
        return (holes[0][0] if holes else self.get_head(slot) + 1) < floor_s

    def append(self, time_s: int, readings: list[Reading], floors: list[Floor]) -> bytes:
        """Apply and return a new entry. `readings` are sorted, distinct and awaited."""
        runs = list_runs(readings)
        actual: dict[int, list[Run]] = {}
        for run in runs:
            actual.setdefault(run[0], []).append(run)
        predicted = self._predict_runs(time_s)
        exception_slots = sorted(
            slot
            for slot in actual.keys() | predicted.keys()
            if actual.get(slot) != [predicted.get(slot)]
        )
        writer = BitWriter()
        writer.write_bits(0, 1)
        writer.write_unsigned(time_s - self.time_s, 1)
        writer.write_unsigned(len(exception_slots))
        order = self._get_slot_order(len(exception_slots))
        next_slot = 0
        for slot in exception_slots:
            writer.write_unsigned(slot - next_slot, order)
            next_slot = slot + 1
            # Newest run first, each as its distance from the one before.
            end_s = time_s + 1
            for _, first_s, second_count in reversed(actual.get(slot, ())):
                writer.write_bits(1, 1)
                writer.write_unsigned(end_s - first_s - second_count)
                writer.write_unsigned(second_count - 1)
                end_s = first_s
            writer.write_bits(0, 1)
        write_floors(writer, floors, time_s)
        self._add_slots(runs, floors)
        data = writer.to_bytes() + encode_run_counts(readings, self._count_models)
        self._record(time_s, runs, readings, floors)
        return data

    def apply(self, data: bytes) -> list[Reading]:
        """Apply any log entry and return its readings, sorted by slot and time."""
        if not is_reading_entry(data):
            return []
        reader = BitReader(data)
        reader.read_bits(1)
        time_s = self.time_s + reader.read_unsigned(1)
        predicted = self._predict_runs(time_s)
        exception_count = reader.read_unsigned()
        order = self._get_slot_order(exception_count)
        runs: list[Run] = []
        slot = -1
        for _ in range(exception_count):
            slot += 1 + reader.read_unsigned(order)
            predicted.pop(slot, None)
            first_s = time_s + 1
            while reader.read_bits(1):
                end_s = first_s - reader.read_unsigned()
                first_s = end_s - reader.read_unsigned() - 1
                runs.append((slot, first_s, end_s - first_s))
        runs += predicted.values()
        runs.sort()
        floors = read_floors(reader, time_s)
        self._add_slots(runs, floors)
        readings = decode_run_counts(runs, reader, self._count_models)
        self._record(time_s, runs, readings, floors)
        return readings

    def _predict_runs(self, time_s: int) -> dict[int, Run]:
        oldest_head = max(time_s - MAX_PREDICTED_RUN_S, 0)
        runs = {
            slot: (slot, head + 1, time_s - head)
            for slot, head in enumerate(self._heads)
            if oldest_head <= head < time_s
        }
        # One late entry is a lost frame, which the next entry makes up for; two are a pattern.
        for slot, lags in self._lags.items():
            lag_s = min(lags)
            run = runs.pop(slot, None) if lag_s else None
            if run and lag_s <= MAX_PREDICTED_LAG_S and lag_s < run[2]:
                runs[slot] = (slot, run[1], run[2] - lag_s)
        return runs

    def _get_slot_order(self, exception_count: int) -> int:
        """Return the Golomb order that suits the mean distance between exceptions."""
        return (len(self._heads) // (2 * exception_count + 1)).bit_length()

    def _add_slots(self, runs: list[Run], floors: list[Floor]) -> None:
        highest_slot = max((item[0] for item in (*runs[-1:], *floors)), default=-1)
        new_count = highest_slot + 1 - len(self._heads)
        if new_count > 0:
            self._heads += [-1] * new_count
            self._count_models = np.vstack([self._count_models, create_count_models(new_count)])

    def _record(
        self, time_s: int, runs: list[Run], readings: list[Reading], floors: list[Floor]
    ) -> None:
        heads = self._heads
        for slot, first_s, second_count in runs:
            head = heads[slot]
            if first_s <= head:
                self._close_holes(slot, first_s, first_s + second_count - 1)
            elif first_s > head + 1:
                self._holes.setdefault(slot, []).append((head + 1, first_s - 1))
            if first_s + second_count > head:
                heads[slot] = first_s + second_count - 1
        for slot, floor_s in floors:
            self._close_holes(slot, 0, floor_s - 1)
            heads[slot] = max(heads[slot], floor_s - 1)
        oldest_head = time_s - MAX_PREDICTED_RUN_S
        self._lags = {
            slot: (time_s - head, self._lags.get(slot, (0, 0))[0])
            for slot, head in enumerate(heads)
            if oldest_head <= head < time_s
        }
        count_times_s = [reading[1] for reading in readings if reading[2] != NO_READING]
        self.reading_total += len(count_times_s)
        self.evidence_time_s = max(self.evidence_time_s, max(count_times_s, default=-1))
        self.time_s = time_s

    def _close_holes(self, slot: int, first_s: int, last_s: int) -> None:
        holes = [
            part
            for hole_first_s, hole_last_s in self._holes.pop(slot, ())
            for part in (
                (hole_first_s, min(hole_last_s, first_s - 1)),
                (max(hole_first_s, last_s + 1), hole_last_s),
            )
            if part[0] <= part[1]
        ]
        if holes:
            self._holes[slot] = holes
