"""Compares the seconds in which a source may be on with the other seconds.

Each pulse of a source beside one detector can pass for a burst. But that detector times the
pulses, and their sum shows the source at its neighbors. `pulse_search` times fainter ones.
"""

import numpy as np
from scipy.ndimage import binary_dilation, uniform_filter1d

from gammamesh.engine.arrays import Counts, Flags
from gammamesh.engine.bursts import BURST_S
from gammamesh.engine.long_term_baseline import MIN_READING_COUNT, OUTLIER_SIGMAS, Residual
from gammamesh.engine.source_meter import MIN_NOISE_CPS, UNKNOWN_VARIANCE


def time_bursts(residual: Residual, counts: Counts, slot: int, dispersion: float) -> Flags:
    """Return [2, seconds]: when `slot` is high in `counts` [seconds, slots], and when it is not."""
    rate_cps = residual.backgrounds_cps[slot]
    excess_cps = np.where(counts[:, slot] < 0, 0.0, counts[:, slot] - rate_cps)
    means_cps = uniform_filter1d(excess_cps, BURST_S)
    is_high = means_cps > OUTLIER_SIGMAS * np.sqrt(dispersion * rate_cps / BURST_S)
    return np.array([is_high & (excess_cps > means_cps / 2), ~binary_dilation(is_high)])


def compare_pulses(
    residual: Residual, counts: Counts, phases: Flags, dispersion: float
) -> Residual | None:
    """Return the steps of `counts` [seconds, slots] between the `phases` on and off, if read."""
    masks = phases.astype(float)
    totals, exposures_s = masks @ counts.clip(0), masks @ (counts >= 0)
    is_read = (exposures_s >= [[BURST_S], [MIN_READING_COUNT]]).all(axis=0)
    is_read &= residual.reading_counts > 0
    if not is_read.any():
        return None
    on_cps, off_cps = rates_cps = totals / exposures_s.clip(1)
    variances = dispersion * ((rates_cps + MIN_NOISE_CPS) / exposures_s.clip(1)).sum(axis=0)
    return residual._replace(
        steps=(on_cps - off_cps) * is_read,
        variances=np.where(is_read, variances, UNKNOWN_VARIANCE),
        reading_counts=exposures_s[0] * is_read,
    )
