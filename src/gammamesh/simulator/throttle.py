"""Makes processes as slow as a small computer, by stopping them when they exceed a CPU share."""

import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

import psutil

from gammamesh.simulator.processes import ProcessRecord

POLL_INTERVAL_S = 0.005
MAX_CREDIT_S = 0.02
"""The CPU time that an idle process can save up, and then spend at full speed."""


class _Budget:
    def __init__(self, pid: int, max_credit_s: float) -> None:
        self.process = psutil.Process(pid)
        self._max_credit_s = max_credit_s
        self._clock_id = ~pid << 3 | 2
        """What Linux's clock_getcpuclockid(3) returns. It is 30 times faster to read than /proc."""
        self._is_stopped = False
        self._allowed_s = self._read_cpu_s()

    def add_time(self, cpu_s: float) -> None:
        used_s = self._read_cpu_s()
        self._allowed_s = min(self._allowed_s + cpu_s, used_s + self._max_credit_s)
        if (used_s > self._allowed_s) != self._is_stopped:
            self._is_stopped = not self._is_stopped
            (self.process.suspend if self._is_stopped else self.process.resume)()

    def _read_cpu_s(self) -> float:
        return time.clock_gettime(self._clock_id)


@contextmanager
def limit_cpu(
    records: Sequence[ProcessRecord], core_share: float, max_credit_s: float = MAX_CREDIT_S
) -> Iterator[None]:
    """Give each of `records` at most `core_share` of one core, also after a restart."""
    is_finished = threading.Event()
    budgets: dict[int, _Budget] = {}

    def enforce_share() -> None:
        polled_at = time.monotonic()
        while not is_finished.wait(POLL_INTERVAL_S):
            elapsed_s = time.monotonic() - polled_at
            polled_at += elapsed_s
            for pid in [record.pid for record in records]:
                with suppress(psutil.NoSuchProcess, OSError):
                    if pid not in budgets:
                        budgets[pid] = _Budget(pid, max_credit_s)
                    budgets[pid].add_time(core_share * elapsed_s)

    thread = threading.Thread(target=enforce_share, daemon=True)
    thread.start()
    try:
        yield
    finally:
        is_finished.set()
        thread.join()
        for budget in budgets.values():
            with suppress(psutil.NoSuchProcess):
                budget.process.resume()
