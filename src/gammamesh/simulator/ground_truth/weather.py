"""The background rise that rain causes at an exposed detector."""

import math

import numpy as np

from gammamesh.simulator.ground_truth.detectors import Floats
from gammamesh.simulator.ground_truth.scenario import RainSeries, Shower

_LEAD_214_DECAY_PER_S = math.log(2) / (26.8 * 60)
_BISMUTH_214_DECAY_PER_S = math.log(2) / (19.9 * 60)
_BISMUTH_COUNT_SHARE = 0.8
_NEGLIGIBLE_AFTER_S = 8 * 3600
_PATCH_WAVELENGTHS_M = (1700.0, 1100.0)


def _apply_smoothstep(value: Floats) -> Floats:
    value = np.clip(value, 0, 1)
    return value * value * (3 - 2 * value)


def compute_progeny_decay(elapsed_s: Floats) -> Floats:
    """Return the gross rate of Pb-214 and its daughter Bi-214, from equal activities (Bateman)."""
    lead = np.exp(-_LEAD_214_DECAY_PER_S * elapsed_s)
    bismuth = (
        _BISMUTH_214_DECAY_PER_S * lead
        - _LEAD_214_DECAY_PER_S * np.exp(-_BISMUTH_214_DECAY_PER_S * elapsed_s)
    ) / (_BISMUTH_214_DECAY_PER_S - _LEAD_214_DECAY_PER_S)
    return (1 - _BISMUTH_COUNT_SHARE) * lead + _BISMUTH_COUNT_SHARE * bismuth


class ShowerFootprint:
    """When one shower reaches each of the positions (x_m, y_m), and how hard."""

    def __init__(self, shower: Shower, x_m: Floats, y_m: Floats) -> None:
        self._shower = shower
        cosine, sine = math.cos(shower.heading_rad), math.sin(shower.heading_rad)
        along_m = (x_m - shower.x_m) * cosine + (y_m - shower.y_m) * sine
        across_m = (y_m - shower.y_m) * cosine - (x_m - shower.x_m) * sine
        half_width_m = shower.width_m / 2
        exposure = _apply_smoothstep((half_width_m - np.abs(across_m)) / shower.edge_m + 0.5)
        self.peak_fraction: Floats = shower.peak_fraction * exposure

        # 0 on the track's axis and 1 on its sides, where a cell arrives later and leaves earlier.
        curvature = np.minimum((across_m / half_width_m) ** 2, 2) * (shower.kind == "cell")
        self.arrival_s: Floats = (
            shower.start_s + (along_m + 0.5 * half_width_m * curvature) / shower.speed_m_s
        )
        if shower.earliest_s is not None:
            self.arrival_s = np.maximum(self.arrival_s, shower.earliest_s)
        self._wet_s = shower.rise_s + shower.duration_s * (1 - 0.5 * curvature)
        if shower.latest_s is not None:
            self._wet_s = np.clip(shower.latest_s - self.arrival_s, 0, self._wet_s)
        self._along_phase = 2 * np.pi * along_m / _PATCH_WAVELENGTHS_M[0] + shower.start_s
        self._across_patch = shower.patchiness * np.sin(
            2 * np.pi * across_m / _PATCH_WAVELENGTHS_M[1] + shower.heading_rad
        )
        is_wet = (exposure > 0) & (self._wet_s > 0)
        self._first_s = self.arrival_s[is_wet].min(initial=math.inf)
        self.last_s = float((self.arrival_s + self._wet_s)[is_wet].max(initial=-math.inf))
        """The end of the rain at the last position, or -inf if the shower misses them all."""

    def add_rise(self, rise: Floats, times_s: Floats) -> None:
        """Add this shower to `rise` [times, positions]. `times_s` is ascending."""
        if times_s[-1] <= self._first_s or times_s[0] >= self.last_s + _NEGLIGIBLE_AFTER_S:
            return
        elapsed_s = times_s[:, None] - self.arrival_s
        wet_s = np.minimum(elapsed_s, self._wet_s)
        dry_s = elapsed_s - wet_s
        patch = 1 + self._across_patch * np.sin(self._along_phase + 2 * np.pi * wet_s / 1500)
        rise += (
            self.peak_fraction
            * patch
            * _apply_smoothstep(wet_s / self._shower.rise_s)
            * compute_progeny_decay(dry_s)
            * (dry_s < _NEGLIGIBLE_AFTER_S)
        )


def compute_series_rise(series: RainSeries, x_m: Floats, y_m: Floats, times_s: Floats) -> Floats:
    """Return the series at each position, delayed by its travel time, [times, positions]."""
    along_m = x_m * math.cos(series.heading_rad) + y_m * math.sin(series.heading_rad)
    sample_times_s = series.start_s + series.interval_s * np.arange(len(series.fractions))
    local_times_s = times_s[:, None] - along_m / series.speed_m_s
    return np.asarray(np.interp(local_times_s, sample_times_s, series.fractions))
