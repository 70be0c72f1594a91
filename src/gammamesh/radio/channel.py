"""The emulated channel's impairments: burst loss, duplication and reordering."""

from random import Random

from gammamesh.model.config.radio import RadioConfig

MAX_EXTRA_DELAY_S = 2.0


class Channel:
    """A Gilbert model per directed link: a frame is lost while its link is in a burst."""

    def __init__(self, config: RadioConfig, random_source: Random) -> None:
        self._config = config
        self._draw = random_source.random
        self._links_in_burst: set[tuple[int, int]] = set()
        # The stationary loss is start / (start + end). Bursts lengthen if start would exceed 1.
        loss = config.loss_fraction
        mean_burst_frames = max(config.mean_burst_frames, loss / max(1 - loss, 1e-12))
        self._burst_end_probability = 1 / mean_burst_frames
        self._burst_start_probability = loss / max(1 - loss, 1e-12) / mean_burst_frames
        self.is_disordered = config.duplicate_fraction > 0 or config.reorder_fraction > 0

    def draw_loss(self, link: tuple[int, int]) -> bool:
        """Return whether the next frame on `link` is lost."""
        if link in self._links_in_burst:
            if self._draw() >= self._burst_end_probability:
                return True
            self._links_in_burst.remove(link)
        elif self._draw() < self._burst_start_probability:
            self._links_in_burst.add(link)
            return True
        return False

    def draw_extra_delays(self) -> list[float]:
        """Return the extra delay in seconds of each delivered copy of a frame."""
        is_reordered = self._draw() < self._config.reorder_fraction
        delays_s = [self._draw() * MAX_EXTRA_DELAY_S if is_reordered else 0.0]
        if self._draw() < self._config.duplicate_fraction:
            delays_s.append(self._draw() * MAX_EXTRA_DELAY_S)
        return delays_s
