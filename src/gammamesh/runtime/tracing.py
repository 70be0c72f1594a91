"""`gammamesh node --trace`: logs when each second passes each stage, and where the time goes.

`benchmarks/time_table.py` reads these events.
"""

import time
from collections import defaultdict
from collections.abc import Callable
from typing import Literal, NamedTuple

from msgspec import Struct, structs

from gammamesh.model.address import get_replica_address, split_replica_address
from gammamesh.protocol.link.port import Station
from gammamesh.region.replica import Replica
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.logs import log_event

TRACE_INTERVAL_S = 5.0

Activity = Literal["computing", "disk", "sending", "followers", "mesh", "counting", "following"]
"""What a leader's oldest unfinished second waits for. `counting` means that there is none."""


class Progress(NamedTuple):
    """A leader's high-water marks."""

    appended_s: int
    scored_s: int
    committed_s: int
    appended_index: int
    committed_index: int


class Usage(Struct):
    """The totals of the whole process since its start."""

    engine_cpu_s: float
    disk_s: float
    sent_bytes: int


class Trace(Usage):
    """`marks` holds (field index of `Progress`, new value, site time) since the last event."""

    region: int
    time_s: float
    cpu_s: float
    reading_total: int
    activities_s: dict[Activity, float]
    marks: list[tuple[int, int, float]]


class TracedStation:
    """A `Station` that observes `replica` around each poll of `station`."""

    def __init__(
        self,
        station: Station,
        replica: Replica,
        clock: SiteClock,
        read_usage: Callable[[], Usage],
        is_writing: Callable[[], bool],
    ) -> None:
        self.radio = station.radio
        self._region, rank = split_replica_address(station.radio.address)
        self._follower = get_replica_address(self._region, int(rank == 0))
        self._station = station
        self._replica = replica
        self._clock = clock
        self._read_usage = read_usage
        self._is_writing = is_writing
        self._progress = Progress(-1, -1, -1, -1, -1)
        self._marks: list[tuple[int, int, float]] = []
        self._activity: Activity = "following"
        self._activities_s: dict[Activity, float] = defaultdict(float)
        self._accounted_s = self._logged_s = clock.read_site_time()

    def receive(self, peer: int, payload: bytes, now: float) -> None:
        self._station.receive(peer, payload, now)

    def handle_session(self, peer: int, now: float) -> None:
        self._station.handle_session(peer, now)

    def poll(self, now: float) -> float:
        started_s = self._clock.read_site_time()
        self._account_wait(started_s)
        deadline = self._station.poll(now)
        ended_s = self._clock.read_site_time()
        if (appended_s := self._replica.appended_time_s) is None:
            self._activity = "following"
        else:
            self._account_time("computing", ended_s)
            self._record_progress(appended_s, started_s, ended_s)
        if ended_s >= self._logged_s + TRACE_INTERVAL_S:
            self._log_trace(ended_s)
        return deadline

    def _account_wait(self, end_s: float) -> None:
        if self._activity == "followers":
            sent_s = self._clock.convert_monotonic_time(self.radio.get_busy_until(self._follower))
            self._account_time("sending", min(sent_s, end_s))
        elif self._activity == "mesh":
            self._account_time("counting", min(self._progress.appended_s + 2, end_s))
        self._account_time(self._activity, end_s)

    def _account_time(self, activity: Activity, end_s: float) -> None:
        if end_s > self._accounted_s:
            self._activities_s[activity] += end_s - self._accounted_s
            self._accounted_s = end_s

    def _record_progress(self, appended_s: int, started_s: float, ended_s: float) -> None:
        """A poll appends a second before it scores it, so that mark has the time of its start."""
        replica = self._replica
        is_scoring = replica.jobs.is_urgent
        progress = Progress(
            appended_s,
            self._progress.scored_s if is_scoring else appended_s,
            replica.state.ledger.time_s,
            replica.raft.last_position.log_index,
            replica.state.position.log_index,
        )
        for index, (earlier, value) in enumerate(zip(self._progress, progress, strict=True)):
            if value != earlier:
                self._marks.append((index, value, round(ended_s if index else started_s, 3)))
        self._progress = progress
        if is_scoring:
            self._activity = "computing"
        elif progress.committed_index == progress.appended_index:
            self._activity = "mesh"
        else:
            self._activity = "disk" if self._is_writing() else "followers"

    def _log_trace(self, time_s: float) -> None:
        trace = Trace(
            **structs.asdict(self._read_usage()),
            region=self._region,
            time_s=time_s,
            cpu_s=time.process_time(),
            reading_total=self._replica.state.ledger.reading_total,
            activities_s=self._activities_s,
            marks=self._marks,
        )
        log_event("trace", **structs.asdict(trace))
        self._marks, self._logged_s = [], time_s
