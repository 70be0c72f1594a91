"""Steps, ramps and drift of the stations' clocks."""

import itertools
from collections.abc import Callable, Sequence
from random import Random
from typing import NamedTuple

from gammamesh.evaluation.simulation.cluster import Cluster
from gammamesh.protocol.link.host import TICKS_PER_S

MAX_CLOCK_ERROR_S = 600
MAX_STEP_S = 3000
RAMP_INTERVAL_S = 5.0
MAX_RAMP_STEP_S = 1.5
DRIFT_INTERVALS_S = (2.5, 10.0, 200.0)
"""An oscillator gains or loses a tick this often: 4,000 to 50 ppm."""


class ClockFault(NamedTuple):
    """`stop` ends a ramp or drift and leaves the error. `correct` removes the error too."""

    description: str
    stop: Callable[[], None]
    correct: Callable[[], None]


def ramp_clocks(
    cluster: Cluster, steps_s: dict[int, float], interval_s: float, *, is_drift: bool = False
) -> Callable[[], None]:
    """Step each address's wall clock every `interval_s`, until the returned function is called.

    With `is_drift`, a node's monotonic clock moves with it, as both run on one oscillator.
    """
    nodes = [node for node in itertools.chain(*cluster.nodes) if node.address in steps_s]
    active_steps_s = dict(steps_s)

    def step_clocks() -> None:
        for address, step_s in active_steps_s.items():
            cluster.environment.clock_errors_s[address] += step_s
        if active_steps_s:
            cluster.schedule(interval_s, step_clocks)
            for node in nodes if is_drift else ():
                node.shift_monotonic_clock(round(steps_s[node.address] * TICKS_PER_S))

    cluster.schedule(0, step_clocks)
    return active_steps_s.clear


def disturb_clocks(
    cluster: Cluster, random: Random, addresses: Sequence[int], *, is_alike: bool = False
) -> ClockFault:
    """Start a step, ramp or drift of random size: with `is_alike`, the same at each address."""
    errors_s = cluster.environment.clock_errors_s
    kind = random.choice(["step", "step", "ramp", "drift"])
    limit_s = random.choice([3, 20, MAX_STEP_S]) if kind == "step" else MAX_RAMP_STEP_S
    steps_s = {address: round(random.uniform(-limit_s, limit_s), 2) for address in addresses}
    if is_alike:
        steps_s = dict.fromkeys(addresses, steps_s[addresses[0]])
    interval_s = RAMP_INTERVAL_S
    if kind == "drift":
        steps_s = {key: (1 if step_s > 0 else -1) / TICKS_PER_S for key, step_s in steps_s.items()}
        interval_s = random.choice(DRIFT_INTERVALS_S)
    if kind == "step":
        errors_s.update(steps_s)
        description, steps_s = f"set clock errors {steps_s}", {}
    else:
        description = f"{kind} clocks by {steps_s} every {interval_s} s"
    stop = ramp_clocks(cluster, steps_s, interval_s, is_drift=kind == "drift")

    def correct() -> None:
        stop()
        errors_s.update(dict.fromkeys(addresses, 0.0))

    return ClockFault(description, stop, correct)
