"""What the background model is told about a source: its excess, and how uncertain that is."""

import math

import numpy as np

from gammamesh.engine.arrays import Floats
from gammamesh.engine.changes import Change
from gammamesh.engine.counters.diagnosis import OVERLOAD_CPS
from gammamesh.engine.fit import Estimate, Locator, Measurement, predict_excess
from gammamesh.engine.fringe import fit_fringe
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.history import Fit
from gammamesh.engine.parameters import PARAMETERS
from gammamesh.engine.smoother import REFERENCE
from gammamesh.engine.source_meter import SourceMeter
from gammamesh.engine.state import EngineState
from gammamesh.engine.track import Track, TrackState

PRIOR_SCATTER_SD = 2 * PARAMETERS.source_scatter_sd
"""Wide, so that what the fit gets wrong about a source is never taken for a second one."""

MAX_LOG_SD = 0.5
MAX_MISFIT_RATIO = 3.0
"""Of the most that an estimate adds: a larger step is not that source's."""

CORE_SPACINGS = 3.0
"""[tuned] The fringe begins here. Nearer to a source, the errors of its position dominate."""
FRINGE_WINDOW_S, WINDOW_GROWTH = 27, 3
"""[tuned] A fringe is fitted again whenever its readings have grown by this factor, up to this."""
MIN_FRINGE_NATS = 25.0
"""[tuned] A fringe that gives less evidence in FRINGE_WINDOW_S keeps the inverse-square law."""
MIN_FRINGE_SD = 0.3
"""[tuned] The least relative standard deviation of a fitted fringe's prior."""


def compute_prior(
    geometry: Geometry,
    locator: Locator,
    estimate: Estimate,
    steps: Floats | None,
    window: Measurement | None,
) -> tuple[Floats, Floats, Floats]:
    """Return the prior's mean and variance [slots], and the excess as measured in `window`."""
    signal = model = predict_excess(geometry, estimate)
    ceiling = locator.predict_ceiling(estimate)
    misfit = ceiling * math.exp(2 * min(estimate.log_sd, MAX_LOG_SD)) - model
    if steps is not None:
        misfit = np.maximum(
            np.minimum(np.abs(steps - model), MAX_MISFIT_RATIO * ceiling), misfit / 2
        )
    if window is not None:
        weights = 1 / (1 + window.variance / (PRIOR_SCATTER_SD * model + 1e-9) ** 2)
        signal = np.clip(model + weights * (window.excess - model), 0, 2 * model)
        misfit *= np.sqrt(weights)
    return model, (PRIOR_SCATTER_SD * model) ** 2 + misfit**2, signal


class FringePriors:
    """Fits the prior of each strong source's change to the first readings of its fringe.

    Far from a source, the inverse-square law errs by the same factor at many detectors. The
    background model's errors are independent, so it would take that for rain or a weakening.
    """

    def __init__(self, geometry: Geometry, state: EngineState, meter: SourceMeter) -> None:
        self._geometry = geometry
        self._state = state
        self._meter = meter
        self._fitted: dict[Change, tuple[Floats, int]] = {}

    def update_priors(self, fit: Fit) -> bool:
        """Fit the fringes that are due. Return whether the model has changed."""
        state = self._state
        changes = {
            state.changes[track.change_id]: track
            for track in state.tracks
            if track.state is TrackState.STANDING
        }
        self._fitted = {change: item for change, item in self._fitted.items() if change in changes}
        is_changed = False
        for change, track in changes.items():
            excess, fitted_s = self._fitted.get(change, (None, 0))
            length_s = min(fit.end_s - change.start[1], FRINGE_WINDOW_S)
            is_longer = length_s >= min(WINDOW_GROWTH * fitted_s, FRINGE_WINDOW_S) > fitted_s
            is_open = length_s > 0 and change.start[0] >= state.edges_s[0]
            if is_open and (excess is not change.excess or is_longer):
                is_changed |= self._fit_prior(track, change, fit, length_s)
                self._fitted[change] = change.excess, length_s
        return is_changed

    def _fit_prior(self, track: Track, change: Change, fit: Fit, length_s: int) -> bool:
        geometry, estimate = self._geometry, track.estimate
        model_cps, references_cps = predict_excess(geometry, estimate), fit.states[0, REFERENCE]
        core_m = CORE_SPACINGS * geometry.spacing_m
        is_fringe = (geometry.compute_distances_m(estimate.point) > core_m) & (references_cps > 0)
        is_fringe &= model_cps + references_cps < OVERLOAD_CPS
        squares_per_s = (model_cps[is_fringe] ** 2 / references_cps[is_fringe]).sum()
        if squares_per_s * FRINGE_WINDOW_S / 2 < MIN_FRINGE_NATS:
            return False
        known_s, first_s = change.start
        window = self._meter.measure_mean(track, fit, first_s, first_s + length_s, known_s)
        window = window.restrict(np.flatnonzero(is_fringe))
        if (fringe := fit_fringe(geometry, window, estimate)) is None:
            return False
        is_fringe &= window.reading_count > 0
        levels_cps = np.maximum(fringe.levels_cps + fringe.offsets_cps, fringe.levels_cps / 2)
        sds_cps = max(2 * fringe.scatter_sd, MIN_FRINGE_SD) * levels_cps
        change.excess = np.where(is_fringe, levels_cps, change.excess)
        change.variance = np.where(is_fringe, sds_cps**2, change.variance)
        return True
