"""Measures the newest readings against an anchor: a filter state that may be hours old."""

import numpy as np

from gammamesh.engine.arrays import Singles
from gammamesh.engine.background import DRIFT_VARIANCE_PER_S, move_field
from gammamesh.engine.history import BLOCK_S, FIELD, LEVEL, OFFSET, P_LL, RESPONSE
from gammamesh.engine.scanner import Learner, Measurement
from gammamesh.engine.state import BackgroundState
from gammamesh.engine.windows import RESPONSE_FLOOR

ANCHOR_AGE_S = 900
MAX_HOLD_S = 5 * 3600
WINDOW_S = 300
PERIOD_S = 128
HOLD_ACTIVITY = 0.25


def find_window_start_s(learner: Learner, time_s: int) -> int:
    return max(time_s + 1 - WINDOW_S, learner.history.floor_s) // BLOCK_S * BLOCK_S


def measure_against_anchor(
    learner: Learner, anchor: BackgroundState, first_s: int, time_s: int
) -> tuple[Measurement, Singles]:
    """Return the window against `anchor`, and the anchor's rows carried forward to it."""
    window = learner.measure(np.array([first_s]), time_s, is_net=True)
    state, predicted = learner.get_state(first_s), anchor.rows.copy()
    if state.time_s > anchor.time_s:
        rise = state.rows[FIELD] - predicted[FIELD]
        move_field(predicted, rise)
        predicted[P_LL] += (RESPONSE_FLOOR * predicted[RESPONSE] * rise) ** 2
        elapsed_s = state.time_s - anchor.time_s
        predicted[P_LL] += DRIFT_VARIANCE_PER_S * elapsed_s * predicted[LEVEL] ** 2
        window.excess[:] += state.rows[LEVEL] - predicted[LEVEL]
        window.variance[:] += np.where(anchor.rows[LEVEL] > 0, predicted[P_LL], 1e30)
        window.variance[:] += (0.3 * state.rows[OFFSET]) ** 2
    return window, predicted
