"""Remembers the background from before the region last lost the evidence that it was clear.

A faint source that arrives with a first shower looks like a high rain response, and the filter may
learn it. It stays when the rain's activity decays, so it shows against the earlier background.
"""

import numpy as np

from gammamesh.engine import screen
from gammamesh.engine.anchor import (
    ANCHOR_AGE_S,
    HOLD_ACTIVITY,
    MAX_HOLD_S,
    PERIOD_S,
    find_window_start_s,
    measure_against_anchor,
)
from gammamesh.engine.arrays import Flags, Point, Singles
from gammamesh.engine.background import move_field
from gammamesh.engine.coverage import MISS_NATS, CellTable, Classes
from gammamesh.engine.history import (
    ACTIVITY,
    LEVEL,
    P_LE,
    P_LL,
    P_LR,
    P_RE,
    P_RR,
    RESPONSE,
    ROW_COUNT,
)
from gammamesh.engine.rain_check import RainCheck
from gammamesh.engine.scanner import Measurement, Scanner
from gammamesh.engine.state import BackgroundState

DOUBT_SIGMAS, RESTORE_SIGMAS = 4.8, 7.5
DISPEL_NATS = 2.5
"""Evidence against a source that ends a doubt. The ordinary absent test applies as well."""

RESTORED_SLOT_COUNT, INNER_RING_COUNT, RING_COUNT = 16, 15, 40
_RESTORED_ROWS = np.array([LEVEL, RESPONSE, P_LL, P_LR, P_RR])[:, None]


def compile_kernels(scanner: Scanner) -> None:
    """Compile the kernels that only a held background calls."""
    rows = np.ones((ROW_COUNT, scanner.geometry.slot_count), np.float32)
    move_field(rows, rows[0].copy())
    screen.find_peak(scanner.table, scanner.triggers, rows, rows.copy())


class Baseline:
    """`is_doubted`: evidence of a source was seen, and the earlier background cannot exclude it."""

    def __init__(self, scanner: Scanner, cells: CellTable) -> None:
        self._scanner = scanner
        self._cells = cells
        self._anchor: BackgroundState | None = None
        self._is_held = False
        self._doubted_cells: Flags = np.zeros(cells.count, np.bool_)
        self._anchor_classes: Classes = np.zeros(cells.count, np.uint8)
        self._restored_slots: Flags = np.zeros(scanner.geometry.slot_count, np.bool_)
        self._due_s = 0
        self._rain_check = RainCheck(scanner, cells)
        self.is_doubted = False

    @property
    def is_clear_withheld(self) -> bool:
        return self.is_doubted or self._rain_check.is_pending

    def forget(self) -> None:
        self._release()
        self._rain_check.forget()

    def _release(self) -> None:
        self._anchor, self._is_held, self.is_doubted, self._due_s = None, False, False, 0
        self._doubted_cells[:] = self._restored_slots[:] = False

    def add_doubt(self, point: Point) -> None:
        """Note that evidence of a source at `point` has faded without being refuted."""
        if self._is_held:
            self._doubt_cells(point)
            self.is_doubted, self._due_s = True, 0

    def review(self, time_s: int, classes: Classes, is_excluded: bool) -> None:
        """Call after each assessment. `is_excluded` is the absent test's result."""
        scanner, history = self._scanner, self._scanner.history
        activity = float(history.get_scalars(history.learned_block)[ACTIVITY])
        is_unsure = not is_excluded or activity > HOLD_ACTIVITY
        if self._anchor is None or (not self._is_held and (is_unsure or time_s >= self._due_s)):
            self._anchor = scanner.get_state(time_s - ANCHOR_AGE_S)
            self._due_s = time_s + ANCHOR_AGE_S
        if not self._is_held:
            self._anchor_classes = classes
        if is_unsure and not self._is_held:
            self._is_held, self._due_s = True, time_s + PERIOD_S
        classes = np.maximum(classes, self._anchor_classes)
        self._rain_check.review(time_s, classes)
        if not self._is_held or time_s < self._due_s:
            return
        self._due_s = time_s + PERIOD_S
        first_s = find_window_start_s(scanner, time_s)
        window, predicted = measure_against_anchor(scanner, self._anchor, first_s, time_s)
        is_open = self._find_open_cells(classes, window, activity)
        if (not is_unsure and not is_open.any()) or time_s > self._anchor.time_s + MAX_HOLD_S:
            self._release()
        elif first_s > self._anchor.time_s + ANCHOR_AGE_S:
            self._restore_peak(window, predicted, first_s)
        if self._doubted_cells.any():
            window = window._replace(variance=window.variance * (DISPEL_NATS / MISS_NATS))
            self._doubted_cells &= self._find_open_cells(classes, window, activity)
        self.is_doubted = bool(self._doubted_cells.any())

    def _find_open_cells(self, classes: Classes, window: Measurement, activity: float) -> Flags:
        """Return the covered and slow cells in which `window` does not exclude a target source."""
        evidence_s, oldest_s = np.zeros(len(classes), np.int64), np.array([0, 1, 1])
        self._cells.renew_evidence(
            classes, window, np.ones(1, np.int64), activity, oldest_s, evidence_s
        )
        is_open: Flags = (evidence_s == 0) & (classes > 0)
        return is_open

    def _doubt_cells(self, point: Point) -> None:
        radius_m = 0.6 * self._scanner.geometry.spacing_m
        self._doubted_cells |= np.hypot(*(self._cells.points - point).T) < radius_m

    def _restore_peak(self, window: Measurement, predicted: Singles, first_s: int) -> None:
        """Doubt a peak. Unlearn the levels around a high one, which the present test then sees."""
        scanner = self._scanner
        measurement = np.array([window.excess[0], window.variance[0]], np.float32)
        # A step that the surroundings share is a distant source or weather, and stays learned.
        geometry = scanner.geometry
        rings = geometry.compute_nearest_responses(geometry.positions[:, :2].copy(), RING_COUNT)[0]
        surroundings = np.median(measurement[0, rings], axis=1)
        shared = np.maximum(
            surroundings, np.median(measurement[0, rings[:, :INNER_RING_COUNT]], axis=1)
        )
        measurement[0] -= shared
        measurement[1] += (0.5 * shared) ** 2
        measurement[0, self._restored_slots] = 0
        triggers = np.full_like(scanner.triggers, DOUBT_SIGMAS)
        cell, sigmas, _ = screen.find_peak(scanner.table, triggers, measurement, measurement.copy())
        if cell < 0:
            return
        point = tuple(scanner.table.points[cell])
        self._doubt_cells(point)
        if sigmas < RESTORE_SIGMAS:
            return
        distances_m = scanner.geometry.compute_distances_m(point)
        slots = np.argsort(distances_m)[:RESTORED_SLOT_COUNT]
        slots = slots[predicted[LEVEL, slots] > 0]
        self._restored_slots[slots] = True
        scanner.history.rewind(first_s)
        block = scanner.history.learned_block
        rows = scanner.history.get_block(block)
        rows[_RESTORED_ROWS, slots] = predicted[_RESTORED_ROWS, slots]
        rows[LEVEL, slots] = np.maximum(rows[LEVEL, slots] + surroundings[slots], 0.1)
        rows[P_LE, slots] = rows[P_RE, slots] = 0
        scanner.history.raise_floor(block + 1)
        scanner.history.get_scalars(block)[ACTIVITY] += 0.1
