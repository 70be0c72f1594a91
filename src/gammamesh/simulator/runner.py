"""Runs a process of a simulated site: the launcher's clock, the emulated channel and faults."""

import asyncio
import random
from collections.abc import Callable
from pathlib import Path

import msgspec

from gammamesh.model.plan import ProcessPlan
from gammamesh.runtime.clock import SiteClock
from gammamesh.runtime.logs import log_event
from gammamesh.runtime.udp import UdpRunner
from gammamesh.simulator.channel import EmulatedHost
from gammamesh.simulator.control import ControlDirectory, Faults

FAULT_POLL_INTERVAL_S = 0.25


class SimulatedRunner(UdpRunner):
    """`faults` follows the control directory."""

    host: EmulatedHost

    def __init__(self, plan: ProcessPlan, clock: SiteClock, control: ControlDirectory) -> None:
        super().__init__(plan, clock, EmulatedHost(plan.config.radio, random.Random()))
        self.faults = Faults()
        self._control = control
        self._refresh_faults()

    def create_clock_reader(self, address: int) -> Callable[[float], float]:
        read_clock = super().create_clock_reader(address)
        return lambda now: read_clock(now) + self.faults.clock_offsets_s.get(address, 0.0)

    async def _maintain(self) -> None:
        await asyncio.gather(super()._maintain(), self._follow_faults())

    async def _follow_faults(self) -> None:
        while True:
            await asyncio.sleep(FAULT_POLL_INTERVAL_S)
            self._refresh_faults()

    def _refresh_faults(self) -> None:
        try:
            faults = self._control.read_changed_faults()
        except msgspec.DecodeError as error:
            log_event("faults_ignored", error=str(error))
            return
        if faults is not None:
            self.faults = faults
            self.host.is_link_cut = faults.is_link_cut if faults.cuts else None


def join_cluster(control_directory: Path, plan: ProcessPlan) -> SimulatedRunner:
    """Block until the launcher starts the site clock, and return the process's runner."""
    control = ControlDirectory(control_directory)
    return SimulatedRunner(plan, control.join(plan.name), control)
