"""Readings that a replica has received and the log does not hold yet.

They stay here until they commit, so an election costs no resend over the mesh. Nothing here is
durable: a detector keeps each reading until it is acknowledged.
"""

from collections import Counter
from collections.abc import Iterable
from itertools import islice

import numpy as np

from gammamesh.model.reading import Floor, Reading
from gammamesh.protocol.codec.packed import (
    NO_KEYS,
    NO_READINGS,
    TIME_BITS,
    TIME_MASK,
    PackedReadings,
    pack_columns,
    pack_readings,
)
from gammamesh.region.log.received_ranges import ReceivedRangeIndex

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

    The keys of one second have equal low bits, which makes a `set` of them very slow.
    """

    def __init__(self) -> None:
        self.arrivals: list[Reading] = []
        """From the mesh, and not checked yet."""
        self._counts: dict[int, int] = {}
        self._floors: dict[int, int] = {}
        self._queued_keys: list[int] = []
        self._queued_backfill: dict[int, list[int]] = {}
        self._queued_floor_slots: set[int] = set()
        self._started_s: set[int] = set()
        """The fresh seconds of which some readings have been taken."""
        self._unshared_keys = NO_KEYS

    @property
    def held_count(self) -> int:
        return len(self._counts)

    @property
    def has_backfill(self) -> bool:
        return bool(self._queued_backfill)

    @property
    def has_queued_readings(self) -> bool:
        return bool(self._queued_keys or self._queued_backfill)

    def is_held(self, slot: int, time_s: int) -> bool:
        return slot << TIME_BITS | time_s in self._counts

    def add_readings(
        self, readings: PackedReadings, ledger: ReceivedRangeIndex, newest_s: int
    ) -> None:
        """Hold the new ones among `readings`. Those after `newest_s` have a wrong time."""
        keys, counts = ledger.select_awaited(readings, newest_s).tolist()
        held = self._counts
        added = {key: count for key, count in zip(keys, counts, strict=True) if key not in held}
        if self.held_count + len(added) > MAX_BACKFILL_COUNT:
            newest_first = sorted(added, key=lambda key: -(key & TIME_MASK))
            fresh_count = sum(key & TIME_MASK >= newest_s - FRESH_AGE_S for key in added)
            limit = max(
                MAX_BACKFILL_COUNT - self.held_count,
                min(fresh_count, MAX_HELD_COUNT - self.held_count),
            )
            added = {key: added[key] for key in islice(newest_first, limit)}
        self._counts |= added
        self._queued_keys += added

    def add_arrivals(self, ledger: ReceivedRangeIndex, newest_s: int) -> None:
        arrivals, self.arrivals = pack_readings(self.arrivals), []
        self.add_readings(arrivals, ledger, newest_s)

    def add_floors(
        self, floors: Iterable[Floor], ledger: ReceivedRangeIndex, newest_s: int
    ) -> None:
        for slot, floor_s in floors:
            is_valid = self._floors.get(slot, 0) < floor_s <= newest_s
            if is_valid and ledger.is_floor_new(slot, floor_s):
                self._floors[slot] = floor_s
                self._queued_floor_slots.add(slot)

    def mark_unshared(self) -> None:
        """Note that the other replicas may not have heard any reading that is now held."""
        self._unshared_keys = np.sort(np.fromiter(self._counts, np.int64, self.held_count))

    def count_unshared(self, readings: PackedReadings) -> int:
        """Return how many of `readings` were held at the last `mark_unshared`."""
        find_index = self._unshared_keys.searchsorted
        return int((find_index(readings[0], "right") - find_index(readings[0])).sum())

    def remove_committed(self, readings: PackedReadings) -> None:
        for key in readings[0].tolist():
            self._counts.pop(key, None)

    def requeue(
        self,
        ledger: ReceivedRangeIndex,
        tail: ReceivedRangeIndex | None = None,
        newest_s: int = TIME_MASK,
    ) -> None:
        """Drop what `ledger` does not await. Queue the rest through `newest_s`, if `tail` does."""
        awaited = ledger.select_awaited(self._pack(self._counts))
        self._counts = dict(zip(*awaited.tolist(), strict=True))
        self._queued_keys = (tail or ledger).select_awaited(awaited, newest_s)[0].tolist()
        self._queued_backfill.clear()
        self._floors = {
            slot: floor_s
            for slot, floor_s in self._floors.items()
            if ledger.is_floor_new(slot, floor_s)
        }
        self._queued_floor_slots = set(self._floors)

    def get_counts(self, keys: list[int]) -> dict[int, int]:
        """Return the counts of those `keys` that are held or among the `arrivals`."""
        held = self._counts
        counts = {key: count for key in keys if (count := held.get(key)) is not None}
        if len(counts) < len(keys) and self.arrivals:
            arrived = {slot << TIME_BITS | time_s: count for slot, time_s, count in self.arrivals}
            counts = {key: arrived[key] for key in keys if key in arrived} | counts
        return counts

    def list_unlogged(self, tail: ReceivedRangeIndex, newest_s: int) -> PackedReadings:
        """Return the fresh readings through `newest_s` that `tail` awaits. They stay queued.

        What `tail` holds leaves the queue, and stays held until it commits.
        """
        self._queued_keys = tail.select_awaited(self._pack(self._queued_keys))[0].tolist()
        if not self._queued_keys:
            return NO_READINGS
        self._queue_backfill(tail.time_s - FRESH_AGE_S)
        return self._pack(key for key in self._queued_keys if key & TIME_MASK <= newest_s)

    def count_fresh(self, time_s: int) -> int:
        return len(self._list_fresh(time_s))

    def take_fresh(self, time_s: int, limit: int, *, is_overloaded: bool = False) -> PackedReadings:
        """Take up to `limit` fresh readings through second `time_s`.

        A link that `is_overloaded` would never catch up, so it takes the newest whole seconds.
        """
        oldest_s, fresh = time_s - FRESH_AGE_S, self._list_fresh(time_s)
        remaining: list[int] = []
        if len(fresh) < len(self._queued_keys):
            self._queue_backfill(oldest_s)
            remaining = [key for key in self._queued_keys if key & TIME_MASK > time_s]
        if len(fresh) > limit:
            if is_overloaded:
                limit = self._sort_whole_seconds(fresh, limit)
            else:
                fresh.sort(key=lambda key: (key & TIME_MASK, key))
            remaining += fresh[limit:]
            del fresh[limit:]
        self._queued_keys = remaining
        self._started_s = {s for s in self._started_s if s >= oldest_s}
        self._started_s |= {key & TIME_MASK for key in fresh}
        return self._pack(fresh)

    def _list_fresh(self, time_s: int) -> list[int]:
        oldest_s = time_s - FRESH_AGE_S
        return [key for key in self._queued_keys if oldest_s <= key & TIME_MASK <= time_s]

    def _queue_backfill(self, oldest_s: int) -> None:
        """Move the queued readings from before `oldest_s` to the backfill."""
        for key in self._queued_keys:
            if key & TIME_MASK < oldest_s:
                self._queued_backfill.setdefault(key >> TIME_BITS, []).append(key)
        self._queued_keys = [key for key in self._queued_keys if key & TIME_MASK >= oldest_s]

    def _sort_whole_seconds(self, keys: list[int], limit: int) -> int:
        """Put the rest of the started seconds first, then the newest. Return how many to take."""
        sizes = Counter(key & TIME_MASK for key in keys)
        ranks = {s: (s not in self._started_s, -s) for s in sizes}
        keys.sort(key=lambda key: ranks[key & TIME_MASK])
        count, has_new_second = 0, False
        for time_s in sorted(sizes, key=ranks.__getitem__):
            if count + sizes[time_s] > limit and (has_new_second or count >= limit):
                break
            count += sizes[time_s]
            has_new_second = time_s not in self._started_s
        return count

    def take_backfill(self, time_s: int, limit: int) -> PackedReadings:
        """Take up to `limit` older readings, round-robin over the slots."""
        urgent_s = time_s - URGENT_BACKFILL_AGE_S
        taken: list[int] = []
        while self._queued_backfill and len(taken) < limit:
            slot = next(iter(self._queued_backfill))
            keys = [key for key in self._queued_backfill.pop(slot) if key in self._counts]
            keys.sort(key=lambda key: (key & TIME_MASK < urgent_s, key))
            run_length = min(BACKFILL_RUN_S, limit - len(taken))
            taken += keys[:run_length]
            if len(keys) > run_length:
                self._queued_backfill[slot] = keys[run_length:]
        return self._pack(taken)

    def take_floors(self, time_s: int) -> list[Floor]:
        """Take the floors that are due. A floor waits for the held readings that it would void."""
        if not self._queued_floor_slots:
            return []
        waiting_slots = {
            key >> TIME_BITS
            for key in self._counts
            if key & TIME_MASK < self._floors.get(key >> TIME_BITS, 0)
        }
        floors = [
            (slot, self._floors[slot])
            for slot in sorted(self._queued_floor_slots - waiting_slots)
            if self._floors[slot] <= time_s + 1
        ]
        self._queued_floor_slots.difference_update(slot for slot, _ in floors)
        return floors

    def _pack(self, keys: Iterable[int]) -> PackedReadings:
        """Return the readings of `keys`, without those that have committed since being queued."""
        counts = self._counts
        held_keys = [key for key in keys if key in counts]
        return pack_columns(held_keys, [counts[key] for key in held_keys])
