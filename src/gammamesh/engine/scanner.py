"""A region's history together with the kernels that learn from it and screen it."""

from typing import NamedTuple

import numpy as np

from gammamesh.engine import background, screen, windows
from gammamesh.engine.arrays import Counts, Floats, Indexes, Point, Singles
from gammamesh.engine.field_model import build_polynomials, build_smoother
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import (
    ACTIVITY,
    BLOCK_S,
    DISPERSION,
    LEVEL,
    P_LL,
    P_LR,
    RESPONSE,
    SLOPE,
    History,
)
from gammamesh.engine.state import BackgroundState, age_state, build_empty_state


class Trigger(NamedTuple):
    """A coarse cell whose z value is high in the window from `first_s`."""

    point: Point
    first_s: int
    z_value: float


class Drop(NamedTuple):
    """A slot far below its background in the window from `first_s`."""

    slot: int
    first_s: int


class ScanResult(NamedTuple):
    time_s: int
    trigger: Trigger | None
    drop: Drop | None


class Measurement(NamedTuple):
    """Per window and slot: the mean excess in cps, its variance, the readings and the background.

    A slot without a reading or without a learned level has `reading_count` 0.
    """

    excess: Floats
    variance: Floats
    reading_count: Floats
    background: Floats

    def select(self, index: int | Indexes | tuple[slice, Indexes]) -> "Measurement":
        return Measurement(*(values[index] for values in self))


