"""Moving-average background estimates for the practical methods."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.ndimage import maximum_filter1d, uniform_filter1d
from scipy.spatial import KDTree

from gammamesh.simulator.ground_truth.detectors import Floats

_EXCLUDED_NEIGHBOR_COUNT = 6
_SCALE_NEIGHBOR_COUNT = 40
_MAX_RATIO = 2.5
_MIN_RATE_CPS = 1.0
_INHIBIT_WINDOW_S = 21
_INHIBIT_HOLD_S = 121


class MovingAverage(NamedTuple):
    """Each detector's mean over `window_s`, ending `lag_s` ago so that a source is not absorbed.

    With `is_scaled`, it is multiplied by the ratio of counts to means in a ring of neighbors,
    which cancels the part of a shower that they share. With `inhibit_fraction`, a detector's
    readings are also ignored while that ratio has recently been further than this from 1.
    """

    window_s: int
    lag_s: int
    is_scaled: bool
    inhibit_fraction: float | None = None

    def estimate(self, counts: NDArray[np.int32], points_m: Floats) -> Floats:
        """Return the expected counts, or NaN where inhibited. Early rows use a shorter window."""
        is_present = counts >= 0
        ends = np.maximum(np.arange(len(counts)) - self.lag_s, 30).clip(max=len(counts) - 1)
        starts = np.maximum(ends - self.window_s, 0)
        totals, present = (values.cumsum(axis=0) for values in (counts * is_present, is_present))
        means: Floats = np.maximum(
            (totals[ends] - totals[starts]) / np.maximum(present[ends] - present[starts], 1),
            _MIN_RATE_CPS,
        )
        if not self.is_scaled:
            return means
        neighbor_count = min(_SCALE_NEIGHBOR_COUNT, len(points_m))
        nearest = KDTree(points_m).query(points_m, neighbor_count)[1]
        ring = np.zeros((len(points_m), len(points_m)))
        np.put_along_axis(ring, nearest[:, _EXCLUDED_NEIGHBOR_COUNT:], 1, axis=1)
        # Clipping keeps one faulty detector from moving the scale.
        ratios = np.minimum(counts / means, _MAX_RATIO) * is_present
        scale = (ratios @ ring.T) / np.maximum(is_present @ ring.T, 1)
        expected: Floats = np.maximum(means * scale, _MIN_RATE_CPS)
        if self.inhibit_fraction is not None:
            recent = uniform_filter1d(scale, _INHIBIT_WINDOW_S, 0, origin=_INHIBIT_WINDOW_S // 2)
            is_changing = abs(recent - 1) > self.inhibit_fraction
            hold = {"size": _INHIBIT_HOLD_S, "axis": 0, "origin": _INHIBIT_HOLD_S // 2}
            expected[maximum_filter1d(is_changing, **hold)] = np.nan
        return expected


MOVING_AVERAGES = {
    "2 min average": MovingAverage(120, 45, False),
    "3 min average, neighbor scale": MovingAverage(180, 60, True),
    "5 min average, neighbor scale, rain inhibit": MovingAverage(300, 90, True, 0.035),
    "10 min average, neighbor scale, rain inhibit": MovingAverage(600, 120, True, 0.035),
}
WARM_UP_S = max(average.window_s + average.lag_s for average in MOVING_AVERAGES.values())
