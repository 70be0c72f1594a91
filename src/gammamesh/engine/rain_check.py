"""Withholds `clear` after a shower's rise, until the background from before it excludes a source.

During the rise the filter can absorb a faint source into its field and its rain responses. The
ordinary absent test then compares that source with itself. See journal/clear-in-rain.md.
"""

import numpy as np

from gammamesh.engine.anchor import (
    ANCHOR_AGE_S,
    HOLD_ACTIVITY,
    MAX_HOLD_S,
    PERIOD_S,
    find_window_start_s,
    measure_against_anchor,
)
from gammamesh.engine.arrays import Floats, Singles
from gammamesh.engine.assessment import MIN_RAIN_FRACTION
from gammamesh.engine.coverage import MISS_NATS, CellTable, Classes
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import ACTIVITY, FIELD, RAIN, RESPONSE
from gammamesh.engine.scanner import Learner
from gammamesh.engine.state import BackgroundState

TOLERANCE_NATS = 3.0
"""A cell is verified once its ratio is negative by as much as it has ever exceeded this value,
while its contrast ratio is below this value. The ordinary absent test applies as well."""

PLANE_SPACINGS = 2.0
"""The Gaussian length, in detector spacings, of the local plane that replaces the field."""


def _build_plane_smoother(geometry: Geometry) -> Singles:
    """Return the weights [slots, slots] that give the value of a local plane at each slot."""
    points = geometry.positions[:, :2] / (PLANE_SPACINGS * geometry.spacing_m)
    offsets = points[None] - points[:, None]
    terms = np.concatenate([np.ones_like(offsets[..., :1]), offsets], axis=2)
    weighted = terms.transpose(0, 2, 1) * np.exp(-0.5 * (offsets**2).sum(axis=2))[:, None]
    inverses = np.linalg.inv(weighted @ terms + np.diag([0, 1e-3, 1e-3]))
    smoother: Singles = (inverses[:, :1] @ weighted)[:, 0].astype(np.float32)
    return smoother


class RainCheck:
    """Verifies each covered and slow cell once after every rise."""

    def __init__(self, learner: Learner, cells: CellTable) -> None:
        self._learner = learner
        self._cells = cells
        self._anchor: BackgroundState | None = None
        self._smoother: Singles | None = None
        self._is_unverified = np.zeros(cells.count, np.bool_)
        self._required_nats = np.zeros(cells.count, np.float32)
        self._due_s = 0

    @property
    def is_pending(self) -> bool:
        return self._anchor is not None

    def forget(self) -> None:
        self._anchor = self._smoother = None
        self._required_nats[:] = 0

    def review(self, time_s: int, classes: Classes) -> None:
        """Call after each assessment, with each cell's better class of now and before the rise."""
        history = self._learner.history
        scalars = history.get_scalars(history.learned_block)
        activity = float(scalars[ACTIVITY])
        is_rising = activity > HOLD_ACTIVITY and scalars[RAIN] >= MIN_RAIN_FRACTION
        if self._anchor is not None and time_s > self._anchor.time_s + MAX_HOLD_S:
            self.forget()
        if is_rising:
            self._is_unverified[:] = True
            if self._anchor is None:
                self._anchor = self._learner.get_state(time_s - ANCHOR_AGE_S)
                self._due_s = time_s + PERIOD_S
        if self._anchor is None or time_s < self._due_s:
            return
        self._due_s = time_s + PERIOD_S
        ratios, contrast_ratios = self._compute_ratios(self._anchor, time_s, activity)
        self._required_nats[:] = np.clip(ratios - TOLERANCE_NATS, self._required_nats, MISS_NATS)
        if is_rising:
            return
        is_open = (ratios > -self._required_nats) | (contrast_ratios > TOLERANCE_NATS)
        self._is_unverified &= is_open
        if not (self._is_unverified & (classes > 0)).any():
            self.forget()

    def _compute_ratios(
        self, anchor: BackgroundState, time_s: int, activity: float
    ) -> tuple[Floats, Floats]:
        """Return two log likelihood ratios for each cell, which absorption by the field spares.

        The first restores the field's deviation from a local plane to the excess. The second
        uses only the contrast between the cell's detectors.
        """
        learner = self._learner
        if self._smoother is None:
            self._smoother = _build_plane_smoother(learner.geometry)
        first_s = find_window_start_s(learner, time_s)
        window, predicted = measure_against_anchor(learner, anchor, first_s, time_s)
        window = window.select(0)
        rise = learner.get_state((first_s + time_s) // 2).rows[FIELD] - anchor.rows[FIELD]
        absorbed_cps = (rise - self._smoother @ rise) * predicted[RESPONSE]
        restored = window._replace(excess=window.excess + absorbed_cps)
        return (
            self._cells.compute_ratios(restored, activity, is_contrast=False),
            self._cells.compute_ratios(window, activity, is_contrast=True),
        )
