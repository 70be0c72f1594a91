"""Dose rates and activities, from a counter's sensitivity to Cs-137 in cps per µSv/h.

Doses are ambient dose equivalents, H*(10), with the coefficients of ICRP Publication 74.
"""

from functools import lru_cache

import numpy as np
from scipy.optimize import brentq, nnls

from gammamesh.spectra.physics import ENERGIES_KEV, compute_line_flux
from gammamesh.spectra.response import CESIUM_LINE_KEV, compute_binning, compute_deposits
from gammamesh.spectra.spectrum import FloatArray

# fmt: off
DOSE_PSV_CM2 = {
    20: 1.05, 30: 0.81, 40: 0.64, 50: 0.55, 60: 0.51, 80: 0.53, 100: 0.61, 150: 0.89, 200: 1.2,
    300: 1.8, 400: 2.38, 500: 2.93, 600: 3.44, 800: 4.38, 1000: 5.2, 1500: 6.9, 2000: 8.6,
    3000: 11.1, 4000: 13.4,
}
# fmt: on
USV_H_PER_FLUX = 3600e-6 * np.exp(
    np.interp(np.log(ENERGIES_KEV), *np.log([*DOSE_PSV_CM2.items()]).T)
)
"""For one photon per cm² and second, at each energy of the grid."""
CESIUM_FLUX = compute_line_flux([(CESIUM_LINE_KEV, 1)])
CESIUM_PHOTONS_PER_DECAY = 0.85
MIN_SIDE_CM, MAX_SIDE_CM, RESOLUTION = 0.3, 30.0, 0.08
FITTED_ENERGIES_KEV = 55, 2700
SMOOTHING = 0.3


def compute_cesium_activity_bq(dose_rate_usv_h: float, distance_m: float) -> float:
    """Return the activity of a bare point source of Cs-137 in a vacuum."""
    flux = dose_rate_usv_h / float(CESIUM_FLUX @ USV_H_PER_FLUX)
    return flux * 4 * np.pi * (100 * distance_m) ** 2 / CESIUM_PHOTONS_PER_DECAY


def compute_dose_rate(rates_cps: FloatArray, edges_kev: FloatArray, cps_per_usv_h: float) -> float:
    """Return the µSv/h of a spectrum's rates.

    A scintillator counts 140 keV about eight times as readily, for each sievert, as 662 keV. So
    each bin has its own weight, for a crystal of the size that `cps_per_usv_h` implies.
    """
    return max(float(rates_cps @ _fit_weights(tuple(edges_kev), cps_per_usv_h)), 0.0)


def _compute_response(side_cm: float, edges_kev: FloatArray) -> FloatArray:
    """Map 1 µSv/h at each energy to the rate of each bin."""
    peak, continuum = compute_deposits(side_cm)
    response = side_cm**2 * (peak + continuum) @ compute_binning(edges_kev, RESOLUTION)
    return np.asarray(response / USV_H_PER_FLUX[:, None], np.float64)


@lru_cache(maxsize=64)
def _fit_weights(edges: tuple[float, ...], cps_per_usv_h: float) -> FloatArray:
    edges_kev = np.array(edges)

    def compute_log_ratio(side_cm: float) -> float:
        sensitivity = CESIUM_FLUX @ _compute_response(side_cm, edges_kev).sum(axis=1)
        return float(np.log(sensitivity / cps_per_usv_h))

    if compute_log_ratio(MIN_SIDE_CM) < 0 < compute_log_ratio(MAX_SIDE_CM):
        side_cm = brentq(compute_log_ratio, MIN_SIDE_CM, MAX_SIDE_CM, rtol=0.01)
    else:
        side_cm = min(MIN_SIDE_CM, MAX_SIDE_CM, key=lambda side: abs(compute_log_ratio(side)))
    response = _compute_response(side_cm, edges_kev) / np.exp(compute_log_ratio(side_cm))
    centers_kev = np.sqrt(edges_kev[1:] * edges_kev[:-1])
    guess = np.interp(centers_kev, ENERGIES_KEV, 1 / (response.sum(axis=1) + 1e-9))
    low_kev, high_kev = FITTED_ENERGIES_KEV
    is_fitted = (low_kev < ENERGIES_KEV) & (min(high_kev, 0.9 * edges[-1]) > ENERGIES_KEV)
    roughness = SMOOTHING * np.diff(np.eye(len(guess)), axis=0)
    targets = np.concatenate([np.ones(is_fitted.sum()), np.zeros(len(roughness))])
    factors, _ = nnls(np.vstack([response[is_fitted] * guess, roughness]), targets)
    return np.asarray(factors * guess, np.float64)
