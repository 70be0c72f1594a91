"""Readings that a replica has received and the log does not hold yet.

They stay here until they commit, so an election costs no resend over the mesh. Nothing here is
durable: a detector keeps each reading until it is acknowledged.
"""

from collections.abc import Iterable

from gammamesh.model.reading import Floor, Reading
from gammamesh.region.ledger import Ledger

MAX_HELD_COUNT = 60_000
MAX_BACKFILL_COUNT = 50_000
FRESH_AGE_S = 15
URGENT_BACKFILL_AGE_S = 90
BACKFILL_RUN_S = 45


class PendingReadings:
    """Each held reading is taken once, to be forwarded or proposed, until `requeue`.

    Readings go in this order: those of the last `FRESH_AGE_S`, oldest first; then each slot's of
    the last `URGENT_BACKFILL_AGE_S`; then older ones. Backfill is taken in long runs of one slot,
    because a run's descriptor costs as much as five counts.
    """

    def __init__(self) -> None:
        self.held_count = 0
        self._held: dict[int, dict[int, int]] = {}
        self._floors: dict[int, int] = {}
        self._queued: list[Reading] = []
        self._queued_backfill: dict[int, list[Reading]] = {}
        self._queued_floor_slots: set[int] = set()

    @property
    def has_backfill(self) -> bool:
        return bool(self._queued_backfill)

    def add_readings(self, readings: Iterable[Reading], ledger: Ledger, newest_s: int) -> None:
        """Hold the new ones among `readings`. Those after `newest_s` have a wrong time."""
        for reading in readings:
            slot, time_s, count = reading
            counts = self._held.get(time_s)
            if counts is not None and slot in counts:
                continue
            if time_s > newest_s or not ledger.is_awaited(slot, time_s):
                continue
            if self.held_count >= MAX_BACKFILL_COUNT and (
                self.held_count >= MAX_HELD_COUNT or time_s < newest_s - FRESH_AGE_S
            ):
                continue
            if counts is None:
                counts = self._held[time_s] = {}
            counts[slot] = count
            self.held_count += 1
            self._queued.append(reading)

    def add_floors(self, floors: Iterable[Floor], ledger: Ledger, newest_s: int) -> None:
        for slot, floor_s in floors:
            if self._floors.get(slot, 0) < floor_s <= newest_s and ledger.is_floor_new(
                slot, floor_s
            ):
                self._floors[slot] = floor_s
                self._queued_floor_slots.add(slot)

    def remove_committed(self, readings: Iterable[Reading]) -> None:
        held = self._held
        for slot, time_s, _ in readings:
            counts = held.get(time_s)
            if counts is not None and slot in counts:
                del counts[slot]
                self.held_count -= 1
                if not counts:
                    del held[time_s]

    def requeue(self, ledger: Ledger, tail: Ledger | None = None) -> None:
        """Drop what `ledger` no longer awaits, and queue the rest again unless `tail` has it."""
        readings = [
            (slot, time_s, count)
            for time_s, counts in self._held.items()
            for slot, count in counts.items()
        ]
        self._queued = [reading for reading in readings if ledger.is_awaited(*reading[:2])]
        self.remove_committed(set(readings).difference(self._queued))
        if tail is not None:
            self._queued = [reading for reading in self._queued if tail.is_awaited(*reading[:2])]
        self._queued_backfill.clear()
        self._floors = {
            slot: floor_s
            for slot, floor_s in self._floors.items()
            if ledger.is_floor_new(slot, floor_s)
        }
        self._queued_floor_slots = set(self._floors)

    def take_fresh(self, time_s: int, limit: int) -> list[Reading]:
        """Take up to `limit` fresh readings through second `time_s`."""
        oldest_s = time_s - FRESH_AGE_S
        fresh = [reading for reading in self._queued if oldest_s <= reading[1] <= time_s]
        remaining: list[Reading] = []
        if len(fresh) < len(self._queued):
            for reading in self._queued:
                if reading[1] > time_s:
                    remaining.append(reading)
                elif reading[1] < oldest_s:
                    self._queued_backfill.setdefault(reading[0], []).append(reading)
        if len(fresh) > limit:
            fresh.sort(key=lambda reading: (reading[1], reading[0]))
            remaining += fresh[limit:]
            del fresh[limit:]
        self._queued = remaining
        return fresh

    def take_backfill(self, time_s: int, limit: int, ledger: Ledger) -> list[Reading]:
        """Take up to `limit` older readings that `ledger` awaits, from the slots in turn."""
        urgent_s = time_s - URGENT_BACKFILL_AGE_S
        taken: list[Reading] = []
        while self._queued_backfill and len(taken) < limit:
            slot = next(iter(self._queued_backfill))
            readings = self._queued_backfill.pop(slot)
            readings.sort(key=lambda reading: (reading[1] < urgent_s, reading[1]))
            run_length = min(BACKFILL_RUN_S, limit - len(taken))
            taken += [item for item in readings[:run_length] if ledger.is_awaited(slot, item[1])]
            if len(readings) > run_length:
                self._queued_backfill[slot] = readings[run_length:]
        return taken

    def take_floors(self, time_s: int) -> list[Floor]:
        """Take the floors that are due. A floor waits for the held readings that it would void."""
        floors = [
            (slot, floor_s)
            for slot in sorted(self._queued_floor_slots)
            if (floor_s := self._floors[slot]) <= time_s + 1
            and not any(second < floor_s and slot in held for second, held in self._held.items())
        ]
        self._queued_floor_slots.difference_update(slot for slot, _ in floors)
        return floors
