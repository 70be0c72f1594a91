"""The emulated channel's impairments: burst loss, duplication and reordering."""

import math
from random import Random

from gammamesh.model.config.radio import RadioConfig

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
