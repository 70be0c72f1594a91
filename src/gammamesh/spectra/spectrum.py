"""A spectrum, and the 32 logarithmic bins that spectrometers keep and send."""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]
Role = Literal["foreground", "background"]

MIN_ENERGY_KEV, MAX_ENERGY_KEV = 40.0, 3000.0
BIN_COUNT = 32


def compute_bin_edges(bin_count: int) -> FloatArray:
    return np.geomspace(MIN_ENERGY_KEV, MAX_ENERGY_KEV, bin_count + 1)


BIN_EDGES_KEV = compute_bin_edges(BIN_COUNT)


@dataclass(frozen=True, eq=False)
class Spectrum:
    """`edges_kev` rises, and has one more element than `counts`.

    `live_time_s` and `neutron_count` are None where the file does not state them.
    """

    counts: FloatArray
    edges_kev: FloatArray
    live_time_s: float | None
    role: Role = "foreground"
    neutron_count: float | None = None

    def rebin_counts(self, edges_kev: FloatArray) -> FloatArray:
        """Return the counts between `edges_kev`, with each channel's spread evenly over it."""
        totals = np.concatenate([[0.0], np.cumsum(self.counts)])
        return np.diff(np.asarray(np.interp(edges_kev, self.edges_kev, totals), np.float64))


def combine_backgrounds(counts: FloatArray, scales: FloatArray) -> tuple[FloatArray, float]:
    """Return one background and its scale, for the sum of several detectors' foregrounds.

    `counts` has a row for each detector, and `scales` its foreground's live time over its
    background's. The scaled result has the mean and the total variance of the scaled rows' sum.
    """
    totals = counts.sum(axis=1) + 1
    scale = float(scales**2 @ totals / (scales @ totals))
    return scales @ counts / scale, scale


def compute_channel_edges(
    coefficients: tuple[float, ...], channel_count: int, first_channel: int = 0
) -> FloatArray:
    """Return the edges of an energy calibration: keV = c0 + c1 * channel + c2 * channel**2 ..."""
    channels = first_channel + np.arange(channel_count + 1, dtype=np.float64)
    return np.asarray(np.polynomial.polynomial.polyval(channels, coefficients), np.float64)
