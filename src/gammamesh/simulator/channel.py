"""The emulated channel's impairments: burst loss, duplication, reordering and cut links."""

import math
from collections.abc import Callable
from heapq import heappop, heappush
from random import Random

from gammamesh.model.config.radio import RadioConfig
from gammamesh.protocol.codec.frame import ADDRESSES
from gammamesh.protocol.link.host import TICKS_PER_S, StationEntry, StationHost

MAX_EXTRA_DELAY_S = 2.0


class Channel:
    """A continuous-time Gilbert model per directed link: frames that arrive in a burst are lost."""

    def __init__(self, config: RadioConfig, random_source: Random) -> None:
        self._config = config
        self._random = random_source
        self._draw = random_source.random
        self._next_bursts: dict[tuple[int, int], tuple[float, float]] = {}
        self.is_disordered = config.duplicate_fraction > 0 or config.reorder_fraction > 0

    def draw_loss(self, link: tuple[int, int], now: float) -> bool:
        """Return whether a frame that arrives on `link` at `now` is lost."""
        burst = self._next_bursts.get(link)
        if burst is None:
            is_lost = self._draw() < self._config.loss_fraction
            burst = self._next_bursts[link] = self._draw_burst(now, starts_now=is_lost)
        elif now >= burst[1]:
            # Both states are memoryless, so the state at `now` depends only on the burst's end.
            loss = self._config.loss_fraction
            decay = math.exp((burst[1] - now) / (self._config.mean_burst_s * (1 - loss)))
            is_lost = self._draw() < loss * (1 - decay)
            burst = self._next_bursts[link] = self._draw_burst(now, starts_now=is_lost)
        return now >= burst[0]

    def _draw_burst(self, now: float, *, starts_now: bool) -> tuple[float, float]:
        loss, mean_burst_s = self._config.loss_fraction, self._config.mean_burst_s
        if loss in (0, 1):
            return (now if loss else math.inf), math.inf
        start = now
        if not starts_now:
            start += self._random.expovariate(loss / (mean_burst_s * (1 - loss)))
        return start, start + self._random.expovariate(1 / mean_burst_s)

    def draw_extra_delays(self) -> list[float]:
        """Return the extra delay in seconds of each delivered copy of a frame."""
        is_reordered = self._draw() < self._config.reorder_fraction
        delays_s = [self._draw() * MAX_EXTRA_DELAY_S if is_reordered else 0.0]
        if self._draw() < self._config.duplicate_fraction:
            delays_s.append(self._draw() * MAX_EXTRA_DELAY_S)
        return delays_s


class EmulatedHost(StationHost):
    """Impairs frames on receipt, so a capture between hosts sees exactly the transmitted bytes."""

    def __init__(self, config: RadioConfig, random_source: Random) -> None:
        super().__init__(random_source)
        self.is_link_cut: Callable[[int, int], bool] | None = None
        """A frame is lost if this is true of its (source, destination)."""
        self._channel = Channel(config, random_source)
        self._delayed_frames: list[tuple[int, int, bytes]] = []
        self._delayed_frame_count = 0

    def take_due_frames(self, now: float) -> list[tuple[int, bytes]]:
        outgoing_frames = super().take_due_frames(now)
        while self._delayed_frames and self._delayed_frames[0][0] / TICKS_PER_S <= now:
            _, _, frame = heappop(self._delayed_frames)
            destination, source = ADDRESSES.unpack_from(frame)
            if destination in self._entries:
                StationHost._accept_frame(self, self._entries[destination], source, frame, now)
        return outgoing_frames

    def _accept_frame(self, entry: StationEntry, source: int, frame: bytes, now: float) -> None:
        if self.is_link_cut is not None and self.is_link_cut(source, entry.address):
            return
        channel = self._channel
        if source in entry.radio.link_keys and channel.draw_loss((entry.address, source), now):
            return
        for delay_s in channel.draw_extra_delays() if channel.is_disordered else (0.0,):
            if delay_s:
                tick = math.floor((now + delay_s) * TICKS_PER_S) + 1
                self._get_bucket(tick)
                self._delayed_frame_count += 1
                heappush(self._delayed_frames, (tick, self._delayed_frame_count, frame))
            else:
                StationHost._accept_frame(self, entry, source, frame, now)
