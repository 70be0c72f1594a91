"""Drives many stations on one timer wheel.

The UDP runtime and the deterministic simulation share this class. A frame leaves `advance` at its
arrival time: its serialization time plus 20 to 50 ms. A host never drops a frame.
Each addressee of a broadcast frame gets a copy, with its own address as the destination.
"""

import math
from collections.abc import Callable
from heapq import heappop, heappush
from random import Random

from gammamesh.model.errors import ProtocolError
from gammamesh.protocol.codec.frame import ADDRESSES, MAX_FRAME_BYTES, MIN_FRAME_BYTES, address_copy
from gammamesh.protocol.link.port import Station

INFINITY = math.inf
TICKS_PER_S = 50
"""Deadlines are rounded up to a tick, so that events share wake-ups and datagrams."""
MIN_DELAY_S = 0.02
RANDOM_DELAY_S = 0.05 - MIN_DELAY_S - 1 / TICKS_PER_S
"""Rounding up to a tick supplies the rest of the 20 to 50 ms."""
NO_TICK = -(2**62)


class StationEntry:
    __slots__ = ("address", "radio", "station", "tick")

    def __init__(self, station: Station) -> None:
        self.station = station
        self.radio = station.radio
        self.address = station.radio.address
        self.tick = NO_TICK


class _Bucket:
    """The events of one tick."""

    __slots__ = ("outgoing_frames", "timers")

    def __init__(self) -> None:
        self.timers: list[StationEntry] = []
        self.outgoing_frames: list[tuple[int, bytes]] = []


class StationHost:
    """Call `advance` after any `add_station`, `receive_frame` or `wake`, and at `get_deadline`."""

    def __init__(self, random_source: Random) -> None:
        self.unroutable_frame_count = self.sent_frame_count = self.sent_bytes = 0
        self._draw = random_source.random
        self._entries: dict[int, StationEntry] = {}
        self._ready: dict[int, StationEntry] = {}
        self._buckets: dict[int, _Bucket] = {}
        self._ticks: list[int] = []
        self._woken_at = 0.0

    def add_station(self, station: Station, now: float) -> None:
        """Add `station`, in place of any other with its address."""
        self.remove_station(station.radio.address)
        self._entries[station.radio.address] = StationEntry(station)
        self.wake(station, now)

    def remove_station(self, address: int) -> None:
        """Stop driving the station at `address`, if any. Its frames in the air still arrive."""
        entry = self._entries.pop(address, None)
        if entry is not None:
            entry.tick = NO_TICK
            self._ready.pop(address, None)

    def wake(self, station: Station, now: float) -> None:
        """Have the next `advance` poll `station`, whose state changed outside this host."""
        entry = self._entries.get(station.radio.address)
        if entry is not None:
            self._ready[entry.address] = entry
            self._woken_at = now

    def receive_frame(self, frame: bytes, now: float) -> None:
        """Pass `frame`, which may be arbitrary bytes, to its station."""
        if not MIN_FRAME_BYTES <= len(frame) <= MAX_FRAME_BYTES:
            self.unroutable_frame_count += 1
            return
        destination, source = ADDRESSES.unpack_from(frame)
        entry = self._entries.get(destination)
        if entry is None:
            self.unroutable_frame_count += 1
            return
        self._accept_frame(entry, source, frame, now)

    def advance(
        self, now: float, is_turn_over: Callable[[], bool] | None = None
    ) -> list[tuple[int, bytes]]:
        """Poll the stations that are due. Return (destination, frame) for each arrival now.

        Those that remain once `is_turn_over` are the first of the next call, which is due at once.
        """
        outgoing_frames = self.take_due_frames(now)
        if self._ready:
            ready, self._ready = self._ready, {}
            entries = iter(ready.items())
            for _, entry in entries:
                self._poll_station(entry, now)
                if is_turn_over is not None and is_turn_over():
                    self._ready, self._woken_at = dict(entries) | self._ready, now
                    break
        return outgoing_frames

    def take_due_frames(self, now: float) -> list[tuple[int, bytes]]:
        """Do the part of `advance` that polls no station."""
        outgoing_frames: list[tuple[int, bytes]] = []
        ticks = self._ticks
        while ticks and ticks[0] / TICKS_PER_S <= now:
            tick = heappop(ticks)
            bucket = self._buckets.pop(tick)
            outgoing_frames += bucket.outgoing_frames
            for entry in bucket.timers:
                if entry.tick == tick:
                    entry.tick = NO_TICK
                    self._ready[entry.address] = entry
        return outgoing_frames

    def get_last_heard(self, address: int, peer: int) -> float:
        """Return when the station `address` last had an authentic frame from `peer`, or -inf."""
        entry = self._entries.get(address)
        return -INFINITY if entry is None else entry.radio.get_last_heard(peer)

    def describe_refusals(self, now: float) -> list[str]:
        entries = self._entries.values()
        return [message for entry in entries for message in entry.radio.describe_refusals(now)]

    def get_deadline(self) -> float:
        """Return the time of the next `advance`, or inf."""
        if self._ready:
            return self._woken_at
        return self._ticks[0] / TICKS_PER_S if self._ticks else INFINITY

    def _accept_frame(self, entry: StationEntry, source: int, frame: bytes, now: float) -> None:
        is_new_session, messages = entry.radio.receive_frame(source, frame, now)
        self._ready[entry.address] = entry
        self._woken_at = now
        if is_new_session:
            entry.station.handle_session(source, now)
        for message in messages:
            try:
                entry.station.receive(source, message, now)
            except ProtocolError:
                entry.radio.rejected_frame_count += 1

    def _poll_station(self, entry: StationEntry, now: float) -> None:
        deadline = entry.station.poll(now)
        radio = entry.radio
        if radio.active_transmitters:
            for finished_at, peers, frame in radio.take_frames(now):
                arrives_at = finished_at + MIN_DELAY_S + self._draw() * RANDOM_DELAY_S
                tick = math.ceil(arrives_at * TICKS_PER_S)
                bucket = self._buckets.get(tick) or self._get_bucket(tick)
                self.sent_frame_count += 1
                self.sent_bytes += len(frame)
                if len(peers) == 1:
                    bucket.outgoing_frames.append((peers[0], frame))
                else:
                    bucket.outgoing_frames += [(peer, address_copy(frame, peer)) for peer in peers]
            if radio.deadline < deadline:
                deadline = radio.deadline
        if deadline == INFINITY:
            entry.tick = NO_TICK
            return
        # The epsilon keeps the tick strictly after `now` when `now` is itself a tick.
        tick = math.floor((deadline if deadline > now else now) * TICKS_PER_S + 1e-4) + 1
        if tick != entry.tick:
            entry.tick = tick
            (self._buckets.get(tick) or self._get_bucket(tick)).timers.append(entry)

    def _get_bucket(self, tick: int) -> _Bucket:
        bucket = self._buckets.get(tick)
        if bucket is None:
            bucket = self._buckets[tick] = _Bucket()
            heappush(self._ticks, tick)
        return bucket
