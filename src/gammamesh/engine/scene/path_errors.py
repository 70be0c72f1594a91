"""The excess of a fitted path in each second, and the variance that is left once it is subtracted.

The smoother takes its bins' errors as independent. An error of the relative size s that lasts for
T seconds therefore adds T (s excess)^2 to the variance of each second's count.
"""

import numpy as np

from gammamesh.engine.arrays import Floats, Span
from gammamesh.engine.scene.detectors import Detectors
from gammamesh.engine.scene.path import KNOT_S, Path

SCATTER_S, DOUBT_S = 12.0, 8.0
"""[tuned] How long an error of the scatter lasts, and the absence of a source that is expected."""

MAX_SCATTER_SD = 0.25
"""[physics] A wider scatter shows a wrong path, so its errors count as lasting far longer."""

MANEUVER_SHARE, MANEUVER_M_S = 0.3, 0.3
"""[physics] Without readings, a position's error grows at this share of the speed, plus this."""

MAX_LOG_ERROR = 1.4
"""[tuned] Of an excess, from the error of the position: that of half the range."""


def predict_passage(
    detectors: Detectors, path: Path, span: Span, supported_s: int
) -> tuple[Floats, Floats]:
    """Return the cps and the variance [2, seconds, slots] in `span`, and a bound of those cps.

    The counts show the source up to `supported_s`. Later, and as it arrives, it may be absent.
    """
    times_s = np.arange(*span, dtype=np.float64) + 0.5
    rates_cps = path.compute_signature(detectors, times_s)[0]
    points_m, ages_s = path.locate(times_s), (times_s - path.fitted_s).clip(0)
    speeds_m_s = np.hypot(*(path.locate(times_s + 1) - points_m).T)
    sds_m = np.hypot(np.interp(times_s, path.knot_times_s, path.sds_m), speeds_m_s / np.sqrt(12))
    sds_m += (MANEUVER_SHARE * speeds_m_s + MANEUVER_M_S) * ages_s
    squares_m2 = (
        detectors.geometry.compute_squared_distances_m2(points_m) + detectors.coordinates[2] ** 2
    )
    errors = np.expm1((2 * sds_m[:, None] / np.sqrt(squares_m2)).clip(max=MAX_LOG_ERROR))
    scatter, bearing, *_, flicker = path.spreads
    is_doubtful = (times_s > supported_s) | (times_s < path.first_s + 1)
    spread = scatter**2 + bearing**2
    ratios = SCATTER_S * spread * max(spread / MAX_SCATTER_SD**2, 1) ** 2 + KNOT_S * (
        flicker**2 + errors**2
    )
    variances = (ratios + DOUBT_S * is_doubtful[:, None]) * rates_cps**2
    bounds_cps = rates_cps * (1 + errors) * (1 + 2 * scatter)
    return np.array([rates_cps * (times_s < path.end_s)[:, None], variances]), bounds_cps
