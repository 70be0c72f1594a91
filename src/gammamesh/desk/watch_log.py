"""Records the regions' statuses for reports, and copies the other desks' recordings."""

import asyncio
import contextlib
import math
import time
from collections.abc import Sequence

import msgspec
import numpy as np

from gammamesh.desk.incidents.peers import PeerFollower
from gammamesh.desk.outbound import RequestError
from gammamesh.desk.store.database import DeskStore
from gammamesh.desk.types.schema import RegionStatusRecord
from gammamesh.desk.types.watch_log import (
    CHANGE_TYPE,
    HOUR_S,
    STATES,
    SegmentKey,
    WatchSegment,
    get_state,
)
from gammamesh.storage.errors import StorageError

MAX_GAP_S = 10.0
"""A desk that has not looked at the statuses for longer has not recorded that time."""
WRITE_INTERVAL_S = 10.0
COPY_INTERVAL_S = 60.0
PAGE_DURATION_S = 24 * HOUR_S
STATE_INDEXES = {state: index for index, state in enumerate(STATES)}

SegmentEnds = list[tuple[int, float, float]]
"""(desk, start_at, end_at) of each segment."""


class WatchLog:
    def __init__(self, store: DeskStore, desk_index: int, peers: Sequence[PeerFollower]) -> None:
        self._store = store
        self._desk_index = desk_index
        self._peers = peers
        self._end_times = dict(store.initial.watch_end_times)
        self._copied_times: dict[str, float] = {}
        self._start_at = self._end_at = self._written_at = -math.inf
        self._states: list[int] = []
        self._changes: list[tuple[int, int, float]] = []

    @property
    def first_at(self) -> float:
        return min((key.start_at for key in self._end_times), default=math.inf)

    async def observe_statuses(self, statuses: Sequence[RegionStatusRecord], now: float) -> None:
        """`now` is Unix time. A status is taken to last until the next one that is observed."""
        states = [STATE_INDEXES[get_state(status)] for status in statuses]
        finished: list[WatchSegment] = []
        if not 0 <= now - self._end_at <= MAX_GAP_S:
            finished, self._states = self._list_open_segments(), states
            self._start_segment(now)
        elif (hour_at := now // HOUR_S * HOUR_S) > self._start_at:
            self._end_at = hour_at
            finished = self._list_open_segments()
            self._start_segment(hour_at)
        self._changes += [
            (region, state, now - self._start_at)
            for region, (state, previous) in enumerate(zip(states, self._states, strict=True))
            if state != previous
        ]
        self._states, self._end_at = states, now
        self._end_times[SegmentKey(self._desk_index, self._start_at)] = now
        if finished or now >= self._written_at + WRITE_INTERVAL_S:
            self._written_at = now
            await self._write_segments(finished + self._list_open_segments())

    def _start_segment(self, start_at: float) -> None:
        self._start_at = start_at
        self._changes = [(region, state, 0.0) for region, state in enumerate(self._states)]

    def _list_open_segments(self) -> list[WatchSegment]:
        """Return the segment that is being recorded, if there is one."""
        if not self._changes:
            return []
        changes = np.array(self._changes, CHANGE_TYPE).tobytes()
        times = {"start_at": self._start_at, "end_at": self._end_at}
        return [WatchSegment(desk=self._desk_index, states=STATES, changes=changes, **times)]

    async def _write_segments(self, segments: Sequence[WatchSegment]) -> None:
        for item in segments:
            self._end_times[SegmentKey(item.desk, item.start_at)] = item.end_at
        await self._store.write_watch_segments(segments)

    def list_end_times(self, from_at: float) -> SegmentEnds:
        return [(*key, end_at) for key, end_at in self._end_times.items() if end_at >= from_at]

    async def read_segments(self, from_at: float, to_at: float) -> list[WatchSegment]:
        """Return a superset of the segments that overlap the period."""
        stored = await self._store.read_watch_segments(from_at - HOUR_S, to_at)
        segments = (*stored, *self._list_open_segments())
        return list({(item.desk, item.start_at): item for item in segments}.values())

    async def run(self) -> None:
        while True:
            await self.copy_segments()
            await asyncio.sleep(COPY_INTERVAL_S)

    async def copy_segments(self) -> None:
        """After a failure, compare the whole history again: the peer may have another disk."""
        for peer in self._peers:
            started_at, copied_at = time.time(), self._copied_times.pop(peer.url, 0.0)
            with contextlib.suppress(RequestError, msgspec.DecodeError, UnicodeError, StorageError):
                await self._copy_peer_segments(peer, max(0.0, copied_at - HOUR_S))
                self._copied_times[peer.url] = started_at

    async def _copy_peer_segments(self, peer: PeerFollower, from_at: float) -> None:
        body = await peer.fetch_document("/api/watch-log", from_at=from_at)
        starts_at = sorted(
            start_at
            for desk, start_at, end_at in msgspec.json.decode(body, type=SegmentEnds)
            if self._is_newer(desk, start_at, end_at)
        )
        while starts_at:
            period = {"from_at": starts_at[0], "to_at": starts_at[0] + PAGE_DURATION_S}
            body = await peer.fetch_document("/api/watch-log/segments", **period)
            segments = msgspec.json.decode(body, type=list[WatchSegment])
            await self._write_segments(
                [item for item in segments if self._is_newer(item.desk, item.start_at, item.end_at)]
            )
            starts_at = [item for item in starts_at if item >= period["to_at"]]

    def _is_newer(self, desk: int, start_at: float, end_at: float) -> bool:
        return end_at > self._end_times.get(SegmentKey(desk, start_at), -math.inf)
