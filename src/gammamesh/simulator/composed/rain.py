"""The background's rise from radon progeny that rain deposits."""

import numpy as np
from numpy.random import Generator
from scipy.signal import lfilter

from gammamesh.simulator.composed.events import Floats, Shower
from gammamesh.simulator.composed.fields import draw_factors, draw_field

LEAD_214_LIFETIME_S = 26.8 * 60 / np.log(2)
BISMUTH_214_LIFETIME_S = 19.9 * 60 / np.log(2)
STEP_S = 10
DECAY_S = 6 * 3600
"""After this long, less than 0.1% of the deposit is left."""


class RainClimate:
    """How each detector of a site responds to any shower."""

    def __init__(self, generator: Generator, points_m: Floats) -> None:
        count = len(points_m)
        self.points_m = points_m
        self.responses = draw_factors(generator, generator.uniform(0.08, 0.25), count)
        self.drained_fractions = generator.uniform(0, generator.uniform(0.1, 0.6), count)
        self.response_variation = generator.uniform(0.02, 0.15)


class RainDeposit:
    """One shower: a front that crosses the site and leaves a patchy deposit."""

    def __init__(self, generator: Generator, climate: RainClimate, shower: Shower) -> None:
        points_m = climate.points_m
        bearing = generator.uniform(0, 2 * np.pi)
        delays_s = points_m @ [np.cos(bearing), np.sin(bearing)] / generator.uniform(5, 20)
        self._onsets_s = shower.first_s + delays_s - delays_s.min()
        self.first_s, self.end_s = shower.first_s, shower.end_s + DECAY_S
        self._ages_s = np.arange(0, self.end_s - self.first_s, STEP_S, dtype=float)
        rainfall = _draw_rainfall(generator, self._ages_s, shower.end_s - shower.first_s)
        bismuth_ratio = generator.uniform(0.5, 1.0)
        self._retained = _compute_activity(rainfall, bismuth_ratio, np.inf)
        self._drained = _compute_activity(rainfall, bismuth_ratio, generator.uniform(600, 2400))
        self._drained_fractions = climate.drained_fractions
        mean_activity = self._retained + climate.drained_fractions.mean() * (
            self._drained - self._retained
        )
        patches = draw_field(
            generator, points_m, generator.uniform(0.05, 0.3), generator.uniform(300, 1500)
        )
        variation = draw_factors(generator, climate.response_variation, len(points_m))
        responses = climate.responses * patches * variation
        self._scales = shower.peak_rise / mean_activity.max() * responses / responses.mean()

    def compute_rise(self, times_s: Floats) -> Floats:
        """Return the rise [times, detectors] as a fraction of the site's mean background."""
        ages_s = times_s[:, None] - self._onsets_s
        retained = np.interp(ages_s, self._ages_s, self._retained, left=0, right=0)
        drained = np.interp(ages_s, self._ages_s, self._drained, left=0, right=0)
        return np.asarray(
            self._scales * (retained + self._drained_fractions * (drained - retained))
        )


def _draw_rainfall(generator: Generator, ages_s: Floats, duration_s: int) -> Floats:
    """Return the deposition rate: an onset of 20 s to 5 minutes, then gusts 4 minutes apart."""
    gust_ages_s = np.arange(0, duration_s + 240, 240)
    gusts = np.interp(ages_s, gust_ages_s, draw_factors(generator, 0.5, len(gust_ages_s)))
    onset = np.minimum(ages_s / generator.uniform(20, 300), 1)
    return np.asarray(gusts * onset * (ages_s < duration_s))


def _compute_activity(rainfall: Floats, bismuth_ratio: float, runoff_s: float) -> Floats:
    """Return the gamma output of the chain Pb-214 -> Bi-214, in arbitrary units.

    The activities follow dP/dt = q - P/t_Pb - P/runoff_s and
    dB/dt = bismuth_ratio q + (P - B)/t_Bi - B/runoff_s, where q is `rainfall`.
    """

    def integrate(inflow: Floats, lifetime_s: float) -> Floats:
        survival = np.exp(-STEP_S / lifetime_s - STEP_S / runoff_s)
        return np.asarray(lfilter([STEP_S], [1, -survival], inflow))

    lead = integrate(rainfall, LEAD_214_LIFETIME_S)
    bismuth_inflow = bismuth_ratio * rainfall + lead / BISMUTH_214_LIFETIME_S
    return 0.35 * lead + 0.65 * integrate(bismuth_inflow, BISMUTH_214_LIFETIME_S)
