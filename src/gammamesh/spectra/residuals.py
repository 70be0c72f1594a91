"""Tests whether a fit leaves an excess in some range of energies.

The fit test sums over all bins, so one unexplained line among 64 can pass it. Beside a strong
source, the fit may also raise the background's level and error until they absorb a line. Here the
background has only its counting error. It and the pile-up have levels that every range of energies
supports.
"""

import numpy as np
from scipy.ndimage import maximum_filter1d

from gammamesh.spectra.fitting import Observation
from gammamesh.spectra.spectrum import FloatArray, Spectrum

WINDOW_BIN_COUNTS = (1, 2, 4, 8, 16)
MAX_EXCESS_SIGMAS = 5.0
"""Counting noise exceeds this in one of about 300 windows in under 1 of 10,000 spectra."""
SIGNAL_TOLERANCE, ARTIFACT_TOLERANCE = 1.5, 3.0
"""A bin may hold these multiples of its fitted signal and of its nominal artifacts."""
SPILL_SHARE = 0.3
"""Of the step to a higher neighbor. A small error of gain moves that much of a narrow peak."""
BACKGROUND_TOLERANCE, LEVEL_SIGMAS = 1.1, 2.0
"""The first is for a drift of the background's shape, as from the instrument's gain."""


def compute_excess_sigmas(observation: Observation, signal: FloatArray, max_level: float) -> float:
    """Return the largest significance of the counts above `signal` and the background.

    The background's level is at least 1 and at most `max_level`, which may be infinite.
    """
    allowed = SIGNAL_TOLERANCE * signal + SPILL_SHARE * (maximum_filter1d(signal, 3) - signal)
    counts, allowed, background, variance, pile_up, strays = map(
        _sum_windows,
        (
            observation.counts,
            allowed,
            observation.background,
            observation.background_variance,
            *observation.artifacts,
        ),
    )
    upper_counts = counts + LEVEL_SIGMAS * np.sqrt(counts + variance + 1)
    level = BACKGROUND_TOLERANCE * np.clip(np.min(upper_counts / background), 1, max_level)
    pile_up_level = np.min((upper_counts - np.minimum(background, counts)) / (pile_up + 1e-9))
    mean = allowed + level * background
    mean += ARTIFACT_TOLERANCE * (min(pile_up_level, 1) * pile_up + strays)
    return _compute_max_sigmas(counts, mean, level**2 * variance)


def has_excess_outside(spectrum: Spectrum, background: Spectrum, edges_kev: FloatArray) -> bool:
    """Return whether the channels below or above `edges_kev` exceed the background."""
    if not (spectrum.live_time_s and background.live_time_s):
        return False
    low_kev = max(spectrum.edges_kev[0], background.edges_kev[0])
    high_kev = min(spectrum.edges_kev[-1], background.edges_kev[-1])
    bounds_kev = np.clip([low_kev, edges_kev[0], edges_kev[-1], high_kev], low_kev, high_kev)
    counts, reference = (item.rebin_counts(bounds_kev)[::2] for item in (spectrum, background))
    scale = BACKGROUND_TOLERANCE * spectrum.live_time_s / background.live_time_s
    mean = scale * (reference + 0.5)
    return _compute_max_sigmas(counts, mean, scale * mean) > MAX_EXCESS_SIGMAS


def _compute_max_sigmas(counts: FloatArray, mean: FloatArray, mean_variance: FloatArray) -> float:
    """The signed root of the Poisson deviance, reduced for the variance of `mean` itself."""
    counts = np.maximum(counts, mean)
    deviance = 2 * (counts * np.log(counts / mean) - counts + mean)
    return float(np.sqrt(np.max(deviance * mean / (mean + mean_variance), initial=0)))


def _sum_windows(values: FloatArray) -> FloatArray:
    sizes = (size for size in WINDOW_BIN_COUNTS if size <= len(values))
    return np.concatenate([np.convolve(values, np.ones(size), "valid") for size in sizes])
