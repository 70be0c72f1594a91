"""The CPU time of a simulated node. Only scoring costs any."""

from gammamesh.region.scoring.jobs import Scheduler

STEP_CPU_S = 0.004
"""The mean time from one of the engine's pause points to the next, on a server core."""


class ChargingScheduler(Scheduler):
    """Each step of the engine adds `step_duration_s` to `time_s`, the scheduler's clock."""

    def __init__(self) -> None:
        self.step_duration_s = self.time_s = 0.0
        super().__init__(lambda: self.time_s)

    def set_core_share(self, share: float) -> None:
        """Let the node have this share of a server core. With infinity, scoring takes no time."""
        self.step_duration_s = STEP_CPU_S / share

    def finish_step(self) -> bool:
        self.time_s += self.step_duration_s
        return super().finish_step()
