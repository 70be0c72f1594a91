"""What all simulated processes share: the virtual clock, the air, and a life cycle."""

import math
from collections import defaultdict
from collections.abc import Callable
from random import Random

from gammamesh.evaluation.simulation.site import START_S
from gammamesh.model.config import Config
from gammamesh.model.plan import LinkKeys
from gammamesh.protocol.link.host import TICKS_PER_S, StationHost
from gammamesh.protocol.link.port import Radio
from gammamesh.simulator.channel import EmulatedHost

MAX_INBOX_FRAME_COUNT = 300
"""A paused process's socket buffer drops frames beyond this."""


class Environment:
    """`cut_links` holds (source, destination) addresses. `clock_errors_s` is keyed by address.

    `delayed_frame_count` is the number of frames that a delay fault still holds.
    """

    def __init__(self, config: Config, seed: int) -> None:
        self.config = config
        self.random = Random(seed)
        self.tick = self.delayed_frame_count = 0
        self.cut_links: set[tuple[int, int]] = set()
        self.clock_errors_s: dict[int, float] = defaultdict(float)

    @property
    def time_s(self) -> float:
        """The true site time."""
        return START_S + self.tick / TICKS_PER_S

    def create_clock_reader(self, address: int) -> Callable[[float], float]:
        return lambda _: self.time_s + self.clock_errors_s[address]

    def create_radio(self, address: int, link_keys: LinkKeys) -> Radio:
        return Radio(address, link_keys, self.config.radio, self.random.randbytes)


class Process:
    """One OS process. Each start gets a monotonic clock with a new origin."""

    def __init__(self, name: str, environment: Environment) -> None:
        self.name = name
        self.due_tick: float = math.inf
        self.is_paused = False
        self.host: StationHost | None = None
        self._environment = environment
        self._inbox: list[bytes] = []
        self._origin_tick = 0

    @property
    def now(self) -> float:
        return (self._environment.tick - self._origin_tick) / TICKS_PER_S

    @property
    def is_running(self) -> bool:
        return self.host is not None and not self.is_paused

    def start(self) -> None:
        """Start the process, after killing it if it is alive."""
        environment = self._environment
        self.kill()
        self._origin_tick = environment.tick - environment.random.randrange(10**7)
        self.host = EmulatedHost(environment.config.radio, environment.random)
        self.host.is_link_cut = lambda *link: link in environment.cut_links
        self._add_stations(self.host)
        self.wake()

    def kill(self) -> None:
        self.host, self.is_paused, self.due_tick, self._inbox = None, False, math.inf, []

    def pause(self) -> None:
        self.is_paused, self.due_tick = self.host is not None, math.inf

    def resume(self) -> None:
        self.is_paused = False
        self.wake()

    def shift_monotonic_clock(self, tick_count: int) -> None:
        """Let the clock gain or lose ticks. Losing one at a time never sets it back."""
        self._origin_tick -= tick_count
        self.wake()

    def wake(self) -> None:
        if self.is_running:
            self.due_tick = self._environment.tick

    def deliver_frame(self, frame: bytes) -> None:
        if self.host is None or (self.is_paused and len(self._inbox) >= MAX_INBOX_FRAME_COUNT):
            return
        self._inbox.append(frame)
        if not self.is_paused:
            self.due_tick = self._environment.tick

    def run(self) -> list[tuple[int, bytes]]:
        """Handle what is due, and return (destination, frame) for each frame that arrives now."""
        host, now = self.host, self.now
        assert host is not None
        for frame in self._inbox:
            host.receive_frame(frame, now)
        self._inbox.clear()
        frames = host.advance(now)
        deadline = host.get_deadline()
        self.due_tick = deadline
        if deadline < math.inf:
            self.due_tick = round(deadline * TICKS_PER_S) + self._origin_tick
        return frames

    def _add_stations(self, host: StationHost) -> None:
        raise NotImplementedError
