"""Stamps a detector's counts, and keeps each until the region acknowledges that very reading.

An acknowledgement names seconds, not counts. It identifies a reading only if no second is stamped
twice, by this incarnation or an earlier one. See journal/mesh-stamping.md.
"""

import math
from array import array
from bisect import bisect_left
from collections.abc import Callable
from typing import Protocol

from gammamesh.model.reading import NO_READING
from gammamesh.protocol.codec.mesh_control import SlotAck
from gammamesh.protocol.mesh.clock import MAX_BEACON_DELAY_S, MAX_CLOCK_ERROR_S, BeaconClock

BUFFER_CAPACITY = 7200
"""Readings: two hours, in 86 kB."""
MAX_JITTER_S = 0.75
"""A count that ends this close to the expected time takes the next stamp, despite jitter."""
GUARD_BEACON_COUNT = 2
RESTART_GUARD_S = MAX_CLOCK_ERROR_S + MAX_JITTER_S
"""Bounds how far an earlier incarnation's seconds can end beyond this one's start, in log time."""


class DetectorObserver(Protocol):
    """Receives each reading once when it is stamped, and once when it is acknowledged."""

    def handle_stamp(self, time_s: int, count: int) -> None: ...

    def handle_acknowledgement(self, time_s: int, count: int) -> None: ...


class Recorder:
    """`discarded_count` counts the readings that had no free second or overflowed the buffer."""

    def __init__(
        self,
        read_clock: Callable[[float], float],
        observer: DetectorObserver | None,
        is_first_start: bool,
        now: float,
    ) -> None:
        self.clock = BeaconClock(read_clock)
        self.is_stamping = False
        self.last_s = -1
        self.discarded_count = 0
        self.times_s = array("q")
        self.counts = array("i")
        self._observer = observer
        self._guarded_until = None if is_first_start else now + RESTART_GUARD_S
        self._beacon_count = 0
        self._claimed_offset_s = self._claim_expires_at = -math.inf
        self._held_end_times = array("d")
        self._held_counts = array("i")

    @property
    def unacknowledged_count(self) -> int:
        return len(self.counts) + len(self._held_counts)

    def record_count(self, count: int, ended_at: float, now: float) -> bool:
        """Store the count of the second that ended at `ended_at`. True if it took `last_s`."""
        if self.is_stamping:
            return self._stamp_count(count, self.clock.read_time(now) - (now - ended_at))
        if len(self._held_counts) == BUFFER_CAPACITY:
            del self._held_end_times[0], self._held_counts[0]
            self.discarded_count += 1
        self._held_end_times.append(ended_at)
        self._held_counts.append(count)
        return False

    def observe_beacon(self, offset_s: float, now: float) -> None:
        """Take in a beacon that gives the region's time as `now + offset_s`."""
        self.clock.observe_beacon(offset_s, now)
        self._beacon_count += 1

    def observe_claimed_time(self, offset_s: float, now: float) -> None:
        """Take in any beacon, verified or not. It can only postpone the start of the stamping."""
        if offset_s >= self._claimed_offset_s or now >= self._claim_expires_at:
            self._claimed_offset_s, self._claim_expires_at = offset_s, now + MAX_BEACON_DELAY_S

    def get_floor(self) -> int:
        """Return the oldest second that this detector may still send."""
        return self.times_s[0] if self.times_s else self.last_s + 1

    def read_counts(self, first_s: int, last_s: int) -> list[int]:
        """Return the counts of these seconds, with NO_READING for each that is not buffered."""
        counts = [NO_READING] * (last_s + 1 - first_s)
        times_s = self.times_s
        for index in range(bisect_left(times_s, first_s), bisect_left(times_s, last_s + 1)):
            counts[times_s[index] - first_s] = self.counts[index]
        return counts

    def apply_ack(self, slot_ack: SlotAck, now: float) -> None:
        """Release the readings that `slot_ack` covers. The first one starts the stamping."""
        head_s = slot_ack.head_s
        if not self.is_stamping:
            self._start_stamping(head_s, now)
        elif head_s > self.last_s:
            # Another sender had these seconds, so the ack says nothing about our counts. Only
            # those that the log still awaits can enter it.
            first_s, last_s = slot_ack.awaited or (0, -1)
            kept = slice(bisect_left(self.times_s, first_s), bisect_left(self.times_s, last_s + 1))
            self.discarded_count += len(self.counts) - len(self.counts[kept])
            self.times_s, self.counts = self.times_s[kept], self.counts[kept]
            self.last_s = head_s
        elif slot_ack.awaited is None:
            self._release(0, head_s)
        else:
            self._release(0, min(slot_ack.awaited[0] - 1, head_s))
            self._release(slot_ack.awaited[1] + 1, head_s)

    def _start_stamping(self, head_s: int, now: float) -> None:
        if self.clock.offset_s is None:
            return
        offset_s = self.clock.read_time(now) - now
        if now < self._claim_expires_at and self._claimed_offset_s > offset_s + MAX_CLOCK_ERROR_S:
            return  # No delay puts a beacon ahead, so the ones that support `offset_s` were late.
        self.last_s = max(head_s, -1)
        if self._guarded_until is not None:
            if self._beacon_count < GUARD_BEACON_COUNT:
                return
            # The clock may be slow while the beacons are delayed, each by MAX_CLOCK_ERROR_S.
            max_offset_s = max(offset_s, self.clock.offset_s) + MAX_CLOCK_ERROR_S
            self.last_s = max(self.last_s, math.floor(self._guarded_until + max_offset_s) - 1)
        self.is_stamping = True
        for ended_at, count in zip(self._held_end_times, self._held_counts, strict=True):
            self._stamp_count(count, ended_at + offset_s)
        del self._held_end_times[:], self._held_counts[:]

    def _stamp_count(self, count: int, end_time: float) -> bool:
        time_s = self.last_s + 1
        if not -MAX_JITTER_S < end_time - time_s - 1 < MAX_JITTER_S:
            time_s = round(end_time) - 1
            if time_s <= self.last_s:
                self.discarded_count += 1
                return False
        if len(self.counts) == BUFFER_CAPACITY:
            del self.times_s[0], self.counts[0]
            self.discarded_count += 1
        self.times_s.append(time_s)
        self.counts.append(count)
        self.last_s = time_s
        if self._observer is not None:
            self._observer.handle_stamp(time_s, count)
        return True

    def _release(self, first_s: int, last_s: int) -> None:
        start, stop = bisect_left(self.times_s, first_s), bisect_left(self.times_s, last_s + 1)
        if self._observer is not None:
            for index in range(start, stop):
                self._observer.handle_acknowledgement(self.times_s[index], self.counts[index])
        del self.times_s[start:stop], self.counts[start:stop]
