"""Runs the scoring jobs of a node's replicas on its asyncio loop."""

import asyncio
import time

from gammamesh.protocol.link.port import Station
from gammamesh.region.scoring.jobs import JobQueue, Scheduler
from gammamesh.runtime.udp import UdpRunner


class LoopScheduler(Scheduler):
    """Each slice is a turn of `runner`, which reads its socket in between.

    `stations` maps each queue to the station that awaits its results. `job_cpu_s` is the CPU
    time of all jobs so far.
    """

    def __init__(self, runner: UdpRunner) -> None:
        super().__init__(time.perf_counter)
        self.stations: dict[JobQueue, Station] = {}
        self.job_cpu_s = 0.0
        self._runner = runner
        self._is_slice_requested = False
        runner.handle_turn_start = self.start_turn

    def add_queue(self, queue: JobQueue) -> None:
        super().add_queue(queue)
        self._request_slice()

    def get_longest_turn_ms(self) -> int:
        return self._runner.turns.get_longest_turn_ms()

    def _resume_queue(self, queue: JobQueue) -> bool:
        started_s = time.thread_time()
        has_progressed = super()._resume_queue(queue)
        self.job_cpu_s += time.thread_time() - started_s
        return has_progressed

    def _request_slice(self) -> None:
        if self.has_work and not self._is_slice_requested:
            self._is_slice_requested = True
            loop = asyncio.get_running_loop()
            loop.call_later(self.get_rest_s(), self._runner.run_turn, self._run_slice_and_wake)

    def _run_slice_and_wake(self) -> None:
        self._is_slice_requested = False
        self._runner.wake(*(self.stations[queue] for queue in self.run_slice()))
        self._request_slice()
