"""The detector host process: many simulated detectors, each with its own state and throttle."""

import asyncio
import math
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TextIO

from gammamesh.model.plan import DetectorPlan, ProcessPlan
from gammamesh.protocol.mesh.clock import BeaconClock
from gammamesh.protocol.mesh.detector import DetectorStation
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.udp import UdpRunner, run_process
from gammamesh.simulator.control import ControlDirectory
from gammamesh.simulator.runner import SimulatedRunner, join_cluster

CountSource = Callable[[int], Sequence[int]]
"""Returns one second's counts, in the order of the plan's detectors."""

QueryHandler = Callable[[str, bytes], bytes | None]
"""Returns the answer of the detector with an id to a desk's query."""

DRAIN_POLL_INTERVAL_S = 0.5


class HistoryRecorder:
    """Writes `event,address,time_s,count,site_time_s` lines, where event is stamp or ack.

    `time_s` is in site time, by the correction that `beacon_clock` had heard at the stamp.
    """

    beacon_clock: BeaconClock

    def __init__(self, file: TextIO, address: int, clock: SiteClock) -> None:
        self._file = file
        self._address = address
        self._clock = clock
        self._site_times_s: dict[int, int] = {}
        """By log time, of the readings that are not yet acknowledged."""

    def handle_stamp(self, time_s: int, count: int) -> None:
        self._site_times_s[time_s] = time_s - self.beacon_clock.time_correction_s
        self._write_line("stamp", self._site_times_s[time_s], count)

    def handle_acknowledgement(self, time_s: int, count: int) -> None:
        self._write_line("ack", self._site_times_s.pop(time_s), count)

    def _write_line(self, event: str, time_s: int, count: int) -> None:
        site_time_s = self._clock.read_site_time()
        self._file.write(f"{event},{self._address},{time_s},{count},{site_time_s:.2f}\n")


class DetectorHost:
    """Gives each powered detector its count just after every second of site time."""

    def __init__(
        self,
        plan: ProcessPlan,
        runner: UdpRunner,
        history: TextIO | None,
        *,
        is_first_start: bool,
        answer_query: QueryHandler | None = None,
    ) -> None:
        self._plan = plan
        self._runner = runner
        self._history = history
        self._answer_query = answer_query
        self._stations: list[DetectorStation | None] = [
            self._start_station(detector, is_first_start) for detector in plan.detectors
        ]
        self._stopped_addresses: frozenset[int] = frozenset()

    async def play_counts(self, count_source: CountSource, first_s: int, end_s: float) -> None:
        clock = self._runner.clock
        time_s = first_s
        while time_s < end_s:
            counts = count_source(time_s)
            await asyncio.sleep(0)
            while (age_s := clock.read_site_time() - time_s - 1) < 0:
                await asyncio.sleep(-age_s / clock.speed + 0.001)
            self._apply_power_faults()
            age_s, now = clock.read_site_time() - time_s - 1, clock.get_now()
            for station, count in zip(self._stations, counts, strict=True):
                if station is not None:
                    station.record_count(count, now, age_s)
            self._runner.wake(*filter(None, self._stations))
            if self._history is not None:
                self._history.flush()
            time_s += 1

    async def wait_until_drained(self) -> None:
        while any(station and station.unacknowledged_count for station in self._stations):
            await asyncio.sleep(DRAIN_POLL_INTERVAL_S / self._runner.clock.speed)
        if self._history is not None:
            self._history.flush()

    def _apply_power_faults(self) -> None:
        if not isinstance(self._runner, SimulatedRunner):
            return
        stopped_addresses = self._runner.faults.stopped_detectors
        if stopped_addresses == self._stopped_addresses:
            return
        self._stopped_addresses = stopped_addresses
        for index, detector in enumerate(self._plan.detectors):
            if detector.address in stopped_addresses:
                self._runner.host.remove_station(detector.address)
                self._stations[index] = None
            elif self._stations[index] is None:
                self._stations[index] = self._start_station(detector, False)

    def _start_station(self, plan: DetectorPlan, is_first_start: bool) -> DetectorStation:
        runner, history = self._runner, self._history
        observer = HistoryRecorder(history, plan.address, runner.clock) if history else None
        station = DetectorStation(
            plan,
            runner.create_radio(plan.address, plan.link_keys),
            runner.create_clock_reader(plan.address),
            runner.clock.get_now(),
            observer=observer,
            is_first_start=is_first_start,
            answer_query=self._answer_query and partial(self._answer_query, plan.id),
        )
        if observer is not None:
            observer.beacon_clock = station.recorder.clock
        runner.add_station(station)
        return station


def run_detectors(
    plan: ProcessPlan,
    count_source: CountSource,
    control_directory: Path | None,
    *,
    end_s: float = math.inf,
    history: TextIO | None = None,
    answer_query: QueryHandler | None = None,
) -> None:
    """Play `count_source` from the current site time until `end_s`, then keep relaying."""
    control = None if control_directory is None else ControlDirectory(control_directory)
    is_first_start = control is not None and control.read_clock() is None
    runner = UdpRunner(plan) if control_directory is None else join_cluster(control_directory, plan)
    clock = runner.clock
    first_s = math.floor(clock.site_origin_s if is_first_start else clock.read_site_time())
    host = DetectorHost(
        plan, runner, history, is_first_start=is_first_start, answer_query=answer_query
    )

    async def play() -> None:
        await host.play_counts(count_source, first_s, end_s)
        await host.wait_until_drained()
        if control is not None:
            control.add_marker("drained", plan.name)
        await asyncio.Event().wait()

    run_process(plan.name, runner.run(), play())