class Learner:
    """Learns the background from `history`, and measures windows against it."""

    def __init__(self, geometry: Geometry) -> None:
        self.geometry = geometry
        self.history = history = History(geometry.slot_count)
        self.rings = history.counts, history.blocks, history.scalars, history.cursors
        self._smoother = np.vstack(
            [build_polynomials(geometry), build_smoother(geometry)], dtype=np.float32
        )
        self._scratch = np.zeros((3, windows.SUM_ROW_COUNT, geometry.slot_count), np.float32)

    def restart(self, state: BackgroundState, first_s: int) -> None:
        aged = age_state(state, first_s)
        self.history.restart(first_s, aged.rows, aged.scalars)

    def learn(self, time_s: int) -> None:
        background.learn_blocks(*self.rings, self._smoother, self._scratch[0], time_s)

    def get_state(self, time_s: int) -> BackgroundState:
        """Return the newest retained state before `time_s`, or else the oldest."""
        history = self.history
        block = min(max(time_s, history.floor_s) // BLOCK_S - 1, history.learned_block)
        return build_empty_state(self.geometry.slot_count, (block + 1) * BLOCK_S)._replace(
            rows=history.get_block(block).copy(), scalars=history.get_scalars(block).copy()
        )

    def get_activity(self, first_s: int, last_s: int) -> float:
        """Return the weather's highest activity in the interval, from 0 (dry) to 1."""
        history = self.history
        last_block = min(last_s // BLOCK_S, history.learned_block)
        blocks = np.arange(min(first_s // BLOCK_S, last_block), last_block + 1)
        return float(history.scalars[blocks % len(history.scalars), ACTIVITY].max())

    def list_onsets(self, lengths_s: Indexes, last_s: int, floor_s: int = 0) -> Indexes:
        """Return the distinct first seconds, descending, of windows clipped to the history."""
        firsts_s = np.maximum(
            last_s + 1 - lengths_s, min(max(floor_s, self.history.floor_s), last_s)
        )
        return firsts_s[: firsts_s.argmin() + 1]

    def measure(
        self, firsts_s: Indexes, last_s: int, *, is_net: bool, reference_s: int | None = None
    ) -> Measurement:
        """Measure windows [windows, slots] from the descending `firsts_s` through `last_s`.

        If `is_net`, masks and offsets apply. `reference_s` bounds the time of the background.
        """
        self.learn(last_s)
        shape = len(firsts_s), windows.MEASUREMENT_ROW_COUNT, self.geometry.slot_count
        out = np.empty(shape, np.float32)
        reference_s = last_s if reference_s is None else max(reference_s, self.history.floor_s)
        windows.measure_windows(
            *self.rings, firsts_s, last_s, reference_s, is_net, self._scratch[0], out
        )
        return Measurement(*out.transpose(1, 0, 2).astype(np.float64, order="C"))

    def measure_window(self, first_s: int, last_s: int, *, is_net: bool) -> Measurement:
        firsts_s = self.list_onsets(np.array([last_s + 1 - first_s]), last_s)
        return self.measure(firsts_s, last_s, is_net=is_net).select(0)

    def predict_second(self, time_s: int) -> tuple[Singles, Singles]:
        """Return each slot's expected count in `time_s` from earlier seconds, and its variance."""
        self.learn(time_s)
        block = self.history.learned_block
        rows = self.history.get_block(block)
        rise = rows[SLOPE] * ((time_s + 0.5) / BLOCK_S - 0.5 - block)
        expected_cps = np.maximum(rows[LEVEL] + rows[RESPONSE] * rise, background.MIN_LEVEL_CPS)
        return expected_cps, self.history.get_scalars(block)[DISPERSION] * expected_cps + rows[P_LL]

    def absorb_step(self, time_s: int) -> None:
        """Accept the present levels as background, and start all later windows from them."""
        history = self.history
        self.learn(time_s)
        block = history.learned_block
        step = self.measure_window((block + 1) * BLOCK_S, time_s, is_net=True)
        rows = history.get_block(block)
        # A detector that has stopped counting is faulty, whatever the others do.
        is_measured = (step.reading_count > 0) & (step.excess > -0.99 * step.background)
        rows[LEVEL] = np.where(is_measured, np.maximum(rows[LEVEL] + step.excess, 0.1), rows[LEVEL])
        rows[P_LL] += np.where(is_measured, 0.01 * step.excess**2 + 4 * step.variance, 0)
        rows[[SLOPE, P_LR]] = 0
        history.raise_floor(block + 1)


class Scanner(Learner):
    """Also screens each second. `triggers` are each cell's and, last, a drop's, in sigmas."""

    def __init__(self, geometry: Geometry, trigger_sigmas: float, is_dense: bool) -> None:
        super().__init__(geometry)
        self.table = screen.build_screen_table(geometry, is_dense)
        self._trigger_sigmas = trigger_sigmas
        self.triggers = np.empty(len(self.table.points) + 1, np.float32)
        self.reset_triggers()
        self._result = np.zeros(screen.RESULT_LENGTH, np.int64)

    def reset_triggers(self) -> None:
        self.triggers[:-1], self.triggers[-1] = self._trigger_sigmas, screen.DROP_SIGMAS

    def scan(self, first_s: int, last_s: int, stride_s: int = 1) -> ScanResult:
        """Screen every `stride_s` seconds from `first_s`, until a trigger, a drop or `last_s`."""
        time_s, z_value = screen.scan_seconds(
            *self.rings,
            self._smoother,
            self.table,
            self.triggers,
            first_s,
            last_s,
            stride_s,
            self._scratch,
            self._result,
        )
        cell, cell_first_s, drop_slot, drop_first_s = self._result.tolist()
        trigger = None
        if cell >= 0:
            trigger = Trigger(tuple(self.table.points[cell].tolist()), cell_first_s, z_value)
        return ScanResult(
            time_s, trigger, Drop(drop_slot, drop_first_s) if drop_slot >= 0 else None
        )


def calibrate_background(geometry: Geometry, counts: Counts, first_s: int) -> BackgroundState:
    """Return the state after the source-free `counts` [seconds, slots]."""
    learner = Learner(geometry)
    # The filter learns whole blocks, so the counts are shifted to end at a block's end.
    start_s = -len(counts) % BLOCK_S
    learner.restart(build_empty_state(geometry.slot_count), 0)
    for row in range(0, len(counts), 1024):
        chunk = np.ascontiguousarray(counts[row : row + 1024], np.int32)
        learner.history.store_rows(start_s + row, chunk if chunk.flags.writeable else chunk.copy())
        learner.learn(start_s + row + len(chunk) - 1)
    learner.learn(start_s + len(counts) - 1 + background.SETTLE_S)
    return learner.get_state(start_s + len(counts))._replace(time_s=first_s + len(counts))
