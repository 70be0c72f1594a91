"""Which readings a region's log holds, and the codec of its reading entries.

An entry is coded against the ledger that precedes it. For each slot heard from in the last
`WINDOW_S`, the ledger knows which of those seconds it awaits, so the entry only selects among them:
first in the entry's own second, where nearly all are present, then in the earlier ones. Any other
reading is in an explicit run. All arithmetic is on integers, so replicas cannot diverge.

Entry layout: a zero bit, the time step, the two selections, the runs, the floors, padding, and the
counts in slot and time order.
"""

import zlib
from collections.abc import Sequence
from itertools import compress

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
    read_runs,
    write_floors,
    write_runs,
)
from gammamesh.wire.selection import read_selection, write_selection

Hole = tuple[int, int]

WINDOW_S = 12


class _State(msgspec.Struct, array_like=True):
    time_s: int
    evidence_time_s: int
    reading_total: int
    heads: list[int]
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
        self._holes: dict[int, list[Hole]] = {}
        self._count_models = create_count_models(0)

    @classmethod
    def from_state(cls, state: bytes | None) -> "Ledger":
        ledger = cls()
        if state:
            fields = msgspec.msgpack.decode(zlib.decompress(state), type=_State)
            ledger.time_s, ledger.evidence_time_s = fields.time_s, fields.evidence_time_s
            ledger.reading_total = fields.reading_total
            ledger._heads, ledger._holes = fields.heads, fields.holes
            ledger._count_models = np.array(fields.count_models, np.int64).T.copy()
        return ledger

    def export_state(self) -> bytes:
        fields = _State(
            self.time_s,
            self.evidence_time_s,
            self.reading_total,
            self._heads,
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
        writer = BitWriter()
        writer.write_bits(0, 1)
        writer.write_unsigned(time_s - self.time_s, 1)
        unselected = {(reading[0], reading[1], 1): reading for reading in readings}
        for candidates in self._list_candidates(time_s):
            write_selection(writer, [unselected.pop(run, None) is not None for run in candidates])
        write_runs(writer, list_runs(unselected.values()), time_s)
        write_floors(writer, floors, time_s)
        runs = list_runs(readings)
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
        runs: list[Run] = []
        for candidates in self._list_candidates(time_s):
            runs += compress(candidates, read_selection(reader, len(candidates)))
        runs += read_runs(reader, time_s)
        runs.sort()
        floors = read_floors(reader, time_s)
        self._add_slots(runs, floors)
        readings = decode_run_counts(runs, reader, self._count_models)
        self._record(time_s, runs, readings, floors)
        return readings

    def _list_candidates(self, time_s: int) -> tuple[list[Run], list[Run]]:
        """Return the awaited readings of recently heard slots: of `time_s`, and before it."""
        oldest_s = max(time_s - WINDOW_S, 0)
        current: list[Run] = []
        late: list[Run] = []
        for slot, head in enumerate(self._heads):
            if oldest_s <= head < time_s:
                current.append((slot, time_s, 1))
                if head < time_s - 1:
                    late += [(slot, second, 1) for second in range(head + 1, time_s)]
        for slot, holes in sorted(self._holes.items()):
            for first_s, last_s in reversed(holes):
                if last_s < oldest_s:
                    break
                late += [(slot, second, 1) for second in range(max(first_s, oldest_s), last_s + 1)]
        return current, late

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
