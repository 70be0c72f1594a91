"""What the background model is told about a source: its excess, and how uncertain that is."""

import math

import numpy as np

from gammamesh.engine.arrays import Floats
from gammamesh.engine.detection.fit import Estimate, Locator, Measurement, predict_excess
from gammamesh.engine.geometry import Geometry
from gammamesh.engine.parameters import PARAMETERS

PRIOR_SCATTER_SD = 2 * PARAMETERS.source_scatter_sd
"""Wide, so that what the fit gets wrong about a source is never taken for a second one."""

MAX_LOG_SD = 0.5
MAX_MISFIT_RATIO = 3.0
"""Of the most that an estimate adds: a larger step is not that source's."""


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
